package recovery

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/cluster/recovery/plan"
)

// A census is the nodes that take part in a recovery.
type census struct {
	plan.Census
	survivors []nodeInfo // By ID.
	lost      []ranges.NodeID

	// joining are the nodes that wait to join, and have kept files of the store that they retired.
	joining []nodeInfo
}

// takeCensus asks the node at self, those that the operator has given, and every node that any of them knows of.
func takeCensus(ctx context.Context, env Env, self string, req api.RecoverRequest) (*census, error) {
	first, err := methodCensus.call(ctx, env, self, true)
	if err != nil {
		return nil, err
	} else if first.Members == nil && first.Retired != 0 {
		return nil, errNoList(self)
	} else if first.Members == nil {
		return nil, api.Errorf(api.NotBootstrapped, "this node belongs to no cluster yet: give --addr the address of one that has survived")
	}
	c := &census{Census: plan.Census{Members: first.Members}}
	var silent []string
	next := []string{self}
	for _, given := range req.Given {
		next = append(next, given.Addr)
	}
	for asked := []string{}; len(next) > 0; {
		infos := make([]*nodeInfo, len(next))
		err := env.Each(len(next), func(i int) (err error) {
			infos[i], err = askNode(ctx, env, next[i], first.Members.Cluster)
			return err
		})
		if err != nil {
			return nil, err
		}
		var heard []string
		for i, r := range infos {
			if r == nil {
				silent = append(silent, next[i])
				continue
			}
			c.add(*r)
			heard = append(heard, r.Addresses...)
		}
		asked = append(asked, next...)
		slices.Sort(heard)
		next = slices.DeleteFunc(slices.Compact(heard), func(addr string) bool { return slices.Contains(asked, addr) })
	}
	slices.SortFunc(c.survivors, func(a, b nodeInfo) int { return cmp.Compare(a.Self.ID, b.Self.ID) })
	if err := c.askSilent(ctx, env, silent); err != nil {
		return nil, err
	}
	if err := c.checkNoneStarts(ctx, env); err != nil {
		return nil, err
	}
	if err := c.checkGiven(req.Given, self); err != nil {
		return nil, err
	}
	ids, lost, err := plan.Classify(c.Census, req.Lost)
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		if !slices.Contains(c.survivorIDs(), id) {
			return nil, c.errMissed(ctx, env, id, self, silent)
		}
	}
	if len(c.survivors)+len(c.joining) == 0 {
		return nil, api.Errorf(api.Refused, "no node that answers has a store or kept files, so there is nothing to recover from: "+
			"start one that has, or restore a backup into a new cluster")
	}
	if c.interrupted() { // It may have retired its lost stores already.
		lost = append(lost, c.Bar.Lost...)
		slices.Sort(lost)
	}
	c.lost = slices.Compact(lost)
	return c, nil
}

// askNode returns nil if no node of the cluster answers at addr.
func askNode(ctx context.Context, env Env, addr string, cluster wire.ClusterID) (*nodeInfo, error) {
	hello, err := env.Hello(ctx, addr)
	if err != nil || hello.Cluster != cluster && hello.Cluster != 0 {
		return nil, ctx.Err()
	} else if hello.Token == 0 {
		return nil, api.Errorf(api.Unavailable, "%s is still starting: if that lasts, its log says why", addr)
	}
	r, err := methodCensus.call(ctx, env, addr, true)
	switch {
	case hello.Cluster == cluster && (api.CodeOf(err) == api.NotFound || hello.Version != 0 && hello.Version < version.Previous): // No handshake keeps it from this lane.
		return nil, api.Errorf(api.Refused, "%s runs a version older than %v, which cannot take part: restart it with this one, "+
			"or if it is to be given up, stop it for good", addr, version.Previous)
	case err == nil && r.Members == nil && hello.Cluster == cluster:
		return nil, errNoList(addr)
	case api.CodeOf(err) == api.NotFound, err == nil && (r.Members == nil || r.Members.Cluster != cluster):
		return nil, nil // It has never been in this cluster.
	case err != nil:
		return nil, api.Errorf(api.CodeOf(err), "%s: %v", addr, err)
	}
	return &r, nil
}

// errNoList is for a node that has retired its store and lost its member list. A peer may be about to send it one.
func errNoList(addr string) error {
	return api.Errorf(api.Unavailable, "%s has kept files that may be needed, but no list of the cluster's nodes: "+
		"copy roster.json into its directory from another node's, and restart it", addr)
}

// add takes in a node's answer, which may have come from another of its addresses before.
func (c *census) add(r nodeInfo) {
	if slices.ContainsFunc(slices.Concat(c.survivors, c.joining), func(other nodeInfo) bool { return other.Self.Token == r.Self.Token }) {
		return
	}
	if r.Members.Version > c.Members.Version {
		c.Members = r.Members
	}
	for _, bar := range []ranges.Bar{r.Bar, r.Members.Bar} {
		if cmp.Or(cmp.Compare(bar.Recovery, c.Bar.Recovery), cmp.Compare(bar.Below, c.Bar.Below)) > 0 {
			c.Bar = bar
		}
	}
	c.Named, c.Retired = append(c.Named, r.Named...), append(c.Retired, r.Retired)
	if r.Self.ID != 0 {
		c.survivors, c.Answer = append(c.survivors, r), append(c.Answer, r.Self.ID)
	} else if r.HasKept {
		c.joining = append(c.joining, r)
	}
}

// askSilent has every survivor try the addresses at which this node has found nobody.
func (c *census) askSilent(ctx context.Context, env Env, silent []string) error {
	answers, err := callAll(ctx, env, c.survivors, methodReach, silent)
	for _, hello := range slices.Concat(answers...) {
		if hello.Cluster == c.Members.Cluster && hello.Node != 0 {
			c.Answer = append(c.Answer, hello.Node)
		}
	}
	return err
}

// errMissed says why the census lacks a node that a survivor has reached at one of the silent addresses.
func (c *census) errMissed(ctx context.Context, env Env, id ranges.NodeID, self string, silent []string) error {
	joined := env.Each(len(silent), func(i int) error {
		if hello, err := env.Hello(ctx, silent[i]); err == nil && hello.Cluster == c.Members.Cluster && hello.Node == id {
			return errJoined(id)
		}
		return nil
	})
	return cmp.Or[error](joined, api.Errorf(api.Refused, "%v answers other nodes, but not %s: mend the network between them", id, self))
}

// checkNoneStarts fails, for the moment, if a store that has not answered is in the middle of joining. It is
// listed before its node runs it, and nodes that were waiting join as soon as there is a system range again.
func (c *census) checkNoneStarts(ctx context.Context, env Env) error {
	unheard := slices.DeleteFunc(slices.Clone(c.Members.Members), func(m membership.Member) bool {
		return m.Retired || m.Removed || slices.Contains(c.Answer, m.ID) || slices.Contains(c.Retired, m.ID) || c.Bar.Bars(m.ID)
	})
	return env.Each(len(unheard), func(i int) error {
		if hello, err := env.Hello(ctx, unheard[i].Addr); err == nil && hello.Token == unheard[i].Token {
			return api.Errorf(api.Unavailable, "%v at %s is still joining: if that lasts, its log says why", unheard[i].ID, unheard[i].Addr)
		}
		return nil
	})
}

// checkGiven fails if the command has reached a store of this cluster that the census has not.
func (c *census) checkGiven(given []api.GivenAddress, self string) error {
	for _, g := range given {
		if g.Cluster == c.Members.Cluster && !slices.Contains(c.survivorIDs(), g.Node) && !slices.Contains(c.Retired, g.Node) {
			return api.Errorf(api.Refused, "%v answers at %s, but %s cannot reach it: mend the network between them, or if it is to be given up, stop it for good", g.Node, g.Addr, self)
		}
	}
	return nil
}

// checkUnknown fails if nobody answers at a given address, unless it is that of a survivor or of a store that this run
// takes for lost. Without a system range the list may be old, and a node that has joined since may be there, with later
// writes. So may one that the list has as removed, if its drain was undone.
func (c *census) checkUnknown(ctx context.Context, env Env, req api.RecoverRequest) error {
	given, accounted := req.Given, map[string]bool{}
	for _, name := range req.Lost {
		accounted[name.Addr] = true
	}
	for _, m := range c.Members.Members {
		named := slices.ContainsFunc(req.Lost, func(name api.NodeName) bool {
			return name.ID == m.ID || name.Addr != "" && (name.Addr == m.RESP || name.Addr == m.HTTP)
		})
		if named || slices.Contains(c.lost, m.ID) || slices.Contains(c.Answer, m.ID) {
			accounted[m.Addr] = true
		}
	}
	return env.Each(len(given), func(i int) error {
		addr := given[i].Addr
		if given[i].Node != 0 || accounted[addr] {
			return nil
		} else if _, err := env.Hello(ctx, addr); err == nil {
			return nil
		}
		return api.Errorf(api.Refused, "there is no answer from %s, and the survivors know of no node in service there: one may have joined while they were away, "+
			"and have later writes. Start it with its directory, or if it is gone for good, leave it out of --addr", addr)
	})
}

// interrupted reports whether the latest recovery has left no record.
func (c *census) interrupted() bool { return c.Bar.Recovery > c.Members.LastRecovery() }

func (c *census) survivorIDs() (ids []ranges.NodeID) {
	for _, r := range c.survivors {
		ids = append(ids, r.Self.ID)
	}
	return ids
}

// unknownIDs is how many node IDs a lost planner may have given out without any survivor's hearing of it.
const unknownIDs = 10_000

// nextNode returns an ID beyond all that the survivors know of.
func (c *census) nextNode() ranges.NodeID {
	return max(c.Members.NextNode, c.Bar.Below, slices.Max(slices.Concat(c.Named, c.Answer, c.Retired))+1)
}

// joinTimeout is how long a node that waits to join may take to do so, once there is a planner.
const joinTimeout = time.Minute

// awaitJoined returns when each of the nodes runs a store.
func awaitJoined(ctx context.Context, env Env, nodes []nodeInfo) error {
	return retry(ctx, env, joinTimeout, func() error {
		infos, err := callAll(ctx, env, nodes, methodCensus, true)
		if i := slices.IndexFunc(infos, func(r nodeInfo) bool { return r.Self.ID == 0 }); err == nil && i >= 0 {
			return api.Errorf(api.Unavailable, "%s has kept files that may be needed, but does not join the cluster: see its log", infos[i].Self.Addr)
		}
		return err
	})
}

// retry calls f until it succeeds or fails for good, for about as long as timeout.
func retry(ctx context.Context, env Env, timeout time.Duration, f func() error) error {
	const pause = 250 * time.Millisecond
	for waited := time.Duration(0); ; waited += pause {
		if err := f(); api.CodeOf(err) != api.Unavailable || waited >= timeout {
			return err
		}
		if err := env.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// callAll makes the same call on each of the nodes.
func callAll[In, Out any](ctx context.Context, env Env, nodes []nodeInfo, m method[In, Out], in In) ([]Out, error) {
	answers := make([]Out, len(nodes))
	err := env.Each(len(nodes), func(i int) (err error) {
		answers[i], err = m.call(ctx, env, nodes[i].Self.Addr, in)
		return err
	})
	return answers, err
}
