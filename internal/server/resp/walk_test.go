package resp

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
)

// scan sends a SCAN whose keys have no spaces, and returns its reply.
func (c *client) scan(line string) (cursor string, keys []string) {
	c.Helper()
	c.send(line)
	reply := c.reply()
	if reply[0] != '[' {
		c.Fatalf("%s => %s", line, reply)
	}
	words := strings.FieldsFunc(reply, func(r rune) bool { return strings.ContainsRune("[]' ", r) })
	return words[0], words[1:]
}

// eventually repeats a command until its reply will do.
func (c *client) eventually(line string, done func(reply string) bool) {
	c.Helper()
	for giveUp := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		c.send(line)
		if reply := c.reply(); done(reply) {
			return
		} else if time.Now().After(giveUp) {
			c.Fatalf("%s => %s", line, reply)
		}
	}
}

// wantACompleteScan sends each call on another connection, as a pool behind a load balancer does. It repeats
// each call, and deletes what it finds, which would throw off a cursor that was an offset.
func wantACompleteScan(t *testing.T, clients ...*client) {
	var want, got []string
	for i := range 90 {
		key := fmt.Sprintf("k%02d-%s-%d", i/3, strings.Repeat("long", 50), i%3)
		clients[0].script("SET " + key + " v => OK")
		if i%3 != 1 {
			want = append(want, key)
		}
	}
	for cursor, calls := "0", 0; cursor != "0" || calls == 0; calls++ {
		line := "SCAN " + cursor + " MATCH k*-[02] COUNT 7"
		_, first := clients[calls%len(clients)].scan(line)
		c := clients[(calls+2)%len(clients)]
		var keys []string
		cursor, keys = c.scan(line)
		if !slices.Equal(first, keys) || len(keys) > 7 {
			t.Fatalf("%s gave %v, and then %v", line, first, keys)
		}
		for _, key := range keys {
			c.script("UNLINK " + key + " => 1")
		}
		got = append(got, keys...)
	}
	if !slices.Equal(got, want) {
		t.Errorf("the scan found %d keys of %d", len(got), len(want))
	}
}

func TestAScanMayGoOnOnAnotherConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := open(t, nil)
		wantACompleteScan(t, d.dial(), d.dial(), d.dial())
		d.dial().script(fmt.Sprintf("SCAN %d => -TRYAGAIN", silentCursor))
	})
}

func TestAScanReadsOnlyTheKeysWithItsPatternsPrefix(t *testing.T) {
	open(t, func(d *frontend) {
		d.fake.before = func(req wire.Request, _ time.Duration) error {
			if string(req.Key) != "a*b" || string(req.End) != "a*c" {
				t.Errorf("the scan read from %q to %q", req.Key, req.End)
			}
			return nil
		}
	}).dial().script(`SCAN 0 MATCH a\*b?c* => ['0' []]`)
}

func TestASlowScanReturnsWhatItHasAndACursor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := open(t, func(d *frontend) {
			d.budget = 40 * time.Millisecond
			d.fake.data = map[string][]byte{"a": nil, "b": nil, "c": nil}
			d.fake.before = func(wire.Request, time.Duration) error { time.Sleep(d.budget); return nil }
		}).dial()
		c.script("SCAN 0 COUNT 1000 => ['1' ['a' 'b']]")
		c.script("SCAN 1 COUNT 1000 => ['0' ['c']]")
		c.script("KEYS * => -TRYAGAIN")
	})
}

func TestDBSizeCountsForAsLongAsPagesComeAndItsClientWaits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var pages atomic.Int32
		c := open(t, func(d *frontend) {
			d.budget, d.fake.estimate, d.fake.data = 100*time.Millisecond, 1e9, numberedKeys(2000)
			d.fake.before = func(wire.Request, time.Duration) error { pages.Add(1); time.Sleep(d.budget / 20); return nil }
		}).dial()
		c.script("DBSIZE => 2000")
		all := pages.Swap(0)
		c.send("DBSIZE")
		time.Sleep(10 * time.Millisecond)
		c.Close()
		time.Sleep(time.Minute)
		if read := pages.Load(); read > all/2 {
			t.Errorf("%d pages of %d were read for a client that had gone", read, all)
		}
	})
}

func TestDBSizeGivesNoPartialCountAfterAnElection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, tenths := range []time.Duration{6, 10} { // Of its time.
			var election sync.Once
			var elected time.Time
			c := open(t, func(d *frontend) {
				d.budget = time.Second
				d.fake.before = func(req wire.Request, _ time.Duration) error {
					if req.Op == wire.Scan {
						election.Do(func() { elected = time.Now().Add(d.budget * tenths / 10) })
						time.Sleep(time.Until(elected))
					}
					return nil
				}
			}).dial()
			c.script("MSET a 1 b 2 c 3 d 4 e 5 => OK")
			c.send("DBSIZE")
			if got := c.reply(); got != "5" && got != "-TRYAGAIN" {
				t.Errorf("DBSIZE of 5 keys is %s", got)
			}
		}
	})
}

func TestDBSizeCountsASmallDatabaseInVeryManyRanges(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := open(t, func(d *frontend) {
			d.budget, d.fake.data = time.Second, map[string][]byte{}
			for i := range 100 {
				d.fake.data[strconv.Itoa(i)] = nil
			}
			d.fake.before = func(wire.Request, time.Duration) error { time.Sleep(d.budget / 40); return nil } // A page stands for a hundred ranges.
		}).dial()
		c.send("DBSIZE")
		if got := c.reply(); got != "100" {
			t.Errorf("DBSIZE of 100 keys is %s", got)
		}
	})
}

func TestDBSizeGivesNoEstimateForACountThatIsTooSlow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		open(t, func(d *frontend) {
			d.budget, d.fake.estimate = 100*time.Millisecond, 7
			d.fake.data = map[string][]byte{"a": nil, "b": nil, "c": nil}
			d.fake.before = func(_ wire.Request, timeout time.Duration) error { time.Sleep(timeout); return nil }
		}).dial().script("DBSIZE => -TRYAGAIN")
	})
}

func TestDBSizeCountsAFewVeryLargeValues(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		link := make(chan bool, 1)
		c := open(t, func(d *frontend) {
			d.budget, d.fake.data = 200*time.Millisecond, numberedKeys(100)
			d.fake.before = func(req wire.Request, _ time.Duration) error {
				if req.Options.Has(wire.KeysOnly) {
					return req.CheckSizes()
				}
				link <- true // A page of values takes the whole link for a while.
				defer func() { <-link }()
				time.Sleep(d.budget / 20)
				return nil
			}
		}).dial()
		c.send("DBSIZE")
		if got := c.reply(); got != "100" {
			t.Errorf("DBSIZE of 100 keys is %s", got)
		}
	})
}

func TestDBSizeFailsIfOneStretchDoes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		open(t, func(d *frontend) {
			d.fake.data = numberedKeys(100)
			d.fake.before = func(req wire.Request, _ time.Duration) error {
				if string(req.Key) <= "50" && "50" < string(req.End) {
					return errors.New("no leader")
				}
				return nil
			}
		}).dial().script("DBSIZE => -TRYAGAIN")
	})
}

func TestCountsShareTheirTurns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const counts = 8
		var reading atomic.Int32
		d := open(t, func(d *frontend) {
			d.budget, d.fake.data = time.Minute, numberedKeys(100)
			d.fake.before = func(wire.Request, time.Duration) error {
				defer reading.Add(-1)
				if n := reading.Add(1); n > counts+countingTurns {
					t.Errorf("%d counts read %d pages at once", counts, n)
				}
				time.Sleep(5 * time.Millisecond)
				return nil
			}
		})
		c := d.dial()
		c.send(slices.Repeat([]string{"DBSIZE"}, counts)...)
		for range counts {
			c.expect("100")
		}
		if held := len(d.counting); held > 0 {
			t.Errorf("%d turns were not given back", held)
		}
	})
}

func numberedKeys(n int) map[string][]byte {
	data := map[string][]byte{}
	for i := range n {
		data[strconv.Itoa(i)] = nil
	}
	return data
}

func wantALargeDatabaseEstimated(t *testing.T, c *client) {
	const keys, batch = 20_000, 500
	c.send("DBSIZE")
	before, _ := strconv.Atoi(c.reply())
	store := func(from, to int) {
		for first := from; first < to; first += batch {
			args := []string{"MSET"}
			for i := range batch {
				args = append(args, fmt.Sprintf("%c-many-%05d", "acz"[i%3], first+i), "value")
			}
			c.sendRaw(encode(args...))
			c.expect("OK")
		}
	}
	store(0, keys)
	c.script(fmt.Sprint("DBSIZE => ", before+keys))
	c.eventually("INFO keyspace", func(reply string) bool {
		_, reply, _ = strings.Cut(reply, "estimated_keys:")
		n, _ := strconv.Atoi(strings.TrimFunc(reply, func(r rune) bool { return r < '0' || r > '9' }))
		return n > keys*3/4 && n < keys*5/4
	})
	store(keys, 6*keys)
	c.script(fmt.Sprint("DBSIZE => ", before+6*keys))
}

func TestPatterns(t *testing.T) {
	for text, keys := range map[string]struct{ match, miss []string }{
		"*":             {[]string{"", "a/b"}, nil},
		"":              {[]string{""}, []string{"a"}},
		"a?c":           {[]string{"abc", "a\xffc"}, []string{"ac", "aéc"}},
		"a*b*c":         {[]string{"abc", "abbcbc"}, []string{"abcb", "acb"}},
		"[^a-c][c-a]":   {[]string{"db"}, []string{"bb", "dd"}},
		`\*[\]x]\`:      {[]string{`*]\`, `*x\`}, []string{`a]\`, `*\\`}},
		"[ab":           {[]string{"a"}, []string{"[ab"}},
		"a\xff\xff*":    {[]string{"a\xff\xff\xff"}, []string{"b"}},
		"\xff*":         {[]string{"\xff\xff"}, []string{"a"}},
		"*a*a*a*a*a*ab": {nil, []string{strings.Repeat("a", wire.MaxKeyBytes)}},
	} {
		p, span := pattern(text), new(scan)
		span.start, span.end = p.span()
		for _, key := range slices.Concat(keys.match, keys.miss) {
			if want := slices.Contains(keys.match, key); p.matches([]byte(key)) != want || want && !span.covers([]byte(key)) {
				t.Errorf("%q, whose span is %q to %q, is wrong about %.20q", text, span.start, span.end, key)
			}
		}
	}
}
