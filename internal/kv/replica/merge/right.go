package merge

import (
	"strings"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/replica/view"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// right is what a leader remembers while its range is the right one of a merge. A new leader needs none of it.
type right struct {
	calling bool
	heard   *standing // The answer to the last call, until Drive acts on it.

	reading *reading // Of the frozen range.
	offered bool     // It has sent the pairs.
	callAt  clock.Time
	outcome ranges.Index // The End, or the Freeze that thaws.
}

// Begin asks the range that starts at leftStart whether it would merge with this one, and freezes this one if so.
// So a neighbour that is down or unwilling costs the range nothing.
func (m *Merger) Begin(leftStart string, today clock.Date) error {
	m.countDown()
	if m.kept() || today < m.State.Edges().Keep.Until && !m.Settings.HastyMerges {
		return ErrKept
	} else if err := m.check(0); err != nil {
		return err
	} else if m.right.calling || m.right.heard != nil {
		return errChanging
	}
	m.call(leftStart, offer{})
	return nil
}

// Asks reports whether the range waits to hear from its left neighbour. m may be nil.
func (m *Merger) Asks() bool { return m != nil && (m.right.calling || m.right.heard != nil) }

func (m *Merger) call(key string, o offer) {
	o.right, o.recovered, o.weight = m.Desc(), m.Settings.Recovered, m.weight()
	m.right.calling = true
	m.host.Call(wire.Request{Op: wire.Merge, Key: []byte(key), Value: o.encode()}, view.NoticeAfter, func(resp wire.Response) {
		m.right.calling = false
		if s, ok := decodeStanding(&resp); ok {
			m.right.heard = &s
		}
	})
}

func (m *Merger) driveRight() {
	r, freeze := &m.right, m.State.Edges().Freeze
	heard := r.heard
	r.heard = nil
	switch {
	case r.calling || m.State.Applied < r.outcome:
	case freeze.Left == 0:
		if heard != nil && heard.willing && m.left == nil && m.State.Applied == m.Last && !m.kept() && m.check(0) == nil {
			m.hold(statemachine.Freeze{LeftStart: heard.Desc.Span.Start, Left: heard.Desc.Generation}.Encode())
		}
	case r.reading == nil:
		r.reading = m.read()
	case !r.reading.done:
	case heard == nil || !m.conclude(heard, freeze):
		if m.Due(r.callAt) {
			m.offer(max(freeze.LeftStart, justBefore(m.Desc().Span.Start)), freeze)
		}
	}
}

// justBefore returns a key close below start, which is not empty. If the neighbour has split, that finds its last part, so
// the others need not answer. The very last key would take 4 KiB, and askNext leads on from any earlier one.
func justBefore(start string) string {
	key := []byte(start)
	last := len(key) - 1
	if key[last] == 0 {
		return start[:last]
	}
	key[last]--
	return string(key) + strings.Repeat("\xff", max(0, min(8, wire.MaxKeyBytes-len(key))))
}

// conclude acts on the answer to an offer, unless that leaves it undecided.
func (m *Merger) conclude(heard *standing, freeze statemachine.Freeze) (acted bool) {
	switch heard.verdictOn(m.Desc(), freeze.Left) {
	case undecided:
		return false
	case askNext:
		m.offer(heard.Desc.Span.End, freeze)
	case taken:
		m.right = right{outcome: m.host.Propose(statemachine.End{Successor: heard.Route}.Encode())}
	case declined:
		m.right = right{outcome: m.host.Propose(statemachine.Freeze{}.Encode())}
	}
	return true
}

// offer sends the pairs only once. If that brings no verdict, their size may be why, and the range has been frozen long enough.
// So each later offer is withdrawn. The neighbour's log decides that too, since the first may yet arrive.
func (m *Merger) offer(key string, freeze statemachine.Freeze) {
	withdrawn := m.right.reading.tooLarge || m.right.offered && !mutant.On("offer-repeats-its-pairs")
	o := offer{left: freeze.Left, withdrawn: withdrawn, endEra: m.State.Edges().EndEra, gate: m.State.Access.Gate}
	if !o.withdrawn {
		o.pairs = m.right.reading.pairs
	}
	m.right.offered, m.right.callAt = true, m.Now().Add(view.LostAfter)
	m.call(key, o)
}
