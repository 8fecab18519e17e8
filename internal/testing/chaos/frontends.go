package chaos

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/redis/go-redis/v9/maintnotifications"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/lincheck"
)

// A frontend carries out an operation with a client that users have too. It fills in
// the answer, and otherwise returns the error.
type frontend interface {
	do(context.Context, *lincheck.Op) error
	// outcome says what a user may conclude from an error, and whether it is one
	// that the frontend's documentation allows.
	outcome(error) (_ lincheck.Outcome, documented bool)
}

func code(ok bool) wire.Code {
	if ok {
		return wire.OK
	}
	return wire.No
}

type nativeFrontend struct{ *client.Client }

func (d nativeFrontend) do(ctx context.Context, op *lincheck.Op) (err error) {
	key, value, ok := []byte(op.Key), []byte(expand(op.Value)), true
	if op.TTL > 0 {
		put := map[wire.Op]func(key, value []byte) client.Op{wire.Put: client.Put, wire.PutIfAbsent: client.PutIfAbsent, wire.PutIfPresent: client.PutIfPresent}
		result, err := d.Do(ctx, put[op.Kind](key, value).WithTTL(op.TTL))
		op.Code = code(result.OK)
		return err
	}
	switch op.Kind {
	case wire.Get:
		value, ok, err = d.Get(ctx, key)
		op.Got = shorten(string(value))
	case wire.Put:
		err = d.Put(ctx, key, value)
	case wire.DeleteIfPresent:
		ok, err = d.DeleteIfPresent(ctx, key)
	case wire.PutIfAbsent:
		ok, err = d.PutIfAbsent(ctx, key, value)
	case wire.PutIfPresent:
		ok, err = d.PutIfPresent(ctx, key, value)
	case wire.CompareAndSet:
		ok, err = d.CompareAndSet(ctx, key, []byte(expand(op.Expected)), value)
	case wire.Increment:
		op.Number, err = d.Increment(ctx, key, op.Delta)
	case wire.Scan:
		for p, err := range d.Scan(ctx, key, []byte(op.End), int(op.Limit)) {
			if err != nil {
				return err
			}
			if !isTransactionKey(string(p.Key)) && !wire.IsMessage(p.Key) { // Only the last scan reaches those.
				op.Pairs = append(op.Pairs, lincheck.Pair{Key: string(p.Key), Value: shorten(string(p.Value))})
			}
		}
	}
	op.Code = code(ok)
	return err
}

func (nativeFrontend) outcome(err error) (lincheck.Outcome, bool) {
	if errors.Is(err, client.ErrNotApplied) {
		return lincheck.NotApplied, true
	}
	return lincheck.Unknown, errors.Is(err, client.ErrUnknown)
}

type redisFrontend struct{ *redis.Client }

func newRedisFrontend(addr string) redisFrontend {
	logging.Disable() // It would report every dial of a node that is down.
	return redisFrontend{redis.NewClient(&redis.Options{
		Addr: addr, PoolSize: 256, ReadTimeout: 3 * time.Second,
		// The client's own retries would repeat a write of unknown outcome.
		MaxRetries: -1, DialerRetries: 1,
		// The client would turn these off by itself, but in version 9.24 it does that with a data race.
		MaintNotificationsConfig: &maintnotifications.Config{Mode: maintnotifications.ModeDisabled},
	})}
}

func (d redisFrontend) do(ctx context.Context, op *lincheck.Op) (err error) {
	set := []any{"SET", op.Key, expand(op.Value)}
	if op.TTL > 0 {
		set = append(set, "PX", op.TTL.Milliseconds())
	}
	switch op.Kind {
	case wire.Get:
		op.Got, err = d.Get(ctx, op.Key).Result()
		op.Got = shorten(op.Got)
	case wire.Put:
		err = d.Do(ctx, set...).Err()
	case wire.PutIfAbsent:
		err = d.Do(ctx, append(set, "NX")...).Err()
	case wire.PutIfPresent:
		err = d.Do(ctx, append(set, "XX")...).Err()
	case wire.CompareAndSet:
		err = d.Do(ctx, append(set, "IFEQ", expand(op.Expected))...).Err()
	case wire.DeleteIfPresent:
		var deleted int64
		deleted, err = d.Del(ctx, op.Key).Result()
		if err == nil && deleted == 0 {
			err = redis.Nil
		}
	case wire.Increment:
		op.Number, err = d.IncrBy(ctx, op.Key, op.Delta).Result()
	case wire.Scan:
		var flat []string
		flat, err = d.Do(ctx, "RANGE", op.Key, op.End, "LIMIT", fmt.Sprint(op.Limit)).StringSlice()
		for ; len(flat) >= 2; flat = flat[2:] {
			op.Pairs = append(op.Pairs, lincheck.Pair{Key: flat[0], Value: shorten(flat[1])})
		}
	}
	op.Code = code(err == nil)
	if errors.Is(err, redis.Nil) {
		return nil
	}
	return err
}

func (redisFrontend) outcome(err error) (lincheck.Outcome, bool) {
	if reply, ok := errors.AsType[redis.Error](err); ok {
		if strings.HasPrefix(reply.Error(), "TRYAGAIN") {
			return lincheck.NotApplied, true
		}
		return lincheck.Unknown, strings.HasPrefix(reply.Error(), "UNKNOWN ")
	}
	if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "dial" {
		return lincheck.NotApplied, true
	}
	return lincheck.Unknown, true // The connection broke.
}
