package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/backup/bucket/s3test"
	"github.com/drover-kv/drover/internal/backup/job"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// moved returns the keys of d that begin with from, with into in its place.
func (d dataset) moved(from, into string) dataset {
	picked := dataset{}
	for key, value := range d {
		if rest, has := strings.CutPrefix(key, from); has {
			picked[into+rest] = value
		}
	}
	return picked
}

func (c cluster) restorePrefix(args ...string) (r job.PrefixRestored) {
	c.t.Helper()
	check(c.t, json.Unmarshal([]byte(c.run(append([]string{"restore", "--from", s3URL, "--json"}, args...)...)), &r))
	return r
}

// partsRead returns a function that says how many different parts have been read since.
func partsRead(server *s3test.Server) func() int {
	var mu sync.Mutex
	read := map[string]bool{}
	server.Intercept(func(r *http.Request, _ string) int {
		mu.Lock()
		defer mu.Unlock()
		if isPart(r, http.MethodGet) {
			read[r.URL.Path] = true
		}
		return 0
	})
	return func() int {
		mu.Lock()
		defer mu.Unlock()
		return len(read)
	}
}

// holdLoads lets each part be read once, which checks it, and so many of them again. Other reads wait for release.
func holdLoads(t *testing.T, server *s3test.Server, passing int) (held <-chan string, release func()) {
	var mu sync.Mutex
	reads, waiting, released := map[string]int{}, make(chan string, 100), make(chan struct{})
	server.Intercept(func(r *http.Request, node string) int {
		if !isPart(r, http.MethodGet) {
			return 0
		}
		mu.Lock()
		reads[r.URL.Path]++
		if reads[r.URL.Path] > 1 {
			passing--
		}
		holds := reads[r.URL.Path] > 1 && passing < 0
		mu.Unlock()
		if holds {
			select {
			case waiting <- node:
			default:
			}
			<-released
		}
		return 0
	})
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	return waiting, release
}

func TestAPrefixIsRestoredIntoAServingCluster(t *testing.T) {
	needsCores(t, 2)
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{}))
	want, db := c.fill(100, 100), c.dial(c.Nodes()...)
	check(t, db.PutWithTTL(testContext(t), []byte("g2/lease"), []byte("held"), time.Hour))
	want["g2/lease"] = "held"
	c.run("backup", "--to", s3URL)
	saved := maps.Clone(want)
	c.run("del", groupKey(2, 1))
	c.run("put", groupKey(2, 2), "newer")
	delete(want, groupKey(2, 1))
	want[groupKey(2, 2)] = "newer"

	for why, args := range map[string][]string{
		"no key that begins":     {"--prefix", "g2/x"},
		"has keys under":         {"--prefix", "g2/"},
		"has keys under \"g3/\"": {"--prefix", "g2/", "--into", "g3/"},
		"--prefix must have":     {"--prefix", ""},
		"--into must have":       {"--prefix", "g2/", "--into", ""},
		"needs --prefix":         {"--into", "undo/"},
		"shorter --into":         {"--prefix", "g2/", "--into", strings.Repeat("u", client.MaxKeyBytes-2)},
	} {
		c.refuses(why, append([]string{"restore", "--from", s3URL}, args...)...)
	}
	c.contents().mustEqual(t, want)

	read := partsRead(server)
	if r := c.restorePrefix("--prefix", "g2/", "--into", "undo/"); r.Keys+r.Kept != 101 || read() != r.Parts || r.Parts > 2 { // The prefix begins just before its range.
		t.Errorf("it read %d parts, and says %+v", read(), r)
	}
	maps.Copy(want, saved.moved("g2/", "undo/"))
	c.contents().mustEqual(t, want)
	if left, _, err := db.TTL(testContext(t), []byte("undo/lease")); err != nil || left <= 0 || left > time.Hour+time.Minute {
		t.Errorf("a key that had an hour has %v: %v", left, err)
	}

	if r := c.restorePrefix("--prefix", "g2/", "--add"); r.Keys > 1 || r.Keys+r.Kept != 101 {
		t.Errorf("one key of 101 was missing, and it says %+v", r)
	}
	want[groupKey(2, 1)] = saved[groupKey(2, 1)]
	c.contents().mustEqual(t, want)
	c.sound()
}

func TestARestoreOfAPrefixResumes(t *testing.T) {
	needsCores(t, 2)
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{}))
	want := c.fill(100, 100)
	c.run("backup", "--to", s3URL)
	saved := want.moved("g", "")
	interrupt := func(into string) {
		held, release := holdLoads(t, server, 0)
		restore := c.inBackground("restore", "--from", s3URL, "--prefix", "g", "--into", into)
		restore.await(t, held)
		restore.kill()
		release()
	}

	interrupt("undo/")
	maps.Copy(want, saved.moved("", "undo/"))
	c.run("put", "undo/3/00007", "a client's")
	want["undo/3/00007"] = "a client's"
	c.refuses(`--into "undo/" from the backup`, "restore", "--from", s3URL, "--prefix", "g", "--into", "other/")
	c.run("backup", "--to", s3URL+"-meanwhile")
	eventually(t, func() error {
		if out := c.run("status"); !strings.Contains(out, "unfinished, of a prefix") {
			return fmt.Errorf("the status hides the unfinished restore:\n%s", out)
		}
		return nil
	})
	check(t, c.Node(0).Restart(testContext(t)))
	if r := c.restorePrefix("--prefix", "g", "--into", "undo/"); !r.Resumed || r.Kept == 0 {
		t.Errorf("it says %+v", r)
	}
	c.contents().mustEqual(t, want)

	interrupt("other/")
	c.run("restore", "--dismiss")
	if r := c.restorePrefix("--prefix", "g1/", "--into", "third/"); r.Resumed || r.Keys+r.Kept != 100 {
		t.Errorf("after a dismissal it says %+v", r)
	}
	c.sound()
}
