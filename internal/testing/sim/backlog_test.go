package sim

import (
	"fmt"
	"testing"
)

// As new_leader_lets_a_voter_skip_its_backlog, over a link of half the speed. In about one draw of seven,
// the write waits behind copies of the new leader's first append.
func TestANewLeaderLetsAVoterOnASlowLinkSkipInTime(t *testing.T) {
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

// A hundred ranges have each missed less than is sent at once, and together 20 s of the link.
func TestManyShortBacklogsOnOneLinkHoldUpNoWriteForLong(t *testing.T) {
	for _, lost := range []string{"n1", "n2"} { // Their leader, or the other follower.
		t.Run(lost, func(t *testing.T) {
			p := plainProfile(3)
			p.log.LimitBytes, p.leastCredit = 64_000_000, 64<<10
			s := newScript(t, p)
			var starts, missed, puts, want string
			for i := range 100 {
				key := fmt.Sprintf("k%02d", i)
				starts, missed = starts+" "+key, missed+"put "+key+" v kib=50 quietly\n"
				puts, want = puts+"put "+key+" after && in-place\n", want+"put "+key+": ok\n"
			}
			s.run("split" + starts + "\nwait 2s\nkill n3\n" + missed + "throttle n3 kib=250\nhold-snapshots\nkill n1\nstart n1\nwait 3s")
			for i := range 100 {
				s.run(fmt.Sprintf("lead %v n1", s.ledger.owner(fmt.Appendf(nil, "k%02d", i)).id))
			}
			s.expectOutput("start n3\nwait 500ms\nkill "+lost+"\n"+puts+"wait 6s", want)
		})
	}
}

// n3 has only a log, which takes twice what the log's limit would allow before its snapshot comes.
func TestWritesGoOnUntilASlowCopyEnds(t *testing.T) {
	s := scriptWithABareLog(t)
	for range 40 {
		s.expectOutput("put k v kib=1000\nwait 100ms", "put k: ok\n")
	}
	s.expectOutput("pass-snapshots\nuntil snapshot-installed n3\nwait 5s\nreplica n3 lags", "n3 lags: false\n")
}

// The snapshot would find no room if that log went on growing.
func TestABareLogLeavesRoomForItsCopy(t *testing.T) {
	s := scriptWithABareLog(t)
	s.run("leave-room n3 kib=20000\nnearly-fill n3")
	taken := 0
	for taken < 40 && s.run("put k v kib=1000\nwait 500ms") == "put k: ok\n" {
		taken++
	}
	if taken < 16 || taken > 18 {
		t.Errorf("it took %d MB", taken)
	}
	s.expectOutput("pass-snapshots\nuntil snapshot-installed n3\nwait 5s\nput k after", "put k: ok\n")
}

func scriptWithABareLog(t *testing.T) *script {
	s := newScript(t, plainProfile(3))
	s.run("kill n3\nfill k kib=400\nhold-snapshots\nstart n3\nwait 1s\nkill n2\nuntil skipped")
	return s
}
