package transport

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/quota"
)

// longRoutes is a node whose ranges all lie between keys of the greatest length.
type longRoutes struct{ Handler }

func longRoute() ranges.Route {
	desc := *ranges.InitialDescriptor(2, 1)
	desc.Span = ranges.Span{Start: strings.Repeat("a", wire.MaxKeyBytes), End: strings.Repeat("b", wire.MaxKeyBytes)}
	return ranges.Route{Desc: &desc}
}

func (longRoutes) Locate(_ context.Context, q wire.Locate) wire.Located {
	return wire.Located{Routes: slices.Repeat([]ranges.Route{longRoute()}, int(q.Limit))}
}

func TestTheAnswerToALocateIsNoLargerThanExpected(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, conn := serve(t, longRoutes{echo})
		for _, q := range []wire.Locate{{Limit: 1}, {Limit: wire.MaxLocateRoutes}, {Limit: wire.MaxLocateRoutes, Fresh: true}} {
			found, err := conn.Locate(t.Context(), q)
			if size := len(found.Append(nil)); err != nil || len(found.Routes) == 0 || size > wire.MaxLocateRoutes*routeBytes {
				t.Errorf("%+v got %d routes in %d bytes, and %v", q, len(found.Routes), size, err)
			}
		}
	})
}

func TestRefusalsLeaveOutRoutesThatDoNotFit(t *testing.T) {
	const refusals, budget = 2000, 1 << 20
	near, far := net.Pipe()
	defer near.Close()
	account := quota.NewPool(quota.Limits{Connections: 2, Clients: 1, Bytes: budget}).Admit(far)
	account.Authenticate("")
	conn := &servedConn{account: account, out: newOutbox(far, account)}
	defer conn.out.close()
	for range refusals {
		call := Call{client: conn, frame: new(requestFrame)}
		call.respond(nil, &wire.Response{Code: wire.Moved, Route: new(longRoute())})
	}
	if queued := conn.out.queuedBytes(); queued > budget+refusals*callBytes {
		t.Errorf("%d refusals take %d bytes", refusals, queued)
	}
}
