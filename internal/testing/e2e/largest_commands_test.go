package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/testing/knownbug"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

func TestASmallNodeTakesTheLargestCommands(t *testing.T) {
	needsCores(t, 2)
	if knownbug.ExpectOnAnyMachine(t, "largest-commands-run-out-of-time", "of keys ended with (TRYAGAIN|UNKNOWN)", 3*time.Minute) {
		return
	}
	c := cluster{localtest.Start(t, localcluster.Options{Flags: []string{"--memory", "256MiB"}}), t}
	db := redis.NewClient(&redis.Options{Addr: c.Node(0).RESP, MaxRetries: -1, ReadTimeout: time.Minute})
	defer db.Close()
	var keys, pairs []string
	for i := range 8191 {
		key := fmt.Sprintf("%02040d", i)
		keys, pairs = append(keys, key), append(pairs, key, "v")
	}
	for range 2 {
		for _, cmd := range []redis.Cmder{db.MSet(t.Context(), pairs), db.Del(t.Context(), keys...)} {
			if cmd.Err() != nil {
				t.Errorf("%s with 16 MiB of keys ended with %v", cmd.Name(), cmd.Err())
			}
		}
	}
}
