package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// The simulator's package has the tests of whole surges.

func at(d time.Duration) clock.Time { return clock.Time(time.Hour + d) }

// shutTurnstile returns a Turnstile whose credit is held by one write.
func shutTurnstile(congested bool) (*Turnstile[string], Ticket) {
	g := NewTurnstile[string]()
	g.Advance(at(0))
	g.SetGrant(Grant{Portion: 1, Congested: congested})
	return &g, g.Sent(WriteCost)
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
		g.Wait(call, WriteCost, at(0))
	}
	wantCalls(t, g.Release())
	g.Answered(ticket, false)
	if g.Open() {
		t.Error("a new call may pass those that wait")
	}
	wantCalls(t, g.Release(), "a")

	g.Advance(at(standingWait))
	g.Wait("d", WriteCost, at(standingWait))
	g.Wait("e", WriteCost, at(standingWait))
	wantCalls(t, g.Release(), "e")
	g.Advance(at(MaxWait - 1))
	wantCalls(t, g.Expire())
	g.Advance(at(MaxWait))
	wantCalls(t, g.Expire(), "b", "c")
	wantCalls(t, g.Drain(), "d")
}

func TestAQueueThatRefusesCallsSendsNoStaleOne(t *testing.T) {
	for _, refusing := range []bool{false, true} {
		g, ticket := shutTurnstile(true)
		if refusing {
			g.Wait("a", WriteCost, at(0))
		}
		g.Wait("b", WriteCost, at(MaxWait/2))
		g.Wait("c", WriteCost, at(MaxWait/2))
		g.Advance(at(MaxWait))
		g.Expire()
		g.Answered(ticket, false)
		if !refusing {
			wantCalls(t, g.Release(), "c") // It may be working off a pause.
			continue
		}
		wantCalls(t, g.Release())
		wantCalls(t, g.Expire(), "b", "c")
		if !g.Open() {
			t.Error("the credit is not free for a new call")
		}
	}
}

func TestAnOverdueCallHoldsCreditOnlyOnACongestedNode(t *testing.T) {
	for _, congested := range []bool{false, true} {
		g, ticket := shutTurnstile(congested)
		for d := Horizon; d < MaxWait; d += Horizon {
			g.Advance(at(d))
		}
		if g.Open() == congested {
			t.Errorf("congested: %v; open: %v", congested, g.Open())
		}
		g.Answered(ticket, false)
		g.Sent(WriteCost)
		if g.Open() {
			t.Errorf("congested: %v; the credit was given back twice", congested)
		}
	}
}

func TestOnlyServedCallsEarnCredit(t *testing.T) {
	for _, served := range []bool{false, true} {
		g, _ := shutTurnstile(true)
		for range 100 {
			g.Answered(g.Sent(WriteCost), served)
		}
		if g.Open() != served {
			t.Errorf("served: %v; open: %v", served, g.Open())
		}
	}
}

func TestAQueueIsBounded(t *testing.T) {
	g, _ := shutTurnstile(true)
	for g.Wait("a", WriteCost, at(0)) {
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
	for g.Open() {
		inFlight = append(inFlight, g.Sent(WriteCost))
	}
	for _, caller := range []string{"a", "b", "c"} {
		g.Wait(caller, WriteCost, at(0))
	}
	for d := standingWait; d <= 2*MaxWait; d += Horizon {
		g.Advance(at(d))
		wantCalls(t, g.Expire())
		g.Answered(inFlight[0], false)
		inFlight = inFlight[1:]
		for _, caller := range g.Release() {
			inFlight = append(inFlight, g.Sent(WriteCost))
			g.Wait(caller, WriteCost, at(d))
		}
	}
}

func TestACallThatWaitsFirstPassesOthersAndIsNeverRefused(t *testing.T) {
	g, ticket := shutTurnstile(true)
	g.Wait("old", WriteCost, at(0))
	g.WaitFirst("a", WriteCost)
	g.WaitFirst("b", WriteCost)
	g.Advance(at(MaxWait))
	g.Wait("new", WriteCost, at(MaxWait))
	wantCalls(t, g.Release())
	wantCalls(t, g.Expire(), "old")
	g.Answered(ticket, false)
	wantCalls(t, g.Release(), "a")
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
		case roll < 50 && g.WaitFor(Party(min(step%8, 2)), step, WriteCost, now):
			mayExpire[step] = true
		case roll < 55:
			g.WaitFirst(step, WriteCost)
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
			for _, call := range g.Release() {
				leave(call)
				inFlight = append(inFlight, g.Sent(WriteCost))
			}
		}
		if g.Waiting() != len(mayExpire) || (len(inFlight) == 0 && g.credit() <= 0) {
			t.Fatalf("step %d: the turnstile has %d of %d waiting calls, and a credit of %d with %d in flight", step, g.Waiting(), len(mayExpire), g.credit(), len(inFlight))
		}
	}
	g.WaitFirst(-1, WriteCost)
	g.Wait(-2, WriteCost, now)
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
		g.WaitFor(flood, "flood", cost, at(0))
	}
	g.WaitFor(other, "other", cost/2, at(0))
	served := map[string]int{}
	for range 90 {
		g.Answered(ticket, false)
		call := g.Release()[0]
		served[call]++
		ticket = g.Sent(cost)
		if call == "flood" {
			g.WaitFor(flood, call, cost, at(0))
		} else {
			g.WaitFor(other, call, cost/2, at(0))
		}
	}
	if served["other"] < 55 || served["flood"] < 25 {
		t.Errorf("the calls served are %v", served)
	}
}

func TestAScoutIsTakenFromTheQueue(t *testing.T) {
	g := NewTurnstile[string]()
	g.Advance(at(0))
	g.Sent(AssumedPortion)
	for _, call := range []string{"a", "b", "y", "c", "z"} {
		g.Wait(call, WriteCost, at(0))
	}
	want := func(now time.Duration, least, want string) {
		t.Helper()
		if got, _ := g.TakeScout(at(now), at(0), func(call string) bool { return call >= least }); got != want {
			t.Fatalf("after %v the scout is %q, want %q", now, got, want)
		}
	}
	want(Late-1, "y", "")
	want(Late, "zz", "")
	want(Late, "y", "y")
	want(2*Late-1, "y", "")
	want(2*Late, "y", "z")
	if rest := g.Drain(); !slices.Equal(rest, []string{"a", "b", "c"}) {
		t.Errorf("the queue holds %v", rest)
	}
}

func TestScoutsGoOneAtATime(t *testing.T) {
	g := NewTurnstile[string]()
	g.Advance(at(0))
	ticket := g.Sent(WriteCost)
	g.Sent(AssumedPortion)
	want := func(when string, now, lastServed time.Duration, want bool) {
		t.Helper()
		if got := g.Scout(at(now), at(lastServed)); got != want {
			t.Fatalf("%s: a scout may go: %v", when, got)
		}
	}
	want("without a queue", Late, 0, false)
	g.Wait("a", WriteCost, at(0))
	want("early", Late-1, 0, false)
	want("once the queue has stood", Late, 0, true)
	want("while one is out", 2*Late-1, Late-1, false)
	want("once that is served", Late+1, Late, true)
	want("once that is late", 2*Late+1, Late, true)
	g.SetGrant(Grant{Portion: AssumedPortion, Congested: true})
	want("at a congested node", 4*Late, 0, false)
	g.SetGrant(Grant{Portion: AssumedPortion - 1})
	want("at a crowded node", 4*Late, 0, false)
	g.SetGrant(Grant{Portion: AssumedPortion})
	g.Advance(at(4 * Late))
	g.Answered(ticket, true)
	want("while the queue moves", 5*Late-1, 0, false)
}
