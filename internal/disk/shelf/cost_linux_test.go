package shelf

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/internal/base/ranges"
)

var (
	costDir        = flag.String("shelf.cost", "", "run TestCost in this directory, which needs room for twice the data")
	costDataMB     = flag.Int("shelf.data", 1024, "TestCost's keys and values, in MiB")
	costValue      = flag.Int("shelf.value", 1024, "the bytes of each value")
	costMemory     = flag.Int64("shelf.memory", 64, "MemoryBytes, in MiB")
	costShelfKB    = flag.Int64("shelf.size", 32<<10, "ShelfBytes, in KiB")
	costAge        = flag.Float64("shelf.age", 1, "the share of the data that is overwritten before anything is measured")
	costRate       = flag.Int("shelf.rate", 25000, "the writes in a second, while their cost is measured")
	costFor        = flag.Duration("shelf.for", 30*time.Second, "and for how long")
	costCheckpoint = flag.Int("shelf.checkpoint", 64, "the MiB of writes between checkpoints")
	costSkew       = flag.Bool("shelf.skew", false, "send nine writes in ten to a twentieth of the keys")
	costLoad       = flag.Bool("shelf.load", false, "fill the store by writes in random order, and not from a stream")
)

const costKeyBytes = 21 // A space's prefix, and 16.

// A costRun measures a store on a real disk. Each value begins with its key's number, and every read checks that.
type costRun struct {
	*testing.T
	*Store
	opts        Options
	description map[string][]byte
	rng         *rand.Rand
	keys        int
	stop        func()

	commits                 sync.WaitGroup
	sinceCheckpoint         int
	longestCheckpoint       time.Duration
	descriptionBytes, delay int64
	mostFiles               int64
}

func cpuTime() time.Duration {
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &ts)
	return time.Duration(ts.Nano())
}

func timed(f func()) (cpu, wall time.Duration) {
	cpu, began := cpuTime(), time.Now()
	f()
	return cpuTime() - cpu, time.Since(began)
}

func costKey(b []byte, i int) []byte {
	b = append(b, "\x00\x00\x00\x01\x01key/000000000000"...)
	for at := len(b) - 1; i > 0; at, i = at-1, i/10 {
		b[at] = byte('0' + i%10)
	}
	return b
}

func (c *costRun) save(changes []Write) error {
	for _, w := range changes {
		c.descriptionBytes += int64(len(w.Key) + len(w.Value))
	}
	applyTo(c.description, changes)
	return nil
}

func (c *costRun) checkpoint() {
	c.commits.Wait()
	began := time.Now()
	cp, err := c.Checkpoint()
	must(c, err)
	c.sinceCheckpoint, c.longestCheckpoint = 0, max(c.longestCheckpoint, time.Since(began))
	c.commits.Go(func() {
		if err := cp.Commit(c.save); err != nil {
			c.Error(err)
		}
	})
}

func (c *costRun) start() {
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	running.Go(func() { c.Store.Run(ctx) })
	c.stop = func() { cancel(); running.Wait() }
}

// write makes batches as the engine's committer does.
func (c *costRun) write(n, perSecond int, next func() int) {
	pairBytes := costKeyBytes + *costValue
	size := min(4096, 4<<20/pairBytes)
	room, numbers, writes := make([]byte, size*pairBytes), make([]int, size), make([]Write, size)
	fillRandomly(c.rng, room)
	for done, began := 0, time.Now(); done < n; done += size {
		for i := range numbers {
			numbers[i] = next()
		}
		slices.Sort(numbers)
		for i, number := range numbers {
			pair := room[i*pairBytes:][:pairBytes]
			writes[i] = Write{Key: costKey(pair[:0], number), Value: pair[costKeyBytes:]}
			binary.LittleEndian.PutUint64(writes[i].Value, uint64(number))
		}
		must(c, c.Apply(writes))
		c.sinceCheckpoint += len(room)
		stats := c.Stats()
		if c.sinceCheckpoint >= *costCheckpoint<<20 || stats.WantsCheckpoint {
			c.checkpoint()
		}
		c.mostFiles = max(c.mostFiles, stats.BaseBytes+stats.TrayBytes+stats.RetiredBytes+stats.DoomedBytes)
		delay := c.Delay(int64(len(room)))
		c.delay += int64(delay)
		time.Sleep(max(delay, time.Until(began.Add(time.Duration(done+size)*time.Second/time.Duration(perSecond)))))
	}
}

func (c *costRun) anyKey() int {
	if *costSkew && c.rng.IntN(10) > 0 {
		return c.rng.IntN(c.keys / 20)
	}
	return c.rng.IntN(c.keys)
}

func (c *costRun) dataBytes() float64 { return float64(c.keys * (costKeyBytes + *costValue)) }

func (c *costRun) report(what string, f func()) {
	before := c.Stats()
	cpu, wall := timed(f)
	after, gb := c.Stats(), c.dataBytes()/1e9
	fmt.Printf("%s: %.2f CPU s/GB, %.0f MB/s, %.0f reads/GB, read ×%.2f, written ×%.2f\n", what, cpu.Seconds()/gb, gb*1000/wall.Seconds(),
		float64(after.Reads-before.Reads)/gb, float64(after.ReadBytes-before.ReadBytes)/c.dataBytes(), float64(after.WrittenBytes-before.WrittenBytes)/c.dataBytes())
}

func (c *costRun) fill() {
	if *costLoad {
		order := c.rng.Perm(c.keys)
		c.report("bulk load", func() {
			n := 0
			c.write(c.keys, 1e9, func() int { n++; return order[n%c.keys] })
		})
		fmt.Printf("  braked for %v, most files ×%.2f\n", time.Duration(c.delay), float64(c.mostFiles)/c.dataBytes())
		return
	}
	c.report("bases from a stream", func() {
		st, key, value := c.Stage(everything), []byte{}, make([]byte, *costValue)
		fillRandomly(c.rng, value)
		for i := range c.keys {
			key = costKey(key[:0], i)
			binary.LittleEndian.PutUint64(value, uint64(i))
			if err := st.Add(key, value); err != nil {
				c.Fatal(err)
			}
		}
		must(c, st.Install())
		c.checkpoint()
	})
}

func (c *costRun) steadyWrites() {
	var cores []float64
	done := make(chan struct{})
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
				cpu, wall := timed(func() { time.Sleep(100 * time.Millisecond) })
				cores = append(cores, float64(cpu)/float64(wall))
			}
		}
	})
	n, before := int(float64(*costRate)*costFor.Seconds()), c.Stats()
	c.commits.Wait()
	c.descriptionBytes, c.longestCheckpoint, c.mostFiles = 0, 0, 0
	cpu, wall := timed(func() { c.write(n, *costRate, c.anyKey) })
	close(done)
	sampler.Wait()
	c.commits.Wait()
	slices.Sort(cores)
	after, bytes := c.Stats(), float64(n*(costKeyBytes+*costValue))
	fmt.Printf("a write: %.2f µs, written ×%.2f, description ×%.3f; cores %.2f, worst 1%% of 100 ms %.2f; longest checkpoint %v\n",
		float64(cpu)/float64(n)/1e3, float64(after.WrittenBytes-before.WrittenBytes)/bytes, float64(c.descriptionBytes)/bytes,
		float64(cpu)/float64(wall), cores[len(cores)*99/100], c.longestCheckpoint)
	fmt.Printf("  %.0f a second, %d folds, %d carries, pressure %.2f → %.2f, short of memory %v, files ×%.2f, at most ×%.2f\n", float64(n)/wall.Seconds(),
		after.Folds-before.Folds, after.Carries-before.Carries, before.Pressure, after.Pressure, after.ShortOfMemory,
		float64(after.BaseBytes+after.TrayBytes)/c.dataBytes(), float64(c.mostFiles)/c.dataBytes())
}

// chill takes the store's files out of the page cache.
func (c *costRun) chill() {
	paths, _ := filepath.Glob(filepath.Join(c.opts.Dir, "*"))
	for _, path := range paths {
		f, err := os.Open(path)
		must(c, err)
		must(c, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
		must(c, f.Close())
	}
}

func (c *costRun) expect(i int, value []byte) {
	if len(value) != *costValue || binary.LittleEndian.Uint64(value) != uint64(i) {
		c.Fatalf("key %d has the value %.8x", i, value)
	}
}

func (c *costRun) scanFrom(i, pairs int, how manner) {
	span := ranges.Span{Start: string(costKey(nil, i)), End: string(costKey(nil, i+max(pairs, int(*costShelfKB<<13)/(costKeyBytes+*costValue))))}
	v, end := c.View(span), min(i+pairs, c.keys)
	defer v.Close()
	err := v.scan(span, how, func(_, value []byte) bool {
		c.expect(i, value)
		i++
		return i < end
	})
	if err != nil || i != end {
		c.Fatalf("a scan ended at %d and not %d: %v", i, end, err)
	}
}

func (c *costRun) reads(state string, prepare func()) {
	var key, value []byte
	get := func(i int) {
		key = costKey(key[:0], i)
		value, _, _ = c.Get(key, value[:0])
		c.expect(i, value)
	}
	n := min(5000, c.keys/20)
	for i, read := range []func(int){get, func(i int) { c.scanFrom(i, 10, manner{}) }} {
		prepare()
		before := c.Stats()
		cpu, wall := timed(func() {
			for range n {
				read(c.rng.IntN(c.keys))
			}
		})
		after := c.Stats()
		fmt.Printf("%s %s: %.1f µs of CPU, %.1f of time, %.2f reads, %.3f loads\n", state, []string{"get", "scan of ten"}[i],
			float64(cpu)/float64(n)/1e3, float64(wall)/float64(n)/1e3, float64(after.Reads-before.Reads)/float64(n), float64(after.Loads-before.Loads)/float64(n))
	}
	prepare()
	c.report(state+" stream", func() { c.scanFrom(0, c.keys, manner{bulk: true}) })
}

// floor prints what the machine alone costs at this moment, for the same calls on a plain file.
func (c *costRun) floor() {
	const extents, reads = 2048, 3000
	f, err := vfs.Default.Create(filepath.Join(c.opts.Dir, "floor"), vfs.WriteCategoryUnspecified)
	must(c, err)
	b, from := make([]byte, extentBytes), make([]byte, extents*extentBytes/8)
	fillRandomly(c.rng, from)
	perGB := func(do func(offset int64) error) float64 {
		cpu, _ := timed(func() {
			for i := range int64(extents) {
				must(c, do(i*extentBytes))
			}
		})
		return cpu.Seconds() * 1e9 / (extents * extentBytes)
	}
	read := func(offset int64) error { _, err := f.ReadAt(b, offset); return err }
	touch := perGB(func(offset int64) error {
		address{}.checksum(nil, b[:copy(b, from[offset%int64(len(from)):])])
		return nil
	})
	write := perGB(func(offset int64) error {
		_, err := f.WriteAt(b, offset)
		_, syncErr := f.SyncTo(offset + extentBytes)
		return errors.Join(err, syncErr)
	})
	must(c, f.SyncData())
	vfs.RandomReadsOption.Apply(f)
	warm := perGB(read)
	c.chill()
	cold := perGB(read)
	c.chill()
	cpu, wall := timed(func() {
		for range reads {
			_, _ = f.ReadAt(b[:blockBytes], c.rng.Int64N(extents*extentBytes-blockBytes))
		}
	})
	perGB(read)
	remove, _ := timed(func() { must(c, errors.Join(f.Close(), os.Remove(filepath.Join(c.opts.Dir, "floor")))) })
	fmt.Printf("the floor, in CPU s/GB: write %.2f, delete %.2f, warm read %.2f, cold read %.2f, copy and checksum %.2f; a cold block %.1f µs of CPU, %.1f of time\n",
		write, remove.Seconds()*1e9/(extents*extentBytes), warm, cold, touch, float64(cpu)/reads/1e3, float64(wall)/reads/1e3)
}

func heapBytes() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// TestCost prints what the store costs, and asserts only that its answers are right. See journal/decisions/shelves.md.
func TestCost(t *testing.T) {
	if *costDir == "" {
		t.Skip("needs -shelf.cost")
	}
	dir, err := os.MkdirTemp(*costDir, "shelves")
	must(t, err)
	defer os.RemoveAll(dir)
	c := &costRun{T: t, description: map[string][]byte{}, rng: rand.New(rand.NewPCG(*firstSeed, 0)), keys: *costDataMB << 20 / (costKeyBytes + *costValue)}
	c.opts = Options{Dir: dir, MemoryBytes: *costMemory << 20, ShelfBytes: *costShelfKB << 10, OnTrouble: func(err error) { t.Error(err) }}
	c.Store, err = Create(c.opts, c.save)
	must(t, err)
	c.floor()
	c.start()
	c.fill()
	_, wall := timed(func() { c.write(int(*costAge*float64(c.keys)), 1e9, c.anyKey) })
	fmt.Printf("overwrites at full speed: %.0f MB/s, most files ×%.2f\n", *costAge*c.dataBytes()/1e6/wall.Seconds(), float64(c.mostFiles)/c.dataBytes())
	c.write(*costRate*int(*costFor/time.Second)/4, *costRate, c.anyKey)
	c.steadyWrites()
	c.stop()
	buffers := c.Stats().BufferBytes
	c.checkpoint()
	c.commits.Wait()
	must(t, c.Sweep())
	c.Close()

	c.chill()
	c.Store = nil
	heap := heapBytes()
	_, opening := timed(func() { c.Store, err = Open(c.opts, c.description) })
	must(t, err)
	defer c.Close()
	_, first := timed(func() { c.scanFrom(c.keys/2, 1, manner{}) })
	_, all := timed(func() {
		for _, h := range c.shelves.Values() {
			c.Get([]byte(h.span.Start+"\x00"), nil)
		}
	})
	stats, percent := c.Stats(), 100/c.dataBytes()
	fmt.Printf("the start of %d shelves in %d files: %v; the first read %v; a read of each %v\n", stats.Shelves, stats.Files, opening, first, all)
	fmt.Printf("memory: heap %.2f%% of the data; lists %.2f%%, indexes %.2f%%, buffers %.2f%%\n",
		(heapBytes()-heap)*percent, float64(stats.ListBytes)*percent, float64(stats.IndexBytes)*percent, float64(buffers)*percent)
	c.reads("cold", c.chill)
	c.reads("warm", func() {})
	c.report("weighing", func() {
		v, size := c.View(everything), Size{}
		defer v.Close()
		must(t, v.Weigh(everything, func(_ []byte, amount Size) { size.add(amount) }))
		fmt.Printf("weighed ×%.4f; ", float64(size.Bytes)/c.dataBytes())
	})
	c.report("a fold of all", func() {
		must(t, c.Renew(everything))
		for worked := true; worked; {
			worked, err = c.Tidy(noPause)
			must(t, err)
			if c.Stats().WantsCheckpoint {
				c.checkpoint()
			}
			must(t, c.Sweep())
		}
		c.commits.Wait()
	})
	c.scanFrom(0, c.keys, manner{bulk: true})
}
