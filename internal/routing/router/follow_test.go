package router

import (
	"context"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
)

func TestAnIdleRouterThatKeepsLosingItsConnectionComesBackMoreSlowly(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const interval = 50 * time.Millisecond
		c, r := start(t, 3)
		go r.follow(interval)
		for giveUp := time.Now().Add(20 * time.Second); time.Now().Before(giveUp); time.Sleep(interval / 2) {
			for id := range ranges.NodeID(3) {
				c.Fill(id + 1)
			}
			for _, n := range r.nodes.all() {
				if conn := n.conn.Load(); conn != nil {
					conn.Close()
				}
			}
			evicted := time.Now()
			for _, lookups := c.Seen(); lookups == 0; _, lookups = c.Seen() {
				if time.Now().After(giveUp) {
					t.Fatal("it did not come back")
				}
				time.Sleep(time.Millisecond)
			}
			if time.Since(evicted) > 10*interval {
				return
			}
		}
		t.Error("it always came straight back")
	})
}

// To a router, a node that has crashed and is back looks like one that has closed its connection, but has room.
func TestAnIdleRouterFollowsTheClusterAfterCrashes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const interval = 50 * time.Millisecond
		c, r := start(t, 3)
		go r.follow(interval)
		for range 5 {
			for _, n := range r.nodes.all() {
				if conn := n.conn.Load(); conn != nil {
					conn.Close()
				}
			}
			giveUp := time.Now().Add(20 * time.Second)
			for _, lookups := c.Seen(); lookups == 0; _, lookups = c.Seen() {
				if time.Now().After(giveUp) {
					t.Fatal("it did not come back")
				}
				time.Sleep(time.Millisecond)
			}
			time.Sleep(interval / 2)
		}
		old := []ranges.NodeID{1, 2, 3}
		for _, id := range old {
			c.Start(id + 3)
			c.Move("k", id, id+3)
		}
		time.Sleep(5 * interval)
		for _, id := range old {
			c.Kill(id)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := r.Do(ctx, get("k")); err != nil {
			t.Errorf("it has lost the cluster: %v", err)
		}
	})
}
