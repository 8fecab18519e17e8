package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// Progress hears how much of a long job is done, from many goroutines.
type Progress func(done, total int)

// A marker is kept in the cluster for each part, so that a load needs to be told
// only which part is its own.
type marker struct {
	Layout workload.Layout `json:"layout"`
	Part   workload.Part   `json:"part"`
	Used   bool            `json:"used"` // A load has changed the data.
}

// markerKey sorts before all depots.
func markerKey(part workload.Part) []byte { return fmt.Appendf(nil, "bench/part/%d", part.Index) }

func (d *Driver) mark(ctx context.Context, used bool) error {
	value, err := json.Marshal(marker{d.workload.Layout(), d.part, used})
	if err == nil {
		_, err = d.do(ctx, wire.Request{Op: wire.Put, Key: markerKey(d.part), Value: value})
	}
	return err
}

func (d *Driver) readMarker(ctx context.Context) (m marker, found bool, err error) {
	resp, err := d.do(ctx, wire.Request{Op: wire.Get, Key: markerKey(d.part)})
	if err != nil || resp.Code == wire.No {
		return m, false, err
	}
	return m, true, json.Unmarshal(resp.Value, &m)
}

// Preload writes the part's data.
func (d *Driver) Preload(ctx context.Context, progress Progress) error {
	if _, found, err := d.readMarker(ctx); err != nil {
		return err
	} else if found {
		return errors.New("this part has been preloaded already; go on with `drover-lab bench load`")
	}
	const writers = 2048
	err := each(ctx, d.workload.Units(), writers, progress, func(ctx context.Context, unit int) error {
		for _, p := range d.workload.Preload(unit) {
			if _, err := d.do(ctx, wire.Request{Op: wire.Put, Key: p.Key, Value: p.Value}); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	return d.mark(ctx, false)
}

// Open returns a driver, ready to Start, for a part that has been preloaded. If
// an earlier load has changed the part, Open first reads all of it.
func Open(ctx context.Context, send Sender, part workload.Part, progress Progress) (*Driver, error) {
	m, found, err := (&Driver{send: send, part: part, start: time.Now()}).readMarker(ctx)
	switch {
	case err != nil:
		return nil, err
	case !found:
		return nil, errors.New("this part has not been preloaded; run `drover-lab bench preload` first")
	case m.Part != part:
		return nil, fmt.Errorf("the data was preloaded in %d parts, and must be loaded in as many", m.Part.Of)
	}
	d, err := NewDriver(send, m.Layout, part)
	if err != nil {
		return nil, err
	}
	if !m.Used {
		return d, d.mark(ctx, true)
	}
	if err := d.checkEach(ctx, d.workload.Units(), progress, d.workload.Adopt); err != nil {
		return nil, err
	}
	return d, d.checkShared(ctx, wire.Delete)
}

// checkShared does the same to every shared key.
func (d *Driver) checkShared(ctx context.Context, kind wire.Op) error {
	return d.checkEach(ctx, d.workload.SharedKeys(), func(int, int) {}, func(key int) *workload.Op {
		return d.workload.UseShared(key, 0, kind, d.now())
	})
}

func (d *Driver) checkEach(ctx context.Context, count int, progress Progress, begin func(int) *workload.Op) error {
	const readers = 64
	return each(ctx, count, readers, progress, func(ctx context.Context, i int) error {
		op := begin(i)
		resp, err := d.do(ctx, op.Request)
		if err == nil {
			d.workload.Finish(op, resp, d.now())
		}
		return err
	})
}

// Touch writes to a range of the layout, and returns when that is acknowledged.
func (d *Driver) Touch(ctx context.Context, rng int) error {
	_, err := d.do(ctx, wire.Request{Op: wire.Put, Key: d.workload.Layout().WatchKey(rng)})
	return err
}

// do returns an answer, or why none came.
func (d *Driver) do(ctx context.Context, req wire.Request) (*wire.Response, error) {
	var resp *wire.Response
	ended := make(chan error, 1)
	c := &call{d: d, req: req, deadline: d.now() + wire.RetryWindow, done: func(r *wire.Response, err error) {
		resp = new(r.Clone())
		if r.Code.Rejected() {
			err = errors.New(r.Detail)
		}
		ended <- err
	}}
	c.try()
	select {
	case err := <-ended:
		if err != nil {
			return nil, fmt.Errorf("%s: %w", req.Key, err)
		}
		return resp, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// each does count jobs, in strides, so that those running at once fall on many ranges.
func each(ctx context.Context, count, workers int, progress Progress, job func(context.Context, int) error) error {
	const stride = 2147483647 // A prime, so every job comes up once.
	var taken, done atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(workers, count) {
		group.Go(func() error {
			for n := taken.Add(1); n <= int64(count); n = taken.Add(1) {
				if err := job(ctx, int(n*stride%int64(count))); err != nil {
					return err
				}
				progress(int(done.Add(1)), count)
			}
			return nil
		})
	}
	return group.Wait()
}
