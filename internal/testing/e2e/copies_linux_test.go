package e2e

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// statusSays waits until the status has each of the texts, and returns it.
func (f forgetful) statusSays(texts ...string) (out string) {
	f.t.Helper()
	eventually(f.t, func() (err error) {
		out, err = f.Run(testContext(f.t), "status", "--addr", f.c.Listen)
		for _, text := range texts {
			if err == nil && !strings.Contains(out, text) {
				err = fmt.Errorf("the status lacks %q:\n%s", text, out)
			}
		}
		return err
	})
	return out
}

func (f forgetful) statusEndsItsWarning() {
	f.t.Helper()
	eventually(f.t, func() error {
		if out := f.statusSays(); strings.Contains(out, "Warning") {
			return fmt.Errorf("the status still warns:\n%s", out)
		}
		return nil
	})
}

// With another voter down, a sound copy cannot be told from an old one.
func TestACopyWaitsForTheMissingVoterUnlessItIsTrusted(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	f.put("k", "new")
	f.Kill()
	f.copyB()()
	trust := filepath.Join(f.b.Dir, "trust-copy")
	check(t, os.WriteFile(trust, nil, 0o600)) // As if it had been in the copy, when it must not count.
	check(t, f.b.Start())
	check(t, f.c.Start())
	f.statusSays("its directory is a copy", trust)
	time.Sleep(6 * time.Second)
	if got, err := f.read(f.c); err == nil {
		t.Fatalf("k reads as %q", got)
	}
	check(t, os.WriteFile(trust, nil, 0o600))
	f.servesNew()
	f.statusEndsItsWarning()
}

// The leader is paused when the copy is made. It wakes to find B as it left it, and does not know of its successor.
func TestACopyDoesNotFollowADeposedLeader(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	f.a, f.c = f.c, f.a
	f.c.Pause()
	restore := f.copyB()
	f.db = f.dial(f.a)
	f.put("k", "new")
	f.a.Kill()
	f.b.Kill()
	restore()
	f.startAndAwait(f.b)
	f.c.Resume()
	f.neverStale("without A")
	f.survives()
}

// unseal makes B's directory what a copy of its blocks would be to it, and needs no root.
func (f forgetful) unseal() {
	dir, err := identity.Open(f.b.Dir)
	check(f.t, err)
	check(f.t, dir.Update(func(id *identity.Identity) {
		id.Seal = dir.ReadSeal(filepath.Join(f.b.Dir, "store", "log", raftlog.MarkName))
	}))
	check(f.t, dir.Close())
}

// D has joined since the copy, and is the only other node that is up.
func TestAWitnessTellsAStoreThatDoesNotKnowIt(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{Peak: 4})
	f.c.Kill()
	restore := f.copyB()
	added, err := f.Add(testContext(t), 1)
	check(t, err)
	f.run("moves", "resume")
	f.run("drain", f.c.ID().String())
	f.awaitVoter("k", added[0].ID())
	check(t, f.b.Stop(testContext(t)))
	f.startNodes(f.b)
	check(t, f.dial(added[0]).Put(testContext(t), []byte("k"), []byte("new")))
	f.sound() // D has seen B's second boot.
	f.a.Kill()
	f.b.Kill()
	restore()
	f.unseal()
	old := f.b.ID()
	added[0].Advertise = f.a.Listen // This keeps D out of B's --join.
	check(t, f.b.Start())
	eventually(t, func() error {
		if f.b.ID() == old {
			return fmt.Errorf("%v is still store %v", f.b, old)
		}
		return nil
	})
}

func TestANodeThatCannotSaveItsSightingsSaysSo(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	obstacle := filepath.Join(f.a.Dir, "sightings.json.new")
	eventually(t, func() error { return os.Mkdir(obstacle, 0o700) })
	f.put("k", "new")
	f.statusSays("cannot save sightings.json")
	check(t, os.Remove(obstacle))
	f.statusEndsItsWarning()
}

// fork has B and C serve without k=new.
func (f forgetful) fork(afterWrite func()) {
	f.startOldB(afterWrite)
	eventually(f.t, func() error { _, err := f.read(f.c); return err })
}

// startOldB starts C, and B as from a copy of its blocks that lacks k=new.
func (f forgetful) startOldB(afterWrite func()) {
	f.c.Kill()
	restore := f.copyB()
	time.Sleep(2 * time.Second) // B finishes the sync that the copy may have caught.
	mark, err := os.ReadFile(filepath.Join(f.b.Dir, "store", "log", raftlog.MarkName))
	check(f.t, err)
	f.put("k", "new")
	afterWrite()
	eventually(f.t, func() error {
		var saved struct {
			Body struct{ Seen identity.Sightings }
		}
		text, _ := os.ReadFile(filepath.Join(f.a.Dir, "sightings.json"))
		if json.Unmarshal(text, &saved) != nil || saved.Body.Seen[f.b.ID()].Synced <= binary.LittleEndian.Uint64(mark[24:]) {
			return fmt.Errorf("the witness has not saved B's progress: %s", text)
		}
		return nil
	})
	f.Kill()
	restore()
	f.unseal()
	check(f.t, f.b.Start())
	check(f.t, f.c.Start())
}

func TestAForkIsKeptAndReported(t *testing.T) {
	needsCores(t, 2)
	for name, laterWrites := range map[string]int{"the witness has not recorded the commit": 0, "it has": 5} {
		t.Run(name, func(t *testing.T) {
			f := startForgetful(t, localcluster.Options{})
			f.fork(func() {
				for i := range laterWrites {
					f.put(key(i), "tells the logs that k has committed")
				}
			})
			check(t, f.dial(f.c).Put(testContext(t), []byte("j"), []byte("written without A")))
			check(t, f.a.Start())
			f.statusSays(`CONFIRMED WRITES MAY BE LOST in ["", max)`, "drover recover")
			eventually(t, func() error { // It does what the warning says.
				_, err := f.Run(testContext(t), "wait", "--timeout", "5s")
				if err != nil {
					out, recoverErr := f.Run(testContext(t), "recover", "--yes")
					t.Log(out, recoverErr)
				}
				return err
			})
			f.sound()
			f.statusSays("CONFIRMED WRITES MAY BE LOST")
			f.shell("grep", "-rqaP", `k\x03new`, filepath.Join(f.a.Dir, "set-aside-1", "log"))
			if j, _ := f.Run(testContext(t), "get", "j"); !strings.Contains(j, "without A") {
				f.prints("new", "get", "k") // One history or the other goes on.
			}
			check(t, os.Remove(filepath.Join(f.a.Dir, "lost-writes.json")))
			f.statusEndsItsWarning()
		})
	}
}

// The copy's witness is lost for good, and the operator turns to `drover recover` before reading the status.
func TestRecoverBesideACopyEndsInACluster(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	f.put("k", "new")
	lost := f.a.ID()
	f.Kill()
	f.copyB()()
	f.startAndAwait(f.b)
	f.startAndAwait(f.c)
	f.run("recover", "--yes", lostFlag(lost))
	f.servesNew()
	f.statusEndsItsWarning()
}

// B was copied before it had any replica, so it has none to doubt. C cannot save what it sees of B, and sends it k=old.
func TestACopyDoubtsAReplicaThatItGainedLater(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{Peak: 4})
	added, err := f.Add(testContext(t), 1)
	check(t, err)
	gone := f.b
	f.b = added[0]
	f.sound()
	eventually(t, func() error { return os.Mkdir(filepath.Join(f.c.Dir, "sightings.json.new"), 0o700) })
	restore := f.copyB()
	f.run("moves", "resume")
	f.run("drain", gone.ID().String(), "--wait")
	f.sound()
	time.Sleep(2 * time.Second) // C's data has the move.
	f.c.Kill()
	f.put("k", "new")
	f.Kill()
	restore()
	f.startAndAwait(f.b)
	time.Sleep(time.Second)
	check(t, f.c.Start())
	f.neverStale("without A")
}

// Logs can differ without a conflict, if both sides had an election in one term. So A must not wait for one. Here the copy
// usually stops before it has voted, which A cannot know.
func TestAForkIsReportedWithoutAConflict(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	old := f.b.ID()
	f.startOldB(func() {})
	eventually(t, func() error {
		var saved struct {
			Body struct{ Seen identity.Sightings }
		}
		text, _ := os.ReadFile(filepath.Join(f.c.Dir, "sightings.json"))
		if json.Unmarshal(text, &saved) != nil || saved.Body.Seen[old].Boot < 2 {
			return fmt.Errorf("C has not seen the copy: %s", text)
		}
		return nil
	})
	f.b.Kill()
	check(t, f.a.Start())
	f.statusSays(`CONFIRMED WRITES MAY BE LOST in ["", max)`)
}

// The copy is from when B was the whole cluster, so it has nobody to ask.
func TestACopyOfAClusterOfOneDoesNotServeOnceThatHasGrown(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1, Peak: 3})
	f := forgetful{cluster: c, b: c.Node(0), c: c.Node(0), db: c.dial(c.Node(0))}
	f.put("k", "old")
	restore := f.copyB()
	_, err := f.Add(testContext(t), 2)
	check(t, err)
	f.sound()
	f.put("k", "new")
	f.Kill()
	restore()
	f.startAndAwait(f.b)
	f.neverStale("without the others")
}

func TestAMovedClusterOfOneServesOnceItIsTrusted(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1})
	f := forgetful{cluster: c, b: c.Node(0), c: c.Node(0), db: c.dial(c.Node(0))}
	f.put("k", "new")
	f.Kill()
	f.shell("cp", "-a", f.b.Dir, f.b.Dir+"-moved")
	f.b.Dir += "-moved"
	f.startAndAwait(f.b)
	trust := filepath.Join(f.b.Dir, "trust-copy")
	f.statusSays("its directory is a copy", trust)
	eventually(t, func() error {
		if log, _ := os.ReadFile(f.b.LogFile); !strings.Contains(string(log), "no other node to vouch for it") {
			return fmt.Errorf("%v has not failed /readyz", f.b)
		}
		return nil
	})
	check(t, os.WriteFile(trust, nil, 0o600))
	f.servesNew()
	f.statusEndsItsWarning()
}

// A range that the original has made may live on elsewhere, so the copy must not give its ID to another.
func TestACopyDoesNotReuseTheRangeIDsOfItsOriginal(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1})
	f := forgetful{cluster: c, b: c.Node(0), c: c.Node(0), db: c.dial(c.Node(0))}
	split := func(key api.Key) (id ranges.RangeID) {
		eventually(t, func() error {
			if _, err := c.Admin().Split(testContext(t), []api.Key{key}); err != nil {
				return err
			}
			found, err := c.Admin().Ranges(testContext(t), api.RangeQuery{Key: &key})
			if err != nil || len(found) != 1 || found[0].Start != key {
				return fmt.Errorf("%q is in %+v: %v", key, found, err)
			}
			id = found[0].ID
			return nil
		})
		return id
	}
	f.put("k", "old")
	f.Kill()
	f.shell("cp", "-a", f.b.Dir, f.b.Dir+"-copy")
	f.startAndAwait(f.b)
	original := split("g")
	f.Kill()
	f.b.Dir += "-copy"
	f.startAndAwait(f.b)
	trust := filepath.Join(f.b.Dir, "trust-copy")
	f.statusSays("its directory is a copy", trust)
	check(t, os.WriteFile(trust, nil, 0o600))
	if id := split("t"); id == original {
		t.Errorf("the copy has given out %v again", id)
	}
}
