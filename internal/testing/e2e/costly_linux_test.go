package e2e

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/resp"
	"github.com/drover-kv/drover/internal/testing/localcluster"
	"github.com/drover-kv/drover/internal/testing/localcluster/localtest"
	"github.com/drover-kv/drover/internal/testing/timelimit"
)

var (
	costlySeed   = flag.Uint64("costly-seed", 1, "the seed of TestCostlyRequests")
	costlyDraws  = flag.Int("costly-draws", 24, "how many requests TestCostlyRequests draws")
	costlyMemory = flag.Int("costly-memory", 256, "each node's --memory in TestCostlyRequests, in MiB")
	costlyOnly   = flag.String("costly-only", "", "has TestCostlyRequests send only the requests whose names contain this")
)

// The values together are more than a node may hold.
const costlyKeys, costlyRanges, costlyBytes = 340, 34, 1_000_000

// costlyArgs has arguments for each command that can meet stored values. KEY stands for one key, KEYS for all, and PAIRS for all with values.
var costlyArgs = map[string]string{
	"get": "KEY", "strlen": "KEY", "type": "KEY", "getrange": "KEY 0 9", "mget": "KEYS", "exists": "KEYS", "watch": "KEYS",
	"ttl": "KEY", "pttl": "KEY", "expiretime": "KEY", "pexpiretime": "KEY",
	"append": "KEY x", "persist": "KEY", "getex": "KEY EX 9000", "expire": "KEY 9000", "pexpire": "KEY 9000000",
	"expireat": "KEY 4000000000", "pexpireat": "KEY 4000000000000",
	"incr": "KEY", "decr": "KEY", "incrby": "KEY 2", "decrby": "KEY 2", "incrbyfloat": "KEY 0.5",
	"set": "KEY x NX GET", "setnx": "KEY x", "msetnx": "PAIRS", "delifeq": "KEY x", "rename": "KEY KEY", "renamenx": "KEY long/000",
	"getset": "KEY x", "getdel": "KEY", "setex": "KEY 9000 x", "psetex": "KEY 9000000 x", "mset": "PAIRS", "del": "KEYS", "unlink": "KEYS",
	"range": "long/ long0", "scan": "0 COUNT 1000", "keys": "long/*", "dbsize": "", "delrange": "long/ long0",
}

// collectionArgs is the same for the commands of collections, by the shape of their arguments. N is the number of KEYS.
// They meet a long string only to refuse it.
var collectionArgs = byCommand(map[string]string{
	"KEY":                 "hgetall hkeys hlen hrandfield hvals llen lpop rpop scard smembers spop srandmember xlen zcard zpopmax zpopmin zrandmember",
	"KEY 0":               "hdel hexists hget hmget hscan hstrlen lindex lpos lpush lpushx rpush rpushx sadd sismember smismember srem sscan xdel zmscore zrank zrem zrevrank zscan zscore",
	"KEY 0 1":             "hincrby hincrbyfloat hmset hset hsetnx lrange lrem lset ltrim zadd zcount zincrby zrange zrangebyscore zremrangebyrank zremrangebyscore zrevrange zrevrangebyscore",
	"KEY - +":             "xrange xrevrange zlexcount zrangebylex zremrangebylex zrevrangebylex",
	"KEYS":                "sdiff sdiffstore sinter sinterstore sunion sunionstore",
	"STREAM KEY":          "xinfo",
	"KEYS 1":              "blpop brpop bzpopmax bzpopmin",
	"N KEYS":              "sintercard zdiff zinter zintercard zunion",
	"long/000 N KEYS":     "zdiffstore zinterstore zunionstore",
	"N KEYS LEFT":         "lmpop",
	"1 N KEYS LEFT":       "blmpop",
	"N KEYS MIN":          "zmpop",
	"1 N KEYS MIN":        "bzmpop",
	"KEY long/000":        "rpoplpush",
	"KEY long/000 1":      "brpoplpush smove",
	"KEY KEY LEFT LEFT":   "lmove",
	"KEY KEY LEFT LEFT 1": "blmove",
	"long/000 KEY 0 1":    "zrangestore",
	"KEY BEFORE x x":      "linsert",
	"KEY * x x":           "xadd",
	"KEY MAXLEN 0":        "xtrim",
	"STREAMS KEY 0":       "xread",
})

func byCommand(shapes map[string]string) map[string]string {
	args := map[string]string{}
	for shape, commands := range shapes {
		for command := range strings.FieldsSeq(commands) {
			args[command] = strings.ReplaceAll(shape, "N KEYS", fmt.Sprint(costlyKeys, " KEYS"))
		}
	}
	return args
}

// uncostly are the other commands. Scripts and transactions are the forms in which the costly ones are sent, and a flush is a DELRANGE.
const uncostly = `auth hello quit ping echo select client cluster command config info time script unwatch
	multi exec discard eval eval_ro evalsha evalsha_ro flushdb flushall
	publish pubsub subscribe psubscribe unsubscribe punsubscribe`

func TestEveryCommandIsKnownToBeCostlyOrNot(t *testing.T) {
	for _, name := range resp.Commands() {
		if _, costly := costlyArgs[name]; (costly || collectionArgs[name] != "") == slices.Contains(strings.Fields(uncostly), name) {
			t.Errorf("%s must be in costlyArgs, collectionArgs or uncostly", name)
		}
	}
}

// A costlyRequest is one command on every long value, or as often on one of them, in one form.
type costlyRequest struct{ form, command, keys string }

// drawCostly returns every request once. Those that have exhausted nodes come first, and those of collections last.
func drawCostly(rng *rand.Rand) []costlyRequest {
	all := []costlyRequest{
		{"multi", "expire", "all"}, {"largest", "expire", "all"}, {"pipeline", "expire", "all"},
		{"transactions", "append", "all"}, {"quartets", "expire", "all"}, {"absent", "append", "all"},
	}
	return drawRest(rand.New(rand.NewPCG(*costlySeed, 1)), drawRest(rng, all, costlyArgs), collectionArgs)
}

// drawRest appends every other request of those commands, in a random order.
func drawRest(rng *rand.Rand, all []costlyRequest, args map[string]string) []costlyRequest {
	known := len(all)
	for _, command := range slices.Sorted(maps.Keys(args)) {
		for _, form := range []string{"pipeline", "multi", "transactions", "quartets", "script"} {
			for _, keys := range []string{"all", "one"} {
				if r := (costlyRequest{form, command, keys}); !slices.Contains(all[:known], r) {
					all = append(all, r)
				}
			}
		}
	}
	rest := all[known:]
	rng.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	return all
}

func costlyKey(i int) string { return fmt.Sprintf("long/%03d", i) }

func (r costlyRequest) commands() (commands [][]any) {
	keys := slices.Repeat([]string{costlyKey(1)}, costlyKeys)
	for i := 0; i < costlyKeys && r.keys == "all"; i++ {
		keys[i] = costlyKey(i)
	}
	args := strings.NewReplacer("KEYS", strings.Join(keys, " "), "PAIRS", strings.Join(keys, " x ")+" x").Replace(cmp.Or(costlyArgs[r.command], collectionArgs[r.command]))
	if !strings.Contains(args, "KEY") {
		keys = keys[:3]
	}
	for _, key := range keys {
		command := []any{r.command}
		for arg := range strings.FieldsSeq(strings.ReplaceAll(args, "KEY", key)) {
			command = append(command, arg)
		}
		commands = append(commands, command)
	}
	return commands
}

// send returns how often each word began an error. An error that is no reply fails the test.
func (r costlyRequest) send(t *testing.T, n *localcluster.Node) map[string]int {
	db := redis.NewClient(&redis.Options{Addr: n.RESP, MaxRetries: -1, ReadTimeout: hangTimeout, PoolSize: costlyKeys})
	defer db.Close()
	batches, pipelined := [][][]any{r.commands()}, db.TxPipelined
	switch r.form {
	case "transactions": // Each is within the limits, and all are sent at once.
		batches = slices.Collect(slices.Chunk(batches[0], costlyKeys/costlyRanges))
	case "quartets": // The same, with so few keys that their lengths are not asked for. Those lie in different ranges.
		batches = make([][][]any, costlyKeys/4)
		for i, command := range r.commands() {
			batches[i%len(batches)] = append(batches[i%len(batches)], command)
		}
	case "largest": // One that just fits.
		batches[0] = batches[0][:wire.MaxWrittenBytes/costlyBytes]
	case "script":
		var script strings.Builder
		for _, command := range batches[0] {
			fmt.Fprintf(&script, "redis.pcall(unpack{%s})\n", strings.ReplaceAll(strings.Trim(fmt.Sprintf("%q", command), "[]"), " ", ","))
		}
		batches[0], pipelined = [][]any{{"eval", script.String() + "return 1", 1, costlyKey(1)}}, db.Pipelined
	case "pipeline", "absent":
		pipelined = db.Pipelined
	}
	var mu sync.Mutex
	var senders sync.WaitGroup
	words := map[string]int{}
	for _, batch := range batches {
		senders.Go(func() {
			replies, _ := pipelined(t.Context(), func(p redis.Pipeliner) error {
				for _, command := range batch {
					p.Do(t.Context(), command...)
				}
				return nil
			})
			mu.Lock()
			defer mu.Unlock()
			for _, reply := range replies {
				if _, replied := errors.AsType[redis.Error](reply.Err()); replied {
					words[strings.Fields(reply.Err().Error())[0]]++
				} else if reply.Err() != nil {
					t.Errorf("%v: %v", r, reply.Err())
					return
				}
			}
		})
	}
	senders.Wait()
	return words
}

// A few bytes can read, lock, copy or rewrite a megabyte. Each such request must get a reply, no node may pass its
// memory and a quarter, and another range must go on answering.
//
//gate:disk
func TestCostlyRequests(t *testing.T) {
	needsCores(t, 4)
	c := start(t, localcluster.Options{Flags: []string{"--memory", fmt.Sprintf("%dMiB", *costlyMemory)}})
	c.run("set", "split-by-load", "false")
	split := []string{"split", "other"}
	for i := range costlyRanges {
		split = append(split, costlyKey(i*costlyKeys/costlyRanges))
	}
	c.run(split...)
	c.wait("--even")
	db, rng := c.dial(c.Nodes()...), rand.New(rand.NewPCG(*costlySeed, 0))
	refill := func() { // It also waits until all that was sent has applied, and no key is locked.
		for i := range costlyKeys {
			eventually(t, func() error {
				value, _, err := db.Get(testContext(t), []byte(costlyKey(i)))
				if err == nil && len(value) < costlyBytes {
					err = db.Put(testContext(t), []byte(costlyKey(i)), make([]byte, costlyBytes))
				}
				return err
			})
		}
	}
	refill()
	defer expectAnswers(t, c.dial(c.Nodes()...), "other")()

	requests := slices.DeleteFunc(drawCostly(rng), func(r costlyRequest) bool { return !strings.Contains(fmt.Sprint(r), *costlyOnly) })
	for _, r := range requests[:min(len(requests), *costlyDraws)] {
		if r.form == "absent" { // One node applies it only as it catches up.
			check(t, c.Node(2).Stop(testContext(t)))
		}
		began := time.Now()
		errs := r.send(t, c.Node(rng.IntN(2)))
		t.Logf("%v took %v, with the errors %v", r, time.Since(began).Round(time.Millisecond), errs)
		if r.form == "multi" && r.command == "expire" && r.keys == "all" && errs["ERR"] != costlyKeys {
			t.Errorf("%v can never fit, and was not told so", r)
		}
		if r.form == "absent" {
			check(t, c.Node(2).Start())
			check(t, c.Node(2).WaitReady(testContext(t)))
		}
		refill()
		besieged{secured: secured{cluster: c}, memoryMiB: *costlyMemory}.checkNodes(t)
		if t.Failed() {
			return
		}
	}
}

// expectAnswers reads key until stop is called. "A range with a majority answers within 5 s."
func expectAnswers(t *testing.T, db *client.Client, key string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	reader.Go(func() {
		for last := time.Now(); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, _, err := db.Get(ctx, []byte(key))
			if silence := time.Since(last); timelimit.Exceeded(silence, 5*time.Second) {
				t.Errorf("%q was not answered for %v: %v", key, silence, err)
				return
			} else if err == nil {
				last = time.Now()
			}
		}
	})
	return func() {
		cancel()
		reader.Wait()
	}
}

func TestTransactionsWithLongRepliesAreServedOrRefused(t *testing.T) {
	needsCores(t, 4)
	c := start(t, localcluster.Options{Dir: localtest.MemoryDir(t), Flags: []string{"--memory", "256MiB"}})
	db := c.dial(c.Nodes()...)
	eventually(t, func() error { return db.Put(testContext(t), []byte(costlyKey(1)), make([]byte, costlyBytes)) })
	for _, n := range c.Nodes() {
		for _, form := range []string{"transactions", "quartets"} {
			errs := costlyRequest{form, "getex", "one"}.send(t, n)
			t.Logf("%s through %v had the errors %v", form, n, errs)
			if errs["UNKNOWN"] > 0 {
				t.Errorf("%d commands ended as UNKNOWN", errs["UNKNOWN"])
			}
		}
		eventually(t, func() error { // Alone, the longest has room.
			if errs := (costlyRequest{"largest", "getex", "one"}).send(t, n); len(errs) > 0 {
				return fmt.Errorf("it had the errors %v", errs)
			}
			return nil
		})
	}
}
