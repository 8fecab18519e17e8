package e2e

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/drover-kv/drover/internal/testing/knownbug"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// One key is written again and again, so the data does not grow. The node has 84 MiB above its reserve, and keeps 128 of log.
func TestANearlyFullNodeDoesNotFillWithItsLog(t *testing.T) {
	needsCores(t, 2)
	if knownbug.Expect(t, "log-retention-fills-a-nearly-full-disk", "is full, and keeps") {
		return
	}
	c := start(t, localcluster.Options{Prepare: smallDisks(t, 2)})
	n, db := c.Node(2), c.dial(c.Nodes()...)
	c.sound()
	c.leaveFree(n, 340)
	c.awaitNearlyFull(n)
	value, random := make([]byte, 256<<10), rand.NewChaCha8([32]byte{})
	for range 100 {
		for range 8 {
			_, _ = random.Read(value) // It cannot fail.
			check(t, db.Put(testContext(t), []byte("k"), value))
		}
		var logBytes int64
		files, _ := os.ReadDir(filepath.Join(n.Dir, "store", "log"))
		for _, file := range files {
			if info, err := file.Info(); err == nil {
				logBytes += info.Size()
			}
		}
		if metric(t, n, "drover_disk_full") == 1 && logBytes > 64<<20 {
			t.Fatalf("%v is full, and keeps %d MiB of log that no replica needs", n, logBytes>>20)
		}
	}
}
