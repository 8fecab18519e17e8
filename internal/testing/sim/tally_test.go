package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A write applies unanswered, its key splits off, and every replica of that part is lost. After the recovery, the range
// that split answers a retry. The tally must excuse the loss only if no copy had the write, and the span is listed.
func TestALateAnswerIsNoLateWrite(t *testing.T) {
	for _, test := range []struct {
		name string
		lateAnswer
		want string
	}{
		{"lost and listed", lateAnswer{}, ""},
		{"not listed", lateAnswer{unlisted: true}, "no span that the recovery lists"},
		{"a copy had it", lateAnswer{ignoresACopy: true}, "although it survived"},
		{"a later write is lost", lateAnswer{losesALaterWrite: true}, "although it survived"},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newCluster(newDice(1), plainProfile(3), nil)
			c.disaster = &disaster{c: c, tally: &tally{c: c}}
			switch r := c.result(1, func() { test.play(c) }); {
			case r.Violation == nil && test.want != "":
				t.Error("the loss is excused")
			case r.Violation != nil && (test.want == "" || !strings.Contains(r.Violation.Error(), test.want)):
				t.Error(r.Violation)
			}
		})
	}
}

// lateAnswer says which mistake of a recovery is feigned, if any.
type lateAnswer struct{ unlisted, ignoresACopy, losesALaterWrite bool }

func (l lateAnswer) play(c *cluster) {
	c.startControlPlane(time.Hour, true)
	for _, n := range c.nodes {
		n.start()
	}
	c.runFor(5 * time.Second)
	leader, tally := c.node(c.ledger.byID[ranges.FirstRange].leader.Node), c.disaster.tally
	n := &counter{key: []byte("z"), survived: make([]bool, 2)}
	tally.counters = []*counter{n}

	do := func(req wire.Request) *operation {
		c.newClient().do(req, time.Minute, func(wire.Response) {})
		op := c.operations[len(c.operations)-1]
		c.runUntil(time.Minute, func() bool { return op.finished })
		return op
	}

	write := do(wire.Request{Op: wire.Increment, Key: n.key, Delta: unit(0)})
	write.served, n.writes = nil, []*operation{write} // As if its leader had died before it could answer.
	leader.process.store.Split(ranges.FirstRange, []string{"m"}, func([]*ranges.Descriptor, error) {})
	c.runFor(5 * time.Second)
	if l.ignoresACopy {
		leader.keep("damaged", archive{Engine: leader.data.Clone()})
	}
	for _, n := range c.nodes {
		n.restartWithout(func(stored storedReplica, _ []*rangeLedger) bool { return stored.desc.Span.Start == "m" })
	}
	c.runFor(5 * time.Second)
	report := c.disaster.recoverUntilDone()

	retry := write.req
	target := c.node(c.ledger.byID[ranges.FirstRange].leader.Node)
	retry.Since, retry.Deadline = target.process.Now().Add(write.start-c.now), target.process.Now().Add(time.Second)
	write.deliver(target, &retry, 0, 0, func(wire.Response) {})
	c.runFor(time.Second)
	if write.firstAnswer() == nil {
		c.violated(Recovers, "the retry is not answered")
	}
	if l.unlisted {
		report.Spans = nil
	}
	if l.losesALaterWrite {
		n.writes = append(n.writes, do(wire.Request{Op: wire.Increment, Key: n.key, Delta: unit(1)}))
	}
	if l.ignoresACopy || l.losesALaterWrite {
		do(wire.Request{Op: wire.Delete, Key: n.key})
	}
	tally.check(report)
}
