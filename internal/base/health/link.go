package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/mutant"
)

// ProbeGap is the time between two probes of a peer, at the least. It divides no period that
// schedulers commonly have, so probes do not keep missing a pause that recurs.
const ProbeGap = 7 * time.Millisecond

// A Link is one node's measure of the queues that Raft's messages wait in, on their way to a peer and back. Heartbeats pass
// those queues, and count what has come through. Probes wait in them, and time them. Appends would not do for that: a node that
// only leads acknowledges none, and a replica that is catching up acknowledges late on a node that is well.
//
// Invariant: owedSince is zero exactly when the last probe has been answered.
// TestAnAnswerIsOwedUntilTheLastProbeHasOne checks it.
type Link struct {
	beat                    Beat
	heardAt                 clock.Time // When it arrived.
	deliveredAt, receivedAt clock.Time // When each of its counts was last seen to rise.

	probed, answered clock.Time // When the last probe left, and the last that was answered.
	owedSince        clock.Time
	distance         time.Duration // The shortest round trip ever. To be far away is not to be slow.
	trip, sync       time.Duration // Of the last answer.

	queue     time.Duration // What the last heartbeat met.
	longSince clock.Time    // See standing.

	doubtedAt, triedSince clock.Time // See Doubt. The latter is the arrival of the first heartbeat since.

	delay           time.Duration // See Delay,
	delayAt         clock.Time    // which was last that long then.
	prompt, tardyAt clock.Time    // When the last probe left that was answered promptly, and when the last other answer came.

	windows [6]window // The open one is first.
}

// A Beat is what a heartbeat says of a link.
type Beat struct {
	Delivered uint64 // How many messages the peer has taken from this node,
	Received  uint64 // and this node from the peer.
	SlowClock bool
}

// A window sums up the answers of about one heartbeat's time.
type window struct {
	trip, sync time.Duration // The shortest.
	queue      time.Duration // The longest.
	late       time.Duration // See Lateness.
}

// Heard takes a heartbeat.
func (l *Link) Heard(now clock.Time, b Beat) {
	if b.Delivered != l.beat.Delivered && !mutant.On("only-answers-show-progress") {
		l.delivered(now)
	}
	if b.Received != l.beat.Received {
		l.receivedAt = now
	}
	paused := now.Sub(l.heardAt) > 3*longQueue && !mutant.On("pause-counts-many-times")
	l.beat, l.heardAt, l.queue = b, now, max(l.trip, l.waited(now))-l.distance
	if l.waited(now) > l.distance+longQueue { // The latest peers of all have no answer in most windows.
		l.windows[0].late = max(l.windows[0].late, l.queue)
	}
	if l.queue > longQueue && paused {
		l.longSince = cmp.Or(l.longSince, now)
	} else if l.queue > longQueue {
		l.longSince = cmp.Or(l.longSince, now.Add(longQueue-l.queue))
	}
	if l.doubtedAt != 0 {
		l.triedSince = cmp.Or(l.triedSince, now)
	}
}

func (l *Link) delivered(now clock.Time) {
	l.deliveredAt = now
	if delay := max(l.ackDelay(), l.waited(now)); delay > backlog {
		l.delay, l.delayAt = max(delay, l.Delay(now)), now
	}
}

// ackDelay returns how long an append takes, by the last answer: it waits for the sync that is under way, and then for its own.
// One that is lost takes three trips, but no more syncs. If even that is within the two backlogs that any peer is allowed, it returns zero.
func (l *Link) ackDelay() time.Duration {
	if 3*l.trip+2*l.sync <= 2*backlog {
		return 0
	}
	return l.trip + 2*l.sync
}

// Forget drops what was measured of a peer that has fallen silent.
func (l *Link) Forget() { *l = Link{doubtedAt: l.doubtedAt} }

// WantsProbe reports whether a probe should leave now, if they are to be gap apart. Probes share the queue that they
// measure, and can be most of it. So a peer that is far behind gets only enough of them to show when it has caught up.
func (l *Link) WantsProbe(now clock.Time, gap time.Duration) bool {
	if l.waited(now) > l.distance+4*longQueue {
		gap = max(gap, longQueue)
	}
	return now.Sub(l.probed) >= gap-ProbeGap/2 || mutant.On("probes-overload-a-peer")
}

// Probed notes that a probe leaves now.
func (l *Link) Probed(now clock.Time) {
	if l.probed == 0 {
		l.answered = now - 1 // An earlier one is from another boot, and so from another clock.
	}
	l.probed, l.owedSince = now, cmp.Or(l.owedSince, now)
}

// Unsettled reports whether only another probe can show that the link has no queue, and no Delay.
func (l *Link) Unsettled() bool {
	return l.owedSince != 0 || l.trip > l.distance+longQueue || l.ackDelay() > backlog
}

func (l *Link) waited(now clock.Time) time.Duration { return now.Sub(cmp.Or(l.owedSince, now)) }

// Answered takes the answer to the probe that left at sent, which also settles all earlier
// ones. An acknowledgement would have waited for the disk too, for about as long as sync.
func (l *Link) Answered(now, sent clock.Time, sync time.Duration) {
	if sent <= l.answered && !mutant.On("overtaken-probe-counts") || sent > l.probed {
		return
	}
	l.answered, l.owedSince, l.receivedAt = sent, sent, now
	if sent == l.probed {
		l.owedSince = 0
	}
	l.trip, l.sync = max(now.Sub(sent), 1), sync
	l.distance = min(cmp.Or(l.distance, l.trip), l.trip)
	l.delivered(now)
	queue, w := l.trip-l.distance, &l.windows[0]
	if queue <= longQueue {
		l.longSince = 0
	}
	if queue+sync <= 2*longQueue {
		l.prompt = sent
	} else {
		l.tardyAt = now
	}
	const syncPart = 8 // A leader commits without its own sync, so only this part of one counts.
	w.trip, w.sync = min(cmp.Or(w.trip, l.trip), l.trip), min(cmp.Or(w.sync, sync), sync)
	w.queue, w.late = max(w.queue, queue), max(w.late, queue+sync/syncPart, time.Microsecond)
}

// Doubt notes that large packets may not get through, until Passed.
func (l *Link) Doubt(now clock.Time) { l.doubtedAt = cmp.Or(l.doubtedAt, now) }

// DoubtedAt returns when the present Doubt began, or zero.
func (l *Link) DoubtedAt() clock.Time { return l.doubtedAt }

// Passed takes the answer to the large probe that left at sent, and reports whether that ends a Doubt.
func (l *Link) Passed(sent, now clock.Time) bool {
	if l.doubtedAt == 0 || sent < l.doubtedAt || sent > now {
		return false
	}
	l.doubtedAt, l.triedSince = 0, 0
	return true
}

// Dwarfs reports whether l's queue is many times any that other has lately had. In an overload some queue is always the longest.
func (l *Link) Dwarfs(other *Link) bool {
	const factor = 8
	return l.queue > factor*max(other.queue, other.windows[1].queue)
}

// Calm reports whether the peer has no queue to speak of, now and in most of the last second. Its disk does not count.
func (l *Link) Calm() bool {
	long := 0
	for _, w := range l.windows[1:] {
		if w.queue > Calm {
			long++
		}
	}
	return l.queue <= Calm && 2*long < len(l.windows)-1
}

// Delay returns how long the peer may take to acknowledge an append, if that is over a second and its queue
// is moving. Answers are then late by little and by much in turn, so it is the longest since they became that late.
func (l *Link) Delay(now clock.Time) time.Duration {
	if now.Sub(l.delayAt) >= backlog {
		return 0
	}
	return l.delay
}

// PromptFor returns for how long after since the peer is known to have had no queue, in the network or for its disk.
func (l *Link) PromptFor(since clock.Time) time.Duration {
	if max(l.tardyAt, l.delayAt) >= since {
		return 0
	}
	return max(l.prompt.Sub(since), 0)
}

// Trip is the shortest round trip of late: what the distance to the peer costs, apart from queues that come and go.
func (l *Link) Trip() time.Duration { return cmp.Or(l.windows[1].trip, l.distance) }

// Lateness is how late the peer has answered in the last second, for the planner to compare with other nodes. It is the
// median of five windows' longest delays: a node that lacks CPU for a quarter of the time is late in every window
// although most of its answers are not, while one pause is late in only one or two. A long wait for an answer counts too. It is zero if most windows had neither.
func (l *Link) Lateness() time.Duration {
	var late [len(l.windows) - 1]time.Duration
	for i, w := range l.windows[1:] {
		late[i] = w.late
	}
	slices.Sort(late[:])
	return late[len(late)/2]
}

// floors returns the least that an acknowledgement has lately taken, if round trips were steady: a queue comes and goes, while a
// delay on the way does not. It also returns the slower of the two nodes' syncs, unless there was a queue, which makes those seem long.
func (l *Link) floors(ownSync time.Duration) (ack, sync time.Duration) {
	whole := l.windows
	answered := slices.DeleteFunc(whole[:], func(w window) bool { return w.trip == 0 })
	if len(answered) == 0 {
		return 0, 0
	}
	w, before := answered[0], whole[1]
	if least := min(w.trip, before.trip); max(l.distance+w.queue, before.trip) <= least+least/4 {
		ack = w.trip + w.sync
	}
	if w.queue < lateCommit {
		sync = max(w.sync, ownSync)
	}
	return ack, sync
}
