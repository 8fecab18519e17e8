//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/drover-kv/drover/tools/check/history"
)

const appendTwice = `redis.call('APPEND', KEYS[1], ARGV[1]); redis.call('APPEND', KEYS[2], ARGV[1]); return redis.call('GET', KEYS[3])`

// useListsByRedis keeps sending transactions, scripts and plain commands through n, whatever befalls it.
func (b *bank) useListsByRedis(ctx context.Context, n *node) {
	for sleep(ctx, 100*time.Millisecond) {
		if conn, err := n.dialRedis(); err == nil {
			for sleep(ctx, 5*time.Millisecond) && b.sendByRedis(conn) {
			}
			conn.Close()
		}
	}
}

// sendByRedis records one transaction, and reports whether the connection is still good.
func (b *bank) sendByRedis(conn *redisConn) bool {
	slots := rand.Perm(accounts)
	x, y, z := b.list(slots[0]), b.list(slots[1]), b.list(slots[2])
	t := history.ListTxn{ID: fmt.Sprint(valuesWritten.Add(1)), Reads: map[string]string{}, Call: b.now(), Outcome: history.Done}
	// ask returns the reply to a command, and sends none after one that has failed.
	ask := func(command ...string) []string {
		if t.Outcome != history.Done {
			return nil
		}
		_ = conn.SetDeadline(time.Now().Add(callTimeout)) // A failure of either shows as a missing reply.
		_, _ = conn.Write(appendCommand(nil, command...))
		items, refusal, err := conn.readAny()
		switch {
		case err != nil:
			t.Outcome = history.Lost
		case conn.refuses(refusal) && items == nil:
			t.Outcome = history.Refused
		case refusal != "":
			t.Outcome = history.Unknown
			b.expect(strings.HasPrefix(refusal, "UNKNOWN") && items == nil && t.Appends != nil, "%s got %q beside %q", command[0], refusal, items)
		}
		return items
	}
	item := t.ID + " "
	var read, values []string
	switch dice := rand.N(5); dice {
	case 0:
		t.Appends = []string{x}
		ask("APPEND", x, item)
	case 1:
		read, values = []string{x, y, z}, ask("MGET", x, y, z)
	case 2:
		t.Appends = []string{x, y}
		read, values = []string{z}, ask("EVAL", appendTwice, "3", x, y, z, item)
	default:
		t.Appends = []string{x, y}
		first := []string{"APPEND", x, item}
		if dice == 3 {
			ask("WATCH", x)
			first = []string{"SET", x, strings.Join(ask("GET", x), "") + item}
		}
		ask("MULTI")
		ask("GET", z)
		ask(first...)
		ask("APPEND", y, item)
		read, values = []string{z}, ask("EXEC")
		if dice == 3 && values == nil && t.Outcome == history.Done {
			t.Outcome = history.Refused
		}
	}
	if t.Outcome == history.Done {
		b.byRedis.Add(1)
		b.expect(len(values) >= len(read), "WRONG ANSWER: %+v got %q", t, values)
		for i := range min(len(read), len(values)) {
			t.Reads[read[i]] = values[i]
		}
	}
	t.Return = b.now()
	b.add(t)
	return t.Outcome == history.Done
}
