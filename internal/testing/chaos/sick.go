package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/testing/faultinject"
)

// These faults leave nodes running and reporting, but sick.

const (
	// nearlyFullFor is long enough for several other faults to strike meanwhile.
	nearlyFullFor = 30 * time.Second

	// smallPinLimit is about a second of one range's writes.
	smallPinLimit = 16 << 10

	// scrubWithin is how long the scrub, at a run's scrub-rate, may take over all of a node's files.
	scrubWithin = 8 * time.Second
)

// nearlyFullDisk has too little room for new replicas, and enough for writes.
var nearlyFullDisk = faultinject.Room{Free: 500 << 20, Total: 8 << 30}

// nearlyFull goes on underneath the faults that follow. It excuses nothing.
func (r *run) nearlyFull(_ context.Context, rng *rand.Rand) error {
	at := r.pick(rng, 1+rng.IntN(2))
	r.note("the disks of %v are nearly full for %v", r.names(at), nearlyFullFor)
	for _, i := range at {
		r.proxies[i].SetRoom(nearlyFullDisk)
		r.roomAt[i] = r.now() + nearlyFullFor
	}
	return nil
}

// failedReads has some reads of the log and the data fail. It excuses nothing.
func (r *run) failedReads(ctx context.Context, rng *rand.Rand) error {
	share := 0.05 + 0.25*rng.Float64()
	return r.diskFor(ctx, rng, fmt.Sprintf("fail %.0f%% of the reads of", 100*share), faultinject.Disk{FailedReads: share}, r.pick(rng, 1))
}

// lostAppends drops the appends that one node sends, while its other messages pass.
func (r *run) lostAppends(ctx context.Context, rng *rand.Rand) error {
	return r.loseAppendsFor(ctx, spell(rng), r.pick(rng, 1))
}

// allAppendsLost silences every range, although every node is up and reaches the others.
// It outlasts two requests of each probe, which proves a silence of over noticeWithin.
func (r *run) allAppendsLost(ctx context.Context, rng *rand.Rand) error {
	return r.loseAppendsFor(ctx, 2*requestTimeout+between(rng, 2*time.Second, 4*time.Second), r.members())
}

func (r *run) loseAppendsFor(ctx context.Context, d time.Duration, at []slot) error {
	r.note("lose the appends of %v for %.1fs", r.names(at), d.Seconds())
	r.set(func(c *condition) { c.losesAppends = true }, at...)
	for _, i := range at {
		r.proxies[i].LoseAppends(true)
	}
	err := r.pass(ctx, d)
	for _, i := range at {
		r.proxies[i].LoseAppends(false)
	}
	r.set(func(c *condition) { c.losesAppends = false }, at...)
	return err
}

// pinLimit restarts a node with a small limit on the log that a move may keep, or with
// the usual one. The node keeps that limit.
func (r *run) pinLimit(ctx context.Context, rng *rand.Rand) error {
	at, limit := r.pick(rng, 1), int64(smallPinLimit)
	if rng.IntN(3) == 0 {
		limit = 0
	}
	for _, i := range at {
		r.proxies[i].SetPinLimit(limit)
	}
	r.note("set the pin limit of %v to %d", r.names(at), limit)
	return r.killFor(ctx, rng, between(rng, 0, time.Second), at)
}

// rot flips bits in the data files of two running nodes, so that some ranges are left
// with one sound copy. The nodes must find that themselves, heal, and keep their IDs.
func (r *run) rot(ctx context.Context, rng *rand.Rand) error {
	// The third copy must be up to date, or the range may be beyond healing.
	if rested, err := r.await(ctx, healTime, func() bool { return r.whole(ctx) }); !rested {
		return err
	}
	at, began := r.pick(rng, 2), r.now()
	r.set(func(c *condition) { c.rotten = true }, at...)
	defer r.set(func(c *condition) { c.rotten = false }, at...)
	for _, i := range at {
		if err := r.flipBits(rng, i); err != nil {
			return err
		}
	}
	if err := r.pass(ctx, scrubWithin); err != nil {
		return err
	}
	healed, err := r.await(ctx, healTime, func() bool { return r.failed() || r.whole(ctx) })
	if err == nil && !healed {
		r.violate(Heals, began, "%v have not recovered from rot", r.names(at))
	}
	r.note("%v have recovered", r.names(at))
	return err
}

// whole reports whether every node runs and is ready, and every range has three voters that keep up.
func (r *run) whole(ctx context.Context) bool {
	s := r.scene()
	absent := func(i slot) bool { return s.nodes[i].paused || s.nodes[i].cutOff || !r.isReady(ctx, i) }
	if slices.ContainsFunc(r.members(), absent) {
		return false
	}
	status, err := r.status(ctx)
	return err == nil && status.Settled()
}

func (r *run) isReady(ctx context.Context, i slot) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return r.nodes[i].WaitReady(ctx) == nil
}

// flipBits damages up to three of a node's files of data, in place.
func (r *run) flipBits(rng *rand.Rand, i slot) error {
	var paths []string
	for _, pattern := range []string{"*.sst", "*.blob", "*.tray", "*.base"} {
		found, err := filepath.Glob(filepath.Join(r.nodes[i].Dir, "store", "data", pattern))
		if err != nil {
			return err
		}
		paths = append(paths, found...)
	}
	rng.Shuffle(len(paths), func(a, b int) { paths[a], paths[b] = paths[b], paths[a] })
	for _, path := range paths[:min(len(paths), 1+rng.IntN(3))] {
		r.note("flip a bit in %s of %v", filepath.Base(path), r.nodes[i])
		if err := flipBit(rng, path); err != nil && !os.IsNotExist(err) { // Compaction may have deleted it.
			return err
		}
	}
	return nil
}

func flipBit(rng *rand.Rand, path string) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	b, offset := []byte{0}, rng.Int64N(info.Size())
	if n, _ := f.ReadAt(b, offset); n == 0 {
		return nil // The node is deleting the file, which begins by shortening it.
	}
	b[0] ^= 1 << rng.IntN(8)
	_, err = f.WriteAt(b, offset)
	return err
}
