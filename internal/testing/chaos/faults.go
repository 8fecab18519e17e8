package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/testing/faultinject"
)

const pauseTime = 30 * time.Second

// A fault returns when it is over, except that a pause, a nearly full disk, a join
// and a drain go on underneath the faults that follow.
type fault struct {
	name   string
	inject func(*run, context.Context, *rand.Rand) error
}

var faults = []fault{
	{"kill", (*run).killOne},
	{"kill-majority", (*run).killMajority},
	{"kill-all", (*run).killAll},
	{"kill-planner", (*run).killPlanner},
	{"pause", (*run).pause},
	{"freeze", (*run).freeze},
	{"partition", (*run).partition},
	{"one-way", (*run).oneWay},
	{"partial", (*run).partial},
	{"starve", (*run).starve},
	{"slow-disk", (*run).slowDisk},
	{"stalled-disk", (*run).stalledDisk},
	{"nearly-full", (*run).nearlyFull},
	{"failed-reads", (*run).failedReads},
	{"rot", (*run).rot},
	{"lost-appends", (*run).lostAppends},
	{"all-appends-lost", (*run).allAppendsLost},
	{"pin-limit", (*run).pinLimit},
	{"wiped-disk", (*run).wipedDisk},
	{"old-disk", (*run).oldDisk},
	{"corrupt-disk", (*run).corruptDisk},
	{"surge", (*run).surge},
	{"join", (*run).join},
	{"drain", (*run).drain},
	{"replicas", (*run).changeReplicas},
}

// nameable has those, and the faults that a run has only if it names them.
var nameable = append(slices.Clip(faults), fault{"kill-coordinator", (*run).killCoordinator})

// FaultNames lists what Options.Faults can name.
func FaultNames() []string {
	names := make([]string, len(nameable))
	for i, f := range nameable {
		names[i] = f.name
	}
	return names
}

func chooseFaults(names []string) (deck []fault, err error) {
	if len(names) == 0 {
		return slices.Clone(faults), nil
	}
	for _, name := range names {
		i := slices.Index(FaultNames(), name)
		if i < 0 {
			return nil, fmt.Errorf("there is no fault %q; choose from %s", name, strings.Join(FaultNames(), ", "))
		}
		deck = append(deck, nameable[i])
	}
	return deck, nil
}

// injectFaults deals from a shuffled deck, so that even a short run sees many
// kinds. It stops at the first violation, which more faults would only bury.
func (r *run) injectFaults(ctx context.Context, deck []fault) error {
	shuffler, upgrader := r.random(streamDeck), r.random(streamUpgrade)
	for began := r.now(); (r.now() < began+r.opts.For || r.upgrade.pending()) && !r.failed(); r.result.Faults++ {
		n := r.result.Faults
		if n%len(deck) == 0 {
			shuffler.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		rng := r.random(streamFaults + n)
		if err := r.pass(ctx, between(rng, time.Second, 3*time.Second)); err != nil {
			return err
		}
		if err := r.advanceDrains(ctx); err != nil {
			return err
		}
		if err := r.advanceUpgrade(ctx, upgrader, r.now()-began); err != nil {
			return err
		}
		if err := deck[n%len(deck)].inject(r, ctx, rng); err != nil {
			return err
		}
	}
	return nil
}

// spell draws how long a fault lasts: usually long enough for a silent range to
// break its promise, and sometimes too short for anyone to have reacted.
func spell(rng *rand.Rand) time.Duration {
	if rng.IntN(4) == 0 {
		return between(rng, 0, 2*time.Second)
	}
	return between(rng, 6*time.Second, 10*time.Second)
}

// pick draws up to n members that no lasting fault has hold of.
func (r *run) pick(rng *rand.Rand, n int) (picked []slot) {
	for _, i := range rng.Perm(slots) {
		if c := r.scene().nodes[i]; c.running && c.id != 0 && !c.paused && !c.cutOff && !c.leaving && len(picked) < n {
			picked = append(picked, slot(i))
		}
	}
	return picked
}

func (r *run) members() []slot { return r.scene().where(func(c condition) bool { return c.member }) }

// killFor kills nodes and starts them again. In half the cases their disks stop
// a moment earlier, so that they lose the log writes that a power cut would. In half of those their machines reboot.
func (r *run) killFor(ctx context.Context, rng *rand.Rand, d time.Duration, at []slot) error {
	powerCut := rng.IntN(2) == 0
	if powerCut {
		r.note("cut the power to %v for %.1fs", r.names(at), d.Seconds())
		r.setDisk(faultinject.Disk{Stalled: true}, at...)
		clock.Sleep(ctx, 200*time.Millisecond)
	} else {
		r.note("kill %v for %.1fs", r.names(at), d.Seconds())
	}
	r.kill(at...)
	r.setDisk(faultinject.Disk{}, at...)
	if err := r.pass(ctx, d); err != nil {
		return err
	}
	if powerCut && rng.IntN(2) == 0 && !r.someoneIsAway() {
		return r.reboot(ctx, at)
	}
	return r.start(ctx, at...)
}

// someoneIsAway reports whether a lasting fault would keep a voter from answering a node that starts in doubt.
func (r *run) someoneIsAway() bool {
	return len(r.scene().where(func(c condition) bool { return c.paused || c.cutOff })) > 0
}

// reboot starts nodes without their tokens. All voters are up, so no range is excused, and every doubt must end unaided.
func (r *run) reboot(ctx context.Context, at []slot) error {
	r.note("reboot %v", r.names(at))
	for _, i := range at {
		if err := r.nodes[i].LoseToken(); err != nil {
			return err
		}
	}
	began := r.now()
	if err := r.start(ctx, at...); err != nil {
		return err
	}
	ended, err := r.await(ctx, healTime, func() bool {
		return !slices.ContainsFunc(at, func(i slot) bool {
			id, _ := identity.Read(r.nodes[i].Dir) // A node that has yet to join has no doubt.
			return !r.scene().nodes[i].started || id.Doubted
		})
	})
	if err == nil && !ended {
		r.violate(Heals, began, "one of %v is still in doubt, although all nodes are up", r.names(at))
	}
	return err
}

func (r *run) killOne(ctx context.Context, rng *rand.Rand) error {
	return r.killFor(ctx, rng, spell(rng), r.pick(rng, 1))
}

func (r *run) killMajority(ctx context.Context, rng *rand.Rand) error {
	return r.killFor(ctx, rng, spell(rng), r.pick(rng, len(r.members())/2+1))
}

func (r *run) killAll(ctx context.Context, rng *rand.Rand) error {
	return r.killFor(ctx, rng, between(rng, 0, 2*time.Second), r.members())
}

func (r *run) killPlanner(ctx context.Context, rng *rand.Rand) error {
	d, at := spell(rng), r.pick(rng, 1)
	if status, err := r.status(ctx); err == nil && status.Planner != 0 && r.scene().slotOf(status.Planner) != noSlot {
		at = []slot{r.scene().slotOf(status.Planner)}
		r.note("the planner is %v", status.Planner)
	}
	return r.killFor(ctx, rng, d, at)
}

// pause stops a node for long enough to be replaced. It may then wake cut off
// from its peers, so that clients reach it before the news does.
func (r *run) pause(ctx context.Context, rng *rand.Rand) error {
	at, cutOff := r.pick(rng, 1), rng.IntN(2) == 0
	return r.pauseNode(ctx, at, cutOff, false)
}

// freeze is a pause in which the node's clock stands still. It wakes cut off, and believes in its leases.
func (r *run) freeze(ctx context.Context, rng *rand.Rand) error {
	return r.pauseNode(ctx, r.pick(rng, 1), true, true)
}

func (r *run) pauseNode(ctx context.Context, at []slot, cutOff, withClock bool) error {
	if len(at) == 0 || len(r.scene().where(func(c condition) bool { return c.paused })) > 0 {
		return nil
	}
	r.note("pause %v for %v; wakes cut off: %v; with its clock: %v", r.names(at), pauseTime, cutOff, withClock)
	i := at[0]
	if withClock {
		r.proxies[i].SlowClock(1)
		clock.Sleep(ctx, 50*time.Millisecond) // For the node to hear of that.
	}
	r.wakeAt[i], r.joinAt[i] = r.now()+pauseTime, r.now()+pauseTime+2*time.Second
	r.set(func(c *condition) { c.paused, c.cutOff = true, cutOff }, i)
	r.nodes[i].Pause()
	r.proxies[i].SlowClock(0) // It hears of that as it wakes.
	return r.pass(ctx, 6*time.Second)
}

// cutFor cuts the links that match, for a spell.
func (r *run) cutFor(ctx context.Context, rng *rand.Rand, what string, cut func(from, to slot) bool) error {
	d, lossy := spell(rng), rng.IntN(2) == 0
	r.note("%s for %.1fs; connections break: %v", what, d.Seconds(), lossy)
	r.change(func(s *scene) {
		s.lossy = lossy
		for from := range slot(slots) {
			for to := range slot(slots) {
				s.cut[from][to] = cut(from, to)
			}
		}
	})
	defer r.change(func(s *scene) { s.cut = [slots][slots]bool{} })
	return r.pass(ctx, d)
}

func (r *run) partition(ctx context.Context, rng *rand.Rand) error {
	side := r.pick(rng, 1+rng.IntN(3))
	return r.cutFor(ctx, rng, fmt.Sprintf("partition %v from the rest", r.names(side)), func(from, to slot) bool {
		return slices.Contains(side, from) != slices.Contains(side, to)
	})
}

func (r *run) oneWay(ctx context.Context, rng *rand.Rand) error {
	at := r.pick(rng, 1)
	if rng.IntN(2) == 0 {
		return r.cutFor(ctx, rng, fmt.Sprintf("%v hears nobody", r.names(at)), func(_, to slot) bool { return slices.Contains(at, to) })
	}
	return r.cutFor(ctx, rng, fmt.Sprintf("nobody hears %v", r.names(at)), func(from, _ slot) bool { return slices.Contains(at, from) })
}

// partial parts one node from a few, while the others still reach them all.
func (r *run) partial(ctx context.Context, rng *rand.Rand) error {
	at := r.pick(rng, 2+rng.IntN(3))
	if len(at) < 2 {
		return nil
	}
	return r.cutFor(ctx, rng, fmt.Sprintf("part %v from %v", r.names(at[:1]), r.names(at[1:])), func(from, to slot) bool {
		return (from == at[0] && slices.Contains(at, to)) || (to == at[0] && slices.Contains(at, from))
	})
}

// starve stops one or two nodes for much of every 20 ms. That excuses no range from answering.
func (r *run) starve(ctx context.Context, rng *rand.Rand) error {
	at, d, percent := r.pick(rng, 1+rng.IntN(2)), spell(rng), []int{25, 50, 75, 90}[rng.IntN(4)]
	r.note("stop %v for %d%% of the time, for %.1fs", r.names(at), percent, d.Seconds())
	r.set(func(c *condition) { c.starved = true }, at...)
	defer r.set(func(c *condition) { c.starved = false }, at...)
	for _, i := range at {
		defer r.nodes[i].Starve(float64(percent) / 100)()
	}
	return r.pass(ctx, d)
}

func (r *run) slowDisk(ctx context.Context, rng *rand.Rand) error {
	delay := between(rng, 20*time.Millisecond, 450*time.Millisecond).Round(time.Millisecond)
	return r.diskFor(ctx, rng, fmt.Sprintf("slow by %v", delay), faultinject.Disk{Delay: delay}, r.pick(rng, 1+rng.IntN(2)))
}

func (r *run) stalledDisk(ctx context.Context, rng *rand.Rand) error {
	return r.diskFor(ctx, rng, "stall", faultinject.Disk{Stalled: true}, r.pick(rng, 1))
}

func (r *run) diskFor(ctx context.Context, rng *rand.Rand, what string, disk faultinject.Disk, at []slot) error {
	d := spell(rng)
	r.note("%s the disks of %v for %.1fs", what, r.names(at), d.Seconds())
	r.setDisk(disk, at...)
	defer r.setDisk(faultinject.Disk{}, at...)
	return r.pass(ctx, d)
}
