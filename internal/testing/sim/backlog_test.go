package sim

import (
	"testing"

	"github.com/drover-kv/drover/internal/testing/knownbug"
)

// As new_leader_lets_a_voter_skip_its_backlog, over a link of half the speed. In about one draw of seven,
// the write waits behind copies of the new leader's first append.
func TestANewLeaderLetsAVoterOnASlowLinkSkipInTime(t *testing.T) {
	if knownbug.Expect(t, "majority-waits-for-a-backlog", `got:\s+put k: (refused|unknown)\s+skipped: 1`) {
		return
	}
	defer func(first uint64) { *scriptDraw = first }(*scriptDraw)
	for range 20 {
		p := plainProfile(3)
		p.log.LimitBytes, p.leastCredit = 16_000_000, 8192
		s := newScript(t, p)
		s.run("kill n3\nfill k kib=3000\nthrottle n3 kib=250\nhold-snapshots\nstart n3\nwait 500ms\nkill n1")
		s.expectOutput("put k after\ncount skipped", "put k: ok\nskipped: 1\n")
		s.expectOutput("get k", "get k: ok after\n")
		*scriptDraw++
	}
}
