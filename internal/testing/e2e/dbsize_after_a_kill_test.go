package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// One range of twelve has all the keys, so no range is an average one.
func TestDBSizeKeepsItsBoundWhileRangesLackLeaders(t *testing.T) {
	needsCores(t, 2)
	const keys, slack = 30_000, 30_000/4 + 16*13
	c := start(t, localcluster.Options{})
	c.run("set", "split-by-load", "false")
	split, data := []string{"split"}, dataset{}
	for i := range 11 {
		split = append(split, fmt.Sprintf("z%02d", i))
	}
	for i := range keys {
		data[fmt.Sprintf("a%05d", i)] = "v"
	}
	c.run(split...)
	c.wait("--even")
	c.store(data)
	leader := c.leaderOf("a")
	db := redis.NewClient(&redis.Options{Addr: c.others(leader)[0].RESP, MaxRetries: -1, ReadTimeout: hangTimeout})
	defer db.Close()
	size := func() error {
		n, err := db.DBSize(t.Context()).Result()
		if err == nil && (n < keys-slack || n > keys+slack) {
			return fmt.Errorf("DBSIZE is %d, and there are %d keys", n, keys)
		}
		return err
	}
	eventually(t, size) // The range has measured itself.

	leader.Kill()
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(50 * time.Millisecond) {
		if err := size(); err != nil && !strings.HasPrefix(err.Error(), "TRYAGAIN") {
			t.Fatal(err)
		}
	}
	eventually(t, size)
}
