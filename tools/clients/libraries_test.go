package clients

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/alexedwards/scs/redisstore"
	"github.com/alexedwards/scs/v2"
	"github.com/bsm/redislock"
	"github.com/go-redis/redis_rate/v10"
	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	redigo "github.com/gomodule/redigo/redis"
	"github.com/redis/go-redis/v9"
)

func goRedis(t *testing.T) *redis.Client {
	t.Parallel()
	db := redis.NewClient(&redis.Options{Addr: addr})
	t.Cleanup(func() { db.Close() })
	return db
}

func TestRedsync(t *testing.T) {
	locks := redsync.New(goredis.NewPool(goRedis(t)))
	mine, theirs := locks.NewMutex("redsync", redsync.WithExpiry(time.Hour)), locks.NewMutex("redsync", redsync.WithExpiry(time.Hour))
	if err := mine.Lock(); err != nil {
		t.Fatal(err)
	}
	if theirs.TryLock() == nil {
		t.Error("two hold the lock")
	}
	for _, step := range []func() (bool, error){mine.Extend, mine.Unlock} {
		if done, err := step(); !done {
			t.Fatal(err)
		}
	}
	if err := theirs.TryLock(); err != nil {
		t.Fatal(err)
	}
	if done, _ := mine.Unlock(); done {
		t.Error("another's lock was released")
	}
}

func TestRedislock(t *testing.T) {
	ctx, locks := t.Context(), redislock.New(goRedis(t))
	lock, err := locks.Obtain(ctx, "redislock", time.Hour, nil)
	if err != nil {
		t.Fatal(err)
	}
	both := []string{"a:redislock", "redislock"} // In two ranges.
	if _, err := locks.ObtainMulti(ctx, both, time.Hour, nil); !errors.Is(err, redislock.ErrNotObtained) {
		t.Errorf("a second caller got %v", err)
	}
	if err := lock.Refresh(ctx, 3*time.Hour, nil); err != nil {
		t.Error(err)
	}
	if left, err := lock.TTL(ctx); left < 2*time.Hour {
		t.Errorf("it has %v left: %v", left, err)
	}
	if err := lock.Release(ctx); err != nil {
		t.Error(err)
	}
	if _, err := locks.ObtainMulti(ctx, both, time.Hour, nil); err != nil {
		t.Error(err)
	}
}

func TestRedisRate(t *testing.T) {
	limiter := redis_rate.NewLimiter(goRedis(t))
	var allowed atomic.Int32
	var callers sync.WaitGroup
	for range 20 {
		callers.Go(func() {
			if result, err := limiter.Allow(t.Context(), "redis_rate", redis_rate.PerHour(5)); err != nil {
				t.Error(err)
			} else {
				allowed.Add(int32(result.Allowed))
			}
		})
	}
	callers.Wait()
	if allowed.Load() != 5 {
		t.Errorf("%d calls were allowed, want 5", allowed.Load())
	}
}

func TestSCS(t *testing.T) {
	t.Parallel()
	pool := &redigo.Pool{Dial: func() (redigo.Conn, error) { return redigo.Dial("tcp", addr) }}
	defer pool.Close()
	sessions := scs.New()
	sessions.Store = redisstore.New(pool)
	token := ""
	for i, want := range []int{0, 1, 2, 0} {
		ctx, err := sessions.Load(t.Context(), token)
		if err != nil {
			t.Fatal(err)
		} else if got := sessions.GetInt(ctx, "visits"); got != want {
			t.Errorf("request %d finds %d visits, want %d", i, got, want)
		}
		if want == 2 {
			err = sessions.Destroy(ctx)
		} else {
			sessions.Put(ctx, "visits", want+1)
			token, _, err = sessions.Commit(ctx)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}
