package e2e

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/testing/knownbug"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
)

func TestScriptsWithLongRepliesAreServedOrRefused(t *testing.T) {
	needsCores(t, 4)
	const crowd, script = 300, `redis.call("SET", KEYS[1], "v") return string.rep("v", 1000000)`
	c := start(t, localcluster.Options{Dir: localtest.MemoryDir(t), Flags: []string{"--memory", "256MiB"}})
	split := []string{"split"}
	for i := 10; i < crowd; i += 10 {
		split = append(split, key(i))
	}
	c.run(split...)
	c.wait("--even")
	for _, n := range c.Nodes() {
		db := redis.NewClient(&redis.Options{Addr: n.RESP, MaxRetries: -1, ReadTimeout: hangTimeout, PoolSize: crowd})
		defer db.Close()
		expectNoDroppedReplies(t, crowd, func(own string) (unknown []error) {
			p := db.Pipeline()
			for i := range 10 {
				p.Eval(t.Context(), script, []string{fmt.Sprint(own, "/", i)})
			}
			replies, _ := p.Exec(t.Context())
			for _, reply := range replies {
				if redis.HasErrorPrefix(reply.Err(), "UNKNOWN") {
					unknown = append(unknown, reply.Err())
				}
			}
			return unknown
		})
	}
}

func TestGoTransactionsWithLongRepliesAreServedOrRefused(t *testing.T) {
	if knownbug.ExpectHeavy(t, "long-replies-end-transactions-unknown", "ended as unknown for want of room") {
		return
	}
	c := start(t, localcluster.Options{Dir: localtest.MemoryDir(t), Flags: []string{"--memory", "256MiB"}})
	db, long := c.dial(c.Nodes()...), []byte(costlyKey(1))
	eventually(t, func() error { return db.Put(testContext(t), long, make([]byte, costlyBytes)) })
	gets := client.If().Then(slices.Repeat([]client.Op{client.Get(long)}, 30)...)
	expectNoDroppedReplies(t, 100, func(own string) []error {
		if _, err := db.Commit(testContext(t), gets.Then(client.Put([]byte(own), []byte("v")))); errors.Is(err, client.ErrUnknown) {
			return []error{err}
		}
		return nil
	})
}

// droppedReply matches what the two ports say of a reply that had no room. One that an overload makes late is another bug's.
var droppedReply = regexp.MustCompile("too long to be kept|holds too many commands and replies")

// expectNoDroppedReplies has a crowd call write at once, each with a key of its own.
func expectNoDroppedReplies(t *testing.T, crowd int, write func(own string) (unknown []error)) {
	t.Helper()
	unknown := make([][]error, crowd)
	var callers sync.WaitGroup
	for i := range crowd {
		callers.Go(func() { unknown[i] = write(key(i)) })
	}
	callers.Wait()
	dropped := slices.DeleteFunc(slices.Concat(unknown...), func(err error) bool { return !droppedReply.MatchString(err.Error()) })
	if len(dropped) > 0 {
		t.Errorf("%d ended as unknown for want of room, such as: %v", len(dropped), dropped[0])
	}
}
