package doubt

import (
	"slices"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
)

func TestWhatAnswersAllow(t *testing.T) {
	three, alone := ranges.InitialDescriptor(ranges.FirstRange, 1, 2, 3), ranges.InitialDescriptor(ranges.FirstRange, 1)
	moved := &ranges.Descriptor{ID: three.ID, Generation: 9, Replicas: []ranges.Replica{
		three.Replicas[0], three.Replicas[1], {ID: 4, Node: 4}, {ID: 5, Node: 5, Role: ranges.Learner},
	}}
	level := Answer{Term: 3, Log: LogEnd{3, 10}} // The candidate's log, and the leader's term.
	type answers = map[ranges.ReplicaID]Answer
	for name, c := range map[string]struct {
		own, told     *ranges.Descriptor
		answers       answers
		elect, follow bool
		silent        []ranges.NodeID
	}{
		"none":                        {three, nil, nil, false, false, []ranges.NodeID{2, 3}},
		"a majority":                  {three, nil, answers{2: level}, false, false, []ranges.NodeID{3}},
		"all":                         {three, nil, answers{2: level, 3: level}, true, true, nil},
		"a longer log":                {three, nil, answers{2: level, 3: {Term: 3, Log: LogEnd{3, 11}}}, false, true, nil},
		"a longer log of an old term": {three, nil, answers{2: level, 3: {Term: 3, Log: LogEnd{2, 99}}}, true, true, nil},
		"a later term":                {three, nil, answers{2: level, 3: {Term: 4, Log: level.Log}}, true, false, nil},
		"all that the old disk knows": {three, moved, answers{2: level, 3: level}, false, false, []ranges.NodeID{4}},
		"all that vote by now":        {three, moved, answers{2: level, 4: level}, true, true, nil},
		"an only voter":               {alone, nil, answers{2: level}, false, false, nil},
	} {
		t.Run(name, func(t *testing.T) {
			q := NewInquiry(1)
			for from, a := range c.answers {
				q.Hear(from, a, c.told)
			}
			elect, follow, silent := q.MayElect(c.own, level.Log), q.MayFollow(c.own, level.Term), q.Silent(c.own)
			if elect != c.elect || follow != c.follow || !slices.Equal(silent, c.silent) {
				t.Errorf("may elect: %v, may follow: %v, waits for %v", elect, follow, silent)
			}
		})
	}
}

// Otherwise an election that takes longer than two questions could never be won.
func TestATermThatBeginsAfterTheFirstAnswersIsFree(t *testing.T) {
	q := NewInquiry(1)
	q.Hear(2, Answer{Term: 3}, nil)
	q.Hear(2, Answer{Term: 4}, nil)
	if !q.MayHaveVoted(3) || q.MayHaveVoted(4) {
		t.Errorf("it may have voted in term 3: %v, and in term 4: %v", q.MayHaveVoted(3), q.MayHaveVoted(4))
	}
}

func TestThreeOfFiveEndADoubtOnlyWithANewEntry(t *testing.T) {
	desc, q := ranges.InitialDescriptor(2, 1, 2, 3, 4, 5), NewInquiry(1)
	hear := func(from ranges.ReplicaID, last ranges.Index, sure bool) {
		q.Hear(from, Answer{Term: 3, Log: LogEnd{3, last}, Sure: sure, Leads: from == 2}, desc)
	}
	want := func(follows bool, entryAfter ranges.Index) {
		t.Helper()
		if q.MayFollow(desc, 3) != follows || q.WantsEntryAfter(desc, 3) != entryAfter || q.MayElect(desc, LogEnd{3, 11}) {
			t.Errorf("it may follow: %v, and wants an entry after %d", q.MayFollow(desc, 3), q.WantsEntryAfter(desc, 3))
		}
	}
	hear(2, 10, true)
	hear(3, 10, true)
	want(false, 0)
	hear(4, 10, true)
	want(false, 10)
	hear(2, 11, true)
	hear(3, 11, true)
	want(false, 10)
	hear(4, 11, false)
	want(false, 0)
	hear(4, 11, true)
	want(true, 0)
	desc, _ = desc.BeginMove(3, 6, ranges.Balance)
	want(false, 0)
}
