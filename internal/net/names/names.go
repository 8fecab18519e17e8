// Package names looks up host names, and gets by on their last addresses while name servers do not answer.
// A resolver waits 5 s for a silent server, which is longer than any dial may take.
package names

import (
	"context"
	"errors"
	"iter"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// patience is how long a query may hold up those who could use the last answer. A sound server answers
// sooner, so a machine that returns under its name with a new address is found by the first dial.
const patience = 100 * time.Millisecond

// aheadRate limits the queries a second that nobody waits for, so that a large cluster does not flood its name servers as it starts.
const aheadRate = 10

// System asks the machine's resolver.
var System = NewBook(net.DefaultResolver.LookupNetIP)

// A Book has the last addresses of each name. It runs one query for a name at a time.
type Book struct {
	resolve func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mu      sync.Mutex
	known   map[string][]netip.Addr
	hearsay map[string][]netip.Addr // See Suggest.
	running map[string]*query
}

type query struct {
	began time.Time
	done  chan struct{}
	err   error
}

// NewBook returns an empty one.
func NewBook(resolve func(ctx context.Context, network, host string) ([]netip.Addr, error)) *Book {
	return &Book{resolve: resolve, known: map[string][]netip.Addr{}, hearsay: map[string][]netip.Addr{}, running: map[string]*query{}}
}

// LookUp returns at least one address of host, or a *net.DNSError. The query outlasts ctx, so that a later call gains from it.
func (b *Book) LookUp(ctx context.Context, host string) ([]netip.Addr, error) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip}, nil
	}
	q := b.ask(host)
	if b.last(host) != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, q.began.Add(patience))
		defer cancel()
	}
	failure := &net.DNSError{Name: host, Err: "no name server has answered", IsTimeout: true}
	select {
	case <-q.done:
		errors.As(q.err, &failure)
	case <-ctx.Done():
		failure.UnwrapErr = ctx.Err()
	}
	if ips := b.last(host); len(ips) > 0 {
		return ips, nil
	}
	return nil, failure
}

// LookAhead asks for the host of each of addrs until it has had one answer, so that the book has a last address
// before the first dial needs it. It reads addrs again when they have changed, and runs until ctx ends.
func (b *Book) LookAhead(ctx context.Context, addrs iter.Seq[string], changed <-chan struct{}) {
	answered, pace := map[string]bool{}, rate.NewLimiter(aheadRate, aheadRate)
	for ctx.Err() == nil {
		var retry <-chan time.Time
		for addr := range addrs {
			if answered[addr] {
				continue
			}
			host, _, _ := net.SplitHostPort(addr) // A dial reports a bad one.
			if _, err := netip.ParseAddr(host); err == nil || host == "" || b.knows(host) {
				answered[addr] = true
				continue
			}
			if pace.Wait(ctx) != nil {
				return
			}
			_, err := b.LookUp(ctx, host)
			failure, failed := errors.AsType[*net.DNSError](err)
			answered[addr] = !failed || failure.IsNotFound
			if !answered[addr] {
				retry = time.After(time.Second)
			}
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// Suggest gives the addresses that another machine has found for host. They serve until this one has had an answer of its own.
func (b *Book) Suggest(host string, ips []netip.Addr) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.hearsay[host] = ips
}

func (b *Book) knows(host string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.known[host] != nil
}

func (b *Book) last(host string) []netip.Addr {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.known[host] == nil {
		return slices.Clone(b.hearsay[host])
	}
	return slices.Clone(b.known[host])
}

func (b *Book) ask(host string) *query {
	b.mu.Lock()
	defer b.mu.Unlock()
	q := b.running[host]
	if q == nil {
		q = &query{began: time.Now(), done: make(chan struct{})}
		b.running[host] = q
		go b.run(host, q)
	}
	return q
}

func (b *Book) run(host string, q *query) {
	defer close(q.done)
	ips, err := b.resolve(context.Background(), "ip", host)
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.running, host)
	q.err = err
	if failure, ok := errors.AsType[*net.DNSError](err); ok && failure.IsNotFound {
		delete(b.known, host)
		delete(b.hearsay, host)
	} else if err == nil {
		b.known[host] = ips
	}
}
