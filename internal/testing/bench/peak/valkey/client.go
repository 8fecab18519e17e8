package valkey

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	maxBatch      = 1024
	confirmWithin = 5 * time.Second
)

// A client sends all the calls that wait for a primary as one pipeline. WAITAOF blocks its
// connection, so a wait for each write would measure the number of connections, and not Valkey.
type client []chan call

type call struct {
	cmd   redis.Cmder
	write bool
	done  chan error
}

// newClient returns one that serves until ctx ends.
func newClient(ctx context.Context, primaries []*redis.Client, connections int) (c client) {
	for _, primary := range primaries {
		queue := make(chan call, connections*maxBatch)
		c = append(c, queue)
		for range connections {
			go serve(ctx, primary, queue)
		}
	}
	return c
}

func (c client) Put(ctx context.Context, key, value []byte) error {
	return c.do(ctx, key, call{cmd: redis.NewStatusCmd(ctx, "set", key, value), write: true})
}

func (c client) Get(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	get := redis.NewStringCmd(ctx, "get", key)
	if err := c.do(ctx, key, call{cmd: get}); errors.Is(err, redis.Nil) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	value, err = get.Bytes()
	return value, true, err
}

func (c client) do(ctx context.Context, key []byte, one call) error {
	one.done = make(chan error, 1)
	select {
	case c[crc32.ChecksumIEEE(key)%uint32(len(c))] <- one:
	case <-ctx.Done():
	}
	select {
	case err := <-one.done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func serve(ctx context.Context, primary *redis.Client, queue chan call) {
	for {
		select {
		case first := <-queue:
			send(ctx, primary, gather(first, queue))
		case <-ctx.Done():
			return
		}
	}
}

func gather(first call, queue chan call) []call {
	batch := []call{first}
	for len(batch) < maxBatch {
		select {
		case next := <-queue:
			batch = append(batch, next)
		default:
			return batch
		}
	}
	return batch
}

func send(ctx context.Context, primary *redis.Client, batch []call) {
	pipe := primary.Pipeline()
	for _, one := range batch {
		_ = pipe.Process(ctx, one.cmd) // It only queues.
	}
	var synced *redis.Cmd
	if slices.ContainsFunc(batch, func(one call) bool { return one.write }) {
		// WAITAOF alone asks the replicas once, before they have synced, and may then wait a second for their next report.
		pipe.Do(ctx, "wait", 1, confirmWithin.Milliseconds())
		synced = pipe.Do(ctx, "waitaof", 1, 1, confirmWithin.Milliseconds())
	}
	_, _ = pipe.Exec(ctx) // Each command has its own error.
	var unconfirmed error
	if synced != nil {
		if copies, err := synced.Int64Slice(); err != nil || slices.Contains(copies, 0) {
			unconfirmed = cmp.Or(err, errors.New("the primary and a replica did not both sync it in time"))
		}
	}
	for _, one := range batch {
		if one.write {
			one.done <- cmp.Or(one.cmd.Err(), unconfirmed)
		} else {
			one.done <- one.cmd.Err()
		}
	}
}
