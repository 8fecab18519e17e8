package e2e

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/drover-kv/drover/internal/backup/bucket/s3test"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// The operator runs a restore again that seems to be stuck. The second command finds the cluster empty, and checks
// the backup. Meanwhile the first writes some keys, and is interrupted. The restore must still be resumable.
func TestASecondRestoreDoesNotDeleteTheRecordOfTheFirst(t *testing.T) {
	needsCores(t, 2)
	server := s3test.Start(t)
	source := start(t, usingS3(server, localcluster.Options{Nodes: 1}))
	want := dataset{}
	for i := range 100_000 {
		want[groupKey(0, i)] = "restored"
	}
	source.store(want)
	source.run("backup", "--to", s3URL)
	source.Kill()

	// The only part is read by the first command's check, by its load, and then by the second command's check.
	var reads atomic.Int32
	held, release := make(chan string, 2), map[int32]chan struct{}{2: make(chan struct{}), 3: make(chan struct{})}
	server.Intercept(func(r *http.Request, node string) int {
		if !isPart(r, http.MethodGet) {
			return 0
		}
		if gate := release[reads.Add(1)]; gate != nil {
			held <- node
			select {
			case <-gate:
			case <-r.Context().Done():
			}
		}
		return 0
	})
	c := source.another(usingS3(server, localcluster.Options{}))
	first := c.inBackground("restore", "--from", s3URL)
	first.await(t, held)
	second := c.inBackground("restore", "--from", s3URL)
	second.await(t, held)
	close(release[2])
	c.awaitFirstKey()
	first.kill()
	close(release[3])
	<-second.ended

	if second.err != nil {
		t.Logf("the second command ended with %v", second.err)
		if keys := len(c.closedContents()); c.status().Restoring == "" {
			t.Errorf("the cluster has %d of %d keys, and the status shows no unfinished restore", keys, len(want))
		}
		c.run("restore", "--from", s3URL)
	}
	c.contents().mustEqual(t, want)
}
