package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// The simulator's package has the tests of whole surges.

func at(d time.Duration) clock.Time { return clock.Time(time.Hour + d) }

// shutTurnstile returns a Turnstile whose credit is held by one write.
func shutTurnstile(congested bool) (*Turnstile[string], Ticket) {
	g := NewTurnstile[string]()
	g.Advance(at(0))
	g.SetGrant(Grant{Portion: 1, Congested: congested})
	return &g, g.Sent(0, WriteCost)
}

// release returns the calls that g lets go. They are not sent after all.
func release(g *Turnstile[string]) (calls []string) {
	for _, p := range g.Release() {
		calls = append(calls, p.Call)
		g.Answered(p.Ticket, false)
	}
	return calls
}

func wantCalls(t *testing.T, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("got the calls %q, want %q", got, want)
	}
}

func TestAQueueIsServedInOrderUntilItStands(t *testing.T) {
	g, ticket := shutTurnstile(true)
	for _, call := range []string{"a", "b", "c"} {
		g.Wait(0, call, WriteCost, at(0))
	}
	wantCalls(t, release(g))
	g.Answered(ticket, false)
	if g.Open(0, WriteCost) {
		t.Error("a new call may pass those that wait")
	}
	wantCalls(t, release(g), "a")

	g.Advance(at(firstStandingWait))
	g.Wait(0, "d", WriteCost, at(firstStandingWait))
	g.Wait(0, "e", WriteCost, at(firstStandingWait))
	wantCalls(t, g.Expire())
	wantCalls(t, release(g), "e")
	g.Advance(at(MaxWait - 1))
	wantCalls(t, g.Expire())
	g.Advance(at(MaxWait))
	wantCalls(t, g.Expire(), "b", "c")
	wantCalls(t, g.Drain(), "d")
}

// overloadBy offers so many calls in each 10 ms, of which the node serves ten. It returns the waits of those, in order of their sending.
func overloadBy(offered int, lasting time.Duration) (waits []time.Duration, refused int) {
	g := NewTurnstile[time.Duration]()
	g.SetGrant(Grant{Portion: 10 * WriteCost, Congested: true})
	for now := time.Duration(0); now < lasting || g.Waiting() > 0; now += 10 * time.Millisecond {
		g.Advance(at(now))
		for i := 0; i < offered && now < lasting; i++ {
			g.Wait(0, now, WriteCost, at(now))
		}
		refused += len(g.Expire())
		for _, p := range g.Release() {
			waits = append(waits, now-p.Call)
			g.Answered(p.Ticket, false)
		}
	}
	return waits, refused
}

func TestAShortAndMildOverloadRefusesNothing(t *testing.T) {
	if waits, refused := overloadBy(11, 4*time.Second); refused > 0 || slices.Max(waits) > MaxWait/2 {
		t.Errorf("%d calls are refused, and one waits for %v", refused, slices.Max(waits))
	}
}

func TestALastingOverloadKeepsWaitsShort(t *testing.T) {
	for _, offered := range []int{11, 15, 40} {
		waits, _ := overloadBy(offered, time.Minute)
		late := slices.Sorted(slices.Values(waits[len(waits)/4:]))
		if p99 := late[len(late)*99/100]; p99 > 2*standingWait {
			t.Errorf("at %d%% of what is served, p99 is %v", 10*offered, p99)
		}
	}
}

func TestAQueueThatRefusesCallsSendsNoStaleOne(t *testing.T) {
	for _, refusing := range []bool{false, true} {
		g, ticket := shutTurnstile(true)
		if refusing {
			g.Wait(0, "a", WriteCost, at(0))
		}
		g.Wait(0, "b", WriteCost, at(MaxWait/2))
		g.Wait(0, "c", WriteCost, at(MaxWait/2))
		g.Advance(at(MaxWait))
		g.Expire()
		g.Answered(ticket, false)
		if !refusing {
			wantCalls(t, release(g), "c") // It may be working off a pause.
			continue
		}
		wantCalls(t, release(g))
		wantCalls(t, g.Expire(), "b", "c")
		if !g.Open(0, WriteCost) {
			t.Error("the credit is not free for a new call")
		}
	}
}

func TestOnlyServedCallsEarnCredit(t *testing.T) {
	for _, served := range []bool{false, true} {
		g, _ := shutTurnstile(true)
		for range 100 {
			g.Answered(g.Sent(0, WriteCost), served)
		}
		if g.Open(0, WriteCost) != served {
			t.Errorf("served: %v; open: %v", served, g.Open(0, WriteCost))
		}
	}
}

func TestAQueueIsBounded(t *testing.T) {
	g, _ := shutTurnstile(true)
	for g.Wait(0, "a", WriteCost, at(0)) {
		if g.Waiting() > maxWaiting {
			t.Fatalf("%d calls wait", g.Waiting())
		}
	}
}

// Each caller queues its next call as soon as one is admitted, as a Redis pipeline does.
func TestAPauseStarvesNoCallerOfAShortQueue(t *testing.T) {
	g := NewTurnstile[string]()
	g.SetGrant(Grant{Portion: 4 * WriteCost, Congested: true})
	var inFlight []Ticket
	for g.Open(0, WriteCost) {
		inFlight = append(inFlight, g.Sent(0, WriteCost))
	}
	for _, caller := range []string{"a", "b", "c"} {
		g.Wait(0, caller, WriteCost, at(0))
	}
	for d := standingWait; d <= 2*MaxWait; d += Horizon {
		g.Advance(at(d))
		wantCalls(t, g.Expire())
		g.Answered(inFlight[0], false)
		inFlight = inFlight[1:]
		for _, p := range g.Release() {
			inFlight = append(inFlight, p.Ticket)
			g.Wait(0, p.Call, WriteCost, at(d))
		}
	}
}

func TestACallThatWaitsFirstPassesOthersAndIsNeverRefused(t *testing.T) {
	g, ticket := shutTurnstile(true)
	g.Wait(0, "old", WriteCost, at(0))
	g.Wait(Flow(0).Urgent(), "a", WriteCost, at(0))
	g.Wait(Flow(0).Urgent(), "b", WriteCost, at(0))
	g.Advance(at(MaxWait))
	g.Wait(0, "new", WriteCost, at(MaxWait))
	wantCalls(t, release(g))
	wantCalls(t, g.Expire(), "old")
	g.Answered(ticket, false)
	wantCalls(t, release(g), "a")
	wantCalls(t, g.Drain(), "b", "new")
}

func TestEachCallLeavesTheTurnstileOnce(t *testing.T) {
	g, rng, now := NewTurnstile[int](), rand.New(rand.NewPCG(1, 2)), at(0)
	mayExpire, expired := map[int]bool{}, 0 // The map has the calls that wait.
	var inFlight []Ticket
	leave := func(call int) {
		if _, waits := mayExpire[call]; !waits {
			t.Fatalf("call %d left twice", call)
		}
		delete(mayExpire, call)
	}
	for step := range 20_000 {
		switch roll := rng.IntN(100); {
		case roll < 50 && g.Wait(FlowOf(Party(min(step%8, 2)), ranges.RangeID(step%3)), step, WriteCost, now):
			mayExpire[step] = true
		case roll < 55:
			g.Wait(Flow(0).Urgent(), step, WriteCost, at(0))
			mayExpire[step] = false
		case roll < 75 && len(inFlight) > 0:
			g.Answered(inFlight[0], rng.IntN(2) == 0)
			inFlight = inFlight[1:]
		case roll < 80:
			g.SetGrant(Grant{Portion: Cost(rng.IntN(3)) * WriteCost, Congested: rng.IntN(2) == 0})
		case roll < 90:
			now = now.Add(time.Duration(rng.Int64N(int64(MaxWait / 4))))
			g.Advance(now)
			for _, call := range g.Expire() {
				if !mayExpire[call] {
					t.Fatalf("call %d expired, but it waited first or had left", call)
				}
				leave(call)
				expired++
			}
		default:
			for _, p := range g.Release() {
				leave(p.Call)
				inFlight = append(inFlight, p.Ticket)
			}
		}
		if g.Waiting() != len(mayExpire) || (len(inFlight) == 0 && g.gate.inFlight != 0) {
			t.Fatalf("step %d: the turnstile has %d of %d waiting calls, and a cost of %d for %d in flight", step, g.Waiting(), len(mayExpire), g.gate.inFlight, len(inFlight))
		}
	}
	g.Wait(Flow(0).Urgent(), -1, WriteCost, at(0))
	g.Wait(0, -2, WriteCost, now)
	mayExpire[-1], mayExpire[-2] = false, true
	for _, call := range g.Drain() {
		leave(call)
	}
	if len(mayExpire) > 0 || expired == 0 {
		t.Errorf("%d calls never left, and %d expired", len(mayExpire), expired)
	}
}

// The flood never lets up, and the other party always has a call to make.
func TestAPartyThatFillsTheQueueGetsHalfOfTheCredit(t *testing.T) {
	const flood, other, cost = 1, 2, 64 * WriteCost
	g, ticket := shutTurnstile(true)
	for range 100 {
		g.Wait(FlowOf(flood, 2), "flood", cost, at(0))
	}
	g.Wait(FlowOf(other, 2), "other", cost/2, at(0))
	served := map[string]int{}
	for range 90 {
		g.Answered(ticket, false)
		pass := g.Release()[0]
		call := pass.Call
		served[call]++
		ticket = pass.Ticket
		if call == "flood" {
			g.Wait(FlowOf(flood, 2), call, cost, at(0))
		} else {
			g.Wait(FlowOf(other, 2), call, cost/2, at(0))
		}
	}
	if served["other"] < 55 || served["flood"] < 25 {
		t.Errorf("the calls served are %v", served)
	}
}

// fill sends writes of a flow for as long as it has credit, and returns their tickets.
func fill(g *Turnstile[string], flow Flow) (tickets []Ticket) {
	for g.Open(flow, WriteCost) {
		tickets = append(tickets, g.Sent(flow, WriteCost))
	}
	return tickets
}

func TestASilentRangeHoldsNoneOfAnothersCredit(t *testing.T) {
	for _, congested := range []bool{false, true} {
		g := NewTurnstile[string]()
		g.SetGrant(Grant{Portion: fullPool})
		if held := Cost(len(fill(&g, FlowOf(0, 2)))) * WriteCost; held != fullPool {
			t.Fatalf("a lone range may use %d of %d", held, fullPool)
		}
		g.SetGrant(Grant{Portion: leastPool, Congested: congested})
		if got := Cost(len(fill(&g, FlowOf(0, 3)))) * WriteCost; got != leastPool/2 {
			t.Errorf("congested: %v; beside it, another range may use %d of %d", congested, got, leastPool)
		}
		g.Advance(at(time.Hour))
		if g.Open(FlowOf(0, 2), WriteCost) {
			t.Errorf("congested: %v; time alone has given the silent range more credit", congested)
		}
	}
}

func TestARangeEarnsItsCreditBesideThousandsOfSilentOnes(t *testing.T) {
	const healthy, silent = 2, 3000
	g := NewTurnstile[string]()
	for id := range ranges.RangeID(silent) {
		fill(&g, FlowOf(0, healthy+1+id))
	}
	for range 10_000 {
		g.Wait(FlowOf(0, healthy), "", WriteCost, at(0))
	}
	for trip := time.Duration(0); g.Waiting() > 0; trip++ {
		if trip == 100 {
			t.Fatalf("%d calls still wait", g.Waiting())
		}
		g.Advance(at(trip * 2 * time.Millisecond))
		for _, p := range g.Release() {
			g.Answered(p.Ticket, true)
		}
	}
}

func TestRangesAreNoWayRoundTheCreditOfACongestedNode(t *testing.T) {
	g, sent := NewTurnstile[string](), 0
	g.SetGrant(Grant{Portion: leastPool, Congested: true})
	for id := range ranges.RangeID(3000) {
		if flow := FlowOf(0, id); g.Open(flow, WriteCost) {
			g.Sent(flow, WriteCost)
			sent++
		}
	}
	if Cost(sent)*WriteCost > leastPool {
		t.Errorf("%d writes were sent", sent)
	}
}

// A client that has been stopped for 3 s makes all those calls at once, and goes on at 60% of what its node can serve.
func TestABacklogIsWorkedOffInOrderAndNothingIsRefused(t *testing.T) {
	const offered, capacity = 6, 10 // In a millisecond.
	g, made, served := NewTurnstile[int](), 0, 0
	var inFlight []Ticket
	for ms := 3000; ms < 8000; ms++ {
		now := at(time.Duration(ms) * time.Millisecond)
		g.Advance(now)
		for ; made < offered*ms; made++ {
			g.Wait(0, made, WriteCost, now)
		}
		for range min(capacity, len(inFlight)) {
			g.Answered(inFlight[0], true)
			inFlight = inFlight[1:]
		}
		if ms%50 == 0 && len(g.Expire()) > 0 {
			t.Fatalf("calls were refused after %d ms", ms)
		}
		for _, p := range g.Release() {
			if p.Call != served {
				t.Fatalf("call %d went before call %d", p.Call, served)
			}
			inFlight, served = append(inFlight, p.Ticket), served+1
		}
	}
	if g.Waiting() > 0 {
		t.Errorf("%d calls still wait", g.Waiting())
	}
}

// overtaken returns a Turnstile in which flow has had a write in flight for Late, while another has been served.
func overtaken(flow Flow) (*Turnstile[string], Ticket) {
	g := NewTurnstile[string]()
	g.Advance(at(0))
	first := g.Sent(flow, WriteCost)
	g.Advance(at(Late + 1))
	g.Answered(g.Sent(flow+1, WriteCost), true)
	return &g, first
}

func TestASilentRangeIsSentOneWriteAtATimeAndRefusesNoneThatAnElectionDelays(t *testing.T) {
	const flow, calls = Flow(2), 100
	g, first := overtaken(flow)
	for range calls {
		g.Wait(flow, "", WriteCost, at(Late))
	}
	sent := 0
	for d := Late; d <= 3*MaxWait; d += Horizon {
		g.Advance(at(d))
		wantCalls(t, g.Expire())
		sent += len(g.Release())
		if !g.Open(flow+1, WriteCost) {
			t.Fatalf("after %v, another range has no credit", d)
		}
	}
	if sent == 0 || sent > int(3*MaxWait/Late) {
		t.Errorf("%d writes were sent", sent)
	}
	g.Answered(first, true)
	wantCalls(t, g.Expire())
	if rest := len(g.Release()); sent+rest != calls {
		t.Errorf("once the range has answered, %d of %d go", rest, calls-sent)
	}
}

// A follower has held the first call through an election, and then names the new leader.
func TestCallsAreNoOverloadWhenARefusalEndsTheirRangesSilence(t *testing.T) {
	g, first := overtaken(2)
	g.Wait(2, "a", WriteCost, at(Late))
	g.Advance(at(2 * MaxWait))
	g.Answered(first, false)
	wantCalls(t, g.Expire())
	wantCalls(t, release(g), "a")
}

func TestCallsToARangeThatStaysSilentLeaveTheQueue(t *testing.T) {
	g, _ := overtaken(2)
	g.Wait(2, "a", WriteCost, at(Late))
	g.Advance(at(Late + silentWaits*MaxWait))
	wantCalls(t, g.Expire(), "a")
}

func TestNoRangeIsSilentBecauseItsNodeIsFar(t *testing.T) {
	const trip = 900 // Milliseconds.
	g := NewTurnstile[string]()
	g.SetGrant(Grant{Portion: fullPool})
	var inFlight []Ticket
	for ms := range 4 * trip {
		g.Advance(at(time.Duration(ms) * time.Millisecond))
		if ms >= trip {
			g.Answered(inFlight[ms-trip], true)
		}
		if flow := Flow(ms % 7); !g.Open(flow, WriteCost) {
			t.Fatalf("a write waits after %d ms", ms)
		}
		inFlight = append(inFlight, g.Sent(Flow(ms%7), WriteCost))
	}
}

// Its client is too busy with earlier refusals to make any more.
func TestAQueueFullOfStaleCallsLeavesNoCreditUnused(t *testing.T) {
	g, ticket := shutTurnstile(true)
	g.Wait(0, "a", WriteCost, at(0))
	g.Advance(at(MaxWait))
	wantCalls(t, g.Expire(), "a")
	for g.Wait(0, "", WriteCost, at(MaxWait)) {
	}
	g.Advance(at(MaxWait + standingWait))
	wantCalls(t, g.Expire())
	g.Answered(ticket, false)
	wantCalls(t, release(g))
	if !g.Open(0, WriteCost) {
		t.Error("a new call can neither go nor wait")
	}
}
