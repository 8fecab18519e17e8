//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/tools/check/history"
)

const (
	// quietBuckets follow the others. They have no probe, so their ranges can sleep.
	quietBuckets = 4

	// byGo stands for the connection of a command that the Go client sent, which promises no order.
	byGo = -1
)

// startCommands adds about 4,000 operations a second to the recorded load: all commands on
// shared keys, keys that are watched as they expire, and full scans.
func (r *run) startCommands() {
	var keys []string
	for b := range quietBuckets {
		keys = append(keys, keyIn(buckets+b, ""))
	}
	r.do(append([]string{"split"}, keys...)...)
	db := r.dial()
	for i := range 20 {
		r.load.Go(func(ctx context.Context) { r.mixCommands(ctx, r.newCaller(db, i%5 == 0)) })
	}
	for i := range 60 {
		r.load.Go(func(ctx context.Context) { r.watchExpiries(ctx, db, i) })
	}
	r.load.Go(r.scanOften)
}

// A caller sends commands with the Go client if it has one, and otherwise to the Redis port of one node after another.
type caller struct {
	r    *run
	db   *client.Client
	conn *redisConn
}

func (r *run) newCaller(db *client.Client, native bool) *caller {
	if native {
		return &caller{r: r, db: db}
	}
	return &caller{r: r}
}

// send records ops, and returns them with their answers. It returns nothing if it could not connect.
func (c *caller) send(ops ...history.Op) []history.Op {
	if c.db != nil {
		for i := range ops {
			c.r.callCommand(c.db, &ops[i])
		}
	} else {
		if c.conn == nil {
			nodes := c.r.allNodes()
			c.conn, _ = nodes[rand.N(len(nodes))].dialRedis()
			if c.conn == nil {
				return nil
			}
		}
		if !c.r.pipeline(c.conn, ops) || rand.N(40) == 0 {
			c.conn.Close()
			c.conn = nil
		}
	}
	for i := range ops {
		ops[i].Grace, ops[i].Loose = time.Duration(c.r.grace.Load()), c.r.looseExpiry
	}
	c.r.record(ops...)
	return ops
}

// command returns an operation on key. In its text, TTL and DEADLINE stand for ttl in milliseconds, from now and from 1970.
func command(key string, ttl time.Duration, text string) history.Op {
	op := history.Op{Key: key, Kind: history.Change, Command: strings.Fields(text)}
	if slices.Contains(op.Command, "TTL") || slices.Contains(op.Command, "DEADLINE") {
		op.TTL = ttl.Truncate(time.Millisecond)
	}
	if slices.Contains(readCommands, op.Command[0]) {
		op.Kind = history.Get
	}
	return op
}

// spell returns what is sent for op.
func (r *run) spell(op history.Op, call time.Duration) []string {
	switch op.Command[0] {
	case "RANGE":
		return []string{"RANGE", op.Key, op.Key + "\x00"}
	case "SCAN":
		return []string{"scan", "0", "MATCH", op.Key + "*"} // In capitals it would get the errors of phpredis.
	}
	words := slices.Insert(slices.Clone(op.Command), 1, op.Key)
	for i, word := range words {
		if word == "TTL" {
			words[i] = fmt.Sprint(op.TTL.Milliseconds())
		} else if word == "DEADLINE" {
			words[i] = fmt.Sprint(r.began.Add(call+op.TTL).UnixMilli() + 2)
		}
	}
	return words
}

// In these, NEW stands for a value that was never written, and OLD for the last that the caller saw. The Go client has the first of each list.
var (
	readCommands  = []string{"GET", "PTTL", "RANGE", "EXISTS", "STRLEN", "MGET", "KEYS", "SCAN"}
	writeCommands = []string{
		"SET NEW", "SET NEW PX TTL", "SET NEW NX PX TTL", "SET NEW XX KEEPTTL", "SET NEW IFEQ OLD PX TTL", "DEL", "DELIFEQ OLD", "INCR", "PEXPIRE TTL",
		"SET NEW PXAT DEADLINE", "SET NEW GET PX TTL", "SET NEW NX GET", "SET NEW KEEPTTL", "GETSET NEW", "GETDEL", "APPEND NEW", "APPEND NEW",
		"GETEX PX TTL", "GETEX PERSIST", "PERSIST", "PEXPIRE TTL NX", "PEXPIRE TTL XX", "PEXPIRE TTL GT", "PEXPIRE TTL LT",
	}
)

const nativeReads, nativeWrites = 3, 9

// mixCommands sends short pipelines of any commands. Keys are replaced every second, and the older ones are revisited now and then.
func (r *run) mixCommands(ctx context.Context, c *caller) {
	reads, writes := readCommands, writeCommands
	if c.db != nil {
		reads, writes = reads[:nativeReads], writes[:nativeWrites]
	}
	for sleep(ctx, 20*time.Millisecond) {
		second := int(r.now().Seconds())
		if rand.N(3) == 0 {
			second -= rand.N(1 + min(second, 2<<rand.N(7)))
		}
		key, old := keyIn(rand.N(buckets), fmt.Sprintf("mixed/%03d", second)), "none"
		for range 2 {
			ops := make([]history.Op, 1+rand.N(5))
			for i := range ops {
				text := reads[rand.N(len(reads))]
				if rand.N(5) < 3 {
					text = writes[rand.N(len(writes))]
				}
				value := fmt.Sprint(valuesWritten.Add(1))
				if rand.N(12) == 0 {
					value += strings.Repeat("x", 300) // A lost answer is not kept if it is this long.
				}
				ttl := []time.Duration{10 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second, 10 * time.Minute}[rand.N(4)]
				ops[i] = command(key, ttl+rand.N(ttl), strings.NewReplacer("NEW", value, "OLD", old).Replace(text))
			}
			for _, op := range c.send(ops...) {
				if op.Command[0] == "SET" {
					old = op.Command[1]
				}
			}
		}
	}
}

// watchExpiries sets one key after another, and reads it through several nodes from just before its deadline until after it has gone.
// While it waits, it looks whether the last ones have come back.
func (r *run) watchExpiries(ctx context.Context, db *client.Client, id int) {
	callers := []*caller{r.newCaller(db, true), r.newCaller(db, false), r.newCaller(db, false)}
	var expired []string
	for i := 0; sleep(ctx, 100*time.Millisecond); i++ {
		bucket := rand.N(buckets)
		if id < 2*quietBuckets {
			bucket = buckets + id%quietBuckets
		}
		key := keyIn(bucket, fmt.Sprintf("lease/%02d-%03d", id, i))
		set := callers[rand.N(3)].send(command(key, 100*time.Millisecond+rand.N(time.Second<<(id%5)), fmt.Sprint("SET ", valuesWritten.Add(1), " PX TTL")))
		if set == nil || set[0].Outcome == history.Refused {
			continue
		}
		deadline := set[0].Call + set[0].TTL
		for r.now() < deadline-130*time.Millisecond && sleep(ctx, 100*time.Millisecond) {
			if len(expired) > 0 {
				callers[rand.N(3)].send(command(expired[max(0, len(expired)-1-rand.N(3))], 0, "GET"))
			}
		}
		expired = append(expired, key)
		time.Sleep(min(deadline-r.now(), 130*time.Millisecond) - 20*time.Millisecond)
		for gone := 0; gone < 4 && sleep(ctx, 4*time.Millisecond+max(r.now()-deadline, 0)/8); {
			for _, op := range callers[rand.N(3)].send(command(key, 0, []string{"GET", "GET", "RANGE"}[rand.N(3)])) {
				if op.Outcome == history.Done && op.Reply == "" {
					gone++
				} else if op.Outcome == history.Done && set[0].Outcome == history.Done {
					r.mu.Lock()
					r.latest = max(r.latest, op.Call-set[0].Return-set[0].TTL)
					r.mu.Unlock()
				}
			}
		}
	}
}

// callCommand does with the Go client what op's command would do.
func (r *run) callCommand(db *client.Client, op *history.Op) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	key, words := []byte(op.Key), op.Command
	request, reply := client.Get(key), func(res client.Result) string { return string(res.Value) }
	either := func(yes, no string) func(client.Result) string {
		return func(res client.Result) string { return map[bool]string{true: yes, false: no}[res.OK] }
	}
	switch words[0] {
	case "RANGE":
		request, reply = client.ScanPage(key, []byte(op.Key+"\x00"), 0), func(res client.Result) (value string) {
			for _, pair := range res.Pairs {
				value += string(pair.Value)
			}
			return value
		}
	case "PTTL":
		request, reply = client.TTL(key), pttl
	case "INCR":
		request, reply = client.Increment(key, 1), func(res client.Result) string { return fmt.Sprint(res.Number) }
	case "DEL":
		request, reply = client.DeleteIfPresent(key), either("1", "0")
	case "DELIFEQ":
		request, reply = client.CompareAndDelete(key, []byte(words[1])), either("1", "0")
	case "PEXPIRE":
		request, reply = client.Expire(key, op.TTL), either("1", "0")
	case "SET":
		value := []byte(words[1])
		request, reply = client.Put(key, value), either("OK", "")
		switch {
		case slices.Contains(words, "NX"):
			request = client.PutIfAbsent(key, value)
		case slices.Contains(words, "XX"):
			request = client.PutIfPresent(key, value).KeepTTL()
		case slices.Contains(words, "IFEQ"):
			request = client.CompareAndSet(key, []byte(words[3]), value)
		}
		if op.TTL > 0 {
			request = request.WithTTL(op.TTL)
		}
	}
	op.Conn, op.Call = byGo, r.now()
	res, err := db.Do(ctx, request)
	op.Return, op.Outcome, op.Reply = r.now(), outcome(err), reply(res)
	switch {
	case errors.Is(err, client.ErrNotInteger):
		op.Outcome, op.Reply = history.Done, "ERR"
	case errors.Is(err, client.ErrUnsupported) && op.Outcome != history.Unknown:
		op.Outcome, op.Reply, op.Err = history.Invalid, "ERR", err.Error()
	case err != nil:
		op.Reply, op.Err = "", err.Error()
	}
}

// pttl words the Go client's time to live as PTTL does.
func pttl(res client.Result) string {
	switch {
	case !res.OK:
		return "-2"
	case res.Number == 0:
		return "-1"
	}
	return fmt.Sprint(res.Number)
}

// readAny returns the strings and numbers in the next reply, with nil as the empty string, or else the error that it is.
func (c *redisConn) readAny() (items []string, refusal string, err error) {
	for left := 1; left > 0; left-- {
		line, err := c.in.ReadString('\n')
		if err != nil {
			return nil, "", err
		}
		text := strings.TrimSpace(line[1:])
		size, _ := strconv.Atoi(text)
		switch {
		case line[0] == '-':
			refusal = text
		case line[0] == '*':
			left += size
		case line[0] != '$':
			items = append(items, text)
		case size < 0:
			items = append(items, "")
		default:
			value := make([]byte, size+2)
			if _, err := io.ReadFull(c.in, value); err != nil {
				return nil, "", err
			}
			items = append(items, string(value[:size]))
		}
	}
	return items, refusal, nil
}

func (c *redisConn) readCommandReply(op *history.Op) error {
	items, refusal, err := c.readAny()
	word, _, _ := strings.Cut(refusal, " ")
	op.Outcome, op.Err = history.Done, refusal
	switch name := op.Command[0]; {
	case err != nil:
		return err
	case c.refuses(refusal):
		op.Outcome = history.Refused
	case word == "UNKNOWN" && op.Kind != history.Get:
		op.Outcome = history.Unknown
	case word == "ERR" && name == "INCR":
		op.Reply = word
	case word != "":
		op.Outcome, op.Reply = history.Invalid, word
	case name == "SCAN" && len(items) == 1 && items[0] != "0":
		op.Outcome = history.Refused // The scan is not over, so it has said nothing yet.
	case name == "SCAN":
		op.Reply = fmt.Sprint(len(items) - 1)
	case name == "KEYS":
		op.Reply = fmt.Sprint(len(items))
	case len(items) > 0:
		op.Reply = items[len(items)-1]
	}
	return nil
}

// scanOften goes through all keys with SCAN, and sends each cursor to any node. The keys must come in order, once each.
// Whether a scan returned a key is then part of that key's history.
func (r *run) scanOften(ctx context.Context) {
	scans := 0
	for ; sleep(ctx, time.Second); scans++ {
		suffix := fmt.Sprint(rand.N(30))
		var found []string
		span := r.during(func() { found = r.scanAll(ctx, "*"+suffix) })
		if found == nil {
			scans--
			continue
		}
		r.expect(slices.IsSorted(found) && len(slices.Compact(slices.Clone(found))) == len(found), "WRONG ANSWER: SCAN repeated keys, or gave them out of order, in %v", span)
		done := map[string]bool{}
		for _, op := range r.recorded() {
			if done[op.Key] || !strings.HasSuffix(op.Key, suffix) {
				continue
			}
			done[op.Key] = true
			_, returned := slices.BinarySearch(found, op.Key)
			read := history.Op{Key: op.Key, Kind: history.Get, Conn: byGo, Call: span.From, Return: span.To, Outcome: history.Done}
			switch {
			case op.Command != nil:
				read.Command, read.Reply = []string{"SCAN"}, map[bool]string{true: "1", false: "0"}[returned]
			case op.Kind != history.Put || strings.Contains(op.Key, "register") || strings.Contains(op.Key, "churn"):
				continue
			case returned:
				read.Value = op.Value // Ballast and probes have one value each.
			}
			r.record(read)
		}
	}
	r.note("%d full scans ended", scans)
}

// scanAll returns nil if the scan could not be finished.
func (r *run) scanAll(ctx context.Context, pattern string) []string {
	found := []string{}
	for cursor := "0"; ctx.Err() == nil; {
		nodes := slices.DeleteFunc(r.allNodes(), func(n *node) bool { return n.down.Load() })
		if len(nodes) == 0 {
			return nil
		}
		conn, err := nodes[rand.N(len(nodes))].dialRedis()
		if err != nil {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		_ = conn.SetDeadline(time.Now().Add(4 * time.Second))
		_, _ = conn.Write(appendCommand(nil, "SCAN", cursor, "MATCH", pattern, "COUNT", "1000"))
		items, refusal, err := conn.readAny()
		conn.Close()
		switch {
		case err != nil, conn.refuses(refusal):
			time.Sleep(100 * time.Millisecond)
		case refusal != "":
			r.expect(strings.HasPrefix(refusal, "ERR invalid cursor"), "SCAN got %s", refusal)
			return nil
		default:
			cursor, found = items[0], append(found, items[1:]...)
			if cursor == "0" {
				return found
			}
		}
	}
	return nil
}
