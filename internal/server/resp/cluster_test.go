package resp

import (
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func TestARealCluster(t *testing.T) {
	cluster := localtest.Start(t, localcluster.Options{Dir: localtest.MemoryDir(t)})
	if _, err := cluster.Run(t.Context(), "split", "b", "cli:1", "k10", "k20"); err != nil {
		t.Fatal(err)
	}
	t.Run("commands", func(t *testing.T) { dial(t, cluster.Node(0).RESP).script(everyCommand) })
	t.Run("pipeline", func(t *testing.T) { wantSerialReplies(t, dial(t, cluster.Node(1).RESP)) })
	t.Run("beside Redis", func(t *testing.T) { wantTheRepliesOfRedis(t, dial(t, cluster.Node(0).RESP)) })
	t.Run("expiry", func(t *testing.T) { wantConditionsAndExpiry(t, dial(t, cluster.Node(1).RESP)) })
	t.Run("scan", func(t *testing.T) {
		wantACompleteScan(t, dial(t, cluster.Node(0).RESP), dial(t, cluster.Node(1).RESP), dial(t, cluster.Node(2).RESP))
	})
	t.Run("dbsize", func(t *testing.T) { wantALargeDatabaseEstimated(t, dial(t, cluster.Node(1).RESP)) })
	t.Run("go-redis", func(t *testing.T) { tryGoRedis(t, &redis.Options{Addr: cluster.Node(2).RESP}) })
	t.Run("tools", func(t *testing.T) { tryRedisTools(t, cluster.Node(2).RESP) })

	t.Run("cursor of a node that has restarted", func(t *testing.T) {
		cursor, _ := dial(t, cluster.Node(1).RESP).scan("SCAN 0 COUNT 1")
		cluster.Node(1).Kill()
		c := dial(t, cluster.Node(0).RESP)
		c.script("SCAN " + cursor + " => -TRYAGAIN")
		if err := cluster.Node(1).Start(); err != nil {
			t.Fatal(err)
		}
		c.eventually("SCAN "+cursor, func(reply string) bool {
			if reply[0] != '-' {
				t.Fatalf("the scan went on with %s", reply)
			}
			return reply == "-ERR"
		})
	})

	t.Run("no majority", func(t *testing.T) {
		cluster.Node(1).Kill()
		cluster.Node(2).Kill()
		c := dial(t, cluster.Node(0).RESP)
		c.send("SET a 1", "GET a", "PING")
		if reply := c.reply(); reply != "-UNKNOWN" && reply != "-TRYAGAIN" {
			t.Fatalf("a write got %s", reply)
		}
		c.expect("-TRYAGAIN", "PONG")
	})
}

// The node hangs up on what may be phpredis, and libraries connect again in silence.
func TestAReadOnANewConnectionDoesNotPassAnUnknownWrite(t *testing.T) {
	cluster := localtest.Start(t, localcluster.Options{Dir: localtest.MemoryDir(t)})
	for attempt := range 12 { // The write is refused if it reaches no leader.
		c, others := dial(t, cluster.Node(attempt%3).RESP), []int{(attempt + 1) % 3, (attempt + 2) % 3}
		c.eventually("SET a 1", func(reply string) bool { return reply == "OK" })
		for _, i := range others {
			cluster.Node(i).Pause()
		}
		c.send("SET a 2")
		undecided := c.reply() == "-UNKNOWN"
		if undecided {
			c.script("MULTI => OK\nGET a => QUEUED")
			c.sendRaw(encode("EXEC"))
			c.expect("-TRYAGAIN", "closed")
			c = dial(t, cluster.Node(attempt%3).RESP)
			c.send("GET a") // It comes before the write can commit.
		}
		for _, i := range others {
			cluster.Node(i).Resume()
		}
		if undecided {
			first := c.reply()
			for ; first == "-TRYAGAIN"; first = c.reply() {
				c.send("GET a")
			}
			c.eventually("SET b 1", func(reply string) bool { return reply == "OK" }) // The range has then applied all before it.
			c.eventually("GET a", func(reply string) bool {
				if reply != first && reply != "-TRYAGAIN" {
					t.Fatalf("the key was read as %s, and then as %s", first, reply)
				}
				return reply == first
			})
			return
		}
	}
	t.Fatal("no write ended as unknown")
}
