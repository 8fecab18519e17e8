package e2e

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
	"github.com/drover-kv/drover/internal/testing/timelimit"
)

var twoFindingsDelay = flag.Duration("two-findings-read-delay", 10*time.Millisecond, "how long a read of the disk takes in TestVerifyTakesNoSoundRangeDown")

// Two nodes each have one bad bit, in different ranges. A third range has three sound replicas, and
// must go on answering while `drover verify` finds the bits. The disks read as slowly as hard disks do.
func TestVerifyTakesNoSoundRangeDown(t *testing.T) {
	needsCores(t, 4)
	const fillers, valueBytes = 200_000, 400
	s := &stocked{cluster: start(t, localcluster.Options{Nodes: 3, Binary: localtest.LabBinary(t)}), valueBytes: valueBytes}
	s.run("set", "scrub-rate", "off")
	split := []string{"split"}
	for r := 1; r < storedRanges; r++ {
		split = append(split, fmt.Sprintf("r%02d", r))
	}
	s.run(split...)
	db, ctx := s.dial(s.Nodes()...), t.Context()
	var writers errgroup.Group
	writers.SetLimit(256)
	for i := range fillers {
		writers.Go(func() error {
			return db.Put(ctx, fmt.Appendf(nil, "r%02d/f%016x", i%storedRanges, rand.Uint64()), bytes.Repeat([]byte{'f'}, valueBytes))
		})
	}
	check(t, writers.Wait())
	for r := range storedRanges {
		check(t, db.Put(ctx, storedKey(r, storedKeys/2), s.value(r, storedKeys/2)))
	}
	s.run("verify")
	for _, n := range s.Nodes() {
		check(t, n.Stop(testContext(t)))
		n.Flags = append(n.Flags, "--read-delay", twoFindingsDelay.String())
	}
	s.rot(s.Node(0), 3)
	s.rot(s.Node(1), 5)
	s.resume()
	s.wait()

	var (
		probe   sync.WaitGroup
		longest time.Duration
		failed  int
	)
	probing, stop := context.WithCancel(ctx)
	probe.Go(func() {
		for last := time.Now(); probing.Err() == nil; time.Sleep(20 * time.Millisecond) {
			if err := db.Put(ctx, storedKey(15, 0), []byte("probe")); err != nil {
				failed++
			} else {
				longest, last = max(longest, time.Since(last)), time.Now()
			}
		}
	})
	out, err := s.Run(ctx, "verify")
	t.Logf("verify: %s%v", out, err)
	s.found(s.Node(0), s.Node(1))
	s.wait()
	stop()
	probe.Wait()
	t.Logf("the longest time without a write was %v, and %d writes failed", longest, failed)
	if timelimit.Exceeded(longest, 5*time.Second) || failed > 0 {
		t.Error("a range with three sound replicas was down")
	}
}
