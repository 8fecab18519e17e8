package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/testing/faultinject"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

const (
	storedRanges = 20
	storedKeys   = 60 // In each range.

	// Small values lie in a table with their keys, and large ones in a blob file.
	smallValues = 200
	largeValues = 1000
)

// A stocked cluster has known keys in its files, and is stopped so that they can be harmed.
type stocked struct {
	cluster
	valueBytes int
	ids        []ranges.NodeID
	pids       []int
}

func storedKey(r, k int) []byte { return fmt.Appendf(nil, "r%02d/%02d", r, k) }

func (s *stocked) value(r, k int) []byte {
	return fmt.Appendf(nil, "%-*s", s.valueBytes, fmt.Sprintf("<value %d of range %d>", k, r))
}

func stock(t *testing.T, nodes, valueBytes int) *stocked {
	return start(t, localcluster.Options{Nodes: nodes}).stock(valueBytes)
}

func (c cluster) stock(valueBytes int) *stocked {
	s, t := &stocked{cluster: c, valueBytes: valueBytes}, c.t
	s.run("set", "scrub-rate", "off")
	split := []string{"split"}
	for r := 1; r < storedRanges; r++ {
		split = append(split, fmt.Sprintf("r%02d", r))
	}
	s.run(split...)
	db := s.dial(s.Nodes()...)
	var writers errgroup.Group
	for r := range storedRanges {
		writers.Go(func() (err error) {
			for k := 0; k < storedKeys && err == nil; k++ {
				err = db.Put(testContext(t), storedKey(r, k), s.value(r, k))
			}
			return err
		})
	}
	check(t, writers.Wait())
	s.run("verify") // Every replica has now applied every write.
	for _, n := range s.Nodes() {
		s.ids = append(s.ids, n.ID())
		check(t, n.Stop(testContext(t)))
	}
	return s
}

// flip changes one bit of text, in each of n's data files that match pattern and hold it.
func (s *stocked) flip(n *localcluster.Node, pattern string, text []byte) {
	s.t.Helper()
	paths, _ := filepath.Glob(filepath.Join(n.Dir, "store/data", pattern))
	flipped := false
	for _, path := range paths {
		content, _ := os.ReadFile(path) // Some are directories.
		if at := indexInFile(path, content, text); at >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			check(s.t, err)
			_, err = file.WriteAt([]byte{content[at] ^ 4}, int64(at))
			check(s.t, errors.Join(err, file.Close()))
			flipped = true
		}
	}
	if !flipped {
		s.t.Fatalf("no file of %v holds %.30q", n, text)
	}
}

// rot damages a value in the middle of range r on n.
func (s *stocked) rot(n *localcluster.Node, r int) { s.flip(n, "*", s.value(r, storedKeys/2)) }

func (s *stocked) resume() {
	s.startNodes(s.Nodes()...)
	for _, n := range s.Nodes() {
		s.pids = append(s.pids, n.PID())
	}
}

// reads checks every key of the ranges that are not listed.
func (s *stocked) reads(except ...int) {
	s.t.Helper()
	db := s.dial(s.Nodes()...)
	for r := range storedRanges {
		for k := 0; k < storedKeys && !slices.Contains(except, r); k++ {
			eventually(s.t, func() error {
				got, _, err := db.Get(testContext(s.t), storedKey(r, k))
				if err == nil && !bytes.Equal(got, s.value(r, k)) {
					s.t.Fatalf("%s reads as %.30q", storedKey(r, k), got)
				}
				return err
			})
		}
	}
}

// found waits until status shows that each of the nodes has found damage.
func (c cluster) found(nodes ...*localcluster.Node) {
	c.t.Helper()
	eventually(c.t, func() error {
		out, err := c.Run(testContext(c.t), "status")
		for _, n := range nodes {
			if !strings.Contains(out, fmt.Sprintf("Damage   %v ", n.ID())) {
				return errors.Join(fmt.Errorf("%v has found no damage:\n%s", n, out), err, n.Crashed())
			}
		}
		return nil
	})
}

// sameNodes checks that no node has changed its ID or its process.
func (s *stocked) sameNodes() {
	s.t.Helper()
	for i, n := range s.Nodes() {
		if n.ID() != s.ids[i] || n.PID() != s.pids[i] || !n.Running() {
			s.t.Errorf("%v was %v in process %d, and is %v in %d: %v", n, s.ids[i], s.pids[i], n.ID(), n.PID(), n.Crashed())
		}
	}
}

func keptFiles(n *localcluster.Node) []string {
	kept, _ := filepath.Glob(filepath.Join(n.Dir, "store/data.damaged-*"))
	trash, _ := filepath.Glob(filepath.Join(n.Dir, "trash"))
	return append(kept, trash...)
}

// heals checks that all is as it was before the damage, and that nothing is left of it.
func (s *stocked) heals() {
	s.t.Helper()
	s.sound()
	s.reads()
	s.sameNodes()
	for _, n := range s.Nodes() {
		eventually(s.t, func() error {
			if kept := keptFiles(n); len(kept) > 0 {
				return fmt.Errorf("%v still keeps %v", n, kept)
			}
			return nil
		})
	}
}

//gate:race
func TestTwoFlippedBitsAreHealed(t *testing.T) {
	needsCores(t, 2)
	for name, c := range map[string]struct {
		valueBytes int
		find       func(*stocked)
	}{
		"by verify":                    {smallValues, func(s *stocked) { s.prints("agree", "verify") }},
		"by verify, in a blob file":    {largeValues, func(s *stocked) { s.prints("agree", "verify") }},
		"by the scrub":                 {smallValues, (*stocked).scrub},
		"by the scrub, in a blob file": {largeValues, (*stocked).scrub},
	} {
		t.Run(name, func(t *testing.T) {
			s := stock(t, 3, c.valueBytes)
			s.rot(s.Node(0), 0)
			s.rot(s.Node(1), storedRanges-1)
			s.resume()
			s.wait()
			c.find(s)
			s.found(s.Node(0), s.Node(1))
			s.heals()
			for i, want := range []float64{1, 1, 0} {
				if got := metric(t, s.Node(i), "drover_damage_found_total"); got != want {
					t.Errorf("%v counts %v findings", s.Node(i), got)
				}
			}
		})
	}
}

// scrub asks again if the node that it asks finds damage before it has answered.
func (s *stocked) scrub() {
	eventually(s.t, func() error {
		_, err := s.Run(testContext(s.t), "set", "scrub-rate", "1GiB")
		return err
	})
}

// Only a leader reads for a client, so the bits flip while the nodes run, in ranges that they lead.
func TestDamageThatAGetFindsIsHealed(t *testing.T) {
	c := start(t, localcluster.Options{})
	c.pauseMoves() // A node that is handed a range caches it at once, and its gets then read no file.
	s := c.stock(largeValues)
	var leaders []*localcluster.Node
	for starts := 1; len(leaders) < 2; starts++ {
		if starts > 30 {
			t.Fatal("one node wins nearly all elections at every start")
		}
		s.Kill()
		s.pids = nil
		s.resume()
		s.wait()
		nodes := s.status().Nodes
		leaders = slices.DeleteFunc(s.Nodes(), func(n *localcluster.Node) bool { return nodes[n.ID()-1].Leaders < 2 })
		t.Logf("the nodes lead %d, %d and %d ranges", nodes[0].Leaders, nodes[1].Leaders, nodes[2].Leaders)
	}
	db, unharmed := s.dial(s.Nodes()...), slices.Repeat([]bool{true}, storedRanges)
	for _, n := range leaders[:2] {
		found := func() bool { return len(keptFiles(n)) > 0 || s.status().Nodes[n.ID()-1].Damage.Count > 0 }
		for first := true; first || !found(); first = false {
			list, r := s.ranges(), 0
			for r < storedRanges && !(unharmed[r] && list[r].Leader == n.ID()) {
				r++
			}
			if r == storedRanges { // Its ranges have other leaders before it has restarted, and set its files aside.
				eventually(t, func() error {
					if !found() {
						return fmt.Errorf("no get has made %v find damage", n)
					}
					return nil
				})
				break
			}
			unharmed[r] = false
			s.rot(n, r)
			if got, _, err := db.Get(testContext(t), storedKey(r, storedKeys/2)); err != nil || !bytes.Equal(got, s.value(r, storedKeys/2)) {
				t.Fatalf("the damaged key reads as %.30q, %v", got, err)
			}
			s.wait()
		}
	}
	s.heals()
}

func TestDamageOnEveryNodeIsHealed(t *testing.T) {
	for name, harm := range map[string]func(*stocked){
		"different ranges of one file": func(s *stocked) {
			for i, n := range s.Nodes() {
				s.rot(n, 3+i)
				s.rot(n, 13+i)
			}
		},
		// Range 7 is left with one copy, in a file that its node must give up.
		"the last copy shares a damaged file": func(s *stocked) {
			s.rot(s.Node(0), 7)
			s.rot(s.Node(1), 7)
			s.rot(s.Node(2), 6)
			s.rot(s.Node(2), 8)
		},
		// Every range is left with one copy, on a node that must cut out a whole table.
		"two manifests and a filter": func(s *stocked) {
			flipBytes(s.t, s.Node(0).Dir+"/store/data/MANIFEST*")
			flipBytes(s.t, s.Node(1).Dir+"/store/data/MANIFEST*")
			s.spoilFilter(s.Node(2))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := stock(t, 3, smallValues)
			harm(s)
			s.resume()
			s.scrub()
			s.found(s.Nodes()...)
			s.heals()
		})
	}
}

func trays(n *localcluster.Node) []string {
	paths, _ := filepath.Glob(n.Dir + "/store/data/*.tray")
	return paths
}

// spoilSystemRange damages the member list. In Pebble that is large enough to be kept in a blob file, where it shares no block with other keys.
// A tray has its earlier versions too.
func (s *stocked) spoilSystemRange(n *localcluster.Node) {
	if len(trays(n)) == 0 {
		s.flip(n, "*.blob", []byte("scrub-rate"))
	}
	for _, path := range trays(n) {
		content, err := os.ReadFile(path)
		check(s.t, err)
		check(s.t, os.WriteFile(path, bytes.ReplaceAll(content, []byte("scrub-rate"), []byte("scrub-rat!")), 0o600))
	}
}

// spoilSystemRangeAndNeighbour takes one bit in Pebble, where the member list's key shares a block with the first keys of the first range.
func (s *stocked) spoilSystemRangeAndNeighbour(n *localcluster.Node) {
	if len(trays(n)) == 0 {
		s.flip(n, "*.sst", s.value(0, 0))
		return
	}
	s.spoilSystemRange(n)
	s.flip(n, "*.tray", s.value(0, 0))
}

// spoilFilter damages the Bloom filter of the table that holds the keys. No scan needs it.
// On shelves it takes that of the table that describes them, and one copy of a list of keys.
func (s *stocked) spoilFilter(n *localcluster.Node) {
	held := s.value(7, 0)
	if len(trays(n)) > 0 {
		held = []byte("described")
		s.flip(n, "*.tray", []byte("r07/"))
	}
	paths, _ := filepath.Glob(n.Dir + "/store/data/*.sst")
	for _, path := range paths {
		content, err := os.ReadFile(path)
		check(s.t, err)
		if bytes.Contains(content, held) {
			content[filterOffset(s.t, path)] ^= 4
			check(s.t, os.WriteFile(path, content, 0o600))
		}
	}
}

func filterOffset(t *testing.T, path string) uint64 {
	file, err := vfs.Default.Open(path)
	check(t, err)
	readable, err := sstable.NewSimpleReadable(file)
	check(t, err)
	options := new(pebble.Options)
	options.EnsureDefaults()
	reader, err := sstable.NewReader(t.Context(), readable, options.MakeReaderOptions())
	check(t, err)
	defer reader.Close()
	layout, err := reader.Layout()
	check(t, err)
	return layout.Filter[0].Offset
}

//gate:race
func TestOneNodeServesWhatIsSound(t *testing.T) {
	needsCores(t, 2)
	for name, c := range map[string]struct {
		harm        func(*stocked)
		lost        []int
		losesSystem bool
	}{
		"a range":                            {func(s *stocked) { s.rot(s.Node(0), 7) }, []int{7}, false},
		"the system range":                   {func(s *stocked) { s.spoilSystemRange(s.Node(0)) }, nil, true},
		"the system range and its neighbour": {func(s *stocked) { s.spoilSystemRangeAndNeighbour(s.Node(0)) }, []int{0}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := stock(t, 1, smallValues)
			c.harm(s)
			check(t, s.Node(0).Start())
			s.pids = []int{s.Node(0).PID()}
			if !c.losesSystem { // Otherwise the planner finds the damage as it starts.
				s.scrub()
			}
			s.found(s.Node(0))
			s.reads(c.lost...)
			s.run("put", "r03/new", "value")
			db := s.dial(s.Node(0))
			soon, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			for _, r := range c.lost {
				if _, _, err := db.Get(soon, storedKey(r, 0)); !errors.Is(err, client.ErrNotApplied) {
					t.Errorf("a read of a lost range ended with %v", err)
				}
			}
			if status := s.status(); status.Waiting == 0 || status.Unavailable == 0 || len(keptFiles(s.Node(0))) != 1 {
				t.Errorf("%d waiting, %d unavailable, kept %v", status.Waiting, status.Unavailable, keptFiles(s.Node(0)))
			}
			if c.losesSystem {
				s.refuses("there is no planner", "set", "dead-after", "7m")
			} else {
				eventually(t, func() error {
					if list := s.ranges("--unavailable"); len(list) != 1 || string(list[0].Start) > string(storedKey(7, 0)) || string(list[0].End) <= string(storedKey(7, 0)) {
						return fmt.Errorf("the unavailable keys are listed as %+v", list)
					}
					return nil
				})
			}
			s.sameNodes()
		})
	}
}

func TestOneNodeThatHasLostEveryRangeIsNotReady(t *testing.T) {
	s := stock(t, 1, smallValues)
	n := s.Node(0)
	manifests, _ := filepath.Glob(filepath.Join(n.Dir, "store/data/MANIFEST-*"))
	for _, path := range manifests {
		info, err := os.Stat(path)
		check(t, err)
		check(t, os.Truncate(path, info.Size()/2))
	}
	check(t, n.Start())
	s.found(n)
	if status := s.status(); status.Waiting < storedRanges {
		t.Fatalf("only %d replicas have lost their data", status.Waiting)
	}
	eventually(t, func() error {
		if err := readyz(t, n); err == nil || !strings.Contains(err.Error(), "lost the data") {
			return fmt.Errorf("/readyz says %v", err)
		}
		return nil
	})
}

func TestDamageInTheRaftLogShowsInStatus(t *testing.T) {
	s := stock(t, 3, smallValues)
	s.flip(s.Node(0), "../log/*", s.value(7, storedKeys/2))
	s.resume()
	s.scrub()
	s.found(s.Node(0))
	s.prints("damage in the Raft log", "status")
	s.sound()
	s.reads()
}

func TestAStoreThatIsSetAsideShowsInStatus(t *testing.T) {
	s := stock(t, 3, smallValues)
	n := s.Node(0)
	s.flip(n, "../../identity.json", []byte("luster"))
	s.resume()
	s.found(n)
	s.prints("set-aside-1", "status")
	if found := metric(t, n, "drover_damage_found_total"); found != 1 || n.ID() == s.ids[0] {
		t.Errorf("%v, which was %v, has %v findings", n.ID(), s.ids[0], found)
	}
}

// crampedDisk has too little room for a copy of anything, even of a damaged replica.
var crampedDisk = faultinject.Room{Free: 200 << 20, Total: 8 << 30}

// On a disk that is over half full, the files that are kept are in the way of the new copies.
//
//gate:race
func TestKeptFilesMakeRoomOnceTheirRangesHaveTwoSoundCopies(t *testing.T) {
	needsCores(t, 2)
	for name, c := range map[string]struct{ harm, kept string }{
		"the original of a salvage": {"store/data/MANIFEST*", "store/data.damaged-1"},
		"a retired store":           {"store/log/*", "set-aside-1"},
	} {
		t.Run(name, func(t *testing.T) {
			cl := startFaulty(t, 3)
			l, n, other := cl.load(), cl.Node(0), cl.Node(1)
			kept := func() bool { _, err := os.Stat(filepath.Join(n.Dir, c.kept)); return err == nil }
			check(t, n.Stop(testContext(t)))
			removeFiles(t, filepath.Join(n.Dir, c.harm))
			cl.proxies[n.Index].SetRoom(crampedDisk)

			// With only one other copy in reach, the files stay however short the room is.
			other.Pause()
			check(t, n.Start())
			eventually(t, func() error { _, err := os.Stat(filepath.Join(n.Dir, c.kept)); return err })
			time.Sleep(4 * time.Second)
			if !kept() {
				t.Fatal("the files were deleted while their ranges had one copy")
			}
			other.Resume()
			eventually(t, func() error {
				if kept() {
					return errors.New("the files are still kept")
				}
				return nil
			})
			if cl.status().Settled() {
				t.Error("the copies came without waiting for room")
			}
			cl.proxies[n.Index].SetRoom(faultinject.Room{})
			l.finish()
		})
	}
}

// Each copy has seen things of the others that the older ones have forgotten.
func TestDisksRestoredFromDifferentMomentsAreSetAsideWhole(t *testing.T) {
	c := start(t, localcluster.Options{})
	l := c.load()
	var restores []func()
	var ids []ranges.NodeID
	var copies []map[string]int64
	for _, n := range c.Nodes() {
		check(t, n.Stop(testContext(t)))
		restores, ids, copies = append(restores, backUp(t, n.Dir)), append(ids, n.ID()), append(copies, dataFiles(t, n.Dir+"/store"))
		c.startNodes(n)
		c.wait()
	}
	l.finish()
	c.Kill()
	for _, restore := range restores {
		restore()
	}
	// The newest copy is the witness against the other two.
	check(t, c.Node(2).Start())
	eventually(t, func() error {
		resp, err := c.Node(2).Get(testContext(t), "/healthz")
		if err != nil {
			return err
		}
		return resp.Body.Close()
	})
	for i, n := range c.Nodes()[:2] {
		check(t, n.Start())
		eventually(t, func() error { _, err := os.Stat(n.Dir + "/set-aside-1"); return err })
		if id, err := identity.Read(n.Dir + "/set-aside-1"); id.Node != ids[i] || id.RetiredFor == "" {
			t.Errorf("%v was set aside as %+v: %v", ids[i], id, err)
		}
		if got := dataFiles(t, n.Dir+"/set-aside-1"); !maps.Equal(got, copies[i]) {
			t.Errorf("%v had the files %v, and kept %v", ids[i], copies[i], got)
		}
	}
}

// dataFiles returns the sizes of a store's files of data.
func dataFiles(t *testing.T, store string) map[string]int64 {
	sizes := map[string]int64{}
	entries, err := os.ReadDir(store + "/data")
	check(t, err)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && slices.Contains([]string{".sst", ".blob", ".tray", ".base"}, filepath.Ext(entry.Name())) {
			sizes[entry.Name()] = info.Size()
		}
	}
	return sizes
}
