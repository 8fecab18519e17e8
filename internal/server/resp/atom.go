package resp

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/routing/together"
)

// An atom is the state of a command that takes several keys at one instant: MSET, MGET and the like, EXEC, WATCH, or a program.
type atom struct {
	keys    [][]byte
	members []*command // The commands whose outcomes it brings, in order. Their parts are never sent.
	isExec  bool       // Its reply is an array of theirs.
	call    queued     // Of a program that has yet to be made into a request.
	from    sender     // If that is a plain read of a collection.
	watches []*watch   // Those that a WATCH begins.

	packed  []*command // The commands that it carries out together. See pack.
	gaveWay bool       // Its router has ended it for others' sake.

	publishes  bool // It is a PUBLISH, whose key no client may name.
	mayPublish bool // It is a program with that, or with a script.
	hidesNil   bool // Nil is no reply: it is a pack, or a run of a command that blocks.
	woken      bool // It is such a run, and not the first.

	behindWrite bool // It is a command that blocks, and its batch has written.
}

// newAtom returns the command that takes the steps of all members together, if the conditions hold.
func newAtom(conditions []wire.Condition, members ...*command) *command {
	t := wire.Transaction{Conditions: conditions, Steps: stepsOf(members), Lenient: true}
	commits := t.Changes() || len(conditions) > 0 || slices.ContainsFunc(t.Steps, func(s wire.Step) bool { return s.Options.Has(wire.ReturnTTL) })
	if commits && slices.ContainsFunc(members, (*command).needsOnlyASlice) {
		for _, m := range members {
			m.sliced = m.needsOnlyASlice()
		}
		t.Steps = stepsOf(members)
	}
	err := t.Check()
	if err != nil && !commits {
		t.Steps, _ = together.Distinct(t.Steps)
		err = t.Check()
	}
	if err != nil {
		return refusing("ERR " + err.Error())
	}
	c := &command{op: wire.Get, shape: ofMembers, atom: &atom{keys: slices.Collect(t.Keys()), members: members}}
	if t.Changes() {
		c.op = wire.Commit
	}
	if commits {
		c.sendAs(t.Request())
	}
	for _, m := range members { // The request has a copy of their values.
		for i := range m.parts {
			m.parts[i].Value, m.parts[i].Expected = nil, nil
		}
	}
	if commits && len(c.only[0].Value) > wire.MaxValueBytes {
		c.shareKeys()
	}
	return c
}

// shareKeys has an atom use the keys within its request, so that it does not hold them twice.
func (c *command) shareKeys() {
	t := wire.ReadTransaction(codec.NewReader(c.only[0].Value))
	c.atom.keys = slices.Collect(t.Keys())
	keys := c.atom.keys
	for _, m := range c.atom.members {
		for i := range m.parts {
			m.parts[i].Key, keys = keys[0], keys[1:]
		}
	}
}

// sendAs gives an atom its part.
func (c *command) sendAs(req wire.Request) {
	c.parts = c.only[:]
	p := &c.parts[0]
	p.of, p.To, p.Op, p.Key, p.Value, p.Options.Flags = c, p, req.Op, req.Key, req.Value, wire.PastGate
}

func (c *command) needsOnlyASlice() bool {
	return c.shape == valueSlice || c.shape == valueLength || c.shape == typeName
}

func stepsOf(members []*command) (steps []wire.Step) {
	for _, m := range members {
		steps = append(steps, m.steps()...)
	}
	return steps
}

// steps returns what c's parts would do, for a transaction.
func (c *command) steps() []wire.Step {
	if c.sliced {
		step := wire.Step{Op: wire.Get, Key: c.parts[0].Key, Options: wire.Options{Flags: wire.KeysOnly}}
		if c.shape != typeName {
			step = cmp.Or(c.slice, &wire.EmptySlice).Get(step.Key)
		}
		step.Options.Flags |= c.ifString
		return []wire.Step{step}
	}
	steps := make([]wire.Step, len(c.parts))
	for i := range steps {
		p := &c.parts[i]
		steps[i] = wire.Step{Op: p.Op, Key: p.Key, Value: p.Value, Expected: p.Expected, Delta: p.Delta, Options: p.Options}
		if p.Op == wire.Get && (c.shape == okCount || c.shape == typeName && c.ifString == 0) {
			steps[i].Options.Flags = wire.KeysOnly
		}
	}
	return steps
}

// takeOutcomes is the inverse of steps, and returns the outcomes that are left. It keeps their values.
func (c *command) takeOutcomes(outcomes []wire.Outcome) []wire.Outcome {
	for i, o := range outcomes[:len(c.parts)] {
		if r := (wire.Response{Code: o.Code, Number: o.Number, Value: o.Value}); c.take(&c.parts[i], &r, nil) {
			c.parts[i].read = r.Value
		}
	}
	return outcomes[len(c.parts):]
}

// deal gives the members of an atom that has succeeded their outcomes.
func (c *command) deal(outcomes []wire.Outcome) {
	for _, m := range c.atom.members {
		outcomes = m.takeOutcomes(outcomes)
	}
}

// dealPrefix is deal for a pack of plain reads, of which only the first may have been made. places has each step's among the outcomes.
func (p *pipeline) dealPrefix(c *command, distinct []wire.Outcome, places []int) {
	outcomes, bytes := make([]wire.Outcome, 0, len(places)), 0
	for _, place := range places {
		if place >= len(distinct) {
			break
		}
		outcomes, bytes = append(outcomes, distinct[place]), bytes+len(distinct[place].Value)
	}
	if !p.makeRoom(c, max(bytes-c.replySize, 0)) { // A value that was read once can be in many replies.
		return
	}
	for i, m := range c.atom.packed {
		if len(m.parts) > len(outcomes) {
			c.atom.packed = c.atom.packed[:i]
			break
		}
		outcomes = m.takeOutcomes(outcomes)
	}
}

// receiveAtom takes the answer to an atom's part.
func (p *pipeline) receiveAtom(c *command, r *wire.Response, err error) {
	c.atom.gaveWay = errors.Is(err, router.ErrGaveWay)
	switch {
	case !c.note(r, err) || !p.makeRoom(c, min(len(r.Value), maxReplyBytes)):
	case c.shape == ofProgram:
		c.setReply(p.takePost(c, r.Value))
		p.values.See(len(c.text) / max(len(c.atom.packed), 1))
		if c.op.Writes() && len(c.text) > 0 {
			p.server.wrote(c.atom.keys)
		}
	default:
		steps := 0
		for _, m := range c.atom.members {
			steps += len(m.parts)
		}
		if outcomes, err := wire.ReadOutcomes(bytes.Clone(r.Value), steps); err != nil {
			c.fail("ERR", err.Error())
		} else {
			c.deal(outcomes)
			p.seeValues(c.atom.members)
		}
	}
}

// seeValues notes the longest value that some commands have read, if any reads one.
func (p *pipeline) seeValues(members []*command) {
	longest := -1
	for _, m := range members {
		if m.shape == oneValue || m.shape == manyValues || m.shape == valueSlice {
			longest = max(longest, m.valueBytes()/len(m.parts))
		}
	}
	if longest >= 0 {
		p.values.See(longest)
	}
}

// startReading starts an atom that has no part. It must be called without the lock.
func (p *pipeline) startReading(c *command) {
	if c.atom.watches != nil {
		go p.beginWatches(c)
		return
	} else if c.shape == ofProgram {
		go p.readCollection(c)
		return
	}
	read := &together.Read{Steps: stepsOf(c.atom.members), ValueBytes: p.values.Most(firstForecastBytes)}
	var places []int
	if c.isPack() {
		read.Prefix = true
		read.Steps, places = together.Distinct(read.Steps)
	}
	read.Start = func(req wire.Request, done func(wire.Response, error)) {
		req.Options.Flags |= wire.PastGate
		p.server.Backend.StartFor(p.party(), req, c.timeLeft(), done)
	}
	read.MakeRoom = func(total, latest int) error {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.values.See(latest)
		if !p.makeRoom(c, max(total-c.replySize, 0)) {
			return errUnwanted
		}
		return nil
	}
	read.Done = func(outcomes []wire.Outcome, r wire.Response, err error) {
		p.mu.Lock()
		if ok := c.note(&r, err); ok && c.isPack() {
			p.dealPrefix(c, outcomes, places)
		} else if ok {
			c.deal(outcomes)
		}
		p.requestEnded(c)
	}
	read.Begin()
}

func (p *pipeline) beginWatches(c *command) {
	const atOnce = 64
	for some := range slices.Chunk(c.atom.watches, atOnce) {
		var open sync.WaitGroup
		for _, w := range some {
			open.Add(1)
			req := wire.Request{Op: wire.Get, Key: w.key, Options: wire.Options{Flags: wire.Watch | wire.KeysOnly | wire.PastGate}}
			p.server.Backend.StartFor(p.party(), req, c.timeLeft(), func(r wire.Response, err error) {
				defer open.Done()
				p.mu.Lock()
				defer p.mu.Unlock()
				w.number, w.present = r.Number, c.note(&r, err)
			})
		}
		open.Wait()
	}
	p.mu.Lock()
	p.requestEnded(c)
}
