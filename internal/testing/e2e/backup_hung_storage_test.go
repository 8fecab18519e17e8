package e2e

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/backup/bucket/s3test"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// backup.md: if the storage fails for a minute, "the command gives up and says why". Here it takes requests,
// and never answers them.
func TestABackupGivesUpOnStorageThatDoesNotAnswer(t *testing.T) {
	needsCores(t, 2)
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{Nodes: 1}))
	c.run("put", "k", "v")
	server.Intercept(func(r *http.Request, _ string) int {
		if isPart(r, http.MethodPut) {
			<-r.Context().Done()
		}
		return 0
	})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	if out, err := c.Run(ctx, "backup", "--to", s3URL); ctx.Err() != nil || err == nil {
		t.Errorf("after three minutes the command has not given up: %v. It has printed %q", err, out)
	}
}

// A gateway takes a part at once, and answers when it has passed it on over a slow link.
func TestABackupWaitsForStorageThatIsSlowToAnswer(t *testing.T) {
	needsCores(t, 2)
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{Nodes: 1}))
	c.run("put", "k", "v")
	server.Intercept(func(r *http.Request, _ string) int {
		if isPart(r, http.MethodPut) && !clock.Sleep(r.Context(), 25*time.Second) {
			return http.StatusServiceUnavailable
		}
		return 0
	})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	_, err := c.Run(ctx, "backup", "--to", s3URL)
	check(t, err)
	c.run("restore", "--from", s3URL, "--check")
}
