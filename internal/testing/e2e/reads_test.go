package e2e

import (
	"fmt"
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// The leader's loop never sees a read, and its node asks the followers only for those who cannot.
func TestWhoConfirmsARead(t *testing.T) {
	const reads = 200
	c := start(t, localcluster.Options{})
	c.wait("--even")
	c.pauseMoves()
	c.run("put", "k", "v")
	leader, client := c.leaderOf("k"), c.dial(c.Nodes()...)
	bare, get := dialOne(t, leader), wire.Request{Op: wire.Get, Range: c.ranges("--key", "k")[0].ID, Key: []byte("k")}
	for _, asker := range []struct {
		name     string
		confirms bool
		read     func() string
	}{
		{"a bare connection", false, func() string { return string(askOnce(t, bare, get).Value) }},
		{"the leader's Redis port", false, func() string { return askRedis(t, leader, "GET k") }},
		{"a follower's Redis port", true, func() string { return askRedis(t, c.others(leader)[0], "GET k") }},
		{"the Go client", true, func() string {
			value, _, err := client.Get(testContext(t), []byte("k"))
			check(t, err)
			return string(value)
		}},
	} {
		eventually(t, func() error { // A new client dials the followers by and by.
			confirmed, looped := metric(t, leader, "drover_reads_confirmed_total"), metric(t, leader, "drover_reads_in_loop_total")
			for range reads {
				if got := asker.read(); got != "v" {
					t.Fatalf("%s read %q", asker.name, got)
				}
			}
			confirmed, looped = metric(t, leader, "drover_reads_confirmed_total")-confirmed, metric(t, leader, "drover_reads_in_loop_total")-looped
			if looped > reads/10 || asker.confirms && confirmed > reads/10 || !asker.confirms && confirmed+looped < reads {
				return fmt.Errorf("of %d reads by %s, the leader confirmed %v, and its loop saw %v", reads, asker.name, confirmed, looped)
			}
			return nil
		})
	}
}
