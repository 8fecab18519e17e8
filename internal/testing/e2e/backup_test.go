package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/backup/bucket/s3test"
	"github.com/drover-kv/drover/internal/backup/worker"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
	"github.com/drover-kv/drover/internal/testing/release"
)

const (
	s3URL = "s3://" + s3test.Bucket + "/drover/today"

	// The keys of fill are in this many groups, each of which is a range.
	groups = 6
)

// another starts one more cluster for the same test.
func (c cluster) another(opts localcluster.Options) cluster {
	c.t.Helper()
	return cluster{localtest.Start(c.t, opts), c.t}
}

// usingS3 gives each node its own name as its access key.
func usingS3(server *s3test.Server, opts localcluster.Options) localcluster.Options {
	opts.Prepare = func(n *localcluster.Node) error {
		n.Env = append(n.Env, server.Env(n.String())...)
		return nil
	}
	return opts
}

func isPart(r *http.Request, method string) bool {
	return r.Method == method && strings.Contains(r.URL.Path, "/part-")
}

func groupKey(group, i int) string { return fmt.Sprintf("g%d/%05d", group, i) }

// A dataset is all the keys of a cluster, with their values.
type dataset map[string]string

// fill writes groups of keys, each in a range of its own, and some awkward keys. The ranges have different leaders.
func (c cluster) fill(perGroup, valueBytes int) dataset {
	c.t.Helper()
	data := dataset{"": "of the empty key", "\x00": "", "\xff\xfe": "\x80", strings.Repeat("z", client.MaxKeyBytes): strings.Repeat("v", client.MaxValueBytes)}
	split := []string{"split", "\xff"}
	for group := range groups {
		split = append(split, groupKey(group, 0))
		for i := range perGroup {
			data[groupKey(group, i)] = fmt.Sprintf("%0*d", valueBytes, group*perGroup+i)
		}
	}
	c.run(split...)
	c.wait("--even")
	c.store(data)
	return data
}

func (c cluster) store(data dataset) {
	c.t.Helper()
	var pairs []client.Pair
	for key, value := range data {
		pairs = append(pairs, client.Pair{Key: []byte(key), Value: []byte(value)})
	}
	db := c.dial(c.Nodes()...)
	var writers sync.WaitGroup
	for some := range slices.Chunk(pairs, len(pairs)/8+1) {
		writers.Go(func() {
			if err := db.MultiPut(testContext(c.t), some...); err != nil {
				c.t.Error(err)
			}
		})
	}
	writers.Wait()
}

func (c cluster) contents() dataset {
	c.t.Helper()
	data := dataset{}
	for pair, err := range c.dial(c.Nodes()...).Scan(testContext(c.t), nil, nil, 0) {
		check(c.t, err)
		data[string(pair.Key)] = string(pair.Value)
	}
	return data
}

func (d dataset) mustEqual(t *testing.T, want dataset) {
	t.Helper()
	for key, value := range want {
		if got, found := d[key]; !found || got != value {
			t.Fatalf("%.40q is %.40q (found: %v), and should be %.40q", key, got, found, value)
		}
	}
	if len(d) != len(want) {
		t.Fatalf("there are %d keys, and should be %d", len(d), len(want))
	}
}

// A background is a command that is running.
type background struct {
	cancel context.CancelFunc
	ended  chan struct{}
	out    string
	err    error
}

func (c cluster) inBackground(args ...string) *background {
	ctx, cancel := context.WithCancel(testContext(c.t))
	b := &background{cancel: cancel, ended: make(chan struct{})}
	go func() {
		defer close(b.ended)
		b.out, b.err = c.Run(ctx, args...)
	}()
	c.t.Cleanup(func() { <-b.ended })
	return b
}

func (b *background) kill() {
	b.cancel()
	<-b.ended
}

// await waits for an event that the command causes while it runs.
func (b *background) await(t *testing.T, event <-chan string) string {
	t.Helper()
	select {
	case <-b.ended:
		t.Fatalf("the command has already ended, with %v: %s", b.err, b.out)
		return ""
	case what := <-event:
		return what
	}
}

func (b *background) succeeds(t *testing.T) string {
	t.Helper()
	<-b.ended
	check(t, b.err)
	return b.out
}

// A counter is a key that one writer sets to 1, 2, 3 and so on.
type counter struct{ sent, acknowledged atomic.Int64 }

// count writes counters in the middle of each group, until the test ends.
func (c cluster) count() map[string]*counter {
	counters, db := map[string]*counter{}, c.dial(c.Nodes()...)
	var writers sync.WaitGroup
	for group := range groups {
		for _, i := range []int{0, 500, 1990} {
			key, k := groupKey(group, i)+"/counter", new(counter)
			counters[key] = k
			writers.Go(func() {
				for c.t.Context().Err() == nil {
					if n := k.sent.Add(1); db.Put(c.t.Context(), []byte(key), fmt.Append(nil, n)) == nil {
						k.acknowledged.Store(n)
					}
				}
			})
		}
	}
	c.t.Cleanup(writers.Wait)
	return counters
}

//gate:race
//gate:disk
func TestBackupUnderLoadAndFaults(t *testing.T) {
	needsCores(t, 4)
	server := s3test.Start(t)
	c := start(t, usingS3(server, localcluster.Options{Nodes: 4}))
	want := c.fill(2000, 1000)
	counters, earliest := c.count(), map[string]int64{}
	for key, k := range counters {
		eventually(t, func() error {
			earliest[key] = k.acknowledged.Load()
			if earliest[key] == 0 {
				return fmt.Errorf("%s is not written", key)
			}
			return nil
		})
	}
	c.run("del", groupKey(1, 1))
	delete(want, groupKey(1, 1))
	c.pauseMoves()
	c.run("set", "move-rate", "100KB") // So the backup would take a minute.
	rangesBefore := len(c.ranges())

	stored := make(chan string, 100)
	server.Intercept(func(r *http.Request, node string) int {
		if isPart(r, http.MethodPut) {
			stored <- node
		}
		return 0
	})
	backup := c.inBackground("backup", "--to", s3URL)
	backup.await(t, stored)
	for group := range groups {
		c.run("split", groupKey(group, 1000), groupKey(group, 1980))
	}
	c.moveLeader(groupKey(2, 1980))
	c.leaderOf(groupKey(4, 1000)).Kill()
	for len(stored) > 0 {
		<-stored
	}
	backup.await(t, stored) // So the backup has outlasted all of this.
	c.run("set", "move-rate", "auto")
	if out := backup.succeeds(t); !strings.Contains(out, "B/s") {
		t.Errorf("no progress in %q", out)
	}
	latest := map[string]int64{}
	for key, k := range counters {
		latest[key] = k.sent.Load()
	}
	server.Intercept(nil)
	c.Kill()

	larger := c.another(usingS3(server, localcluster.Options{Nodes: 5}))
	larger.run("restore", "--from", s3URL)
	got := larger.contents()
	for key := range counters {
		if n, _ := strconv.ParseInt(got[key], 10, 64); n < earliest[key] || n > latest[key] {
			t.Errorf("%s is %q, and was from %d to %d during the backup", key, got[key], earliest[key], latest[key])
		}
		delete(got, key)
	}
	got.mustEqual(t, want)
	if n := len(larger.ranges()); n < rangesBefore {
		t.Errorf("%d ranges were restored as %d", rangesBefore, n)
	}
	larger.sound()
}

// moveLeader moves the leading replica of the range of key to the node that has none.
func (c cluster) moveLeader(key string) {
	c.t.Helper()
	from, r := c.leaderOf(key), c.ranges("--key", key)[0]
	var holders []*localcluster.Node
	for _, replica := range r.Replicas {
		holders = append(holders, c.ByID(replica.Node))
	}
	c.run("move", r.ID.String(), "--from", from.ID().String(), "--to", c.others(holders...)[0].ID().String(), "--wait")
}

func TestBadBackupIsRefusedBeforeAnythingIsWritten(t *testing.T) {
	c := start(t, localcluster.Options{})
	want := c.fill(300, 1000)
	single := c.another(localcluster.Options{Nodes: 1})
	dir := filepath.Join(t.TempDir(), "backup")
	url := "file://" + dir
	refused := func(why string) {
		t.Helper()
		single.refuses(why, "restore", "--from", url)
		if keys, ranges := len(single.contents()), len(single.ranges()); keys != 0 || ranges != 1 {
			t.Fatalf("a refused restore left %d keys in %d ranges", keys, ranges)
		}
	}
	refused("there is no backup")

	c.run("set", "move-rate", "10KB")
	interrupted := c.inBackground("backup", "--to", url)
	eventually(t, func() error { _, err := os.Stat(filepath.Join(dir, archive.UnfinishedName)); return err })
	interrupted.kill()
	c.run("set", "move-rate", "auto")
	refused("incomplete")

	c.run("backup", "--to", url)
	c.refuses("already holds a backup", "backup", "--to", url)
	c.refuses("not empty", "restore", "--from", url)
	c.prints("is sound", "restore", "--from", url, "--check")

	files, err := filepath.Glob(dir + "/*")
	if err != nil || len(files) < 4 {
		t.Fatalf("the backup has the files %q: %v", files, err)
	}
	for _, file := range files {
		content, err := os.ReadFile(file)
		check(t, err)
		flipped := bytes.Clone(content)
		flipped[len(content)/2] ^= 1
		for _, changed := range [][]byte{flipped, content[:len(content)-1]} {
			check(t, os.WriteFile(file, changed, 0o600))
			refused("damaged")
			c.refuses("damaged", "restore", "--from", url, "--check")
		}
		check(t, os.Remove(file))
		refused(filepath.Base(file))
		check(t, os.WriteFile(file, content, 0o600))
	}

	single.run("restore", "--from", url)
	single.contents().mustEqual(t, want)
	single.refuses("not empty", "restore", "--from", url)
}

func TestRestoreResumes(t *testing.T) {
	server := s3test.Start(t)
	source := start(t, usingS3(server, localcluster.Options{}))
	want := source.fill(100, 100)
	source.run("backup", "--to", s3URL)
	source.run("backup", "--to", s3URL+"-again")
	source.Kill()

	// Each part is read once to check it, and once to load it. All loads but the first hang.
	var mu sync.Mutex
	var loaded string
	reads, hanging := map[string]int{}, make(chan string, 100)
	server.Intercept(func(r *http.Request, node string) int {
		mu.Lock()
		reads[r.URL.Path]++
		loads := isPart(r, http.MethodGet) && reads[r.URL.Path] > 1
		if loads && loaded == "" {
			loaded, loads = r.URL.Path, false
		}
		mu.Unlock()
		if loads {
			hanging <- node
			<-r.Context().Done()
		}
		return 0
	})
	c := source.another(usingS3(server, localcluster.Options{}))
	restore := c.inBackground("restore", "--from", s3URL)
	restore.await(t, hanging)
	eventually(t, c.hasLoadedAPart)
	restore.kill()
	c.Kill()
	c.startNodes(c.Nodes()...)
	c.waitButClosed()

	server.Intercept(func(r *http.Request, _ string) int {
		mu.Lock()
		defer mu.Unlock()
		if r.URL.Path == loaded {
			t.Errorf("%s was read again", loaded)
		}
		return 0
	})
	eventually(t, func() error {
		if out := c.run("status"); !strings.Contains(out, "Restore  unfinished") {
			return fmt.Errorf("the status hides the unfinished restore:\n%s", out)
		}
		return nil
	})
	c.refuses("another backup", "restore", "--from", s3URL+"-again")
	c.prints("Resumed after 1 of", "restore", "--from", s3URL)
	if s := c.status(); s.Restoring != "" {
		t.Errorf("the status still shows a restore of %s", s.Restoring)
	}
	c.contents().mustEqual(t, want)
	c.sound()
}

// A node is paused in the middle of a part. Others finish the restore, and a client writes every key.
func TestPausedNodeCannotOverwriteAfterTheRestore(t *testing.T) {
	server := s3test.Start(t)
	source := start(t, usingS3(server, localcluster.Options{Nodes: 1}))
	data := dataset{}
	for i := range 20_000 {
		data[groupKey(0, i)] = "restored"
	}
	source.store(data)
	source.run("backup", "--to", s3URL)
	source.Kill()

	readers := make(chan string, 100)
	server.Intercept(func(r *http.Request, node string) int {
		if isPart(r, http.MethodGet) {
			readers <- node
		}
		return 0
	})
	c := source.another(usingS3(server, localcluster.Options{}))
	restore := c.inBackground("restore", "--from", s3URL)
	restore.await(t, readers) // This one checks the part.
	name := restore.await(t, readers)
	loader := c.Nodes()[slices.IndexFunc(c.Nodes(), func(n *localcluster.Node) bool { return n.String() == name })]
	c.awaitFirstKey()
	loader.Pause()
	restore.succeeds(t)
	c.contents().mustEqual(t, data)

	for key := range maps.Keys(data) {
		data[key] = "written later"
	}
	c.store(data)
	loader.Resume()
	c.sound()
	c.contents().mustEqual(t, data)
}

func TestRestoreKeepsRemainingTimesToLive(t *testing.T) {
	source := start(t, localcluster.Options{Nodes: 1})
	const aged = 2 * time.Second
	db, ctx, sent := source.dial(source.Node(0)), testContext(t), time.Now()
	check(t, db.Put(ctx, []byte("kept"), []byte("for ever")))
	check(t, db.PutWithTTL(ctx, []byte("hour"), []byte("v"), time.Hour))
	check(t, db.PutWithTTL(ctx, []byte("brief"), []byte("v"), aged/2))
	source.run("split", "c")
	time.Sleep(aged) // No entry carries this time to the range of the hour's key.
	url := "file://" + t.TempDir()
	source.run("backup", "--to", url)

	c := source.another(localcluster.Options{Nodes: 1})
	c.run("restore", "--from", url)
	db = c.dial(c.Node(0))
	// A restore ends worker.PermitTime after its last write.
	ttl, _, err := db.TTL(ctx, []byte("hour"))
	if least, most := time.Hour-time.Since(sent), time.Hour-(aged+worker.PermitTime)*9/10; err != nil || ttl < least || ttl > most {
		t.Errorf("the key has %v left, and should have %v to %v: %v", ttl, least, most, err)
	}
	if ttl, _, err := db.TTL(ctx, []byte("kept")); err != nil || ttl != 0 {
		t.Errorf("a key that never expires has %v left: %v", ttl, err)
	}
	c.contents().mustEqual(t, dataset{"kept": "for ever", "hour": "v"})
}

//gate:race
func TestBackupDuringAnUpgrade(t *testing.T) {
	needsCores(t, 4)
	u := startUpgrade(t, 3)
	dir := "file://" + t.TempDir()
	u.run("put", "k", "v")
	u.install(u.current, u.Node(0), u.Node(1))
	if out := u.run("backup", "--to", dir); strings.Contains(out, "not one instant") {
		t.Errorf("the backup says %q", out)
	}
	u.run("del", "k")
	u.run("restore", "--from", dir)
	u.contents().mustEqual(t, dataset{"k": "v"})
	u.run("del", "k")
	_, err := u.Node(2).Run(testContext(t), "restore", "--from", dir)
	check(t, err)
	u.install(u.old, u.Nodes()...)
	u.contents().mustEqual(t, dataset{"k": "v"})
}

func TestBackupAndRestoreInAClusterThatIsStillAtAnOldVersion(t *testing.T) {
	needsCores(t, 2)
	founder := localtest.BinaryAt(t, release.Of(version.V0_2))
	u := upgrade{start(t, localcluster.Options{Nodes: 1, Binary: founder}), founder, localtest.Binary(t)}
	n, dir := u.Node(0), "file://"+t.TempDir()
	_, err := n.Run(testContext(t), "put", "k", "v")
	check(t, err)
	check(t, n.Stop(testContext(t)))
	n.Binary = u.current
	u.startNodes(n)
	if out, err := n.Run(testContext(t), "backup", "--to", dir); err != nil || strings.Contains(out, "not one instant") {
		t.Errorf("the backup says %q, and ends with %v", out, err)
	}
	for _, args := range [][]string{{"del", "k"}, {"restore", "--from", dir}} {
		_, err := n.Run(testContext(t), args...) // The cluster's own command is that of its founder.
		check(t, err)
	}
	u.contents().mustEqual(t, dataset{"k": "v"})
}

func TestBackupDuringAnUpgradeIsRestoredAfterIt(t *testing.T) {
	u := startUpgrade(t, 1)
	u.run("put", "k", "v")
	n := u.Node(0)
	check(t, n.Stop(testContext(t)))
	n.Binary = u.current
	u.startNodes(n)
	dir := "file://" + t.TempDir()
	u.run("backup", "--to", dir)
	u.run("del", "k")
	u.run("upgrade", "finish")
	u.run("restore", "--from", dir)
	u.contents().mustEqual(t, dataset{"k": "v"})
}

func TestBackupNeedsTheSameStorageOnEveryNode(t *testing.T) {
	c := start(t, localcluster.Options{Prepare: func(n *localcluster.Node) error {
		n.Env = s3test.Start(t).Env(n.String())
		return nil
	}})
	c.fill(1, 1)
	c.refuses("every node must have the same storage", "backup", "--to", s3URL)
}

func TestOnlyAdminsBackUpAndOnlyWhereNodesAllow(t *testing.T) {
	dir := t.TempDir()
	c := start(t, localcluster.Options{Nodes: 1, TLS: true, Flags: []string{"--backup-urls", "file://" + dir + "/allowed"}})
	c.run("certs", "client", "app", "--role", "read-write", "--ca", c.AuthorityDir())
	app, url := filepath.Join(c.AuthorityDir(), "app"), "file://"+dir+"/allowed/today"

	c.refuses("needs the role admin", "backup", "--to", url, "--certs", app)
	c.refuses("--backup-urls", "backup", "--to", "file://"+dir+"/allowed/../other", "--certs", c.AdminCerts())
	if files, _ := os.ReadDir(dir); len(files) > 0 {
		t.Fatalf("a refused backup wrote %v", files)
	}
	c.run("put", "k", "v")
	c.run("backup", "--to", url)
	c.run("del", "k")
	c.refuses("needs the role admin", "restore", "--from", url, "--certs", app)
	c.run("restore", "--from", url)
	c.prints("v", "get", "k")
}

// hasLoadedAPart looks at the record of the restore, in the system range.
func (c cluster) hasLoadedAPart() error {
	r := router.New(router.Config{Seeds: c.Addrs()})
	defer r.Close()
	resp, err := r.Do(testContext(c.t), wire.Request{Op: wire.Get, Range: ranges.SystemRange, Key: []byte("restore")})
	var record worker.Restore
	if err != nil || json.Unmarshal(resp.Value, &record) != nil || len(record.Loaded) == 0 {
		return fmt.Errorf("the record is %q: %v", resp.Value, err)
	}
	return nil
}
