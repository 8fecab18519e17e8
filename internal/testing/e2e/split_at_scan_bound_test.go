package e2e

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// A scan may start at a key of MaxKeyBytes+1, since the next page begins at the last key followed by
// a zero byte. A busy range splits at one of its requests' keys, and a backup lists where the ranges
// begin. Whatever those starts are, the backup must restore.
func TestABackupRestoresAfterALoadSplitAmongTheLongestKeys(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	want := dataset{}
	var starts [][]byte
	for i := range 16 {
		key := fmt.Sprintf("%02d", i) + strings.Repeat("k", client.MaxKeyBytes-2)
		want[key], starts = "v", append(starts, []byte(key+"\x00"))
	}
	c.store(want)

	// Readers page through the keys, as docs/redis.md says to, until the range has split by load.
	db, stop := c.dial(c.Nodes()...), make(chan struct{})
	var readers sync.WaitGroup
	for reader := range 16 {
		readers.Go(func() {
			for i := reader; ; i++ {
				select {
				case <-stop:
					return
				default:
					_, _ = db.Do(t.Context(), client.ScanPage(starts[i%len(starts)], nil, 1)) // Only the load matters.
				}
			}
		})
	}
	began := time.Now()
	for len(c.ranges()) == 1 && time.Since(began) < 40*time.Second {
		time.Sleep(200 * time.Millisecond)
	}
	close(stop)
	readers.Wait()
	for _, r := range c.ranges() {
		t.Logf("after %v of reads, %v starts at a key of %d bytes", time.Since(began).Round(time.Second), r.ID, len(r.Start))
	}

	url := "file://" + t.TempDir()
	c.run("backup", "--to", url)
	restored := c.another(localcluster.Options{})
	restored.run("restore", "--from", url)
	restored.contents().mustEqual(t, want)
}
