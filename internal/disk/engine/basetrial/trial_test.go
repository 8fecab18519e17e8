package basetrial

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

const rangeCount, keysPerRange = 8, 32_000

// A store has ranges in one of the designs. Without bases, a Range is only its Home.
type store struct {
	*testing.B
	db     *engine.DB
	dir    string
	bases  bool
	ranges []*Range
	folded int64

	versions *[rangeCount][keysPerRange]uint32
}

func open(b *testing.B, bases bool) *store {
	s := &store{B: b, dir: b.TempDir(), bases: bases, versions: new([rangeCount][keysPerRange]uint32)}
	var err error
	s.db, err = engine.Open(b.TempDir(), engine.Options{MemoryBytes: 64 << 20})
	Must(b, err)
	b.Cleanup(func() { _ = s.db.Close() })
	return s
}

func (s *store) write(n, valueBytes int, pick func(i int) (r, key int)) {
	var batch engine.Batch
	for i := range n {
		r, key := pick(i)
		s.versions[r][key]++
		s.ranges[r].Put(&batch, LoadKey(key), binary.BigEndian.AppendUint64(make([]byte, 0, valueBytes), uint64(key)<<32|uint64(s.versions[r][key]))[:valueBytes])
		if len(batch.Ops) == 1000 || i == n-1 {
			s.apply(&batch)
		}
	}
}

func (s *store) apply(batch *engine.Batch) {
	s.db.Write(batch)
	batch.Reset()
	for h := s.db.Health(); h.BacklogBytes > 8<<20 || h.Sublevels > 8; h = s.db.Health() {
		time.Sleep(5 * time.Millisecond)
	}
}

func (s *store) fold(r *Range) {
	if s.bases {
		Must(s, r.Fold())
		s.folded += r.BaseBytes()
	}
}

// settle waits until compactions have written nothing for a while.
func (s *store) settle() {
	Must(s, s.db.FlushNow())
	for before := int64(-1); before != s.written(); time.Sleep(1500 * time.Millisecond) {
		before = s.written()
	}
}

func (s *store) written() int64 {
	m := s.db.Metrics()
	return s.folded + m.FlushedBytes + m.CompactedBytes + m.IngestedBytes
}

func (s *store) onDisk() int64 {
	bytes := s.db.Metrics().LiveBytes
	for _, r := range s.ranges {
		if s.bases {
			bytes += r.BaseBytes()
		}
	}
	return bytes
}

// get checks random keys, and returns the CPU time of one in µs.
func (s *store) get() float64 {
	const gets = 50_000
	var value []byte
	return cpuOf(s.B, func() {
		for range gets {
			r, key := rand.IntN(rangeCount), rand.IntN(keysPerRange)
			var err error
			if s.bases {
				value, _, err = s.ranges[r].Get(LoadKey(key))
			} else {
				value, _, err = s.db.Get(s.ranges[r].Home.Space, LoadKey(key), value[:0])
			}
			if err != nil || binary.BigEndian.Uint64(value) != uint64(key)<<32|uint64(s.versions[r][key]) {
				s.Fatalf("key %d of range %d is wrong: %v", key, r, err)
			}
		}
	}) / 1000 / gets
}

// cpuOf returns the nanoseconds that the process spends during work.
func cpuOf(b *testing.B, work func()) float64 {
	var before, after syscall.Rusage
	Must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	work()
	Must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return float64(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

// receive takes a range in the way that design names.
func (s *store) receive(design string, from *store, r *Range) {
	moved := &Range{db: s.db}
	var err error
	switch design {
	case "bases":
		moved, err = r.MoveTo(s.db, s.dir)
		s.folded += r.BaseBytes()
	case "ingested":
		moved.Home, err = Snapshot(from.db, s.db, r.Home)
	case "flushed": // As ordinary writes, whose values a flush separates at once.
		moved.Home, err = s.db.Stage(r.Home.Range).Commit(nil)
		view := from.db.CachedView(r.Home.Space, Everything)
		defer view.Close()
		var batch engine.Batch
		Must(s, view.Scan(func(key, value []byte) bool {
			pair := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
			batch.Add(engine.PutData, moved.Home, pair[:len(key)], pair[len(key):])
			if len(batch.Ops) == 1000 {
				s.apply(&batch)
			}
			return true
		}))
		s.apply(&batch)
	}
	Must(s, err)
	s.ranges = append(s.ranges, moved)
}

// BenchmarkDesigns ages a store, and moves it. The receiver's cost includes pushing all to the lowest level, after a few writes.
func BenchmarkDesigns(b *testing.B) {
	for _, valueBytes := range []int{1000, 100} {
		for _, design := range []string{"ingested", "flushed", "bases"} {
			b.Run(fmt.Sprint(valueBytes, "/", design), func(b *testing.B) { try(b, design, valueBytes) })
		}
	}
}

func try(b *testing.B, design string, valueBytes int) {
	const keys, steps = rangeCount * keysPerRange, 2 * rangeCount
	data, from, to := float64(keys*(len(LoadKey(0))+valueBytes)), open(b, design == "bases"), open(b, design == "bases")
	for id := range ranges.RangeID(rangeCount) {
		r, err := New(from.db, from.dir, id)
		Must(b, err)
		from.ranges = append(from.ranges, r)
	}
	from.write(keys, valueBytes, func(i int) (int, int) { return i / keysPerRange, i % keysPerRange })
	anyKey := func(int) (int, int) { return rand.IntN(rangeCount), rand.IntN(keysPerRange) }
	var disk int64
	age := func(steps int) { // One range is folded in each step, so that they are at all stages between two folds.
		for step := range steps {
			from.write(FoldShare*keysPerRange, valueBytes, anyKey)
			from.fold(from.ranges[step%rangeCount])
			disk += from.onDisk()
		}
		from.settle()
	}
	age(rangeCount)
	before, user := from.written(), FoldShare*data*steps/rangeCount
	disk = 0
	b.ReportMetric(cpuOf(b, func() { age(steps) })/user, "write-s/GB")
	b.ReportMetric(float64(from.written()-before)/user, "written/byte")
	b.ReportMetric(float64(disk)/steps/data, "files/data")
	b.ReportMetric(from.get(), "get-µs")

	to.versions = from.versions
	moving := cpuOf(b, func() {
		for _, r := range from.ranges {
			to.receive(design, from, r)
		}
		to.settle()
	})
	b.ReportMetric(moving/data, "move-s/GB")
	b.ReportMetric(to.get(), "arrived-get-µs")
	b.ReportMetric(cpuOf(b, func() {
		to.write(keys/1000, valueBytes, anyKey)
		Must(b, to.db.FlushNow())
		Must(b, to.db.CompactNow())
		to.settle()
	})/data, "compact-s/GB")
	b.ReportMetric(float64(to.written())/data, "moved-written/byte")
	b.ReportMetric(to.get(), "compacted-get-µs")
}
