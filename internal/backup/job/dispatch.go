package job

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/backup/bucket"
	"github.com/drover-kv/drover/internal/backup/worker"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/rpc"
)

const (
	// retryGap is how long a task waits after a failure, and restTime how long a node does.
	retryGap = 200 * time.Millisecond
	restTime = time.Second

	// A job fails when one task has failed at least giveUpFailures times in a row, over
	// at least giveUpTime. That outlasts an election and a restart. Storage that hangs takes as long
	// over each failure, so two of those are enough if no task has advanced between them.
	giveUpFailures = 4
	giveUpTime     = time.Minute
	// A task of a slow job waits long for its turn, and two failures that far apart say nothing of the
	// time between them. So while other tasks advance, at most mostBetween of that counts.
	mostBetween = 5 * time.Second

	anyNode ranges.NodeID = 0
)

// A task is a piece of a job that one node does.
type task[T any] struct {
	item  T
	node  ranges.NodeID // Who should do it, or anyNode.
	bytes int64         // An estimate.

	pinned bool           // No other node can do it.
	needs  []archive.Span // Keys without whose ranges it cannot be done.

	failure      error // Set by whoever returns the task after a failed attempt.
	failures     int
	failingSince time.Time
	failedAt     time.Time     // The latest failure.
	failedFor    time.Duration // What counts of the time between those two.
}

// A batchFunc has a node do a batch of tasks, and returns those that remain. If it fails with the
// code api.Unavailable, other nodes are given the batch. Any other error ends the job.
type batchFunc[T any] func(ctx context.Context, node rpc.Peer, batch []task[T]) (remaining []task[T], err error)

// A dispatcher keeps all nodes busy with tasks. Only the goroutine of dispatch uses it.
//
// Invariant: each task that is not done is in exactly one of queues, delayed and a running call.
// TestEachTaskIsDoneOnceWhereItCanBe checks that none is lost or doubled.
type dispatcher[T any] struct {
	job      *job
	do       batchFunc[T]
	maxBatch int

	queues   map[ranges.NodeID][]task[T] // Stacks, so a task that is retried is tried again soon.
	delayed  []task[T]                   // These join the queues at the next tick.
	running  map[ranges.NodeID]int       // Calls.
	resting  map[ranges.NodeID]time.Time // Until when a node is left alone. It has those whose latest call failed.
	retrying map[ranges.NodeID]time.Time // When each of those was first called again.
	left     int                         // Tasks that are not done.
	advanced time.Time                   // When a call last got anything done.

	calls    sync.WaitGroup
	outcomes chan outcome[T]
}

type outcome[T any] struct {
	node      ranges.NodeID
	began     time.Time
	batch     []task[T]
	remaining []task[T]
	err       error
}

// dispatch returns when all tasks are done, or one cannot be. A batch has at most maxBatch tasks,
// and about the bytes of one part. No call of do outlasts dispatch.
func dispatch[T any](ctx context.Context, j *job, tasks []task[T], maxBatch int, do batchFunc[T]) error {
	d := &dispatcher[T]{
		job: j, do: do, maxBatch: maxBatch, left: len(tasks), outcomes: make(chan outcome[T]),
		queues: map[ranges.NodeID][]task[T]{}, running: map[ranges.NodeID]int{}, resting: map[ranges.NodeID]time.Time{},
		retrying: map[ranges.NodeID]time.Time{},
	}
	defer d.calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tick := time.NewTicker(retryGap)
	defer tick.Stop()

	d.enqueue(tasks)
	for d.left > 0 {
		d.assign(ctx)
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-tick.C:
			d.enqueue(d.delayed)
			d.delayed = nil
		case o := <-d.outcomes:
			if err := d.conclude(o); err != nil && ctx.Err() == nil {
				return err
			}
		}
	}
	return nil
}

// enqueue puts tasks ahead of all others, in their order.
func (d *dispatcher[T]) enqueue(tasks []task[T]) {
	for _, t := range slices.Backward(tasks) {
		d.queues[t.node] = append(d.queues[t.node], t)
	}
}

// release lets any node take the tasks of one that cannot do them.
func (d *dispatcher[T]) release(node ranges.NodeID) {
	if queue := d.queues[node]; len(queue) == 0 || !queue[0].pinned { // All of a job's tasks are, or none.
		d.queues[anyNode] = append(d.queues[anyNode], queue...)
		delete(d.queues, node)
	}
}

// assign starts calls until every node that can work is busy. Each node gets one before any gets a second.
func (d *dispatcher[T]) assign(ctx context.Context) {
	nodes := *d.job.nodes.Load()
	for node := range d.queues {
		if _, listed := nodes[node]; !listed && node != anyNode {
			d.release(node)
		}
	}
	for calls := range worker.Slots {
		for node, addr := range nodes {
			if d.running[node] > calls || time.Now().Before(d.resting[node]) {
				continue
			}
			if batch := d.take(node); len(batch) > 0 {
				d.running[node]++
				if _, failed := d.resting[node]; failed && d.retrying[node].IsZero() {
					d.retrying[node] = time.Now()
				}
				d.calls.Go(func() { d.run(ctx, rpc.Peer{Node: node, Addr: addr}, batch) })
			}
		}
	}
}

// take removes a batch for node from the queues. Tasks that have no node come first: the
// nodes that they turn out to belong to might otherwise be idle.
func (d *dispatcher[T]) take(node ranges.NodeID) (batch []task[T]) {
	var bytes int64
	for _, from := range []ranges.NodeID{anyNode, node} {
		queue := d.queues[from]
		for len(queue) > 0 && len(batch) < d.maxBatch && bytes < archive.PartBytes {
			t := queue[len(queue)-1]
			queue, batch, bytes = queue[:len(queue)-1], append(batch, t), bytes+t.bytes
		}
		d.queues[from] = queue
	}
	return batch
}

func (d *dispatcher[T]) run(ctx context.Context, node rpc.Peer, batch []task[T]) {
	began := time.Now()
	alive, stop := d.job.whileAlive(ctx, node)
	defer stop()
	remaining, err := d.do(alive, node, batch)
	select {
	case d.outcomes <- outcome[T]{node.Node, began, batch, remaining, err}:
	case <-ctx.Done():
	}
}

// conclude takes the outcome of a call, and returns an error if the job must end.
func (d *dispatcher[T]) conclude(o outcome[T]) error {
	d.running[o.node]--
	excused := o.err != nil && !o.batch[0].pinned && d.failsAlone(o.node, o.began)
	delete(d.retrying, o.node)
	if o.err == nil {
		delete(d.resting, o.node)
	} else if api.CodeOf(o.err) != api.Unavailable {
		return o.err
	} else {
		d.resting[o.node] = time.Now().Add(restTime)
		d.release(o.node)
		o.remaining = o.batch
		for i := range o.remaining {
			o.remaining[i].failure = o.err
			if !o.remaining[i].pinned {
				o.remaining[i].node = anyNode
			}
		}
	}
	d.left += len(o.remaining) - len(o.batch)
	if len(o.remaining) < len(o.batch) || slices.ContainsFunc(o.remaining, func(t task[T]) bool { return t.failure == nil }) {
		d.advanced = time.Now()
	}
	var ready []task[T]
	for _, t := range o.remaining {
		if t.failure == nil {
			ready = append(ready, t)
		} else if err := d.job.checkServed(t.needs); err != nil {
			return gaveUp(fmt.Errorf("%w: %w", err, t.failure))
		} else if excused {
			t.failure, t.failedAt = nil, time.Now()
			d.delayed = append(d.delayed, t)
		} else if err := d.retry(t); err != nil {
			return err
		}
	}
	d.enqueue(ready)
	return nil
}

// failsAlone reports whether node's latest call failed, while a node whose latest did not is at work. Its next
// failure then says nothing of the tasks: they went to it only because the sound nodes had no free slot.
//
// A node that has failed is at work again too, if its calls had outlasted a ping when node's began. Nodes
// whose storage hangs do not excuse each other so, since the longest of their calls always counts.
func (d *dispatcher[T]) failsAlone(node ranges.NodeID, began time.Time) bool {
	if _, failed := d.resting[node]; !failed {
		return false
	}
	for other, calls := range d.running {
		_, failed := d.resting[other]
		since, called := d.retrying[other]
		if back := called && other != node && began.Sub(since) > pingGap+pingTimeout; calls > 0 && (!failed || back) {
			return true
		}
	}
	return false
}

// retry delays a task that has failed, or gives up on it.
func (d *dispatcher[T]) retry(t task[T]) error {
	now := time.Now()
	if t.failures == 0 {
		t.failingSince, t.failedAt, t.failedFor = now, now, 0
	}
	stalled := strings.Contains(t.failure.Error(), bucket.ErrStalled.Error()) // A node's failure arrives as text.
	between := now.Sub(t.failedAt)
	if d.advanced.After(t.failedAt) && !stalled {
		between = min(between, mostBetween)
	}
	t.failures, t.failedAt, t.failedFor = t.failures+1, now, t.failedFor+between
	hung := stalled && !d.advanced.After(t.failingSince)
	if t.failedFor > giveUpTime && (t.failures >= giveUpFailures || hung) {
		return gaveUp(t.failure)
	}
	if t.failures >= giveUpFailures {
		d.job.update(func(p *Progress) { p.Trouble = t.failure })
	}
	t.failure = nil
	d.delayed = append(d.delayed, t)
	return nil
}

func gaveUp(failure error) error {
	return fmt.Errorf("gave up after a minute: %w; see `drover status`, and run this again", failure)
}
