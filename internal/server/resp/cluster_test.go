package resp

import (
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func TestARealCluster(t *testing.T) {
	cluster := localtest.Start(t, localcluster.Options{})
	if _, err := cluster.Run(t.Context(), "split", "b", "cli:1", "k10", "k20"); err != nil {
		t.Fatal(err)
	}
	t.Run("commands", func(t *testing.T) { dial(t, cluster.Node(0).RESP).script(everyCommand) })
	t.Run("pipeline", func(t *testing.T) { wantSerialReplies(t, dial(t, cluster.Node(1).RESP)) })
	t.Run("go-redis", func(t *testing.T) { tryGoRedis(t, &redis.Options{Addr: cluster.Node(2).RESP}) })
	t.Run("tools", func(t *testing.T) { tryRedisTools(t, cluster.Node(2).RESP) })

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
