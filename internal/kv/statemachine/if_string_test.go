package statemachine

import (
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
)

func TestIfStringChangesNoHeadAndMakesNone(t *testing.T) {
	const head = wire.HeadMark + "\x04"
	for _, c := range []struct {
		op         wire.Op
		old, value string
		refused    bool
	}{
		{wire.Increment, head + strings.Repeat("x", 900), "", true},
		{wire.Append, head, "x", true},
		{wire.Append, head[:9], head[9:], true},
		{wire.Put, head, "x", true},
		{wire.CompareAndSet, head, "x", true},
		{wire.DeleteIfPresent, head, "", true},
		{wire.Increment, "41", "", false},
		{wire.Append, "x", head, false},
	} {
		for _, looksAhead := range []bool{false, true} {
			data := Values{"k": {Bytes: []byte(c.old), Found: true}}
			req := &wire.Request{Op: c.op, Key: []byte("k"), Value: []byte(c.value), Expected: []byte(c.old), ID: wire.WriteID{Session: 1, Seq: 1}, Options: wire.Options{Flags: wire.IfString}}
			var known Values
			if looksAhead {
				known = Values{"k": data["k"]}
			}
			var needs Needs
			entry := encode(0, []*wire.Request{req, req}, known) // The second is a retry.
			needs.Add(entry)
			writes, _ := DecodeWrites(entry)
			var b engine.Batch
			newState().Write(writes, fetchFrom(data, needs), &b, func(r Result) {
				if refused := r.Code == wire.No && r.Number == ^4; refused != c.refused || !refused && r.Code != wire.OK {
					t.Errorf("op %d on %.20q gives %+v", c.op, c.old, r)
				}
			})
			if changed := b.Ops[0].Kind == engine.PutData || b.Ops[0].Kind == engine.DeleteData; changed == c.refused {
				t.Errorf("op %d on %.20q has changed the key: %v", c.op, c.old, changed)
			}
		}
	}
}

func TestAnIncrementWithIfStringIsStillDecided(t *testing.T) {
	req := incr(7, 1)
	req.Options.Flags = wire.IfString
	var needs Needs
	needs.Add(encode(0, []*wire.Request{&req}, Values{"n": {Bytes: []byte("41"), Found: true}}))
	if needs != nil {
		t.Errorf("it needs %v", needs)
	}
}
