package workload

import (
	"bytes"
	"compress/flate"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tidwall/btree"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/lincheck"
)

// A fakeStore is a correct store, for a bug to be wrapped around.
type fakeStore struct {
	data btree.Map[string, []byte]
	old  map[string][]byte // What each key held before its latest write.
}

func (s *fakeStore) apply(req *wire.Request) wire.Response {
	key := string(req.Key)
	value, found := s.data.Get(key)
	holds := map[wire.Op]bool{
		wire.Get: found, wire.DeleteIfPresent: found, wire.PutIfAbsent: !found, wire.PutIfPresent: found,
		wire.CompareAndSet: found && bytes.Equal(value, req.Expected),
	}
	if ok, conditional := holds[req.Op]; conditional && !ok {
		return wire.Response{Code: wire.No}
	}
	var resp wire.Response
	switch req.Op {
	case wire.Get:
		return wire.Response{Value: value}
	case wire.Scan:
		s.data.Ascend(key, func(k string, v []byte) bool {
			if k < string(req.End) {
				resp.Pairs = append(resp.Pairs, wire.Pair{Key: []byte(k), Value: v})
			}
			return k < string(req.End) && len(resp.Pairs) != int(req.Limit)
		})
		return resp
	case wire.Delete, wire.DeleteIfPresent:
		s.data.Delete(key)
	case wire.Increment:
		resp.Number = max(0, countOf(value)) + req.Delta
		s.data.Set(key, strconv.AppendInt(nil, resp.Number, 10))
	default:
		s.data.Set(key, req.Value)
	}
	s.old[key] = value
	return resp
}

func preloaded(t *testing.T, layout Layout, parts ...Part) (*fakeStore, []*Workload) {
	s := &fakeStore{old: map[string][]byte{}}
	var ws []*Workload
	for _, part := range parts {
		w, err := New(layout, part)
		if err != nil {
			t.Fatal(err)
		}
		for unit := range w.Units() {
			for _, p := range w.Preload(unit) {
				s.data.Set(string(p.Key), p.Value)
			}
		}
		ws = append(ws, w)
	}
	return s, ws
}

var (
	tiny      = Layout{Seed: 1, Depots: 6, Ballast: 1, Ranges: 4}
	testRates = Rates{Writes: 50_000, Hot: 10_000, Reads: 50_000}
)

type answerer func(*fakeStore, *wire.Request) wire.Response

// drive runs n operations, each applied and answered after random delays. With
// faults, some take very long, and some fail in either way.
func drive(w *Workload, s *fakeStore, n int, faults bool, answer answerer) {
	rng := rand.New(rand.NewPCG(uint64(n), 2))
	g := w.Generator(0, testRates)
	agenda := map[int][]func(){}
	now := 0
	later := func(op *Op, do func()) {
		longest := 40
		if faults && !bytes.HasSuffix(op.Request.Key, []byte("/tally")) && rng.IntN(20) == 0 {
			longest = 20_000
		}
		at := now + 1 + rng.IntN(longest)
		agenda[at] = append(agenda[at], do)
	}
	clock := func() time.Duration { return time.Duration(now) * 10 * time.Microsecond }
	for ; now < n || len(agenda) > 0; now++ {
		for _, do := range agenda[now] {
			do()
		}
		delete(agenda, now)
		if now >= n {
			continue
		}
		op, fate := g.Next(clock()), rng.IntN(200)
		finish := func(resp wire.Response) { later(op, func() { w.Finish(op, &resp, clock()) }) }
		switch {
		case faults && fate == 0:
			finish(wire.Response{Code: wire.Unavailable})
		case faults && fate == 1:
			finish(wire.Response{Code: wire.Unknown})
			later(op, func() { answer(s, &op.Request) })
		default:
			later(op, func() { finish(answer(s, &op.Request)) })
		}
	}
}

func eachUnit(w *Workload, s *fakeStore, begin func(int) *Op) {
	for unit := range w.Units() {
		op := begin(unit)
		resp := s.apply(&op.Request)
		w.Finish(op, &resp, 0)
	}
}

func TestACorrectStorePasses(t *testing.T) {
	parts := []Part{{0, 2}, {1, 2}}
	s, ws := preloaded(t, tiny, parts...)
	for _, w := range ws {
		drive(w, s, 60_000, true, (*fakeStore).apply)
	}
	for i, w := range ws {
		eachUnit(w, s, w.ReadBack)
		if err := lincheck.Check(w.History(), time.Minute).Err(); err != nil {
			t.Error(err)
		}
		next, _ := New(tiny, parts[i])
		eachUnit(next, s, next.Adopt)
		drive(next, s, 20_000, false, (*fakeStore).apply)
		eachUnit(next, s, next.ReadBack)
		if v, again := w.Violations(), next.Violations(); v.Count+again.Count > 0 {
			t.Errorf("first load: %v; second: %v", v, again)
		}
	}
}

func TestBugsAreCaught(t *testing.T) {
	type bug struct {
		on     wire.Op
		table  string
		answer answerer
	}
	drop := func(*fakeStore, *wire.Request) wire.Response { return wire.Response{} }
	deny := func(*fakeStore, *wire.Request) wire.Response { return wire.Response{Code: wire.No} }
	stale := func(s *fakeStore, req *wire.Request) wire.Response {
		if old := s.old[string(req.Key)]; old != nil {
			return wire.Response{Value: old}
		}
		return s.apply(req)
	}
	force := func(s *fakeStore, req *wire.Request) wire.Response {
		return s.apply(&wire.Request{Op: wire.Put, Key: req.Key, Value: req.Value})
	}
	after := func(change func(*fakeStore, *wire.Request, *wire.Response)) answerer {
		return func(s *fakeStore, req *wire.Request) wire.Response {
			resp := s.apply(req)
			change(s, req, &resp)
			return resp
		}
	}
	pairs := func(change func([]wire.Pair) []wire.Pair) answerer {
		return after(func(_ *fakeStore, _ *wire.Request, r *wire.Response) { r.Pairs = change(r.Pairs) })
	}
	twice := after(func(s *fakeStore, req *wire.Request, _ *wire.Response) { s.apply(req) })
	for name, b := range map[string]bug{
		"stale record":        {wire.Get, "ship", stale},
		"stale counter":       {wire.Get, "stock", stale},
		"deleted event read":  {wire.Get, "event", stale},
		"missing record":      {wire.Get, "ship", deny},
		"missing event":       {wire.Get, "event", deny},
		"lost overwrite":      {wire.Put, "ship", drop},
		"lost hot write":      {wire.Put, "hot", drop},
		"lost insert":         {wire.Put, "event", drop},
		"lost delete":         {wire.Delete, "event", drop},
		"doubled increment":   {wire.Increment, "stock", twice},
		"swap ignores value":  {wire.CompareAndSet, "ship", force},
		"swap always fails":   {wire.CompareAndSet, "ship", deny},
		"insert over a value": {wire.PutIfAbsent, "ship", force},
		"stale shared key":    {wire.Get, "tally", stale},
		"doubled on shared":   {wire.Increment, "tally", twice},
		"refused yet applied": {wire.Put, "ship", after(func(_ *fakeStore, _ *wire.Request, r *wire.Response) { r.Code = wire.Overloaded })},
		"flipped bit": {wire.Get, "ship", after(func(_ *fakeStore, _ *wire.Request, r *wire.Response) {
			r.Value = slices.Clone(r.Value)
			r.Value[len(r.Value)-1] ^= 1
		})},
		"scan skips a key":  {wire.Scan, "ship", pairs(func(p []wire.Pair) []wire.Pair { return p[1:] })},
		"scan ends early":   {wire.Scan, "event", pairs(func(p []wire.Pair) []wire.Pair { return p[:scanLimit-1] })},
		"scan repeats keys": {wire.Scan, "ship", pairs(func(p []wire.Pair) []wire.Pair { return append(p[:5], p[:5]...) })},
		"scan mixes values": {wire.Scan, "ship", pairs(func(p []wire.Pair) []wire.Pair { p[0].Value = p[1].Value; return p })},
	} {
		s, ws := preloaded(t, tiny, Whole)
		w := ws[0]
		drive(w, s, 10_000, false, func(s *fakeStore, req *wire.Request) wire.Response {
			if req.Op == b.on && bytes.Contains(req.Key, []byte(b.table)) {
				return b.answer(s, req)
			}
			return s.apply(req)
		})
		eachUnit(w, s, w.ReadBack)
		if w.Violations().Count == 0 && lincheck.Check(w.History(), time.Minute).Err() == nil {
			t.Errorf("%s went unnoticed", name)
		}
	}
}

func TestReadBackFindsOneLostWrite(t *testing.T) {
	s, ws := preloaded(t, tiny, Whole)
	w := ws[0]
	w.Finish(w.putRecord(w.shipmentOp(3, 7, wire.Put), false), &wire.Response{}, 0)
	eachUnit(w, s, w.ReadBack)
	if v := w.Violations(); v.Count != 1 {
		t.Errorf("got %v", v)
	}
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance*want {
		t.Errorf("%s is %.4g, want %.4g", what, got, want)
	}
}

func TestMixAndSeed(t *testing.T) {
	const n = 237_500
	layout := Layout{Seed: 7, Depots: 5000, Ranges: 1001}
	w, _ := New(layout, Whole)
	twin, _ := New(layout, Whole)
	rates := Rates{Writes: 50_000, Hot: 20_000, Reads: 187_500}
	g, same := w.Generator(0, rates), twin.Generator(0, rates)
	kinds, heat := map[wire.Op]float64{}, make([]float64, layout.Ranges)
	splits := layout.SplitKeys()
	for i := range n {
		due := time.Duration(i) * time.Second / n
		op := g.Next(due)
		if other := same.Next(due); !bytes.Equal(op.Request.Key, other.Request.Key) || op.Request.Op != other.Request.Op {
			t.Fatal("one seed gave two streams")
		}
		if r, _ := slices.BinarySearch(splits, string(op.Request.Key)); r != op.Range {
			t.Fatalf("%s is in range %d, not %d", op.Request.Key, r, op.Range)
		}
		kinds[op.Request.Op]++
		heat[op.Range]++
	}
	near(t, "gets", kinds[wire.Get], 0.98*187_500, 0.01)
	near(t, "scans", kinds[wire.Scan], 0.02*187_500, 0.05)
	near(t, "overwrites and inserts", kinds[wire.Put], 0.85*50_000, 0.02)
	near(t, "deletes", kinds[wire.Delete], 0.05*50_000, 0.08)
	near(t, "conditionals", kinds[wire.Increment]+kinds[wire.CompareAndSet]+kinds[wire.PutIfAbsent]+kinds[wire.PutIfPresent], 5000, 0.1)
	near(t, "hot writes", heat[layout.HotRange()], 20_000, 0.02)
	slices.Sort(heat)
	if heat[990] < 10*heat[500] {
		t.Errorf("heat is spread evenly: the 10th range has %v, the median %v", heat[990], heat[500])
	}
}

func TestValues(t *testing.T) {
	w, _ := New(tiny, Whole)
	const n = 2_000_000
	total, largest := 0, 0
	for v := range version(n) {
		size, _ := w.shape(hotItem(1), v)
		total, largest = total+size, max(largest, size)
	}
	near(t, "the mean size", float64(total)/n, meanValueBytes, 0.01)
	near(t, "the largest size", float64(largest), maxValueBytes, 0)

	var raw, packed bytes.Buffer
	for v := range version(500) {
		raw.Write(w.value(hotItem(1), v))
	}
	packer, _ := flate.NewWriter(&packed, flate.BestCompression)
	packer.Write(raw.Bytes())
	packer.Close()
	near(t, "the compressed size", float64(packed.Len()), float64(raw.Len()), 0.02)
}
