package load

import (
	"sync"
	"time"

	"github.com/tidwall/btree"
)

// retryPoll is how late a retry may be when there are few.
const retryPoll = time.Millisecond

// retries are the calls that wait to be tried again. One goroutine sends them all, so
// however many there are, they cannot take the processors that their answers need.
// With a timer each they did, and the load never recovered. See journal/overload.md.
type retries struct {
	mu      sync.Mutex
	waiting btree.Map[time.Duration, *call] // By when each is due.
	sending bool
}

func (d *Driver) retry(c *call, due time.Duration) {
	r := &d.retries
	r.mu.Lock()
	defer r.mu.Unlock()
	for ; ; due++ {
		if _, taken := r.waiting.Get(due); !taken {
			break
		}
	}
	r.waiting.Set(due, c)
	if !r.sending {
		r.sending = true
		go d.sendRetries()
	}
}

func (d *Driver) sendRetries() {
	for {
		switch c, more := d.retries.next(d.now()); {
		case c != nil:
			c.try()
		case more:
			time.Sleep(retryPoll)
		default:
			return
		}
	}
}

// next takes a call that is due. If none is waiting at all, the sender must end.
func (r *retries) next(now time.Duration) (c *call, more bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	due, _, more := r.waiting.Min()
	if r.sending = more; more && due <= now {
		_, c, _ = r.waiting.PopMin()
	}
	return c, more
}
