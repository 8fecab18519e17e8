package e2e

import (
	"fmt"
	"testing"
	"time"
)

// The leader's clock gains 1%, which is 200 ms in the keys' life. Its node also keeps renaming one of them.
func TestAFastClockExpiresNoKeyEarly(t *testing.T) {
	needsCores(t, 2)
	c := startFaulty(t, 3)
	c.wait("--even")
	c.pauseMoves()
	fast := c.leaderOf("k")
	c.proxies[fast.Index].SlowClock(-0.01)
	time.Sleep(10 * time.Second) // A new rate shows only once it has added up to a few round trips.

	const life = 20 * time.Second
	sent := time.Now()
	for _, key := range []string{"k", "r0"} {
		eventually(t, func() error { return replies(t, fast, fmt.Sprint("SET ", key, " v PX ", life.Milliseconds()), "+OK") })
	}
	for i := 0; time.Since(sent) < life; i++ {
		askRedis(t, fast, fmt.Sprintf("RENAME r%d r%d", i%2, 1-i%2))
		if left := askRedis(t, fast, "EXISTS k r0 r1"); (left == ":0" || left == ":1") && time.Since(sent) < life {
			t.Fatalf("EXISTS gives %s after %v", left, time.Since(sent))
		}
		time.Sleep(20 * time.Millisecond)
	}
	eventually(t, func() error { return replies(t, fast, "EXISTS k r0 r1", ":0") })
	t.Logf("both are gone after %v", time.Since(sent))
}
