package chaos

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-kv/drover/client"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/lincheck"
	"github.com/drover-kv/drover/internal/testing/txncheck"
)

// There are four kinds of key besides those of pipelines and those that expire, interleaved so that every range has some.
// Registers are fought over. Receipts are written once, so that the loss of any
// acknowledged write stays visible. Counters belong to one probe each, and
// knockers take the writes that ask whether a range refuses as it should.
const (
	registers    = 256
	probeSpacing = 4

	// Requests go out in bursts for one register, so that they overlap.
	burstInterval = 3 * time.Millisecond
	maxPerKey     = 4 // In flight; more would only slow the checker down.

	probeInterval  = 250 * time.Millisecond
	watchInterval  = 2 * time.Second
	knockInterval  = 50 * time.Millisecond
	requestTimeout = 8 * time.Second
	goClients      = 3 // Each has stale routes of its own.
)

func register(i int) string     { return fmt.Sprintf("k%03d", i) }
func counter(i int) string      { return register(i) + "#" }
func knocker(i int) string      { return register(i) + "!" }
func watched(i int) string      { return register(i) + "~" }
func receipt(i, n int) string   { return fmt.Sprintf("%s/%d", register(i), n) }
func isReceipt(key string) bool { return strings.Contains(key, "/") }

// expand pads a value, so that logs turn over and snapshots have some bulk, and
// shorten undoes that, so that the history stays small. A damaged value stays
// as it is, and matches no write.
func expand(short string) string {
	return short + strings.Repeat(".", int(crc32.ChecksumIEEE([]byte(short))%2000))
}

func shorten(value string) string {
	if short := strings.TrimRight(value, "."); value != short && expand(short) == value {
		return strings.Clone(short)
	}
	return value
}

// A load is all the clients of a run. It does not slow down when ranges do.
type load struct {
	world  *world
	record *lincheck.File
	native []nativeFrontend
	redis  [slots]redisFrontend
	tasks  sync.WaitGroup
	cancel context.CancelFunc

	registers [registers]struct {
		inFlight atomic.Int32
		lastSeen atomic.Pointer[string]
	}
	transactions *txncheck.Workload
	upgrading    bool        // The cluster begins without them.
	upgraded     atomic.Bool // Every node has heard that its upgrade is finished.
	mail         mail
	queues       queues
	orderedReads atomic.Int64 // Pipelines of which two reads or more have been judged.

	probes  []*probe
	knocks  []*probe     // Their attempts overlap, and are added under mu.
	healthy []period     // When status said so.
	final   *lincheck.Op // A scan of everything, after all else.

	mu       sync.Mutex
	served   []served
	refusals []refusal
}

func startLoad(ctx context.Context, w *world, record *lincheck.File, rng *rand.Rand, upgrading bool) (*load, error) {
	l := &load{world: w, upgrading: upgrading, record: record, transactions: txncheck.NewWorkload(transactionPrefixes)}
	for range goClients {
		c, err := client.Dial(ctx, w.cluster.Addrs())
		if err != nil {
			l.closeFrontends()
			return nil, err
		}
		l.native = append(l.native, nativeFrontend{c})
	}
	// Requests under way when the load stops are left to finish, under ctx.
	running, cancel := context.WithCancel(ctx)
	l.cancel = cancel
	for i := range slot(slots) {
		l.redis[i] = newRedisFrontend(w.nodes[i].RESP)
		l.tasks.Go(func() { l.readDirectly(running, i) })
	}
	for i := range registers / probeSpacing {
		at, through := l.frontendOf(i)
		p := &probe{key: counter(i * probeSpacing), frontend: at}
		l.probes, l.knocks = append(l.probes, p), append(l.knocks, &probe{key: knocker(i * probeSpacing), frontend: at})
		l.tasks.Go(func() {
			for clock.Sleep(running, probeInterval/2+rand.N(probeInterval)) {
				l.ask(ctx, p, through)
			}
		})
	}
	for i := range registers {
		p := &probe{key: watched(i), frontend: noSlot}
		l.probes = append(l.probes, p)
		l.tasks.Go(func() { l.watch(ctx, running, p, l.native[i%goClients]) })
	}
	for i, prefix := range transactionPrefixes {
		p := &probe{key: prefix + "~", frontend: noSlot}
		l.probes = append(l.probes, p)
		l.tasks.Go(func() { l.watch(ctx, running, p, l.native[i%goClients]) })
	}
	for i := range transactors + slots {
		l.tasks.Go(func() { l.keepTransacting(ctx, running, i) })
	}
	for i := range pipelinedKeys {
		l.tasks.Go(func() { l.keepPiping(ctx, running, i) })
	}
	for i := 0; i < orderedSeries && !upgrading; i++ { // Nodes of 0.5.0 order only the commands on one key.
		l.tasks.Go(func() { l.keepInOrder(ctx, running, i) })
	}
	for i := range expiringClients {
		l.tasks.Go(func() { l.keepExpiring(ctx, running, i) })
	}
	l.startMessages(ctx, running)
	l.startQueues(ctx, running)
	l.tasks.Go(func() { l.watchStatus(running) })
	l.tasks.Go(func() {
		for n := 0; clock.Sleep(running, burstInterval); n++ {
			l.burst(ctx, rng, n)
		}
	})
	l.tasks.Go(func() {
		for n := 0; clock.Sleep(running, knockInterval); n++ {
			l.tasks.Go(func() { l.knock(ctx, n) })
		}
	})
	return l, nil
}

// frontendOf deals the frontends out to the probes.
func (l *load) frontendOf(i int) (slot, frontend) {
	if i%2 == 0 {
		return noSlot, l.native[i%goClients]
	}
	return slot(i % slots), l.redis[i%slots]
}

func (l *load) stop() {
	l.cancel()
	l.tasks.Wait()
}

func (l *load) close() {
	l.stop()
	l.mail.stop()
	l.mail.listeners.Wait()
	l.closeFrontends()
}

func (l *load) closeFrontends() {
	for _, d := range l.native {
		d.Close()
	}
	for _, d := range l.redis {
		if d.Client != nil {
			d.Close()
		}
	}
}

// send makes one request and records it.
func (l *load) send(ctx context.Context, d frontend, op *lincheck.Op) error {
	op.Call = l.world.now()
	err := d.do(ctx, op)
	op.Return, op.Outcome = l.world.now(), lincheck.Answered
	if err != nil {
		var documented bool
		op.Outcome, documented = d.outcome(err)
		if !documented {
			l.world.violate(Refuses, op.Call, "%q: %v failed with an error that is not retryable: %v", op.Key, op, err)
		}
	}
	l.record.Add(*op)
	return err
}

// ask has a probe write or, after a write that was answered, read. A read that
// a lease allows thus never hides that writes are not getting through.
func (l *load) ask(ctx context.Context, p *probe, d frontend) {
	for _, kind := range []wire.Op{wire.Increment, wire.Get} {
		op := lincheck.Op{Kind: kind, Key: p.key, Delta: 1}
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		err := l.send(ctx, d, &op)
		cancel()
		p.attempts = append(p.attempts, attempt{op.Call, op.Return, op.Outcome, err})
		if err != nil {
			return
		}
	}
}

// watch is a slow probe, of which there is one beside each register. A small range
// may have no other, or only one whose Redis frontend belongs to a node that has left.
func (l *load) watch(ctx, running context.Context, p *probe, d frontend) {
	for rest := watchInterval; clock.Sleep(running, rest/2+rand.N(rest)); {
		l.ask(ctx, p, d)
		rest = watchInterval
		if p.attempts[len(p.attempts)-1].err != nil {
			rest = probeInterval // Time spent not asking would count as silence.
		}
	}
}

// knock makes a write that waits for no other. When a range loses its majority,
// its probes are mostly left waiting on requests from before, which prove nothing.
func (l *load) knock(ctx context.Context, n int) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	i := n % len(l.knocks)
	p, op := l.knocks[i], lincheck.Op{Kind: wire.Put, Key: l.knocks[i].key, Value: fmt.Sprint("n", n)}
	_, through := l.frontendOf(i)
	err := l.send(ctx, through, &op)
	l.mu.Lock()
	defer l.mu.Unlock()
	p.attempts = append(p.attempts, attempt{op.Call, op.Return, op.Outcome, err})
}

var mix = []wire.Op{
	wire.Get, wire.Get, wire.Get, wire.Get, wire.Scan, wire.Put, wire.Put,
	wire.CompareAndSet, wire.CompareAndSet, wire.PutIfAbsent, wire.PutIfPresent, wire.DeleteIfPresent,
}

func (l *load) burst(ctx context.Context, rng *rand.Rand, n int) {
	i := rng.IntN(registers)
	r := &l.registers[i]
	for j := range 1 + rng.IntN(maxPerKey) {
		op := lincheck.Op{Client: j, Kind: mix[rng.IntN(len(mix))], Key: register(i), Value: fmt.Sprintf("v%d-%d", n, j), Expected: "none"}
		if seen := r.lastSeen.Load(); seen != nil {
			op.Expected = *seen
		}
		if op.Kind == wire.Scan {
			op.End, op.Limit = register(i+3), 5
		} else if j == 0 && n%4 == 0 {
			op.Kind, op.Key = wire.Put, receipt(i, n)
		}
		through := frontend(l.native[rng.IntN(goClients)])
		if at := rng.IntN(2 * slots); at < slots && l.world.scene().nodes[at].running {
			through = l.redis[at]
		}
		if r.inFlight.Load() >= maxPerKey {
			continue
		}
		r.inFlight.Add(1)
		l.tasks.Go(func() {
			defer r.inFlight.Add(-1)
			ctx, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			if l.send(ctx, through, &op) == nil && op.Got != "" {
				r.lastSeen.Store(&op.Got)
			}
		})
	}
}

// readEverything ends the history with a read of every key, by a new client.
func (l *load) readEverything(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, healTime)
	defer cancel()
	began, op := l.world.now(), &lincheck.Op{Kind: wire.Scan}
	c, err := client.Dial(ctx, l.world.cluster.Addrs())
	if err == nil {
		defer c.Close()
		err = l.send(ctx, nativeFrontend{c}, op)
	}
	if err != nil {
		l.world.violate(Durable, began, "not checked: the data cannot be read back: %v", err)
		return
	}
	l.final = op
}
