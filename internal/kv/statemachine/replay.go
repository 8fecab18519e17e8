package statemachine

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/drover-kv/drover/internal/disk/engine"
)

// CommandIn returns the command in the data of one of Raft's entries.
func CommandIn(kind raftpb.EntryType, data []byte) ([]byte, error) {
	if kind != raftpb.EntryConfChangeV2 {
		return data, nil
	}
	var cc raftpb.ConfChangeV2
	err := proto.Unmarshal(data, &cc)
	return cc.Context, err
}

// Replay applies one entry's command to a state that no replica runs, as a recovery does. It adds the
// changes to b, and returns the ranges that split off. get reads a key as the engine would have it by now.
//
// Nobody is answered, and a step of a move removes nobody. It only counts, since a later split names
// the generation that it applies to.
func (s *State) Replay(data []byte, b *engine.Batch, get func(key, buf []byte) ([]byte, bool, error)) (parts []*State, err error) {
	if len(data) == 0 {
		return nil, nil
	}
	s.DeletesAtOnce = true // No replica would delete the rest.
	if writes, ok := DecodeWrites(data); ok {
		var needs Needs
		needs.Add(data)
		values, err := needs.Fetch(get)
		if err == nil {
			s.Write(writes, values, b, func(Result) {})
		}
		return nil, err
	}
	command, err := Decode(data)
	if err != nil {
		return nil, err
	}
	switch c := command.(type) {
	case Split:
		parts = s.Split(c, b)
	case MoveStep:
		s.SetDescriptor(c.Desc, b)
	case Marker:
		s.SetMarker(c, b)
	case Swept:
		s.Sweep(c, b)
	case Measured:
		s.Measured(c)
	case Keep, Freeze, Renew, Merge, End: // The merged range is not made. Its keys are as the two old ones have them.
		s.Reshape(c, b)
	case Checksum, Origin, Seal, Baseline: // A range that is rebuilt has an Origin of its own.
	default:
		return nil, fmt.Errorf("cannot replay a %T", command)
	}
	return parts, nil
}
