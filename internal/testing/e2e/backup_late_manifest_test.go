package e2e

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/backup/bucket/s3test"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// The write of a backup's manifest is held up. The operator ends the command and, as backup.md says, runs it
// again in the same place. The first write then arrives. It must not spoil the backup that has succeeded.
func TestALateManifestDoesNotSpoilTheBackupThatFollowed(t *testing.T) {
	needsCores(t, 2)
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{}))
	c.fill(10, 10)

	var first atomic.Bool
	held, release := make(chan string, 1), make(chan struct{})
	server.Intercept(func(r *http.Request, node string) int {
		if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, archive.ManifestName) && first.CompareAndSwap(false, true) {
			held <- node
			select {
			case <-release:
			case <-t.Context().Done():
			}
		}
		return 0
	})
	interrupted := c.inBackground("backup", "--to", s3URL)
	interrupted.await(t, held)
	interrupted.kill()

	c.run("backup", "--to", s3URL)
	c.prints("is sound", "restore", "--from", s3URL, "--check")
	close(release)
	time.Sleep(time.Second) // For the server to carry out the request.
	c.prints("is sound", "restore", "--from", s3URL, "--check")
}
