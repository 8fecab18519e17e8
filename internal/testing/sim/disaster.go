package sim

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/recovery"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
)

// RunDisaster plays a run in which, at a random moment of a storm, more is destroyed than Drover
// survives unaided. An operator then runs `drover recover` until it succeeds, while clients, moves and
// splits go on, and survivors crash. Such a run may lose writes, so it has checks of its own: see tally.go.
func RunDisaster(seed uint64, trace io.Writer) Result {
	d := newDice(seed)
	p := drawProfile(d)
	p.nodes, p.sickness, p.longest = oneOf(d, 5, 5, 6), false, min(p.longest, 10*time.Second)
	p.keys, p.driftPPM = max(p.keys, 4), min(p.driftPPM, 10_000)
	p.adminOps = slices.DeleteFunc(slices.Clone(allAdminOps), func(op adminOp) bool { return op.name == "resize" })
	for range d.IntN(4) {
		p.adminOps = append(p.adminOps, adminOp{"split", requestSplit})
	}
	amidPairs := seed%FirstSeedOfFive >= FirstSeedOfPairs
	if amidPairs { // Some ranges must outlive others.
		p.planning, p.keys, p.adminOps = true, max(p.keys, 8), append(p.adminOps, slices.Repeat([]adminOp{{"split", requestSplit}}, 4)...)
	}
	p.addMerges()
	c := newCluster(d, p, trace)
	c.disaster = &disaster{c: c, interruptions: sometimes(d, 0.6, 1, 2, 4), misjudges: d.chance(0.3), amidPairs: amidPairs}
	return c.result(seed, c.disaster.play)
}

// A disaster is the story of one such run.
type disaster struct {
	c     *cluster
	lost  []api.NodeName
	tally *tally

	interruptions int    // How many are still to come.
	misjudges     bool   // Some working ranges are held up while they are probed, and so are taken for dead.
	disturbed     bool   // A survivor has crashed or been held up since the disaster.
	interrupt     func() // Ends the recovery that is running, as Ctrl-C does.
	fenced        bool
	amidPairs     bool
}

func (d *disaster) play() {
	c := d.c
	c.startControlPlane(c.profile.deadAfter, !c.profile.planning)
	for _, n := range c.nodes {
		n.start()
	}
	load := c.startWorkload()
	d.tally = c.startTally()
	enemy, stopOperator := c.startNemesis(load), c.startOperator()
	c.startStaleNews()
	c.noisy = true
	c.runFor(c.between(2*time.Second, 15*time.Second))
	d.strike(enemy)
	c.net.intercept = nil

	report := d.recoverUntilDone()
	c.net.intercept = nil
	c.tracef("RECOVERED without %v: %+v", report.Lost, report.Spans)
	c.runFor(2 * time.Second)
	stopOperator()
	c.resumePlanning(c.profile.deadAfter)
	if len(c.stayingNodes()) < c.replicas {
		c.replicas = ranges.Copies
	}
	if c.profile.enlarged { // A recovery may have lost the latest setting.
		c.setReplicas(c.replicas)
	}
	c.dismissRestore()
	c.checkAvailable()
	load.stopped, d.tally.stopped = true, true
	d.tally.check(report)

	c.await(c.commandPending, c.untidy, c.uneven, c.keepsAside)
	c.await(c.unswept)
	c.checkChecksums()
	c.await(c.untidy, c.uneven, c.talking, c.misreported)
	c.checkData()
	if s, _ := c.status(); len(s.Recoveries) == 0 || len(s.Recoveries[len(s.Recoveries)-1].Lost)+len(s.Recoveries[0].Lost) < len(d.lost) {
		c.violated(Recovers, "the status remembers %+v, after the loss of %v", s.Recoveries, d.lost)
	}
}

// strike destroys nodes, most often in the midst of a step of a move or a split, and ends all other faults.
func (d *disaster) strike(enemy *nemesis) {
	c := d.c
	var victims []*node
	want := oneOf(c.dice, "", "split", "split", "add-learner", "enter-joint", "enter-joint", "leave-joint", "elected")
	if c.profile.merging {
		want = oneOf(c.dice, want, "frozen", "merged")
	}
	if d.amidPairs {
		c.noisy = false
		enemy.healUntil(forever) // Few transactions commit in a storm.
		c.runFor(5 * time.Second)
		victims = d.leaveUnresolved()
	} else if want != "" {
		c.watch = func(m moment) {
			enemy.ambush(m)
			if m.name == want && victims == nil {
				victims = []*node{c.node(m.node), c.node(pick(c.dice, m.desc.Replicas).Node)}
			}
		}
		c.runUntil(5*time.Second, func() bool { return victims != nil })
		c.runFor(c.between(10*us, 4*(c.profile.latency+c.profile.sync)))
	}
	for _, i := range c.Perm(len(c.nodes)) {
		victims = append(victims, c.nodes[i])
	}
	lose := oneOf(c.dice, 0, 2, 2, 2, 2, len(c.nodes)-ranges.Copies)
	if c.replicas != ranges.Copies {
		lose = min(lose*3/2, len(c.nodes)-ranges.Copies)
	}
	for _, n := range victims {
		if len(d.lost) < lose && !n.destroyed {
			c.tracef("DISASTER %v is destroyed", n.id)
			n.destroyed, d.lost = true, append(d.lost, api.NodeName{ID: n.id})
			n.stop(true)
		}
	}
	c.noisy = false
	enemy.healUntil(forever)
	if lose == 0 || c.chance(0.3) {
		d.damageSurvivors()
	}
	for _, n := range c.nodes {
		if n.destroyed && n.rottenEntry == nil && c.chance(0.15) {
			c.count("store-set-aside")
			host := pick(c.dice, c.stayingNodes())
			host.keep(fmt.Sprint(n.id, "/data"), archive{Engine: n.data})
			host.keptLogs[fmt.Sprint(n.id, "/log")] = n.files
		}
	}
	c.runFor(c.between(ms, 5*time.Second))
}

// damageSurvivors takes replicas without regard to whether they are the last. Most nodes keep their
// data from before, in which some keys cannot be read.
func (d *disaster) damageSurvivors() {
	c := d.c
	for _, n := range c.stayingNodes() {
		if !n.running() || c.chance(0.2) {
			continue
		}
		keeps := c.chance(0.8)
		n.restartWithout(func(storedReplica, []*rangeLedger) bool {
			if keeps {
				i := c.IntN(c.profile.keys)
				hole := ranges.Span{Start: string(userKey(i)) + "/", End: string(userKey(i+c.IntN(2))) + "/3"}
				n.keep("damaged", archive{n.data.Clone(), ranges.Union(hole)})
				keeps = false
			}
			return c.chance(0.8)
		})
	}
}

func (n *node) keep(dir string, data archive) {
	if n.keptData == nil {
		n.keptData, n.keptLogs = map[string]archive{}, map[string]*memfs.FS{}
	}
	n.keptData[dir] = data
}

// recoverUntilDone runs the command on any survivor, again and again. With no interruption left, it must succeed soon.
func (d *disaster) recoverUntilDone() (report api.Recovery) {
	c := d.c
	cutsRecord := d.amidPairs && c.chance(0.5)
	for undisturbed := 0; ; cutsRecord = false {
		c.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(c.stayingNodes(), func(n *node) bool { return !n.running() }) })
		p, left := pick(c.dice, c.stayingNodes()).process, d.interruptions
		ctx, cancel := context.WithCancel(context.Background())
		d.interrupt = cancel
		var outcome struct {
			report api.Recovery
			err    error
			over   bool
		}
		c.tracef("RECOVER on %v", p.id)
		var env recovery.Env = survivor{p}
		if cutsRecord {
			env = unrecorded{survivor{p}}
		}
		p.spawn(func() {
			req := api.RecoverRequest{Lost: d.lost, AllowEmpty: true, Yes: true}
			outcome.report, outcome.err = recovery.Run(ctx, env, p.id.String(), req, time.Time{})
			outcome.over = true
		})
		if !c.runUntil(10*time.Minute, func() bool { return outcome.over || p.dead }) {
			c.violated(Recovers, "a recovery does not end")
		}
		if outcome.over && outcome.err == nil {
			return outcome.report
		}
		c.tracef("RECOVER ends with %v", outcome.err)
		c.count("recovery-repeated")
		if left == d.interruptions && !cutsRecord {
			undisturbed++
		}
		if undisturbed > 2 {
			c.violated(Recovers, "a recovery that nothing interrupts fails again: %v", outcome.err)
		}
	}
}

// beforeCall is told of each call that a recovery makes, and is the moment for interruptions and checks.
func (d *disaster) beforeCall(ctx context.Context, method string) error {
	c := d.c
	switch {
	case method == "bar" && d.misjudges:
		d.misjudges, d.disturbed = false, true
		d.holdUpRanges()
	case method == "fence" && !d.fenced:
		d.fenced, c.net.intercept = true, nil
		d.tally.noteWhatSurvives()
		d.countSurvivors()
	}
	odds := map[string]float64{"bar": 0.03, "probe": 0.002, "fence": 0.1, "inventory": 0.05, "rebuild": 0.15, "entries": 0.1}[method]
	if d.interruptions > 0 && c.chance(odds) {
		d.interruptions--
		c.count("recovery-interrupted-at-" + method)
		victim, interrupt := pick(c.dice, c.stayingNodes()), d.interrupt
		if c.chance(0.3) { // The other survivors may never be told of this step.
			interrupt()
			return nil
		}
		c.after(c.between(10*us, 4*(c.profile.latency+c.profile.turn)), func() {
			if c.chance(0.4) {
				interrupt()
				return
			}
			d.disturbed = true
			victim.stop(c.chance(0.5))
			c.after(c.between(ms, 2*time.Second), victim.start)
		})
	}
	return ctx.Err()
}

// holdUpRanges loses the messages of some ranges until the first fence or the end of the recovery.
func (d *disaster) holdUpRanges() {
	c := d.c
	slow := subset(c.dice, c.ledger.all, 0.4)
	c.count("ranges-held-up")
	c.net.intercept = func(_, _ ranges.NodeID, m *wire.Message, _ func()) bool {
		return slices.ContainsFunc(slow, func(r *rangeLedger) bool { return r.id == m.Range })
	}
}

// countSurvivors counts the states that a recovery must cope with, to show that runs reach them.
func (d *disaster) countSurvivors() {
	c := d.c
	for _, n := range c.stayingNodes() {
		if n.process == nil {
			continue
		}
		for _, id := range n.process.store.Ranges() {
			s, _ := n.process.store.Status(id)
			r := c.ledger.byID[id]
			if r == nil || c.hasMajority(r, r.latest().Generation) {
				continue
			}
			if s.Desc.Joint() {
				c.count("survivor-is-joint")
			}
			if s.Desc.Span != r.latest().Span {
				c.count("survivor-missed-a-split")
			}
			if r.latest().Removed(s.ID) {
				c.count("survivor-was-removed")
			}
		}
	}
}

// checkDead requires that a range which is being set aside could not have gone on, or is frozen for a merge.
func (d *disaster) checkDead(r *rangeLedger) {
	if c := d.c; !d.disturbed && d.tally.working[r] && !r.frozen {
		c.violated(Recovers, "%v had a majority, but is set aside", r.latest())
	}
}

// keepsAside complains of a node that has yet to delete what a recovery set aside.
func (c *cluster) keepsAside() string {
	for _, n := range c.nodes {
		if p := n.process; p != nil && p.store.Stats().Aside > 0 {
			return fmt.Sprintf("%v keeps %d replicas aside", n.id, p.store.Stats().Aside)
		}
	}
	return ""
}
