package e2e

import (
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

// A storedCluster is a file in testdata with the directories of four nodes, as an earlier build left them in a crash.
// It never changes. Unlike the other tests of upgrades, those that open it need no git history.
type storedCluster struct {
	name    string
	version version.Version // The cluster's.
	backup  bool
}

var storedClusters = []storedCluster{
	{"0.1.0", version.V0_1, false},
	{"0.2.0-early", version.V0_2, true},      // Of commit 127170b, which cannot run beside the release.
	{"0.2.0-unfinished", version.V0_1, true}, // Founded by 0.1.0.
	{"0.2.0", version.V0_2, true},
	{"0.3.0", version.V0_3, true},
	{"0.4.0", version.V0_4, true},
	{"0.5.0", version.V0_5, true}, // Two of its nodes are on shelves.
}

const (
	storedIncrements = 40
	storedTTL        = 100 * 365 * 24 * time.Hour
)

var (
	storeAs      = flag.String("store-as", "", "have TestStoreACluster write the storedCluster of this name, with DROVER_TEST_OLD_BINARY")
	storeFounder = flag.String("store-founder", "", "an older program yet, which founds that cluster")
)

func (s storedCluster) path() string { return "testdata/cluster-" + s.name + ".zip" }

func (s storedCluster) expires() bool { return s.version >= version.V0_2 }

func (s storedCluster) transacts() bool { return s.version >= version.V0_3 }

func (s storedCluster) collects() bool { return s.version >= version.V0_5 }

func (s storedCluster) unpack(t *testing.T) (dir string) {
	archive, err := zip.OpenReader(s.path())
	check(t, err)
	defer archive.Close()
	dir = t.TempDir()
	check(t, os.CopyFS(dir, archive))
	return dir
}

// mustBeIn fails unless c holds exactly what TestStoreACluster wrote.
func (s storedCluster) mustBeIn(c cluster) {
	c.t.Helper()
	want, db := dataset{"counter": strconv.Itoa(storedIncrements)}, c.dial(c.Nodes()...)
	for i := range oldKeys {
		if i%7 != 0 {
			want[key(i)] = string(oldValue(i))
		}
	}
	if s.expires() {
		want["key25/lasting"] = "v"
		ttl, _, err := db.TTL(testContext(c.t), []byte("key25/lasting"))
		if err != nil || ttl < storedTTL/2 || ttl > storedTTL {
			c.t.Errorf("a key has %v left: %v", ttl, err)
		}
		eventually(c.t, func() error {
			if _, found, err := db.Get(testContext(c.t), []byte("key45/brief")); found || err != nil {
				return fmt.Errorf("a key has not expired: %v", err)
			}
			return nil
		})
	}
	if s.transacts() {
		want["key05/together"], want["key45/together"] = "v", "v"
	}
	got := c.contents()
	if s.collects() {
		mustHaveStoredCollections(c)
		maps.DeleteFunc(got, func(key, _ string) bool { return strings.HasPrefix(key, storedCollections) })
	}
	got.mustEqual(c.t, want)
}

func TestStoredClustersOpenWhole(t *testing.T) {
	needsCores(t, 2)
	for _, s := range storedClusters {
		t.Run(s.name, func(t *testing.T) {
			c := start(t, localcluster.Options{Dir: s.unpack(t), Nodes: 4})
			s.mustBeIn(c)
			c.sound()
			c.prints("1h", "set")
			status := c.status()
			for _, n := range status.Nodes {
				if len(status.Nodes) != 4 || n.ID > 4 || n.Damage.Count > 0 || status.Version != s.version {
					t.Fatalf("the status is %+v", status)
				}
			}
			c.run("put", "early", "v", "--ttl", "1h")
			c.run("del", "early")
			c.prints("now at version "+version.Binary.String(), "upgrade", "finish")
			c.Kill()
			c.startNodes(c.Nodes()...)
			s.mustBeIn(c)
			c.run("put", "new", "v", "--ttl", "1h")
			c.sound()
		})
	}
}

func TestStoredBackupsRestoreWhole(t *testing.T) {
	needsCores(t, 2)
	for _, s := range storedClusters {
		if s.backup {
			t.Run(s.name, func(t *testing.T) {
				c := start(t, localcluster.Options{Nodes: 1})
				c.run("restore", "--from", "file://"+filepath.Join(s.unpack(t), "backup"))
				s.mustBeIn(c)
			})
		}
	}
}

// A third of the keys end up in the engine's files, and the rest only in the Raft logs, with a split, a move
// and their sessions. One node lacks the last third. The writes go through the Redis port, which every version has.
func TestStoreACluster(t *testing.T) {
	i := slices.IndexFunc(storedClusters, func(s storedCluster) bool { return s.name == *storeAs })
	if i < 0 {
		t.Skip("it writes test data, if -store-as names one of storedClusters")
	}
	s, dir, old, ctx := storedClusters[i], t.TempDir(), localtest.OldBinary(t), testContext(t)
	c := upgrade{cluster: start(t, localcluster.Options{Binary: old, Dir: dir, Nodes: 4, Prepare: func(n *localcluster.Node) error {
		if *storeFounder != "" {
			n.Binary = *storeFounder
		}
		if s.collects() && n.Index%2 == 1 {
			n.Flags = []string{"--layout", "shelves"}
		}
		return nil
	}})}
	c.run("set", "dead-after", "1h")
	db := redis.NewClient(&redis.Options{Addr: c.Node(0).RESP})
	defer db.Close()
	write := func(third int) {
		for i := third; i < oldKeys; i += 3 {
			check(t, db.Set(ctx, key(i), oldValue(i), 0).Err())
			if i%7 == 0 {
				check(t, db.Del(ctx, key(i)).Err())
			}
			if third > 0 {
				check(t, db.Incr(ctx, "counter").Err())
			}
		}
	}
	write(0)
	if s.collects() {
		storeCollections(t, db, 0)
	}
	c.run("split", key(20))
	if s.expires() {
		check(t, db.Set(ctx, "key25/lasting", "v", storedTTL).Err())
	}
	c.install(old, c.Nodes()...)

	write(1)
	c.pauseMoves()
	c.run("split", key(40))
	c.wait()
	moved, spare := c.ranges("--key", key(40))[0], ranges.NodeID(1+2+3+4)
	for _, r := range moved.Replicas {
		spare -= r.Node
	}
	c.run("move", moved.ID.String(), "--from", moved.Replicas[0].Node.String(), "--to", spare.String(), "--wait")
	check(t, c.ByID(spare).Stop(ctx))
	if c.ByID(spare) == c.Node(0) {
		db = redis.NewClient(&redis.Options{Addr: c.Node(1).RESP})
		defer db.Close()
	}
	write(2)
	if s.expires() {
		check(t, db.Set(ctx, "key45/brief", "v", 3*time.Second).Err())
	}
	if s.transacts() {
		check(t, db.MSet(ctx, "key05/together", "v", "key45/together", "v").Err())
	}
	if s.collects() {
		storeCollections(t, db, 1)
		check(t, db.Publish(ctx, "news", "v").Err())
	}
	if s.backup {
		c.run("backup", "--to", "file://"+filepath.Join(dir, "backup"))
	}
	c.Kill()
	for _, n := range c.Nodes() {
		check(t, os.Remove(n.LogFile))
	}
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	check(t, errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close(), os.WriteFile(s.path(), packed.Bytes(), 0o644)))
}
