package ranges

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/codec"
)

// A Recovery numbers the runs of `drover recover`, from 1. Zero is the time before the first.
//
// A recovery replaces ranges that can no longer commit by new ones. Nobody knows how far the lost
// stores had counted, so the new ranges start at a generation that no older range can reach.
type Recovery uint32

const (
	replicaShift = 20

	// LastRecovery is the last for which there are replica IDs.
	LastRecovery Recovery = 1<<(32-replicaShift) - 1
)

// FirstSystemReplica returns the ID of the first replica of the system range, once r has rebuilt
// it. The system range is the only one that keeps its range ID, so its new replica IDs must differ from all earlier ones.
func (r Recovery) FirstSystemReplica() ReplicaID { return ReplicaID(r) << replicaShift }

// SystemRecovery returns the recovery that last rebuilt the system range before it had this replica.
func (id ReplicaID) SystemRecovery() Recovery { return Recovery(id >> replicaShift) }

// FirstGeneration returns the generation at which the ranges that r rebuilds start: the system range, and in a cluster from before 0.3.0 all. See Era.
func (r Recovery) FirstGeneration() Generation { return Era(r).First() }

// A Bar says which stores a recovery has shut out for ever. It lists the others, because a store
// that no survivor has heard of must be shut out too. The zero Bar bars none.
type Bar struct {
	Recovery  Recovery `json:"recovery"`
	Survivors []NodeID `json:"survivors"`
	Below     NodeID   `json:"below"` // Stores from this ID on joined after the recovery.

	// Lost lists the barred stores that the recovery knew of. It is only for the record: the other fields decide who is barred.
	Lost []NodeID `json:"lost,omitempty"`
}

// Bars reports whether a store is shut out.
func (b Bar) Bars(id NodeID) bool { return id < b.Below && !slices.Contains(b.Survivors, id) }

// A Fence names the keys that one recovery found dead. No older replica that begins among them
// ever runs again.
type Fence struct {
	Recovery Recovery
	System   bool // The system range is dead too.
	Spans    Spans

	// Ranges are the dead user ranges, in order. A log whose data is lost has no span to be known by.
	Ranges []RangeID
}

// Empty reports whether f fences nothing.
func (f Fence) Empty() bool { return !f.System && len(f.Spans) == 0 && len(f.Ranges) == 0 }

// Fences are all the fences that one store has been given, the oldest first. They only ever grow, and are immutable once shared.
type Fences []Fence

// Cover reports whether a fence covers the range that d describes, which must then never run again.
func (fences Fences) Cover(d *Descriptor) bool {
	return slices.ContainsFunc(fences, func(f Fence) bool {
		if d.Generation.Recovery() >= f.Recovery {
			return false
		} else if d.ID == SystemRange {
			return f.System
		}
		return f.Spans.Contains(d.Span.Start)
	})
}

// Lists reports whether a fence names a user range as dead.
func (fences Fences) Lists(id RangeID) bool {
	return slices.ContainsFunc(fences, func(f Fence) bool {
		_, found := slices.BinarySearch(f.Ranges, id)
		return found
	})
}

// Append appends the encoding of fences to b, which is nothing if there are none.
func (fences Fences) Append(b []byte) []byte {
	for _, f := range fences {
		b = codec.AppendCount(codec.AppendBool(codec.AppendUint(b, f.Recovery), f.System), len(f.Spans))
		for _, s := range f.Spans {
			b = codec.AppendBytes(codec.AppendBytes(b, s.Start), s.End)
		}
		b = codec.AppendCount(b, len(f.Ranges))
		for _, id := range f.Ranges {
			b = codec.AppendUint(b, id)
		}
	}
	return b
}

// DecodeFences reads what Append wrote.
func DecodeFences(b []byte) (fences Fences, err error) {
	r := codec.NewReader(b)
	for r.More() {
		f := Fence{Recovery: codec.Uint[Recovery](r), System: r.Bool()}
		for range r.Count() {
			f.Spans = append(f.Spans, Span{Start: string(r.Bytes()), End: string(r.Bytes())})
		}
		for range r.Count() {
			f.Ranges = append(f.Ranges, codec.Uint[RangeID](r))
		}
		fences = append(fences, f)
	}
	return fences, r.Close()
}
