package coordinator

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/clock"
)

// surveyReplicas is how many replicas may be on their way in surveys. They take a fifth of a second to absorb. With all
// of a large cluster's at once, reports would wait past their timeout, be sent again, and have the nodes look for another planner.
const surveyReplicas = 64 << 10

// surveyTurns lets the nodes send their surveys a few at a time. A node begins when it is told the tenure.
type surveyTurns struct {
	open []surveyTurn
	last clock.Time // When a node last had to wait.
}

type surveyTurn struct {
	node     *node
	replicas int
	began    clock.Time
}

// admit reports whether n has had its turn, or may have it now.
func (t *surveyTurns) admit(now clock.Time, n *node) bool {
	if n.invited {
		return true
	}
	t.open = slices.DeleteFunc(t.open, func(turn surveyTurn) bool {
		age := now.Sub(turn.began)
		return turn.node.surveyed || age > surveyTime || age > suspectAfter && (!turn.node.backlog || turn.node.silent)
	})
	replicas := 0
	for _, turn := range t.open {
		replicas += turn.replicas
	}
	if replicas >= surveyReplicas && len(t.open) > 2 {
		t.last = now
		return false
	}
	t.open, n.invited = append(t.open, surveyTurn{n, n.counts.Replicas, now}), true
	return true
}
