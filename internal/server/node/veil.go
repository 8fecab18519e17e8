package node

import (
	"context"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/rights"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/control"
	"github.com/drover-kv/drover/internal/net/certs"
	"github.com/drover-kv/drover/internal/net/transport"
)

// A veil keeps other teams' keys out of the routes that a limited credential gets.
type veil struct {
	control *control.Agent
	name    string
}

func (h *storeHost) veilFor(who transport.Principal) transport.Veil {
	if certs.Role(who.Role) != certs.Limited {
		return nil
	}
	return veil{h.control, who.Name}
}

func (v veil) view() (_ rights.View, known bool) {
	r := v.control.RightsOf(v.name)
	if r == nil {
		return rights.View{}, false
	}
	return rights.View{Readable: r.Readable, Version: r.Version, MaxKey: wire.MaxBoundBytes}, true
}

// Route implements transport.Veil.
func (v veil) Route(route ranges.Route, code wire.Code, key string, sentTo ranges.RangeID) *ranges.Route {
	if v.control.ClusterVersion() < version.VeiledRoutes {
		return &route
	}
	view, known := v.view()
	if !known || route.Desc == nil {
		return nil
	}
	if code == wire.Moved && route.Desc.ID == sentTo { // A hint would not tell it that the range has shrunk.
		if holder, found := v.control.RouteOf([]byte(key)); found {
			route = holder
		}
	}
	return view.Hint(route, key, sentTo)
}

// Locate implements transport.Veil.
func (v veil) Locate(ctx context.Context, q wire.Locate) (found wire.Located) {
	if v.control.ClusterVersion() < version.VeiledRoutes {
		return v.control.Locate(ctx, q)
	}
	view, known := v.view()
	if q.System || !known { // Either way, the client learns of other nodes to ask.
		found = v.control.Locate(ctx, wire.Locate{System: q.System, Limit: q.Limit})
		if !q.System {
			found.Routes = nil
		}
		return found
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found.Routes = view.Routes(string(q.Key), int(q.Limit), q.Fresh, func(key string) []ranges.Route {
		if key != "" {
			defer cancel() // Only the first of its own keys may wait for peers.
		}
		part := v.control.Locate(ctx, wire.Locate{Key: []byte(key), Limit: q.Limit, Fresh: q.Fresh && key != ""})
		found.Nodes = append(found.Nodes, part.Nodes...)
		return part.Routes
	})
	return found
}
