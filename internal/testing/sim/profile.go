package sim

import (
	"fmt"
	"time"

	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/kv/store"
)

// A profile is the kind of world that a run takes place in. Each seed draws its
// own, with many things switched off: with all faults on at once, each hides the
// states that the others need.
type profile struct {
	nodes, initialVoters int
	enlarged             bool // See FirstSeedOfFive.
	zones                int
	countsParts          bool // New ranges get small IDs, and not the hashes of real ones.
	settings             store.Settings
	log                  raftlog.Options

	// Small ones leave replicas waiting after a turn, as a busy node does. Zero is the store's default.
	shards, advancesPerTurn int
	loops                   int // Zero is one whose turns take no time.
	leastCredit             int64
	shelveAbove             int64
	maxPinnedBytes          int64

	askers bool // Every other client confirms its reads itself.

	refusals bool // A killed node's machine refuses connections. So do some links that are cut, and a few that are sound.

	unsettle float64 // The chance that a replica leaves Raft's steady path when it advances.

	sessionBudget int64 // Of most nodes. Zero for no limit.

	latency    time.Duration // One way.
	sync       time.Duration
	flush      time.Duration // From a request to flush the data until it is durable.
	flushEvery time.Duration // Without a request; zero for never.
	warm       time.Duration // What it takes to cache a range.
	turn       time.Duration // The longest that a loop gathers input before a turn.
	driftPPM   int64         // The most that a clock gains or loses, in a million.

	// Noise: the shares of messages that are lost, late and repeated.
	loss, late, repeat float64
	lostAnswers        float64
	longest            time.Duration // Of delays and faults.
	transferStep       time.Duration // The longest step of a snapshot transfer.
	transferFailure    float64
	lingering          float64 // How much likelier than even it is that a snapshot takes another step.

	faults   []fault
	faultGap time.Duration
	ambush   float64       // The chance that a moment draws a fault.
	lull     time.Duration // How long faults then stay as they are.

	merging bool // See profile.merge.

	adminOps  []adminOp
	adminGap  time.Duration
	planning  bool // The planner moves replicas during the faults too, not only after them.
	deadAfter time.Duration
	sickness  bool // Before the end, one node stays sick until it is replaced.

	clients, keys, valueBytes int
	pipelines                 int // Clients that have many commands on one key in flight.
	think                     time.Duration
	expiringKeys              int // Further keys, with clients of their own, that are given times to live.
}

// plainProfile has no noise and no faults, and is where scripts take place.
func plainProfile(nodes int) profile {
	return profile{
		nodes: nodes, initialVoters: min(nodes, 3), zones: 1, countsParts: true,
		settings: store.Settings{RangeBytes: 1 << 30},
		log:      raftlog.Options{SegmentBytes: 8 << 10, RetentionBytes: 8 << 10, LimitBytes: 256 << 10},
		latency:  ms, sync: ms, flush: 10 * ms, flushEvery: time.Second, turn: 10 * us,
		longest: time.Second, transferStep: ms,
		keys: 8, valueBytes: 1,
	}
}

func drawProfile(d dice) profile {
	segment := oneOf[int64](d, 4<<10, 4<<10, 8<<10, 64<<10)
	p := profile{
		nodes:         oneOf(d, 3, 4, 4, 4, 5, 5, 6),
		initialVoters: oneOf(d, 1, 3, 3, 3),
		zones:         oneOf(d, 1, 1, 3),
		settings:      store.Settings{RangeBytes: oneOf[int64](d, 1<<30, 1<<30, 600, 1500), SplitByLoad: d.chance(0.5)},
		log: raftlog.Options{
			SegmentBytes:   segment,
			RetentionBytes: segment,
			LimitBytes:     segment * oneOf[int64](d, 4, 8, 64),
			CacheBytes:     oneOf[int64](d, 1<<10, 1<<20),
		},

		latency:    d.between(100*us, 20*ms),
		sync:       d.between(100*us, 20*ms),
		flush:      d.between(ms, 500*ms),
		flushEvery: sometimes(d, 0.7, 200*ms, 2*time.Second),
		turn:       d.between(10*us, 2*ms),
		driftPPM:   sometimes[int64](d, 0.8, 10_000),

		loss:            sometimes(d, 0.5, 0.002, 0.02, 0.1),
		late:            sometimes(d, 0.5, 0.002, 0.02, 0.1),
		repeat:          sometimes(d, 0.4, 0.01, 0.1),
		lostAnswers:     sometimes(d, 0.5, 0.02, 0.2),
		longest:         oneOf(d, 2*time.Second, 5*time.Second, 10*time.Second),
		transferStep:    d.between(ms, time.Second),
		transferFailure: sometimes(d, 0.5, 0.02, 0.1),

		faults:   subset(d, allFaults, 0.35),
		faultGap: d.between(300*ms, 4*time.Second),
		ambush:   sometimes(d, 0.8, 0.02, 0.05, 0.15),
		lull:     d.between(500*ms, 5*time.Second),

		adminOps:  subset(d, allAdminOps, 0.5),
		adminGap:  d.between(100*ms, time.Second),
		planning:  d.chance(0.5),
		sickness:  d.chance(0.2),
		deadAfter: oneOf(d, 3*time.Second, 6*time.Second),

		pipelines:  oneOf(d, 0, 1, 2),
		clients:    2 + d.IntN(4),
		keys:       oneOf(d, 2, 4, 8, 12),
		valueBytes: oneOf(d, 8, 200, 600),
		think:      d.between(100*ms, 600*ms),

		shards:          oneOf(d, 0, 1, 2),
		advancesPerTurn: oneOf(d, 0, 1, 2),

		maxPinnedBytes: sometimes[int64](d, 0.3, 200, 2<<10),
	}
	p.settings.LogScrubBytesPerS = sometimes[int64](d, 0.5, 4<<10, 1<<20)
	p.warm = p.transferStep
	p.planning = p.planning || p.initialVoters == 1
	if d.chance(0.02) { // Long enough for ranges to forget the writes that they have seen.
		p.longest, p.lull, p.think = 200*time.Second, 70*time.Second, time.Second
	} else if d.chance(0.5) { // Reads promise to need no clocks.
		p.driftPPM = 200_000
	}
	if p.driftPPM <= 10_000 { // Forgetting within seconds is safe only with clocks as good as we assume.
		p.sessionBudget = sometimes[int64](d, 0.4, 1, 1, 1000)
		p.expiringKeys = sometimes(d, 0.5, 1, 2, p.keys) // So is expiry.
	}
	if p.expiringKeys > 0 && d.chance(0.7) {
		p.driftPPM = min(p.driftPPM, crystalPPM)
	}
	p.askers, p.refusals = true, d.seed%3 == 1
	p.unsettle = sometimes(d, 0.5, 0.01, 0.1, 0.5)
	p.loops = sometimes(d, 0.5, 2, 3)
	if d.seed%MergingSeeds >= FirstLaggingSeed {
		p.lag(d)
	} else if d.seed%MergingSeeds >= FirstSeedOfFive {
		p.enlarge(d)
	}
	p.leastCredit = sometimes[int64](d, 0.3, 2<<10, 8<<10)
	if d.seed >= MergingSeeds {
		p.merge(d)
	}
	return p
}

func (p profile) String() string {
	return fmt.Sprintf("nodes=%d initial-voters=%d zones=%d %+v log=%+v\n"+
		"\tlatency=%v sync=%v flush=%v/%v turn=%v drift=%dppm loss=%v late=%v repeat=%v longest=%v\n"+
		"\tfaults=%v admin-ops=%v planning=%v dead-after=%v pin-limit=%d session-budget=%d",
		p.nodes, p.initialVoters, p.zones, p.settings, p.log,
		p.latency, p.sync, p.flush, p.flushEvery, p.turn, p.driftPPM, p.loss, p.late, p.repeat, p.longest,
		p.faults, p.adminOps, p.planning, p.deadAfter, p.maxPinnedBytes, p.sessionBudget)
}
