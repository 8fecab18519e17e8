package plan

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/membership"
)

// spans reads "a-c f-", where the second has no end.
func spans(text string) ranges.Spans {
	var all []ranges.Span
	for _, field := range strings.Fields(text) {
		start, end, _ := strings.Cut(field, "-")
		all = append(all, ranges.Span{Start: start, End: end})
	}
	return ranges.Union(all...)
}

func copyOn(node ranges.NodeID, id ranges.RangeID, span string, gen ranges.Generation, applied ranges.Index) Copy {
	return Copy{Place: Place{Node: node}, Desc: &ranges.Descriptor{ID: id, Span: spans(span)[0], Generation: gen}, Applied: Position{applied, 1}}
}

func (c Copy) kept(unreadable string) Copy {
	c.Dir, c.Unreadable = "kept", spans(unreadable)
	return c
}

func TestChoose(t *testing.T) {
	rebuilt := ranges.Recovery(1).FirstGeneration()
	for name, c := range map[string]struct {
		dead   string
		copies []Copy
		want   string
	}{
		"the copy that has applied most": {"a-m", []Copy{copyOn(1, 2, "a-m", 3, 7), copyOn(2, 2, "a-m", 3, 9)}, "a-m:n2"},
		"only the dead keys of a copy":   {"c-f k-", []Copy{copyOn(1, 2, "-", 1, 7)}, "c-f:n1 k-:n1"},
		"a part, however short its log, before the range that it split from": {
			"a-z", []Copy{copyOn(1, 2, "a-z", 3, 900), copyOn(2, 5, "g-m", 4, 1)}, "a-g:n1 g-m:n2 m-z:n1",
		},
		"the rest of a range from a copy that missed the split": {
			"a-z", []Copy{copyOn(1, 2, "a-z", 3, 5), copyOn(2, 2, "a-m", 4, 9)}, "a-m:n2 m-z:n1",
		},
		"what an interrupted recovery rebuilt, which may have taken writes": {
			"a-z", []Copy{copyOn(1, 2, "a-z", 900, 900), copyOn(2, 7, "a-m", rebuilt, 1)}, "a-m:n2 m-z:n1",
		},
		"neighbours stay apart":      {"a-z", []Copy{copyOn(1, 2, "a-m", 2, 5), copyOn(1, 3, "m-z", 2, 5)}, "a-m:n1 m-z:n1"},
		"keys without a copy":        {"-", []Copy{copyOn(1, 3, "g-m", 2, 5)}, "-g:none g-m:n1 m-:none"},
		"the system range is apart":  {"-", []Copy{copyOn(1, ranges.SystemRange, "-", 9, 9)}, "-:none"},
		"kept files that are newer":  {"a-m", []Copy{copyOn(1, 2, "a-m", 3, 7), copyOn(2, 2, "a-m", 3, 8).kept("")}, "a-m:n2/kept"},
		"a store before equal files": {"a-m", []Copy{copyOn(1, 2, "a-m", 3, 7).kept(""), copyOn(2, 2, "a-m", 3, 7)}, "a-m:n2"},
		"what can be read of the only copy": {
			"a-z", []Copy{copyOn(1, 2, "a-", 3, 7).kept("f-h")}, "a-f:n1/kept f-h:none! h-z:n1/kept",
		},
		"one damaged copy fills the holes of another": {
			"a-z", []Copy{copyOn(1, 2, "a-z", 3, 9).kept("f-k"), copyOn(2, 2, "a-z", 3, 7).kept("h-m")},
			"a-f:n1/kept f-h:n2/kept! h-k:none! k-z:n1/kept",
		},
	} {
		for range 2 {
			var got []string
			for _, s := range Choose(spans(c.dead), c.copies) {
				from := "none"
				if s.From != nil {
					from = strings.TrimSuffix(fmt.Sprint(s.From.Node, "/", s.From.Dir), "/")
				}
				got = append(got, fmt.Sprintf("%s-%s:%s%s", s.Start, s.End, from, map[bool]string{true: "!"}[s.Damaged]))
			}
			if strings.Join(got, " ") != c.want {
				t.Errorf("%s: got %v, want %s", name, got, c.want)
			}
			slices.Reverse(c.copies)
		}
	}
}

func TestChooseSystemPassesOverDamagedCopies(t *testing.T) {
	copies := []Copy{
		copyOn(1, ranges.SystemRange, "-", 3, 5), copyOn(2, ranges.SystemRange, "-", 3, 6),
		copyOn(3, ranges.SystemRange, "-", 3, 7).kept("a-b"), copyOn(4, 2, "-", 9, 9),
	}
	if best := ChooseSystem(copies); best.Node != 2 || ChooseSystem(copies[2:]) != nil {
		t.Errorf("chose %+v", best)
	}
}

// logOn gives a digit for the term of each entry from base on, that one included.
func logOn(node ranges.NodeID, base ranges.Index, terms string, unreadable ...ranges.Index) Log {
	l := Log{Place: Place{Node: node}, Base: Position{base, ranges.Term(terms[0] - '0')}, Unreadable: unreadable}
	for i := 1; i < len(terms); i++ {
		if i+1 == len(terms) || terms[i+1] != terms[i] {
			l.Ends = append(l.Ends, Position{base + ranges.Index(i), ranges.Term(terms[i] - '0')})
		}
	}
	return l
}

func TestReplay(t *testing.T) {
	for name, c := range map[string]struct {
		at   Position
		logs []Log
		want string
	}{
		"the whole tail, term by term":            {Position{3, 1}, []Log{logOn(1, 1, "111122")}, "n1:4-4@1 n1:5-6@2"},
		"nothing after the end":                   {Position{4, 1}, []Log{logOn(1, 1, "1111")}, ""},
		"another's longer log":                    {Position{2, 1}, []Log{logOn(1, 1, "111"), logOn(2, 1, "11111")}, "n2:3-5@1"},
		"a later term before a longer log":        {Position{2, 1}, []Log{logOn(1, 1, "111111"), logOn(2, 1, "112")}, "n2:3-3@2"},
		"no log that contradicts the copy":        {Position{3, 2}, []Log{logOn(1, 1, "111111")}, ""},
		"no log that begins after a gap":          {Position{2, 1}, []Log{logOn(1, 3, "1111")}, ""},
		"one log leads into a truncated one":      {Position{1, 1}, []Log{logOn(1, 1, "11111"), logOn(2, 3, "122")}, "n1:2-3@1 n2:4-5@2"},
		"another log for an unreadable entry":     {Position{1, 1}, []Log{logOn(1, 1, "11111", 3), logOn(2, 1, "111")}, "n1:2-2@1 n2:3-3@1 n1:4-5@1"},
		"nothing past an entry that none reads":   {Position{1, 1}, []Log{logOn(1, 1, "11111", 3)}, "n1:2-2@1"},
		"no entry that lost to an unreadable one": {Position{1, 1}, []Log{logOn(1, 1, "1122", 3), logOn(2, 1, "1111")}, "n1:2-2@1"},
	} {
		for range 2 {
			var got []string
			for _, s := range Replay(&ranges.Descriptor{ID: 2}, c.at, c.logs) {
				got = append(got, fmt.Sprintf("%v:%d-%d@%d", s.Node, s.First, s.Last, s.Term))
			}
			if strings.Join(got, " ") != c.want {
				t.Errorf("%s: got %v, want %s", name, got, c.want)
			}
			slices.Reverse(c.logs)
		}
	}
}

// The second log's last entry never committed. Of the log that went on to term 3, only a copy of the start is left.
func TestACopyOfPartOfALogWeighsAsMuchAsThatLog(t *testing.T) {
	copied, deposed := logOn(1, 1, "111"), logOn(2, 1, "12")
	copied.SourceTerm = 3
	if got := Replay(&ranges.Descriptor{ID: 2}, Position{1, 1}, []Log{copied, deposed}); len(got) != 1 || got[0].Node != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestARebuiltSystemRangeTakesNoEntriesOfItsPredecessor(t *testing.T) {
	old, rebuilt := logOn(1, 1, "1111"), logOn(2, 1, "11")
	old.Replica, rebuilt.Replica = 3, ranges.Recovery(1).FirstSystemReplica()
	desc := &ranges.Descriptor{ID: ranges.SystemRange, Generation: ranges.Recovery(1).FirstGeneration()}
	if got := Replay(desc, Position{1, 1}, []Log{old, rebuilt}); len(got) != 1 || got[0].Node != 2 {
		t.Errorf("got %+v", got)
	}
}

func TestSort(t *testing.T) {
	type ids = []ranges.NodeID
	// n4 is removed, n5 is retired, n6 is forgotten, and n7 has taken the address of n3.
	list := &membership.List{NextNode: 8, Members: []membership.Member{
		{ID: 1, Contact: membership.Contact{Addr: "a:1"}}, {ID: 2, Contact: membership.Contact{Addr: "b:1"}},
		{ID: 3, Contact: membership.Contact{Addr: "c:1"}}, {ID: 4, Removed: true}, {ID: 5, Retired: true},
		{ID: 7, Contact: membership.Contact{Addr: "c:1"}},
	}}
	for name, c := range map[string]struct {
		Census
		named []api.NodeName
		want  string
	}{
		"named by ID and address":              {Census{Answer: ids{1, 7}, Named: ids{4, 5, 6}}, []api.NodeName{{ID: 2}, {Addr: "c:1"}}, "[n1 n7] [n2 n3]"},
		"none is lost":                         {Census{Answer: ids{1, 2, 3, 4, 7}}, nil, "[n1 n2 n3 n4 n7] []"},
		"a named store answers":                {Census{Answer: ids{1, 2, 7}}, []api.NodeName{{ID: 2}, {ID: 3}}, "cannot give up n2 (b:1)"},
		"a named address answers":              {Census{Answer: ids{1, 2, 3, 7}}, []api.NodeName{{Addr: "b:1"}}, "cannot give up n2 (b:1)"},
		"a silent one is not named":            {Census{Answer: ids{1, 7}}, []api.NodeName{{ID: 2}}, "no answer from n3 (c:1)"},
		"a store that only a descriptor knows": {Census{Answer: ids{1, 2, 3, 7}, Named: ids{9}}, nil, "no answer from n9:"},
		"and that is named":                    {Census{Answer: ids{1, 2, 3, 7}, Named: ids{9}}, []api.NodeName{{ID: 9}}, "[n1 n2 n3 n7] [n9]"},
		"a mistyped ID":                        {Census{Answer: ids{1, 2, 3, 7}}, []api.NodeName{{ID: 20}}, "there is no node n20"},
		"a mistyped address":                   {Census{Answer: ids{1, 2, 3, 7}}, []api.NodeName{{Addr: "z:1"}}, "there is no node at z:1"},
		"retired by its own node":              {Census{Answer: ids{1, 3, 7}, Retired: ids{2}}, nil, "[n1 n3 n7] [n2]"},
		"given up long ago":                    {Census{Answer: ids{1, 2, 3, 7}}, []api.NodeName{{ID: 5}, {ID: 6}}, "[n1 n2 n3 n7] []"},
		"barred before an interruption":        {Census{Answer: ids{1, 7}, Bar: ranges.Bar{Survivors: ids{1, 7}, Below: 8}}, nil, "[n1 n7] [n2 n3]"},
		"barred, and back":                     {Census{Answer: ids{1, 2, 7}, Bar: ranges.Bar{Survivors: ids{1, 7}, Below: 8}}, nil, "cannot give up n2"},
	} {
		c.Members = list
		survivors, lost, err := Classify(c.Census, c.named)
		got := fmt.Sprint(survivors, lost)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}
