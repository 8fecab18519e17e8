package chaos

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/lincheck"
)

func TestAKeyThatExpiresWronglyIsFound(t *testing.T) {
	const s = time.Second
	key := expiring(1, 2, 3)
	read := func(at time.Duration, value string) lincheck.Op {
		return lincheck.Op{Kind: wire.Get, Key: key, Call: at, Return: at + s/100, Outcome: lincheck.Answered, Code: code(value != ""), Got: value}
	}
	put := lincheck.Op{Kind: wire.Put, Key: key, Value: "v", TTL: 2 * s, Return: s / 100, Outcome: lincheck.Answered}
	elected := []election{{at: s, desc: ranges.InitialDescriptor(ranges.FirstRange, 1)}}
	for name, c := range map[string]struct {
		reads           []lincheck.Op
		elections       []election
		illegal, isLate bool
	}{
		"in time":            {reads: []lincheck.Op{read(3*s, "v"), read(4*s, "")}},
		"early":              {reads: []lincheck.Op{read(19*s/10, "")}, illegal: true},
		"back again":         {reads: []lincheck.Op{read(2*s, ""), read(3*s, "v")}, illegal: true},
		"late":               {reads: []lincheck.Op{read(31*s/10, "v")}, isLate: true},
		"under a new leader": {reads: []lincheck.Op{read(2*s, "v"), read(5*s, "v")}, elections: elected},
		"late even for that": {reads: []lincheck.Op{read(2*s, "v"), read(6*s, "v")}, elections: elected, isLate: true},
	} {
		ops := append([]lincheck.Op{put}, c.reads...)
		late, _ := checkExpiry(ops, c.elections)
		if err := lincheck.Check(ops, time.Minute).Err(); (err != nil) != c.illegal || (len(late) > 0) != c.isLate {
			t.Errorf("%s: the checks give %v and %v", name, err, late)
		}
	}
}
