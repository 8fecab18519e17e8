package transfer

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/fitness"
	"github.com/drover-kv/drover/internal/kv/replica/move"
	"github.com/drover-kv/drover/internal/kv/replica/view"
	"github.com/drover-kv/drover/internal/kv/replica/view/viewtest"
)

var well = viewtest.Well

type host struct {
	wantsWarmth bool
	handedTo    ranges.ReplicaID
}

func (h *host) Wake()                        {}
func (h *host) Report()                      {}
func (h *host) CommitTime()                  {}
func (h *host) AskToWarm(*view.Follower)     {}
func (h *host) WantsWarmth() bool            { return h.wantsWarmth }
func (h *host) HandOver(to ranges.ReplicaID) { h.handedTo = to }

func open(t *testing.T, h *host, past History, heartbeats ...wire.Heartbeat) (*viewtest.Range, Transfer) {
	r := viewtest.New(t, viewtest.Voters(), heartbeats...)
	return r, New(&r.Leader, new(fitness.NewJudge(&r.Leader, new(move.Offers))), &past, h)
}

func TestTheChoiceOfASuccessor(t *testing.T) {
	shy := wire.Heartbeat{Healthy: true, Abstains: true}
	for name, c := range map[string]struct {
		second, third wire.Heartbeat // Node 2 is preferred.
		past          History
		want          ranges.ReplicaID
	}{
		"the preferred one":            {well, well, History{}, 2},
		"not one that is stopping":     {wire.Heartbeat{Healthy: true, Stopping: true}, well, History{}, 3},
		"not one that is full":         {wire.Heartbeat{Healthy: true, Full: true}, well, History{}, 3},
		"not one that has just failed": {well, well, History{lastSuccessor: 2}, 3},
		"rather a willing one":         {shy, well, History{}, 3},
		"last, one that has made way":  {shy, shy, History{lastMadeWay: 2}, 3},
		"none whose disk has stalled":  {wire.Heartbeat{Stalled: true}, wire.Heartbeat{Stalled: true}, History{}, 0},
		"none soon after a failure":    {well, well, History{noTransferUntil: viewtest.Start + 1}, 0},
	} {
		_, tr := open(t, new(host), c.past, c.second, c.third)
		if started := tr.ToAny(2); tr.Successor() != c.want || started != (c.want != 0) {
			t.Errorf("%s: the successor is %d", name, tr.Successor())
		}
	}
}

func TestThePhasesOfATransfer(t *testing.T) {
	for name, c := range map[string]struct {
		lacks int // Bytes of one entry, unless zero.
		cold  bool
		phase phase // At once.
		later phase // At that phase's deadline.
		want  Outcome
	}{
		"a successor that never campaigns": {0, false, sent, sent, Campaign},
		"one that lacks an entry":          {1, false, draining, none, GoOn},
		"one that lags":                    {2 << 20, false, preparing, none, GoOn},
		"one that stays cold":              {0, true, preparing, preparing, GoOn},
	} {
		h := &host{wantsWarmth: c.cold}
		r, tr := open(t, h, History{}, well, well)
		if c.lacks > 0 {
			r.Append(c.lacks)
			r.Apply(3)
		}
		tr.Start(2)
		if tr.Drive() != GoOn || tr.phase != c.phase || r.Alarm != r.Time.Add(phaseLimit[c.phase]) {
			t.Errorf("%s: the phase is %d, until %v", name, tr.phase, r.Alarm)
		}
		r.Wait(phaseLimit[c.phase])
		if got := tr.Drive(); got != c.want || tr.phase != c.later || tr.EndsLease() != (h.handedTo == 2) {
			t.Errorf("%s: the outcome is %d in phase %d, and %d was told to campaign", name, got, tr.phase, h.handedTo)
		}
	}
}

func TestAColdSuccessorIsWaitedFor(t *testing.T) {
	for name, c := range map[string]struct {
		then func(*viewtest.Range, *Transfer)
		want phase
	}{
		"until it is warm":      {func(_ *viewtest.Range, tr *Transfer) { tr.Follower(2).Warm = true }, sent},
		"or until the limit":    {func(r *viewtest.Range, _ *Transfer) { r.Wait(phaseLimit[preparing]) }, sent},
		"or it has to give way": {func(_ *viewtest.Range, tr *Transfer) { tr.GiveWay(false) }, none},
	} {
		r, tr := open(t, &host{wantsWarmth: true}, History{}, well, well)
		tr.Start(2)
		for range ranges.WarmthLimit/phaseLimit[preparing] - 1 {
			r.Wait(phaseLimit[preparing])
			tr.Drive()
			if !tr.Lingers() {
				t.Fatalf("%s: the phase is %d at %v", name, tr.phase, r.Time)
			}
		}
		c.then(r, &tr)
		tr.Drive()
		if tr.phase != c.want || tr.Lingers() {
			t.Errorf("%s: the phase is %d", name, tr.phase)
		}
	}
}

// A range whose leader changed every second was never repaired, since each order met such a wait.
func TestAWaitForWarmthHoldsUpNothingUrgent(t *testing.T) {
	for urgent, want := range map[bool]phase{false: preparing, true: none} {
		_, tr := open(t, &host{wantsWarmth: true}, History{}, well, well)
		tr.Start(2)
		tr.GiveWay(urgent)
		if tr.phase != want {
			t.Errorf("with urgent %v, the phase is %d", urgent, tr.phase)
		}
	}
}
