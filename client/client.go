// Package client is the Go client of Drover.
//
// A Client sends each request straight to the leader of the key's range, batches
// whatever its callers have ready for the same node, and retries through leader
// changes, splits, moves and node failures. One Client serves any number of
// goroutines; make one for each cluster and keep it.
//
// Most methods block until they have an answer. [Client.Start] does not, and is
// the cheapest way to keep many operations in flight.
//
// # Consistency
//
// Operations on one key are linearizable, and a write applies at most once
// however often it is retried. [Client.Commit], [Client.Transact] and [Client.ReadTogether] are
// atomic over any keys, and strictly serializable with each other and with operations on one key.
// MultiGet, MultiPut and Scan cost less, and are atomic for each key, not across keys.
//
// # Expiry
//
// A key may have a time to live. It never expires before that has passed since the call began,
// and never comes back once anyone has seen it expired. It ages while its nodes are down, and no
// one wall clock matters. It may expire late, by a second and 0.1% (see docs/guarantees.md).
// Increment keeps a key's time to live, and a put without one removes it.
//
// # Errors
//
// An operation that got no answer fails in one of two ways, which errors.Is
// tells apart. After [ErrNotApplied] nothing has changed and nothing will, so
// trying again is safe. After [ErrUnknown] the write may have applied, or may
// still. Once its deadline has passed, any read that succeeds tells for good, so
// read the key then before repeating a write that is not idempotent. A write's
// deadline is that of its context, and at most 60 seconds after the call. Cancelling
// the context does not bring it forward.
//
// The client retries a write of unknown outcome until its context ends, or for
// 60 seconds. It asks the range that it first sent the write to, even after a
// split. A range whose nodes are short of memory remembers writes for only 5
// seconds, and a retry that comes later than that fails with ErrUnknown. So does a
// write whose retries have been refused for lack of disk space for about 4 seconds.
//
// An operation that the cluster keeps refusing, as it does when a range has
// lost its majority, fails with ErrNotApplied after about 4 seconds.
// An error caused by the context also wraps the context's error.
//
// # Overload
//
// Each node limits how many operations a Client may have in flight there, and lowers
// the limit when it falls behind. Reads and writes have limits of their own. An operation beyond the limit
// waits, unsent, in the Client. A backlog that shrinks is worked off in order, for up to about 4 seconds.
// Otherwise the operation fails with [ErrOverloaded] and [ErrNotApplied] after a second, sooner while
// others are failing so, or at once if 65,536 of its kind already wait for the same node.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/certs"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/routing/router"
)

// The largest key and value. Both may hold any bytes, but for two random runs that Redis collections reserve.
const (
	MaxKeyBytes   = wire.MaxKeyBytes
	MaxValueBytes = wire.MaxValueBytes
)

var (
	// ErrNotApplied means that the operation had no effect and never will.
	// It is safe to retry.
	ErrNotApplied = router.ErrNotApplied

	// ErrUnknown means that a write may or may not take effect. Reads never
	// fail this way.
	ErrUnknown = router.ErrUnknown

	// ErrOverloaded accompanies ErrNotApplied when the cluster is sent more than it
	// can serve. See Overload in the package's documentation.
	ErrOverloaded = router.ErrOverloaded

	// ErrClosed accompanies ErrNotApplied or ErrUnknown after Close.
	ErrClosed = router.ErrClosed

	// The remaining errors changed nothing, and a retry would get them again.

	// ErrInvalid reports a key, value or time to live that is too large, an option that an Op does not take,
	// a Get or an Append of a Redis collection, or a write with the bytes that those reserve.
	ErrInvalid = errors.New("invalid request")

	// ErrDenied reports an operation that the client's certificate does not allow.
	ErrDenied = errors.New("permission denied")

	// ErrUnsupported reports an operation that needs a newer version of the cluster.
	// It will work once the cluster's upgrade has been finished.
	ErrUnsupported = errors.New("not supported by this cluster's version")

	// ErrNotInteger reports an Increment of a value that is not a decimal
	// int64, or one that would overflow.
	ErrNotInteger = errors.New("value is not an integer, or would overflow")
)

// A Pair is a key and its value.
type Pair struct{ Key, Value []byte }

// An Option changes how Dial connects.
type Option func(*options)

type options struct {
	tls    *tls.Config
	dialer transport.Dialer // Only tests set it.
	err    error
}

// WithCerts connects with TLS, using the certificates in a directory that `drover certs
// client` made. Later connections pick up renewed files. An empty dir means no TLS.
func WithCerts(dir string) Option {
	return func(o *options) {
		keys, err := certs.Open(dir, nil)
		o.tls, o.err = keys.Dialing(), err
	}
}

// WithTLS connects with TLS. The configuration needs the cluster's CA in RootCAs
// and the client's own certificate in Certificates.
func WithTLS(config *tls.Config) Option { return func(o *options) { o.tls = config } }

// A Client is a handle on one cluster. It is safe for concurrent use. Its blocking
// methods keep no slice that they are given, and the slices that they return are the caller's.
type Client struct{ router *router.Router }

// Dial connects to a cluster, given the --listen address of one or more of its
// nodes; it finds others by itself, at once and then every 3 seconds, even while
// it is idle (more slowly while full nodes keep closing its connections). It waits a few
// seconds for nodes that are still starting. ctx bounds only that wait. It fails if it finds
// that the addresses are of two clusters, as when a stale one has been given to another.
func Dial(ctx context.Context, addrs []string, opts ...Option) (*Client, error) {
	var o options
	for _, opt := range opts {
		opt(&o)
	}
	if o.err != nil {
		return nil, o.err
	}
	r := router.New(router.Config{Seeds: addrs, TLS: o.tls, Dialer: o.dialer})
	if err := r.Connect(ctx); err != nil {
		r.Close()
		return nil, err
	}
	r.Follow(ctx)
	return &Client{router: r}, nil
}

// Close ends the operations in progress and closes all connections.
func (c *Client) Close() error {
	c.router.Close()
	return nil
}

// Get returns the value of key, and whether it has one.
func (c *Client) Get(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	resp, found, err := c.do(ctx, wire.Request{Op: wire.Get, Key: key})
	return resp.Value, found, err
}

// Put sets key to value. It returns once a majority of replicas have it on disk.
func (c *Client) Put(ctx context.Context, key, value []byte) error {
	_, _, err := c.do(ctx, wire.Request{Op: wire.Put, Key: key, Value: value})
	return err
}

// Delete removes key. A key that is already missing is not an error.
func (c *Client) Delete(ctx context.Context, key []byte) error {
	_, _, err := c.do(ctx, wire.Request{Op: wire.Delete, Key: key})
	return err
}

// DeleteIfPresent is Delete, and reports whether the key existed. It costs a read.
func (c *Client) DeleteIfPresent(ctx context.Context, key []byte) (deleted bool, err error) {
	_, deleted, err = c.do(ctx, wire.Request{Op: wire.DeleteIfPresent, Key: key})
	return deleted, err
}

// PutIfAbsent sets key to value only if it has none, and reports whether it did.
func (c *Client) PutIfAbsent(ctx context.Context, key, value []byte) (stored bool, err error) {
	_, stored, err = c.do(ctx, wire.Request{Op: wire.PutIfAbsent, Key: key, Value: value})
	return stored, err
}

// PutIfPresent sets key to value only if it has one, and reports whether it did.
func (c *Client) PutIfPresent(ctx context.Context, key, value []byte) (stored bool, err error) {
	_, stored, err = c.do(ctx, wire.Request{Op: wire.PutIfPresent, Key: key, Value: value})
	return stored, err
}

// CompareAndSet sets key to value only if its value is expected, and reports
// whether it did. A missing key equals nothing, not even the empty value.
func (c *Client) CompareAndSet(ctx context.Context, key, expected, value []byte) (swapped bool, err error) {
	_, swapped, err = c.do(ctx, wire.Request{Op: wire.CompareAndSet, Key: key, Expected: expected, Value: value})
	return swapped, err
}

// CompareAndDelete removes key only if its value is expected, and reports whether it did.
func (c *Client) CompareAndDelete(ctx context.Context, key, expected []byte) (deleted bool, err error) {
	_, deleted, err = c.do(ctx, CompareAndDelete(key, expected).req)
	return deleted, err
}

// Increment adds delta, which may be negative, to the decimal integer at key and
// returns the sum. A missing key counts as 0.
func (c *Client) Increment(ctx context.Context, key []byte, delta int64) (int64, error) {
	resp, _, err := c.do(ctx, wire.Request{Op: wire.Increment, Key: key, Delta: delta})
	return resp.Number, err
}

func (c *Client) do(ctx context.Context, req wire.Request) (resp wire.Response, ok bool, err error) {
	resp, err = c.router.Do(ctx, req)
	if err = failure(resp, err); err != nil {
		return wire.Response{}, false, err
	}
	return resp, resp.Code == wire.OK, nil
}

// failure returns the error that a caller should see for the router's result.
func failure(resp wire.Response, err error) error {
	switch {
	case err != nil:
		return err
	case resp.Code == wire.NotInteger:
		return ErrNotInteger
	case resp.Code == wire.Invalid:
		return fmt.Errorf("%w: %s", ErrInvalid, resp.Detail)
	case resp.Code == wire.Denied:
		return fmt.Errorf("%w: %s", ErrDenied, resp.Detail)
	case resp.Code == wire.Unsupported:
		return fmt.Errorf("%w: %s", ErrUnsupported, resp.Detail)
	}
	return nil
}
