package node

import "github.com/drover-kv/drover/internal/base/trial"
import "time"

const (
	// roundEvery is how often a busy node begins a round, unless a sync ends sooner.
	roundEvery = 200 * time.Microsecond

	// A rest costs a wake-up itself, so it pays only if so many inputs gather in it.
	inputsWorthARest = 2

	// Inputs are counted for as long as so many rounds of a busy node.
	countedRounds = 16
)

var tryRest = trial.On("rest")

// rests decides how long input gathers after a round. It goes by how fast input comes, and not by how long
// rounds take: where system calls are dear, a lone caller's round takes as long as a busy node's does elsewhere.
type rests struct {
	since  time.Duration // See sinceStart.
	inputs int           // Since then.
	busy   bool          // In the time before that.
}

// after returns the rest for a round that took in so many calls, wake-ups and sockets.
func (r *rests) after(began, took time.Duration, inputs int) time.Duration {
	r.inputs += inputs
	if rounds := int((began - r.since) / roundEvery); rounds >= countedRounds {
		*r = rests{since: began, busy: r.inputs >= inputsWorthARest*rounds}
	}
	if tryRest {
		return max(500*time.Microsecond-took, 0)
	}
	if !r.busy {
		return 0
	}
	return max(roundEvery-took, 0)
}
