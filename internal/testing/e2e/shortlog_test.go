package e2e

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// A follower comes back with a log that lacks the last entry that it acknowledged, and no heartbeat
// had reported that entry yet. Its leader then tells it that the entry has committed. It must
// not crash on that: it must either catch up, or retire its store and rejoin as a new one.
func TestAFollowerWithAShortenedLogDoesNotCrashAtEveryStart(t *testing.T) {
	needsCores(t, 2)
	const value = "the last write before the power fails"
	// Each case is called before the write, and returns what to do once the follower is down.
	for name, prepare := range map[string]func(*testing.T, *localcluster.Node) func(){
		"rot in the last batch, and a power cut": func(t *testing.T, n *localcluster.Node) func() {
			mark, err := os.ReadFile(n.Dir + "/store/log/MARK")
			check(t, err)
			return func() {
				check(t, os.WriteFile(n.Dir+"/store/log/MARK", mark, 0o600)) // As a disk whose cache loses a write would.
				path, offset := findInLog(t, n, value)
				invertByte(t, path, offset)
			}
		},
		"a very recent copy of the disk": func(t *testing.T, n *localcluster.Node) func() {
			freeze(t, n)
			defer n.Resume()
			return backUp(t, n.Dir)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, localcluster.Options{})
			c.run("put", "k", "first")
			c.wait("--even")
			leader := c.leaderOf("k")
			n, db := c.others(leader)[0], c.dial(leader)
			check(t, db.Put(testContext(t), []byte("k"), []byte("second")))
			time.Sleep(2 * time.Second)

			spoil := prepare(t, n)
			time.Sleep(20 * time.Millisecond)
			check(t, db.Put(testContext(t), []byte("k"), []byte(value)))
			time.Sleep(10 * time.Millisecond) // Its acknowledgement reaches the leader.
			n.Kill()
			spoil()

			var crashes []error
			for range 5 { // As a supervisor would.
				check(t, n.Start())
				select {
				case <-n.Exited():
					crashes = append(crashes, n.Crashed())
					continue
				case <-time.After(8 * time.Second):
				}
				break
			}
			if len(crashes) > 0 {
				t.Fatalf("the follower crashed at %d of its starts:\n%v", len(crashes), errors.Join(crashes...))
			}
			c.sound()
			c.prints(value, "get", "k")
		})
	}
}
