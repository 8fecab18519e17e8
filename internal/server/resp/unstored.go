package resp

import (
	"context"
	"sync"
	"time"
)

// maxUnstoredBytes bounds the sources that a node has yet to store. Beyond it a load is refused.
const maxUnstoredBytes = 2 << 20

// unstored has the scripts that were loaded while the system range did not answer. redis-py has no other way to bring
// a node a script. Other nodes do not know them until they are stored, which is safe because no EXEC applies without its scripts.
type unstored struct {
	added chan struct{}
	turn  chan struct{} // Holds a token during an attempt to store one, and during a flush.

	mu      sync.Mutex
	sources map[string][]byte
	bytes   int
}

func newUnstored() *unstored {
	return &unstored{added: make(chan struct{}, 1), turn: make(chan struct{}, 1), sources: map[string][]byte{}}
}

func (u *unstored) add(name string, source []byte) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if _, found := u.sources[name]; found {
		return nil
	} else if u.bytes+len(name)+len(source) > maxUnstoredBytes {
		return refusal(tryAgain + " no more scripts can be loaded until the system range answers")
	}
	u.sources[name], u.bytes = source, u.bytes+len(name)+len(source)
	select {
	case u.added <- struct{}{}:
	default:
	}
	return nil
}

func (u *unstored) find(name string) (source []byte, found bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	source, found = u.sources[name]
	return source, found
}

func (u *unstored) pick() (name string, source []byte, found bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for name, source := range u.sources {
		return name, source, true
	}
	return "", nil, false
}

func (u *unstored) remove(name string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.bytes -= len(name) + len(u.sources[name])
	delete(u.sources, name)
}

// flush forgets them all, if flushStored succeeds. None is stored meanwhile.
func (u *unstored) flush(wait time.Duration, flushStored func() error) error {
	select {
	case u.turn <- struct{}{}:
		defer func() { <-u.turn }()
	case <-time.After(wait):
		return refusal(tryAgain + " " + scriptsAway)
	}
	if err := flushStored(); err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.sources, u.bytes = map[string][]byte{}, 0
	return nil
}

// storeOne drops a script for which the cluster has no room.
func (u *unstored) storeOne(to shelf) (found bool, _ error) {
	u.turn <- struct{}{}
	defer func() { <-u.turn }()
	name, source, found := u.pick()
	if !found {
		return false, nil
	} else if err := to.store(source); err != nil && err != errManyScripts {
		return true, err
	}
	u.remove(name)
	return true, nil
}

// run stores them as soon as it can, until ctx ends.
func (u *unstored) run(ctx context.Context, to shelf) {
	const backoff = 100 * time.Millisecond
	for ctx.Err() == nil {
		var again <-chan time.Time
		if found, err := u.storeOne(to); err != nil {
			again = time.After(backoff)
		} else if found {
			continue
		}
		select {
		case <-ctx.Done():
		case <-u.added:
		case <-again:
		}
	}
}
