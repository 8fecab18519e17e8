package worker

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
)

const (
	// PermitTime is how long a node may go on writing after it has seen that a restore is under way.
	//
	// A node may be paused or cut off in the middle of a part, while another loads that part, the restore
	// ends and clients begin to write. If the first node then went on, it would overwrite their writes. So
	// none of its writes can enter a log after its permit has run out, and a restore waits for this long
	// between marking itself complete and telling the operator.
	PermitTime = 3 * time.Second

	// A batch is the writes that a loader has in flight. It fills a few log entries.
	batchKeys  = 512
	batchBytes = 1 << 20

	// A loader gives up its part when no write has succeeded for loadStall, which outlasts an election.
	loadStall  = 15 * time.Second
	retryPause = 100 * time.Millisecond
)

// A loader writes records to the cluster, as ordinary puts. Every attempt at a key writes the same value,
// so a put whose outcome is unknown is simply sent again.
type loader struct {
	db     *router.Router
	run    uint64
	only   *Selection
	fenced bool
	part   string
	permit clock.Time // Until when writes may enter a log. See PermitTime.
	gated  bool       // The permit is for a restore that has closed the ranges.

	age     time.Duration // The part's, when the loader was asked.
	asked   clock.Time    // On the agreed clock.
	agreed  func(own clock.Time) clock.Time
	margin  time.Duration // The most that that has gained since.
	expired int64         // Keys left out.

	present Bits // See PartRequest.
	records int  // So far.

	written, kept int64 // Of a Selection.
	unsure        bool  // See PartResult.

	batch []*put
	bytes int
}

func newLoader(req PartRequest, agreed func(own clock.Time) clock.Time) *loader {
	return &loader{run: req.Run, only: req.Selection, fenced: req.Fenced, part: req.Part.Name, present: req.Present, age: req.Age, asked: agreed(req.AgedAt()), agreed: agreed}
}

// A put is one write of a batch. It implements router.Receiver.
type put struct {
	req    wire.Request
	ttl    time.Duration // As in archive.Record.
	ticket []byte        // A key that must exist, and is deleted along with the put.
	hidden bool          // It counts neither as written nor as kept.

	stored bool
	err    error
	done   *sync.WaitGroup
}

func (p *put) request() *wire.Request {
	if p.ticket == nil {
		return &p.req
	}
	trade := wire.Transaction{
		Conditions: []wire.Condition{{Test: wire.Present, Key: p.ticket}},
		Steps:      []wire.Step{wire.StepOf(&p.req), {Op: wire.Delete, Key: p.ticket}},
	}
	return new(trade.Request())
}

func (p *put) Receive(resp wire.Response, err error) {
	_, p.err = settled(resp, err)
	p.stored = resp.Code == wire.OK && (p.ticket == nil || wire.FindOutcome(resp.Value, 0).Code == wire.OK)
	p.done.Done()
}

func (l *loader) add(ctx context.Context, r archive.Record) error {
	p, isPresent := l.only.putOf(r, l.fenced), l.present.Has(l.records)
	l.records++
	if p != nil && isPresent && !p.hidden {
		l.kept++
	}
	if p == nil || isPresent {
		return nil
	}
	l.batch = append(l.batch, p)
	l.bytes += len(r.Key) + len(r.Value)
	if len(l.batch) < batchKeys && l.bytes < batchBytes {
		return nil
	}
	return l.flush(ctx)
}

// flush returns when the whole batch is written.
func (l *loader) flush(ctx context.Context) error {
	for advanced := time.Now(); len(l.batch) > 0; {
		before := len(l.batch)
		err := l.renewPermit(ctx)
		if err == nil {
			err = l.send()
		}
		if len(l.batch) < before {
			advanced = time.Now()
		}
		temporary := errors.Is(err, router.ErrNotApplied) || errors.Is(err, router.ErrUnknown)
		if err != nil && (!temporary || time.Since(advanced) > loadStall || !clock.Sleep(ctx, retryPause)) {
			return err
		}
	}
	l.bytes = 0
	return ctx.Err()
}

// renewPermit makes sure that most of a permit is left.
func (l *loader) renewPermit(ctx context.Context) error {
	asked := clock.Now()
	if l.permit.Sub(asked) > PermitTime*2/3 {
		return nil
	}
	restore, _, err := readRestore(ctx, l.db, l.only.recordKey())
	if err != nil {
		return err
	}
	if restore.Backup == "" || restore.Run != l.run || restore.Complete {
		return restore.whyChanged()
	}
	l.permit, l.gated = asked.Add(PermitTime), restore.Gate != 0
	return nil
}

// ageBatch gives each write the time that its key has left now, and drops those that have none.
func (l *loader) ageBatch() {
	passed := l.agreed(clock.Now()).Sub(l.asked)
	used, before := l.age+clock.Passed(passed)-min(clock.MostGained(passed), l.margin), len(l.batch)
	l.batch = slices.DeleteFunc(l.batch, func(p *put) bool { return p.ttl != 0 && p.ttl <= used })
	l.expired += int64(before - len(l.batch))
	for _, p := range l.batch {
		if p.ttl != 0 {
			p.req.Options.TTL = min(p.ttl-used, wire.MaxTTL)
		}
	}
}

// A bundle is writes that are sent as one transaction. It implements router.Receiver.
type bundle []*put

func (b bundle) Receive(resp wire.Response, err error) {
	outcomes := make([]wire.Outcome, len(b))
	resp, err = settled(resp, err)
	applied := err == nil && resp.Code == wire.OK
	if applied {
		outcomes, err = wire.ReadOutcomes(resp.Value, len(b)+1)
	}
	for i, p := range b {
		p.err, p.stored = err, applied && outcomes[i].Code == wire.OK
		p.done.Done()
	}
}

// sendOnce sends keys that clients can see and delete, so that no later try writes them again. They commit with the batch's
// receipt, unless that exists. Every try of a run cuts its part into the same batches.
func (l *loader) sendOnce(b bundle) {
	name := fnv.New64a()
	fmt.Fprint(name, l.part, "/", l.records)
	receipt := l.only.receipt(name.Sum64())
	t := wire.Transaction{Conditions: []wire.Condition{{Test: wire.Absent, Key: receipt}}}
	for _, p := range b {
		t.Steps = append(t.Steps, wire.StepOf(&p.req))
	}
	t.Steps = append(t.Steps, wire.Step{Op: wire.Put, Key: receipt})
	req := t.Request()
	req.Options.Flags |= wire.Raw
	l.db.SubmitUntil(&req, l.permit, b)
}

// send tries each write of the batch until the permit runs out, and leaves in it those that failed.
func (l *loader) send() (err error) {
	l.ageBatch()
	var done sync.WaitGroup
	var exposed bundle
	done.Add(len(l.batch))
	for _, p := range l.batch {
		p.done = &done
		if !p.hidden && p.ticket == nil && !l.fenced {
			exposed = append(exposed, p)
			continue
		}
		if l.gated {
			p.req.Options.Flags |= wire.ForRestore
		}
		req := *p.request()
		req.Options.Flags |= wire.Raw
		l.db.SubmitUntil(&req, l.permit, p)
	}
	if len(exposed) > 0 {
		l.sendOnce(exposed)
	}
	done.Wait()
	failed := l.batch[:0]
	for _, p := range l.batch {
		switch {
		case p.err != nil:
			failed, err = append(failed, p), p.err
			l.unsure = l.unsure || !errors.Is(err, router.ErrNotApplied)
		case p.hidden:
		case p.stored:
			l.written++
		default:
			l.kept++
		}
	}
	l.batch = failed
	return err
}
