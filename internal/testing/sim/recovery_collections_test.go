package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/drover-kv/drover/internal/base/wire"
)

func namesCollection(notes []string, key string) bool {
	return slices.ContainsFunc(notes, func(note string) bool { return strings.Contains(note, fmt.Sprintf("the collection %q", key)) })
}

func TestARecoveryNamesTheCollectionsThatItMayTear(t *testing.T) {
	pageOf := func(key string) string { return string(wire.PageKey([]byte(key), 1, 1)) }
	for name, c := range map[string]struct{ before, after string }{
		"each part has a copy":       {"", "split r3 " + pageOf("p") + "\nwait 1s\nkeep-data n1"},
		"the copy's log has a split": {"keep-data n1", "split r3 " + pageOf("p")},
		"a later log has a split":    {"keep-data n1", "split r3 o\nwait 1s\nsplit r5 " + pageOf("p")},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, plainProfile(3))
			s.run(fmt.Sprintf("split %s %s\nwait 1s\nput x old\nwait 5s\n%s\n%s\nwait 5s\nplan-unwell dead-after=1h paused", pageOf("m"), "~", c.before, c.after))
			s.run("split r2 " + pageOf("b") + "\nwait 1s")
			report := s.recoverWithout(func() {
				for _, n := range s.nodes {
					n.restartWithout(func(stored storedReplica, _ []*rangeLedger) bool { return stored.desc.Span.Start >= "m" })
				}
				s.run("wait 5s")
			})
			for _, notes := range [][]string{report.Notes, s.recoverWithout(func() {}).EarlierNotes} {
				if !namesCollection(notes, "m") || !namesCollection(notes, "p") || namesCollection(notes, "b") {
					t.Errorf("want notes of m and p, and none of b, which lies in ranges that work: %q", notes)
				}
			}
		})
	}
}
