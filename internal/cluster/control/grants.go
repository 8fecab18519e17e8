package control

import (
	"context"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/rights"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
)

// Grants implements api.Cluster.
func (o *Operator) Grants(context.Context) ([]api.Grant, error) {
	if err := o.agent.ready(); err != nil {
		return nil, err
	}
	return append([]api.Grant{}, o.agent.MemberList().Grants...), nil
}

// Grant implements api.Cluster. It tries the change on this node's list first, since an older planner would not know the call.
func (o *Operator) Grant(ctx context.Context, g api.Grant) error {
	if err := o.agent.ready(); err != nil {
		return err
	} else if err := o.agent.MemberList().Next().Grant(g); err != nil {
		return err
	}
	_, err := onPlanner(ctx, o.agent, callGrant, g)
	return err
}

// A rightsTable has the grants of one member list.
type rightsTable struct {
	of     *membership.List
	byName map[string]*rights.Rights
}

// knowsGrants is false while the member list may be from before the node was down.
func (a *Agent) knowsGrants() bool {
	if since := a.listening.Load(); !a.link.hasList.Load() && since != 0 && clock.Now().Sub(clock.Time(since)) >= remindTime {
		a.link.hasList.Store(true)
	}
	return a.link.hasList.Load()
}

// RightsOf returns what a name with the role limited may do, or nil if the node cannot tell yet. It never blocks.
func (a *Agent) RightsOf(name string) *rights.Rights {
	known := a.knowsGrants() // Before the list, which may arrive meanwhile.
	list, table := a.MemberList(), a.rights.Load()
	if list == nil || !known {
		return nil
	} else if table == nil || table.of != list {
		table = &rightsTable{list, make(map[string]*rights.Rights, len(list.Grants))}
		for _, g := range list.Grants {
			table.byName[g.Name] = rights.New(g.Name, g.Read, g.Write)
		}
		a.rights.Store(table)
	}
	if r := table.byName[name]; r != nil {
		return r
	}
	return &rights.Rights{Name: name}
}
