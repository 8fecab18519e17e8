package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/faultinject"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
	"github.com/drover-kv/drover/internal/testing/timelimit"
)

var hotMoves = flag.Bool("hot-moves", false, "run the tests that move a large range under heavy writes, which take minutes")

// smallDisks gives the nodes with these indexes a disk of 1 GiB, in memory. It is nearly
// full with 512 MiB free, takes repairs down to 384, and is full at 256.
func smallDisks(t *testing.T, indexes ...int) func(*localcluster.Node) error {
	return disksOfSize(t, 1024, indexes...)
}

func disksOfSize(t *testing.T, mib int64, indexes ...int) func(*localcluster.Node) error {
	dirs := map[int]string{}
	for _, i := range indexes {
		dirs[i] = t.TempDir()
		if err := unix.Mount("tmpfs", dirs[i], "tmpfs", 0, fmt.Sprintf("size=%dm", mib)); err != nil {
			t.Skipf("cannot mount a small disk: %v", err)
		}
		t.Cleanup(func() { check(t, unix.Unmount(dirs[i], unix.MNT_DETACH)) })
	}
	return func(n *localcluster.Node) error {
		if dir, ok := dirs[n.Index]; ok {
			n.Dir = filepath.Join(dir, "node")
		}
		return nil
	}
}

// leaveFree fills a small disk until at most so many MiB are free.
func (c cluster) leaveFree(n *localcluster.Node, mib uint64) {
	c.t.Helper()
	var fs unix.Statfs_t
	check(c.t, unix.Statfs(n.Dir, &fs))
	ballast, err := os.OpenFile(filepath.Join(filepath.Dir(n.Dir), "ballast"), os.O_CREATE|os.O_WRONLY, 0o600)
	check(c.t, err)
	defer ballast.Close()
	info, err := ballast.Stat()
	check(c.t, err)
	if excess := int64(fs.Bavail*uint64(fs.Bsize) - mib<<20); excess > 0 {
		check(c.t, unix.Fallocate(int(ballast.Fd()), 0, info.Size(), excess))
	}
}

func (c cluster) awaitNearlyFull(n *localcluster.Node) {
	c.t.Helper()
	eventually(c.t, func() error {
		if !slices.ContainsFunc(c.status().Nodes, func(s api.Node) bool { return s.ID == n.ID() && s.Full }) {
			return fmt.Errorf("%v is not nearly full", n)
		}
		return nil
	})
}

// putRandom writes values that do not compress to so many keys.
func (c cluster) putRandom(keys, valueBytes int) {
	c.t.Helper()
	db, random := c.dial(c.Nodes()...), rand.NewChaCha8([32]byte{})
	for i := range keys {
		value := make([]byte, valueBytes)
		_, _ = random.Read(value) // It cannot fail.
		check(c.t, db.Put(testContext(c.t), fmt.Appendf(nil, "zz%d", i), value))
	}
}

// awaitVoter waits until the range of key has a voter on a node, and no move.
func (c cluster) awaitVoter(key string, on ranges.NodeID) {
	c.t.Helper()
	eventually(c.t, func() error {
		replicas := c.ranges("--key", key)[0].Replicas
		if len(replicas) != ranges.Copies || !slices.ContainsFunc(replicas, func(r api.Replica) bool { return r.Node == on && r.Role == "voter" }) {
			return fmt.Errorf("%v has no voter among %v:\n%s", on, replicas, c.run("moves"))
		}
		return nil
	})
}

func TestANearlyFullNodeCatchesUp(t *testing.T) {
	c := start(t, localcluster.Options{Flags: []string{"--memory", "256MiB"}, Prepare: smallDisks(t, 2)})
	c.wait()
	c.run("set", "log-retention", "8MiB")
	n := c.Node(2)
	check(t, n.Stop(testContext(t)))
	for range 40 { // Enough for the others to drop the log that it lacks.
		c.putRandom(10, 1<<20)
	}
	c.leaveFree(n, 450)
	c.startNodes(n)
	c.awaitNearlyFull(n)
	eventually(t, func() error {
		if metric(t, n, "drover_snapshots_received_total") == 0 {
			return errors.New("it has taken no snapshot")
		}
		return nil
	})
	c.Node(0).Kill()
	eventually(t, func() error { return c.dial(n).Put(testContext(t), []byte("zz0"), nil) })
}

func TestRepairFindsTheOnlyDiskThatTheRangeFits(t *testing.T) {
	c := start(t, localcluster.Options{Peak: 6, Prepare: smallDisks(t, 3, 4, 5)})
	c.wait()
	c.pauseMoves()
	c.run("set", "dead-after", "3s")
	c.putRandom(40, 1<<20)
	added, err := c.Add(testContext(t), 3)
	check(t, err)
	for i, free := range []uint64{400, 400, 500} {
		c.leaveFree(added[i], free)
		c.awaitNearlyFull(added[i])
	}
	c.Node(2).Kill()
	c.awaitVoter("zz0", added[2].ID())
}

func TestOneNodeInANewZoneGetsOnlyItsShare(t *testing.T) {
	c := start(t, localcluster.Options{Peak: 4, Prepare: func(n *localcluster.Node) error {
		n.Zone = []string{"east", "east", "east", "eats"}[n.Index]
		return nil
	}})
	c.wait()
	split := []string{"split"}
	for i := 1; i < 20; i++ {
		split = append(split, key(i))
	}
	c.run(split...)
	c.pauseMoves()
	_, err := c.Add(testContext(t), 1)
	check(t, err)
	time.Sleep(2 * time.Second) // Twenty plans.
	if got := c.status().Nodes[3].Replicas; got > 0 {
		t.Errorf("it was given %d replicas while moves were paused", got)
	}
	c.run("moves", "resume")
	c.wait("--even")
	if got := c.status().Nodes[3].Replicas; got > 16 {
		t.Errorf("it has %d of 20 ranges, where 15 would be fair", got)
	}
	c.prints("too unequal", "moves")
}

// A hotRange is one range of 256 MB on the first three of four nodes, written at 20 MB/s.
type hotRange struct {
	cluster
	target      *localcluster.Node
	disk        *faultinject.Proxy // The target's.
	done, fails atomic.Int64
}

func startHotRange(t *testing.T) *hotRange {
	if !*hotMoves {
		t.Skip("needs -hot-moves")
	}
	const keys, valueBytes, writers, perS = 64_000, 4000, 250, 5000
	proxy, err := faultinject.NewProxy(func(string) faultinject.Link { return faultinject.Link{} }, func(faultinject.Report) {})
	check(t, err)
	t.Cleanup(proxy.Close)
	h := &hotRange{disk: proxy}
	h.cluster = start(t, localcluster.Options{Binary: localtest.LabBinary(t), Peak: 4, Flags: []string{"--memory", "2GiB"}, Prepare: func(n *localcluster.Node) error {
		if n.Index == 3 {
			n.Flags = append(n.Flags, proxy.Flag())
		}
		return nil
	}})
	h.wait()
	h.pauseMoves()
	h.run("set", "split-by-load", "false")
	h.run("set", "range-size", "1GiB")
	added, err := h.Add(testContext(t), 1)
	check(t, err)
	h.target = added[0]

	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	db := h.dial(h.Nodes()...)
	for w := range writers {
		running.Go(func() {
			value, random, ticks := make([]byte, valueBytes), rand.NewChaCha8([32]byte{byte(w)}), time.Tick(time.Second*writers/perS)
			for i := w; t.Context().Err() == nil; i += writers {
				<-ticks
				_, _ = random.Read(value) // It cannot fail.
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				if db.Put(ctx, fmt.Appendf(nil, "k%d", i%keys), value) == nil {
					h.done.Add(1)
				} else if t.Context().Err() == nil {
					h.fails.Add(1)
				}
				cancel()
			}
		})
	}
	for h.done.Load() < keys {
		time.Sleep(100 * time.Millisecond)
	}
	return h
}

// watch logs the writes of each second until reached holds, and returns the fewest.
func (h *hotRange) watch(limit time.Duration, reached func() bool) (fewest int64) {
	var perS []int64
	for began := time.Now(); len(perS) == 0 || !reached(); {
		if timelimit.Exceeded(time.Since(began), limit) {
			h.t.Errorf("not done after %v:\n%s", limit, h.run("moves"))
			break
		}
		before := h.done.Load()
		time.Sleep(time.Second)
		perS = append(perS, h.done.Load()-before)
	}
	h.t.Logf("%d writes have failed; writes in each second: %v", h.fails.Load(), perS)
	return slices.Min(perS)
}

func TestALearnerWhoseDiskStopsDoesNotSlowItsRange(t *testing.T) {
	h := startHotRange(t)
	h.run("set", "move-rate", "32MB")
	check(t, h.Admin().Move(testContext(t), api.MoveRequest{Range: ranges.FirstRange, From: h.Node(2).ID(), To: h.target.ID()}))
	for metric(t, h.target, "drover_snapshots_received_total") == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(100 * time.Millisecond) // It has begun to catch up.
	h.disk.SetDisk(faultinject.Disk{Stalled: true})
	if fewest := h.watch(hangTimeout, func() bool { return h.status().Moves.Abandoned > 0 }); fewest < 500 {
		t.Errorf("the range took only %d writes in a second, of 5,000", fewest)
	}
}

func TestARangeWrittenFasterThanMoveRateIsRepaired(t *testing.T) {
	h := startHotRange(t)
	h.run("set", "move-rate", "3.3MiB")
	h.run("set", "dead-after", "3s")
	lost := h.others(h.leaderOf("k0"), h.target)[0]
	lost.Kill()
	h.watch(150*time.Second, func() bool {
		return slices.ContainsFunc(h.ranges()[0].Replicas, func(r api.Replica) bool { return r.Node == h.target.ID() && r.Role == "voter" })
	})
}
