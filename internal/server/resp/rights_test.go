package resp

import (
	"crypto/tls"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/rights"
	"github.com/drover-kv/drover/internal/server/script"
)

// A shop logs in with the password "shop", and is Limited. Any other may do everything.
type shop struct{ rights atomic.Pointer[rights.Rights] }

func (*shop) Connect(*tls.ConnectionState) Access { return NoAccess }

func (*shop) Login(_, password string) Grant {
	access := map[bool]Access{true: Limited, false: ReadWrite}[password == "shop"]
	return Grant{Access: access, Credential: password, Name: password, Recheck: func() Access { return access }}
}

func (s *shop) grant(read, write string) {
	s.rights.Store(rights.New("shop", strings.Fields(read), strings.Fields(write)))
}

// openShop returns the shop's connection. It may write own/ and x/, and read lent/.
func openShop(t *testing.T) (*frontend, *shop, *client) {
	s := new(shop)
	s.grant("lent/", "own/ x/")
	d := open(t, func(d *frontend) {
		d.Auth, d.Rights = s, func(string) *rights.Rights { return s.rights.Load() }
		for _, key := range strings.Fields("a lent/1 m own own0 secret z") {
			d.fake.data[key] = []byte("7")
		}
	})
	c := d.dial()
	c.script("AUTH shop => OK")
	return d, s, c
}

func (f *fake) contents() map[string]string {
	f.mu.Lock()
	defer f.mu.Unlock()
	all := map[string]string{}
	for key, value := range f.data {
		all[key] = string(value)
	}
	return all
}

// samples has each command that takes keys. R stands for a key that it reads, and W for one, or a channel, that it may change.
var samples = strings.Split(`get R, mget R R, exists R R, strlen R, type R, getrange R 0 1, ttl R, pttl R, expiretime R, pexpiretime R, watch R R,
set W 1, set W 1 get, setnx W 1, mset W 1 W 2, del W W, unlink W W, delifeq W 7, getset W 1, getdel W, append W 1, incr W, decr W, incrby W 1, decrby W 1,
msetnx W 1 W 2, incrbyfloat W 1, rename W W, renamenx W W, setex W 100 1, psetex W 100000 1, getex W ex 100, expire W 100, pexpire W 100000,
expireat W 9999999999, pexpireat W 9999999999000, persist W, publish W hello,
hset W f 1, hmset W f 1, hsetnx W f 1, hincrby W f 1, hincrbyfloat W f 1, hdel W f, hget R f, hmget R f, hexists R f, hstrlen R f, hlen R, hkeys R, hvals R,
hgetall R, hrandfield R, hscan R 0, lpush W 1, rpush W 1, lpushx W 1, rpushx W 1, lpop W, rpop W, lmpop 2 W W left, lmove W W left left, rpoplpush W W,
lset W 0 1, linsert W before 1 2, lrem W 0 1, ltrim W 0 1, llen R, lindex R 0, lrange R 0 1, lpos R 1, blpop W W 0.001, brpop W W 0.001, bzpopmin W W 0.001,
bzpopmax W W 0.001, blmpop 0.001 2 W W left, bzmpop 0.001 2 W W min, brpoplpush W W 0.001, blmove W W left left 0.001, sadd W 1, srem W 1, spop W,
smove W W 1, scard R, sismember R 1, smismember R 1, srandmember R, sscan R 0, smembers R, sinter R R, sunion R R, sdiff R R, sinterstore W R R,
sunionstore W R R, sdiffstore W R R, sintercard 2 R R, zadd W 1 m, zincrby W 1 m, zrem W m, zpopmin W, zpopmax W, zmpop 2 W W min, zcard R, zscore R m,
zmscore R m, zrank R m, zrevrank R m, zrandmember R, zscan R 0, zrange R 0 1, zrangestore W R 0 1, zrevrange R 0 1, zrangebyscore R 0 1,
zrevrangebyscore R 1 0, zrangebylex R - +, zrevrangebylex R + -, zcount R 0 1, zlexcount R - +, zremrangebyrank W 0 1, zremrangebyscore W 0 1,
zremrangebylex W - +, zunion 2 R R, zinter 2 R R, zdiff 2 R R, zintercard 2 R R, zunionstore W 2 R R, zinterstore W 2 R R, zdiffstore W 2 R R, xadd W * f 1,
xtrim W maxlen 1, xdel W 1-1, xlen R, xinfo stream R, xrange R - +, xrevrange R + -, xread streams R R 0 0, xread block 1 streams R $,
eval return(1) 2 R R, eval_ro return(1) 1 R, evalsha `+script.Name([]byte("return(1)"))+` 1 R, evalsha_ro `+script.Name([]byte("return(1)"))+` 1 R`, ",")

// These have no sample. The first take no key, the second have tests of their own, and the third are refused.
var (
	keyless = strings.Fields("auth hello quit ping echo select client cluster command config info multi exec discard unwatch time script unsubscribe punsubscribe")
	onSpans = append([]string{"subscribe", "psubscribe"}, spansKeys...)
	barred  = strings.Fields("pubsub")
)

// ask sends commands together, and returns the reply to the last.
func (c *client) ask(commands ...[]string) (last string) {
	for _, args := range commands {
		c.sendRaw(encode(args...))
	}
	for range commands {
		last = c.reply()
	}
	return last
}

// waysToSend returns the commands that carry out args alone, within transactions, and from a script. All but the first also write own/more.
func waysToSend(args []string) (ways [][][]string) {
	ways = append(ways, [][]string{args})
	multi, exec, more := []string{"multi"}, []string{"exec"}, []string{"set", "own/more", "1"}
	if args[0] != "watch" {
		ways = append(ways, [][]string{multi, more, args, exec}, [][]string{multi, more, {"eval", "return 1", "0"}, args, exec})
	}
	if args[0] != "watch" && !strings.HasPrefix(args[0], "eval") {
		ways = append(ways, [][]string{append([]string{"eval", "redis.call('set', 'own/more', 1) pcall(redis.pcall, unpack(ARGV)) return 1", "0"}, args...)})
	}
	return ways
}

func TestEveryCommandKeepsToItsRights(t *testing.T) { bubble.Test(t, everyCommandKeepsToItsRights) }

func everyCommandKeepsToItsRights(t *testing.T) {
	d, _, c := openShop(t)
	c.ask([]string{"script", "load", "return(1)"}, []string{"eval", "return(1)", "0"})
	listed := slices.Concat(keyless, onSpans, barred)
	for _, sample := range samples {
		words := strings.Fields(sample)
		listed = append(listed, words[0])
		with := func(place int, key string) []string {
			args := slices.Clone(words)
			for i, word := range words {
				if i == place {
					args[i] = key
				} else if word == "R" || word == "W" {
					args[i] = map[string]string{"R": "lent/", "W": "own/"}[word] + words[0] + string(rune('0'+i))
				}
			}
			return args
		}
		before := d.fake.contents()
		for place, word := range words {
			for _, key := range map[string][]string{"R": {"secret", "own", ""}, "W": {"secret", "own0", "lent/1"}}[word] {
				for _, way := range waysToSend(with(place, key)) {
					if got := c.ask(way...); got != "-NOPERM" || !maps.Equal(d.fake.contents(), before) {
						t.Fatalf("%q got %s, and left %q", way, got, d.fake.contents())
					}
				}
			}
		}
		for _, way := range waysToSend(with(-1, "")) {
			if got := c.ask(slices.Concat([][]string{{"unwatch"}}, way)...); got == "-NOPERM" {
				t.Errorf("%q was refused", way)
			}
		}
		c.script("UNWATCH => OK")
		c.ask([]string{"del", "own/more"})
	}
	for _, name := range Commands() {
		if !slices.Contains(listed, name) {
			t.Errorf("%s is new: give it a place in reaches and a sample, or list it as barred", name)
		} else if (reaches[name] == unlisted) != slices.Contains(barred, name) || (reaches[name] == noKeys) != slices.Contains(keyless, name) {
			t.Errorf("%s has the reach %d", name, reaches[name])
		}
	}
}

func TestACommandThatIsNotListedIsRefused(t *testing.T) {
	_, _, c := openShop(t)
	for _, name := range barred {
		args := append([]string{name}, slices.Repeat([]string{"own/1"}, verbs[name].minArgs)...)
		if got := c.ask(args); got != "-NOPERM" {
			t.Errorf("%q got %s", args, got)
		}
	}
	limited := &conn{server: &server{Config: Config{Rights: func(string) *rights.Rights { return rights.New("shop", nil, []string{"own/"}) }}}, holder: holder{limited: true}}
	added := &verb{spec: spec{"added", ReadOnly, 1, 1, verbs["get"].build}}
	if cmd := added.buildChecked(limited, [][]byte{[]byte("own/1")}); cmd.failed != noPerm {
		t.Errorf("a new command gets %q", cmd.errorText())
	}
}

func TestSpansKeepToTheRights(t *testing.T) { bubble.Test(t, spansKeepToTheRights) }

func spansKeepToTheRights(t *testing.T) {
	d, _, c := openShop(t)
	c.script(`MSET own/1 1 own/2 2 own/3 3 x/1 4 => OK
		KEYS * => ['lent/1' 'own/1' 'own/2' 'own/3' 'x/1']
		KEYS o* => ['own/1' 'own/2' 'own/3']
		KEYS s* => []
		DBSIZE => 5
		RANGE own/2 own0 => ['own/2' '2' 'own/3' '3']
		RANGE own own0 => -NOPERM
		RANGE own/ own1 REV => -NOPERM
		RANGE lent/ own0 => -NOPERM
		DELRANGE lent/ lent0 => -NOPERM
		DELRANGE own/ x0 => -NOPERM
		DELRANGE own/3 own0 => 1
		SCRIPT FLUSH => -NOPERM`)
	for _, name := range []string{"range", "delrange"} {
		if got := c.ask([]string{name, "x/", ""}); got != "-NOPERM" {
			t.Errorf("%s without an end got %s", name, got)
		}
	}

	other := d.dial()
	other.script("AUTH other => OK\nSCAN 0 COUNT 2 => ['1' ['a' 'lent/1']]")
	c.script("SCAN 1 COUNT 100 => ['0' ['own/1' 'own/2' 'x/1']]\nSCAN 0 COUNT 1 => ['2' ['lent/1']]\nSCAN 2 COUNT 100 => ['0' ['own/1' 'own/2' 'x/1']]")
	if got := c.ask([]string{"client", "list"}); strings.Count(got, "id=") != 1 {
		t.Errorf("it sees other connections: %s", got)
	}
}

func TestRightsAreJudgedWhenACommandRuns(t *testing.T) {
	d, s, c := openShop(t)
	c.script("MULTI => OK\nSET own/1 1 => QUEUED\nSET x/1 1 => QUEUED")
	s.grant("x/", "own/")
	c.script("EXEC => -NOPERM\nGET own/1 => nil\nGET lent/1 => -NOPERM")
	c.script("MULTI => OK\nAUTH other => -NOPERM\nSET secret 1 => QUEUED\nEXEC => -EXECABORT")
	c.script("WATCH secret => -NOPERM\nMULTI => OK\nSET own/1 1 => QUEUED\nEXEC => nil")
	s.grant("", "")
	c.script("PING => PONG\nEVAL return(1) 0 => -NOPERM\nDBSIZE => -NOPERM")
	s.rights.Store(nil) // The node has yet to join.
	c.script("GET own/1 => -TRYAGAIN")
	c.script("AUTH other => OK\nGET secret => '7'")
	if _, written := d.fake.contents()["own/1"]; written {
		t.Error("a transaction that was refused has written")
	}
}

func TestChannelsKeepToTheRights(t *testing.T) { bubble.Test(t, channelsKeepToTheRights) }

func channelsKeepToTheRights(t *testing.T) {
	d, s, c := openShop(t)
	other := d.dial()
	other.script("AUTH other => OK")
	c.script(`SUBSCRIBE own/a secret => -NOPERM
		PSUBSCRIBE * => -NOPERM
		PSUBSCRIBE own* => -NOPERM
		PSUBSCRIBE own/* ?wn/* => -NOPERM
		EVAL "redis.call('publish','own/a',1);return(redis.call('get','secret'))" 0 => -NOPERM
		SUBSCRIBE own/a => ['subscribe' 'own/a' 1]
		PSUBSCRIBE lent/* => ['psubscribe' 'lent/*' 2]`)
	time.Sleep(3 * recheckInterval)
	other.script("PUBLISH secret 1 => 0\nPUBLISH own/a 2 => 1\nPUBLISH lent/b 3 => 1")
	c.expect("['message' 'own/a' '2']", "['pmessage' 'lent/*' 'lent/b' '3']")
	s.grant("", "own/")
	other.ask([]string{"publish", "lent/b", "4"})
	c.expect("closed")

	other.ask([]string{"hello", "3"}, []string{"auth", "other"})
	other.send("SUBSCRIBE secret", "AUTH shop")
	for line := ""; line != "+OK\r\n"; {
		var err error
		line, err = other.in.ReadString('\n')
		if err != nil {
			t.Fatal(err)
		}
	}
	d.dial().ask([]string{"auth", "other"}, []string{"publish", "secret", "5"})
	other.expect("closed")
}

func TestABlockedCommandKeepsNoOldRight(t *testing.T) {
	for blocks, wakes := range map[string]string{"BLPOP own/q 0": "RPUSH own/q new", "XREAD BLOCK 0 STREAMS own/q 0": "XADD own/q 1-1 f new"} {
		bubble.Test(t, func(t *testing.T) {
			d, s, c := openShop(t)
			c.send(blocks)
			time.Sleep(time.Second)
			s.grant("", "x/")
			other := d.dial()
			other.ask([]string{"auth", "other"}, strings.Fields(wakes))
			c.expect("-NOPERM")
			other.script("EXISTS own/q => 1")
		})
	}
}
