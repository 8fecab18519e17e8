package load

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/wire"
)

// crowdQueue is more requests than fall due before the oldest is given up on.
const crowdQueue = 1 << 22

// A Crowd is a Sender made of callers that each wait for every answer, as the instances of an
// application do. A request goes to the caller that has been free for longest, or waits for one.
type Crowd struct {
	dial    func(context.Context) (*client.Client, error)
	members []member
	queue   chan *errand
	closed  chan struct{}
	callers sync.WaitGroup

	reads, writes atomic.Int64 // Answered.
}

// A member is one client. Its callers hold the lock for reading while they wait for an answer.
type member struct {
	sync.RWMutex
	client *client.Client
}

type errand struct {
	req      wire.Request
	deadline time.Time
	done     func(wire.Response, error)
}

// NewCrowd starts so many clients, and deals the callers out among them. They connect and
// learn the routes a few at a time, like those of an application that has long been running.
func NewCrowd(ctx context.Context, clients, callers int, dial func(context.Context) (*client.Client, error), progress Progress) (*Crowd, error) {
	c := &Crowd{dial: dial, members: make([]member, clients), queue: make(chan *errand, crowdQueue), closed: make(chan struct{})}
	const atOnce = 8
	err := each(ctx, clients, atOnce, progress, func(ctx context.Context, i int) (err error) {
		m := &c.members[i]
		m.client, err = dial(ctx)
		if err != nil {
			return err
		}
		return m.client.Warm(ctx)
	})
	if err != nil {
		c.Close()
		return nil, err
	}
	for i := range callers {
		c.callers.Go(func() { c.call(&c.members[i%clients]) })
	}
	return c, nil
}

// Start implements Sender.
func (c *Crowd) Start(req wire.Request, timeout time.Duration, done func(wire.Response, error)) {
	select {
	case c.queue <- &errand{req, time.Now().Add(timeout), done}:
	default:
		done(wire.Response{}, fmt.Errorf("%w: %d requests wait for a caller", client.ErrNotApplied, crowdQueue))
	}
}

func (c *Crowd) call(m *member) {
	for {
		select {
		case <-c.closed:
			return
		case e := <-c.queue:
			resp, err := m.do(e)
			if err == nil && e.req.Op.Writes() {
				c.writes.Add(1)
			} else if err == nil {
				c.reads.Add(1)
			}
			e.done(resp, err)
		}
	}
}

func (m *member) do(e *errand) (wire.Response, error) {
	ctx, cancel := context.WithDeadline(context.Background(), e.deadline)
	defer cancel()
	m.RLock()
	defer m.RUnlock()
	result, err := m.client.Do(ctx, operation(&e.req))
	return new(relay).response(&result, err)
}

// Answered returns how many calls have had an answer. Each page of a scan is one.
func (c *Crowd) Answered() (reads, writes int64) { return c.reads.Load(), c.writes.Load() }

// Restart replaces all clients at once by new ones, which know nothing of the cluster.
// Each first lets its callers have the answers that they wait for.
func (c *Crowd) Restart(ctx context.Context) error {
	var all sync.WaitGroup
	var failure atomic.Pointer[error]
	for i := range c.members {
		all.Go(func() {
			m := &c.members[i]
			m.Lock()
			defer m.Unlock()
			m.close()
			if fresh, err := c.dial(ctx); err != nil {
				failure.Store(&err)
			} else {
				m.client = fresh
			}
		})
	}
	all.Wait()
	if err := failure.Load(); err != nil {
		return fmt.Errorf("a client could not start: %w", *err)
	}
	return nil
}

func (m *member) close() {
	if m.client != nil {
		m.client.Close()
	}
}

// Close ends the callers and their clients. No request may be open.
func (c *Crowd) Close() {
	close(c.closed)
	c.callers.Wait()
	for i := range c.members {
		c.members[i].close()
	}
}
