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
func (o *Operator) Grant(ctx context.Context, g api.Grant) (api.Announced, error) {
	if err := o.agent.ready(); err != nil {
		return api.Announced{}, err
	} else if err := o.agent.MemberList().Next().Grant(g); err != nil {
		return api.Announced{}, err
	}
	told, err := command(ctx, o.agent, callGrant, g)
	if err != nil || len(told.Unheard) == 0 || o.agent.cfg.Keys == nil { // Without certificates, nobody has a role.
		return api.Announced{Unheard: told.Unheard}, err
	}
	return o.agent.outlastLeases(ctx, told.List, told.Unheard)
}

// A rightsTable has the grants of one member list.
type rightsTable struct {
	of     *membership.List
	byName map[string]*rights.Rights
}

// RightsOf returns what a name with the role limited may do, or nil if the node cannot tell just now. It never blocks.
func (a *Agent) RightsOf(name string) *rights.Rights {
	known := a.lease.holds() // Before the list, which may arrive meanwhile.
	list, table := a.MemberList(), a.rights.Load()
	if list == nil || !known {
		return nil
	} else if table == nil || table.of != list {
		table = &rightsTable{list, make(map[string]*rights.Rights, len(list.Grants))}
		for _, g := range list.Grants {
			table.byName[g.Name] = rights.New(g.Name, g.Read, g.Write)
			table.byName[g.Name].Version = list.Version
		}
		a.rights.Store(table)
	}
	if r := table.byName[name]; r != nil {
		return r
	}
	return &rights.Rights{Name: name, Version: list.Version}
}
