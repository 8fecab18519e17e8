package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/testing/lincheck"
)

const (
	// noticeWithin is how long a range may be silent before status must stop saying healthy.
	noticeWithin = 10 * time.Second

	statusInterval = 250 * time.Millisecond
)

// A period is from when a question was asked until it was answered.
type period struct{ from, to time.Duration }

// watchStatus keeps asking for the status, and records when it said healthy.
func (l *load) watchStatus(ctx context.Context) {
	for clock.Sleep(ctx, statusInterval) {
		asked := l.world.now()
		if status, err := l.world.status(ctx); err == nil && status.Settled() {
			l.healthy = append(l.healthy, period{asked, l.world.now()})
		}
	}
}

// silences returns the periods in which the probe kept asking and got no answer. The last
// attempt that failed ends one, since the range may have come back just after it.
func (p *probe) silences() (found []period) {
	for i, at := range p.attempts {
		switch {
		case at.outcome == lincheck.Answered:
		case i > 0 && p.attempts[i-1].outcome != lincheck.Answered:
			found[len(found)-1].to = at.end
		default:
			found = append(found, period{at.call, at.end})
		}
	}
	return found
}

// checkStatus finds the times when status said healthy although a range had been silent
// for noticeWithin. It also counts the silences that were long enough to judge by. Only
// the Go client's probes count, as one through a Redis port also depends on that node.
// A probe can miss that its range is back, while it waits to ask again; wrote tells of other clients.
func checkStatus(probes []*probe, healthy []period, wrote func(key string, during period) bool) (found []Violation, judged int) {
	for _, p := range probes {
		for _, silence := range p.silences() {
			if p.frontend != noSlot || silence.to-silence.from <= noticeWithin {
				continue
			}
			judged++
			for _, said := range healthy {
				if said.from >= silence.from+noticeWithin && said.to <= silence.to && !wrote(p.key, period{said.from - noticeWithin, said.to}) {
					found = append(found, Violation{Truthful, silence.from, said.to, fmt.Sprintf("%v got no answer, and status said healthy", p)})
					break
				}
			}
		}
	}
	return found, judged
}

// wrote reports whether the range of key took a write and confirmed it within a period.
func (t *trace) wrote(ops []lincheck.Op, key string, during period) bool {
	descs := inForce(t.lineage(key), during.to, during.to)
	return len(descs) > 0 && slices.ContainsFunc(ops, func(op lincheck.Op) bool {
		return op.Outcome == lincheck.Answered && op.Kind.Writes() && op.Call >= during.from && op.Return <= during.to && descs[0].Span.Contains([]byte(op.Key))
	})
}
