package sim

import (
	"fmt"
	"testing"
)

// TestEveryStepOfAMove stops a move right after each of its steps and hurts each
// participant in each way. The range must go on answering while the fault lasts,
// and the move must end, finished or abandoned, with nothing left behind.
func TestEveryStepOfAMove(t *testing.T) {
	steps := []string{
		"add-learner", "snapshot-offered", "snapshot-admitted", "snapshot-opened", "snapshot-staged",
		"snapshot-committed", "snapshot-installed", "enter-joint", "leader-transfer", "leave-joint", "remove-source",
	}
	// n1 leads at first, n4 is the target, and n2 only looks on.
	for _, source := range []string{"n3", "n1"} {
		for _, step := range steps {
			if step == "leader-transfer" && source != "n1" {
				continue
			}
			for _, victim := range []string{"n1", "n2", "n3", "n4"} {
				for _, fault := range []string{"crash", "pause", "isolate", "stall"} {
					t.Run(fmt.Sprintf("from-%s/%s/%s-%s", source, step, fault, victim), func(t *testing.T) {
						t.Parallel()
						got := newScript(t, plainProfile(4)).run(fmt.Sprintf(`
							increment k
							move from=%s to=n4
							until %s
							%s %s
							increment k
							wait 3s
							increment k
							settle
							get k`, source, step, fault, victim))
						if want := "increment k: ok 1\nincrement k: ok 2\nincrement k: ok 3\nget k: ok 3\n"; got != want {
							t.Errorf("got\n%swant\n%s", got, want)
						}
					})
				}
			}
		}
	}
}
