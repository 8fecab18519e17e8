package engine_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
	. "github.com/drover-kv/drover/internal/disk/engine/enginetest"
)

// A stock is 64 replicas of 1 MB in one space, whose files a test weighs.
type stock struct {
	t      *testing.T
	fs     vfs.FS
	db     *engine.DB
	values map[string]string // What each key should hold.
}

const stockRanges, stockKeys, stockValueBytes = 64, 500, 2000

var (
	stockHome    = engine.Home{Space: 1}
	stockPadding = strings.Repeat(".", stockValueBytes)
)

func stockKey(r, n int) string { return fmt.Sprintf("%02d/%04d", r, n) }

func stockSpan(r int) ranges.Span { return ranges.Span{Start: stockKey(r, 0), End: stockKey(r+1, 0)} }

func newStock(t *testing.T) *stock {
	t.Parallel() // It mostly waits for paced writes.
	s := &stock{t: t, fs: vfs.NewMem(), values: map[string]string{}}
	s.db = open(t, s.fs)
	for r := range stockRanges {
		for n := range stockKeys {
			s.put(stockKey(r, n), "first")
		}
	}
	Must(t, s.db.FlushNow())
	Must(t, s.db.CompactNow())
	return s
}

func (s *stock) put(key, value string) {
	s.values[key] = key + value
	for Write(s.db, stockHome, key+"="+key+value+stockPadding); s.db.Backlog() > 1<<20; {
		time.Sleep(time.Millisecond)
	}
}

func (s *stock) dropHalf() {
	for r := 0; r < stockRanges; r += 2 {
		Drop(s.db, stockHome, stockSpan(r))
		for n := range stockKeys {
			delete(s.values, stockKey(r, n))
		}
	}
	Must(s.t, s.db.FlushNow())
}

func (s *stock) fileBytes() (total int64) {
	names, err := s.fs.List("db")
	Must(s.t, err)
	for _, name := range names {
		info, err := s.fs.Stat("db/" + name)
		if err != nil {
			return s.fileBytes() // It has been replaced, by a file that is not listed.
		}
		total += info.Size()
	}
	return total
}

// shrinks waits until the files are at most times the data, and checks all of it.
func (s *stock) shrinks(times float64) {
	s.t.Helper()
	live := float64(len(s.values) * stockValueBytes)
	var files float64
	defer func() { s.t.Logf("the files are %.2f times the data", files/live) }()
	Eventually(s.t, "the space comes back", func() bool { files = float64(s.fileBytes()); return files <= times*live })
	good := 0
	Must(s.t, s.db.Scan(stockHome.Space, Everything, func(key, value []byte) bool {
		Expect(s.t, string(key), string(value), s.values[string(key)]+stockPadding)
		good++
		return true
	}))
	Expect(s.t, "pairs", good, len(s.values))
}

func TestAnIdleStoreGivesBackTheSpaceOfDroppedReplicas(t *testing.T) {
	s := newStock(t)
	s.dropHalf()
	s.shrinks(1.5)
}

func TestSpaceComesBackAfterARestart(t *testing.T) {
	s := newStock(t)
	view := s.db.View(stockHome.Space, Everything) // It keeps the space until the restart.
	s.dropHalf()
	Must(t, s.db.Close())
	Must(t, view.Close())
	s.db = open(t, s.fs)
	s.shrinks(1.5)
}

func TestDiskUseIsKnownAfterARestart(t *testing.T) {
	s := newStock(t)
	Must(t, s.db.Close())
	s.db = open(t, s.fs)
	Eventually(t, "disk use includes the values", func() bool {
		m := s.db.Metrics()
		return m.LiveBytes > 10<<20 && m.DiskBytes >= m.LiveBytes
	})
}

func TestAViewKeepsWhatIsReclaimedAroundIt(t *testing.T) {
	s := newStock(t)
	view, Compacted := s.db.View(stockHome.Space, stockSpan(0)), s.db.Metrics().Compactions
	before := Collect(t, view.Scan)
	s.dropHalf()
	Eventually(t, "the drops are pushed down", func() bool { return s.db.Metrics().Compactions > Compacted && s.db.AllAtTheBottom() })
	Expect(t, "the view is unchanged", Collect(t, view.Scan) == before, true)
	Must(t, view.Close())
	s.shrinks(1.5)
}

func TestAnIdleStoreGivesBackTheSpaceOfDeletedKeys(t *testing.T) {
	s := newStock(t)
	for key := range s.values {
		if !strings.HasSuffix(key, "0") {
			Write(s.db, stockHome, key)
			delete(s.values, key)
		}
	}
	Must(t, s.db.FlushNow())
	s.shrinks(1.5 + 18.0/6.4) // The fixed allowance is large beside the 6.4 MB that are left.
}

func TestAQuietStoreFlushesDeletesThatFillNoMemtable(t *testing.T) {
	db := open(t, vfs.NewMem())
	Write(db, stockHome, "k="+stockPadding)
	Must(t, db.FlushNow())
	before := db.Durable()
	Write(db, stockHome, "k")
	Eventually(t, "the delete is flushed", func() bool { return db.Durable() > before })
}

func TestANearlyFullDiskKeepsLittleOfWhatWasOverwritten(t *testing.T) {
	s := newStock(t)
	Must(t, s.db.Close())
	db, err := engine.Open("db", engine.Options{FS: s.fs, MemoryBytes: 8 << 20, Room: func() ranges.Room { return ranges.Room{Margin: 1} }})
	Must(t, err)
	defer db.Close()
	s.db = db
	random := rand.New(rand.NewPCG(1, 1))
	for i := range stockRanges * stockKeys * 6 / 10 {
		s.put(stockKey(random.IntN(stockRanges), random.IntN(stockKeys)), fmt.Sprint(i))
	}
	Must(t, s.db.FlushNow())
	s.shrinks(1.42)
}

// Each flush leaves a file of which one value stays in use.
func TestASmallDiskDoesNotFillWithYoungFiles(t *testing.T) {
	engine.SpareYoungFiles()
	defer engine.ShortenWaits(true)
	s := &stock{t: t, fs: vfs.NewMem(), values: map[string]string{}}
	room := ranges.Room{Free: 400 << 20, Margin: 450 << 20, Reserve: 225 << 20}
	var err error
	s.db, err = engine.Open("db", engine.Options{FS: s.fs, MemoryBytes: 32 << 20, Room: func() ranges.Room { return room }})
	Must(t, err)
	defer s.db.Close()
	for round := range 30 {
		for n := round; n < stockKeys; n++ {
			s.put(stockKey(0, n), fmt.Sprint(round))
		}
		Must(t, s.db.FlushNow())
	}
	s.shrinks(10)
}
