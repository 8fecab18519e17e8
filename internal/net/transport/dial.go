package transport

import (
	"context"
	"net"
	"time"
)

// attemptDelay is how long a TCP connection may take before another is tried beside it.
// RFC 8305 recommends this value.
const attemptDelay = 250 * time.Millisecond

// dialTCP connects to addr. A node whose listen queue is full drops a connection's first
// packet, which TCP repeats only after a second, so dialTCP does not rely on one attempt.
func dialTCP(ctx context.Context, addr string) (net.Conn, error) {
	return firstToEnd(ctx, func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	})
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
