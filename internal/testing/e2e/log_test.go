package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// findInLog waits until some segment of n's log holds text, and returns where.
func findInLog(t *testing.T, n *localcluster.Node, text string) (path string, offset int) {
	t.Helper()
	eventually(t, func() error {
		paths, _ := filepath.Glob(n.Dir + "/store/log/*.seg")
		for _, path = range paths {
			content, _ := os.ReadFile(path)
			offset = indexInFile(path, content, []byte(text))
			if offset >= 0 {
				return nil
			}
		}
		return fmt.Errorf("the log of %v does not hold %q", n, text)
	})
	return path, offset
}

// indexInFile returns where text begins, or -1. In the log, the stamp that ends a sector may stand in the middle of it.
// The log's parity may show the text too, where the other pages have zeros, and is passed over.
func indexInFile(path string, content, text []byte) int {
	const sector, body = 512, 496
	content = bytes.Clone(content)
	from, to := raftlog.ParityOf(filepath.Base(path))
	clear(content[min(from, len(content)):min(to, len(content))])
	if at := bytes.Index(content, text); at >= 0 {
		return at
	}
	var bodies []byte
	for s := range slices.Chunk(content, sector) {
		bodies = append(bodies, s[:min(body, len(s))]...)
	}
	at := bytes.Index(bodies, text)
	return at/body*sector + at%body
}

// invertByte changes a file in place, so that its node may be running.
func invertByte(t *testing.T, path string, offset int) {
	t.Helper()
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	check(t, err)
	defer f.Close()
	var b [1]byte
	_, err = f.ReadAt(b[:], int64(offset))
	check(t, err)
	_, err = f.WriteAt([]byte{^b[0]}, int64(offset))
	check(t, err)
}

// dropParity keeps the next start of a stopped node from mending its log.
func dropParity(t *testing.T, n *localcluster.Node) {
	t.Helper()
	check(t, os.Truncate(n.Dir+"/store/log/MARK", 32))
	paths, _ := filepath.Glob(n.Dir + "/store/log/*.seg")
	for _, path := range paths {
		content, err := os.ReadFile(path)
		check(t, err)
		from, to := raftlog.ParityOf(filepath.Base(path))
		for _, offset := range raftlog.BalanceOf(filepath.Base(path), content) {
			clear(content[offset:][:512])
		}
		clear(content[min(from, len(content)):min(to, len(content))])
		check(t, os.WriteFile(path, content, 0o600))
	}
}

// After a kill the replica cannot do without the entry, and must be copied afresh.
func TestARottenEntryCostsNoStore(t *testing.T) {
	for name, how := range map[string]func(*testing.T, *localcluster.Node){
		"flushed":   func(t *testing.T, n *localcluster.Node) { check(t, n.Stop(testContext(t))) },
		"unflushed": func(_ *testing.T, n *localcluster.Node) { n.Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, localcluster.Options{})
			c.run("put", "k", "a value that rots")
			c.sound()
			n := c.leaderOf("k")
			id := n.ID()
			how(t, n)
			path, offset := findInLog(t, n, "a value that rots")
			invertByte(t, path, offset)
			dropParity(t, n)
			c.startNodes(n)
			c.sound()
			c.others(n)[0].Kill()
			c.run("put", "j", "needs the node that had the rot")
			c.prints("a value that rots", "get", "k")
			if n.ID() != id {
				t.Fatalf("%v is now %v", id, n.ID())
			}
			if found := metric(t, n, "drover_log_damaged_files_total"); found != 1 {
				t.Errorf("%v has found %v damaged files", id, found)
			}
		})
	}
}

func TestALeaderThatLosesAnEntryGoesOnAndSendsASnapshot(t *testing.T) {
	c := start(t, localcluster.Options{})
	away := c.others(c.leaderOf("k"))[0]
	away.Kill()
	c.run("put", "k", "a value that rots")
	c.run("put", "j", "tells the follower that k has committed")
	both := c.others(away) // Whichever of them leads.
	for _, n := range both {
		path, offset := findInLog(t, n, "a value that rots")
		invertByte(t, path, offset)
	}
	c.startNodes(away)
	c.sound()
	c.prints("a value that rots", "get", "k")
	if metric(t, away, "drover_snapshots_received_total") == 0 {
		t.Error("the follower has caught up without a snapshot")
	}
	for _, n := range both {
		if log, _ := os.ReadFile(n.LogFile); bytes.Contains(log, []byte("level=ERROR")) {
			t.Errorf("%v has met an error", n)
		}
	}
}

func awaitDeletion(t *testing.T, segment string) {
	t.Helper()
	eventually(t, func() error {
		if _, err := os.Stat(segment); err == nil {
			return errors.New("the damaged segment is still there")
		}
		return nil
	})
}

// Without the parity, a start would retire the store for this byte.
func TestTheScrubHealsALogBeforeTheNextStart(t *testing.T) {
	c := start(t, localcluster.Options{})
	n := c.Node(0)
	id := n.ID()
	c.run("put", "k", "a value that stays")
	path, _ := findInLog(t, n, "a value that stays")
	invertByte(t, path, 8) // In the first frame's header.
	awaitDeletion(t, path)
	n.Kill()
	dropParity(t, n)
	c.startNodes(n)
	c.prints("a value that stays", "get", "k")
	if n.ID() != id {
		t.Errorf("%v is now %v", id, n.ID())
	}
}

// The scrub leaves no trace of the damage in the log, and the operator must still learn of the bad disk.
func TestAFindingInTheLogOutlastsRestarts(t *testing.T) {
	c := start(t, localcluster.Options{})
	n := c.Node(0)
	c.run("put", "k", "a value that stays")
	path, _ := findInLog(t, n, "a value that stays")
	invertByte(t, path, 8)
	c.found(n)
	awaitDeletion(t, path)
	foundAt := metric(t, n, "drover_damage_last_timestamp_seconds")
	for range 2 {
		n.Kill()
		c.startNodes(n)
		count, at := metric(t, n, "drover_damage_found_total"), metric(t, n, "drover_damage_last_timestamp_seconds")
		if count != 1 || at != foundAt {
			t.Fatalf("after a restart %v counts %v findings, the last at %v and not %v", n, count, at, foundAt)
		}
	}
	c.found(n)
}

// Overwrites never fill the memtable, so only the log can ask for a flush.
func TestOverwritingOneKeyStaysWithinMemory(t *testing.T) {
	const memory, writers, valueBytes = 256 << 20, 4, 200_000
	c := start(t, localcluster.Options{Flags: []string{"--memory", "256MiB"}})
	c.run("set", "log-retention", "16MiB")
	n := c.Node(0)
	db, value := c.dial(n), bytes.Repeat([]byte{'v'}, valueBytes)
	var running sync.WaitGroup
	for range writers {
		running.Go(func() {
			for range 3 * memory / 2 / valueBytes / writers {
				if err := db.Put(testContext(t), []byte("k"), value); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	running.Wait()
	// The race detector's own memory is not in the heap.
	if heap := metric(t, n, "go_memstats_heap_sys_bytes"); heap > memory {
		t.Errorf("the heap has reached %.0f MiB", heap/(1<<20))
	}
}
