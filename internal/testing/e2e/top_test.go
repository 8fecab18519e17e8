package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

func TestTopNamesHotKeysAsText(t *testing.T) {
	needsCores(t, 2)
	c := start(t, localcluster.Options{})
	if idle := c.run("top"); !strings.Contains(idle, "No key stands out") {
		t.Errorf("an idle cluster shows:\n%s", idle)
	}
	const hot, warm = "hot\x1b[2J\xff\n<b>", "warm"
	ctx, cancel := context.WithCancel(testContext(t))
	var load sync.WaitGroup
	defer load.Wait()
	defer cancel()
	load.Go(func() {
		r := redis.NewClient(&redis.Options{Addr: c.Node(0).RESP})
		defer r.Close()
		for i := 0; ctx.Err() == nil; i++ {
			p := r.Pipeline()
			for range 8 {
				for _, key := range []string{hot, warm, hot, fmt.Sprint("cold", i)} {
					p.Get(ctx, key)
				}
			}
			_, _ = p.Exec(ctx) // The keys are absent.
		}
	})
	eventually(t, func() error {
		var top api.Top
		check(t, json.Unmarshal([]byte(c.run("top", "--json")), &top))
		if len(top.Keys) != 2 || top.Keys[0].Key != hot || top.Keys[1].Key != warm || len(top.Credentials) != 1 || top.Credentials[0].Name != "127.0.0.1" {
			return fmt.Errorf("top is %+v", top)
		}
		return nil
	})
	eventually(t, func() error { // A split by load drops the range's sample of keys.
		if text := c.run("top"); strings.Contains(text, "\x1b") {
			t.Fatalf("top prints %q", text)
		} else if !strings.Contains(text, strconv.Quote(hot)) {
			return fmt.Errorf("top prints %q", text)
		}
		return nil
	})
}
