package engine_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"

	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

var (
	heirRanges  = flag.Int("heir.ranges", 540, "replicas in BenchmarkHeir, each of 2.5 MB; a reference node has 4375")
	heirShelves = flag.Bool("heir.shelves", false, "whether it has the layout shelves")
	heirLeads   = flag.Float64("heir.leads", 0.366, "the share of those that it leads")
)

// An heir is the storage of a node that is given leaders, and gives up others.
type heir struct {
	testing.TB
	db    *engine.DB
	rng   *rand.Rand
	keys  int   // In each range.
	order []int // All ranges. The first leads of them are led.
	leads int
	isLed []bool
	noise []byte
}

// newHeir writes all keys, in runs of 64, and a quarter of them once more. It leads none yet.
func newHeir(t testing.TB, db *engine.DB, replicas, keys int) *heir {
	h := &heir{TB: t, db: db, rng: rand.New(rand.NewPCG(1, 2)), keys: keys, isLed: make([]bool, replicas), noise: make([]byte, 512<<10)}
	h.order = h.rng.Perm(replicas)
	for _, run := range h.rng.Perm(replicas * keys / 64) {
		for i := range 64 {
			h.write(64*run + i)
		}
	}
	for range replicas * keys / 4 {
		h.write(h.rng.IntN(replicas * keys))
	}
	Must(t, db.FlushNow())
	return h
}

func (h *heir) key(i int) []byte { return fmt.Appendf(nil, "depot/%08d/ship/%02d", i/64, i%64) }

func (h *heir) span(id int) ranges.Span {
	return ranges.Span{Start: string(h.key(id * h.keys)), End: string(h.key((id + 1) * h.keys))}
}

// write gives values the sizes that the main job does.
func (h *heir) write(i int) {
	size := 260 + h.rng.IntN(1280)
	if i%64 >= 60 {
		size = 4
	} else if h.rng.IntN(40) == 0 {
		size = int(min(2048*math.Pow(h.rng.Float64(), -1/1.5), float64(len(h.noise))))
	}
	b := &engine.Batch{ReadHere: h.isLed[i/h.keys]}
	b.Add(engine.PutData, engine.Home{Space: 1, Range: ranges.RangeID(i / h.keys)}, h.key(i), h.noise[:size])
	h.db.Write(b)
	if h.db.Backlog() > 16<<20 {
		Must(h, h.db.CatchUp())
	}
}

// take leads a range that was followed, once it is warm.
func (h *heir) take() {
	i, done := h.leads+h.rng.IntN(len(h.order)-h.leads), make(chan struct{})
	h.db.Warm(1, h.span(h.order[i]), func() { close(done) })
	<-done
	h.isLed[h.order[i]] = true
	h.order[h.leads], h.order[i] = h.order[i], h.order[h.leads]
	h.leads++
}

func (h *heir) giveUp() {
	i := h.rng.IntN(h.leads)
	h.leads--
	h.db.Cool(1, h.span(h.order[i]))
	h.isLed[h.order[i]] = false
	h.order[h.leads], h.order[i] = h.order[i], h.order[h.leads]
}

// read makes a get or, one time in fifty, a scan of ten. It reports whether memory had the answer.
func (h *heir) read(buf []byte) (hit bool) {
	id := h.order[h.rng.IntN(h.leads)]
	key := h.key(id*h.keys + h.rng.IntN(h.keys))
	if h.rng.IntN(50) > 0 {
		_, _, hit = h.db.GetCached(1, key, buf)
		if !hit {
			_, _, err := h.db.Get(1, key, buf)
			Must(h, err)
		}
		return hit
	}
	span, n := ranges.Span{Start: string(key), End: h.span(id).End}, 0
	visit := func(_, _ []byte) bool { n++; return n%11 != 0 }
	hit = h.db.ScanCached(engine.Owner{Home: engine.Home{Space: 1, Range: ranges.RangeID(id)}, Since: 1}, span, visit)
	if !hit {
		n = 0
		Must(h, h.db.Scan(1, span, visit))
	}
	return hit
}

// BenchmarkHeir is a reference node's storage at an eighth of its size. It runs once, whatever b.N is: use -benchtime 1x.
// The node is given its leaders after a start. Then it trades one for every 5,000 reads, as those of a full run did.
func BenchmarkHeir(b *testing.B) {
	const keys, trades, readsInTrade, writesInTrade = 2560, 400, 5000, 1000
	dir, options := b.TempDir(), engine.Options{MemoryBytes: 256 << 20, RowCacheBytes: (9 << 29) * int64(*heirRanges) / 4375}
	if *heirShelves {
		options.Layout = engine.OnShelves
	}
	db, err := engine.Open(dir, options)
	Must(b, err)
	h := newHeir(b, db, *heirRanges, keys)
	db.AwaitIdle()
	Must(b, db.Close())
	h.db, err = engine.Open(dir, options)
	Must(b, err)
	defer h.db.Close()

	began, cpu, files := time.Now(), cpuTime(), h.db.Metrics().FileReads
	for float64(h.leads) < *heirLeads*float64(*heirRanges) {
		h.take()
	}
	b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(h.leads), "cold-µs/leader")
	b.ReportMetric(float64(h.db.Metrics().FileReads-files)/float64(h.leads), "cold-reads/leader")
	b.ReportMetric(float64(h.leads)/time.Since(began).Seconds(), "cold-leaders/s")

	var warming, reading time.Duration
	misses, buf := 0, make([]byte, 0, 32<<10)
	for range trades {
		cpu := cpuTime()
		h.giveUp()
		h.take()
		warmed := cpuTime()
		for range readsInTrade {
			if !h.read(buf) {
				misses++
			}
		}
		warming, reading = warming+warmed-cpu, reading+cpuTime()-warmed
		for range writesInTrade {
			h.write(h.rng.IntN(*heirRanges * keys))
		}
		Must(b, h.db.CatchUp())
		h.db.AwaitIdle()
	}
	cpu = cpuTime()
	for _, id := range h.order[:h.leads] {
		Must(b, h.db.Measure(1, h.span(id), func([]byte, int) bool { return true }))
	}
	b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(h.leads), "µs/measure")
	b.ReportMetric(float64(warming.Microseconds())/trades, "µs/trade")
	b.ReportMetric(float64(reading)/trades/readsInTrade, "ns/read")
	b.ReportMetric(100*float64(misses)/trades/readsInTrade, "%missed")
}
