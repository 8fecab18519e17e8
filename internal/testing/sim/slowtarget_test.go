package sim

import "testing"

// As move_to_a_slow_node_ends, with twice the writes, which is a little more than n4's disk takes.
// So the move may be given up, but it must end, and hold up no write.
func TestAManualMoveToANodeThatIsTooSlowEnds(t *testing.T) {
	p := plainProfile(4)
	p.log.LimitBytes = 100_000_000
	s := newScript(t, p)
	s.run("slow n4 by=400ms\nload k kib=64\nmove from=n3 to=n4")
	for seconds := 1; s.run("wait 1s\ncount move-abandoned move-done") == "move-abandoned: 0\nmove-done: 0\n"; seconds++ {
		if seconds == 90 {
			t.Fatal("the move goes on")
		}
	}
	s.run("settle")
}
