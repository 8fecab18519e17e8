package resp

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/admission"
	"github.com/drover-kv/drover/internal/routing/router"
)

// jittery has requests take so different times that any two which are in flight together may pass each other.
func jittery(d *frontend) {
	d.fake.before = func(wire.Request, time.Duration) error { time.Sleep(rand.N(time.Millisecond)); return nil }
}

// numberIn takes the reply to a read of a counter, in any of its shapes.
func numberIn(reply string) int {
	n, _ := strconv.Atoi(strings.Trim(reply, "[]'nil "))
	return n
}

// One client counts up some keys in turn, so that no key is ever ahead of one before it. Another reads them from the last to the first.
func TestAConnectionsCommandsTakeEffectInTheOrderSentWhateverTheirKeys(t *testing.T) {
	ways := [][2]string{
		{"INCR K", "GET K"}, {"SET K N", "MGET K"}, {"GETSET K N", "GETRANGE K 0 -1"}, {"MSET K N xK N", "GET K"}, {"HINCRBY K f 1", "HGET K f"},
		{`EVAL "return redis.call('INCR', KEYS[1])" 1 K`, `EVAL_RO "return redis.call('GET', KEYS[1])" 1 K`}, {"RPUSH K x", "LLEN K"},
	}
	for seed := range uint64(30) {
		bubble.Test(t, func(t *testing.T) {
			rng, d := rand.New(rand.NewPCG(seed, 0)), open(t, jittery)
			var writes, reads []string
			kinds := ways[:1+int(seed)%len(ways)]
			for i := range 2 + rng.IntN(30) {
				way, key := kinds[rng.IntN(len(kinds))], strings.NewReplacer("KEYS", "KEYS", "K", fmt.Sprint("k", i))
				writes, reads = append(writes, key.Replace(way[0])), append(reads, key.Replace(way[1]))
			}
			slices.Reverse(reads)
			writer, reader := d.dial(), d.dial()
			var done atomic.Bool
			var wrote sync.WaitGroup
			defer wrote.Wait()
			wrote.Go(func() {
				defer done.Store(true)
				for round := 1; round <= 20; round++ {
					writer.sendRaw(strings.ReplaceAll(strings.Join(writes, "\r\n")+"\r\n", " N", fmt.Sprint(" ", round)))
					for range writes {
						if reply := writer.reply(); reply[0] == '-' {
							t.Errorf("seed %d: a write got %s", seed, reply)
						}
					}
				}
			})
			for !done.Load() && !t.Failed() {
				reader.send(reads...)
				var seen []int
				for range reads {
					seen = append(seen, numberIn(reader.reply()))
				}
				if !slices.IsSorted(seen) {
					t.Errorf("seed %d: %q gave %v", seed, reads, seen)
				}
			}
		})
	}
}

func TestAReadBehindAWatchComesAfterIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := open(t, jittery)
		var committed atomic.Int64
		var all sync.WaitGroup
		for range 6 {
			c := d.dial()
			all.Go(func() {
				for range 50 {
					c.send("WATCH version", "GET stock")
					c.expect("OK")
					c.send("MULTI", fmt.Sprint("SET stock ", numberIn(c.reply())+1), "INCR version", "EXEC")
					c.expect("OK", "QUEUED", "QUEUED")
					if c.reply() != "nil" {
						committed.Add(1)
					}
				}
			})
		}
		all.Wait()
		d.dial().script(fmt.Sprintf("GET stock => '%d'", committed.Load()))
	})
}

func TestAPipelineWaitsOnlyForTheFirstRangeThatIsDown(t *testing.T) {
	for _, write := range []string{"SET K 1", "GETDEL K", "HSET K f v", "MSET K 1 other 1", "EVAL return(1) 1 K", "GET K", "RANGE K z", "WATCH K"} {
		bubble.Test(t, func(t *testing.T) {
			d := open(t, func(d *frontend) {
				d.fake.before = func(_ wire.Request, timeout time.Duration) error {
					time.Sleep(timeout)
					return router.ErrNotApplied
				}
			})
			var lines []string
			for i := range 3000 {
				key := fmt.Sprint("k", i)
				lines = append(lines, strings.ReplaceAll(write, "K", key), "EXPIRE "+key+" 9")
			}
			c, began := d.dial(), time.Now()
			c.send(lines...)
			c.expect(slices.Repeat([]string{"-TRYAGAIN"}, len(lines))...)
			if took := time.Since(began); took > d.budget+moment {
				t.Errorf("pipelines of %s took %v", write, took)
			}
		})
	}
}

// requestsOf returns the ops of the requests that some lines cause, once their connection has read a value.
func requestsOf(t *testing.T, meanwhile func(*frontend), lines ...string) (ops []wire.Op) {
	bubble.Test(t, func(t *testing.T) {
		backend := &recording{fake: newFake()}
		d := open(t, func(d *frontend) { d.Backend = backend })
		c := d.dial()
		c.script("GET missing => nil")
		meanwhile(d)
		backend.ops = nil
		c.send(lines...)
		for _, line := range lines {
			if reply := c.reply(); reply[0] == '-' && reply != "-1" {
				t.Errorf("%s => %s", line, reply)
			}
		}
		ops = backend.ops
	})
	return ops
}

func TestWhatArrivesTogetherTakesOneTurn(t *testing.T) {
	many := func(n int, line string) (lines []string) {
		for i := range n {
			lines = append(lines, strings.ReplaceAll(line, "K", fmt.Sprint("k", i)))
		}
		return lines
	}
	commit, gets := []wire.Op{wire.Commit}, func(n int) []wire.Op { return slices.Repeat([]wire.Op{wire.Get}, n) }
	for i, test := range []struct {
		lines []string
		want  []wire.Op
	}{
		{many(maxPackedKeys, "SET K "+strings.Repeat("v", 100)), commit},
		{[]string{"SET a 1", "GET a", "MSET b 1 c 1", "INCR d", "TTL a", "STRLEN b", "DEL a b"}, commit},
		{[]string{"SET a 1", "HSET b f v", "EXPIRE b 9"}, []wire.Op{wire.Evaluate}},
		{many(10, "GET K"), gets(20)},
		{many(10, "GET same"), gets(1)},
		{slices.Concat(many(2, "SET K 1"), many(readsApart, "GET K"), many(2, "SET K 2")), slices.Concat(commit, gets(2*readsApart), commit)},
		{[]string{"SET a 1", "GETDEL a", "SET a 2"}, []wire.Op{wire.Put, wire.DeleteIfPresent, wire.Put}},
	} {
		if got := requestsOf(t, func(*frontend) {}, test.lines...); !slices.Equal(got, test.want) {
			t.Errorf("pipeline %d made the requests %v, want %v", i, got, test.want)
		}
	}
}

func TestAKeyThatOthersAreUsingIsLockedByNoPack(t *testing.T) {
	lines := []string{"SET a 1", "SET b 1", "INCR hot", "INCR hot", "SET c 1", "INCR hot", "SET d 1", "SET e 1"}
	for wait, want := range map[time.Duration][]wire.Op{0: {wire.Commit, wire.Commit, wire.Put, wire.Increment, wire.Commit}, 2 * busyTime: {wire.Commit}} {
		got := requestsOf(t, func(d *frontend) {
			d.dial().script("INCR hot => 1")
			time.Sleep(wait)
		}, lines...)
		if !slices.Equal(got, want) {
			t.Errorf("%v after another's use, the requests were %v, want %v", wait, got, want)
		}
	}
}

func TestAPackThatGivesWayIsSentOneByOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		open(t, func(d *frontend) { d.Backend = crowdedOut{d.fake} }).dial().script("INCR a => 1\nINCR b => 1\nINCR a => 2\nHSET h f v => 1")
	})
}

// A crowdedOut Backend has every command give way that may.
type crowdedOut struct{ *fake }

func (b crowdedOut) Push(cmd *router.Command, now clock.Time) {
	if cmd.GivesWay {
		cmd.Refuse(router.ErrGaveWay)
	} else {
		b.fake.Push(cmd, now)
	}
}

// Each run of the pack finds that another client has changed one of its keys.
func TestAPackThatKeepsLosingRacesIsSentOneByOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := open(t, nil)
		d.fake.beforeCommit = func(t wire.Transaction) {
			if len(t.Conditions) > 1 {
				d.fake.take(wire.Request{Op: wire.Increment, Key: []byte("hot"), Delta: 100})
			}
		}
		d.dial().script("INCRBYFLOAT a 1 => '1'\nINCR hot => 201\nINCRBYFLOAT b 1 => '1'")
	})
}

// A recording Backend lists the ops of its requests.
type recording struct {
	*fake
	ops []wire.Op
}

func (b *recording) StartFor(party admission.Party, req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
	b.ops = append(b.ops, req.Op)
	b.fake.StartFor(party, req, timeout, done)
}

func (b *recording) Push(cmd *router.Command, now clock.Time) {
	b.ops = append(b.ops, cmd.Op)
	b.fake.Push(cmd, now)
}
