package statemachine

import (
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
)

// Version 0.1.0 proposes a split with no guess before it.
func TestASplitByTheFirstVersionDoesNotForgetWrites(t *testing.T) {
	s := New(1, ranges.InitialDescriptor(ranges.FirstRange, 1))
	s.Size.note([]byte("lock"), Value{Found: true})
	s.Size.note([]byte("lock"), Value{})
	s.Measured(Measured{Mark: s.Size.Mark()})
	for key := range byte(200) {
		s.Size.note([]byte{key}, Value{Found: true})
	}
	if !s.Size.Stale() {
		t.Fatal("the writes made no scan due")
	}
	parts := s.Split(Split{Generation: s.Desc.Generation, FirstID: ranges.FirstRange + 1, Keys: []string{"m"}}, &engine.Batch{})
	if len(parts) != 1 {
		t.Fatalf("the split made %d new ranges", len(parts))
	}
	for _, part := range append(parts, s) {
		if part.Size.Bytes() == 0 && !part.Size.Stale() && !part.Size.NeverMeasured() {
			t.Errorf("%v is taken to be empty, and is due no scan", part.Desc.ID)
		}
	}
}
