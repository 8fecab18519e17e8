package program

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
)

// This file sees that a program which loses a race gets to commit. Its run has found out which keys it uses. The next one
// claims those, and reads them side by side. A queue claims for all the jobs that are in it, and so goes on committing them together.
//
// A turn keeps its number until its first job has ended, and so becomes the lowest. That job can then lose only on a key that
// it has not used before. txn/claim.go has the leader's part, and journal/decisions/turns-for-programs.md the reasons.

const (
	// After maxTurn a turn serves no more jobs, but its first always has as long as it needs.
	// A batch takes in no more after as long, since nobody looks at its losses before it ends.
	maxTurn = 50 * time.Millisecond
)

// A footprint is the keys of a run that has lost. It is paid for until the next has ended.
type footprint struct {
	uses  []intent.Use
	reads [][]byte
	bytes int64
}

// noteLoss keeps the footprint of j's latest run, if the node has room. Otherwise j claims only the keys that it declares.
func (r *Runner) noteLoss(j *job) {
	t := j.sent
	t.Conditions = t.Conditions[len(j.Conditions):] // A watch is meant to fail.
	f := footprint{uses: intent.UsesOf(&t)}
	keep := func(key []byte) []byte {
		f.bytes += int64(len(key)) + keyBytes/4
		return bytes.Clone(key)
	}
	for i := range f.uses {
		f.uses[i].Key = keep(f.uses[i].Key)
	}
	for _, c := range t.Conditions {
		f.reads = append(f.reads, keep(c.Key))
	}
	j.footprint, j.unclaimed = f, true
	if r.bytes.Add(f.bytes) > r.maxBytes && f.bytes > freeBytes {
		r.dropFootprint(j)
	}
}

func (r *Runner) dropFootprint(j *job) {
	if j.footprint.bytes != 0 {
		r.bytes.Add(-j.footprint.bytes)
		j.footprint = footprint{}
	}
}

// A turn is a queue's claims.
type turn struct {
	number wire.Turn // It is kept afterwards, since a Commit may overtake the end of the claims.

	first *job                    // Nil unless the turn is under way.
	left  int                     // How many jobs it is still for.
	until clock.Time              // See maxTurn.
	ends  map[string]wire.Request // By the end of each range that has been asked.

	stopRenewing func() // It returns once no Claim is under way.
}

// claim begins a turn for jobs, or adds to it. It returns once that has their keys, or it is of no use to wait.
func (r *Runner) claim(t *turn, jobs []*job) {
	if t.first == nil {
		*t = turn{number: r.numbers.Next(rand.Uint64()), first: jobs[0], left: min(len(jobs), maxBatch), ends: map[string]wire.Request{}}
	} else {
		t.stopRenewing()
	}
	m := intent.Claim{Turn: t.number}
	for _, j := range jobs[:min(len(jobs), max(t.left, 1))] {
		for _, key := range j.Keys { // Its next run may need others of these than its last.
			m.Keys = append(m.Keys, intent.Use{Key: key, Changes: j.footprint.bytes == 0 && j.unclaimed})
		}
		m.Keys, j.unclaimed = append(m.Keys, j.footprint.uses...), false
	}
	rangeEnd := func(key []byte) string { return r.node.SpanOf(key).End }
	claims, ends := m.Requests(rangeEnd)
	for _, end := range ends {
		t.ends[rangeEnd(end.Key)] = end
	}
	claims = slices.DeleteFunc(claims, func(req wire.Request) bool {
		_, isSlow := r.slowAmong(jobs[0], []wire.Request{req}) // A job that needs that range will be set aside.
		return isSlow
	})
	for waits := true; waits && clock.Now() < jobs[0].until; {
		waits = r.ask(claims)
	}
	if jobs[0] == t.first {
		t.until = clock.Now().Add(maxTurn)
	}
	t.stopRenewing = r.keepRenewing(claims, jobs[0].until)
}

// keepRenewing keeps claims from lapsing during a long run, but not beyond its time.
func (r *Runner) keepRenewing(claims []wire.Request, until clock.Time) (stop func()) {
	var mu sync.Mutex
	var timer *time.Timer
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(intent.RenewEvery, func() {
		mu.Lock()
		defer mu.Unlock()
		if clock.Now() < until {
			timer.Reset(intent.RenewEvery)
			r.ask(claims)
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		until = 0
		timer.Stop()
	}
}

// ask sends some claims, and reports whether any must wait. Those that have been granted are renewed by that.
func (r *Runner) ask(claims []wire.Request) (waits bool) {
	answers := make(chan bool, len(claims))
	for _, req := range claims {
		r.node.Start(req, maxQueuedRead, func(resp wire.Response, err error) { answers <- err == nil && r.numbers.Hear(&resp) })
	}
	for range claims {
		waits = <-answers || waits
	}
	return waits
}

// served follows each batch, which has done with so many jobs, and left these.
func (r *Runner) served(t *turn, done int, left []*job) {
	t.left -= done
	if t.first == nil || len(left) > 0 && (left[0] == t.first || t.left > 0 && clock.Now() < t.until) {
		return
	}
	t.stopRenewing()
	for _, end := range t.ends {
		r.node.Start(end, intent.ClaimFor, func(wire.Response, error) {})
	}
	*t = turn{number: t.number}
}
