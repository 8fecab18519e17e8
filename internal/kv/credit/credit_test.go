package credit

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

const start = clock.Time(time.Hour)

func open() (*Bank, *Account) {
	b, l := &Bank{Least: 1000, Most: 1 << 20}, new(Link)
	b.Open(l, 2)
	return b, &l.Prompt
}

// probe ticks b, and returns the probe that it sends, or nil.
func probe(b *Bank, now clock.Time) (sent *wire.Probe) {
	b.Tick(now, func(_ ranges.NodeID, p *wire.Probe) { sent = p })
	return sent
}

func TestALostProbeLeaksNoCredit(t *testing.T) {
	b, a := open()
	a.Spend(1000)
	woken := false
	a.Await(1, func() { woken = true })
	if a.HasCredit() || probe(b, start) == nil || probe(b, start.Add(lostAfter/2)) != nil {
		t.Fatal("an account that has spent all should send one probe, and wait")
	}
	now := start.Add(lostAfter)
	a.Answered(probe(b, now), now)
	probe(b, now)
	if !a.HasCredit() || !woken {
		t.Error("the answer to the second probe did not settle the first")
	}
}

func TestAGrantWakesAsManyAsItHasRoomForInTheirOrder(t *testing.T) {
	b, a := open()
	a.Spend(1000)
	var woken []int
	for i := range 5 {
		a.Await(100, func() { woken = append(woken, i) })
	}
	answer := func(now clock.Time, room int64) {
		a.Answered(&wire.Probe{Sent: probe(b, now).Sent, Grants: true, Room: room}, now)
		probe(b, now)
	}
	answer(start, 0)
	if len(woken) > 0 || a.HasCredit() {
		t.Fatal("a peer without room gave credit")
	}
	answer(start.Add(time.Second), 200)
	if !slices.Equal(woken, []int{0, 1}) {
		t.Errorf("room for two woke %v", woken)
	}
}

func TestAnAnswerForAnEarlierBootGivesNoCredit(t *testing.T) {
	b, a := open()
	a.Spend(1000)
	probe(b, start)
	for _, sent := range []clock.Time{start - 1, start + 1} {
		a.Answered(&wire.Probe{Sent: sent}, start)
	}
	if a.HasCredit() {
		t.Error("it has credit")
	}
}

func TestAPeersQueueHoldsAboutTheHorizonWhateverItsRate(t *testing.T) {
	for _, perMilli := range []int{10, 100, 1000} {
		b, a := open()
		var queue []*wire.Probe // Nil for 10 bytes of appends.
		queued := 0
		for now := start; now < start.Add(20*time.Second); now = now.Add(time.Millisecond) {
			for ; a.HasCredit(); queued += 10 {
				a.Spend(10)
				queue = append(queue, nil)
				if p := probe(b, now); p != nil {
					queue, now = append(queue, p), now+1
				}
			}
			for left := perMilli; len(queue) > 0 && (left > 0 || queue[0] != nil); queue = queue[1:] {
				if queue[0] != nil {
					a.Answered(queue[0], now)
				} else {
					left, queued = left-10, queued-10
				}
			}
		}
		if wait := time.Duration(queued/perMilli) * time.Millisecond; wait < horizon/2 || wait > 2*horizon {
			t.Errorf("a peer that takes %d bytes in a millisecond has %v of work waiting", perMilli, wait)
		}
	}
}
