package client

import (
	"context"
	"fmt"
	"time"

	"github.com/drover-kv/drover/internal/base/wire"
)

// MaxTTL is the longest time to live.
const MaxTTL = wire.MaxTTL

// WithTTL has a Put, PutIfAbsent, PutIfPresent or CompareAndSet give its key a time to live.
// A ttl of zero or less has passed already, so the operation removes the key in place of setting it.
func (op Op) WithTTL(ttl time.Duration) Op {
	op.req.Options.TTL = ttl
	if ttl == 0 {
		op.req.Options.TTL = -1
	}
	return op
}

// KeepTTL has a Put, PutIfPresent or CompareAndSet leave its key's time to live as it is.
func (op Op) KeepTTL() Op {
	op.req.Options.Flags |= wire.KeepTTL
	return op
}

// Expire gives key a new time to live. The Result's OK says whether the key exists.
func Expire(key []byte, ttl time.Duration) Op {
	return Op{wire.Request{Op: wire.Expire, Key: key}}.WithTTL(ttl)
}

// Persist removes key's time to live. The Result's OK says whether the key exists.
func Persist(key []byte) Op { return Op{wire.Request{Op: wire.Expire, Key: key}} }

// TTL reads key's time to live. The Result's OK says whether the key exists, and its
// Number is the milliseconds left, or zero if the key never expires.
func TTL(key []byte) Op {
	return Op{wire.Request{Op: wire.Get, Key: key, Options: wire.Options{Flags: wire.ReturnTTL}}}
}

// PutWithTTL is Put for a key that expires after ttl. For a conditional put, see [Op.WithTTL].
func (c *Client) PutWithTTL(ctx context.Context, key, value []byte, ttl time.Duration) error {
	_, _, err := c.do(ctx, Put(key, value).WithTTL(ttl).req)
	return err
}

// Expire has key expire after ttl, and reports whether it exists. A ttl of zero or less removes it.
func (c *Client) Expire(ctx context.Context, key []byte, ttl time.Duration) (found bool, err error) {
	_, found, err = c.do(ctx, Expire(key, ttl).req)
	return found, err
}

// Persist has key never expire, and reports whether it exists.
func (c *Client) Persist(ctx context.Context, key []byte) (found bool, err error) {
	_, found, err = c.do(ctx, Persist(key).req)
	return found, err
}

// TTL returns the time that key has left, which is zero if it never expires, and whether it exists.
func (c *Client) TTL(ctx context.Context, key []byte) (ttl time.Duration, found bool, err error) {
	resp, found, err := c.do(ctx, TTL(key).req)
	return time.Duration(resp.Number) * time.Millisecond, found, err
}

// IncrementWithTTL is Increment, and has a key that it creates expire after ttl. So it counts within a window, as a rate limiter does.
func (c *Client) IncrementWithTTL(ctx context.Context, key []byte, delta int64, ttl time.Duration) (int64, error) {
	if ttl <= 0 {
		return 0, fmt.Errorf("%w: the time to live must be positive", ErrInvalid)
	}
	result, err := c.Commit(ctx, If().Then(PutIfAbsent(key, []byte("0")).WithTTL(ttl), Increment(key, delta)))
	if err != nil {
		return 0, err
	}
	return result.Results[1].Number, nil
}
