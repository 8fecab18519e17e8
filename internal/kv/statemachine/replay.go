package statemachine

import (
	"fmt"

	"github.com/drover-kv/drover/internal/disk/engine"
)

// Replay applies one entry's command to a state that no replica runs, as a recovery does. It adds the
// changes to b, and returns the ranges that split off. get reads a key as the engine would have it by now.
//
// Nobody is answered, and a step of a move removes nobody. It only counts, since a later split names
// the generation that it applies to.
func (s *State) Replay(data []byte, b *engine.Batch, get func(key, buf []byte) ([]byte, bool, error)) (parts []*State, err error) {
	if len(data) == 0 {
		return nil, nil
	}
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
	case Measured, Checksum:
	default:
		return nil, fmt.Errorf("cannot replay a %T", command)
	}
	return parts, nil
}
