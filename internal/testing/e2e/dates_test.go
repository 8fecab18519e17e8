package e2e

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/testing/localcluster"
)

func redisAt(t *testing.T, n *localcluster.Node) *redis.Client {
	db := redis.NewClient(&redis.Options{Addr: n.RESP, ReadTimeout: hangTimeout, MaxRetries: -1})
	t.Cleanup(func() { db.Close() })
	return db
}

// waysToExpireAt each store a key until a date.
var waysToExpireAt = map[string]func(t *testing.T, db *redis.Client, key string, at time.Time) error{
	"alone": func(t *testing.T, db *redis.Client, key string, at time.Time) error {
		return db.Do(testContext(t), "set", key, "v", "pxat", at.UnixMilli()).Err()
	},
	"transaction": func(t *testing.T, db *redis.Client, key string, at time.Time) error {
		ctx, all := testContext(t), db.TxPipeline()
		all.Set(ctx, key, "v", 0)
		all.PExpireAt(ctx, key, at)
		_, err := all.Exec(ctx)
		return err
	},
	"script": func(t *testing.T, db *redis.Client, key string, at time.Time) error {
		const code = "redis.call('hset', KEYS[1], 'f', 'v'); return redis.call('pexpireat', KEYS[1], ARGV[1])"
		return db.Eval(testContext(t), code, []string{key}, at.UnixMilli()).Err()
	},
}

// mustExpireAt allows a key to be late by so much.
func mustExpireAt(t *testing.T, db *redis.Client, key string, at time.Time, late time.Duration) {
	t.Helper()
	most := time.Until(at) + late
	left, err := db.PTTL(testContext(t), key).Result()
	if least := time.Until(at) - 5*time.Millisecond; err != nil || left < least || left > most {
		t.Errorf("%s has %v left and %v, want %v to %v", key, left, err, least, most)
	}
}

func TestOneWrongDateChangesNoKeysTime(t *testing.T) {
	needsCores(t, 2)
	c := startFaulty(t, 3)
	c.wait()
	c.pauseMoves()
	odd, ctx := c.leaderOf("k"), testContext(t)
	for _, wrong := range []time.Duration{day, -day} {
		c.proxies[odd.Index].SetDateError(wrong)
		for _, n := range []*localcluster.Node{odd, c.others(odd)[0]} {
			db, prefix := redisAt(t, n), fmt.Sprint("k", wrong, n.Index)
			for name, store := range waysToExpireAt {
				at := time.Now().Add(10 * time.Minute)
				check(t, store(t, db, prefix+name, at))
				mustExpireAt(t, db, prefix+name, at, time.Minute)
				if told := time.UnixMilli(db.PExpireTime(ctx, prefix+name).Val().Milliseconds()); told.Sub(at).Abs() > time.Minute {
					t.Errorf("%s is said to expire at %v, and not %v", prefix+name, told, at)
				}
			}
			check(t, db.PExpireAt(ctx, prefix+"alone", time.Now().Add(-10*time.Minute)).Err())
			if db.Exists(ctx, prefix+"alone").Val() != 0 {
				t.Errorf("%s outlives a date that has passed", prefix+"alone")
			}
			stamp, _, _ := strings.Cut(db.XAdd(ctx, &redis.XAddArgs{Stream: prefix + "stream", Values: []string{"f", "v"}}).Val(), "-")
			millis, _ := strconv.ParseInt(stamp, 10, 64)
			inScript, _ := db.Eval(ctx, "return redis.call('time')[1]", []string{prefix}).Int64()
			for _, now := range []time.Time{db.Time(ctx).Val(), time.UnixMilli(millis), time.Unix(inScript, 0)} {
				if time.Since(now).Abs() > time.Minute {
					t.Errorf("with one date off by %v, node %d takes it to be %v", wrong, n.Index, now)
				}
			}
		}
	}
}

func TestAnAbsoluteTimeDoesNotDrift(t *testing.T) {
	needsCores(t, 2)
	c := startFaulty(t, 3)
	c.wait()
	c.pauseMoves()
	db, ctx, at := redisAt(t, c.leaderOf("k")), testContext(t), time.Now().Add(time.Hour)
	for name, store := range waysToExpireAt {
		check(t, store(t, db, "k"+name, at))
		for i := range 40 {
			option, step := [...]string{"gt", "lt"}[i%2], int64(1-i%2*2)
			for _, try := range []struct{ at, want int64 }{{at.UnixMilli(), 0}, {at.UnixMilli() + step, 1}} {
				args := []any{"pexpireat", "k" + name, try.at, option}
				if name == "script" {
					args = []any{"eval", "return redis.call('pexpireat', KEYS[1], ARGV[1], ARGV[2])", 1, "k" + name, try.at, option}
				}
				if got, err := db.Do(ctx, args...).Int64(); got != try.want || err != nil {
					t.Fatalf("%v gives %d and %v for a key that expires at %d", args, got, err, at.UnixMilli())
				}
			}
			at = at.Add(time.Duration(step) * time.Millisecond)
		}
	}

	// A write with a time to live waits for its followers before it is logged.
	const stall = 900 * time.Millisecond
	for name, store := range waysToExpireAt {
		eventually(t, func() error {
			leader := c.leaderOf("k")
			db := redisAt(t, leader)
			check(t, db.Ping(ctx).Err())
			followers := c.others(leader)
			for _, n := range followers {
				freeze(t, n)
			}
			resumed := make(chan struct{})
			time.AfterFunc(stall, func() {
				defer close(resumed)
				for _, n := range followers {
					n.Resume()
				}
			})
			err := store(t, db, "k"+name, at)
			<-resumed
			if err == nil {
				mustExpireAt(t, db, "k"+name, at, stall*2/3)
			}
			return err
		})
	}
}
