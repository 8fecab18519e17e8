package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

func (c cluster) recovery(args ...string) (r api.Recovery) {
	c.t.Helper()
	check(c.t, json.Unmarshal([]byte(c.run(append([]string{"recover", "--json"}, args...)...)), &r))
	return r
}

func lostFlag(ids ...ranges.NodeID) string {
	return "--lost=" + strings.ReplaceAll(strings.Trim(fmt.Sprint(ids), "[]"), " ", ",")
}

// wipeAndStart gives each of the nodes an empty disk.
func (c cluster) wipeAndStart(nodes ...*localcluster.Node) {
	c.t.Helper()
	for _, n := range nodes {
		check(c.t, os.RemoveAll(n.Dir))
		check(c.t, n.Start())
	}
}

// counters increments one key in each range, until it is stopped.
type counters struct {
	stop             func()
	acked, undecided [storedRanges]int64
}

func counterKey(r int) []byte { return fmt.Appendf(nil, "r%02d/counter", r) }

func startCounters(t *testing.T, db *client.Client) *counters {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	c := &counters{stop: func() { cancel(); writers.Wait() }}
	t.Cleanup(c.stop)
	for r := range storedRanges {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if _, err := db.Increment(ctx, counterKey(r), 1); err == nil {
					c.acked[r]++
				} else if errors.Is(err, client.ErrUnknown) {
					c.undecided[r]++
				}
			}
		})
	}
	return c
}

// check requires that no increment applied twice, and that none was lost outside the spans that r lists.
func (c *counters) check(t *testing.T, db *client.Client, r api.Recovery) {
	for i := range storedRanges {
		value, _, err := db.Get(testContext(t), counterKey(i))
		check(t, err)
		count, _ := strconv.ParseInt(string(value), 10, 64)
		listed := slices.ContainsFunc(r.Spans, func(s api.DeadSpan) bool { return s.Span().Contains(counterKey(i)) })
		if count > c.acked[i]+c.undecided[i] || count < c.acked[i] && !listed {
			t.Errorf("%s is %d after %d increments and %d undecided; its span is listed: %v", counterKey(i), count, c.acked[i], c.undecided[i], listed)
		}
	}
}

// spareOneRange moves a replica, if need be, so that the loss of two nodes leaves the range of key
// its majority. Otherwise it would be chance whether any range kept one.
func (c cluster) spareOneRange(key string, lost []*localcluster.Node) ranges.RangeID {
	r := c.ranges("--key", key)[0]
	holds := func(n *localcluster.Node) bool {
		return slices.ContainsFunc(r.Replicas, func(rep api.Replica) bool { return rep.Node == n.ID() })
	}
	if others := c.others(lost...); holds(lost[0]) && holds(lost[1]) {
		to := others[slices.IndexFunc(others, func(n *localcluster.Node) bool { return !holds(n) })]
		c.run("move", r.ID.String(), "--from", lost[0].ID().String(), "--to", to.ID().String(), "--wait")
	}
	return r.ID
}

// doomOneRange is the opposite of spareOneRange.
func (c cluster) doomOneRange(key string, lost []*localcluster.Node) {
	for _, to := range lost {
		r := c.ranges("--key", key)[0]
		if !slices.ContainsFunc(r.Replicas, func(rep api.Replica) bool { return rep.Node == to.ID() }) {
			from := r.Replicas[slices.IndexFunc(r.Replicas, func(rep api.Replica) bool { return !slices.Contains(lost, c.ByID(rep.Node)) })]
			c.run("move", r.ID.String(), "--from", from.Node.String(), "--to", to.ID().String(), "--wait")
		}
	}
}

// systemNodes returns n of the nodes that hold the system range.
func (c cluster) systemNodes(n int) (nodes []*localcluster.Node, ids []ranges.NodeID) {
	for _, rep := range c.status().SystemRange.Replicas[:n] {
		nodes, ids = append(nodes, c.ByID(rep.Node)), append(ids, rep.Node)
	}
	return nodes, ids
}

//gate:race
//gate:disk
func TestRecoverFromTheLossOfTwoNodesAndTheSystemRange(t *testing.T) {
	needsCores(t, 2)
	s := stock(t, 5, smallValues)
	s.resume()
	s.wait()
	s.pauseMoves()
	lost, ids := s.systemNodes(2)
	spared := s.spareOneRange("r03", lost)
	s.doomOneRange("r04", lost)
	db := s.dial(s.Nodes()...) // It must follow the recovery without being dialed again.
	load := startCounters(t, db)

	s.refuses("for good first", "recover", lostFlag(ids...), "--yes")
	lost[0].Kill()
	lost[1].Pause()
	s.refuses("no answer from "+ids[1].String(), "recover", lostFlag(ids[0]), "--yes")

	var asked sync.WaitGroup
	asked.Go(func() {
		out, err := s.Run(testContext(t), "scan", "", "", "--skip-unavailable")
		if err != nil || strings.Contains(out, "r04/00") || !strings.Contains(out, "r03/00") {
			t.Errorf("a scan of what is available ended with %v, and printed %.300q", err, out)
		}
	})
	s.prints("Nothing has been changed", "recover", "--lost", ids[0].String()+","+lost[1].Listen)
	asked.Wait()
	if status := s.status(); status.Planner != 0 {
		t.Fatalf("the plan alone has brought back the planner: %+v", status)
	}

	report := s.recovery(lostFlag(ids...), "--yes")
	if report.System == nil || report.Rebuilt == 0 || report.Rebuilt+report.Working != storedRanges {
		t.Errorf("the report is %+v", report)
	}
	s.sound()
	s.reads()
	load.stop()
	load.check(t, db, report)
	if now := s.ranges("--key", "r03")[0].ID; now != spared {
		t.Errorf("%v could commit, but was replaced by %v", spared, now)
	}

	// A lost store that returns must start afresh, under an ID that its planner cannot have given out.
	check(t, lost[0].Start())
	lost[1].Resume()
	for i, n := range lost {
		s.replaced(n, ids[i])
		if n.ID() < 10_000 {
			t.Errorf("%v has joined as %v", ids[i], n.ID())
		}
	}
	for _, n := range s.others(lost...) {
		if _, err := os.Stat(filepath.Join(n.Dir, "recovery-1.json")); err != nil {
			t.Error(err)
		}
		n.Kill()
	}
	s.startNodes(s.others(lost...)...)
	s.sound()
	s.reads()
	s.prints("recovery 1, at", "status")
	s.prints("nothing to recover", "recover", lostFlag(ids...), "--yes")
}

//gate:race
func TestRecoverGoesOnAfterAnInterruption(t *testing.T) {
	needsCores(t, 2)
	s := stock(t, 3, smallValues)
	survivor, lost := s.Node(0), s.others(s.Node(0))
	s.wipeAndStart(lost...)
	s.startNodes(survivor)

	ended := make(chan error, 1)
	go func() {
		_, err := survivor.Run(testContext(t), "recover", lostFlag(s.ids[1:]...), "--yes")
		ended <- err
	}()
	// The report is written after the fence, and before the first range is rebuilt.
	for began := time.Now(); time.Since(began) < hangTimeout; time.Sleep(time.Millisecond) {
		if _, err := os.Stat(filepath.Join(survivor.Dir, "recovery-1.json")); err == nil {
			break
		}
	}
	survivor.Kill()
	t.Logf("the first run ended with: %v", <-ended)
	s.startNodes(survivor)

	s.run("recover", "--yes")
	s.sound()
	s.reads()
	if all := s.status().Recoveries; len(all) != 1 || all[0].Rebuilt == 0 || !slices.Equal(all[0].Lost, slices.Sorted(slices.Values(s.ids[1:]))) {
		t.Errorf("the recoveries on record are %+v", all)
	}
}

// readsOutside checks that each key reads as it was written, unless it is in a span of which report has
// no copy. It returns how many keys are.
func (s *stocked) readsOutside(report api.Recovery) (given int) {
	db := s.dial(s.Nodes()...)
	for r := range storedRanges {
		for k := range storedKeys {
			i := slices.IndexFunc(report.Spans, func(span api.DeadSpan) bool {
				return span.Remedy != api.Rebuilt && span.Span().Contains(storedKey(r, k))
			})
			want := s.value(r, k)
			if i >= 0 {
				given, want = given+1, nil
			}
			if i >= 0 && report.Spans[i].Remedy == api.Missing {
				continue
			}
			if got, _, err := db.Get(testContext(s.t), storedKey(r, k)); err != nil || !bytes.Equal(got, want) {
				s.t.Fatalf("%s reads as %.30q, %v", storedKey(r, k), got, err)
			}
		}
	}
	return given
}

//gate:race
func TestRecoverKeepsWhatCanBeReadOfTheOnlyCopy(t *testing.T) {
	needsCores(t, 2)
	for name, valueBytes := range map[string]int{"table": smallValues, "blob": largeValues} {
		t.Run(name, func(t *testing.T) {
			s := stock(t, 1, valueBytes)
			s.rot(s.Node(0), 7)
			s.resume()
			s.scrub()
			s.found(s.Node(0))

			s.refuses("--allow-empty", "recover", "--yes")
			partial := s.recovery()
			soon, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, _, err := s.dial(s.Node(0)).Get(soon, storedKey(7, storedKeys/2)); !errors.Is(err, client.ErrNotApplied) {
				t.Errorf("a read of the damaged key ended with %v", err)
			}
			if lost := s.readsOutside(partial); lost == 0 || lost >= storedKeys || !partial.Spans[0].Damaged {
				t.Errorf("%d keys cannot be read, by %+v", lost, partial)
			}

			t.Logf("%d keys are given up", s.readsOutside(s.recovery("--allow-empty", "--yes")))
			s.run("put", string(storedKey(7, storedKeys/2)), "again")
			eventually(t, func() error {
				if status := s.status(); status.Stale != "" || status.Unavailable+status.Waiting > 0 {
					return fmt.Errorf("the status is %+v", status)
				}
				return nil
			})
			if len(keptFiles(s.Node(0))) != 1 {
				t.Error("the damaged files are gone, although their keys have one copy")
			}
		})
	}
}

func TestRecoverJoinsCopiesThatAreDamagedInDifferentPlaces(t *testing.T) {
	s := stock(t, 3, largeValues)
	for i, n := range s.Nodes() {
		s.flip(n, "*", s.value(7, []int{5, 30, 55}[i]))
	}
	s.resume()
	s.scrub()
	s.found(s.Nodes()...)
	if report := s.recovery("--yes"); report.Rebuilt < 2 || report.Missing > 0 || len(report.Lost) > 0 {
		t.Errorf("the report is %+v", report)
	}
	s.sound()
	s.reads()
	eventually(t, func() error {
		if kept := keptFiles(s.Node(0)); len(kept) > 0 {
			return fmt.Errorf("%v is still kept", kept)
		}
		return nil
	})
}

// A store whose log or identity is gone retires, and cannot join again without the system range.
// Here what is left of it has the only copy of a write.
//
//gate:race
func TestRecoverReadsStoresThatAreSetAside(t *testing.T) {
	needsCores(t, 2)
	for left, gone := range map[string]string{"data": "log", "log": "data"} {
		t.Run("only the "+left, func(t *testing.T) {
			s := stock(t, 3, smallValues)
			s.resume()
			s.wait()
			s.Node(0).Kill()
			s.run("put", "r05/late", "only two have this")
			if left == "data" {
				// A follower has a write only in its log until it hears of the commit. The next append tells it.
				s.run("put", "r05/later", "this one may be lost")
			}
			for _, n := range s.Nodes()[1:] {
				check(t, n.Stop(testContext(t)))
			}
			removeFiles(t, filepath.Join(s.Node(1).Dir, "store", gone))
			lost := s.ids[2:]
			if left == "log" { // A store does not retire for the loss of its data alone.
				s.flip(s.Node(1), "../../identity.json", []byte("luster"))
				lost = s.ids[1:]
			}
			s.startNodes(s.Node(0))
			check(t, s.Node(1).Start())
			s.wipeAndStart(s.Node(2))
			eventually(t, func() error {
				_, err := os.Stat(filepath.Join(s.Node(1).Dir, "set-aside-1"))
				return err
			})

			if out := s.run("recover", lostFlag(lost...), "--yes"); left == "data" && !strings.Contains(out, "set-aside-1/data") {
				t.Errorf("recover does not name the store that was set aside: %s", out)
			}
			s.sound()
			s.reads()
			s.prints("only two have this", "get", "r05/late")
		})
	}
}

func TestRecoverOneNodeThatHasRetiredItsStore(t *testing.T) {
	s := stock(t, 1, smallValues)
	s.flip(s.Node(0), "../../identity.json", []byte("luster"))
	check(t, s.Node(0).Start())
	s.run("recover", lostFlag(s.ids[0]), "--yes")
	s.reads()
}

// Files without an identity may be another cluster's, so a recovery cannot use them. The operator must
// hear of them before giving up the keys that they may hold.
func TestRecoverNamesAStoreThatItCannotIdentify(t *testing.T) {
	s := stock(t, 1, smallValues)
	s.flip(s.Node(0), "../../identity.json", []byte("luster"))
	s.flip(s.Node(0), "../identity.json", []byte("luster"))
	files := dataFiles(t, filepath.Join(s.Node(0).Dir, "store"))
	check(t, s.Node(0).Start())

	s.prints("set-aside-1", "recover", lostFlag(s.ids[0]), "--allow-empty")
	report := s.recovery(lostFlag(s.ids[0]), "--allow-empty", "--yes")
	if report.Rebuilt > 0 || report.Emptied == 0 || len(report.Notes) != 1 || !strings.Contains(report.Notes[0], "set-aside-1") {
		t.Errorf("the report is %+v", report)
	}
	if !maps.Equal(dataFiles(t, filepath.Join(s.Node(0).Dir, "set-aside-1")), files) {
		t.Error("the files that were left out have changed")
	}
}

func TestRecoverRefusesWhenNothingIsLeft(t *testing.T) {
	s := stock(t, 1, smallValues)
	s.flip(s.Node(0), "../../identity.json", []byte("luster"))
	check(t, os.RemoveAll(filepath.Join(s.Node(0).Dir, "store")))
	check(t, s.Node(0).Start())
	s.refuses("nothing to recover from", "recover", lostFlag(s.ids[0]), "--allow-empty", "--yes")
}

//gate:race
func TestRecoverDuringAnUpgradeLeavesTheWayBack(t *testing.T) {
	needsCores(t, 2)
	u := startUpgrade(t, 3)
	u.run("put", "key", "value")
	u.run("verify")
	survivor, lost := u.Node(0), u.others(u.Node(0))
	gone := lostFlag(lost[0].ID(), lost[1].ID())
	u.install(u.current, survivor)
	lost[0].Kill()
	lost[1].Kill()

	u.run("recover", gone, "--yes")
	u.prints("value", "get", "key")
	if got := u.status().Version; got != version.Previous {
		t.Errorf("the cluster's version is %v", got)
	}
	check(t, survivor.Stop(testContext(t)))
	survivor.Binary = u.old
	u.startNodes(survivor)
	u.prints("value", "get", "key")
}

// The crash leaves the later writes only in the log, and the damage leaves the data only in kept files.
func TestRecoverReplaysTheLogAndKeepsTimesToLive(t *testing.T) {
	const long, short = time.Hour, 5 * time.Second
	s := stock(t, 1, smallValues)
	n := s.Node(0)
	s.resume()
	db, ctx, began := s.dial(n), testContext(t), time.Now()
	check(t, db.PutWithTTL(ctx, []byte("r07/long"), []byte("stays"), long))
	check(t, db.PutWithTTL(ctx, []byte("r07/short"), []byte("goes"), short))
	check(t, db.Delete(ctx, storedKey(7, 0)))
	for range 3 {
		_, err := db.Increment(ctx, counterKey(7), 2)
		check(t, err)
	}
	s.run("split", "r07/m")
	check(t, db.Put(ctx, []byte("r07/split"), []byte("after")))
	n.Kill()
	s.rot(n, 7)
	s.startNodes(n)
	s.scrub()
	s.found(n)

	if report := s.recovery("--allow-empty", "--yes"); !slices.ContainsFunc(report.Spans, func(s api.DeadSpan) bool { return s.Entries > 0 }) {
		t.Logf("the engine flushed before the crash, so nothing was replayed: %+v", report)
	}
	for key, want := range map[string]string{"r07/long": "stays", "r07/split": "after", string(counterKey(7)): "6", string(storedKey(7, 0)): ""} {
		if got, _, err := db.Get(ctx, []byte(key)); err != nil || string(got) != want {
			t.Errorf("%s reads as %.30q, %v", key, got, err)
		}
	}
	if left, _, err := db.TTL(ctx, []byte("r07/long")); err != nil || left > long || left < long-time.Since(began) {
		t.Errorf("%v after it was given %v to live, a key has %v left: %v", time.Since(began), long, left, err)
	}
	eventually(t, func() error {
		if _, found, err := db.Get(ctx, []byte("r07/short")); err != nil || found {
			return fmt.Errorf("the key has not expired: %v", err)
		}
		return nil
	})
}

//gate:race
func TestRecoverWaitsForADiskThatTurnsUp(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 4, TLS: true})
	c.pauseMoves()
	c.run("split", "m")
	c.run("put", "a", "left")
	c.run("put", "z", "right")
	c.wait()
	lost := c.others(c.Node(0))
	c.doomOneRange("z", lost)
	c.run("verify")
	var ids []ranges.NodeID
	for _, n := range lost {
		ids = append(ids, n.ID())
		n.Kill()
	}
	if out, err := c.Run(testContext(t), "recover", lostFlag(ids...), "--yes"); err == nil || !strings.Contains(out, "no copy has survived") {
		t.Fatalf("without a copy, recover ended with %v and printed %s", err, out)
	}
	if out, err := c.Run(testContext(t), "get", "z"); err == nil || !strings.Contains(err.Error(), "not applied") {
		t.Errorf("a key without a copy reads as %q, %v", out, err)
	}

	check(t, lost[0].Start())
	eventually(t, func() error {
		if id := lost[0].ID(); id == ids[0] || id == 0 {
			return fmt.Errorf("%v is still store %v", lost[0], id)
		}
		return nil
	})
	c.prints("set-aside-1/data", "recover", "--yes")
	c.prints("left", "get", "a")
	c.prints("right", "get", "z")
}

// Their machines were switched off, as the operator is told to see to. So they wait for the third voter, which would bar them.
func TestStoresThatWereNamedAsLostTakeNoWrite(t *testing.T) {
	needsCores(t, 2)
	s := stock(t, 3, smallValues)
	survivor, lost := s.Node(0), s.others(s.Node(0))
	s.startNodes(survivor)
	s.run("recover", lostFlag(s.ids[1:]...), "--yes")
	survivor.Kill()
	for _, n := range lost {
		check(t, n.LoseToken())
		check(t, n.Start())
	}
	for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(100 * time.Millisecond) {
		if _, err := lost[0].Run(testContext(t), "put", "k", "v"); err == nil {
			t.Fatal("the lost stores confirmed a write that the recovered cluster lacks")
		}
	}
}
