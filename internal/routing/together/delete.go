package together

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
)

const (
	// One transaction of DeleteRange has up to deletedAtOnce keys, of which it begins to watch watchedAtOnce at a time.
	deletedAtOnce, watchedAtOnce = 2000, 500

	// A key that is written during so many tries in a row is deleted unwatched, or it might never be.
	maxWatchedTries = 3
)

// DeleteRange deletes the keys from start up to but not including end, a page of a scan at a time, and returns how many it has deleted.
// So it removes every key that exists throughout, but not at one instant.
//
// do makes a request, and returns an error unless the answer is OK or No. It is called concurrently. It must make no Commit once its caller
// has given up. One that is already on its way then spares what the caller writes next, since it watches its keys.
//
// A page may be refused merely for having waited behind those of other deletions. So that ends the deletion only if it happens twice at the same key.
func DeleteRange(start, end []byte, do func(wire.Request) (wire.Response, error)) (deleted int64, _ error) {
	var middle []byte // Of the last page, if that has failed.
	var refusedAt *string
	for limit, tries := deletedAtOnce, 0; len(end) == 0 || string(start) < string(end); {
		page, err := do(wire.Request{Op: wire.Scan, Key: start, End: end, Limit: uint32(limit), Options: wire.Options{Flags: wire.KeysOnly}})
		if err != nil {
			return deleted, err
		}
		overtaken := middle != nil && len(page.Pairs) > 0 && string(page.Pairs[0].Key) > string(middle)
		middle = nil
		if overtaken { // Others have deleted half of it, which counts as a success. Deletions that halved each other's pages would all crawl.
			start, limit, tries = page.Pairs[0].Key, min(4*limit, deletedAtOnce), 0
			continue
		}
		n, again, err := deleteAll(page.Pairs, tries < maxWatchedTries, do)
		deleted += n
		if errors.Is(err, router.ErrNotApplied) && (refusedAt == nil || *refusedAt < string(page.Pairs[0].Key)) {
			refusedAt, again = new(string(page.Pairs[0].Key)), true
		}
		switch {
		case again && len(page.Pairs) == 1:
			middle, limit, tries = page.Pairs[0].Key, 1, tries+1
		case again:
			limit = len(page.Pairs) / 2
			middle = page.Pairs[limit-1].Key
		case err != nil || len(page.Resume) == 0:
			return deleted, err
		default:
			start, limit, tries = page.Resume, min(2*limit, deletedAtOnce), 0
		}
	}
	return deleted, nil
}

// deleteAll deletes none if they are watched, and one may have been written meanwhile.
func deleteAll(pairs []wire.Pair, watched bool, do func(wire.Request) (wire.Response, error)) (deleted int64, written bool, err error) {
	var t wire.Transaction
	if watched {
		t.Conditions, err = watchAll(pairs, do)
	}
	if err != nil || len(pairs) == 0 {
		return 0, false, err
	}
	for _, pair := range pairs {
		t.Steps = append(t.Steps, wire.Step{Op: wire.DeleteIfPresent, Key: pair.Key})
	}
	resp, err := do(t.Request())
	if err != nil || resp.Code == wire.No {
		return 0, err == nil, err
	}
	outcomes, err := wire.ReadOutcomes(resp.Value, len(pairs))
	for _, o := range outcomes {
		if o.Code == wire.OK {
			deleted++
		}
	}
	return deleted, false, err
}

func watchAll(pairs []wire.Pair, do func(wire.Request) (wire.Response, error)) ([]wire.Condition, error) {
	conditions := make([]wire.Condition, len(pairs))
	reads, failed := errgroup.WithContext(context.Background())
	for first := range min(len(pairs), watchedAtOnce) {
		reads.Go(func() (err error) {
			for i := first; i < len(pairs) && err == nil && failed.Err() == nil; i += watchedAtOnce {
				var resp wire.Response
				resp, err = do(wire.Request{Op: wire.Get, Key: pairs[i].Key, Options: wire.Options{Flags: wire.Watch | wire.KeysOnly}})
				conditions[i] = wire.Condition{Test: wire.Untouched, Key: pairs[i].Key, Number: resp.Number}
			}
			return err
		})
	}
	return conditions, reads.Wait()
}
