package resp

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
)

const (
	// A census ends once nothing has counted for censusLife. Until then it looks at the members, and asks a silent one again, after censusGap.
	censusLife, censusGap = 10 * time.Minute, 200 * time.Millisecond

	// The first count waits firstAnswerWait for a node that is silent.
	firstAnswerWait = 300 * time.Millisecond
)

var (
	errUncounted      = errors.New("a node that may have subscribers does not answer")
	errManyToCount    = errors.New("the cluster has more subscriptions than this node has room to count")
	errStillCollating = errors.New("the cluster's subscribers are still being counted")
)

// A census is a copy of the subscriptions of all nodes. A node that falls silent counts as it last did, until it must have closed its subscribers.
type census struct {
	ctx      context.Context
	peers    Peers
	maxBytes int

	mu     sync.Mutex
	copies map[ranges.NodeID]*nodeCopy // Nil unless it is running.
	topics topics
	bytes  int
	usedAt time.Time

	partial, tooLarge int // How many copies are.
	whole             broadcast
}

type nodeCopy struct {
	counts map[*topic]int
	state  copyState
	stop   context.CancelFunc
}

type copyState uint8

const (
	isWhole   copyState = iota
	isPartial           // The rest is on its way.
	isUnknown           // Its node has not answered, and was not counted before that.
	isTooLarge
)

var ready = func() chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

// open starts the census if need be. The result is closed once no copy is partial.
func (c *census) open() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.usedAt = time.Now()
	if c.copies == nil {
		c.copies = map[ranges.NodeID]*nodeCopy{}
		c.followMembers()
		go c.run()
	}
	if c.partial > 0 {
		return c.whole.wait()
	}
	return ready
}

func (c *census) run() {
	for goesOn := true; goesOn; {
		goesOn = clock.Sleep(c.ctx, censusGap)
		c.mu.Lock()
		goesOn = goesOn && time.Since(c.usedAt) < censusLife
		if goesOn {
			c.followMembers()
		} else {
			c.keepOnly(nil)
			c.copies = nil
		}
		c.mu.Unlock()
	}
}

// followMembers and the methods below it need the lock.
func (c *census) followMembers() {
	self, nodes := c.peers.Nodes()
	slices.Sort(nodes)
	c.keepOnly(nodes)
	for _, node := range nodes {
		if c.copies[node] == nil {
			ctx, stop := context.WithCancel(c.ctx)
			c.copies[node] = &nodeCopy{counts: map[*topic]int{}, stop: stop}
			c.mark(c.copies[node], isPartial)
			go c.follow(ctx, self, node, c.copies[node])
		}
	}
}

func (c *census) keepOnly(nodes []ranges.NodeID) {
	for node, n := range c.copies {
		if _, stays := slices.BinarySearch(nodes, node); !stays {
			n.stop()
			c.clear(n, isWhole)
			delete(c.copies, node)
		}
	}
}

func (c *census) mark(n *nodeCopy, state copyState) {
	for counted, count := range map[copyState]*int{isPartial: &c.partial, isTooLarge: &c.tooLarge} {
		if n.state == counted {
			*count--
		}
		if state == counted {
			*count++
		}
	}
	n.state = state
	if c.partial == 0 {
		c.whole.wake()
	}
}

func (c *census) clear(n *nodeCopy, state copyState) {
	for t := range n.counts {
		c.set(n, t, 0)
	}
	c.mark(n, state)
}

func (c *census) set(n *nodeCopy, t *topic, count int) {
	bytes := noteBytes + len(t.name) + t.kind*(noteBytes+2*len(t.name))
	if n.counts[t] > 0 {
		c.bytes -= bytes
	}
	t.count += count - n.counts[t]
	delete(n.counts, t)
	if count > 0 {
		n.counts[t], c.bytes = count, c.bytes+bytes
	}
	if t.count == 0 {
		c.topics.remove(t)
	}
}

// take returns where the answer of n's node has brought it.
func (c *census) take(n *nodeCopy, answer []byte) tableCursor {
	r := codec.NewReader(answer)
	at, anew, whole := readTableCursor(r), r.Bool(), r.Bool()
	if anew || len(answer) == 0 {
		c.clear(n, isPartial)
	}
	for r.More() {
		kind := int(min(codec.Uint[uint8](r), ofPattern))
		t := c.topics.open(kind, string(r.Bytes()))
		c.set(n, t, int(codec.Uint[uint32](r)))
	}
	switch {
	case c.bytes > c.maxBytes:
		c.clear(n, isTooLarge)
		return tableCursor{}
	case whole || len(answer) == 0:
		c.mark(n, isWhole)
	case n.state == isUnknown:
		c.mark(n, isPartial)
	}
	return at
}

// follow keeps one copy up to date until ctx ends.
func (c *census) follow(ctx context.Context, self, node ranges.NodeID, n *nodeCopy) {
	var at tableCursor
	for timeout, heardAt := firstAnswerWait, time.Now(); ; timeout = 2 * maxQuiet {
		answer, err := c.peers.Ask(ctx, node, at.append(codec.AppendUint(nil, self)), timeout)
		c.mu.Lock()
		switch {
		case ctx.Err() != nil:
		case err == nil:
			at, heardAt = c.take(n, answer), time.Now()
		case time.Since(heardAt) > maxUnread:
			c.clear(n, isWhole)
			at = tableCursor{}
		case n.state == isPartial:
			c.mark(n, isUnknown)
		}
		rest := censusGap
		if n.state == isTooLarge {
			rest = maxUnread
		} else if len(answer) > 0 {
			rest = 0
		}
		c.mu.Unlock()
		if ctx.Err() != nil || rest > 0 && !clock.Sleep(ctx, rest) {
			return
		}
	}
}

// receivers returns how many a message has, on the nodes that answer. It does not know if that would take more steps than are left.
func (c *census) receivers(channel []byte, stepsTaken *int) (n int64, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	found, steps := c.topics.match(channel, maxSteps+freeSteps-*stepsTaken)
	*stepsTaken += max(steps-freeSteps, 0)
	for _, t := range found {
		n += int64(t.count)
	}
	return n, *stepsTaken <= maxSteps && c.tooLarge == 0
}

// view calls look with the topics of all nodes, unless some may be missing.
func (c *census) view(patience time.Duration, look func(*topics)) error {
	select {
	case <-c.open():
	case <-time.After(patience):
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.copies {
		if n.state != isWhole {
			return map[copyState]error{isPartial: errStillCollating, isUnknown: errUncounted, isTooLarge: errManyToCount}[n.state]
		}
	}
	look(&c.topics)
	return nil
}
