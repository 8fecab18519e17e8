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

// Some services that speak S3's protocol answer a conditional write with 501.
func TestABackupNeedsNoConditionalWrites(t *testing.T) {
	needsCores(t, 2)
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{}))
	c.fill(10, 10)
	server.Intercept(func(r *http.Request, _ string) int {
		if r.Method == http.MethodPut && r.Header.Get("If-None-Match") != "" {
			return http.StatusNotImplemented
		}
		return 0
	})
	c.run("backup", "--to", s3URL)
	c.prints("is sound", "restore", "--from", s3URL, "--check")
}

// Others ignore the condition. A late manifest then replaces that of the next backup, which must restore all the same.
func TestALateManifestLeavesASoundBackupWhereNothingStopsIt(t *testing.T) {
	needsCores(t, 2)
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{}))
	c.fill(10, 10)

	var first atomic.Bool
	held, release := make(chan string, 1), make(chan struct{})
	server.Intercept(func(r *http.Request, node string) int {
		r.Header.Del("If-None-Match")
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

	c.run("put", "between", "the tries")
	c.run("backup", "--to", s3URL)
	close(release)
	time.Sleep(time.Second) // For the server to carry out the request.
	c.prints("is sound", "restore", "--from", s3URL, "--check")
	spare := c.another(usingS3(server, localcluster.Options{Nodes: 1}))
	spare.run("restore", "--from", s3URL)
	spare.contents().mustEqual(t, c.contents())
}
