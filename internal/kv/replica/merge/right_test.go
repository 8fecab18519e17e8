package merge

import (
	"errors"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/kv/replica/view/viewtest"
	"github.com/drover-kv/drover/internal/kv/statemachine"
)

// recovering is a Host that refuses whatever merge a Keep has let pass.
type recovering struct{ Host }

func (recovering) Recovering() bool { return true }

// 0.3.0 has stored a date where later releases store a duration.
func TestABoundaryThatIsKeptUntilADateLastsUntilThen(t *testing.T) {
	r, until := viewtest.New(t, viewtest.Voters()), clock.DateOf(time.Date(2026, 1, 2, 0, 0, 0, 0, time.UTC))
	r.State.SetEdges(statemachine.Edges{Keep: statemachine.Keep{Until: until}})
	for today, want := range map[clock.Date]error{until.Add(-time.Hour): ErrKept, until.Add(time.Hour): errNotNow} {
		if err := New(&r.Leader, recovering{}).Begin("", today); !errors.Is(err, want) {
			t.Errorf("at %v it says %v, and not %v", today.Time(), err, want)
		}
	}
}
