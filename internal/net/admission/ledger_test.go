package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

const largeCost = WriteCost + wire.MaxValueBytes/bytesPerCost

// A desk is a Ledger with a clock. Its node has room for four of the largest writes.
type desk struct {
	*Ledger[*Entry]
	elapsed time.Duration
	load    Load
	client  Client
}

func newDesk() *desk {
	d := &desk{Ledger: NewLedger[*Entry](4 * wire.MaxValueBytes)}
	d.pass(0)
	return d
}

func (d *desk) pass(step time.Duration) {
	d.elapsed += step
	d.Advance(at(d.elapsed), func() Load { return d.load })
}

func write(flow Flow, cost Cost) *Entry {
	if cost > smallCost {
		return &Entry{Claim: Claim{Kind: LargeWrites, Flow: flow, Cost: cost}}
	}
	return &Entry{Claim: Claim{Kind: Writes, Flow: flow, Cost: cost}}
}

// offer enters n writes, and returns them by verdict.
func (d *desk) offer(n int, flow Flow, cost Cost) (got [Refuse + 1][]*Entry) {
	for range n {
		e := write(flow, cost)
		verdict := d.Enter(&d.client, e, e, time.Minute)
		got[verdict] = append(got[verdict], e)
	}
	return got
}

// serve has one write take so long, and returns the grants after the next review.
func (d *desk) serve(cost Cost, took time.Duration) Grants {
	e := d.offer(1, 0, cost)[Start][0]
	d.pass(took)
	d.End(e, wire.OK)
	d.pass(Period)
	return d.Heard(&d.client)
}

func TestLargeAndSmallWritesHaveRoomOfTheirOwn(t *testing.T) {
	d := newDesk()
	for range 2 { // The room comes back.
		before, large, after := d.offer(4000, 0, WriteCost), d.offer(12, 0, largeCost), d.offer(96, 0, WriteCost)
		if len(before[Start]) != 4000 || len(large[Start]) != 4 || len(large[Wait]) != 8 || len(after[Start]) != 96 {
			t.Fatalf("%d small writes start, then %d large ones, and then %d small ones", len(before[Start]), len(large[Start]), len(after[Start]))
		}
		served := 0
		for open := append(append(before[Start], after[Start]...), large[Start]...); len(open) > 0; open, _ = d.Due() {
			for _, e := range open {
				d.End(e, wire.OK)
				served++
			}
		}
		if served != 4000+12+96 {
			t.Fatalf("%d writes were served", served)
		}
	}
}

func TestASilentRangeFillsNoOthersRoom(t *testing.T) {
	d := newDesk()
	d.offer(5000, FlowOf(0, 2), WriteCost)
	d.offer(10, FlowOf(0, 2), largeCost)
	if small, large := d.offer(2000, FlowOf(0, 3), WriteCost), d.offer(1, FlowOf(0, 3), largeCost); len(small[Start]) != 2000 || len(large[Start]) != 1 {
		t.Errorf("%d small writes of another range start, and %d large", len(small[Start]), len(large[Start]))
	}
}

func TestAWriteIsRefusedOnlyOnceItsPatienceHasRunOut(t *testing.T) {
	for left, patience := range map[time.Duration]time.Duration{time.Minute: MaxWait, 2 * time.Second: MaxWait / 2} {
		d, e := newDesk(), write(0, largeCost)
		d.offer(4, 0, largeCost)
		d.Enter(&d.client, e, e, left)
		d.pass(patience - Horizon)
		if start, refuse := d.Due(); len(start)+len(refuse) > 0 {
			t.Fatalf("with %v left, it has not waited", left)
		}
		d.pass(Horizon)
		if _, refuse := d.Due(); len(refuse) != 1 || refuse[0].Why != wire.ShortForLargeWrites || d.Busy() {
			t.Fatalf("with %v left, the refusals are %+v", left, refuse)
		}
	}
}

func TestAWriteThatIsHandedBackKeepsItsRoomAndNamesTheShortage(t *testing.T) {
	d := newDesk()
	got := d.offer(5, 0, largeCost)
	hasty := write(0, largeCost)
	d.Enter(&d.client, hasty, hasty, time.Second)
	var reasons []wire.Shortage
	starts := 0
	for start := got[Start]; d.elapsed < MaxWait/2; d.pass(Tick) {
		for _, e := range start {
			starts++
			if e == got[Wait][0] || !d.HandBack(e, e, wire.StorageIsBehind) {
				t.Fatalf("after %v, a write has lost its room", d.elapsed)
			}
		}
		var refuse []Refusal[*Entry]
		start, refuse = d.Due()
		for _, r := range refuse {
			reasons = append(reasons, r.Why)
		}
	}
	if starts < 4*5 || starts > 4*15 || len(reasons) != 1 || reasons[0] != wire.StorageIsBehind {
		t.Errorf("four writes were started %d times, and others refused because %q", starts, reasons)
	}
	d.pass(MaxWait)
	if start, _ := d.Due(); d.HandBack(start[0], start[0], wire.StorageIsBehind) {
		t.Error("a write waits beyond its patience")
	}
}

func TestPartiesTakeEqualTurnsHoweverManyRangesTheyUse(t *testing.T) {
	const flood, other = 1, 2
	d := newDesk()
	open := d.offer(4, FlowOf(flood, 2), largeCost)[Start]
	for i := range 1000 {
		e := write(FlowOf(flood, ranges.RangeID(3+i)), largeCost)
		if i >= 900 {
			e.Flow = FlowOf(other, 2)
		}
		d.Book(&d.client, e, e, time.Minute)
	}
	served := map[Party]int{}
	for range 100 {
		d.End(open[0], wire.OK)
		start, _ := d.Due()
		for _, e := range start {
			served[e.Flow.party()]++
			if d.Enter(&d.client, e, e, time.Minute) != Start {
				t.Fatal("a write that has booked its room must wait")
			}
		}
		open = append(open[1:], start...)
	}
	if served[flood] != served[other] || served[other] < 45 {
		t.Errorf("the parties were served %v", served)
	}
}

func TestABookingThatIsNotUsedEnds(t *testing.T) {
	d := newDesk()
	for range 4 {
		e := write(0, largeCost)
		d.Book(new(Client), e, e, time.Minute)
	}
	if got := d.offer(1, 0, largeCost); len(got[Wait]) != 1 {
		t.Fatal("a write has taken room that another client had booked")
	}
	d.pass(Late)
	if start, _ := d.Due(); len(start) != 1 {
		t.Errorf("%d writes start", len(start))
	}
}

func TestFewLargeValuesWait(t *testing.T) {
	if got := newDesk().offer(100, 0, largeCost); len(got[Wait]) != 4*waitingShare || len(got[Refuse]) != 100-4-4*waitingShare {
		t.Errorf("%d wait, and %d are refused", len(got[Wait]), len(got[Refuse]))
	}
}

func TestACallIsLateSoonerWhenAllPeersAreNear(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		distance, took time.Duration
		late           bool
	}{{ms, 175 * ms, true}, {120 * ms, 175 * ms, false}, {120 * ms, 300 * ms, true}} {
		d := newDesk()
		d.load.Distance = c.distance
		if late := d.serve(WriteCost, c.took)[Writes].Congested; late != c.late {
			t.Errorf("%+v: late: %v", c, late)
		}
	}
}

func TestEachKindLosesOnlyItsOwnCredit(t *testing.T) {
	for kind, beLate := range map[Kind]func(*desk){
		Reads:       func(d *desk) { d.Read(1, MaxWait); d.pass(Period) },
		Writes:      func(d *desk) { d.serve(WriteCost, MaxWait) },
		LargeWrites: func(d *desk) { d.serve(largeCost, MaxWait) },
	} {
		d := newDesk()
		beLate(d)
		for other, grant := range d.Heard(&d.client) {
			if grant.Congested != (Kind(other) == kind) {
				t.Errorf("after late %v, the grant for %v is %+v", kind, Kind(other), grant)
			}
		}
	}
}

func TestLoopsThatLagTakeCreditAwayBeforeTheyAnswer(t *testing.T) {
	d := newDesk()
	d.load.Lag = 2 * Late
	d.pass(Period)
	if grants := d.Heard(&d.client); !grants[Writes].Congested || !grants[LargeWrites].Congested || grants[Reads].Congested {
		t.Errorf("the grants are %+v", grants)
	}
}

func TestStrayLateCallsDoNotEmptyThePool(t *testing.T) {
	portionAfterLateCalls := func(gap time.Duration) (portion Cost) {
		d := newDesk()
		for range 20 {
			portion = d.serve(WriteCost, gap-Period)[Writes].Portion
		}
		return portion
	}
	if portion := portionAfterLateCalls(3 * time.Second); portion < 8*AssumedPortion {
		t.Errorf("a node that is all but idle grants %d", portion)
	}
	if portion := portionAfterLateCalls(time.Second); portion > AssumedPortion+WriteCost {
		t.Errorf("a node whose rounds take a second grants %d", portion)
	}
}

func TestEachCallLeavesTheLedgerOnce(t *testing.T) {
	d, rng := newDesk(), rand.New(rand.NewPCG(1, 2))
	books := map[*Entry]bool{} // The map has the calls that wait.
	var open []*Entry
	refused := 0
	leave := func(e *Entry) {
		if _, waits := books[e]; !waits {
			t.Fatal("a call left twice")
		}
		delete(books, e)
	}
	for step := 0; step < 20_000 || len(open) > 0 || d.Busy(); step++ {
		e := write(FlowOf(Party(rng.IntN(3)), ranges.RangeID(rng.IntN(3))), []Cost{WriteCost, largeCost}[rng.IntN(2)])
		switch roll := rng.IntN(100); {
		case roll < 10 && step < 20_000:
			e.Kind = LargeWrites
			if d.Book(&d.client, e, e, time.Minute) == Wait {
				books[e] = true
			}
		case roll < 55 && step < 20_000:
			switch d.Enter(&d.client, e, e, time.Minute) {
			case Start:
				open = append(open, e)
			case Wait:
				books[e] = false
			}
		case roll < 95 && len(open) > 0:
			e, open = open[0], open[1:]
			if roll%4 == 0 && d.HandBack(e, e, wire.StorageIsBehind) {
				books[e] = false
			} else {
				d.End(e, wire.OK)
			}
		default:
			d.pass(time.Duration(rng.Int64N(int64(Period))))
			start, refuse := d.Due()
			for _, e := range start {
				if !books[e] {
					open = append(open, e)
				}
				leave(e)
			}
			for _, r := range refuse {
				leave(r.Call)
				refused++
			}
		}
	}
	if left := d.small.inFlight + d.large.inFlight + d.unbooked + Cost(d.client.waiting); len(books) > 0 || refused == 0 || left != 0 {
		t.Errorf("%d calls never left, %d were refused, and %d is still counted", len(books), refused, left)
	}
}

func TestLargeWritersAreNoRivalsForTheCreditOfSmallWrites(t *testing.T) {
	d, large := newDesk(), make([]Client, 1600)
	for i := range large {
		d.Open()
		large[i].Unused[Writes] = true
	}
	for range 2 * reviewsPerHeadcount {
		d.pass(Period)
		for i := range large {
			if g := d.Heard(&large[i])[Writes]; g.Portion*Cost(len(large)) > fullPool {
				t.Fatalf("if they all began to send small writes, each would have %+v", g)
			}
		}
		d.Heard(&d.client)
	}
	if g := d.Heard(&d.client)[Writes]; g.Portion != fullPool {
		t.Errorf("the only client with small writes has %+v", g)
	}
}
