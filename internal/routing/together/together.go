// Package together has the calls on many keys that take more than one request.
//
// A Read gets its keys as of one instant, and usually without the log. It reads every key, and once all have answered, asks each for its version again. If none has changed, all
// held their values at the moment between the two passes. Keys that keep changing are read by a transaction, which locks them.
// Nothing here does I/O or reads a clock, so the Go client, the Redis port and the simulator drive the same code.
package together

import (
	"cmp"
	"sync"

	"github.com/drover-kv/drover/internal/base/wire"
)

const (
	// tries is how often the two passes are made before the keys are locked.
	tries = 2

	// A pass keeps about windowBytes of answers in flight, and at most maxWindow requests.
	windowBytes, maxWindow = 4 << 20, 512
)

// A Read is one such read. Its caller sets the exported fields, and then calls Begin.
type Read struct {
	Steps []wire.Step // Gets, with no option but wire.KeysOnly. There must be one at least.

	// Start makes a request, and calls done once, on any goroutine. The error is nil exactly if the response is final.
	Start func(req wire.Request, done func(wire.Response, error))

	// Done is called once, with an outcome for each step if the response is OK. Otherwise that or the error is why there are none.
	Done func([]wire.Outcome, wire.Response, error)

	// MakeRoom, if it is set, is told how long the values of a pass are so far, and the latest. An error ends the read.
	MakeRoom func(total, latest int) error

	// ValueBytes is how long the values are expected to be, until some have been read.
	ValueBytes int

	// Prefix has the read lock nothing, and try only once. Done then gets the outcomes of the steps before the first that
	// has changed, or else of the first step alone. It is for steps that need only be in order, of which the rest can be read later.
	Prefix bool

	mu       sync.Mutex
	outcomes []wire.Outcome // With the versions as their numbers, until the end.
	pass     int            // The even ones read, and the odd ones check.
	next     int
	open     int
	bytes    int
	changed  bool
	steady   int // The steps before the first that has changed. They were all checked before it.
	sending  bool
	failure  *wire.Response
	err      error
}

// Begin starts the read.
func (r *Read) Begin() {
	r.mu.Lock()
	r.outcomes, r.steady = make([]wire.Outcome, len(r.Steps)), len(r.Steps)
	r.advance()
}

func (r *Read) checks() bool { return r.pass%2 == 1 }

func (r *Read) maySend() bool {
	window := maxWindow
	if !r.checks() {
		window = min(window, max(windowBytes/max(r.ValueBytes, 1), 1))
	}
	return r.next < len(r.Steps) && r.open < window && r.failure == nil && !r.changed
}

// advance is entered with the lock held, and releases it.
func (r *Read) advance() {
	for !r.sending {
		switch {
		case r.maySend():
			r.send()
		case r.open > 0:
			r.mu.Unlock()
			return
		case r.failure != nil:
			r.mu.Unlock()
			r.Done(nil, *r.failure, r.err)
			return
		case r.checks() && (r.Prefix || !r.changed), len(r.Steps) == 1:
			r.mu.Unlock()
			if r.Prefix {
				r.outcomes = r.outcomes[:max(r.steady, 1)]
			}
			for i := range r.outcomes {
				r.outcomes[i].Number = 0
			}
			r.Done(r.outcomes, wire.Response{}, nil)
			return
		case r.pass == 2*tries-1:
			r.mu.Unlock()
			r.lock()
			return
		default:
			r.pass, r.next, r.bytes, r.changed = r.pass+1, 0, 0, false
		}
	}
	r.mu.Unlock()
}

// send releases the lock meanwhile, since the answer may come at once.
func (r *Read) send() {
	i := r.next
	req := wire.Request{Op: wire.Get, Key: r.Steps[i].Key, Options: wire.Options{Flags: r.Steps[i].Options.Flags | wire.ReturnVersion}}
	if r.checks() {
		req.Options.Flags |= wire.KeysOnly
	}
	r.next, r.open, r.sending = i+1, r.open+1, true
	r.mu.Unlock()
	r.Start(req, func(resp wire.Response, err error) { r.hear(i, resp, err) })
	r.mu.Lock()
	r.sending = false
}

func (r *Read) hear(i int, resp wire.Response, err error) {
	r.mu.Lock()
	r.open--
	r.bytes += len(resp.Value)
	switch first := &r.outcomes[i]; {
	case r.failure != nil:
	case err != nil || resp.Code != wire.OK && resp.Code != wire.No:
		r.failure, r.err = new(resp), err
	case r.bytes > wire.MaxOutcomeBytes:
		r.failure = new(wire.ReadsTooMuch())
	case r.checks():
		if resp.Number == 0 || resp.Number != first.Number || resp.Code != first.Code {
			r.changed, r.steady = true, min(r.steady, i)
		}
	default:
		*first = wire.Outcome{Code: resp.Code, Number: resp.Number, Value: resp.Value}
		r.ValueBytes = max(len(resp.Value), r.ValueBytes-r.ValueBytes/16)
		if err := r.makeRoom(r.bytes, len(resp.Value)); err != nil {
			r.failure, r.err = new(wire.Response), err
		}
	}
	r.advance()
}

func (r *Read) lock() {
	r.outcomes = nil
	steps, places := Distinct(r.Steps)
	r.Start((&wire.Transaction{Steps: steps}).Request(), func(resp wire.Response, err error) {
		if err != nil || resp.Code != wire.OK {
			r.Done(nil, resp, err)
			return
		}
		read, err := wire.ReadOutcomes(resp.Value, len(steps))
		outcomes, total := make([]wire.Outcome, len(places)), 0
		for i := 0; i < len(places) && err == nil; i++ {
			outcomes[i] = read[places[i]]
			total += len(outcomes[i].Value)
		}
		if total > wire.MaxOutcomeBytes {
			r.Done(nil, wire.ReadsTooMuch(), nil)
			return
		}
		r.Done(outcomes, wire.Response{}, cmp.Or(err, r.makeRoom(total, 0)))
	})
}

// Distinct returns the steps of a Read without repetitions, which is all that it may have to lock, and each step's place among those.
func Distinct(steps []wire.Step) (distinct []wire.Step, places []int) {
	type get struct {
		key      string
		keysOnly bool
	}
	known := make(map[get]int, len(steps))
	for _, step := range steps {
		g := get{string(step.Key), step.Options.Has(wire.KeysOnly)}
		if _, found := known[g]; !found {
			known[g], distinct = len(distinct), append(distinct, step)
		}
		places = append(places, known[g])
	}
	return distinct, places
}

func (r *Read) makeRoom(total, latest int) error {
	if r.MakeRoom == nil {
		return nil
	}
	return r.MakeRoom(total, latest)
}
