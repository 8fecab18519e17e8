package chaos

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/lincheck"
)

func TestTheCheckOfAPipeline(t *testing.T) {
	add := func(delta, sum int64) *lincheck.Op {
		return &lincheck.Op{Kind: wire.Increment, Delta: delta, Number: sum, Outcome: lincheck.Answered}
	}
	unknown := func(delta int64, batch time.Duration) *lincheck.Op {
		return &lincheck.Op{Kind: wire.Increment, Delta: delta, Call: batch, Outcome: lincheck.Unknown, Code: wire.Unknown}
	}
	get := func(value string) *lincheck.Op {
		return &lincheck.Op{Kind: wire.Get, Got: value, Outcome: lincheck.Answered}
	}
	for _, c := range []struct {
		name  string
		sound bool
		final int64
		sent  []*lincheck.Op
	}{
		{"in order, beside another's write", true, 19, []*lincheck.Op{add(1, 1), get("17"), add(2, 19)}},
		{"writes swapped", false, 3, []*lincheck.Op{add(1, 3), add(2, 2)}},
		{"a read misses a write", false, 1, []*lincheck.Op{add(1, 1), get("")}},
		{"a read sees a later write", false, 1, []*lincheck.Op{get("1"), add(1, 1)}},
		{"reads run backwards", false, 16, []*lincheck.Op{get("16"), get("")}},
		{"a prefix applies", true, 1, []*lincheck.Op{unknown(1, 0), unknown(2, 0)}},
		{"a suffix applies", false, 2, []*lincheck.Op{unknown(1, 0), unknown(2, 0)}},
		{"a later batch applies alone", true, 2, []*lincheck.Op{unknown(1, 0), unknown(2, 1)}},
		{"an unknown write overtakes a read", false, 1, []*lincheck.Op{unknown(1, 0), get("")}},
	} {
		if op, fault := checkPipeline(c.sent, c.final); (op == nil) != c.sound {
			t.Errorf("%s: %v %s", c.name, op, fault)
		}
	}
}
