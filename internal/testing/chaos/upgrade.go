package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/api"
)

// An upgrade takes a cluster from an old program to this one, back again and forward once more,
// and then finishes. Each of those three passes replaces the program in every slot. The steps come
// between faults, and two faults divide each pass: one meets both versions, and the next follows
// the last step.
type upgrade struct {
	old, current string // The programs. In a run without an upgrade, old is empty.
	halves       int    // How many halves of passes are done.

	finished bool
}

func (u *upgrade) pending() bool { return u.old != "" && !u.finished }

const (
	upgradePasses = 3
	upgradeHalves = 2 * upgradePasses
)

func (r *run) prepareUpgrade() {
	u := &r.upgrade
	u.old, u.current = r.opts.UpgradeFrom, r.nodes[0].Binary
	if u.old != "" {
		r.result.Upgraded = true
		for _, n := range r.nodes {
			n.Binary = u.old
		}
	}
}

// advanceUpgrade takes the next stage of the upgrade if that is due. The stages share the run's
// time equally with the faults that follow the last of them.
func (r *run) advanceUpgrade(ctx context.Context, rng *rand.Rand, elapsed time.Duration) error {
	u := &r.upgrade
	switch {
	case !u.pending() || elapsed < r.opts.For*time.Duration(u.halves)/(upgradeHalves+2):
		return nil
	case u.halves == upgradeHalves:
		return r.finishUpgrade(ctx)
	}
	program, name, firstHalf := u.current, "this version", u.halves%2 == 0
	if u.halves/2 == 1 {
		program, name = u.old, "the old version"
	}
	u.halves++
	var due []slot
	for _, i := range rng.Perm(slots) {
		if r.nodes[i].Binary != program {
			due = append(due, slot(i))
		}
	}
	if firstHalf { // It leaves lasting faults alone, and never takes all the members.
		due = r.pick(rng, len(r.members())/2)
	}
	for _, i := range due {
		if err := r.install(ctx, rng, i, program, name); err != nil {
			return err
		}
	}
	if firstHalf {
		r.checkMixed(ctx)
	}
	return nil
}

// install has a slot run a program, and waits for it to start. The old process is as likely to be
// killed as to be asked to stop.
func (r *run) install(ctx context.Context, rng *rand.Rand, i slot, program, name string) error {
	c, n := r.scene().nodes[i], r.nodes[i]
	if !c.member {
		n.Binary = program
		return nil
	}
	gently := rng.IntN(2) == 0 && c.sound() && !c.cutOff
	r.note("restart %v with %s; gently: %v", r.names([]slot{i}), name, gently)
	if gently {
		r.set(func(c *condition) { c.started = false }, i)
		stopping, cancel := context.WithTimeout(ctx, healTime)
		defer cancel()
		if err := n.Stop(stopping); err != nil {
			r.violate(Survives, r.now(), "%v", err)
		}
	}
	r.kill(i)
	n.Binary = program
	if err := r.start(ctx, i); err != nil {
		return err
	}
	_, err := r.await(ctx, 2*startGrace, func() bool {
		if program == r.upgrade.current && r.someoneIsAway() { // The old program has left no token, and the operator knows the disk.
			if _, err := n.Run(ctx, "trust", c.id.String()); err != nil {
				return false
			}
		}
		return r.scene().nodes[i].started
	})
	return err
}

// checkMixed checks that the two versions agree on the data, and that the upgrade cannot be finished.
func (r *run) checkMixed(ctx context.Context) {
	if r.whole(ctx) {
		if v, _ := r.compareReplicas(ctx); len(v.Mismatches) > 0 {
			r.violate(Upgrades, r.now(), "the replicas differ: %+v", v.Mismatches)
		}
	}
	staying := r.scene().where(func(c condition) bool { return c.sound() && !c.leaving })
	if !slices.ContainsFunc(staying, func(i slot) bool { return r.nodes[i].Binary == r.upgrade.old }) {
		return
	}
	err := r.tryFinish(ctx)
	r.note("an early finish: %v", err)
	if err == nil {
		r.violate(Upgrades, r.now(), "the upgrade was finished while the old version ran")
	}
}

func (r *run) tryFinish(ctx context.Context) error {
	return r.operate(ctx, 2*startGrace, func(ctx context.Context, c api.Cluster) error {
		reached, err := c.FinishUpgrade(ctx)
		if err == nil && reached != version.Binary {
			err = errors.New("the cluster stays at " + reached.String())
		}
		return err
	})
}

// finishUpgrade waits out whatever lasting faults keep a node from answering.
func (r *run) finishUpgrade(ctx context.Context) error {
	var why, failure error
	began := r.now()
	ok, err := r.await(ctx, healTime, func() bool {
		failure, why = r.advanceDrains(ctx), r.tryFinish(ctx)
		return why == nil || failure != nil
	})
	if err == nil && !ok {
		r.violate(Upgrades, began, "it could not be finished: %v", why)
	} else if why == nil {
		r.note("the upgrade is finished")
		r.upgrade.finished = true
	}
	return errors.Join(err, failure)
}
