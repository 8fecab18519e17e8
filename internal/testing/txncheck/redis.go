package txncheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/base/wire"
)

// SendToRedis is Send through a Redis port, as MGET, as MULTI with or without WATCH, or as a script. db must not retry.
// A transaction that writes has a plain append behind it in its pipeline, which must not pass it.
// A cluster that is upgrading may refuse them all, and is sent no MGET.
func (w *Workload) SendToRedis(ctx context.Context, db *redis.Client, r *rand.Rand, now func() time.Duration, upgrading bool) error {
	drawn, way := w.Draw(r)
	s := redisSending{w: w, ctx: ctx, now: now, upgrading: upgrading, records: []Record{{Transaction: drawn, Call: now()}}}
	switch {
	case way == AsPlain:
		return s.send(db, commandOf(drawn.Steps[0]))
	case way == Together && !upgrading && r.IntN(2) == 0:
		mget := []any{"MGET"}
		for key := range drawn.Keys() {
			mget = append(mget, key)
		}
		return s.send(db, mget)
	case r.IntN(2) == 0:
		return s.send(db, scriptOf(&drawn))
	case len(drawn.Conditions) == 0:
		return s.send(db, multiOf(&drawn)...)
	}
	var unexcused error
	c := drawn.Conditions[0]
	_ = db.Watch(ctx, func(tx *redis.Tx) error { // Until it is sent, a failure leaves nothing to record.
		if value, err := tx.Get(ctx, string(c.Key)).Bytes(); (err == nil || err == redis.Nil) && holds(c, value) {
			unexcused = s.send(tx, multiOf(&drawn)...)
		}
		return nil
	}, string(c.Key))
	return unexcused
}

// holds tests a drawn condition. No list is ever empty, so Absent is a case of Equal.
func holds(c wire.Condition, value []byte) bool {
	if c.Test == wire.AtLeast {
		return balance(value) >= c.Number
	}
	return string(value) == string(c.Value)
}

func commandOf(s wire.Step) []any {
	switch key := string(s.Key); {
	case s.Op == wire.Get:
		return []any{"GET", key}
	case s.Op == wire.Append:
		return []any{"APPEND", key, string(s.Value)}
	case s.Op == wire.Increment:
		return []any{"INCRBY", key, fmt.Sprint(s.Delta)}
	case s.Options.TTL == 0:
		return []any{"PERSIST", key}
	default:
		return []any{"PEXPIRE", key, fmt.Sprint(s.Options.TTL.Milliseconds())}
	}
}

func multiOf(t *wire.Transaction) [][]any {
	commands := [][]any{{"MULTI"}}
	for _, s := range t.Steps {
		commands = append(commands, commandOf(s))
	}
	return append(commands, []any{"EXEC"})
}

func scriptOf(t *wire.Transaction) []any {
	var source strings.Builder
	for _, c := range t.Conditions {
		if c.Test == wire.AtLeast {
			fmt.Fprintf(&source, "if tonumber(redis.call('GET', %q) or 0) < %d then return nil end ", c.Key, c.Number)
		} else {
			fmt.Fprintf(&source, "if (redis.call('GET', %q) or '') ~= %q then return nil end ", c.Key, c.Value)
		}
	}
	source.WriteString("return {")
	for _, s := range t.Steps {
		words := fmt.Sprintf("%q", commandOf(s))
		fmt.Fprintf(&source, "redis.call(%s), ", strings.ReplaceAll(words[1:len(words)-1], " ", ", "))
	}
	eval := []any{"EVAL", source.String() + "}", len(t.Conditions) + len(t.Steps)}
	for key := range t.Keys() {
		eval = append(eval, key)
	}
	return eval
}

// A redisSending is one pipeline. Its last replies are those of its records.
type redisSending struct {
	w         *Workload
	ctx       context.Context
	now       func() time.Duration
	upgrading bool
	records   []Record
}

func (s *redisSending) send(db redis.Cmdable, commands ...[]any) (unexcused error) {
	steps := s.records[0].Steps
	if i := slices.IndexFunc(steps, func(s wire.Step) bool { return s.Op == wire.Append }); i >= 0 {
		next := s.w.appendBehind(steps[i])
		next.Call = s.now()
		s.records, commands = append(s.records, next), append(commands, commandOf(next.Steps[0]))
	}
	pipe := db.Pipeline()
	var replies []*redis.Cmd
	for _, command := range commands {
		replies = append(replies, pipe.Do(s.ctx, command...))
	}
	_, broken := pipe.Exec(s.ctx)
	for i, reply := range replies[len(replies)-len(s.records):] {
		value, err := reply.Result()
		if value == nil {
			err = cmp.Or(err, broken)
		}
		s.records[i].Return = s.now()
		unexcused = cmp.Or(unexcused, s.take(&s.records[i], value, err))
		s.w.Add(s.records[i])
	}
	return unexcused
}

func (s *redisSending) take(record *Record, value any, err error) error {
	record.ThroughRedis = true
	failed, _ := errors.AsType[*net.OpError](err)
	switch _, isReply := errors.AsType[redis.Error](err); {
	case err == nil:
	case failed != nil && failed.Op == "dial":
		record.Fate = NotApplied
		return nil
	case !isReply, redis.HasErrorPrefix(err, "UNKNOWN"):
		return nil
	case err == redis.Nil, redis.HasErrorPrefix(err, "TRYAGAIN"), s.upgrading:
		record.Fate = NotApplied
		return nil
	default:
		return err
	}
	items, isArray := value.([]any)
	if !isArray {
		items = []any{value}
	}
	var outcomes []wire.Outcome
	for _, item := range items {
		switch item := item.(type) {
		case nil:
			outcomes = append(outcomes, wire.Outcome{})
		case string:
			outcomes = append(outcomes, wire.Outcome{Value: []byte(item)})
		case int64:
			outcomes = append(outcomes, wire.Outcome{Number: item})
		}
	}
	if len(outcomes) != len(record.Steps) {
		return fmt.Errorf("%v is answered with %v", record, value)
	}
	record.Fate, record.Outcomes = Applied, outcomes
	return nil
}
