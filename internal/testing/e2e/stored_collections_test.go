package e2e

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/redis/go-redis/v9"
)

// storedCollections begins the keys of a storedCluster's collections. Each type is there twice: within its head, and with pages.
const storedCollections = "key30/"

var storedSizes = []int{4, 600}

func storedMember(i int) string { return fmt.Sprintf("member %04d of a stored collection", i) }

func storedName(kind string, size int) string { return fmt.Sprint(storedCollections, kind, size) }

// storeCollections writes the first or the second half of each, and leaves the pages of a deleted list.
func storeCollections(t *testing.T, db *redis.Client, half int) {
	ctx := testContext(t)
	for _, size := range storedSizes {
		all := db.TxPipeline()
		for i := half * size / 2; i < (half+1)*size/2; i++ {
			member := storedMember(i)
			all.RPush(ctx, storedName("list", size), member)
			all.RPush(ctx, storedName("deleted", size), member)
			all.SAdd(ctx, storedName("set", size), member)
			all.HSet(ctx, storedName("hash", size), member, i)
			all.ZAdd(ctx, storedName("sorted", size), redis.Z{Score: float64(i), Member: member})
			all.XAdd(ctx, &redis.XAddArgs{Stream: storedName("stream", size), ID: fmt.Sprint(i+1, "-0"), Values: []string{"m", member}})
		}
		_, err := all.Exec(ctx)
		check(t, err)
		check(t, db.Del(ctx, storedName("deleted", size)).Err())
	}
}

func mustHaveStoredCollections(c cluster) {
	c.t.Helper()
	ctx, db := testContext(c.t), redis.NewClient(&redis.Options{Addr: c.Node(0).RESP, ReadTimeout: hangTimeout})
	defer db.Close()
	for _, size := range storedSizes {
		var want, inHash, inStream []string
		fields := db.HGetAll(ctx, storedName("hash", size)).Val()
		for i := range size {
			want = append(want, storedMember(i))
		}
		for field, value := range fields {
			if i, _ := strconv.Atoi(value); field == storedMember(i) {
				inHash = append(inHash, field)
			}
		}
		for _, entry := range db.XRange(ctx, storedName("stream", size), "-", "+").Val() {
			inStream = append(inStream, fmt.Sprint(entry.Values["m"]))
		}
		for kind, got := range map[string][]string{
			"list":   db.LRange(ctx, storedName("list", size), 0, -1).Val(),
			"sorted": db.ZRange(ctx, storedName("sorted", size), 0, -1).Val(),
			"set":    slices.Sorted(slices.Values(db.SMembers(ctx, storedName("set", size)).Val())),
			"hash":   slices.Sorted(slices.Values(inHash)),
			"stream": inStream,
		} {
			if !slices.Equal(got, want) {
				c.t.Errorf("%s has %d members, of which the first are %.3q", storedName(kind, size), len(got), got[:min(len(got), 3)])
			}
		}
	}
	if keys, err := db.Keys(ctx, storedCollections+"*").Result(); err != nil || len(keys) != 5*len(storedSizes) {
		c.t.Errorf("the collections are %q: %v", keys, err)
	}
}
