package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"sync"
	"sync/atomic"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/routing/together"
)

const (
	// fanOut is how many keys of one multi-key operation are in flight at once.
	fanOut = 48
	// Of those, largeFanOut may put a value of over largeValue. More would only wait for credit, and might be refused.
	largeFanOut, largeValue = 4, 64 << 10
)

// MultiGet returns the values of keys, in the same order. A missing key's value
// is nil; an empty value is empty but not nil.
func (c *Client) MultiGet(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	values := make([][]byte, len(keys))
	_, errs := each(len(keys), func(i int) error {
		value, found, err := c.Get(ctx, keys[i])
		if found && value == nil {
			value = []byte{}
		}
		values[i] = value
		return err
	})
	if len(errs) > 0 {
		return nil, errs[0]
	}
	return values, nil
}

// MultiPut sets many keys, each on its own. If a key is repeated, its last value
// counts. The error is ErrNotApplied only if no key was or will be set, and
// ErrUnknown if some may have been.
func (c *Client) MultiPut(ctx context.Context, pairs ...Pair) error {
	last := make(map[string]int, len(pairs))
	for i, p := range pairs {
		if err := (&wire.Request{Op: wire.Put, Key: p.Key, Value: p.Value}).CheckSizes(); err != nil {
			return fmt.Errorf("%w: pair %d: %v", ErrInvalid, i, err)
		}
		last[string(p.Key)] = i
	}
	distinct := make([]Pair, 0, len(last))
	for i, p := range pairs {
		if last[string(p.Key)] == i {
			distinct = append(distinct, p)
		}
	}
	large := make(chan struct{}, largeFanOut)
	var failure atomic.Pointer[error]
	applied, errs := each(len(distinct), func(i int) error {
		if len(distinct[i].Value) > largeValue {
			large <- struct{}{} // The puts that it waits for end with ctx.
			defer func() { <-large }()
		}
		if err := failure.Load(); err != nil {
			return *err // Otherwise each few of those that have waited would take their own time to fail.
		}
		err := c.Put(ctx, distinct[i].Key, distinct[i].Value)
		if err != nil {
			failure.Store(&err)
		}
		return err
	})
	for _, err := range errs {
		if errors.Is(err, ErrUnknown) {
			return err
		}
	}
	switch {
	case len(errs) == 0:
		return nil
	case applied == 0:
		return errs[0]
	}
	return halfway(ctx, fmt.Sprintf("%d of %d keys were set; one that was not: %v", applied, len(distinct), errs[0]), errs[0])
}

// halfway returns the error of a call that had changed some keys when a request of it failed. It wraps
// that error's cause, but not the error, because ErrNotApplied is true of the request and not of the whole call.
func halfway(ctx context.Context, text string, err error) error {
	partial := fmt.Errorf("%w: %s", ErrUnknown, text)
	for _, cause := range []error{context.DeadlineExceeded, context.Canceled, ErrClosed} {
		if errors.Is(err, cause) {
			return fmt.Errorf("%w%.0w", partial, cause) // The text names it already.
		} else if errors.Is(ctx.Err(), cause) {
			return fmt.Errorf("%w: %w", partial, cause)
		}
	}
	return partial
}

// each runs do(0) to do(n-1) concurrently, and starts no more after a failure.
func each(n int, do func(i int) error) (succeeded int, errs []error) {
	var (
		workers sync.WaitGroup
		next    atomic.Int64
		mu      sync.Mutex
	)
	for range min(n, fanOut) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				err := do(i)
				mu.Lock()
				if err == nil {
					succeeded++
				} else {
					errs = append(errs, err)
					next.Store(int64(n))
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	return succeeded, errs
}

// Scan yields the pairs from start up to but not including end, in key order,
// fetching a page at a time. An empty end means no upper bound, and a limit of
// zero or less means no limit. A failure is yielded once, and ends the scan.
//
// Each value was its key's latest at some moment of the scan, but the scan as a
// whole is not a snapshot.
func (c *Client) Scan(ctx context.Context, start, end []byte, limit int) iter.Seq2[Pair, error] {
	return c.scan(ctx, start, end, limit, false)
}

// ScanReverse is Scan from the last of those pairs to the first. So with a limit it yields the greatest keys.
func (c *Client) ScanReverse(ctx context.Context, start, end []byte, limit int) iter.Seq2[Pair, error] {
	return c.scan(ctx, start, end, limit, true)
}

func (c *Client) scan(ctx context.Context, start, end []byte, limit int, reverse bool) iter.Seq2[Pair, error] {
	return func(yield func(Pair, error) bool) {
		for start, end, seen := start, end, 0; len(end) == 0 || string(start) < string(end); {
			req := wire.Request{Op: wire.Scan, Key: start, End: end}
			if reverse {
				req = wire.ScanBack(start, end)
			}
			if limit > 0 {
				req.Limit = uint32(min(limit-seen, math.MaxInt32))
			}
			page, _, err := c.do(ctx, req)
			if router.MetStuckLock(err) { // A page ends before a lock, so only its first key can meet one.
				err = &router.LockedError{Key: req.Key, Err: err}
			}
			if err != nil {
				yield(Pair{}, err)
				return
			}
			for _, p := range page.Pairs {
				seen++
				if !yield(Pair(p), nil) || seen == limit {
					return
				}
			}
			if len(page.Resume) == 0 {
				return
			} else if reverse {
				end = page.Resume
			} else {
				start = page.Resume
			}
		}
	}
}

// DeleteRange deletes the keys from start up to but not including end, and returns how many it has deleted. An empty end means no upper bound.
// It removes every key that exists throughout, a few thousand at a time, and not at one instant. After an error some may be gone, and it can be called again.
func (c *Client) DeleteRange(ctx context.Context, start, end []byte) (deleted int64, err error) {
	deleted, err = together.DeleteRange(start, end, func(req wire.Request) (wire.Response, error) {
		resp, _, err := c.do(ctx, req)
		return resp, err
	})
	if deleted > 0 && errors.Is(err, ErrNotApplied) {
		err = halfway(ctx, fmt.Sprintf("%d keys were deleted, and then: %s", deleted, router.Reason(err)), err)
	}
	return deleted, err
}
