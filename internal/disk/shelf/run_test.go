package shelf

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
)

func start(t *testing.T, s *Store) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx) })
	return func() { cancel(); running.Wait() }
}

// load writes batches of 1 MB as the engine should, at most so many a second.
func (r *rig) load(batches, perSecond, keys int, after func()) {
	value := make([]byte, 16<<10)
	for range batches {
		var writes []Write
		for range 64 {
			writes = append(writes, Write{Key: keyOf(r.rng.IntN(keys)), Value: value})
		}
		must(r, r.Apply(writes))
		if r.Stats().WantsCheckpoint {
			r.checkpoint()
		}
		time.Sleep(max(r.Delay(1<<20), time.Second/time.Duration(perSecond)))
		after()
	}
}

func TestFoldsGoAtAnEvenPace(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		// A survey rests in proportion to the time that it took. In virtual time that is none, so a whole round would read at one instant.
		r := newRig(t, Options{ShelfBytes: 1 << 20, Columns: 8, SurveyGap: time.Hour})
		r.stage(0, 2048, 16<<10)
		defer start(t, r.Store)()
		r.load(50, 20, 2048, func() {})
		var work []int64 // In each 50 ms.
		last := r.Stats()
		r.load(50, 20, 2048, func() {
			now := r.Stats()
			work, last = append(work, now.ReadBytes-last.ReadBytes+now.WrittenBytes-last.WrittenBytes-1<<20), now
			if now.Pressure > 1.2 {
				t.Fatalf("%+v", now)
			}
		})
		slices.Sort(work)
		if median := work[len(work)/2]; median < 1<<20 || work[len(work)-1] > 3*median {
			t.Fatal(work)
		}
	})
}

func TestABulkLoadSlowsToWhatFoldsAndDeletionsManage(t *testing.T) {
	for _, slow := range []string{"write", "remove"} {
		bubble.Test(t, func(t *testing.T) {
			var hurried atomic.Bool
			r := newRig(t, Options{ShelfBytes: 1 << 20, Columns: 8})
			r.Store.opts.Remove = func(path string, hurry bool) error {
				hurried.CompareAndSwap(false, hurry)
				return r.disk.Remove(path)
			}
			r.stage(0, 1024, 16<<10)
			r.disk.before = func(op operation) error {
				if op.kind == slow && strings.HasSuffix(op.name, "base") && (op.length == 0 || op.length > 64<<10) {
					time.Sleep(20 * time.Millisecond)
				}
				return nil
			}
			defer start(t, r.Store)()
			r.load(80, 1000, 1024, func() {
				if bytes := r.disk.bytes(); bytes > 44<<20 || r.Delay(1<<20) > time.Second {
					t.Fatalf("with a slow %s, %d bytes of files, and a delay of %v: %+v", slow, bytes, r.Delay(1<<20), r.Stats())
				}
			})
			if slow == "remove" && !hurried.Load() {
				t.Fatal("deletions never hurried")
			}
		})
	}
}

func TestRunOutlastsAnOutageAndThenRests(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var troubles, operations atomic.Int64
		opts := tiny
		opts.OnTrouble = func(error) { troubles.Add(1) }
		r := newRig(t, opts)
		r.stage(0, 2000, 100)
		must(t, r.Renew(everything))
		back := time.Now().Add(10 * time.Second)
		r.disk.before = func(operation) error {
			operations.Add(1)
			if time.Now().Before(back) {
				return syscall.EIO
			}
			return nil
		}
		defer start(t, r.Store)()
		time.Sleep(2 * retryPeriod)
		before := operations.Load()
		time.Sleep(time.Hour)
		if stats := r.Stats(); troubles.Load() == 0 || troubles.Load() > 20 || stats.Folds < 6 || stats.Unfoldable > 0 || operations.Load() != before {
			t.Fatalf("%d troubles: %+v", troubles.Load(), stats)
		}
	})
}

// Each batch gives one number to all keys of a group, which lie all over the store.
func TestReadersBesideEverythingElse(t *testing.T) {
	t.Parallel()
	const groups, keys = 20, 600
	opts := Options{Dir: t.TempDir(), ShelfBytes: 16 << 10, SpillBytes: 512, Columns: 3, MemoryBytes: 32 << 10, OpenFiles: 4, SurveyGap: time.Millisecond, OnTrouble: func(err error) { t.Error(err) }}
	onBoth := func(name string, opts Options, batches uint64) {
		t.Run(name, func(t *testing.T) {
			description := map[string][]byte{}
			save := func(changes []Write) error { applyTo(description, changes); return nil }
			s, err := Create(opts, save)
			must(t, err)
			var written [groups]atomic.Uint64
			write := func(group int, number uint64) {
				var writes []Write
				for i := group; i < keys; i += groups {
					writes = append(writes, Write{Key: keyOf(10 * i), Value: append(binary.BigEndian.AppendUint64(nil, number), make([]byte, 100)...)})
				}
				must(t, s.Apply(writes))
				written[group].Store(number)
			}
			for group := range groups {
				write(group, 0)
			}
			look := func(s *Store, rng *rand.Rand) error { return lookAtGroups(s, rng, written[:], keys) }
			stop, done := start(t, s), atomic.Bool{}
			var others sync.WaitGroup
			for i, work := range []func(*Store, *rand.Rand) error{look, look, look, reshapeGaps, func(s *Store, _ *rand.Rand) error {
				cp, err := s.Checkpoint()
				if err != nil {
					return err
				}
				return cp.Commit(save)
			}} {
				others.Go(func() {
					for rng := rand.New(rand.NewPCG(uint64(i), 0)); !done.Load() && !t.Failed(); time.Sleep(time.Duration(i) * time.Millisecond) {
						if err := work(s, rng); err != nil {
							t.Error(err)
						}
					}
				})
			}
			for number := uint64(1); (number < batches || s.Stats().Folds < 20) && !t.Failed(); number++ {
				write(int(number*7%groups), number)
			}
			done.Store(true)
			others.Wait()
			stop()
			audit(t, s)
			cp, err := s.Checkpoint()
			must(t, err)
			must(t, cp.Commit(save))
			s.Close()
			s, err = Open(opts, description)
			must(t, err)
			defer s.Close()
			must(t, look(s, rand.New(rand.NewPCG(0, 0))))
		})
	}
	onBoth("a real disk", opts, 50)
	opts.FS, opts.Dir = newTestDisk(), testDir
	onBoth("memory", opts, 400*uint64(*moreSeeds))
}

func lookAtGroups(s *Store, rng *rand.Rand, written []atomic.Uint64, keys int) error {
	least, seen := make([]uint64, len(written)), make([]uint64, len(written))
	for i := range least {
		least[i] = written[i].Load()
	}
	v := s.View(everything)
	defer v.Close()
	n, wrong := 0, false
	err := pick(rng, v.Scan, v.ScanBack, v.Stream)(everything, func(key, value []byte) bool {
		if key[len(key)-1] != '0' {
			return true
		}
		group := (int(key[len(key)-3]-'0')*10 + int(key[len(key)-2]-'0')) % len(written)
		number := binary.BigEndian.Uint64(value)
		wrong = wrong || number < least[group] || n >= len(written) && number != seen[group]
		seen[group], n = number, n+1
		return true
	})
	for range 200 {
		i := rng.IntN(keys)
		value, found, getErr := s.Get(keyOf(10*i), nil)
		err, wrong = errors.Join(err, getErr), wrong || !found || binary.BigEndian.Uint64(value) < seen[i%len(written)]
	}
	if err == nil && (wrong || n != keys) {
		return errors.New("a reader saw part of a batch, an old value, or too few keys")
	}
	return err
}

// reshapeGaps stages and drops keys between those of the groups.
func reshapeGaps(s *Store, rng *rand.Rand) error {
	i := 10 * rng.IntN(600)
	st := s.Stage(spanOf(i+1, i+9))
	if rng.IntN(2) == 0 {
		st.Abort()
		return s.Drop(spanOf(i+1, i+9))
	}
	return errors.Join(st.Add(keyOf(i+5), make([]byte, rng.IntN(1000))), st.Install())
}
