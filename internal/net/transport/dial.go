package transport

import (
	"cmp"
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/internal/net/effort"
	"github.com/drover-kv/drover/internal/net/names"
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
		addrs, err := addresses(ctx, addr)
		if err != nil {
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
		}
		var begun atomic.Int64
		return firstToEnd(ctx, func(ctx context.Context) (net.Conn, error) {
			earlier := int(begun.Add(1)) - 1
			if earlier > 0 && budget.Spend(ctx, effort.Spare, effort.Packet) != nil {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			attempts.Add(1)
			return dialInTurn(ctx, addrs, earlier)
		})
	}
}

// addresses returns addr with each address of its host in place of the name.
func addresses(ctx context.Context, addr string) (addrs []string, err error) {
	host, port, err := net.SplitHostPort(addr)
	if host == "" {
		return []string{addr}, err
	}
	ips, err := names.System.LookUp(ctx, host)
	for _, ip := range ips {
		addrs = append(addrs, net.JoinHostPort(ip.Unmap().String(), port))
	}
	return addrs, err
}

// dialInTurn begins at addrs[first], so that an address that hangs holds up only some attempts. It returns the first error if all fail.
func dialInTurn(ctx context.Context, addrs []string, first int) (_ net.Conn, failure error) {
	for i := range addrs {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addrs[(first+i)%len(addrs)])
		if err == nil {
			return conn, nil
		}
		failure = cmp.Or(failure, err)
	}
	return nil, failure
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
