package clients

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
	"github.com/valkey-io/valkey-go"
)

// eventually waits for a key to expire.
func eventually(t *testing.T, expired func() bool) {
	t.Helper()
	for giveUp := time.Now().Add(30 * time.Second); !expired(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("the key did not expire")
		}
	}
}

func TestGoRedis(t *testing.T) {
	t.Parallel()
	ctx, db := t.Context(), redis.NewClient(&redis.Options{Addr: addr})
	defer db.Close()
	want := func(cmd redis.Cmder, suffix string) {
		t.Helper()
		if !strings.HasSuffix(cmd.String(), suffix) {
			t.Errorf("%v, want %s", cmd, suffix)
		}
	}
	want(db.SetNX(ctx, "go-redis:lock", "me", time.Hour), ": true")
	want(db.SetNX(ctx, "go-redis:lock", "you", time.Hour), ": false")
	want(db.SetArgs(ctx, "go-redis:lock", "still me", redis.SetArgs{Get: true, KeepTTL: true}), ": me")
	want(db.ExpireGT(ctx, "go-redis:lock", time.Minute), ": false")
	want(db.GetEx(ctx, "go-redis:lock", 100*time.Millisecond), ": still me")
	eventually(t, func() bool { return db.Get(ctx, "go-redis:lock").Err() == redis.Nil })

	const keys = 100
	for i := range keys {
		want(db.Set(ctx, fmt.Sprint("go-redis:scan:", i), i, 0), ": OK")
	}
	found := 0
	for cursor := uint64(0); found == 0 || cursor != 0; {
		// Holding on to the connection sends the next call through another, and so to another node.
		conn := db.Conn()
		defer conn.Close()
		page, next, err := conn.Scan(ctx, cursor, "go-redis:scan:*", 30).Result()
		if err != nil || len(page) == 0 {
			t.Fatal(page, err)
		}
		found, cursor = found+len(page), next
	}
	if found != keys {
		t.Errorf("the scan found %d keys of %d", found, keys)
	}
}

func TestRueidis(t *testing.T) {
	t.Parallel()
	db, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{addr}})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	ctx := t.Context()
	replies := db.DoMulti(ctx,
		db.B().Set().Key("rueidis:n").Value("1").Ex(time.Hour).Build(),
		db.B().Incr().Key("rueidis:n").Build(),
		db.B().Get().Key("rueidis:none").Build())
	if n, err := replies[1].AsInt64(); n != 2 || !rueidis.IsRedisNil(replies[2].Error()) {
		t.Errorf("%v, %v; %v", n, err, replies[2].Error())
	}
	// A cached read must fail, since nothing would ever invalidate it.
	if value, err := db.DoCache(ctx, db.B().Get().Key("rueidis:n").Cache(), time.Hour).ToString(); err == nil {
		t.Errorf("a cached read gave %q", value)
	}
	if value, err := db.DoCache(ctx, db.B().Get().Key("rueidis:n").Cache().ToStaticTTL(), time.Hour).ToString(); err == nil {
		t.Errorf("a cached read without MULTI gave %q", value)
	}
	if done, err := db.Do(ctx, db.B().Pexpire().Key("rueidis:n").Milliseconds(100).Build()).AsBool(); !done {
		t.Fatal(err)
	}
	eventually(t, func() bool { return rueidis.IsRedisNil(db.Do(ctx, db.B().Get().Key("rueidis:n").Build()).Error()) })
}

func TestValkeyGo(t *testing.T) {
	t.Parallel()
	db, err := valkey.NewClient(valkey.ClientOption{InitAddress: []string{addr}})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	replies := db.DoMulti(t.Context(),
		db.B().Set().Key("valkey:lock").Value("me").Nx().Ex(time.Hour).Build(),
		db.B().Delifeq().Key("valkey:lock").Value("you").Build(),
		db.B().Delifeq().Key("valkey:lock").Value("me").Build())
	for i, want := range []int64{0, 1} {
		if n, err := replies[1+i].AsInt64(); n != want || err != nil {
			t.Errorf("DELIFEQ gave %d, %v, want %d", n, err, want)
		}
	}
}
