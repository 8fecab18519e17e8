package client_test

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/routing/router/routertest"
)

func dial(t *testing.T) (*routertest.Cluster, *client.Client) {
	cluster := routertest.New(t, 3)
	c, err := client.Dial(t.Context(), cluster.Addrs(2), client.WithDialer(bubble.Dial))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return cluster, c
}

func pair(key, value string) client.Pair { return client.Pair{Key: []byte(key), Value: []byte(value)} }

func TestOperations(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, c := dial(t)
		ctx, k, a, b := t.Context(), []byte("k"), []byte("a"), []byte("b")
		want := func(want string) func(...any) {
			return func(results ...any) {
				t.Helper()
				if got := fmt.Sprint(results); got != "["+want+"]" {
					t.Fatalf("got %s, want [%s]", got, want)
				}
			}
		}
		want("[] false <nil>")(c.Get(ctx, k))
		want("false <nil>")(c.PutIfPresent(ctx, k, a))
		want("true <nil>")(c.PutIfAbsent(ctx, k, a))
		want("false <nil>")(c.PutIfAbsent(ctx, k, b))
		want("false <nil>")(c.CompareAndSet(ctx, k, b, a))
		want("true <nil>")(c.CompareAndSet(ctx, k, a, b))
		want("[98] true <nil>")(c.Get(ctx, k))
		want("0 " + client.ErrNotInteger.Error())(c.Increment(ctx, k, 1))
		want("<nil>")(c.Delete(ctx, k))
		want("-5 <nil>")(c.Increment(ctx, k, -5))
		want("true <nil>")(c.DeleteIfPresent(ctx, k))
		want("false <nil>")(c.DeleteIfPresent(ctx, k))
	})
}

func TestSizeLimits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster, c := dial(t)
		key, value := make([]byte, client.MaxKeyBytes+1), make([]byte, client.MaxValueBytes+1)
		for _, err := range []error{
			c.Put(t.Context(), key, nil),
			c.Put(t.Context(), nil, value),
			c.MultiPut(t.Context(), pair("fine", ""), client.Pair{Value: value}),
		} {
			if attempts, _ := cluster.Seen(); !errors.Is(err, client.ErrInvalid) || len(attempts) > 0 {
				t.Fatalf("got %v after %d attempts", err, len(attempts))
			}
		}
		if err := c.Put(t.Context(), key[1:], value[1:]); err != nil {
			t.Fatal(err)
		}
		if swapped, err := c.CompareAndSet(t.Context(), key[1:], value[1:], value[1:]); !swapped {
			t.Fatal(err)
		}
	})
}

func TestMultiKeyOperations(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster, c := dial(t)
		cluster.Split("b", "c")
		if err := c.MultiPut(t.Context(), pair("a", "old"), pair("b", ""), pair("a", "new")); err != nil {
			t.Fatal(err)
		}
		got, err := c.MultiGet(t.Context(), []byte("c"), []byte("b"), []byte("a"))
		if want := [][]byte{nil, {}, []byte("new")}; err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %#v, %v", got, err)
		}
	})
}

func TestMultiPutIsNotAppliedOnlyIfNoneOfItIs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster, c := dial(t)
		cluster.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			full := call.Request.Key[0] == 'x'
			if full {
				call.Answer(wire.Response{Code: wire.DiskFull})
			}
			return full
		})
		err := c.MultiPut(t.Context(), pair("x1", ""), pair("x2", ""))
		if !errors.Is(err, client.ErrNotApplied) || errors.Is(err, client.ErrUnknown) {
			t.Fatalf("with none applied: %v", err)
		}
		err = c.MultiPut(t.Context(), pair("a", ""), pair("x", ""))
		if errors.Is(err, client.ErrNotApplied) || !errors.Is(err, client.ErrUnknown) {
			t.Fatalf("with some applied: %v", err)
		}
	})
}

func TestScanCrossesPagesAndRanges(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster, c := dial(t)
		for _, key := range strings.Split("abcdefghixyz", "") {
			if err := c.Put(t.Context(), []byte(key), []byte(key)); err != nil {
				t.Fatal(err)
			}
		}
		cluster.Split("b", "m", "n", "y")
		for _, test := range []struct {
			start, end string
			limit      int
			want       string
		}{
			{"", "", 0, "abcdefghixyz"},
			{"c", "y", 0, "cdefghix"},
			{"", "", 5, "abcde"},
			{"h", "", 3, "hix"},
			{"j", "w", 0, ""},
			{"z", "a", 0, ""},
		} {
			got := ""
			for p, err := range c.Scan(t.Context(), []byte(test.start), []byte(test.end), test.limit) {
				if err != nil || string(p.Key) != string(p.Value) {
					t.Fatalf("got %q, %v", p, err)
				}
				got += string(p.Key)
			}
			if got != test.want {
				t.Errorf("%+v: got %q", test, got)
			}
		}
	})
}

func TestScanYieldsItsFailure(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, c := dial(t)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		var errs []error
		for _, err := range c.Scan(ctx, nil, nil, 0) {
			errs = append(errs, err)
		}
		if len(errs) != 1 || !errors.Is(errs[0], context.Canceled) || !errors.Is(errs[0], client.ErrNotApplied) {
			t.Fatalf("got %v", errs)
		}
	})
}

// A call that runs out of time may notice that before its context does.
func TestMultiPutWrapsWhatEndedIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, db := dial(t)
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			if string(call.Request.Key) != "down" {
				return false
			}
			call.Answer(wire.Response{Code: wire.Unavailable})
			return true
		})
		err := db.MultiPut(slowTimer{t.Context(), time.Now().Add(3 * time.Second)}, pair("a", "1"), pair("down", "2"))
		if !errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrNotApplied) || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("it ended with %v", err)
		}
	})
}

// A slowTimer is a context that does not notice its deadline.
type slowTimer struct {
	context.Context
	deadline time.Time
}

func (s slowTimer) Deadline() (time.Time, bool) { return s.deadline, true }

// Its puts would otherwise wait for each other's credit until some were refused.
func TestMultiPutKeepsFewLargeValuesInFlight(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, db := dial(t)
		busyUntil := time.Now().Add(1500 * time.Millisecond)
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, serve func() wire.Response) bool {
			resp := serve()
			time.AfterFunc(time.Until(busyUntil), func() { call.Reply(resp) })
			return true
		})
		var pairs []client.Pair
		for i := range 48 {
			pairs = append(pairs, client.Pair{Key: []byte{byte(i)}, Value: make([]byte, wire.MaxValueBytes)})
		}
		if err := db.MultiPut(t.Context(), pairs...); err != nil {
			t.Error(err)
		}
	})
}

// Each few would take their own four seconds to be refused by a range without a majority.
func TestMultiPutSendsNoWaitingValueAfterAFailure(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, db := dial(t)
		var keys sync.Map
		c.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			keys.Store(string(call.Request.Key), true)
			call.Answer(wire.Response{Code: wire.DiskFull})
			return true
		})
		var pairs []client.Pair
		for i := range 48 {
			pairs = append(pairs, client.Pair{Key: []byte{byte(i)}, Value: make([]byte, wire.MaxValueBytes)})
		}
		err, sent := db.MultiPut(t.Context(), pairs...), 0
		for range keys.Range {
			sent++
		}
		if !errors.Is(err, client.ErrNotApplied) || sent > 4 {
			t.Errorf("it sent %d values, and ended with %v", sent, err)
		}
	})
}

func TestADeleteRangeThatEndsHalfwayKeepsItsCause(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster, c := dial(t)
		cluster.Split("m")
		if err := c.MultiPut(t.Context(), pair("a", "1"), pair("z", "1")); err != nil {
			t.Fatal(err)
		}
		cluster.Intercept(func(_ ranges.NodeID, call *transport.Call, _ func() wire.Response) bool {
			switch {
			case call.Request.Op == wire.Commit:
				call.Answer(wire.Response{Value: wire.AppendOutcome(nil, 0, wire.Outcome{})})
			case string(call.Request.Key) == "m":
				c.Close()
			default:
				return false
			}
			return true
		})
		deleted, err := c.DeleteRange(t.Context(), nil, nil)
		if deleted != 1 || !errors.Is(err, client.ErrUnknown) || !errors.Is(err, client.ErrClosed) || errors.Is(err, client.ErrNotApplied) {
			t.Errorf("it deleted %d keys: %v", deleted, err)
		}
	})
}
