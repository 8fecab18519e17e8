package control

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/cursors"
	"github.com/drover-kv/drover/internal/cluster/rpc"
	"github.com/drover-kv/drover/internal/kv/store"
)

// This file answers what the Redis commands SCAN, DBSIZE and PUBSUB must ask of other nodes.
// None needs the planner.

const (
	// cursorBytes holds about 40,000 cursors of short keys, or 2,000 of the longest.
	cursorBytes = 8 << 20

	// maxKeyspaceCalls bounds the calls in flight to other nodes, for cursors and for counts each.
	maxKeyspaceCalls = 64

	findCursorTimeout = time.Second

	// A count of keys waits this long for the nodes, and then serves all callers for as long as
	// keyCountLife. So clients cannot keep the nodes busy going through their replicas.
	keyCountTimeout = 500 * time.Millisecond
	keyCountLife    = time.Second
	keyCountPause   = 100 * time.Millisecond // Before it asks again for a range that was between leaders.

	// Ranges that have not been measured since a split may hold one part in this many of the bytes.
	unmeasuredShare = 16

	// stretchRanges is how many ranges a count reads one after another.
	stretchRanges = 16
)

// keyspace is the Agent's state for this file.
type keyspace struct {
	cursors     *cursors.Table
	cursorCalls *semaphore.Weighted

	counting  singleflight.Group // Its one flight guards the fields below.
	countedAt time.Time
	keys      int64
	countErr  error
}

func (k *keyspace) init() {
	k.cursors, k.cursorCalls = cursors.NewTable(cursorBytes), semaphore.NewWeighted(maxKeyspaceCalls)
}

// A cursorKey is what a node remembers of a cursor.
type cursorKey struct {
	Key   []byte `json:"key"`
	Found bool   `json:"found"`
}

// SaveCursor returns a number by which any node can find key, until this one restarts or needs the room.
func (a *Agent) SaveCursor(key []byte) uint64 { return uint64(a.keyspace.cursors.Save(a.Self(), key)) }

func (a *Agent) answerCursor(_ context.Context, c cursors.Cursor) (cursorKey, error) {
	key, found := a.keyspace.cursors.Use(c)
	return cursorKey{key, found}, nil
}

// FindCursor returns the key that any node's SaveCursor was given. It fails if that node does not answer.
func (a *Agent) FindCursor(ctx context.Context, cursor uint64) (key []byte, found bool, err error) {
	if err := a.ready(); err != nil {
		return nil, false, err
	}
	c := cursors.Cursor(cursor)
	if key, found := a.keyspace.cursors.Use(c); found {
		return key, true, nil
	}
	for _, m := range a.MemberList().Members {
		if !c.MayBeOf(m.ID) || m.ID == a.Self() || m.Dead {
			continue
		}
		answer, failure := a.askForCursor(ctx, m.ID, c)
		if answer.Found {
			return answer.Key, true, nil
		} else if failure != nil {
			err = fmt.Errorf("the cursor is kept by %v, which did not answer; try again, or begin again with cursor 0: %w", m.ID, failure)
		}
	}
	return nil, false, err
}

func (a *Agent) askForCursor(ctx context.Context, node ranges.NodeID, c cursors.Cursor) (cursorKey, error) {
	if err := a.keyspace.cursorCalls.Acquire(ctx, 1); err != nil {
		return cursorKey{}, err
	}
	defer a.keyspace.cursorCalls.Release(1)
	return rpc.Call(ctx, a.rpc, a.peer(node), callCursor, c, findCursorTimeout)
}

// AskSubscriptions returns what a node's Config.Subscriptions answers, which may wait for half of the timeout.
// That is nothing if no node serves at its address.
func (a *Agent) AskSubscriptions(ctx context.Context, node ranges.NodeID, question []byte, timeout time.Duration) ([]byte, error) {
	answer, err := rpc.Call(rpc.HeldFor(ctx, timeout/2), a.rpc, a.peer(node), callSubscriptions, question, timeout)
	if _, said := errors.AsType[*api.Error](err); said || errors.Is(err, syscall.ECONNREFUSED) {
		return nil, nil
	}
	return answer, err
}

// StretchEnd returns the first key of the range that lies stretchRanges after from, or nil if there is none.
func (a *Agent) StretchEnd(from []byte) []byte {
	routes := a.rangeMap.From(from, stretchRanges+1)
	if len(routes) <= stretchRanges {
		return nil
	}
	return []byte(routes[stretchRanges].Desc.Span.Start)
}

// A keyCount is the estimated keys of some ranges.
type keyCount struct {
	Keys   int64 `json:"keys"`
	Bytes  int64 `json:"bytes"`
	Ranges int64 `json:"ranges"`

	// Ranges that have not been measured since they last split are not among those.
	Unmeasured      int64 `json:"unmeasured"`
	UnmeasuredBytes int64 `json:"unmeasured_bytes"`
}

func (c *keyCount) add(more keyCount) {
	c.Keys, c.Bytes, c.Ranges = c.Keys+more.Keys, c.Bytes+more.Bytes, c.Ranges+more.Ranges
	c.Unmeasured, c.UnmeasuredBytes = c.Unmeasured+more.Unmeasured, c.UnmeasuredBytes+more.UnmeasuredBytes
}

// countLedKeys adds up the ranges that this node leads.
func (a *Agent) countLedKeys(ctx context.Context, _ rpc.None) (keyCount, error) {
	var ids []ranges.RangeID
	if err := a.onLoop(ctx, func(s *store.Store) { ids = s.Ranges() }); err != nil {
		return keyCount{}, err
	}
	var count keyCount
	err := a.eachOnLoop(ctx, len(ids), func(s *store.Store, i int) {
		size, leads := s.LedSize(ids[i])
		switch keys, known := size.EstimateKeys(); {
		case !leads || ids[i] == ranges.SystemRange:
		case known:
			count.add(keyCount{Keys: keys, Bytes: size.Bytes(), Ranges: 1})
		default:
			count.add(keyCount{Unmeasured: 1, UnmeasuredBytes: size.Bytes()})
		}
	})
	if err != nil {
		return keyCount{}, err // The loop may still be writing to count.
	}
	return count, nil
}

// EstimateKeys returns about how many keys the cluster holds, from what each range's leader found when it
// last measured its size. It fails if a range has no leader that answers, since that one may hold any share of them.
func (a *Agent) EstimateKeys(ctx context.Context) (int64, error) {
	if err := a.ready(); err != nil {
		return 0, err
	}
	k := &a.keyspace
	keys, err, _ := k.counting.Do("", func() (any, error) {
		if time.Since(k.countedAt) > keyCountLife {
			k.keys, k.countErr = a.countKeys(context.WithoutCancel(ctx)) // Others may be waiting for it too.
			k.countedAt = time.Now()
		}
		return k.keys, k.countErr
	})
	return keys.(int64), err
}

// countKeys asks the nodes until each range is counted once.
func (a *Agent) countKeys(ctx context.Context) (int64, error) {
	for until := time.Now().Add(keyCountTimeout); ; clock.Sleep(ctx, keyCountPause) {
		count := a.askForKeyCounts(ctx)
		led, known := count.Ranges+count.Unmeasured, int64(a.rangeMap.Len())
		switch {
		case led == known && count.UnmeasuredBytes <= count.Bytes/unmeasuredShare:
			return count.Keys + int64(float64(count.Keys)*float64(count.UnmeasuredBytes)/float64(max(count.Bytes, 1))), nil
		case time.Now().Before(until):
		case led == known:
			return 0, errors.New("ranges have just split, and are being measured")
		default:
			return 0, fmt.Errorf("leaders answered for %d ranges, and there are %d", led, known)
		}
	}
}

func (a *Agent) askForKeyCounts(ctx context.Context) (total keyCount) {
	ctx, cancel := context.WithTimeout(ctx, keyCountTimeout)
	defer cancel()
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxKeyspaceCalls)
	for _, m := range a.MemberList().Members {
		if m.Dead {
			continue
		}
		calls.Go(func() error {
			count, err := rpc.Call(ctx, a.rpc, a.peer(m.ID), callCountKeys, rpc.None{}, keyCountTimeout)
			mu.Lock()
			defer mu.Unlock()
			total.add(count)
			return err
		})
	}
	_ = calls.Wait() // A node that did not answer matters only if it leads a range, which is then missing.
	return total
}
