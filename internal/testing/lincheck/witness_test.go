package lincheck

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestTheGivenOrderPassesNothingIllegal(t *testing.T) {
	rng := rand.New(rand.NewPCG(9, 10))
	passed, illegal := 0, 0
	for range *rounds {
		ops := smallHistory(rng)
		if rng.IntN(4) > 0 {
			ops = slices.DeleteFunc(ops, func(op Op) bool { return op.Outcome == Unknown })
		}
		given := make([]*Op, len(ops))
		for i := range ops {
			given[i] = &ops[i]
		}
		switch legal, follows := plainCheck(ops), followsAsGiven(given, time.Now().Add(time.Minute)); {
		case follows && !legal:
			t.Fatalf("passed %+v", ops)
		case follows:
			passed++
		case !legal:
			illegal++
		}
	}
	t.Log(passed, "passed;", illegal, "illegal")
	if min(passed, illegal) < *rounds/10 {
		t.Error("the histories are one-sided")
	}
}
