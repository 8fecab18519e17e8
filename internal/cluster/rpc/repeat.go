package rpc

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// A Repeat says what keeps a call harmless that is made twice, as by a detour when its answer is late.
type Repeat int

const (
	// Idempotent is for a call whose handler may run again: it only reads, or the second run changes nothing and answers as well.
	Idempotent Repeat = iota
	// AnswerKept has the handler run once, and every try get its answer, even an error. So CallInSeries is of no use with it.
	AnswerKept
	// NeverRepeated has the caller search for a way first, and make one try.
	NeverRepeated
)

// OnRepeat says that for each of n's calls, by name. Without it they are Idempotent. It must be called before any other use of n.
func (n *Node) OnRepeat(calls map[string]Repeat) { n.onRepeat = calls }

const (
	// An answer is kept for longer than any caller waits for it, or until later ones take keptBytes.
	keepTime  = 30 * time.Second
	keptBytes = 8 << 20

	answerOverhead = 256 // About what an empty one takes.
)

var errPanicked = errors.New("the first try of this call failed")

// Answers keeps what the latest calls were answered. The zero value is empty, and safe for concurrent use.
// It starts no goroutine and reads no clock, so that the simulator can use it.
type Answers struct {
	mu     sync.Mutex
	byCall map[uint64]*answer
	oldest []*answer // Those that are complete, in that order.
	bytes  int
}

type answer struct {
	call uint64
	at   clock.Time
	done chan struct{} // Closed once body and err are set.
	body []byte
	err  error
}

func (a *answer) size() int { return len(a.body) + answerOverhead }

// Once returns what serve does, unless it has run or is running for that call. Then it returns the same again.
func (as *Answers) Once(now clock.Time, call uint64, serve func() ([]byte, error)) ([]byte, error) {
	a, first := as.find(now, call)
	if first {
		defer as.keep(a)
		a.body, a.err = serve()
	} else {
		<-a.done
	}
	return a.body, a.err
}

func (as *Answers) find(now clock.Time, call uint64) (a *answer, added bool) {
	as.mu.Lock()
	defer as.mu.Unlock()
	if known := as.byCall[call]; known != nil {
		return known, false
	}
	if as.byCall == nil {
		as.byCall = map[uint64]*answer{}
	}
	as.byCall[call] = &answer{call: call, at: now, done: make(chan struct{}), err: errPanicked}
	return as.byCall[call], true
}

func (as *Answers) keep(a *answer) {
	close(a.done)
	as.mu.Lock()
	defer as.mu.Unlock()
	for as.bytes > keptBytes {
		as.dropOldest()
	}
	as.oldest, as.bytes = append(as.oldest, a), as.bytes+a.size()
}

// Expire frees the answers that nobody waits for any more.
func (as *Answers) Expire(now clock.Time) {
	as.mu.Lock()
	defer as.mu.Unlock()
	for len(as.oldest) > 0 && now.Sub(as.oldest[0].at) > keepTime {
		as.dropOldest()
	}
}

func (as *Answers) dropOldest() {
	delete(as.byCall, as.oldest[0].call)
	as.bytes -= as.oldest[0].size()
	as.oldest[0], as.oldest = nil, as.oldest[1:]
}

// serveOnce runs a handler for the first try that arrives. That goes on when its caller gives the try up, since the next wants its answer.
func (n *Node) serveOnce(ctx context.Context, h handler, s Series, body []byte) ([]byte, error) {
	return n.answers.Once(clock.Now(), s.id, func() ([]byte, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), keepTime)
		defer cancel()
		return h.encoded(ctx, body)
	})
}
