package e2e

import (
	"context"
	"errors"
	"flag"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

var (
	wedgeDiskMiB    = flag.Int64("wedge.disk", 1024, "the size of each disk, in MiB of memory")
	wedgeNodes      = flag.Int("wedge.nodes", 3, "how many nodes")
	wedgeKeyBytes   = flag.Int("wedge.key", 1000, "the size of the keys, at least 16")
	wedgeValueBytes = flag.Int("wedge.value", 100, "the size of the values")
)

// Deletes take room until they have been compacted. If they took three quarters of the reserve, the
// engine could write no file, and nothing would ever be freed. A longer case that showed that too is
// -wedge.nodes 1 -wedge.disk 2048 -wedge.key 200.
func TestDeletingSmallValuesFromAFullDiskFreesIt(t *testing.T) {
	needsCores(t, 4)
	c := start(t, localcluster.Options{
		Nodes: *wedgeNodes, Flags: []string{"--memory", "2GiB"}, Prepare: disksOfSize(t, *wedgeDiskMiB, []int{0, 1, 2}[:*wedgeNodes]...),
	})
	db, value := c.dial(c.Nodes()...), make([]byte, *wedgeValueBytes)
	key := func(i int64) []byte {
		return []byte(strings.Repeat(string(scatteredKey(i)), *wedgeKeyBytes/16+1)[:*wedgeKeyBytes])
	}
	// persist repeats a call for as long as the promise allows the space to take.
	persist := func(limit time.Duration, call func(context.Context) error) (err error) {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		for err = call(ctx); err != nil && ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			if again := call(ctx); ctx.Err() == nil {
				err = again
			}
		}
		return err
	}
	keys, err := inParallel(func(i int64) error {
		err := untilAnswered(t, func(ctx context.Context) error { return db.Put(ctx, key(i), value) })
		if refusedAsFull(err) { // A compaction may be about to end.
			err = persist(5*time.Second, func(ctx context.Context) error { return db.Put(ctx, key(i), value) })
		}
		return err
	})
	t.Logf("%d keys fit, and %d MiB are free: %v", keys, c.leastFree()>>20, err)

	errDone := errors.New("all are deleted")
	begun, err := inParallel(func(i int64) error {
		if i >= keys {
			return errDone
		}
		return persist(hangTimeout, func(ctx context.Context) error { return db.Delete(ctx, key(i)) })
	})
	if err != errDone {
		t.Errorf("after %d deletes, %d MiB are free, and a delete has failed for %v: %v", begun, c.leastFree()>>20, hangTimeout, err)
	} else if err = persist(hangTimeout, func(ctx context.Context) error { return db.Put(ctx, key(0), value) }); err != nil {
		t.Errorf("%v after the last delete, %d MiB are free: %v", hangTimeout, c.leastFree()>>20, err)
	} else {
		return
	}

	get := func(ctx context.Context) error { _, _, err := db.Get(ctx, key(keys/2)); return err }
	t.Log("a read:", persist(10*time.Second, get))
	for _, n := range c.Nodes() {
		n.Kill()
		check(t, n.Start())
	}
	t.Log("a read after a restart:", persist(20*time.Second, get))
}
