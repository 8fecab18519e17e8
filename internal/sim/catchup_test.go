package sim

import "testing"

// The log is read on the loop, so on a cold disk every read holds up all ranges.
func TestLearnerCatchesUpFromMemory(t *testing.T) {
	p := plainProfile(4)
	p.log.RetentionBytes = p.log.LimitBytes / 2 // So that reclaiming reads nothing.
	s := newScript(t, p)
	s.run("hold-snapshots\nmove from=n3 to=n4\nuntil snapshot-opened\nfill k kib=30")
	before := s.node(1).files.Reads()
	s.run("pass-snapshots\nuntil move-done")
	const stepsLeft = 3 // The ledger reads back each entry that commits.
	if reads := s.node(1).files.Reads() - before; reads > stepsLeft {
		t.Errorf("the leader read its log %d times", reads)
	}
}
