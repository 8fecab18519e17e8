package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/backup/bucket/s3test"
	"github.com/drover-kv/drover/internal/backup/job"
	"github.com/drover-kv/drover/internal/backup/worker"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/knownbug"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
	"github.com/drover-kv/drover/internal/testing/release"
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
	c.port(c.Node(0)).isFenced("set", "undo/3/00007", "a client's")
	c.refuses(`--into "undo/" from the backup`, "restore", "--from", s3URL, "--prefix", "g", "--into", "other/")
	c.run("backup", "--to", s3URL+"-meanwhile")
	eventually(t, func() error {
		if out := c.run("status"); !strings.Contains(out, "unfinished, of a prefix") {
			return fmt.Errorf("the status hides the unfinished restore:\n%s", out)
		}
		return nil
	})
	check(t, c.Node(0).Restart(testContext(t)))
	if r := c.restorePrefix("--prefix", "g", "--into", "undo/"); !r.Resumed || r.Keys+r.Kept != int64(len(saved)) {
		t.Errorf("it says %+v", r)
	}
	c.contents().mustEqual(t, want)

	interrupt("other/")
	c.run("restore", "--dismiss")
	c.run("put", "other/3/00007", "a client's")
	if r := c.restorePrefix("--prefix", "g1/", "--into", "third/"); r.Resumed || r.Keys+r.Kept != 100 {
		t.Errorf("after a dismissal it says %+v", r)
	}
	c.sound()
}

// The manual goes back to a backup by DELRANGE and a restore. Both steps are repeated after an interruption; the first in vain.
func TestARestoreOfAPrefixIsWholeIfItsTargetWasClearedAgain(t *testing.T) {
	needsCores(t, 2)
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{Nodes: 1}))
	l, db := c.lists(), c.port(c.Node(0))
	l.set("q/list", elements("old"))
	c.store(dataset{"q/1": "saved", "q/2": "saved"})
	c.run("backup", "--to", s3URL)
	want := c.contents()
	for _, clearedUpTo := range []string{"q0", "q/2"} {
		db.says("3", "delrange", "q/", "q0")
		held, release := holdLoads(t, server, 1) // It stops between its passes.
		restore := c.inBackground("restore", "--from", s3URL, "--prefix", "q/")
		restore.await(t, held)
		restore.kill()
		release()
		db.isFenced("delrange", "q/", clearedUpTo)
		if r := c.restorePrefix("--prefix", "q/"); !r.Resumed || r.Keys+r.Kept != 3 {
			t.Errorf("it says %+v", r)
		}
		c.contents().mustEqual(t, want)
		l.has("q/list", elements("old"))
	}
}

func TestARestoreOfAPrefixRevivesNoKeyThatIsDeletedWhileItLoads(t *testing.T) {
	needsCores(t, 2)
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{Nodes: 1}))
	want, db := dataset{}, c.port(c.Node(0))
	for i := range 2500 {
		want[fmt.Sprintf("s/%04d", i)] = "saved"
	}
	c.store(want)
	c.lists().set("s/list", elements("old"))
	c.run("backup", "--to", s3URL)
	db.says("3", "del", "s/0000", "s/1000", "s/2499")
	held, release := holdLoads(t, server, 0)
	restore := c.inBackground("restore", "--from", s3URL, "--prefix", "s/", "--add")
	restore.await(t, held)
	for _, key := range []string{"s/0001", "s/1001", "s/2498", "s/list"} {
		db.says("1", "del", key)
		delete(want, key)
	}
	release()
	restore.succeeds(t)
	c.contents().mustEqual(t, want)
}

func TestAnInterruptedRestoreWithAddRevivesNoKey(t *testing.T) {
	needsCores(t, 2)
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{Nodes: 1}))
	db := c.port(c.Node(0))
	c.store(dataset{"s/live": "saved", "s/lost": "saved"})
	c.lists().set("s/jobs", elements("old"))
	c.run("backup", "--to", s3URL)
	db.says("1", "del", "s/lost")
	plain := []string{"restore", "--from", s3URL, "--prefix", "s/"}
	adding := append(slices.Clone(plain), "--add")
	held, release := holdLoads(t, server, 1) // It stops between its passes.
	restore := c.inBackground(adding...)
	restore.await(t, held)
	restore.kill()
	release()
	db.says("saved", "get", "s/lost")
	for _, deleted := range [][]string{{"s/live", "s/jobs"}, {"s/lost"}} { // At last the target is empty.
		for _, key := range deleted {
			db.says("1", "del", key)
		}
		want := c.contents()
		for _, again := range [][]string{adding, plain} {
			c.refuses("cannot be resumed", again...)
			c.contents().mustEqual(t, want)
		}
	}

	c.run("restore", "--dismiss")
	if r := c.restorePrefix("--prefix", "s/", "--into", "undo/"); r.Resumed || r.Keys+r.Kept != 3 {
		t.Errorf("after a dismissal it says %+v", r)
	}
	db.says("0", "exists", "s/live", "s/jobs", "s/lost")
}

func TestARestoreOfAPrefixShowsNoPartOfATransaction(t *testing.T) {
	needsCores(t, 2)
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{Nodes: 1}))
	db := c.port(c.Node(0))
	c.lists().set("s/list", elements("old"))
	db.says("1", "eval", "redis.call('lset', 's/list', 0, 'new') redis.call('set', 's/text', 'new') return 1", 0)
	c.run("backup", "--to", s3URL)
	held, release := holdLoads(t, server, 1)
	restore := c.inBackground("restore", "--from", s3URL, "--prefix", "s/", "--into", "undo/")
	restore.await(t, held)
	db.isFenced("exists", "undo/list", "undo/text")
	for _, beside := range []string{"undo", "undo0"} {
		db.says("OK", "set", beside, "v")
		db.says("v", "get", beside)
	}
	db.says("5", "dbsize")
	release()
	restore.succeeds(t)
	db.says("2", "exists", "undo/list", "undo/text")
	db.says("OK", "set", "undo/text", "newer")
}

func TestARestoreWithAddShowsNoPartOfATransaction(t *testing.T) {
	needsCores(t, 2)
	if knownbug.Expect(t, "restore-with-add-shows-parts", "a client sees half") {
		return
	}
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{Nodes: 1}))
	db := c.port(c.Node(0))
	c.lists().set("s/list", elements("old"))
	db.says("1", "eval", "redis.call('lset', 's/list', 0, 'new') redis.call('set', 's/text', 'new') return 1", 0)
	c.run("backup", "--to", s3URL)
	held, _ := holdLoads(t, server, 1)
	c.inBackground("restore", "--from", s3URL, "--prefix", "s/", "--into", "undo/", "--add").await(t, held)
	if db.Exists(testContext(t), "undo/list", "undo/text").Val() == 1 {
		t.Error("a client sees half of what one script wrote")
	}
}

func TestARestoreWithAddRevivesNoKeyThatAClientHasMadeAndDeleted(t *testing.T) {
	needsCores(t, 2)
	if knownbug.Expect(t, "restore-with-add-revives-keys", "the deleted key is back") {
		return
	}
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{Nodes: 1}))
	db := c.port(c.Node(0))
	c.store(dataset{"s/1": "saved"})
	c.run("backup", "--to", s3URL)
	held, release := holdLoads(t, server, 0)
	restore := c.inBackground("restore", "--from", s3URL, "--prefix", "s/", "--into", "undo/", "--add")
	restore.await(t, held)
	db.says("OK", "set", "undo/1", "a client's")
	db.says("1", "del", "undo/1")
	release()
	restore.succeeds(t)
	if _, back := c.contents()["undo/1"]; back {
		t.Error("the deleted key is back")
	}
}

func TestARecoveryLeavesAHalfRestoredPrefixClosed(t *testing.T) {
	needsCores(t, 2)
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{Dir: localtest.MemoryDir(t)}))
	c.store(dataset{"s/1": "saved"})
	c.run("backup", "--to", s3URL)
	c.sound()
	held, release := holdLoads(t, server, 0)
	args := []string{"restore", "--from", s3URL, "--prefix", "s/", "--into", "undo/"}
	restore := c.inBackground(args...)
	restore.await(t, held)
	restore.kill()
	release()
	c.soundButClosed()
	c.Node(1).Kill()
	c.Node(2).Kill()
	eventually(t, func() error {
		_, err := c.Node(0).Run(testContext(t), "recover", lostFlag(c.Node(1).ID(), c.Node(2).ID()), "--yes")
		return err
	})
	db := c.port(c.Node(0))
	db.says("saved", "get", "s/1")
	db.isFenced("del", "undo/1")
	_, err := c.Node(0).Run(testContext(t), args...)
	check(t, err)
	db.says("saved", "get", "undo/1")
}

// Clients may have come to some ranges, so it loads nothing again.
func TestARestoreOfAPrefixThatIsInterruptedAsItOpensRevivesNoKey(t *testing.T) {
	needsCores(t, 2)
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{Nodes: 1}))
	db := c.port(c.Node(0))
	c.store(dataset{"s/1": "saved", "s/2": "saved"})
	c.run("backup", "--to", s3URL)
	c.restorePrefix("--prefix", "s/", "--into", "first/")
	held, release := holdLoads(t, server, 0)
	restore := c.inBackground("restore", "--from", s3URL, "--prefix", "s/", "--into", "undo/")
	restore.await(t, held)
	restore.kill()
	release()

	// The test takes the command's next steps.
	var record worker.Restore
	entry := wire.Request{Op: wire.Get, Range: ranges.SystemRange, Key: []byte(api.PrefixRestoreKey)}
	check(t, json.Unmarshal(c.asRestore(entry).Value, &record))
	for _, key := range []string{"undo/1", "undo/2"} {
		c.asRestore(wire.Request{Op: wire.Put, Key: []byte(key), Value: []byte("saved")})
	}
	record.Complete, record.Gate = true, record.Gate.Opened(0)
	entry.Op = wire.Put
	entry.Value, _ = json.Marshal(record)
	_, err := c.router().Do(testContext(t), entry)
	check(t, err)
	c.run("split", "undo/2")
	c.asRestore(wire.Request{Op: wire.SetGate, Key: []byte("undo/1"), Delta: int64(record.Gate)})

	db.says("1", "del", "undo/1")
	if r := c.restorePrefix("--prefix", "s/", "--into", "undo/"); !r.Resumed || r.Keys != 0 {
		t.Errorf("it says %+v", r)
	}
	db.says("0", "exists", "undo/1")
	db.says("saved", "get", "undo/2")
}

// isFenced checks that a command is not carried out, and that its client is told why. A slow node may give another reason.
func (p port) isFenced(args ...any) {
	p.t.Helper()
	eventually(p.t, func() error {
		reply, err := p.Do(testContext(p.t), args...).Result()
		if err == nil {
			p.t.Fatalf("%q is served during the restore, and gives %v", args, reply)
		} else if redis.HasErrorPrefix(err, "TRYAGAIN") && strings.Contains(err.Error(), "prefix is being restored") {
			return nil
		}
		return err
	})
}

// The node is killed in the middle of a part, which one closed range holds up, and a client deletes what it has written.
func TestAPartThatIsLoadedTwiceRevivesNoKey(t *testing.T) {
	needsCores(t, 2)
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{Nodes: 1}))
	want, db := dataset{}, c.port(c.Node(0))
	for i := range 1500 {
		want[fmt.Sprintf("s/%04d", i)] = "saved"
	}
	c.store(want)
	c.run("backup", "--to", s3URL)
	db.says("1499", "delrange", "s/0001", "s0")
	c.run("split", "s/1200", "s/1201")
	held, release := holdLoads(t, server, 0)
	restore := c.inBackground("restore", "--from", s3URL, "--prefix", "s/", "--add")
	restore.await(t, held)
	c.asRestore(wire.Request{Op: wire.SetGate, Key: []byte("s/1200"), Delta: 1})
	release()
	for _, key := range []string{"s/0001", "s/0600"} {
		eventually(t, func() error { return db.Get(testContext(t), key).Err() })
		db.says("1", "del", key)
		delete(want, key)
	}
	c.Node(0).Kill()
	c.startNodes(c.Node(0))
	c.asRestore(wire.Request{Op: wire.SetGate, Key: []byte("s/1200"), Delta: 2})
	restore.succeeds(t)
	c.contents().mustEqual(t, want)
	eventually(t, func() error {
		if n := c.storedPages("s/"); n > 0 {
			return fmt.Errorf("%d receipts are left", n)
		}
		return nil
	})
}

// A node is paused in the middle of a part. Others finish the restore, and a client deletes every key.
func TestAPausedNodeBringsNoKeyOfAPrefixBack(t *testing.T) {
	needsCores(t, 2)
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{}))
	want := dataset{"stock/1": "saved", "stock/2": "saved"}
	c.store(want)
	c.run("backup", "--to", s3URL)
	held, release := holdLoads(t, server, 0)
	restore := c.inBackground("restore", "--from", s3URL, "--prefix", "stock/", "--into", "undo/")
	name := restore.await(t, held)
	paused := c.Nodes()[slices.IndexFunc(c.Nodes(), func(n *localcluster.Node) bool { return n.String() == name })]
	paused.Pause()
	release()
	restore.succeeds(t)
	db := c.dial(c.others(paused)...)
	for _, key := range []string{"undo/1", "undo/2"} {
		if deleted, err := db.DeleteIfPresent(testContext(t), []byte(key)); err != nil || !deleted {
			t.Fatalf("%s was not restored: %v", key, err)
		}
	}
	paused.Resume()
	c.sound()
	c.contents().mustEqual(t, want)
}

// storedPages counts the pages of collections under a prefix, dead or alive.
func (c cluster) storedPages(prefix string) (n int) {
	pairs, err := c.rawPairs()
	check(c.t, err)
	for _, pair := range pairs {
		if strings.HasPrefix(string(pair.Key), prefix) && wire.IsPage(pair.Key) {
			n++
		}
	}
	return n
}

// lists is a client of the Redis port that sends only what may be repeated.
type lists struct {
	t  *testing.T
	db *redis.Client
}

func (c cluster) lists() lists {
	l := lists{c.t, redis.NewClient(&redis.Options{Addr: c.Node(0).RESP, ReadTimeout: hangTimeout})}
	c.t.Cleanup(func() { l.db.Close() })
	return l
}

// elements are enough for dozens of pages.
func elements(of string) (all []string) {
	for i := range 200 {
		all = append(all, fmt.Sprintf("%s %0200d", of, i))
	}
	return all
}

func (l lists) do(script, key string, args ...string) {
	l.t.Helper()
	eventually(l.t, func() error { return l.db.Eval(testContext(l.t), script+" return 1", []string{key}, args).Err() })
}

func (l lists) set(key string, all []string) {
	l.t.Helper()
	l.do("redis.call('del', KEYS[1]) if #ARGV > 0 then redis.call('rpush', KEYS[1], unpack(ARGV)) end", key, all...)
}

func (l lists) has(key string, want []string) {
	l.t.Helper()
	var got []string
	eventually(l.t, func() (err error) {
		got, err = l.db.LRange(testContext(l.t), key, 0, -1).Result()
		if err != nil && !strings.HasPrefix(err.Error(), "TRYAGAIN") {
			l.t.Fatalf("%s: %v", key, err)
		}
		return err
	})
	if !slices.Equal(got, want) {
		l.t.Errorf("%s has %d elements, which are not the %d that it should have", key, len(got), len(want))
	}
}

func TestAPrefixIsRestoredBesideCollections(t *testing.T) {
	needsCores(t, 2)
	restoreBesideCollections(t, false)
}

func TestAPrefixIsRestoredBesideCollectionsAfterAKill(t *testing.T) {
	needsCores(t, 2)
	restoreBesideCollections(t, true)
}

func restoreBesideCollections(t *testing.T, killed bool) {
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{Nodes: 1}))
	l, old := c.lists(), elements("old")
	for _, key := range []string{"q/changed", "q/deleted", "q/replaced", "q/taken"} {
		l.set(key, old)
	}
	l.set("q/small", old[:1])
	l.do("redis.call('expire', KEYS[1], 3600)", "q/deleted")
	c.run("backup", "--to", s3URL)
	pagesOfOne := c.storedPages("q/changed")

	// These keep their IDs, and so the keys of their pages.
	changed := append([]string{"new"}, old[1:]...)
	for _, key := range []string{"q/changed", "q/deleted"} {
		l.do("redis.call('lset', KEYS[1], 0, 'new')", key)
	}
	l.set("q/replaced", elements("new"))
	l.set("q/small", nil)
	l.set("q/deleted", nil)
	l.set("q/taken", nil)

	// The restore stops between its passes, for longer than the collector takes over a round.
	held, release := holdLoads(t, server, 1)
	restore := c.inBackground("restore", "--from", s3URL, "--prefix", "q/", "--add")
	restore.await(t, held)
	if killed {
		restore.kill()
		release()
	}
	l.has("q/deleted", nil)
	l.set("q/taken", elements("a client's"))
	time.Sleep(12 * time.Second)
	if left := c.storedPages("q/deleted"); left < pagesOfOne || pagesOfOne < 10 {
		t.Errorf("of %d pages that wait for their head, %d are left", pagesOfOne, left)
	}
	if killed {
		c.refuses("cannot be resumed", "restore", "--from", s3URL, "--prefix", "q/", "--add")
		c.run("restore", "--dismiss")
		if r := c.restorePrefix("--prefix", "q/", "--add"); r.Resumed || r.Keys+r.Kept != 5 {
			t.Errorf("after a dismissal it says %+v", r)
		}
	} else {
		release()
		restore.succeeds(t)
	}
	want := map[string][]string{"q/changed": changed, "q/deleted": old, "q/replaced": elements("new"), "q/taken": elements("a client's"), "q/small": old[:1]}
	for key, all := range want {
		l.has(key, all)
	}
	l.do("assert(redis.call('ttl', KEYS[1]) > 0)", "q/deleted")

	copies := map[string][]string{"undo/changed": old, "undo/deleted": old, "undo/replaced": old, "undo/taken": old, "undo/small": old[:1]}
	if killed { // Without --add it resumes, beside the pages of the killed run.
		held, release := holdLoads(t, server, 1)
		restore := c.inBackground("restore", "--from", s3URL, "--prefix", "q/", "--into", "undo/")
		restore.await(t, held)
		restore.kill()
		release()
	}
	if r := c.restorePrefix("--prefix", "q/", "--into", "undo/"); r.Resumed != killed || r.Keys+r.Kept != 5 {
		t.Errorf("of 5 collections it says %+v", r)
	}
	eventually(t, func() error { // The pages that found their keys taken or were left by a killed run are collected, and no others.
		for _, key := range []string{"q/changed", "q/deleted", "undo/changed"} {
			if n := c.storedPages(key); n > pagesOfOne+1 {
				return fmt.Errorf("%s, a list of %d pages, has %d", key, pagesOfOne, n)
			}
		}
		return nil
	})
	for key, all := range want {
		l.has(key, all)
	}
	for key, all := range copies {
		l.has(key, all)
	}
}

func TestPrefixesAndGrantsWaitForTheUpgrade(t *testing.T) {
	needsCores(t, 2)
	u := startUpgradeFrom(t, localtest.BinaryAt(t, release.Of(version.V0_4)), localcluster.Options{TLS: true})
	u.run("certs", "client", "shop", "--role", "limited", "--ca", u.AuthorityDir())
	url := "file://" + t.TempDir()
	u.run("put", "stock/1", "saved")
	u.run("backup", "--to", url)
	restore, grant := []string{"restore", "--from", url, "--prefix", "stock/", "--into", "undo/"}, []string{"grant", "shop", "--write", "shop/"}
	u.installStopped()
	planner := u.ByID(u.status().Planner)
	for _, n := range []*localcluster.Node{planner, u.others(planner)[0]} {
		refuses(t, "drover upgrade finish", append(restore, "--addr", n.Listen, "--certs", u.AdminCerts())...)
		refuses(t, "`drover upgrade", append(grant, "--addr", n.Listen, "--certs", u.AdminCerts())...)
		shop := redis.NewClient(&redis.Options{Addr: n.RESP, TLSConfig: secured{cluster: u.cluster}.as(t, "shop"), ReadTimeout: hangTimeout})
		get, script := shop.Get(testContext(t), "stock/1"), shop.Eval(testContext(t), "return redis.call('get', 'stock/1')", nil)
		shop.Close()
		if get.Val() != "" || script.Val() != nil || !strings.HasPrefix(fmt.Sprint(script.Err()), "NOPERM") {
			t.Errorf("%v gives a limited certificate %v and %v", n, get, script)
		}
	}
	u.run("restore", "--dismiss")
	u.run("upgrade", "finish")
	u.run(restore...)
	u.run(grant...)
	u.prints("saved", "get", "undo/1")
}

// recipe returns the commands under a heading of the manual.
func recipe(t *testing.T, page, heading string) (commands [][]string) {
	text, err := os.ReadFile(filepath.Join("..", "..", "..", "docs", page))
	check(t, err)
	_, section, _ := strings.Cut(string(text), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for line := range strings.Lines(section) {
		if command, is := strings.CutPrefix(line, "    drover "); is {
			commands = append(commands, strings.Fields(command))
		}
	}
	return commands
}

func TestTheRecipesForUndoingAndForTeams(t *testing.T) {
	needsCores(t, 2)
	c, url := start(t, localcluster.Options{Nodes: 1, TLS: true}), "file://"+t.TempDir()
	c.store(dataset{"stock/1": "saved", "stock/2": "saved", "catalog/1": "public"})
	c.run("backup", "--to", url)
	c.run("put", "stock/1", "spoiled")
	c.run("del", "stock/2")
	var out string
	for _, args := range slices.Concat(recipe(t, "backup.md", "Undoing a mistake"), recipe(t, "security.md", "Keeping teams apart")) {
		if i := slices.Index(args, "--from"); i >= 0 {
			args[i+1] = url
		} else if args[0] == "certs" {
			args = append(args, "--ca", c.AuthorityDir())
		}
		out += c.run(args...)
	}
	c.contents().mustEqual(t, dataset{"stock/1": "spoiled", "stock/2": "saved", "undo/1": "saved", "undo/2": "saved", "catalog/1": "public"})
	if !strings.Contains(out, "undo/2") || !strings.Contains(out, "drover grant shop --write") {
		t.Errorf("they print:\n%s", out)
	}
	shop := filepath.Join(c.AuthorityDir(), "shop")
	c.run("put", "shop/1", "its own", "--certs", shop)
	c.prints("public", "get", "catalog/1", "--certs", shop)
	c.refuses(`shop may not write the key "stock/1"`, "del", "stock/1", "--certs", shop)
}

func TestARestoreOfAPrefixNamesTheCollectionsThatARecoveryHasTorn(t *testing.T) {
	needsCores(t, 2)
	c, url := start(t, localcluster.Options{Dir: localtest.MemoryDir(t)}), "file://"+t.TempDir()
	l := c.lists()
	l.set("q/torn", elements("old"))
	l.set("q/whole", elements("old"))
	c.run("backup", "--to", url)
	c.sound()
	pairs, err := c.rawPairs()
	check(t, err)
	_, err = c.router().Do(testContext(t), wire.Request{Op: wire.Delete, Key: pairs[3].Key, Options: wire.Options{Flags: wire.Raw}})
	check(t, err)
	c.sound()
	c.Node(1).Kill()
	c.Node(2).Kill()
	eventually(t, func() error {
		_, err := c.Node(0).Run(testContext(t), "recover", lostFlag(c.Node(1).ID(), c.Node(2).ID()), "--yes")
		return err
	})
	l.has("q/whole", elements("old"))

	restore := []string{"restore", "--from", url, "--prefix", "q/", "--add"}
	if out, err := c.runWith(c.Node(0).Binary, restore...); err == nil || !strings.Contains(out, `"q/torn"`) || strings.Contains(out, "q/whole") {
		t.Errorf("it ended with %v: %s", err, out)
	}
	l.set("q/torn", nil)
	_, err = c.Node(0).Run(testContext(t), restore...)
	check(t, err)
	l.has("q/torn", elements("old"))
}
