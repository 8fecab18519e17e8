package e2e

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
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

// waitsForA checks that k is refused, and that the status says why, and what to do.
func (f forgetful) waitsForA() {
	f.t.Helper()
	f.statusSays("its disk is in doubt", "does not vote in r1, r2", "wait for an answer from "+f.a.ID().String(), "`drover trust "+f.b.ID().String()+"`")
	time.Sleep(3 * time.Second)
	if got, err := f.read(f.c); err == nil {
		f.t.Fatalf("k reads as %q", got)
	}
}

// With another voter down, a sound disk cannot be told from an old one. There is no planner meanwhile.
func TestARebootedNodeWaitsForTheMissingVoterUnlessItIsTrusted(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	f.put("k", "new")
	f.Kill()
	check(t, errors.Join(f.b.LoseToken(), f.c.LoseToken()))
	f.startAndAwait(f.b)
	f.b.Kill() // Its new token must not end the doubt.
	check(t, errors.Join(f.b.Start(), f.c.Start()))
	f.waitsForA()
	a, b, c := f.a.ID().String(), f.b.ID().String(), f.c.ID().String()
	if out, err := f.c.Run(testContext(t), "trust", b, "n99"); err == nil || strings.Contains(out, "is trusted") {
		t.Errorf("with a node that does not exist: %v\n%s", err, out)
	}
	out, err := f.c.Run(testContext(t), "trust", b, a, f.c.Listen)
	for _, want := range []string{b + " is trusted", c + " is trusted", `r2 +\["", max\) +` + a, a + " must be running"} {
		if found, _ := regexp.MatchString(want, fmt.Sprint(out, err)); !found || err == nil {
			t.Errorf("the answer lacks %q: %v\n%s", want, err, out)
		}
	}
	f.b.Kill() // The operator's word outlasts this,
	check(t, f.b.Start())
	f.servesNew()
	f.statusEndsItsWarning()
	f.prints(b+" was not in doubt.", "trust", b, "--addr", f.c.Listen)
	f.b.Kill() // but is not kept for the next reboot.
	check(t, errors.Join(f.b.LoseToken(), f.b.Start()))
	f.waitsForA()
}

// If C could answer B without a record of that start, B's earlier disk would later pass beside its token.
func TestAPeerThatCannotSaveAStartDoesNotEndItsDoubt(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	obstacle := filepath.Join(f.a.Dir, "sightings.json.new")
	eventually(t, func() error { return os.Mkdir(obstacle, 0o700) })
	f.b.Kill()
	check(t, errors.Join(f.b.LoseToken(), f.b.Start()))
	f.statusSays("wait for an answer from " + f.a.ID().String())
	check(t, os.Remove(obstacle))
	f.statusEndsItsWarning()
}

// As a rolling reboot does, it stops each node as soon as the one before is ready.
func TestANodeIsReadyOnlyOnceItVotes(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	f.put("k", "new")
	f.b.Kill()
	check(t, errors.Join(f.b.LoseToken(), f.b.Start(), f.b.WaitReady(testContext(t))))
	f.a.Kill()
	f.servesNew()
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

// startOldB starts C, and B from a copy that lacks k=new, for which the operator vouches.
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
	f.startAndAwait(f.b)
	f.startAndAwait(f.c)
	f.run("trust", f.b.ID().String(), "--addr", f.c.Listen)
}

func TestAForkIsKeptAndReported(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	f.fork(func() {
		for i := range 5 {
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
	check(t, errors.Join(os.Remove(filepath.Join(f.a.Dir, "lost-writes.json")), os.RemoveAll(filepath.Join(f.b.Dir, "lost-writes.json"))))
	f.statusEndsItsWarning()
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

// A's log does not say that k has committed, so the logs need not conflict. But A has seen B get further.
func TestTrustInAnOldDiskIsReportedWithoutAConflict(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	f.fork(func() {})
	check(t, f.a.Start())
	f.statusSays(`CONFIRMED WRITES MAY BE LOST in ["", max)`, filepath.Join(f.b.Dir, "lost-writes.json"))
}

// A never meets the disk that it has seen get further. C, which has, restarts meanwhile.
func TestTrustInAnOldDiskIsReportedOnceThatIsGone(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	f.fork(func() {})
	f.Kill()
	check(t, errors.Join(f.c.Start(), f.a.Start()))
	f.statusSays(`CONFIRMED WRITES MAY BE LOST in ["", max)`, filepath.Join(f.a.Dir, "lost-writes.json"))
	eventually(t, func() error { // The system range's logs sometimes conflict too, which raises the same warning.
		if log, _ := os.ReadFile(f.a.LogFile); !strings.Contains(string(log), "was trusted, but") {
			return fmt.Errorf("%v has not judged the trusted disk", f.a)
		}
		return nil
	})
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
	f.statusSays("its disk is in doubt", "`drover trust n1`")
	eventually(t, func() error {
		if log, _ := os.ReadFile(f.b.LogFile); !strings.Contains(string(log), "no other node to vouch for it") {
			return fmt.Errorf("%v has not failed /readyz", f.b)
		}
		return nil
	})
	f.run("trust", "n1")
	f.servesNew()
	f.statusEndsItsWarning()
}

// It has nobody to ask, so it is excused. But its token still catches contents that are put back in place.
func TestAClusterOfOneServesAfterAReboot(t *testing.T) {
	needsCores(t, 2)
	putBackAClusterOfOne(t, func(forgetful) {})
}

// A node that starts sweeps the machine's tokens, and meets this one's identity as cp has just emptied it.
func TestAClusterOfOneKeepsItsTokenWhileItIsPutBack(t *testing.T) {
	needsCores(t, 2)
	putBackAClusterOfOne(t, func(f forgetful) {
		check(t, os.Truncate(filepath.Join(f.b.Dir, "identity.json"), 0))
		tokens, err := identity.OpenTokenDir(f.b.TokenDir())
		check(t, err)
		defer tokens.Close()
		tokens.Sweep()
	})
}

// Its tokens lie apart, since the nodes of earlier releases that other tests run would sweep them.
func putBackAClusterOfOne(t *testing.T, meanwhile func(forgetful)) {
	c := start(t, localcluster.Options{Nodes: 1, Flags: onAnotherMachine(t, nil)})
	f := forgetful{cluster: c, b: c.Node(0), c: c.Node(0), db: c.dial(c.Node(0))}
	f.put("k", "new")
	f.Kill()
	backup := t.TempDir()
	f.shell("cp", "-a", f.b.Dir+"/.", backup)
	check(t, errors.Join(os.Remove(filepath.Join(backup, "LOCK")), f.b.LoseToken(), f.b.Start()))
	f.servesNew()
	f.Kill()
	segments, _ := filepath.Glob(f.b.Dir + "/store/log/*.seg")
	for _, path := range segments { // One that was begun since would make a damaged log of an old one.
		if _, err := os.Stat(filepath.Join(backup, "store/log", filepath.Base(path))); err != nil {
			t.Log("the copy lacks", path)
			check(t, os.Remove(path))
		}
	}
	meanwhile(f)
	f.shell("cp", "-r", backup+"/.", f.b.Dir)
	f.startAndAwait(f.b)
	f.statusSays("its disk is in doubt")
}

// An old copy is laid over the directory, so the segments that the log has begun since stay beside it.
func TestAClusterOfOneServesNothingOldBesideNewerSegments(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1})
	f := forgetful{cluster: c, b: c.Node(0), c: c.Node(0), db: c.dial(c.Node(0))}
	f.put("k", "old")
	f.Kill()
	backup := t.TempDir()
	f.shell("cp", "-a", f.b.Dir+"/.", backup)
	check(t, errors.Join(os.Remove(filepath.Join(backup, "LOCK")), f.b.LoseToken()))
	f.startNodes(f.b)
	f.put("k", "new")
	eventually(t, func() error {
		f.putRandom(4, 1<<20)
		segments, _ := filepath.Glob(f.b.Dir + "/store/log/*.seg")
		for _, path := range segments {
			if _, err := os.Stat(filepath.Join(backup, "store/log", filepath.Base(path))); err != nil {
				return nil
			}
		}
		return errors.New("the log has begun no segment")
	})
	f.Kill()
	f.shell("cp", "-r", backup+"/.", f.b.Dir)
	f.startAndAwait(f.b)
	f.neverStale("beside newer segments")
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
	f.statusSays("its disk is in doubt", "`drover trust n1`")
	f.run("trust", "n1")
	if id := split("t"); id == original {
		t.Errorf("the copy has given out %v again", id)
	}
}
