package control

import (
	"context"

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

// RightsOf returns what a name with the role limited may do, or nil if the node has yet to join. It never blocks.
func (a *Agent) RightsOf(name string) *rights.Rights {
	list, table := a.MemberList(), a.rights.Load()
	if list == nil {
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
