package sim

import (
	"fmt"
	"testing"

	"github.com/drover-kv/drover/internal/kv/replica"
)

// Both voters ask for pre-votes, and ask again before the answers come. Which of them
// comes first in the order depends on the range, and which asks last on the delay and the dice.
func TestATieWithALateVoterWastesNoTerm(t *testing.T) {
	for _, late := range []string{"n2", "n3"} {
		for delay := 500; delay <= 900; delay += 50 {
			s := newScript(t, plainProfile(3))
			s.run(`split m
				wait 2s
				lead r2 n1
				lead r3 n1
				wait 2s`)
			n2 := s.node(2).process.store
			left, _ := n2.Status(2)
			right, _ := n2.Status(3)
			s.run(fmt.Sprintf(`lag from=%s by=%dms
				crash n1
				wait 8s`, late, delay))
			for _, before := range []replica.Status{left, right} {
				if after, _ := s.leader(before.Desc.ID).store.Status(before.Desc.ID); after.Term != before.Term+1 {
					t.Errorf("with %s %d ms late, %v went from term %d to %d", late, delay, before.Desc.ID, before.Term, after.Term)
				}
			}
		}
	}
}
