package e2e

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// The client's node reaches the leader only through the other follower. That one runs the programs, so the leader gets
// requests which no client could have made.
func TestEveryCommandPassesThroughAFollower(t *testing.T) {
	needsCores(t, 2)
	c := startFaulty(t, 3)
	c.wait("--even")
	c.pauseMoves()
	leader := c.leaderOf("long/a")
	entry := c.others(leader)[0]
	db := redis.NewClient(&redis.Options{Addr: entry.RESP, MaxRetries: -1, ReadTimeout: hangTimeout, PoolSize: 2 * len(costlyArgs)})
	defer db.Close()
	direct := redis.NewClient(&redis.Options{Addr: leader.RESP, MaxRetries: -1, ReadTimeout: hangTimeout, PoolSize: 2 * len(costlyArgs)})
	defer direct.Close()
	c.sever(leader, entry)

	commands := []string{"rename KEY long/b"}
	for _, name := range slices.Sorted(maps.Keys(costlyArgs)) {
		if name != "watch" { // It would stay with its connection.
			commands = append(commands, name+" "+costlyArgs[name])
		}
	}
	var senders sync.WaitGroup
	for i, command := range commands {
		command = strings.NewReplacer("KEYS", "long/a long/b", "PAIRS", "long/a 1 long/b 1", "KEY", "long/a").Replace(command)
		prefix := fmt.Sprintf("k%03d", i)
		senders.Go(func() {
			t.Run(strings.Fields(command)[0], func(t *testing.T) {
				sendInEveryForm(t, db, direct, strings.ReplaceAll(command, "long", prefix), prefix+"/a")
			})
		})
	}
	senders.Wait()
}

// sendInEveryForm gives key a deadline with an anchor before each. It allows only an error that direct gives too.
func sendInEveryForm(t *testing.T, db, direct *redis.Client, command, key string) {
	var args []any
	for arg := range strings.FieldsSeq(command) {
		args = append(args, arg)
	}
	for _, send := range []func(*redis.Client) error{
		func(db *redis.Client) error { return db.Do(t.Context(), args...).Err() },
		func(db *redis.Client) error {
			_, err := db.TxPipelined(t.Context(), func(p redis.Pipeliner) error { return p.Do(t.Context(), args...).Err() })
			return err
		},
		func(db *redis.Client) error {
			return db.Eval(t.Context(), "return redis.call(unpack(ARGV))", []string{key}, args...).Err()
		},
	} {
		try := func(db *redis.Client) error {
			if err := cmp.Or(db.Set(t.Context(), key+"new", 1, time.Hour).Err(), db.Rename(t.Context(), key+"new", key).Err()); err != nil {
				return fmt.Errorf("a rename: %w", err)
			}
			return send(db)
		}
		eventually(t, func() error {
			if err := try(db); err != nil && err != redis.Nil && err.Error() != fmt.Sprint(try(direct)) {
				return err
			}
			return nil
		})
	}
}
