package wire

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// MaxLocateRoutes is the most routes that one Locate may ask for.
const MaxLocateRoutes = 1024

// maxStartBytes limits the key of a Locate. A client asks about the starts of its routes, and those that a rights.View makes up are the longest.
const maxStartBytes = MaxBoundBytes + 3*8

// A Locate asks a node where ranges are.
type Locate struct {
	System bool   // The system range, rather than the range of Key.
	Key    []byte // The first route should hold this key; the others follow in order.
	Limit  uint32 // The most routes, from 1 to MaxLocateRoutes.
	Fresh  bool   // An earlier answer was stale or missing: look harder.
}

// Append appends l's encoding to b.
func (l Locate) Append(b []byte) []byte {
	b = codec.AppendBool(b, l.System)
	b = codec.AppendBytes(b, l.Key)
	return codec.AppendBool(codec.AppendUint(b, l.Limit), l.Fresh)
}

// ReadLocate reads a locate. Its Key aliases the input.
func ReadLocate(r *codec.Reader) Locate {
	l := Locate{System: r.Bool(), Key: r.Bytes(), Limit: codec.Uint[uint32](r), Fresh: r.Bool()}
	if len(l.Key) > maxStartBytes || l.Limit == 0 || l.Limit > MaxLocateRoutes {
		r.Fail()
	}
	return l
}

// An Address says where a node listens.
type Address struct {
	Node ranges.NodeID
	Addr string
}

// Located answers a Locate with what the node knows, which may be nothing.
type Located struct {
	Routes []ranges.Route
	Nodes  []Address // At least the nodes that Routes name.
}

// Append appends l's encoding to b.
func (l Located) Append(b []byte) []byte {
	b = codec.AppendCount(b, len(l.Routes))
	for _, route := range l.Routes {
		b = route.Append(b)
	}
	b = codec.AppendCount(b, len(l.Nodes))
	for _, a := range l.Nodes {
		b = codec.AppendBytes(codec.AppendUint(b, a.Node), a.Addr)
	}
	return b
}

// ReadLocated reads the answer to a Locate.
func ReadLocated(r *codec.Reader) Located {
	var l Located
	routes := r.Count()
	l.Routes = slices.Grow(l.Routes, min(routes, MaxLocateRoutes))
	for ; routes > 0 && r.Err() == nil; routes-- {
		l.Routes = append(l.Routes, ranges.ReadRoute(r))
	}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		l.Nodes = append(l.Nodes, Address{Node: codec.Uint[ranges.NodeID](r), Addr: string(r.Bytes())})
	}
	return l
}
