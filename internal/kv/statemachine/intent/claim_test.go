package intent

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
)

func TestClaimsGoToTheLowestTurn(t *testing.T) {
	var cs Claims
	rng := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		m := Claim{Turn: wire.Turn(1 + rng.IntN(5)), Keys: []Use{{Key: []byte{byte(rng.IntN(3))}, Changes: rng.IntN(3) == 0}}}
		u, awaited := m.Keys[0], rng.IntN(4) == 0
		switch {
		case rng.IntN(4) == 0:
			cs.End(m.Turn)
		case !cs.MustWait(m, func([]byte) bool { return awaited }):
			cs.Grant(m.Turn, u)
			if !cs.Bars(0, u.Key) || u.Changes && cs.Bars(m.Turn, u.Key) {
				t.Fatalf("after the grant of %v, the key has %v", m, cs.holders[string(u.Key)])
			}
		case m.Turn == 1 && (!awaited || cs.Bars(0, u.Key)):
			t.Fatalf("the lowest turn waits for %v", cs.holders[string(u.Key)])
		}
		for _, holders := range cs.holders {
			for _, h := range holders {
				if h.changes && len(holders) > 1 {
					t.Fatalf("a key has %v", holders)
				}
			}
		}
	}
	for turn := range wire.Turn(6) {
		cs.End(turn)
	}
	if cs.Bytes() != 0 || len(cs.holders) != 0 {
		t.Errorf("%+v is left", cs)
	}
}

func TestAClaimIsDividedByRangeAndBySize(t *testing.T) {
	m := Claim{Turn: 7, Keys: []Use{{Key: []byte("z")}, {Key: []byte("z"), Changes: true}, {Key: []byte("z")}}}
	for i := range 100 {
		m.Keys = append(m.Keys, Use{Key: append(bytes.Repeat([]byte("a"), 1000), byte(i))})
	}
	claims, ends := m.Requests(func(key []byte) string { return map[byte]string{'a': "m"}[key[0]] })
	var all []Use
	for _, req := range claims {
		part, _ := DecodeClaim(req.Value)
		all = append(all, part.Keys...)
	}
	if end, _ := DecodeClaim(ends[0].Value); len(claims) != 3 || len(ends) != 2 || end.Turn != 7 || len(all) != 101 || !all[100].Changes {
		t.Errorf("it has %d parts with %d keys, and %d ends", len(claims), len(all), len(ends))
	}
}
