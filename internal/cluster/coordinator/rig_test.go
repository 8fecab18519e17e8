package coordinator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/rangemap"
	"github.com/drover-kv/drover/internal/cluster/report"
)

// A rig is a coordinator on a fake clock, and the world around it: three nodes
// that hold the system range, led by n1, and one user range, led by n2.
type rig struct {
	*Coordinator
	t         *testing.T
	now       clock.Time
	stored    map[string][]byte
	unsure    bool   // Writes apply, but end as unknown.
	onWrite   func() // Between a write and its answer. It may be nil.
	listeners map[string]Hello
	reports   map[ranges.NodeID]*report.Report // What each node that is up says every second.
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, now: clock.Time(time.Hour), stored: map[string][]byte{}, listeners: map[string]Hello{}, reports: map[ranges.NodeID]*report.Report{}}
	r.succeed()
	for id := ranges.NodeID(1); id <= 3; id++ {
		r.join(membership.Token(id), fmt.Sprintf("addr%d", id))
		r.reports[id] = &report.Report{Node: id, Run: 1, Counts: report.Counts{Replicas: 2}, Vitals: &report.Vitals{Sync: time.Millisecond}}
	}
	r.reports[1].Routes = []ranges.Route{{Desc: ranges.InitialDescriptor(ranges.SystemRange, 1, 2, 3), Leader: 1, Term: 1}}
	r.reports[2].Routes = []ranges.Route{{Desc: ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3), Leader: 2, Term: 1}}
	r.pass(2 * time.Second)
	return r
}

// succeed replaces the coordinator, as after an election.
func (r *rig) succeed() {
	var err error
	r.Coordinator, err = Start(r.t.Context(), Config{
		Self: 1, Env: env{r}, RangeMap: rangemap.New(1), History: new(History), Log: slog.New(slog.DiscardHandler),
		MemberList: membership.Alone(7, membership.Member{ID: 1, Token: 1}),
	})
	r.must(err)
}

func (r *rig) join(token membership.Token, addr string) {
	r.listeners[addr] = Hello{Token: token, Run: 1}
	_, err := r.Register(r.t.Context(), JoinRequest{Token: token, Contact: membership.Contact{Addr: addr}})
	r.must(err)
}

// pass lets time go by, with reports and the coordinator's own rounds.
func (r *rig) pass(d time.Duration) {
	for range d / report.Interval {
		r.now = r.now.Add(report.Interval)
		for _, rep := range r.reports {
			rep.Surveyed = r.tenure
			r.Report(*rep)
		}
		r.Plan()
		r.Persist(r.t.Context())
	}
}

func (r *rig) status() api.Status {
	r.t.Helper()
	ctx, cancel := context.WithCancel(r.t.Context())
	cancel() // Nothing else moves the clock, so there is no use in waiting.
	s, err := r.Status(ctx)
	r.must(err)
	return s
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

type env struct{ *rig }

func (e env) Now() clock.Time { return e.now }

func (env) Random() uint64 { return rand.Uint64() }

func (e env) Submit(_ context.Context, req *wire.Request) (wire.Response, error) {
	old, exists := e.stored[string(req.Key)]
	switch {
	case req.Op == wire.Get && exists:
		return wire.Response{Value: old}, nil
	case req.Op == wire.Get, req.Op == wire.PutIfAbsent && exists, req.Op == wire.CompareAndSet && !bytes.Equal(old, req.Expected):
		return wire.Response{Code: wire.No}, nil
	}
	e.stored[string(req.Key)] = req.Value
	if e.onWrite != nil {
		e.onWrite()
	}
	if e.unsure {
		return wire.Response{Code: wire.Unknown}, nil
	}
	return wire.Response{}, nil
}

func (env) Announce(context.Context, []ranges.NodeID, *membership.List) []ranges.NodeID { return nil }

func (e env) Hello(_ context.Context, addr string) (Hello, error) {
	if h, ok := e.listeners[addr]; ok {
		h.Version, h.Revision = version.Binary, version.Formats
		return h, nil
	}
	return Hello{}, errors.New("no one listens")
}
