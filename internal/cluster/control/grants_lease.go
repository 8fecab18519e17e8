package control

// A node goes by its list of grants only while it holds a lease on it. It renews that with the planner or, so that the system
// range's loss stops no client, with most of the list's witnesses. A change of a grant waits out the leases of the nodes that
// it cannot reach. See journal/decisions/leased-grants.md.

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wake"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/coordinator"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/rangemap"
	"github.com/drover-kv/drover/internal/cluster/reporter"
	"github.com/drover-kv/drover/internal/cluster/rpc"
)

const (
	leaseTime  = 10 * time.Second
	renewalGap = leaseTime / 5
	retryGap   = 250 * time.Millisecond
)

type grantsLease struct {
	until  atomic.Int64 // A clock.Time.
	wanted wake.Signal  // A client has found it lapsed.
}

// holds reports whether the lease has not lapsed. Otherwise it asks for a new one.
func (l *grantsLease) holds() bool {
	if clock.Now() < clock.Time(l.until.Load()) {
		return true
	}
	l.wanted.Raise()
	return false
}

// leaseLoop keeps the lease while there are grants, or clients who ask for theirs. Any other cluster pays nothing.
func (a *Agent) leaseLoop(ctx context.Context) {
	for wanted := false; ; {
		if began := clock.Now(); wanted || a.cfg.Keys != nil && len(a.MemberList().Grants) > 0 {
			if a.confirmWithPlanner(ctx) || a.confirmWithWitnesses(ctx) {
				a.lease.until.Store(int64(began.Add(leaseTime)))
			} else {
				clock.Sleep(ctx, retryGap)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-a.lease.wanted:
			wanted = true
		case <-time.After(renewalGap):
			wanted = false
		}
	}
}

func (a *Agent) confirmWithPlanner(ctx context.Context) bool {
	newer, err := callPlanner(ctx, a, new(rpc.Series), a.plannerPeer(), callConfirm, a.MemberList().Version, reporter.ReportTimeout)
	a.offerEncoded(newer)
	return err == nil && a.version.tooOld.Load() == nil
}

// answerConfirm returns the current member list, unless the caller has that version.
func (a *Agent) answerConfirm(co *coordinator.Coordinator, ctx context.Context, has uint64) ([]byte, error) {
	r, err := co.Confirm(ctx)
	if err != nil || r.Version <= has {
		return nil, err
	}
	a.members.offer(r)
	return a.members.encoded.Of(a.MemberList()), nil
}

// confirmWithWitnesses reports whether most witnesses have no later list than this node's. It fetches any that it hears of.
func (a *Agent) confirmWithWitnesses(ctx context.Context) bool {
	r := a.MemberList()
	var addrs []string
	for _, id := range r.Witnesses() {
		addrs = append(addrs, a.peer(id).Addr)
	}
	agree := []ranges.NodeID{a.Self()}
	for _, h := range a.helloAll(ctx, addrs) {
		if h.Cluster != r.Cluster || h.Node == 0 {
			continue
		} else if h.MemberList > r.Version {
			_, _ = a.readFeed(ctx, h.Node, callGossip, rangemap.SystemOnly(), reporter.ReportTimeout) // The next round asks again.
			return false
		}
		agree = append(agree, h.Node)
	}
	return r.Version != 0 && r.MostWitnessesAmong(agree)
}

// outlastLeases returns once each node has the list, or has no lease on an earlier one. It does not wait for the dead, whom the
// planner has not heard for far longer than a lease.
func (a *Agent) outlastLeases(ctx context.Context, r *membership.List, unheard []ranges.NodeID) (api.Announced, error) {
	wait := clock.AtMost(leaseTime + coordinator.ConfirmAge)
	living := func(id ranges.NodeID) bool { return !r.Edit(id).Dead }
	for end := clock.Now().Add(wait); slices.ContainsFunc(unheard, living) && clock.Now() < end; {
		if !clock.Sleep(ctx, retryGap) {
			return api.Announced{}, ctx.Err()
		}
		couldRenew := r.MostWitnessesAmong(unheard)
		unheard = coordinatorEnv{a}.Announce(ctx, unheard, r)
		if couldRenew && !r.MostWitnessesAmong(unheard) {
			end = clock.Now().Add(wait)
		}
	}
	if r.MostWitnessesAmong(unheard) {
		return api.Announced{}, api.Errorf(api.Refused, "the grant has changed, but %v did not answer, and are enough to go on by the old one "+
			"if they run: stop them or mend their links, or drain those that are gone for good, and repeat this command", unheard)
	}
	return api.Announced{Unheard: unheard}, nil
}
