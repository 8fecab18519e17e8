package chaos

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/testing/faultinject"
	"github.com/drover-kv/drover/internal/testing/lincheck"
)

const second = time.Second

// expect wants no violation for an empty text, and otherwise one that has it.
func expect(t *testing.T, name string, found []Violation, text string) {
	t.Helper()
	if (text == "") != (len(found) == 0) || (text != "" && !strings.Contains(found[0].Detail, text)) {
		t.Errorf("%s: got %v, want %q", name, found, text)
	}
}

// onThree is a trace of one range on nodes 1 to 3.
func onThree() *trace {
	t := newTrace(&runLog{began: time.Now(), out: io.Discard})
	t.observe(0, ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3), faultinject.Report{Replica: 1, Term: 1, Elected: true})
	return t
}

func generation(g ranges.Generation, replicas ...ranges.Replica) *ranges.Descriptor {
	return &ranges.Descriptor{ID: ranges.FirstRange, Generation: g, NextReplica: 5, Replicas: replicas}
}

func voter(id int) ranges.Replica {
	return ranges.Replica{ID: ranges.ReplicaID(id), Node: ranges.NodeID(id)}
}

// struck returns the scenes of a sound cluster that a fault strikes at 10 s.
func struck(fault func(*scene)) []scene {
	var s scene
	for i := range s.nodes {
		s.nodes[i] = condition{id: ranges.NodeID(i + 1), member: true, running: true, started: true}
	}
	after := s
	after.from = 10 * second
	fault(&after)
	return []scene{s, after}
}

func down(at ...slot) func(*scene) {
	return func(s *scene) {
		for _, i := range at {
			s.nodes[i].running, s.nodes[i].started = false, false
		}
	}
}

func TestStatusIsHeldAgainstLongSilences(t *testing.T) {
	const s = time.Second
	silent := []attempt{
		{0, 1 * s, lincheck.Answered, nil},
		{1 * s, 5 * s, lincheck.NotApplied, nil}, {5 * s, 13 * s, lincheck.Unknown, nil},
		{13 * s, 14 * s, lincheck.Answered, nil},
	}
	writeAt := func(at time.Duration) func(string, period) bool {
		return func(_ string, during period) bool { return during.from <= at && at <= during.to }
	}
	for name, c := range map[string]struct {
		frontend   slot
		said       period
		violations int
	}{
		"healthy ten seconds into it":      {noSlot, period{11 * s, 12 * s}, 1},
		"asked before it had lasted":       {noSlot, period{10 * s, 12 * s}, 0},
		"answered after it may have ended": {noSlot, period{12 * s, 14 * s}, 0},
		"only a Redis port was silent":     {0, period{11 * s, 12 * s}, 0},
	} {
		if found, _ := checkStatus([]*probe{{frontend: c.frontend, attempts: silent}}, []period{c.said}, writeAt(0)); len(found) != c.violations {
			t.Errorf("%s: found %v", name, found)
		}
	}
	// Another client's write shows that the range is back, but only in the ten seconds before the status.
	for at, violations := range map[time.Duration]int{s / 2: 1, 11 * s: 0, 13 * s: 1} {
		if found, _ := checkStatus([]*probe{{frontend: noSlot, attempts: silent}}, []period{{11 * s, 12 * s}}, writeAt(at)); len(found) != violations {
			t.Errorf("with a write at %v: found %v", at, found)
		}
	}
}

func TestSilenceIsJudgedByTheMajoritiesWithinReach(t *testing.T) {
	joint := generation(2, ranges.Replica{ID: 1, Node: 1, Role: ranges.Outgoing}, voter(2), voter(3),
		ranges.Replica{ID: 4, Node: 4, Role: ranges.Incoming})
	for name, c := range map[string]struct {
		fault    func(*scene)
		frontend slot
		desc     *ranges.Descriptor
		silence  time.Duration
		want     string
	}{
		"a quick failover":         {down(0), noSlot, nil, 4 * second, ""},
		"a slow failover":          {down(0), noSlot, nil, 6 * second, "no answer"},
		"no majority":              {down(0, 1), noSlot, nil, 20 * second, ""},
		"no new majority":          {down(2, 3), noSlot, joint, 20 * second, ""},
		"both majorities":          {down(0, 3), noSlot, joint, 6 * second, "no answer"},
		"a slow disk":              {func(s *scene) { s.nodes[0].slow, s.nodes[1].slow = true, true }, noSlot, nil, 6 * second, "no answer"},
		"one link is cut":          {func(s *scene) { s.cut[0][1] = true }, noSlot, nil, 6 * second, "no answer"},
		"the last link is cut":     {func(s *scene) { down(2)(s); s.cut[0][1] = true }, noSlot, nil, 6 * second, ""},
		"the frontend is cut off":  {func(s *scene) { s.nodes[5].cutOff = true }, 5, nil, 6 * second, ""},
		"the frontend is half cut": {func(s *scene) { s.cut[5][0] = true }, 5, nil, 6 * second, "no answer"},
	} {
		a := availability{scenes: struck(c.fault), trace: onThree(), within: 5 * second}
		if c.desc != nil {
			a.trace.observe(second, c.desc, faultinject.Report{})
		}
		expect(t, name, a.check(&probe{key: "k", frontend: c.frontend, attempts: []attempt{
			{call: 10 * second, end: 11 * second, outcome: lincheck.NotApplied},
			{call: 11 * second, end: 10*second + c.silence, outcome: lincheck.Answered},
		}}), c.want)
	}
}

func TestASlowProbeHasTheExcusesOfAFastOneAndNoMore(t *testing.T) {
	for name, c := range map[string]struct {
		changed, answered time.Duration
		want              string
	}{
		"the fault may have hidden the change":      {10 * second, 9900 * time.Millisecond, ""},
		"the change was old by the last answer":     {7 * second, 9900 * time.Millisecond, "no answer"},
		"the change was old by the fault":           {5600 * time.Millisecond, 7100 * time.Millisecond, "no answer"},
		"a fast probe was answered after the fault": {10 * second, 12500 * time.Millisecond, "no answer"},
	} {
		a := availability{scenes: struck(down(0, 1)), trace: onThree(), within: 5 * second}
		a.trace.observe(c.changed, generation(2, voter(2), voter(3), voter(4)), faultinject.Report{})
		expect(t, name, a.check(&probe{key: "k", frontend: noSlot, attempts: []attempt{
			{call: c.answered, end: c.answered, outcome: lincheck.Answered},
			{call: 12800 * time.Millisecond, end: 20 * second, outcome: lincheck.NotApplied},
		}}), c.want)
	}
}

func TestARangeWithoutAMajorityMustRefuse(t *testing.T) {
	for name, c := range map[string]struct {
		attempt
		want string
	}{
		"refused":         {attempt{14 * second, 18 * second, lincheck.NotApplied, nil}, ""},
		"under the lease": {attempt{11 * second, 11 * second, lincheck.Answered, nil}, ""},
		"answered":        {attempt{14 * second, 14 * second, lincheck.Answered, nil}, "was answered"},
		"undecided":       {attempt{14 * second, 15 * second, lincheck.Unknown, nil}, "undecided"},
		"left hanging":    {attempt{14 * second, 22 * second, lincheck.NotApplied, nil}, "kept waiting"},
	} {
		a := availability{scenes: struck(down(0, 1)), trace: onThree(), within: 5 * second}
		expect(t, name, a.check(&probe{key: "k", frontend: noSlot, attempts: []attempt{c.attempt}}), c.want)
	}
}

func TestALeaderWithoutAMajorityMustStepDown(t *testing.T) {
	deaf := func(s *scene) { s.cut[1][0], s.cut[2][0] = true, true }
	for name, c := range map[string]struct {
		fault  func(*scene)
		leader ranges.NodeID // As node 1 names it.
		at     time.Duration
		judged int
		want   string
	}{
		"it has stepped down":     {deaf, 0, 14 * second, 1, ""},
		"it leads on":             {deaf, 1, 14 * second, 1, "said that it led"},
		"it has yet to notice":    {deaf, 1, 11 * second, 0, ""},
		"it still has a majority": {down(1), 1, 14 * second, 0, ""},
	} {
		a := availability{scenes: struck(c.fault), trace: onThree()}
		expect(t, name, a.checkClaims([]refusal{{1, c.leader, ranges.FirstRange, c.at, c.at}}), c.want)
		if a.cutOffRefusals != c.judged {
			t.Errorf("%s: %d refusals were judged", name, a.cutOffRefusals)
		}
	}
}

func TestACheckWithNothingToJudgeDoesNotPass(t *testing.T) {
	if verdicts := (Result{}).Verdicts(Promises...); strings.Count(verdicts, "(not tried)") != len(Promises) {
		t.Errorf("a run that did nothing has these verdicts:\n%s", verdicts)
	}
}

func TestRemovedReplicasAreWatched(t *testing.T) {
	elect := func(replica ranges.ReplicaID, term ranges.Term) func(*trace) {
		return func(t *trace) {
			t.observe(20*second, ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3), faultinject.Report{Replica: replica, Term: term, Elected: true})
		}
	}
	report := func(d *ranges.Descriptor) func(*trace) {
		return func(t *trace) { t.observe(20*second, d, faultinject.Report{Term: 9}) }
	}
	for name, c := range map[string]struct {
		event func(*trace)
		read  served
		want  string
	}{
		"it won before its removal": {elect(1, 4), served{1, ranges.FirstRange, 9 * second, 11 * second}, ""},
		"it wins afterwards":        {elect(1, 6), served{node: 2, id: ranges.FirstRange}, "won term 6"},
		"two win one term":          {elect(2, 1), served{node: 2, id: ranges.FirstRange}, "both led"},
		"it serves afterwards":      {elect(2, 6), served{1, ranges.FirstRange, 11 * second, 11 * second}, "answered a read"},
		"its ID comes back":         {report(generation(6, voter(1), voter(2), voter(3))), served{node: 2, id: ranges.FirstRange}, "used again"},
		"replicas disagree":         {report(generation(5, voter(2), voter(3))), served{node: 2, id: ranges.FirstRange}, "another replica had"},
	} {
		trace := onThree()
		trace.observe(10*second, generation(5, voter(2), voter(3), voter(4)), faultinject.Report{Term: 5})
		c.event(trace)
		expect(t, name, append(trace.violations, trace.check([]served{c.read})...), c.want)
	}
}

func TestWritesAreCounted(t *testing.T) {
	add := func(outcome lincheck.Outcome, sum int64) lincheck.Op {
		return lincheck.Op{Kind: wire.Increment, Key: "c", Outcome: outcome, Number: sum}
	}
	put := func(outcome lincheck.Outcome) lincheck.Op {
		return lincheck.Op{Kind: wire.Put, Key: receipt(1, 1), Value: "v", Outcome: outcome}
	}
	one := add(lincheck.Answered, 1)
	for name, c := range map[string]struct {
		ops   []lincheck.Op
		final lincheck.Pair
		want  string
	}{
		"unknown, and applied":     {[]lincheck.Op{one, add(lincheck.Unknown, 0)}, lincheck.Pair{Key: "c", Value: "2"}, ""},
		"unknown, and not applied": {[]lincheck.Op{one, add(lincheck.Unknown, 0), put(lincheck.Unknown)}, lincheck.Pair{Key: "c", Value: "1"}, ""},
		"lost on the way":          {[]lincheck.Op{one, one}, lincheck.Pair{Key: "c", Value: "2"}, "lost"},
		"lost at the end":          {[]lincheck.Op{one}, lincheck.Pair{}, "lost"},
		"twice":                    {[]lincheck.Op{one, add(lincheck.Answered, 3)}, lincheck.Pair{Key: "c", Value: "3"}, "twice"},
		"despite a refusal":        {[]lincheck.Op{one, add(lincheck.NotApplied, 0)}, lincheck.Pair{Key: "c", Value: "2"}, "refusal"},
		"a receipt is gone":        {[]lincheck.Op{put(lincheck.Answered)}, lincheck.Pair{}, "lost"},
		"a refused receipt exists": {[]lincheck.Op{put(lincheck.NotApplied)}, lincheck.Pair{Key: receipt(1, 1), Value: "v"}, "exists"},
	} {
		expect(t, name, checkDurable(c.ops, &lincheck.Op{Pairs: []lincheck.Pair{c.final}}), c.want)
	}
}
