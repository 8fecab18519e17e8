package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

const countAndPublish = "local n = redis.call('incr', KEYS[1]) redis.call('publish', 'news', KEYS[1] .. n) return n"

// A listener is a subscriber whose connection must last.
type listener struct {
	*redis.PubSub
	t *testing.T
}

func (p port) subscribe(channel string) listener {
	p.t.Helper()
	sub := p.Subscribe(testContext(p.t), channel)
	p.t.Cleanup(func() { sub.Close() })
	_, err := sub.ReceiveTimeout(testContext(p.t), hangTimeout)
	check(p.t, err)
	return listener{sub, p.t}
}

func (l listener) hears(want ...string) {
	l.t.Helper()
	for _, text := range want {
		got, err := l.ReceiveTimeout(testContext(l.t), hangTimeout)
		if m, isMessage := got.(*redis.Message); !isMessage || m.Payload != text {
			l.t.Fatalf("the subscriber gets %v and %v, want %q", got, err, text)
		}
	}
}

func TestMessagesOutlastTheFirstRangesOutageAndTheirOwnLeader(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Nodes: 5, Dir: localtest.MemoryDir(t)})
	away, homes := c.Nodes()[:2], c.Nodes()[2:]
	c.run("split", "k")
	c.wait()
	c.pauseMoves()
	c.place("a", c.Nodes()[:3]...)
	c.place("k", homes...)
	leader := c.leaderOf("k")
	others := slices.DeleteFunc(slices.Clone(homes), func(n *localcluster.Node) bool { return n == leader })
	db, sub := c.port(others[0]), c.port(others[1]).subscribe("news")
	db.says("1", "eval", countAndPublish, 1, "k")
	sub.hears("k1")

	for _, n := range away {
		n.Pause()
	}
	db.says("2", "eval", countAndPublish, 1, "k")
	db.says("3", "eval", countAndPublish, 1, "k")
	leader.Kill()
	for _, n := range away {
		n.Resume()
	}
	db.says("4", "eval", countAndPublish, 1, "k")
	sub.hears("k2", "k3")
}

func TestPublishAndPubsubCountTheSubscribersOfAllNodes(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{Dir: localtest.MemoryDir(t)})
	c.run("split", "k")
	counts := func(want string, nodes []*localcluster.Node) {
		for _, n := range nodes {
			db := c.port(n)
			db.says("[news "+want+"]", "pubsub", "numsub", "news")
			db.says(want, "publish", "news", "m")
			db.says(want, "eval", "return redis.call('publish', 'news', 'm')", 1, "k")
		}
	}
	soon := func(want int64, nodes []*localcluster.Node) {
		for _, n := range nodes {
			eventually(t, func() error {
				if got, err := c.port(n).PubSubNumSub(testContext(t), "news").Result(); err != nil || got["news"] != want {
					return fmt.Errorf("%v counts %v: %v", n, got, err)
				}
				return nil
			})
		}
	}
	for i, n := range c.Nodes() {
		c.port(n).subscribe("news")
		soon(int64(i+1), c.Nodes()) // A crowded machine can make a node late.
		counts(fmt.Sprint(i+1), c.Nodes())
	}
	c.Node(0).Kill()
	soon(2, c.Nodes()[1:])
	counts("2", c.Nodes()[1:])
}

func TestSubscribersHearAllThroughoutAnUpgrade(t *testing.T) {
	needsCores(t, 2)
	u := startUpgradeFrom(t, localtest.OldBinary(t), localcluster.Options{Dir: localtest.MemoryDir(t)})
	u.run("split", "k", "l")
	count := 0
	publishEverywhere := func(subs ...listener) {
		for _, n := range u.Nodes() {
			count++
			for _, key := range []string{"a", "k", "l"} {
				u.port(n).says(fmt.Sprint(count), "eval", countAndPublish, 1, key)
				for _, sub := range subs {
					sub.hears(fmt.Sprint(key, count))
				}
			}
		}
	}
	u.install(u.current, u.Node(0))
	first := u.port(u.Node(0)).subscribe("news")
	publishEverywhere(first, u.port(u.Node(1)).subscribe("news"))
	u.install(u.current, u.Node(1))
	publishEverywhere(first, u.port(u.Node(2)).subscribe("news"))
	u.install(u.current, u.Node(2))
	publishEverywhere(first)
	u.run("upgrade", "finish")
	publishEverywhere(first)
}
