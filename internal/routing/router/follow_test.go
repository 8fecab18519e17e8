package router

import (
	"testing"
	"time"
)

func TestAnIdleRouterThatKeepsLosingItsConnectionComesBackMoreSlowly(t *testing.T) {
	const interval = 50 * time.Millisecond
	c, r := start(t, 3)
	go r.follow(interval)
	for giveUp := time.Now().Add(20 * time.Second); time.Now().Before(giveUp); time.Sleep(interval / 2) {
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
}
