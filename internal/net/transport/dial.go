package transport

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/net/effort"
)

// attemptDelay is how long a TCP connection may take before another is tried beside it.
// RFC 8305 recommends this value.
const attemptDelay = 250 * time.Millisecond

// Within returns d for a node, which counts each attempt to connect in attempts.
//
// A node whose listen queue is full drops a connection's first packet, which TCP repeats only after a
// second. So the nil Dialer does not rely on one attempt, as long as the budget can spare another.
func (d Dialer) Within(budget *effort.Budget, attempts *atomic.Int64) Dialer {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		if d != nil {
			attempts.Add(1)
			return d(ctx, addr)
		}
		var begun atomic.Bool
		return firstToEnd(ctx, func(ctx context.Context) (net.Conn, error) {
			if begun.Swap(true) && budget.Spend(ctx, effort.Spare, effort.Packet) != nil {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			attempts.Add(1)
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		})
	}
}

// firstToEnd starts an attempt every attemptDelay, and returns the result of the first that
// ends. It closes any connection that the others make. An attempt must end when its context does.
func firstToEnd(ctx context.Context, attempt func(context.Context) (net.Conn, error)) (net.Conn, error) {
	type result struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, returned := make(chan result), make(chan struct{})
	defer close(returned)
	for {
		go func() {
			conn, err := attempt(ctx)
			select {
			case results <- result{conn, err}:
			case <-returned:
				if err == nil {
					conn.Close()
				}
			}
		}()
		select {
		case r := <-results:
			return r.conn, r.err
		case <-time.After(attemptDelay):
		}
	}
}
