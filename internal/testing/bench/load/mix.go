package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/bench/versions"
	"github.com/drover-kv/drover/internal/testing/workload"
)

// The mix at full size, which goes with mixWrites of the workload's writes a second.
const (
	mixWrites = 50_000

	largeKeys, largeRanges = 64, 4
	largePuts, largeGets   = 20, 40 // A second, of wire.MaxValueBytes each.

	scanKeys, scanRanges = 20_000, 8
	scanLength           = 5000 // Of 1 KiB each.
	scans                = 4

	appends, appendBytes = 2000, 256
	appendFor            = 2 * time.Hour // There are keys for so long.
)

// A Mix is awkward traffic to ranges of its own, in an open loop beside the
// workload's: large values, long scans, and keys that only ever rise. Each is
// checked, and timed apart. What matters is whether the workload notices.
type Mix struct {
	sideLoad
	large, scanned, tail *versions.Row
	appended             atomic.Int64
}

// NewMix returns a mix in proportion to rates, and sends nothing.
func NewMix(send Sender, seed uint64, rates workload.Rates) *Mix {
	m, scale := &Mix{sideLoad: sideLoad{d: &Driver{send: send, start: time.Now()}}}, max(0.01, rates.Writes/mixWrites)
	m.large = versions.NewRow("bulk/large/", seed, max(largeRanges, int(largeKeys*min(1, scale))), wire.MaxValueBytes)
	m.scanned = versions.NewRow("bulk/scan/", seed, int(scanKeys*min(1, scale)), 1024)
	m.tail = versions.NewRow("bulk/tail/", seed, int(appends*scale*appendFor.Seconds()), appendBytes)
	m.strands = []*strand{
		{name: "large puts", class: workload.Write, perS: largePuts, begin: m.putLarge},
		{name: "large gets", perS: largeGets, begin: func(rng *rand.Rand) (wire.Request, func(*wire.Response)) {
			return readRun(m.large, rng.IntN(m.large.Len()), 1)
		}},
		{name: "long scans", perS: scans, begin: func(rng *rand.Rand) (wire.Request, func(*wire.Response)) {
			length := m.scanned.Len() * scanLength / scanKeys
			return readRun(m.scanned, rng.IntN(m.scanned.Len()-length), length)
		}},
		{name: "appends", class: workload.Write, perS: appends, begin: m.appendOne},
	}
	for _, s := range m.strands {
		s.perS, s.bulky = max(1, s.perS*scale), true
	}
	return m
}

// SplitKeys returns where the mix's ranges start, and where the last one ends.
// All of them sort before the workload's keys.
func (m *Mix) SplitKeys() (keys []string) {
	cut := func(row *versions.Row, ranges int) {
		for i := range ranges {
			keys = append(keys, string(row.Key(i*row.Len()/ranges)))
		}
	}
	cut(m.large, largeRanges)
	cut(m.scanned, scanRanges)
	cut(m.tail, 1)
	return append(keys, "bulk0")
}

// Preload writes the large values, and the keys to be scanned.
func (m *Mix) Preload(ctx context.Context, progress Progress) error {
	fill := func(row *versions.Row, writers int) error {
		return each(ctx, row.Len(), writers, progress, func(ctx context.Context, key int) error {
			req, finish, _ := write(row, key)
			return m.d.doAndFinish(ctx, req, finish)
		})
	}
	return errors.Join(fill(m.large, 4), fill(m.scanned, 256))
}

func (d *Driver) doAndFinish(ctx context.Context, req wire.Request, finish func(*wire.Response)) error {
	resp, err := d.do(ctx, req)
	if err == nil {
		finish(resp)
	}
	return err
}

// write begins a put, unless one to that key is open.
func write(row *versions.Row, key int) (_ wire.Request, finish func(*wire.Response), ok bool) {
	value, ok := row.Begin(key)
	return wire.Request{Op: wire.Put, Key: row.Key(key), Value: value}, func(resp *wire.Response) {
		row.End(key, resp.Code == wire.OK)
		if resp.Code != wire.OK && resp.Code.Final() {
			row.Violation(key, "code %d from a put: %s", resp.Code, resp.Detail)
		}
	}, ok
}

// putLarge waits if every key has a write open, and that counts as latency.
func (m *Mix) putLarge(rng *rand.Rand) (wire.Request, func(*wire.Response)) {
	for ; ; time.Sleep(time.Millisecond) {
		if req, finish, ok := write(m.large, rng.IntN(m.large.Len())); ok {
			return req, finish
		}
	}
}

// appendOne starts over, with overwrites, if a run outlasts appendFor.
func (m *Mix) appendOne(*rand.Rand) (wire.Request, func(*wire.Response)) {
	req, finish, _ := write(m.tail, int(m.appended.Add(1)-1)%m.tail.Len())
	return req, finish
}

// readRun begins a read of count keys in a row: a get of one, or a scan of more.
func readRun(row *versions.Row, first, count int) (wire.Request, func(*wire.Response)) {
	req, floors := wire.Request{Op: wire.Get, Key: row.Key(first)}, make([]versions.Version, count)
	if count > 1 {
		req.Op, req.End = wire.Scan, row.Key(first+count)
	}
	for i := range floors {
		floors[i] = row.Floor(first + i)
	}
	return req, func(resp *wire.Response) {
		if !resp.Code.Final() {
			return
		}
		pairs := resp.Pairs
		if count == 1 && resp.Code == wire.OK {
			pairs = []wire.Pair{{Key: req.Key, Value: resp.Value}}
		}
		for i, floor := range floors {
			var value []byte
			if len(pairs) > 0 && string(pairs[0].Key) == string(row.Key(first+i)) {
				value, pairs = pairs[0].Value, pairs[1:]
			}
			row.Check(first+i, floor, value)
		}
		if len(pairs) > 0 {
			row.Violation(first, "%q is out of order, or was never written", pairs[0].Key)
		}
	}
}

// Finish stops a mix that was started, and reads everything back.
func (m *Mix) Finish(ctx context.Context, progress Progress) SideResult {
	r := m.result()
	readBack := func(row *versions.Row, keys, atOnce int) {
		err := each(ctx, (keys+atOnce-1)/atOnce, 4, progress, func(ctx context.Context, i int) error {
			req, finish := readRun(row, i*atOnce, min(atOnce, keys-i*atOnce))
			return m.d.doAndFinish(ctx, req, finish)
		})
		if err != nil {
			r.Problems = append(r.Problems, "the mix's read-back did not finish: "+err.Error())
		}
		count, examples := row.Violations()
		r.Violations, r.Problems = r.Violations+count, append(r.Problems, examples...)
	}
	readBack(m.large, m.large.Len(), 1)
	readBack(m.scanned, m.scanned.Len(), 1000)
	readBack(m.tail, min(m.tail.Len(), int(m.appended.Load())), 1000)
	return r
}
