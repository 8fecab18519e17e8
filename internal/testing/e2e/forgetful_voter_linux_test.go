package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// In each test here A and B acknowledge k=new, which C lacks. B then forgets it.

// A forgetful is a cluster of three in which A leads the range of k, and all hold k=old.
type forgetful struct {
	cluster
	a, b, c *localcluster.Node
	db      *client.Client // Dialed to A.
}

func startForgetful(t *testing.T, opts localcluster.Options) forgetful {
	cl := start(t, opts)
	cl.pauseMoves()
	cl.run("put", "k", "old")
	cl.sound()
	a := cl.leaderOf("k")
	rest := cl.others(a)
	return forgetful{cl, a, rest[0], rest[1], cl.dial(a)}
}

func (f forgetful) put(key, value string) {
	f.t.Helper()
	check(f.t, f.db.Put(testContext(f.t), []byte(key), []byte(value)))
}

func (f forgetful) shell(name string, args ...string) string {
	f.t.Helper()
	out, err := exec.Command(name, args...).CombinedOutput()
	if err != nil {
		f.t.Fatalf("%s %v: %v: %s", name, args, err, out)
	}
	return strings.TrimSpace(string(out))
}

// copyB takes a copy of B's directory with cp -a, while B is paused if it runs. Its machine reboots before that is put back.
func (f forgetful) copyB() (restore func()) {
	backup := filepath.Join(f.t.TempDir(), "copy")
	freeze(f.t, f.b)
	f.shell("cp", "-a", f.b.Dir, backup)
	f.b.Resume()
	return func() {
		check(f.t, f.b.LoseToken())
		check(f.t, os.RemoveAll(f.b.Dir))
		f.shell("cp", "-a", backup, f.b.Dir)
	}
}

// startAndAwait starts n, and waits until it has started its store or given it up.
func (f forgetful) startAndAwait(n *localcluster.Node) {
	f.t.Helper()
	count := func() int {
		log, _ := os.ReadFile(n.LogFile)
		return strings.Count(string(log), "msg=serving") + strings.Count(string(log), "retiring this store")
	}
	before := count()
	check(f.t, n.Start())
	eventually(f.t, func() error {
		if count() == before {
			return fmt.Errorf("%v has not started: %v", n, n.Crashed())
		}
		return nil
	})
}

func (f forgetful) read(via *localcluster.Node) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*time.Second)
	defer cancel()
	db, err := client.Dial(ctx, []string{via.Listen})
	if err != nil {
		return "", err
	}
	defer db.Close()
	got, _, err := db.Get(ctx, []byte("k"))
	return string(got), err
}

// neverStale reads k for 12 s. A refusal is right, and so is the new value.
func (f forgetful) neverStale(when string) {
	f.t.Helper()
	for began := time.Now(); time.Since(began) < 12*time.Second; time.Sleep(100 * time.Millisecond) {
		if got, err := f.read(f.c); err == nil && got != "new" {
			f.t.Errorf("STALE: %s, k reads as %q after %v", when, got, time.Since(began).Round(100*time.Millisecond))
			return
		}
	}
}

// survives starts A, and checks that the write is there and that the cluster heals.
func (f forgetful) survives() {
	f.t.Helper()
	if !f.a.Running() {
		check(f.t, f.a.Start())
	}
	time.Sleep(10 * time.Second)
	var got string
	eventually(f.t, func() (err error) {
		got, err = f.read(f.c)
		if err != nil {
			return fmt.Errorf("DOWN: with A back: %w", err)
		}
		return nil
	})
	if got != "new" {
		f.t.Errorf("LOST: with A back, k reads as %q", got)
	}
	if out, err := f.Run(testContext(f.t), "wait", "--timeout", "30s"); err != nil {
		f.t.Errorf("NOT HEALED: %v\n%s", err, out)
	} else if out, err := f.Run(testContext(f.t), "verify"); err != nil {
		f.t.Errorf("DIVERGED: %v\n%s\n%s", err, out, f.run("status"))
	}
}

// vouchedForAndLeft has A, which is up, answer the old B's question. Then A stops, and C starts.
func (f forgetful) vouchedForAndLeft() {
	f.t.Helper()
	f.startAndAwait(f.b)
	f.a.Kill()
	check(f.t, f.c.Start())
	f.neverStale("without A")
	f.survives()
}

// Only A has seen B since the copy, and A is down.
func TestForgetfulVoterWithItsWitnessDown(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	f.c.Kill()
	restore := f.copyB()
	f.put("k", "new")
	time.Sleep(2 * time.Second) // A hears of B's progress, and saves that.
	f.Kill()
	restore()
	check(t, f.b.Start())
	check(t, f.c.Start())
	f.neverStale("without A")
	f.survives()
}

// The same, with the copy put back over the files that are there.
func TestForgetfulVoterRestoredInPlace(t *testing.T) {
	needsCores(t, 2)
	for _, tool := range []string{"cp -a", "cp -r", "rsync -a --delete", "rsync -a --delete --inplace", "rsync -r --inplace"} {
		t.Run(tool, func(t *testing.T) {
			words := strings.Fields(tool)
			if _, err := exec.LookPath(words[0]); err != nil {
				t.Skip(err)
			}
			f := startForgetful(t, localcluster.Options{})
			f.c.Kill()
			backup := t.TempDir()
			freeze(f.t, f.b)
			f.shell("cp", "-a", f.b.Dir+"/.", backup)
			f.b.Resume()
			time.Sleep(time.Second) // rsync compares times to the second.
			f.put("k", "new")
			time.Sleep(2 * time.Second)
			f.Kill()
			check(t, f.b.LoseToken())
			f.shell(words[0], append(words[1:], backup+"/.", f.b.Dir)...)
			check(t, f.b.Start())
			check(t, f.c.Start())
			f.neverStale("without A")
		})
	}
}

// The same, but A has recorded that the write committed. When it returns, its log and C's cannot be reconciled.
func TestForgetfulVoterSplitsTheHistory(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	f.c.Kill()
	restore := f.copyB()
	f.put("k", "new")
	for i := range 5 {
		f.put(key(i), "tells the logs that k has committed")
	}
	time.Sleep(2 * time.Second)
	f.Kill()
	restore()
	check(t, f.b.Start())
	check(t, f.c.Start())
	f.neverStale("without A")
	if db := f.dial(f.c); t.Failed() {
		for i := range 20 {
			check(t, db.Put(testContext(t), []byte(key(10+i)), []byte("written without A")))
		}
	}
	f.survives()
	f.c.Kill()
	eventually(t, func() error {
		got, err := f.read(f.a)
		t.Logf("without C, k reads as %q, %v", got, err)
		return err
	})
}

// B stops before its next heartbeat, so even A finds nothing wrong with the copy.
func TestForgetfulVoterThatNoHeartbeatBetrays(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	f.c.Kill()
	time.Sleep(3 * time.Second) // The system range falls quiet.
	restore := f.copyB()
	time.Sleep(50 * time.Millisecond) // A heartbeat that the pause held up leaves.
	f.put("k", "new")
	f.b.Kill()
	time.Sleep(4 * time.Second) // A stops leading.
	restore()
	f.vouchedForAndLeft()
}

// A has heard a heartbeat from after the write, but is killed before it saves that.
func TestForgetfulVoterWhoseWitnessRestarted(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	f.c.Kill()
	time.Sleep(3 * time.Second)
	sightings := filepath.Join(f.a.Dir, "sightings.json")
	before, err := os.ReadFile(sightings)
	check(t, err)
	f.put("j", "makes A save its sightings, so that it will not again for a second")
	eventually(t, func() error {
		if now, _ := os.ReadFile(sightings); string(now) == string(before) {
			return fmt.Errorf("%s has not changed", sightings)
		}
		return nil
	})
	restore := f.copyB()
	f.put("k", "new")
	time.Sleep(450 * time.Millisecond) // Two heartbeats.
	f.Kill()
	restore()
	f.startAndAwait(f.a)
	f.vouchedForAndLeft()
}

// A has saved its sighting of B. But the copy restarts 33 times before it meets A.
func TestForgetfulVoterThatOutbootsItsWitness(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	f.c.Kill()
	restore := f.copyB()
	f.put("k", "new")
	time.Sleep(2 * time.Second)
	f.Kill()
	restore()
	for range 33 {
		f.startAndAwait(f.b)
		f.b.Kill()
	}
	f.startAndAwait(f.a)
	f.vouchedForAndLeft()
}

// D has taken C's place since the copy. It has the write, has seen B, and is up and can be reached throughout.
func TestForgetfulVoterWhoseWitnessJoinedAfterTheCopy(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{Peak: 4})
	gone := f.c.ID()
	f.c.Kill()
	restore := f.copyB()
	added, err := f.Add(testContext(t), 1)
	check(t, err)
	f.run("moves", "resume")
	f.run("drain", gone.String())
	f.awaitVoter("k", added[0].ID())
	f.put("k", "new")
	time.Sleep(3 * time.Second)
	f.a.Kill()
	f.b.Kill()
	restore()
	added[0].Advertise = f.a.Listen // This only keeps D out of the --join of B and C, as it was before D came.
	check(t, f.b.Start())
	check(t, f.c.Start())
	f.neverStale("without A, but with D")
}

// B and its clone both run, on the two sides of a partition, which pauses stand in for.
func TestForgetfulVoterIsALiveClone(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{Peak: 4, Prepare: func(n *localcluster.Node) error {
		if n.Index < 3 {
			return nil
		}
		return os.Rename(filepath.Join(filepath.Dir(n.Dir), "clone"), n.Dir)
	}})
	f.c.Kill()
	freeze(f.t, f.b)
	f.shell("cp", "-a", f.b.Dir, filepath.Join(f.Dir(), "clone"))
	f.b.Resume()
	f.put("k", "new")
	f.a.Pause()
	f.b.Pause()
	check(t, f.c.Start())
	_, err := f.Add(testContext(t), 1)
	check(t, err)
	f.neverStale("with A and B cut off")
}

// One fault, and A and C stay up: B is a moment older than its last acknowledgement. Its leader
// then tells it that an entry has committed which it does not have.
func TestForgetfulVoterUnderItsOldLeaderDoesNotPanic(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	time.Sleep(3 * time.Second)
	restore := f.copyB()
	time.Sleep(50 * time.Millisecond)
	f.c.Pause() // So that the answer proves B's acknowledgement.
	f.put("k", "new")
	f.b.Kill()
	f.c.Resume()
	restore()
	f.neverPanics()
}

func (f forgetful) neverPanics() {
	f.t.Helper()
	for try := 1; try <= 4; try++ { // As a service manager would.
		check(f.t, f.b.Start())
		select {
		case <-f.b.Exited():
			f.t.Errorf("CRASH: start %d: %v", try, f.b.Crashed())
		case <-time.After(10 * time.Second):
			f.survives()
			return
		}
	}
}

// A loopDisk is an ext4 file system in a file, so that its power can be cut and its blocks copied.
type loopDisk struct {
	f          forgetful
	image, dir string
}

// moveBToLoopDisk needs root.
func (f *forgetful) moveBToLoopDisk() loopDisk {
	d := loopDisk{*f, filepath.Join(f.t.TempDir(), "image"), f.t.TempDir()}
	f.shell("truncate", "-s", "2G", d.image)
	if out, err := exec.Command("sh", "-c", `mkfs.ext4 -q "$0" && mount -o loop "$0" "$1"`, d.image, d.dir).CombinedOutput(); err != nil {
		f.t.Skipf("cannot mount a disk: %v: %s", err, out)
	}
	b := f.b
	f.t.Cleanup(func() { b.Kill(); _ = unix.Unmount(d.dir, unix.MNT_DETACH) })
	check(f.t, b.Stop(testContext(f.t)))
	f.shell("cp", "-a", b.Dir, filepath.Join(d.dir, "node"))
	f.shell("sync", "-f", d.dir)
	b.Dir = filepath.Join(d.dir, "node")
	f.startNodes(b)
	f.put("j", "after the move")
	f.sound()
	time.Sleep(3 * time.Second)
	return d
}

// cutPower drops all that has not been synced, and kills B, which loses its token.
func (d loopDisk) cutPower() {
	const shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN
	root, err := os.Open(d.dir)
	check(d.f.t, err)
	defer root.Close()
	d.f.b.Pause()
	check(d.f.t, d.f.b.LoseToken())
	check(d.f.t, unix.IoctlSetPointerInt(int(root.Fd()), shutdown, noLogFlush))
	d.f.b.Kill()
}

// remount may put other blocks in place of the disk's.
func (d loopDisk) remount(from string) {
	eventually(d.f.t, func() error { return unix.Unmount(d.dir, 0) })
	if from == "" {
		// Any mount namespace that was made meanwhile keeps the dead file system, which the same file would bring back.
		from = d.image + ".copy"
		d.f.shell("cp", "--sparse=always", d.image, from)
	}
	check(d.f.t, os.Rename(from, d.image))
	d.f.shell("mount", "-o", "loop", d.image, d.dir)
}

// rotK inverts one byte of the value in B's log.
func (f forgetful) rotK() {
	path, offset := findInLog(f.t, f.b, "k\x03new")
	invertByte(f.t, path, offset+2)
	dropParity(f.t, f.b)
}

// No copy is involved: B loses power just after its acknowledgement, and one byte of the entry goes bad.
func TestForgetfulVoterWhoseLastBatchRots(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	disk := f.moveBToLoopDisk()
	f.c.Kill()
	time.Sleep(3 * time.Second)
	f.put("k", "new")
	disk.cutPower()
	f.a.Kill()
	disk.remount("")
	f.rotK()
	check(t, f.b.Start())
	check(t, f.c.Start())
	f.neverStale("without A")
	f.survives()
}

// The same, while A and C stay up.
func TestForgetfulVoterWhoseLastBatchRotsDoesNotPanic(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	disk := f.moveBToLoopDisk()
	for f.leaderOf("k") == f.b { // A node that stops hands its ranges over.
		check(t, f.b.Stop(testContext(t)))
		f.startNodes(f.b)
	}
	f.c.Pause()
	f.put("k", "new")
	disk.cutPower()
	f.c.Resume()
	disk.remount("")
	f.rotK()
	f.neverPanics()
}

// A copy of the disk's blocks is what a power cut at that moment would have left.
func TestForgetfulVoterFromABlockSnapshot(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	disk := f.moveBToLoopDisk()
	f.c.Kill()
	freeze(t, f.b)
	time.Sleep(50 * time.Millisecond)
	f.shell("cp", "--sparse=always", disk.image, disk.image+".copy")
	f.b.Resume()
	f.put("k", "new")
	time.Sleep(2 * time.Second)
	f.Kill()
	disk.remount(disk.image + ".copy")
	check(t, f.b.LoseToken())
	check(t, f.b.Start())
	check(t, f.c.Start())
	f.neverStale("without A")
	f.survives()
}

// The old contents are written into the files that are there, which leaves no trace in them, and the machine has not rebooted.
func TestForgetfulVoterBesideItsToken(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	id := f.b.ID()
	f.c.Kill()
	backup := t.TempDir()
	freeze(f.t, f.b)
	f.shell("cp", "-a", f.b.Dir+"/store/log/.", backup)
	f.b.Resume()
	f.put("k", "new")
	f.Kill()
	f.shell("cp", "-r", backup+"/.", f.b.Dir+"/store/log")
	check(t, f.b.Start())
	check(t, f.c.Start())
	f.neverStale("without A")
	if f.b.ID() == id {
		t.Errorf("%v is still store %v", f.b, id)
	}
	f.survives()
}

// The controls pass without any fix. A fix must keep them so.

func (f forgetful) servesNew() {
	f.t.Helper()
	began := time.Now()
	eventually(f.t, func() error {
		got, err := f.read(f.c)
		if err == nil && got != "new" {
			f.t.Fatalf("k reads as %q", got)
		}
		return err
	})
	f.t.Logf("served after %v", time.Since(began).Round(100*time.Millisecond))
	check(f.t, f.dial(f.c).Put(testContext(f.t), []byte("j"), []byte("a write commits too")))
}

// Two disks are old, which is more than is promised. The third node remembers both.
func TestForgetfulControlTwoOldDisksAndAWitness(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	restoreB := f.copyB()
	restoreC := forgetful{cluster: f.cluster, b: f.c}.copyB()
	f.put("k", "new")
	time.Sleep(2 * time.Second)
	f.b.Kill()
	f.c.Kill()
	restoreB()
	restoreC()
	check(t, f.b.Start())
	check(t, f.c.Start())
	f.neverStale("with A up")
}

func TestForgetfulControlKillWithOneNodeDown(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	f.c.Kill()
	f.put("k", "new")
	f.Kill()
	check(t, f.b.Start())
	check(t, f.c.Start())
	f.servesNew()
}

// B cannot tell its disk from that of TestForgetfulVoterFromABlockSnapshot, so it waits for A, and keeps its ID.
// Its directory has also been moved to a new disk, some time before.
func TestAPowerCutWithOneNodeDownWaitsForThatNode(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	id := f.b.ID()
	disk := f.moveBToLoopDisk()
	f.c.Kill()
	f.put("k", "new")
	disk.cutPower()
	f.a.Kill()
	disk.remount("")
	check(t, f.b.Start())
	check(t, f.c.Start())
	f.waitsForA()
	check(t, f.a.Start())
	f.servesNew()
	if f.b.ID() != id {
		t.Errorf("%v is now %v", id, f.b.ID())
	}
}

//gate:disk
func TestForgetfulControlEachDirectoryMovedUnderLoad(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	l := c.load()
	for _, n := range c.Nodes() {
		id := n.ID()
		check(t, n.Stop(testContext(t)))
		check(t, os.CopyFS(n.Dir+"-moved", os.DirFS(n.Dir)))
		n.Dir += "-moved"
		c.startNodes(n)
		l.advances()
		c.sound()
		if n.ID() != id {
			t.Errorf("%v is now %v", id, n.ID())
		}
	}
	l.finish()
}

func TestForgetfulControlAllDirectoriesMoved(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	f.run("split", "a", "b", "c", "l", "m", "n")
	f.c.Kill()
	f.put("k", "new")
	f.Kill()
	for _, n := range f.Nodes() {
		f.shell("cp", "-a", n.Dir, n.Dir+"-moved")
		n.Dir += "-moved"
		check(t, n.Start())
	}
	f.servesNew()
	f.sound()
	time.Sleep(3 * time.Second)
	f.a.Kill()
	f.b.Kill()
	check(t, f.b.Start())
	f.servesNew()
}

// In the next three tests B's token fits the old disk exactly. B then runs while C is down, in a way that does not advance that token.

// startsWithoutA has B and C start, and requires that they do not serve the old value.
func (f forgetful) startsWithoutA() {
	f.t.Helper()
	check(f.t, f.b.Start())
	check(f.t, f.c.Start())
	f.neverStale("without A")
}

// stopAndCopyB leaves B's machine up when the copy is put back.
func (f forgetful) stopAndCopyB() (restore func()) {
	backup := filepath.Join(f.t.TempDir(), "copy")
	f.b.Kill()
	f.shell("cp", "-a", f.b.Dir, backup)
	f.hideCopyOfB()
	return func() {
		check(f.t, os.RemoveAll(f.b.Dir))
		f.shell("cp", "-a", backup, f.b.Dir)
	}
}

func TestForgetfulVoterWhoseCopyRanFromAnotherPath(t *testing.T) {
	needsCores(t, 2)
	f := startForgetful(t, localcluster.Options{})
	f.c.Kill()
	f.b.Kill()
	original := f.b.Dir
	f.runCopyOfB()
	f.b.Dir = original
	f.hideCopyOfB()
	f.startsWithoutA()
}

// runCopyOfB has a copy of B, which the operator trusts, acknowledge k=new. It then kills all nodes.
func (f forgetful) runCopyOfB() {
	t, original := f.t, f.b.Dir
	f.b.Dir += "-moved"
	f.shell("cp", "-a", original, f.b.Dir)
	check(t, f.b.Start())
	eventually(t, func() error {
		conn, err := net.Dial("tcp", f.b.RESP)
		if err == nil {
			conn.Close()
		}
		return err
	})
	f.prints("is trusted", "trust", f.b.Listen) // B is still asking C about its disk.
	f.put("k", "new")
	f.Kill()
}

func TestForgetfulVoterThatCouldNotReplaceItsToken(t *testing.T) {
	needsCores(t, 2)
	memory, err := os.MkdirTemp("/dev/shm", "drover-test")
	if errors.Is(err, os.ErrNotExist) {
		t.Skip("this machine has no /dev/shm")
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(memory) })
	f := startForgetful(t, localcluster.Options{Flags: []string{"--token-dir", memory}})
	f.c.Kill()
	restore := f.stopAndCopyB()
	tokens, _ := filepath.Glob(filepath.Join(memory, "*", "*"))
	if len(tokens) != 3 {
		t.Fatalf("the tokens are %v", tokens)
	}
	for _, token := range tokens { // No new one can be written, as if the tmpfs were full.
		check(t, os.MkdirAll(token+".new/in the way", 0o700))
	}
	check(t, f.b.Start())
	f.put("k", "new")
	f.Kill()
	restore()
	f.startsWithoutA()
}

func TestForgetfulVoterFromBeforeItWentBack(t *testing.T) {
	needsCores(t, 2)
	u := startUpgrade(t, 3)
	u.run("put", "k", "old")
	u.wait()
	u.install(u.current, u.Nodes()...)
	f := forgetful{u.cluster, u.Node(0), u.Node(1), u.Node(2), u.dial(u.Node(0))}
	f.c.Kill()
	restore := f.stopAndCopyB()
	f.b.Binary = u.old
	check(t, f.b.Start())
	f.put("k", "new")
	f.Kill()
	restore()
	f.b.Binary = u.current
	f.startsWithoutA()
}
