package client_test

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
)

func TestTheOnlySeedMayDieBeforeTheFirstCall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster, c := dial(t)
		cluster.Kill(2)
		if err := c.Put(t.Context(), []byte("k"), nil); err != nil {
			t.Fatal(err)
		}
	})
}

func TestAnIdleClientFollowsTheClusterToNewNodes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster, c := dial(t)
		if err := c.Put(t.Context(), []byte("k"), nil); err != nil {
			t.Fatal(err)
		}
		old := []ranges.NodeID{1, 2, 3}
		for _, id := range old {
			cluster.Start(id + 3)
			cluster.Move("k", id, id+3)
		}
		cluster.Seen()
		// The second lookup shows that the answer to the first has been heard.
		for asked, giveUp := 0, time.Now().Add(30*time.Second); asked < 2 && time.Now().Before(giveUp); time.Sleep(10 * time.Millisecond) {
			_, lookups := cluster.Seen()
			asked += lookups
		}
		for _, id := range old {
			cluster.Kill(id)
		}
		if err := c.Put(t.Context(), []byte("k"), nil); err != nil {
			t.Fatal(err)
		}
	})
}
