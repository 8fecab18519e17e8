package pace

import "time"

const (
	// A link is full once chunks wait for this long on it. Above Steady the pace reacts so early, and not at target, so that no queue stands.
	linkQueue = 2 * time.Millisecond

	// pathShare is how much of what a full path carried is then used for moves, while there are clients.
	pathShare = 0.8

	// While a path carries all that is allowed, its limit grows in each window: quickly until it has been full,
	// and from then on slowly, after a rest of so many windows. Clients wait while a path is full, so
	// the rest doubles each time that it is found full again, as often as longerRests.
	firstGrowth, laterGrowth = 1.1, 1.02
	restWindows, longerRests = 120, 3
)

// A path is what one direction of a node's moves passes through: its link and its disk. Nothing
// tells a node how much those carry, so it raises the rate until a queue forms, and then stays below that.
// It never goes below Steady, so a queue with another cause can only take back what was gained.
type path struct {
	gained   Rate    // Above Steady.
	pressure float64 // Of the link's queue.
	fills    int     // How often it has been found full.
	rest     int
}

// step takes what a window has moved, and its median wait on the link. That is zero if nobody has said.
func (p *path) step(moved Rate, waited time.Duration, diskQueue bool) {
	average(&p.pressure, min(float64(waited)/float64(linkQueue), 2*maxPressure))
	switch rate := Steady + p.gained; {
	case moved == 0:
	case (p.pressure > 1 && waited > linkQueue) || diskQueue:
		p.gained = max(pathShare*moved-Steady, 0)
		if moved > Steady && p.rest == 0 { // Below that, the queue is probably another's.
			p.fills, p.rest = p.fills+1, restWindows<<min(p.fills, longerRests)
		}
	case p.rest > 0:
		p.rest--
	case waited == 0 || moved < rate*3/4:
	case p.fills > 0:
		p.gained = rate*laterGrowth - Steady
	default:
		p.gained = rate*firstGrowth - Steady
	}
}

// limit returns the path's rate for a node that may go at speed times the steady pace, since it has few clients.
func (p *path) limit(speed float64) Rate {
	if p.fills > 0 {
		return (Steady + p.gained) * Rate(min(speed, 1/pathShare))
	}
	return max(Steady+p.gained, Steady*Rate(speed))
}
