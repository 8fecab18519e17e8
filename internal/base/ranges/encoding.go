package ranges

import "github.com/drover-kv/drover/internal/base/codec"

// Append appends d's encoding to b.
func (d *Descriptor) Append(b []byte) []byte {
	b = codec.AppendUint(b, d.ID)
	b = codec.AppendBytes(b, d.Span.Start)
	b = codec.AppendBytes(b, d.Span.End)
	b = codec.AppendUint(b, d.Generation)
	b = codec.AppendCount(b, len(d.Replicas))
	for _, r := range d.Replicas {
		b = codec.AppendUint(b, r.ID)
		b = codec.AppendUint(b, r.Node)
		b = codec.AppendUint(b, r.Role)
	}
	b = codec.AppendUint(b, d.NextReplica)
	b = codec.AppendUint(b, d.Move.Target)
	b = codec.AppendUint(b, d.Move.Source)
	return codec.AppendUint(b, d.Move.Priority)
}

// ReadDescriptor reads a descriptor, and fails r if it is not a valid one.
func ReadDescriptor(r *codec.Reader) *Descriptor {
	d := &Descriptor{
		ID:         codec.Uint[RangeID](r),
		Span:       Span{Start: string(r.Bytes()), End: string(r.Bytes())},
		Generation: codec.Uint[Generation](r),
	}
	n := r.Count()
	if n > MaxCopies+1 {
		r.Fail()
		return d
	}
	d.Replicas = make([]Replica, n)
	for i := range d.Replicas {
		d.Replicas[i] = Replica{ID: codec.Uint[ReplicaID](r), Node: codec.Uint[NodeID](r), Role: codec.Uint[Role](r)}
	}
	d.NextReplica = codec.Uint[ReplicaID](r)
	d.Move = Move{Target: codec.Uint[ReplicaID](r), Source: codec.Uint[ReplicaID](r), Priority: codec.Uint[Priority](r)}
	if d.Move.Priority > Repair || d.Validate() != nil {
		r.Fail()
	}
	return d
}

// Append appends r's encoding to b.
func (r Route) Append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(r.Desc.Append(b), r.Leader), r.Term)
}

// ReadRoute reads a route.
func ReadRoute(r *codec.Reader) Route {
	return Route{Desc: ReadDescriptor(r), Leader: codec.Uint[NodeID](r), Term: codec.Uint[Term](r)}
}
