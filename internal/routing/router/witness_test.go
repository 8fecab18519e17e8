package router

import (
	"math"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/net/transport"
	"github.com/drover-kv/drover/internal/routing/router/routertest"
)

// The only node that could tell whether the client's clock has stood still dies with the write's answer.
func TestARetryGoesOnWithoutAWitness(t *testing.T) {
	c := routertest.New(t, 3)
	r := New(Config{Seeds: c.Addrs(1)})
	defer r.Close()
	c.Intercept(func(node ranges.NodeID, _ *transport.Call, serve func() wire.Response) bool {
		if node == 1 {
			serve()
			c.Lead("k", 2)
			go c.Kill(1)
		}
		return node == 1
	})
	if resp := mustDo(t, r, increment("k")); resp.Number != 1 {
		t.Errorf("the counter is %d", resp.Number)
	}
}

// The client's clock may have stood still for any time, so its range must take the write for an old one.
func TestARetryWithoutAWitnessIsOfAnyAge(t *testing.T) {
	c := routertest.New(t, 3)
	r := New(Config{Seeds: c.Addrs(1)})
	defer r.Close()
	r.nodes.nextLook.Store(math.MaxInt64) // As if it could reach no other node.
	arrived, ended := make(chan bool, 1), make(chan error, 1)
	c.Intercept(func(node ranges.NodeID, _ *transport.Call, _ func() wire.Response) bool {
		select {
		case arrived <- true:
		default:
		}
		return node == 1
	})
	go func() {
		_, err := r.Do(t.Context(), increment("k"))
		ended <- err
	}()
	select {
	case <-arrived:
	case err := <-ended:
		t.Fatal(err)
	}
	c.Kill(1)
	c.Lead("k", 2)
	if err := <-ended; err != nil {
		t.Fatal(err)
	}
	attempts, _ := c.Seen()
	if age := clock.Now().Sub(attempts[len(attempts)-1].Since); age < wire.RetryWindow*1000 {
		t.Errorf("the write is said to be %v old", age)
	}
}

// Or the loss of a leader would end as unknown the writes of a client that has used only that node.
func TestAClientKeepsAWitnessBesidesTheLeader(t *testing.T) {
	c := routertest.New(t, 3)
	r := New(Config{Seeds: c.Addrs(1)})
	defer r.Close()
	for deadline := time.Now().Add(time.Minute); len(r.nodes.witnesses.Fresh(clock.Now())) < 2; time.Sleep(time.Millisecond) {
		mustDo(t, r, wire.Request{Op: wire.Get, Key: []byte("k")})
		if time.Now().After(deadline) {
			t.Fatal("the client has heard only the leader")
		}
	}
}

// A witness may be frozen together with the client. Only the node that gets a retry is sure to show that stop.
func TestAClientHearsEveryNodeThatMayGetItsRetry(t *testing.T) {
	c := routertest.New(t, 3)
	r := New(Config{Seeds: c.Addrs(1)})
	defer r.Close()
	for deadline := time.Now().Add(30 * time.Second); len(r.nodes.witnesses.Fresh(clock.Now())) < 3; time.Sleep(time.Millisecond) {
		mustDo(t, r, wire.Request{Op: wire.Get, Key: []byte("k")})
		if time.Now().After(deadline) {
			t.Fatalf("the client has heard only %v", r.nodes.witnesses.Fresh(clock.Now()))
		}
	}
}
