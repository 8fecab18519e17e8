package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

//gate:disk
func TestTheLargestRedisCommands(t *testing.T) {
	needsCores(t, 4)
	c := start(t, localcluster.Options{Nodes: 3})
	c.run("split", "b", "x")
	ctx, db := testContext(t), redis.NewClient(&redis.Options{Addr: c.Node(0).RESP, ReadTimeout: time.Minute})
	defer db.Close()
	// A busy machine may need more than a command's time. Each of these can be repeated.
	settled := func(name string, args []any) *redis.Cmd {
		for {
			cmd := db.Do(ctx, append([]any{name}, args...)...)
			if !redis.HasErrorPrefix(cmd.Err(), "TRYAGAIN") && !redis.HasErrorPrefix(cmd.Err(), "UNKNOWN") {
				check(t, cmd.Err())
				return cmd
			}
		}
	}
	for _, n := range []int{8191, 16} {
		var keys, pairs []any
		value := strings.Repeat("v", (16<<20-4)/n-5)
		for i := range n {
			key := fmt.Sprintf("%c%04d", "acy"[i%3], i)
			keys, pairs = append(keys, key), append(pairs, key, value)
		}
		settled("MSET", pairs)
		if got, err := settled("MGET", keys).StringSlice(); !slices.Equal(got, slices.Repeat([]string{value}, n)) {
			t.Errorf("an MGET of %d keys finds other values: %v", n, err)
		}
		settled("DEL", keys)
		if left := settled("EXISTS", keys).Val(); left != int64(0) {
			t.Errorf("%v of %d keys are left", left, n)
		}
	}
}
