package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
)

// A Dialer opens a connection that speaks HTTP to a node, securing it if need be.
type Dialer func(ctx context.Context, addr string) (net.Conn, error)

// A Client is a Cluster reached over HTTP. It tries its addresses in turn, once
// each per call, and stays with the one that answered. Waiting for a node to
// start is the caller's business: see CodeOf.
type Client struct {
	http    *http.Client
	addrs   []string
	current atomic.Int32
	changes atomic.Uint64 // As of the last Status.
}

var _ Cluster = (*Client)(nil)

// dialTimeout bounds the time lost on a paused node before the next is tried.
const dialTimeout = 2 * time.Second

// errNotSent marks failures after which a change is known not to have happened.
var errNotSent = errors.New("cannot connect")

// NewClient returns a client of the nodes at addrs, which are --listen
// addresses if dial opens the transport's control connections. With a nil dial
// they are plain --http addresses.
func NewClient(addrs []string, dial Dialer) *Client {
	if dial == nil {
		dial = func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
	return &Client{addrs: addrs, http: &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, dialTimeout)
			defer cancel()
			conn, err := dial(ctx, addr)
			if err != nil {
				return nil, fmt.Errorf("%w: %w", errNotSent, err)
			}
			return conn, nil
		},
		MaxIdleConnsPerHost: 8,
		IdleConnTimeout:     20 * time.Second,
	}}}
}

// Close drops the client's idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

func (c *Client) Init(ctx context.Context) (InitResult, error) {
	return post[InitResult](ctx, c, "init", struct{}{})
}

// Status also picks the node that later calls go to, if the one that answers has no planner.
func (c *Client) Status(ctx context.Context) (Status, error) {
	s, err := get[Status](ctx, c, "status", nil)
	if err == nil && s.Planner == 0 {
		s = c.widestView(ctx, s)
	}
	if err == nil {
		c.changes.Store(s.Changes)
	}
	return s, err
}

func (c *Client) Ranges(ctx context.Context, q RangeQuery) ([]Range, error) {
	query := url.Values{"id": {number(q.ID)}, "limit": {strconv.Itoa(q.Limit)}}
	if q.Unavailable {
		query.Set("unavailable", "true")
	}
	if q.Key != nil {
		query.Set("key", string(*q.Key))
	}
	if q.From != nil {
		query.Set("from", string(*q.From))
	}
	return get[[]Range](ctx, c, "ranges", query)
}

func (c *Client) Heat(ctx context.Context, bands int) ([]Band, error) {
	return get[[]Band](ctx, c, "heat", url.Values{"bands": {strconv.Itoa(bands)}})
}

func (c *Client) Timeline(ctx context.Context) ([]Sample, error) {
	return get[[]Sample](ctx, c, "timeline", nil)
}

func (c *Client) Events(ctx context.Context, q EventQuery) ([]Event, error) {
	query := url.Values{"range": {number(q.Range)}, "node": {number(q.Node)}, "limit": {strconv.Itoa(q.Limit)}}
	return get[[]Event](ctx, c, "events", query)
}

func (c *Client) Moves(ctx context.Context) (Moves, error) {
	return get[Moves](ctx, c, "moves", nil)
}

func (c *Client) Settings(ctx context.Context) ([]Setting, error) {
	return get[[]Setting](ctx, c, "settings", nil)
}

// Split needs no planner, so it does not ask for the status first. It is safe to repeat, and so
// begins again at another address if the node that has it turns out to be cut off.
func (c *Client) Split(ctx context.Context, keys []Key) (SplitResult, error) {
	for {
		attempt, cancel := context.WithCancel(ctx)
		wider := make(chan int, 1)
		go func() {
			wider <- c.awaitWiderView(attempt)
			cancel()
		}()
		result, err := post[SplitResult](attempt, c, "split", splitRequest{Keys: keys})
		cancel()
		at := <-wider
		if at < 0 || err == nil {
			return result, err
		}
		c.current.Store(int32(at))
	}
}

func (c *Client) Move(ctx context.Context, m MoveRequest) error {
	return c.call(ctx, http.MethodPost, "move", m, nil)
}

func (c *Client) CancelMove(ctx context.Context, id ranges.RangeID) error {
	return c.call(ctx, http.MethodPost, "moves/cancel", cancelRequest{Range: id}, nil)
}

func (c *Client) PauseMoves(ctx context.Context, paused bool) error {
	return c.change(ctx, "moves/pause", pauseRequest{Paused: paused}, nil)
}

func (c *Client) Drain(ctx context.Context, d DrainRequest) error {
	return c.change(ctx, "drain", d, nil)
}

func (c *Client) Trust(ctx context.Context, req TrustRequest) (trusted Trusted, err error) {
	err = c.call(ctx, http.MethodPost, "trust", req, &trusted)
	return trusted, err
}

func (c *Client) Set(ctx context.Context, name, value string) (told Announced, err error) {
	err = c.change(ctx, "settings", Setting{Name: name, Value: value}, &told)
	return told, err
}

func (c *Client) Verify(ctx context.Context) (Verification, error) {
	return post[Verification](ctx, c, "verify", struct{}{})
}

func (c *Client) Recover(ctx context.Context, req RecoverRequest) (Recovery, error) {
	return post[Recovery](ctx, c, "recover", req)
}

func (c *Client) Upgrade(ctx context.Context) (Upgrade, error) {
	return get[Upgrade](ctx, c, "upgrade", nil)
}

func (c *Client) FinishUpgrade(ctx context.Context) (version.Version, error) {
	result, err := post[finishResult](ctx, c, "upgrade/finish", struct{}{})
	return result.Version, err
}

func number[T ~uint32 | ~uint64](v T) string { return strconv.FormatUint(uint64(v), 10) }

func get[T any](ctx context.Context, c *Client, path string, query url.Values) (T, error) {
	var out T
	err := c.call(ctx, http.MethodGet, path+"?"+query.Encode(), nil, &out)
	return out, err
}

func post[T any](ctx context.Context, c *Client, path string, in any) (T, error) {
	var out T
	err := c.call(ctx, http.MethodPost, path, in, &out)
	return out, err
}

func (c *Client) call(ctx context.Context, method, path string, in, out any) (err error) {
	var body []byte
	if in != nil {
		body, err = json.Marshal(in)
		if err != nil {
			return err
		}
	}
	err = Errorf(Invalid, "no address given")
	first := int(c.current.Load())
	for i := range c.addrs {
		at := (first + i) % len(c.addrs)
		latest := c.callWhileAlive(ctx, method, c.addrs[at], path, body, out)
		if i > 0 && errors.Is(latest, errNotSent) && !errors.Is(err, errNotSent) {
			continue // What an earlier node said tells more than that this one is down.
		}
		err = latest
		// A change that may have reached one node is not sent to a second.
		harmless := method == http.MethodGet || errors.Is(err, errNotSent)
		switch code := CodeOf(err); {
		case code == Unavailable && !harmless:
			c.current.Store(int32((at + 1) % len(c.addrs))) // A caller that knows better will try the next.
			return err
		case code != Unavailable && code != NotBootstrapped:
			c.current.Store(int32(at))
			return err
		}
	}
	return err
}

// callWhileAlive gives up on a node that has stopped. A change can take any time, so it has no deadline.
func (c *Client) callWhileAlive(ctx context.Context, method, addr, path string, body []byte, out any) error {
	base := "http://" + addr + Prefix
	ping := func(ctx context.Context) bool {
		// No version has this path, so each says so at once. Any answer will do.
		_, answered := errors.AsType[*Error](c.callAt(ctx, http.MethodGet, base+"ping", nil, nil))
		return answered
	}
	return WhileAlive(ctx, addr, ping, func(ctx context.Context) error { return c.callAt(ctx, method, base+path, body, out) })
}

func (c *Client) callAt(ctx context.Context, method, target string, body []byte, out any) error {
	req, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if err != nil {
		return Errorf(Invalid, "bad address: %v", err)
	}
	req.Header.Set("Content-Type", "application/json")
	resp, err := c.http.Do(req)
	if urlErr, ok := errors.AsType[*url.Error](err); ok {
		return urlErr.Err
	} else if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return ReadError(resp)
	}
	body, err = io.ReadAll(resp.Body)
	if err != nil || out == nil {
		return err
	}
	return json.Unmarshal(body, out)
}

// ReadError returns the error that a failed response carries.
func ReadError(resp *http.Response) error {
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 64<<10))
	e := new(Error)
	if json.Unmarshal(text, e) == nil && e.Code != "" {
		return e
	}
	code := Unavailable
	if resp.StatusCode == http.StatusForbidden || resp.StatusCode == http.StatusUnauthorized {
		code = Denied
	}
	return Errorf(code, "%s: %s", resp.Status, strings.TrimSpace(string(text)))
}
