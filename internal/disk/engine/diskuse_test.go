package engine_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"

	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

var (
	diskShare  = flag.Float64("disk.share", 0.05, "BenchmarkDiskUse's data and memory, as a share of a node's in the full run")
	diskStaged = flag.Bool("disk.staged", false, "whether the data comes as a snapshot, as on a new node")
	diskSteady = flag.Duration("disk.steady", 20*time.Second, "how long it overwrites before replicas leave")
	diskBusy   = flag.Bool("disk.busy", false, "its node is short of CPU")
	diskAfter  = flag.Duration("disk.after", 20*time.Second, "and after they have left")
	diskIdle   = flag.Duration("disk.idle", 20*time.Second, "how long it then rests")
)

// A diskLoad is an old node of the full run: 4,375 replicas of 2.6 MB take 20,000
// overwrites a second, a third of them in a few places, and then two in five leave.
type diskLoad struct {
	nodeLoad
	held    []int // Ranges.
	initial int
	began   time.Time

	reportedAt time.Time
	cpu        time.Duration
	metrics    engine.Metrics
}

const keysPerLargeRange = 2500

// pair returns a value that begins with its key.
func (l *diskLoad) pair(i int) (key, value []byte) {
	return LoadKey(i), append(LoadKey(i), l.value()...)
}

func (l *diskLoad) put(b *engine.Batch, i int) {
	key, value := l.pair(i)
	b.Add(engine.PutData, engine.Home{Space: l.space}, key, value)
}

func (l *diskLoad) write(b *engine.Batch) {
	for l.db.Write(b); l.db.Backlog() > 16<<20; {
		time.Sleep(time.Millisecond)
	}
}

func (l *diskLoad) span(r int) ranges.Span {
	return ranges.Span{Start: string(LoadKey(r * keysPerLargeRange)), End: string(LoadKey((r + 1) * keysPerLargeRange))}
}

func (l *diskLoad) preload() {
	if *diskStaged {
		stage := l.db.Stage(2)
		for i := range len(l.held) * keysPerLargeRange {
			l.check(stage.Add(l.pair(i)))
		}
		home, err := stage.Commit(nil)
		l.check(err)
		l.space = home.Space
		return
	}
	for _, r := range l.held {
		batch := &engine.Batch{}
		for i := range keysPerLargeRange {
			l.put(batch, r*keysPerLargeRange+i)
		}
		l.write(batch)
	}
}

// phase writes for d at perS for the first replicas, and drops some of them meanwhile.
func (l *diskLoad) phase(name string, d time.Duration, perS, drops int) {
	keep := len(l.held) - drops
	for start, tick := time.Now(), time.Tick(10*time.Millisecond); time.Since(start) < d || len(l.held) > keep; <-tick {
		b := &engine.Batch{}
		for len(l.held) > keep+max(0, int(float64(drops)*(1-time.Since(start).Seconds()/d.Seconds()))) {
			r := l.held[len(l.held)-1]
			b.Drop(engine.Home{Space: l.space, Range: ranges.RangeID(r)}, l.span(r))
			l.held = l.held[:len(l.held)-1]
		}
		for n := range perS / 100 * len(l.held) / l.initial {
			r := l.held[rand.IntN(len(l.held))]
			if n%3 == 0 {
				r = l.held[(rand.IntN(max(l.initial/40, 1))+int(time.Since(l.began).Seconds()))%len(l.held)]
			}
			l.put(b, r*keysPerLargeRange+rand.IntN(keysPerLargeRange))
		}
		if len(b.Ops) > 0 {
			l.write(b)
		}
		if time.Since(l.reportedAt) >= 15*time.Second {
			l.report(name)
		}
	}
}

func (l *diskLoad) report(phase string) {
	m, cpu, seconds := l.db.Metrics(), cpuTime(), time.Since(l.reportedAt).Seconds()
	live := float64(len(l.held) * keysPerLargeRange * (1000 + 2*len(LoadKey(0))))
	fmt.Printf("%4.0fs %-7s live %5.0f disk %5.0f MB (%.2fx) reclaimable %5.0f, flushed %3.0f compacted %3.0f MB/s, %.2f cores %s\n",
		time.Since(l.began).Seconds(), phase, live/1e6, float64(m.DiskBytes)/1e6, float64(m.DiskBytes)/live, float64(m.DeadBytes)/1e6,
		float64(m.FlushedBytes-l.metrics.FlushedBytes)/1e6/seconds, float64(m.CompactedBytes-l.metrics.CompactedBytes)/1e6/seconds,
		(cpu-l.cpu).Seconds()/seconds, l.db.Shape())
	l.metrics, l.cpu, l.reportedAt = m, cpu, time.Now()
}

// BenchmarkDiskUse prints the size of the files as it goes. Use -benchtime 1x.
func BenchmarkDiskUse(b *testing.B) {
	UseRealTimes(b)
	db, err := engine.Open(b.TempDir(), engine.Options{MemoryBytes: int64(*diskShare * (1 << 30)), Busy: func() bool { return *diskBusy }})
	if err != nil {
		b.Fatal(err)
	}
	defer db.Close()
	l := &diskLoad{nodeLoad: nodeLoad{b: b, db: db, noise: make([]byte, 16<<20)}, held: rand.Perm(int(4375 * *diskShare))}
	l.space, l.initial, l.began, l.reportedAt = CommitStage(b, db, 1).Space, len(l.held), time.Now(), time.Now()
	_, _ = rand.NewChaCha8([32]byte{}).Read(l.noise)
	l.preload()
	l.report("preload")
	l.began = time.Now()
	l.phase("steady", *diskSteady, 20_000, 0)
	l.phase("leaving", time.Duration(*diskShare*float64(2*time.Minute)), 20_000, l.initial*2/5)
	l.phase("after", *diskAfter, 20_000, 0)
	l.phase("idle", *diskIdle, 0, 0)

	pairs := 0
	l.check(db.Scan(l.space, ranges.Span{}, func(key, value []byte) bool {
		pairs++
		return bytes.HasPrefix(value, key)
	}))
	if want := len(l.held) * keysPerLargeRange; pairs != want {
		b.Errorf("read back %d good pairs of %d", pairs, want)
	}
}
