//go:build !race

package resp

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"net"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/script"
)

// atLimits has every command, by the arguments with which it holds or brings most. The keys string, hash, list, set, zset and stream hold
// megabytes. LONG is a megabyte, and KEY a long key. What follows "..." is repeated up to the limit on arguments, with # for a count, and ALL for their number.
var atLimits = map[string]string{
	"string":                       "get strlen type getdel getex persist ttl pttl expiretime pexpiretime",
	"string 0 -1":                  "getrange",
	"string LONG":                  "getset setnx delifeq",
	"string LONG GET":              "set",
	"string v":                     "append",
	"string 9000 LONG":             "setex psetex",
	"string 4000000000000":         "expire pexpire expireat pexpireat",
	"KEY":                          "incr decr",
	"KEY 1":                        "incrby decrby incrbyfloat",
	"list KEY":                     "rename renamenx rpoplpush",
	"string string string ... k#":  "mget exists del unlink",
	"k1 k2 k3 k4 k5 k6 k7 KEY":     "watch",
	"... k# v":                     "mset msetnx",
	"string strinh":                "range delrange",
	"0 MATCH string* COUNT 100000": "scan",
	"string*":                      "keys",
	"":                             "dbsize flushdb flushall time multi exec discard unwatch quit info command",

	"SCRIPT 1 list": "eval eval_ro",
	"SHA 1 list":    "evalsha evalsha_ro",
	"EXISTS ... #":  "script",

	"LONG":          "ping echo auth",
	"2 SETNAME x":   "hello",
	"0":             "select",
	"LIST":          "client",
	"KEYSLOT KEY":   "cluster",
	"GET ... *":     "config",
	"news LONG":     "publish",
	"NUMSUB ... c#": "pubsub",
	"... c#":        "subscribe psubscribe unsubscribe punsubscribe",

	"hash":                  "hgetall hkeys hvals hlen",
	"hash 0":                "hget hexists hstrlen",
	"hash 0 0 ... #":        "hmget",
	"hash ... #":            "hdel",
	"hash ... f# v":         "hset hmset",
	"hash f LONG":           "hsetnx",
	"hash n 1":              "hincrby hincrbyfloat",
	"hash -4 WITHVALUES":    "hrandfield",
	"hash 0 COUNT 100000":   "hscan",
	"list":                  "llen",
	"list 0":                "lindex",
	"list 0 -1":             "lrange ltrim",
	"list 100000":           "lpop rpop",
	"list ... #":            "lpush lpushx rpush rpushx",
	"list LONG COUNT 0":     "lpos",
	"list 0 LONG":           "lrem lset",
	"list BEFORE LONG LONG": "linsert",
	"list list LEFT RIGHT":  "lmove",
	"1 list LEFT COUNT 100": "lmpop",

	"... k# 0":             "blpop brpop bzpopmin bzpopmax",
	"KEY list 0":           "brpoplpush",
	"KEY list LEFT LEFT 0": "blmove",
	"0 ALL ... k# LEFT":    "blmpop",
	"0 ALL ... k# MIN":     "bzmpop",

	"set":                "scard smembers",
	"set 100000":         "spop srandmember",
	"set ... #":          "sadd srem smismember",
	"set 0":              "sismember",
	"set KEY 0":          "smove",
	"set 0 COUNT 100000": "sscan",
	"set set":            "sinter sunion",
	"set KEY":            "sdiff",
	"copy set":           "sinterstore sunionstore sdiffstore",
	"2 set set":          "sintercard",

	"zset":                    "zcard",
	"zset 0":                  "zscore zrank zrevrank",
	"zset ... 1 m#":           "zadd",
	"zset ... #":              "zrem zmscore",
	"zset 1 m":                "zincrby",
	"zset 100000":             "zpopmin zpopmax zrandmember",
	"zset 0 -1":               "zrange zrevrange zremrangebyrank",
	"zset -inf +inf":          "zcount zrangebyscore zremrangebyscore",
	"zset +inf -inf":          "zrevrangebyscore",
	"zset - +":                "zlexcount zrangebylex zremrangebylex",
	"zset + -":                "zrevrangebylex",
	"zset 0 COUNT 100000":     "zscan",
	"copy zset 0 -1":          "zrangestore",
	"1 zset":                  "zunion zinter zdiff zintercard",
	"copy 1 zset":             "zunionstore zinterstore zdiffstore",
	"1 zset MIN COUNT 100000": "zmpop",

	"stream":                   "xlen",
	"stream * f LONG":          "xadd",
	"stream - +":               "xrange",
	"stream + -":               "xrevrange",
	"STREAM stream":            "xinfo",
	"stream ... #":             "xdel",
	"stream MAXLEN 0":          "xtrim",
	"BLOCK 0 STREAMS stream 0": "xread",
}

const (
	wholeList = "return redis.call('LRANGE', KEYS[1], 0, -1)"

	// refusedHere are the commands that get an error even so, for lack of a transaction, a password, a setting or a cluster mode.
	refusedHere = "exec discard auth flushdb flushall cluster"
)

var longWord = strings.Repeat("v", wire.MaxValueBytes-4<<10)

// wordsAtLimits spells out an entry of atLimits. A word without # that ends a repeated part stands once.
func wordsAtLimits(name, args string) (words []string, wide bool) {
	once, repeated, wide := strings.Cut(args, "...")
	words = append([]string{name}, strings.Fields(once)...)
	group, last := strings.Fields(repeated), []string(nil)
	if strings.HasPrefix(name, "b") && wide {
		group, last = group[:1], group[1:]
	}
	count := 0
	for ; wide && len(words)+len(group)+len(last) <= maxArgs; count++ {
		for _, word := range group {
			words = append(words, strings.ReplaceAll(word, "#", strconv.Itoa(count)))
		}
	}
	stand := map[string]string{"LONG": longWord, "KEY": strings.Repeat("k", 4000), "SCRIPT": wholeList, "SHA": script.Name(wholeList), "ALL": strconv.Itoa(count)}
	for i, word := range words {
		words[i] = cmp.Or(stand[word], word)
	}
	return append(words, last...), wide
}

// dataAtLimits returns what the keys of atLimits are stored as.
func dataAtLimits(t *testing.T) (data map[string][]byte) {
	bubble.Test(t, func(t *testing.T) {
		d := open(t, nil)
		c := d.dial()
		do := func(words ...string) {
			c.sendRaw(encode(words...))
			if reply := c.reply(); reply[0] == '-' {
				t.Fatalf("%s got %s", words[0], reply)
			}
		}
		do("SET", "string", longWord)
		do("SCRIPT", "LOAD", wholeList)
		members, scored := []string{"SADD", "set"}, []string{"ZADD", "zset"}
		for i := range 1500 {
			member := fmt.Sprintf("%01000d", i)
			members, scored = append(members, member), append(scored, "1", member)
		}
		do(members...)
		do(scored...)
		for i := range 2 {
			do("HSET", "hash", strconv.Itoa(i), longWord)
			do("RPUSH", "list", longWord)
			do("XADD", "stream", "*", "f", longWord)
		}
		data = d.fake.data
	})
	return data
}

// liveBytes returns the heap's, without what the fake stores and the buffers that pools keep.
func (d *frontend) liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	d.fake.mu.Lock()
	defer d.fake.mu.Unlock()
	for key, value := range d.fake.data {
		if stored := d.fake.began[key]; len(value) == 0 || len(stored) == 0 || &value[0] != &stored[0] {
			stats.HeapAlloc -= uint64(len(key) + len(value))
		}
	}
	for key := range d.fake.writes {
		stats.HeapAlloc -= uint64(len(key))
	}
	return int64(stats.HeapAlloc)
}

// A pipeEnd is the node's end of a connection that holds no bytes.
type pipeEnd struct {
	net.Conn
	left *atomic.Bool
}

func (pipeEnd) Taken() uint64                   { return 0 }
func (pipeEnd) Input() (arrived, unread uint64) { return 0, 0 }
func (pipeEnd) Unanswered() time.Duration       { return 0 }
func (e pipeEnd) PeerClosed() bool              { return e.left.Load() }

// A clientEnd is the other.
type clientEnd pipeEnd

func (e clientEnd) Close() error {
	e.left.Store(true)
	return e.Conn.Close()
}

// dialUnbuffered also returns whether the node is done with the connection.
func (d *frontend) dialUnbuffered() (_ *client, ended *atomic.Bool) {
	near, far := net.Pipe()
	ended, left := new(atomic.Bool), new(atomic.Bool)
	go func() {
		d.serveConn(d.Context(), pipeEnd{near, left}, d.Quota.Admit(near))
		ended.Store(true)
	}()
	return newClient(d.TB, clientEnd{far, left}), ended
}

// A pipeline of each command is sent, of whose replies its client takes first none, and then some. All that the node then has in memory
// must be charged to the connection, and be within its limits. Once the client has left, none of it may stay.
func TestEveryCommandAtItsLimitsIsPaidForAndBounded(t *testing.T) {
	byName := map[string]string{}
	for args, names := range atLimits {
		for name := range strings.FieldsSeq(names) {
			byName[name] = args
		}
	}
	data := dataAtLimits(t)
	for _, name := range Commands() {
		t.Run(name, func(t *testing.T) {
			args, listed := byName[name]
			if !listed {
				t.Fatal("it must be listed in atLimits")
			}
			words, wide := wordsAtLimits(name, args)
			copies := 44 // Replies of a megabyte then pass the connection's limit.
			if wide || strings.HasSuffix(name, "store") || strings.HasSuffix(name, "card") {
				copies = 2
			}
			bubble.Test(t, func(t *testing.T) { sendAtLimits(t, data, words, copies) })
		})
	}
}

func sendAtLimits(t *testing.T, data map[string][]byte, words []string, copies int) {
	const (
		budget    = 256 << 20
		mostHeld  = maxPipelineBytes + 8<<20 // And the command that passes it.
		uncharged = 4 << 20
	)
	if words[0] == "dbsize" {
		data = map[string][]byte{"string": data["string"]}
	}
	d := open(t, func(d *frontend) { d.Quota, d.fake.data, d.fake.began = withBytes(budget), maps.Clone(data), data })
	command := []byte(encode(words...))
	if len(command) < maxPackBytes/copies { // These are to arrive together.
		command, copies = bytes.Repeat(command, copies), 1
	}
	c, ended := d.dialUnbuffered()
	before := d.liveBytes()
	check := func(when string, most int64) {
		time.Sleep(moment)
		held := d.held()
		if live := d.liveBytes() - before; held > most || live > held+held/2+uncharged {
			t.Errorf("%s the node has %d KiB, of which %d are charged", when, live>>10, held>>10)
		}
	}
	go func() {
		for range copies {
			c.Write(command)
		}
	}()
	check("with no reply taken", mostHeld)
	c.SetReadDeadline(time.Now().Add(moment))
	if first, _ := c.in.Peek(2); len(first) > 0 && first[0] == '-' != slices.Contains(strings.Fields(refusedHere), words[0]) {
		line, _ := c.in.ReadString('\n')
		t.Errorf("the first reply is %.100q", line)
	}
	io.CopyN(io.Discard, c.in, maxPipelineBytes/4)
	check("with some replies taken", mostHeld)
	c.Close()
	time.Sleep(time.Second)
	if !ended.Load() {
		t.Error("its client's leaving has not been noticed")
	}
	check("after its client has left", 0)
	runtime.KeepAlive(command)
}

func TestBlockedCommandsLeaveRoomForOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := open(t, func(d *frontend) { d.Quota = withBytes(16 << 20) })
		pop := func(keys int) string {
			words := []string{"BLPOP"}
			for i := range keys {
				words = append(words, fmt.Sprintf("%0900d", i))
			}
			return encode(append(words, "0")...)
		}
		for range 100 {
			d.dial().sendRaw(pop(100))
			time.Sleep(moment)
		}
		c, worker := d.dial(), d.dial()
		c.sendRaw(encode("SET", "k", longWord) + pop(1000))
		c.expect("OK", "-ERR")
		worker.send("BLPOP a b c 0")
		time.Sleep(moment)
		c.script("RPUSH c job => 1")
		worker.expect("['c' 'job']")
	})
}
