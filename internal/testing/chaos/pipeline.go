package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/lincheck"
)

// A few connections to the Redis port share a new key, and each sends it a few pipelines of
// reads and increments. Every increment adds a power of two of its own. So each value names the
// writes that came before it, and the final value those that ever applied, unknown ones included.
const (
	pipelinedKeys  = 8 // At a time.
	connsPerKey    = 2
	batchesPerConn = 2
	writesPerBatch = 4 // More would only slow the checker down, if all end as unknown.

	pipeInterval = 100 * time.Millisecond
	batchGap     = 20 * time.Millisecond // After UNKNOWN, a node refuses a key until its client pauses.
)

func piped(i, n int) string   { return fmt.Sprintf("%s|%d", register(i), n) }
func isPiped(key string) bool { return strings.Contains(key, "|") }

// keepPiping is the nth of the tasks that go from one such key to the next.
func (l *load) keepPiping(ctx, running context.Context, n int) {
	for ; clock.Sleep(running, rand.N(2*pipeInterval)); n += pipelinedKeys {
		key := piped(rand.IntN(registers), n)
		var conns sync.WaitGroup
		for client := range connsPerKey {
			if at := rand.IntN(slots); l.world.scene().nodes[at].running {
				conns.Go(func() { l.pipe(ctx, l.redis[at], client, key) })
			}
		}
		conns.Wait()
	}
}

// pipe sends one connection's batches, and records each in the order sent.
func (l *load) pipe(ctx context.Context, d redisFrontend, client int, key string) {
	conn := d.Conn()
	defer conn.Close()
	for batch := range batchesPerConn {
		var ops []lincheck.Op
		for write := 0; write < writesPerBatch; {
			op := lincheck.Op{Client: client, Kind: wire.Get, Key: key}
			if rand.IntN(3) > 0 {
				op.Kind, op.Delta = wire.Increment, 1<<((client*batchesPerConn+batch)*writesPerBatch+write)
				write++
			}
			ops = append(ops, op)
		}
		if !l.sendBatch(ctx, d, conn, ops) {
			return // Nothing is promised of the order between two connections.
		}
		time.Sleep(batchGap)
	}
}

// sendBatch reports whether the connection has survived. A write that got the reply UNKNOWN,
// as opposed to none, is recorded with that code.
func (l *load) sendBatch(ctx context.Context, d redisFrontend, conn *redis.Conn, ops []lincheck.Op) (survived bool) {
	pipe := conn.Pipeline()
	var replies []*redis.Cmd
	for _, op := range ops {
		if op.Kind == wire.Get {
			replies = append(replies, pipe.Do(ctx, "GET", op.Key))
		} else {
			replies = append(replies, pipe.Do(ctx, "INCRBY", op.Key, op.Delta))
		}
	}
	call := l.world.now()
	_, failed := pipe.Exec(ctx)
	survived = true
	for i, op := range ops {
		op.Call, op.Return, op.Outcome = call, l.world.now(), lincheck.Answered
		value, err := replies[i].Result()
		if err == nil && value == nil {
			err = failed // It was never sent.
		}
		_, replied := errors.AsType[redis.Error](err)
		switch {
		case errors.Is(err, redis.Nil):
			op.Code = wire.No
		case err == nil && op.Kind == wire.Get:
			op.Got = value.(string)
		case err == nil:
			op.Number = value.(int64)
		case !replied:
			op.Outcome, _ = d.outcome(err)
			survived = false
		default:
			var documented bool
			op.Outcome, documented = d.outcome(err)
			if !documented {
				l.world.violate(Refuses, call, "%q: %v failed with an error that is not retryable: %v", op.Key, &op, err)
			} else if op.Outcome == lincheck.Unknown {
				op.Code = wire.Unknown
			}
		}
		l.record.Add(op)
	}
	return survived
}

// checkPipelines holds each connection's commands against the final content of their key.
func checkPipelines(ops []lincheck.Op, content map[string]string) (found []Violation) {
	byConn := map[string][]*lincheck.Op{}
	for i := range ops {
		if op := &ops[i]; isPiped(op.Key) && op.Kind != wire.Scan {
			conn := fmt.Sprint(op.Key, " ", op.Client)
			byConn[conn] = append(byConn[conn], op)
		}
	}
	for _, conn := range slices.Sorted(maps.Keys(byConn)) {
		sent := byConn[conn]
		final, _ := strconv.ParseInt(content[sent[0].Key], 10, 64)
		if op, fault := checkPipeline(sent, final); op != nil {
			found = append(found, Violation{Durable, op.Call, op.Return, fmt.Sprintf("%q, which ended at %#x: %v %s", op.Key, final, op, fault)})
		}
	}
	return found
}

// checkPipeline returns the first of a connection's commands that breaks a promise, and how.
// Values are sets of writes.
func checkPipeline(sent []*lincheck.Op, final int64) (_ *lincheck.Op, fault string) {
	var own, earlier, seen int64
	for _, op := range sent {
		own |= op.Delta
	}
	var skipped *lincheck.Op // It ended as UNKNOWN, and never applied.
	for _, op := range sent {
		applied := final&op.Delta != 0
		switch {
		case op.Kind == wire.Get:
		case !applied && op.Outcome == lincheck.Answered:
			return op, "was lost, or applied twice"
		case applied && op.Outcome == lincheck.NotApplied:
			return op, "applied, or another did twice"
		case applied && skipped != nil && skipped.Call == op.Call:
			return op, "applied without an earlier write of its pipeline, which ended as UNKNOWN"
		case !applied && op.Code == wire.Unknown:
			skipped = op
		}
		earlier |= final & op.Delta
		if op.Outcome != lincheck.Answered {
			continue
		}
		value := op.Number
		if op.Kind == wire.Get {
			value, _ = strconv.ParseInt(op.Got, 10, 64)
		}
		switch {
		case value&own != earlier:
			return op, fmt.Sprintf("saw %#x of its connection's writes, and not the %#x that were sent before it and applied", value&own, earlier)
		case seen&^value != 0:
			return op, "misses a write that an earlier command of its connection saw"
		}
		seen = value
	}
	return nil, ""
}
