package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// afterCopyRanElsewhere returns a cluster that is down, and in which only A and a copy of B have k=new.
func afterCopyRanElsewhere(t *testing.T) forgetful {
	f := startForgetful(t, localcluster.Options{})
	f.c.Kill()
	f.b.Kill()
	original, flags := f.b.Dir, f.b.Flags
	f.b.Flags = onAnotherMachine(t, flags)
	f.runCopyOfB()
	f.b.Dir, f.b.Flags = original, flags
	return f
}

// onAnotherMachine gives a node's flags another directory of tokens.
func onAnotherMachine(t *testing.T, flags []string) []string {
	elsewhere, err := os.MkdirTemp("/dev/shm", "drover-test")
	check(t, err)
	t.Cleanup(func() { os.RemoveAll(elsewhere) })
	return append(slices.Clip(flags), "--token-dir", elsewhere)
}

func needsTimesOfAccess(t *testing.T, dir string) {
	var mount unix.Statfs_t
	check(t, unix.Statfs(dir, &mount))
	if mount.Flags&unix.ST_NOATIME != 0 {
		t.Skip("this file system does not record reads")
	}
}

func TestForgetfulVoterWhoseCopyRanOnAnotherMachine(t *testing.T) {
	needsCores(t, 2)
	f := afterCopyRanElsewhere(t)
	needsTimesOfAccess(t, f.b.Dir)
	f.startsWithoutA()
	f.survives()
}

// Version 0.3.0 leaves none.
func TestForgetfulVoterThatWasCopiedWithoutATripwire(t *testing.T) {
	needsCores(t, 2)
	f := afterCopyRanElsewhere(t)
	needsTimesOfAccess(t, f.b.Dir)
	check(t, os.Remove(filepath.Join(f.b.Dir, "tripwire")))
	f.startsWithoutA()
	f.survives()
}

func TestAClusterOfOneKeepsItsTokenThroughABackupAndAChown(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 1})
	f := forgetful{cluster: c, b: c.Node(0), c: c.Node(0), db: c.dial(c.Node(0))}
	f.put("k", "new")
	f.Kill()
	f.shell("cp", "-a", f.b.Dir, t.TempDir())
	f.shell("chown", "-R", strconv.Itoa(os.Getuid()), f.b.Dir)
	check(t, f.b.Start())
	f.servesNew()
}

// keepTimeOfAccess leaves B's directory as a copy on a mount with noatime would, and returns its tripwire.
func (f forgetful) keepTimeOfAccess() string {
	path := filepath.Join(f.b.Dir, "tripwire")
	check(f.t, os.Chtimes(path, time.Unix(1, 0), time.Time{}))
	return path
}

// hideCopyOfB leaves B's directory as a snapshot of its blocks would, with no sign that it has been copied.
func (f forgetful) hideCopyOfB() {
	file, err := os.Open(f.keepTimeOfAccess())
	check(f.t, err)
	check(f.t, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
}

func TestForgetfulVoterWhoseCopyLeftNoTimeOfAccess(t *testing.T) {
	needsCores(t, 2)
	f := afterCopyRanElsewhere(t)
	var mount unix.Statfs_t
	check(t, unix.Statfs(f.keepTimeOfAccess(), &mount))
	if mount.Type != unix.EXT4_SUPER_MAGIC && mount.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("this file system's cache may tell nothing")
	}
	f.startsWithoutA()
	f.survives()
}

// Only the copy knows that it was trusted, and it is retired before it meets a peer.
func TestATrustedCopyThatFindsItsOriginalRunningIsReported(t *testing.T) {
	needsCores(t, 2)
	f := afterOriginalVoted(t)
	f.a.Dir, f.a.Flags = f.b.Dir+"-moved", onAnotherMachine(t, f.a.Flags)
	check(t, f.a.Start())
	f.statusSays(`CONFIRMED WRITES MAY BE LOST in ["", max)`)
}

func TestAnOriginalThatHearsOfItsTrustedCopyWarns(t *testing.T) {
	needsCores(t, 2)
	f := afterOriginalVoted(t)
	f.c.Kill()
	check(t, f.a.Start())
	eventually(t, func() error {
		_, err := os.Stat(filepath.Join(f.b.Dir, "lost-writes.json"))
		return err
	})
}

func afterOriginalVoted(t *testing.T) forgetful {
	f := afterCopyRanElsewhere(t)
	f.hideCopyOfB()
	f.startNodes(f.b, f.c)
	f.db = f.dial(f.b, f.c)
	f.put("other", "later")
	return f
}

// A snapshot of the disk's blocks leaves the original just as it was, so nothing can keep it from voting.
// The loss must be reported once the node that ran with the copy is back.
func TestAVoterWhoseCopyLeftNoTraceIsReported(t *testing.T) {
	needsCores(t, 2)
	f := afterOriginalVoted(t)
	check(t, f.a.Start())
	eventually(t, func() error { // It asks all nodes, since those that the meeting has retired have no status.
		out, err := f.Run(testContext(t), "status")
		if !strings.Contains(out, `CONFIRMED WRITES MAY BE LOST in ["", max)`) {
			return fmt.Errorf("the status does not warn: %v\n%s", err, out)
		}
		return nil
	})
}
