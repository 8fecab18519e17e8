package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/faultinject"
)

// The disk is too full for storage to create a file, so the node can start only by giving up all its data.
func TestANodeWithoutRoomForItsSalvageStartsIfOthersHaveItsData(t *testing.T) {
	long(t)
	cl := startFaulty(t, 3)
	s, n, other := cl.stock(smallValues), cl.Node(0), cl.Node(1)
	s.rot(n, 7)
	check(t, os.WriteFile(filepath.Join(n.Dir, "store/data/DAMAGED"), []byte("{}"), 0o600))
	cl.proxies[n.Index].SetRoom(faultinject.Room{Free: 8 << 20, Total: 256 << 20})
	ballast := filepath.Join(n.Dir, "store/data/ballast") // This makes the store seem large.
	check(t, errors.Join(os.WriteFile(ballast, nil, 0o600), os.Truncate(ballast, 240<<20)))
	logged := func(text string) int {
		log, err := os.ReadFile(n.LogFile)
		check(t, err)
		return bytes.Count(log, []byte(text))
	}
	// A start stands for the node's own next try, which is minutes away.
	givesUp := func() bool {
		waits := logged("or has more room")
		n.Kill()
		check(t, n.Start())
		eventually(t, func() error {
			if logged("or has more room") == waits && logged("giving up all") == 0 {
				return errors.New("the salvage has not ended")
			}
			return nil
		})
		return logged("giving up all") > 0
	}

	s.startNodes(other, s.Node(2))
	s.reads()
	if givesUp() {
		t.Fatal("the node gave up its data before it was declared dead")
	}
	s.run("set", "dead-after", "3s")
	eventually(t, func() error {
		if nodes := s.status().Nodes; !slices.ContainsFunc(nodes, func(m api.Node) bool { return m.ID == s.ids[0] && m.State == api.Dead }) {
			return fmt.Errorf("the nodes are %+v", nodes)
		}
		return nil
	})
	s.run("set", "dead-after", "5m")
	check(t, os.Truncate(ballast, 0))
	if givesUp() {
		t.Fatal("the node gave up data for which it would have no room")
	}
	check(t, os.Truncate(ballast, 240<<20))
	other.Kill()
	if givesUp() {
		t.Fatal("the node gave up its data while its ranges had one other copy")
	}

	s.startNodes(other)
	s.reads()
	eventually(t, func() error { // The planner may not yet have heard of every leader.
		if !givesUp() {
			return errors.New("the node waits for room")
		}
		return nil
	})
	eventually(t, func() error {
		if logged("deleting files that were kept") == 0 {
			return errors.New("the files are still kept")
		}
		return nil
	})
	cl.proxies[n.Index].SetRoom(faultinject.Room{})
	s.pids = []int{n.PID(), other.PID(), s.Node(2).PID()}
	s.heals()
}
