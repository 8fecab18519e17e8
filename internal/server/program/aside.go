package program

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// This file keeps a job that waits for a range from holding up the others on its first key, which may not need that range.

// maxQueuedRead is how long a job may wait for a read while it keeps its place.
const maxQueuedRead = 250 * time.Millisecond

// A slowKey ends a run that would wait for longer.
type slowKey string

func (slowKey) Error() string { return "a key is slow to read" }

var errHandedBack = errors.New("a range that it needs has only just answered")

// reach reports whether all of t lies in home. If not, each of its other ranges must have answered a read, since the
// queue will wait for the Commit. A run has read nothing of those that it only writes or watches.
func (k *Keys) reach(t *wire.Transaction, home ranges.Span) (near bool, err error) {
	var unheard map[ranges.Span][]byte // A key of each such range, or nil once it is known to have answered.
	var span ranges.Span
	for key := range t.Keys() {
		if home.Contains(key) {
			continue
		} else if unheard == nil {
			unheard, span = map[ranges.Span][]byte{}, k.runner.node.SpanOf(key)
		} else if !span.Contains(key) {
			span = k.runner.node.SpanOf(key)
		}
		if _, read := k.view[string(key)]; read {
			unheard[span] = nil
		} else if _, met := unheard[span]; !met {
			unheard[span] = key
		}
	}
	var looks []wire.Request
	for _, key := range unheard {
		if key != nil {
			looks = append(looks, lookAt(key))
		}
	}
	_, err = k.read(looks...)
	return unheard == nil, err
}

func lookAt(key []byte) wire.Request {
	return wire.Request{Op: wire.Get, Key: key, Options: wire.Options{Flags: wire.KeysOnly}}
}

// setAside has j wait outside its queue until key can be read, and then hands it back. Only its sender knows whether
// its client still waits, or has sent it again as a new command.
func (r *Runner) setAside(j *job, key []byte) {
	span := r.node.SpanOf(key)
	r.countAside(span, +1)
	r.node.Start(lookAt(key), max(j.until.Sub(clock.Now()), 1), func(_ wire.Response, err error) {
		r.countAside(span, -1)
		if err == nil {
			r.expect(j, span)
		}
		j.refuse(cmp.Or(err, errHandedBack))
	})
}

// expect remembers until j's deadline which ranges have answered it, for its next attempt.
func (r *Runner) expect(j *job, answered ranges.Span) {
	id := j.req.ID
	r.mu.Lock()
	defer r.mu.Unlock()
	r.handedBack[id] = append(slices.Clip(j.answered), answered)
	time.AfterFunc(j.req.Deadline.Sub(clock.Now()), func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.handedBack, id)
	})
}

// answeredBefore returns the ranges that have answered earlier attempts at a program while those were set aside.
func (r *Runner) answeredBefore(id wire.WriteID) []ranges.Span {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.handedBack[id]
}

func (r *Runner) countAside(span ranges.Span, more int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.slow[span] += more
	if r.slow[span] == 0 {
		delete(r.slow, span)
	}
}

// slowAmong finds a key for whose range other jobs have been set aside, so that j need not find that out in its queue.
func (r *Runner) slowAmong(j *job, reqs []wire.Request) (key []byte, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for span := range r.slow {
		for i := range reqs {
			if key := reqs[i].Key; span.Contains(key) && !j.waitedFor(key) {
				return key, true
			}
		}
	}
	return nil, false
}

// waitedFor reports whether key's range has answered an attempt at j that was set aside. Then it is only slow, and j must keep its place to get anywhere.
func (j *job) waitedFor(key []byte) bool {
	return slices.ContainsFunc(j.answered, func(span ranges.Span) bool { return span.Contains(key) })
}
