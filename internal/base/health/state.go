package health

import "time"

// A State is how a link to a peer is doing. See journal/decisions/link-states.md.
type State uint8

const (
	Down   State = iota // Heartbeats do not make the round trip.
	Stuck               // They do, but in one direction nothing else moves.
	Behind              // Messages move, but behind a standing queue, only in small packets, or by a clock that is far too slow.
	Up
)

// A Right is something that a peer may do, or be spared, in some states.
type Right uint8

const (
	Vote    Right = 1 << iota // It counts toward a majority.
	Succeed                   // It is a good heir to a leadership.
	Renew                     // Its heartbeats win support even if the fault is its own. A backlog still ends that once.
)

var rights = [...]Right{
	Down:   0,
	Stuck:  Vote,
	Behind: Vote | Renew,
	Up:     Vote | Renew | Succeed,
}

// May reports whether a peer has a right while its link is in this state.
func (s State) May(r Right) bool { return rights[s]&r != 0 }

func (s State) String() string { return [...]string{"down", "stuck", "behind", "up"}[s] }

const (
	// longQueue is one that clients notice. It is standing once heartbeats have met it for three times as long.
	longQueue = 100 * time.Millisecond

	// backlog is a wait that costs clients about as much as a death would, be it in a queue or at a count that stands still.
	// A node near its limit is often half as far behind. To take all its leaders for that only makes cold heirs the next.
	backlog = time.Second
)

// State returns the link's state as of the peer's last heartbeat. So a pause, which stops those too, is no queue.
// echoes says whether heartbeats make the round trip.
func (l *Link) State(echoes bool) State {
	switch {
	case !echoes:
		return Down
	case l.waited(l.heardAt) > l.distance+backlog && l.heardAt.Sub(min(l.deliveredAt, l.receivedAt)) > backlog:
		return Stuck
	case l.standing() > 3*longQueue || l.Narrow() || l.beat.SlowClock:
		return Behind
	}
	return Up
}

// standing returns for how long every heartbeat has met a long queue, and no probe has come back promptly.
func (l *Link) standing() time.Duration {
	if l.longSince == 0 {
		return 0
	}
	return l.heardAt.Sub(l.longSince)
}

// Clear reports whether nothing at all is amiss, not even for too short a time to change the State.
func (l *Link) Clear() bool { return l.longSince == 0 && l.doubtedAt == 0 && !l.beat.SlowClock }

// Narrow reports whether large probes are lost. The first may have to wait for a connection.
func (l *Link) Narrow() bool {
	return l.triedSince != 0 && l.heardAt.Sub(l.triedSince) > 2*backlog+4*(l.distance+l.queue)
}

// LosingGround reports whether the peer has a backlog, or has got through less than an eighth of its work since its queue became long.
func (l *Link) LosingGround() bool {
	return l.standing() > 0 && l.queue > backlog || l.Swamped() || l.beat.SlowClock
}

// Swamped reports the latter.
func (l *Link) Swamped() bool { return l.standing() > 0 && l.queue > longQueue+l.standing()*7/8 }

// Hopeless reports whether no client can be served through the peer: it is swamped and backlogged, or its queue is so long that a few trips pass any limit.
func (l *Link) Hopeless() bool {
	return l.Swamped() && l.Backlogged() || l.standing() > 0 && l.queue > 3*backlog/2
}

// Backlogged reports whether that has gone so far that the peer cannot be left to give up its leaderships by itself.
func (l *Link) Backlogged() bool { return l.LosingGround() && l.queue > backlog/2 || l.beat.SlowClock }

// A Finding is what a node tells a peer of a fault that it lays at that peer's door.
type Finding uint8

const (
	Prompt     Finding = iota
	_                  // Release 0.2.0 says this of a peer that was Slow a moment ago.
	Slow               // Its link is not Up.
	Backlogged         // Its support is running out, or has ended.
)
