package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/kv/instant"
	"github.com/drover-kv/drover/internal/kv/statemachine/intent"
	"github.com/drover-kv/drover/internal/kv/store"
	"github.com/drover-kv/drover/internal/testing/txncheck"
)

// A backup stands in for the command, as it takes one instant.
type backup struct {
	c       *cluster
	roll    *instant.Roll
	holds   map[ranges.NodeID]*store.Hold
	counted []ranges.NodeID
	reports []instant.Report
}

func (c *cluster) newBackup() *backup {
	return &backup{c: c, roll: instant.NewRoll(len(c.nodes)), holds: map[ranges.NodeID]*store.Hold{}}
}

func (b *backup) hold(p *process, delay, limit time.Duration) {
	p.post(delay, func() {
		b.holds[p.id] = store.NewHold(p.store, limit)
		if b.roll.Answer() {
			b.counted = append(b.counted, p.id)
		}
	})
}

func (b *backup) release(p *process, delay time.Duration) {
	b.roll.Close()
	p.post(delay, func() {
		if hold := b.holds[p.id]; hold != nil {
			if report, lasted := hold.Release(); lasted && slices.Contains(b.counted, p.id) {
				var sent instant.Report
				sent.Read(codec.NewReader(report.Append(nil)))
				b.reports = append(b.reports, sent)
			}
		}
	})
}

// contents returns all the keys of the instant.
func (b *backup) contents() (map[string][]byte, error) {
	pieces, err := instant.Choose(b.reports)
	values := map[string][]byte{}
	for _, piece := range pieces {
		committed := func(t intent.Ticket) bool { return slices.Contains(piece.Committed, t) }
		must(b.holds[piece.Node].Scan(piece.Desc.ID, piece.Desc.Span, committed, func(key, value []byte, _ time.Duration) bool {
			values[string(key)] = bytes.Clone(value)
			return true
		}))
		b.c.counts["instant-has-committed-intent"] += len(piece.Committed)
	}
	return values, err
}

// keepBackingUp takes one instant after another during storms, and takes each for a transaction that read all keys just then.
func (t *transactor) keepBackingUp() {
	c := t.c
	c.every(400*ms, func() {
		if !c.noisy {
			return
		}
		b, way := c.newBackup(), c.between(c.profile.latency, 50*ms)
		var asked []*process
		for _, n := range c.nodes {
			if n.process != nil && c.chance(0.95) {
				asked = append(asked, n.process)
				b.hold(n.process, c.around(way), 3*way)
			}
		}
		c.after(way*7/5, func() {
			at := c.now
			for _, p := range asked {
				b.release(p, c.around(oneOf(c.dice, way/10, way, way, 2*way)))
			}
			c.after(3*way, func() { t.addBackup(b, at) })
		})
	})
}

func (t *transactor) addBackup(b *backup, at time.Duration) {
	values, err := b.contents()
	if err != nil {
		t.c.count("instant-failed")
		return
	}
	t.c.count("instant-taken")
	read := txncheck.Record{Call: at - 1, Return: at + 1, Fate: txncheck.Applied}
	for _, key := range t.Keys() {
		read.Steps, read.Outcomes = append(read.Steps, wire.Step{Op: wire.Get, Key: key}), append(read.Outcomes, wire.Outcome{Value: values[string(key)]})
	}
	t.Add(read)
}
