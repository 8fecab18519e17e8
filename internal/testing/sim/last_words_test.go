package sim

import (
	"fmt"
	"testing"
)

// The leader commits a change of members, tells its followers, and in the same turn learns that it cannot read an entry of
// another range. That ends its process before the ledger has looked, which must not take the commit for one that a follower has inferred.
func TestALeaderThatDiesAsItTellsOfACommitHasMadeIt(t *testing.T) {
	judged := 0
	for late := -3 * ms; late < 3*ms; late += 50 * us {
		p := plainProfile(4)
		p.log.CacheBytes, p.turn = 1, ms
		s := newScript(t, p)
		s.run(fmt.Sprintf(`split m
			wait 1s
			hold type=AppResp range=r3
			put x new & quietly
			wait 50ms
			rot-log n1 r3
			hold type=App range=r2
			move from=n3 to=n4
			wait 10ms
			late-reads n1 by=100ms
			pass
			lag type=AppResp range=r2 by=%v
			release
			wait 200ms
			settle`, 99*ms+late))
		judged += s.counts["commit-in-last-words"]
	}
	if judged == 0 {
		t.Error("no leader died in the turn of its commit")
	}
}
