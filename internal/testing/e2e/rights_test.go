package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/membership"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/testing/localcluster"
)

// A shared cluster has the keys of two teams, and credentials of the role limited for the shop.
type shared struct {
	secured
	db    *client.Client
	redis *redis.Client
}

var othersKeys = dataset{"billing/1": "secret", "catalog/1": "public", "shoq": "secret", "shop": "secret"}

func startShared(t *testing.T) shared {
	s := shared{secured: secured{cluster: start(t, localcluster.Options{TLS: true})}}
	s.run("certs", "client", "shop", "--role", "limited", "--ca", s.AuthorityDir())
	password := strings.TrimSpace(s.run("certs", "password", "shop", "--role", "limited", "--ca", s.AuthorityDir()))
	s.run("split", "c", "shop/5", "shoq")
	s.store(othersKeys)
	var err error
	s.db, err = client.Dial(testContext(t), s.Addrs(), client.WithCerts(s.dir("shop")))
	check(t, err)
	s.redis = redis.NewClient(&redis.Options{Addr: s.Node(1).RESP, TLSConfig: s.as(t, ""), Username: "shop", Password: password, ReadTimeout: hangTimeout})
	t.Cleanup(func() { s.db.Close(); s.redis.Close() })
	eventually(t, func() error { return s.redis.Ping(testContext(t)).Err() }) // The node reads the new password.
	return s
}

// awaitGrants waits until every node lists so many.
func (s shared) awaitGrants(n int) {
	for _, node := range s.Nodes() {
		eventually(s.t, func() error {
			if out := s.run("grant", "--addr", node.Listen); strings.Count(out, "drover grant ") != n {
				return fmt.Errorf("%v lists %q", node, out)
			}
			return nil
		})
	}
}

// answers sends a command until its outcome is certain, which it must be safe to repeat.
func (s shared) answers(want string, args ...any) {
	s.t.Helper()
	var got string
	eventually(s.t, func() error {
		reply, err := s.redis.Do(testContext(s.t), args...).Result()
		got = fmt.Sprint(reply)
		if err != nil {
			got = err.Error()
		}
		if strings.HasPrefix(got, "TRYAGAIN") || strings.HasPrefix(got, "UNKNOWN") {
			return err
		}
		return nil
	})
	if !regexp.MustCompile("^" + want).MatchString(got) {
		s.t.Errorf("%q got %q, and should get %q", args, got, want)
	}
}

func (s shared) logs(pattern string) {
	s.t.Helper()
	eventually(s.t, func() error {
		for _, n := range s.Nodes() {
			if text, _ := os.ReadFile(n.LogFile); regexp.MustCompile(pattern).Match(text) {
				return nil
			}
		}
		return fmt.Errorf("no node has logged %s", pattern)
	})
}

func TestALimitedCredentialKeepsToItsPrefixes(t *testing.T) {
	needsCores(t, 2)
	s, ctx := startShared(t), testContext(t)
	s.answers("NOPERM .*no grant at all", "GET", "shop/1")
	s.refuses("no grant at all", "get", "shop/1", "--certs", s.dir("shop"))
	s.refuses("empty prefix", "grant", "shop", "--write", "", "--certs", s.dir("admin"))
	s.refuses("cannot be a name", "grant", "sh op", "--write", "shop/", "--certs", s.dir("admin"))
	s.refuses("give a NAME", "grant", "shop")
	s.refuses("needs the role", "grant", "shop", "--write", "billing/", "--certs", s.dir("shop"))
	s.awaitGrants(0)
	s.run("grant", "shop", "--write", "shop/", "--write", "it's:", "--read", "catalog/")
	s.awaitGrants(1)
	s.prints(`drover grant shop --write 'it'\''s:' --write shop/ --read catalog/`, "grant")
	s.logs(`credential=admin command=grants request=.*catalog/.* status=200`)

	s.usesNatively()
	s.readsNoKeyWithTheClock()
	s.answers("OK", "MSET", "shop/1", "a", "shop/9", "b")
	s.answers(`\[catalog/1 shop/1 shop/9\]`, "KEYS", "*")
	s.answers("3", "DBSIZE")
	s.answers("public", "EVAL", "return redis.call('get', 'catalog/1')", 0)
	s.answers(`NOPERM shop may not read the key "billing/1"`, "EVAL", "redis.call('del', 'shop/1') return redis.pcall('get', 'billing/1')", 1, "shop/1")
	s.answers("a", "GET", "shop/1")
	s.answers("NOPERM", "DELRANGE", "billing/", "billing0")
	s.run("set", "allow-flush", "true")
	s.answers("OK", "FLUSHDB")
	s.contents().mustEqual(t, othersKeys)
	s.logs(`deletes many keys" credential="shop \(password\)" .*command=flushdb`)
	s.logs(`credential=admin command=settings request=.*allow-flush`)

	via := &http.Transport{DisableKeepAlives: true, TLSClientConfig: s.as(t, "shop")}
	for _, call := range []string{"GET /", "GET /metrics", "GET /api/top", "GET /api/ranges", "GET /api/grants", "POST /api/grants"} {
		if got := statusOf(t, via, s.Node(0).URL(), call, nil); got != http.StatusForbidden {
			t.Errorf("%s got %d", call, got)
		}
	}

	s.Kill()
	s.startNodes(s.Nodes()...)
	s.wait()
	s.answers("public", "GET", "catalog/1")
	s.run("grant", "shop", "--none")
	s.awaitGrants(0)
	s.answers("NOPERM", "GET", "catalog/1")
	if _, _, err := s.db.Get(ctx, []byte("catalog/1")); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a withdrawn right gives %v", err)
	}
}

func TestANodeThatWasDownHonoursNoWithdrawnGrant(t *testing.T) {
	needsCores(t, 2)
	s, ctx := startShared(t), testContext(t)
	s.run("grant", "shop", "--write", "shop/")
	s.awaitGrants(1)
	n := s.Node(1)
	eventually(t, func() error {
		if list, err := membership.Load(n.Dir); err != nil || len(list.Grants) == 0 {
			return fmt.Errorf("the grant is not on its disk: %v", err)
		}
		return nil
	})
	check(t, n.Stop(ctx))
	eventually(t, func() error { _, err := s.Run(ctx, "grant", "shop", "--none"); return err })
	check(t, n.Start())
	for refused := false; !refused; time.Sleep(time.Millisecond) {
		eager := redis.NewClient(&redis.Options{Addr: n.RESP, TLSConfig: s.as(t, "shop"), MaxRetries: -1, DialerRetries: 1, ReadTimeout: hangTimeout})
		err := eager.Set(ctx, "shop/1", "late", 0).Err()
		eager.Close()
		if err == nil || ctx.Err() != nil {
			t.Fatalf("its write ends with %v", err)
		}
		refused = strings.HasPrefix(err.Error(), "NOPERM")
	}
}

func (s shared) readsNoKeyWithTheClock() {
	r := router.New(router.Config{Seeds: s.Addrs(), TLS: s.as(s.t, "shop")})
	defer r.Close()
	var answers [2]wire.Response
	for i, key := range []string{"billing/1", "billing/2"} {
		resp, err := r.Do(testContext(s.t), wire.AskClock(0, []byte(key)))
		check(s.t, err)
		answers[i] = resp
	}
	if answers[0].Code != answers[1].Code || len(answers[0].Value) > 0 {
		s.t.Errorf("the clock tells a foreign key from none: %+v", answers)
	}
}

// usesNatively leaves no key of the shop's.
func (s shared) usesNatively() {
	t, ctx := s.t, testContext(s.t)
	var pairs []client.Pair
	for i := range 200 {
		pairs = append(pairs, client.Pair{Key: fmt.Append(nil, "shop/", i)})
	}
	check(t, s.db.MultiPut(ctx, pairs...))
	check(t, s.db.PutWithTTL(ctx, []byte("shop/1"), nil, time.Hour))
	_, err := s.db.Commit(ctx, client.If(client.Present([]byte("catalog/1"))).Then(client.Put([]byte("shop/1"), nil), client.Put([]byte("shop/9"), nil)))
	check(t, err)
	count := func(start, end string, reverse bool) (n int, err error) {
		scan := s.db.Scan
		if reverse {
			scan = s.db.ScanReverse
		}
		for _, err = range scan(ctx, []byte(start), []byte(end), 0) {
			n++
		}
		return n, err
	}
	var denied []error
	for _, reverse := range []bool{false, true} {
		if n, err := count("shop/", "shop0", reverse); n != len(pairs) || err != nil {
			t.Errorf("a scan of its own has %d keys: %v", n, err)
		}
		for _, span := range [][2]string{{"shop/", ""}, {"", "shop0"}, {"shop", "shop0"}, {"shop/", "shop0\x00"}, {"catalog/", "shop0"}} {
			_, err := count(span[0], span[1], reverse)
			denied = append(denied, err)
		}
	}
	_, _, get := s.db.Get(ctx, []byte("billing/1"))
	_, commit := s.db.Commit(ctx, client.If().Then(client.Put([]byte("shop/new"), nil), client.Delete([]byte("billing/1"))))
	_, deleteRange := s.db.DeleteRange(ctx, []byte("catalog/"), []byte("catalog0"))
	denied = append(denied, get, commit, deleteRange, s.db.Put(ctx, []byte("catalog/1"), nil))
	if i := slices.IndexFunc(denied, func(err error) bool { return !errors.Is(err, client.ErrDenied) }); i >= 0 {
		t.Errorf("call %d was not denied: %v", i, denied[i])
	}
	_, err = s.db.DeleteRange(ctx, []byte("shop/"), []byte("shop0"))
	check(t, err)
	s.logs(`deletes many keys" credential=shop keys=`)
}
