package chaos

import (
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/testing/lincheck"
)

func TestTheCheckOfMessagesFindsEachFault(t *testing.T) {
	sent := []message{
		{name: "early", call: 1, outcome: lincheck.Answered}, {name: "a", follows: "early", call: 3, outcome: lincheck.Answered},
		{name: "b", follows: "a", call: 4, outcome: lincheck.Answered}, {name: "c", call: 4, outcome: lincheck.Answered},
		{name: "unknown", call: 5, outcome: lincheck.Unknown}, {name: "refused", call: 5, outcome: lincheck.NotApplied},
	}
	for heard, want := range map[string]string{
		"a,b,c": "", "early,a k 7,unknown,b k 8,c": "", "a,closed": "", "a,b,c;b,closed": "without a",
		"a,b": "never heard c", "a,b,c,b": "twice", "b,a,c": "without a", "a,b,c,refused": "refused", "a,b,c;a,c,b": "where another heard b",
		"a k 1,b k 3,c": "count 3", "a,b k 2,c k 1": "count 1", "a,c,b;a,b,closed": "where another heard c",
	} {
		var hearings []*hearing
		for one := range strings.SplitSeq(heard, ";") {
			list, closed := strings.CutSuffix(one, ",closed")
			hearings = append(hearings, &hearing{since: 2, heard: strings.Split(list, ","), closed: closed})
		}
		if faults, _ := checkMessages(sent, hearings); (len(faults) == 0) != (want == "") || !strings.Contains(strings.Join(faults, ""), want) {
			t.Errorf("%s: %q, want %q", heard, faults, want)
		}
	}
}

func TestTheCheckOfQueuesFindsEachFault(t *testing.T) {
	pushed := map[string]lincheck.Outcome{"a": lincheck.Answered, "b": lincheck.Answered, "unknown": lincheck.Unknown, "refused": lincheck.NotApplied}
	for _, c := range []struct {
		found   string
		inDoubt int
		sound   bool
	}{{"a b", 0, true}, {"b unknown a", 0, true}, {"a", 1, true}, {"a", 0, false}, {"unknown", 1, false}, {"a b a", 1, false}, {"a b refused", 1, false}} {
		if fault := (&jobRecord{pushed: pushed, found: strings.Fields(c.found), inDoubt: c.inDoubt}).check(); (fault == "") != c.sound {
			t.Errorf("%+v: %q", c, fault)
		}
	}
}
