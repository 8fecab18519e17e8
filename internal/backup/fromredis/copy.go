// Package fromredis copies the keys of a running Redis, with their times to live, into a cluster. It is a client of both, and writes collections with wire.Raw.
package fromredis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/backup/job"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
)

// pagesInFlight are written while the next is read.
const pagesInFlight = 4

// A Copy is one run. It overwrites no key.
type Copy struct {
	From *Source
	To   *router.Router
	// Add allows a cluster that has keys, and a source that is one shard of several. It is off so that a wrong --addr mixes no data.
	Add bool
	// SkipUnsupported leaves out what Drover cannot hold. It is off so that nothing is left behind unseen.
	// See journal/decisions/buckets-and-imports.md for both.
	SkipUnsupported bool
	// Collections says that the cluster's version allows those.
	Collections bool
	Report      func(job.Progress)
}

// A Result is what a Copy did.
type Result struct {
	Keys    int64 `json:"keys"`
	Bytes   int64 `json:"bytes"`
	Present int64 `json:"already_present"` // Keys that the cluster had, or that the source listed twice.

	LeftOut        Misfits  `json:"left_out,omitempty"`
	OtherDatabases []string `json:"other_databases,omitempty"`
}

// Misfits are the keys that Drover cannot hold, by the reason.
type Misfits map[string]misfit

type misfit struct {
	Count   int64  `json:"count"`
	Example string `json:"example"`
}

// sift notes the entries that do not fit, and returns the others, with their bytes. It drops those that are gone.
func (m Misfits) sift(page []entry) (fit []entry, bytes int64) {
	for _, e := range page {
		if why := e.objection(); why != "" {
			m[why] = misfit{m[why].Count + 1, e.key}
		} else if e.kind != "none" {
			fit, bytes = append(fit, e), bytes+int64(len(e.key))+e.size
		}
	}
	return fit, bytes
}

func (m Misfits) String() string {
	var parts []string
	for _, why := range slices.Sorted(maps.Keys(m)) {
		parts = append(parts, fmt.Sprintf("%d %s, such as %.60q", m[why].Count, why, m[why].Example))
	}
	return strings.Join(parts, "; ")
}

// Run looks at every key before it writes any. However it fails, it says if the source has evicted keys, of which a second run would know nothing.
func (c Copy) Run(ctx context.Context) (Result, error) {
	result, err := c.run(ctx)
	if err != nil && ctx.Err() == nil && c.From.first.evicts() && !errors.Is(err, errEvicted) {
		if _, later := c.From.checkStanding(ctx); errors.Is(later, errEvicted) {
			err = fmt.Errorf("%w; and %w", err, later)
		}
	}
	return result, err
}

func (c Copy) run(ctx context.Context) (Result, error) {
	defer context.AfterFunc(ctx, func() { c.From.Close() })() // The library heeds only deadlines while it awaits a reply.
	c.From.collections = c.Collections
	shard, others, err := c.From.extent(ctx)
	if err != nil {
		return Result{}, fmt.Errorf("%s: %w", c.From.Name, cmp.Or(ctx.Err(), err))
	}
	if err := c.mayBegin(ctx, shard); err != nil {
		return Result{}, err
	}
	if c.From.first.isReplica() {
		c.Report(job.Progress{Stage: "waiting for the replica to hear from its primary"})
		if err := c.From.awaitPrimary(ctx); err != nil {
			return Result{}, fmt.Errorf("%s: %w; nothing was written", c.From.Name, cmp.Or(ctx.Err(), err))
		}
	}
	seen, misfits := job.Progress{Stage: "looking at the keys"}, Misfits{}
	c.Report(seen) // A stage's rate counts from its first report.
	err = c.From.walk(ctx, false, func(page []entry) error {
		_, bytes := misfits.sift(page)
		seen.Done += bytes
		c.Report(seen)
		return nil
	})
	if err != nil {
		return Result{}, fmt.Errorf("%s: %w; nothing was written", c.From.Name, cmp.Or(ctx.Err(), err))
	} else if len(misfits) > 0 && !c.SkipUnsupported {
		return Result{}, fmt.Errorf("%s has keys that Drover cannot hold (%v), so nothing was written; --skip-unsupported copies the rest", c.From.Name, misfits)
	}
	result, err := c.load(ctx, seen.Done)
	switch {
	case errors.Is(err, errFailedOver), errors.Is(err, errCutOff), errors.Is(err, errRestarted):
		return Result{}, fmt.Errorf("%w; the copy is unfinished, and --add would keep the values that it has, so start again with an empty cluster", err)
	case err != nil:
		if ctx.Err() != nil {
			err = errors.New("interrupted")
		}
		return Result{}, fmt.Errorf("%w; the copy is unfinished, and the same command with --add finishes it, unless the source has restarted or failed over", err)
	case len(result.LeftOut) > 0 && !c.SkipUnsupported:
		return Result{}, fmt.Errorf("%s has gained keys that Drover cannot hold (%v), so only the others were copied; stop its writers", c.From.Name, result.LeftOut)
	}
	result.OtherDatabases = others
	return result, nil
}

func (c Copy) mayBegin(ctx context.Context, shard bool) error {
	if first := c.From.first; first.evicts() && !first.isReplica() && first.room() < leastRoom {
		return fmt.Errorf("%s is full, and reading it would make it evict keys; raise its maxmemory by a few megabytes", c.From.Name)
	} else if c.Add {
		return nil
	} else if shard {
		return fmt.Errorf("%s has only its own slots of a Redis Cluster; run this with --add for each primary", c.From.Name)
	}
	for req := (wire.Request{Op: wire.Scan, Limit: 1}); ; {
		page, err := c.To.Do(ctx, req)
		if len(page.Pairs) > 0 {
			return errors.New("the cluster is not empty; --add copies the keys that it lacks")
		} else if err := failureOf(page, err); err != nil || len(page.Resume) == 0 {
			return err
		}
		req.Key = page.Resume
	}
}

func failureOf(resp wire.Response, err error) error {
	if err == nil && resp.Code != wire.OK && resp.Code != wire.No {
		return errors.New(resp.Detail)
	}
	return err
}

func (c Copy) load(ctx context.Context, total int64) (Result, error) {
	var mu sync.Mutex
	result, progress := Result{LeftOut: Misfits{}}, job.Progress{Stage: "copying", Total: total}
	c.Report(progress)
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(pagesInFlight)
	err := c.From.walk(ctx, true, func(page []entry) error {
		fit, bytes := result.LeftOut.sift(page)
		writers.Go(func() error {
			done, err := c.write(ctx, fit)
			mu.Lock()
			defer mu.Unlock()
			result.Keys, result.Bytes, result.Present = result.Keys+done.Keys, result.Bytes+done.Bytes, result.Present+done.Present
			progress.Done += bytes
			c.Report(progress)
			return err
		})
		return ctx.Err()
	})
	err = cmp.Or(writers.Wait(), err)
	return result, err
}

// write offers again what the cluster has no room for, until it has taken nothing for as long as a call may last.
func (c Copy) write(ctx context.Context, page []entry) (done Result, _ error) {
	for advanced := time.Now(); ; {
		refused, err := c.offer(ctx, page, &done)
		if len(refused) < len(page) {
			advanced = time.Now()
		}
		if err != nil || len(refused) == 0 {
			return done, err
		} else if time.Since(advanced) > wire.RetryWindow || !clock.Sleep(ctx, 50*time.Millisecond) {
			return done, cmp.Or(ctx.Err(), router.ErrOverloaded)
		}
		page = refused
	}
}

// offer counts a time to live from when it arrives, so a key ends a little later than at the source, and never sooner.
func (c Copy) offer(ctx context.Context, page []entry, done *Result) (refused []entry, failure error) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	calls.Add(len(page))
	for _, e := range page {
		c.start(ctx, e, func(resp wire.Response, err error) {
			defer calls.Done()
			mu.Lock()
			defer mu.Unlock()
			if errors.Is(err, router.ErrOverloaded) {
				refused = append(refused, e)
				return
			}
			failure = cmp.Or(failure, failureOf(resp, err))
			if resp.Code == wire.OK {
				done.Keys, done.Bytes = done.Keys+1, done.Bytes+int64(len(e.key))+e.size
			} else {
				done.Present++
			}
		})
	}
	calls.Wait()
	return refused, failure
}

// start writes an entry unless its key exists.
func (c Copy) start(ctx context.Context, e entry, done func(wire.Response, error)) {
	put := wire.Request{Op: wire.PutIfAbsent, Key: []byte(e.key), Value: e.value}
	if e.ttl != forever {
		put.Options.TTL = time.Duration(min(e.ttl, wire.MaxTTL.Milliseconds())) * time.Millisecond
	}
	if e.isCollection() {
		put.Value, put.Options.Flags = e.stored[e.key], wire.Raw
	}
	if len(e.stored) <= 1 {
		c.To.Start(put, wire.RetryWindow, done)
		return
	}
	t := wire.Transaction{
		Conditions: []wire.Condition{{Test: wire.Absent, Key: put.Key}},
		Steps:      []wire.Step{{Op: wire.Put, Key: put.Key, Value: put.Value, Options: wire.Options{TTL: put.Options.TTL}}},
	}
	for page, content := range e.stored {
		if page != e.key {
			t.Steps = append(t.Steps, wire.Step{Op: wire.Put, Key: []byte(page), Value: content})
		}
	}
	commit := t.Request()
	commit.Options.Flags = wire.Raw
	done(c.To.Do(ctx, commit))
}
