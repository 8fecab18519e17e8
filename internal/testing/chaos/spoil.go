package chaos

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// spoil harms the disk of a node that holds replicas, and returns only when the
// cluster has made up for it, so that no range ever has two replicas spoiled.
// harm leaves the node running.
func (r *run) spoil(ctx context.Context, rng *rand.Rand, what string, harm func(slot) error) error {
	at := r.pick(rng, slots)
	i := slices.IndexFunc(at, func(i slot) bool { return r.trace.votingOn(r.scene().nodes[i].id) != nil })
	if i < 0 || len(at) < 2 { // An old disk can only be caught by a witness.
		return nil
	}
	victim, id, began := at[i], r.scene().nodes[at[i]].id, r.now()
	r.note("%s the disk of %v", what, r.names(at[i:i+1]))
	r.set(func(c *condition) { c.spoiled = true }, victim)
	if err := harm(victim); err != nil {
		return err
	}
	var failure error
	repaired, err := r.await(ctx, healTime, func() bool {
		failure = r.advanceDrains(ctx)
		c := r.scene().nodes[victim]
		return failure != nil || r.failed() || (r.trace.votingOn(id) == nil && (!c.member || (c.id != 0 && c.id != id)))
	})
	if err == nil && !repaired {
		r.violate(Heals, began, "%v was %v before its disk was spoiled, and is %v now; that one votes in %v",
			r.nodes[victim], id, r.scene().nodes[victim].id, r.trace.votingOn(id))
	}
	if r.trace.votingOn(id) == nil {
		r.note("%v has been replaced", id)
	}
	r.set(func(c *condition) { c.spoiled = false }, victim)
	return errors.Join(err, failure)
}

func (r *run) wipedDisk(ctx context.Context, rng *rand.Rand) error {
	return r.spoil(ctx, rng, "wipe", func(i slot) error {
		r.kill(i)
		return errors.Join(os.RemoveAll(r.nodes[i].Dir), r.start(ctx, i))
	})
}

// oldDisk puts back a copy that was taken either between two boots or, which
// leaves less evidence, in the middle of one.
func (r *run) oldDisk(ctx context.Context, rng *rand.Rand) error {
	return r.spoil(ctx, rng, "copy, and later restore,", func(i slot) (err error) {
		n, backup := r.nodes[i], r.nodes[i].Dir+".copy"
		if rng.IntN(2) == 0 {
			r.kill(i)
			err = errors.Join(os.CopyFS(backup, os.DirFS(n.Dir)), r.start(ctx, i))
		} else {
			n.Pause()
			clock.Sleep(ctx, 100*time.Millisecond) // Lets system calls under way finish.
			err = os.CopyFS(backup, os.DirFS(n.Dir))
			n.Resume()
		}
		if err = errors.Join(err, r.pass(ctx, startGrace+time.Second)); err != nil {
			return err
		}
		r.kill(i)
		r.note("%v returns with the copy", n)
		return errors.Join(os.RemoveAll(n.Dir), os.Rename(backup, n.Dir), r.start(ctx, i))
	})
}

// corruptDisk damages one file of a node that is down. One time in four it is the log's.
func (r *run) corruptDisk(ctx context.Context, rng *rand.Rand) error {
	if rng.IntN(4) == 0 {
		return r.corruptLog(ctx, rng)
	}
	return r.corruptData(ctx, rng)
}

// corruptData may cost a node all its data. It must heal unaided, and keep its ID.
func (r *run) corruptData(ctx context.Context, rng *rand.Rand) error {
	at := r.pick(rng, 1)
	if len(at) == 0 {
		return nil
	}
	i, began := at[0], r.now()
	r.note("corrupt the data of %v", r.names(at))
	r.set(func(c *condition) { c.rotten = true }, i)
	defer r.set(func(c *condition) { c.rotten = false }, i)
	r.kill(i)
	if err := errors.Join(r.damageFile(rng, filepath.Join(r.nodes[i].Dir, "store", "data")), r.start(ctx, i)); err != nil {
		return err
	}
	if err := r.pass(ctx, scrubWithin); err != nil {
		return err
	}
	if v, _ := r.compareReplicas(ctx); len(v.Mismatches) > 0 {
		r.violate(Heals, r.now(), "damaged data was taken for sound: %+v", v.Mismatches)
	}
	healed, err := r.await(ctx, healTime, func() bool { return r.failed() || r.whole(ctx) })
	if err == nil && !healed {
		r.violate(Heals, began, "%v has not recovered from damage to its data", r.names(at))
	}
	return err
}

// corruptLog may cost the node its store. If the node goes on, it is drained like any whose
// disk is suspect: left in, it could find more of the damage while another disk is spoiled.
func (r *run) corruptLog(ctx context.Context, rng *rand.Rand) error {
	return r.spoil(ctx, rng, "corrupt", func(i slot) error {
		id := r.scene().nodes[i].id
		r.kill(i)
		if err := errors.Join(r.damageFile(rng, filepath.Join(r.nodes[i].Dir, "store", "log")), r.start(ctx, i)); err != nil {
			return err
		}
		noticed := func() bool { return r.scene().nodes[i].id != id }
		if ok, err := r.await(ctx, startGrace, noticed); ok || err != nil {
			return err
		}
		if v, _ := r.compareReplicas(ctx); len(v.Mismatches) > 0 {
			r.violate(Heals, r.now(), "damaged data was taken for sound: %+v", v.Mismatches)
		}
		if ok, err := r.await(ctx, time.Second, noticed); ok || err != nil {
			return err
		}
		r.note("%v has kept its store, and is drained", r.nodes[i])
		r.set(func(c *condition) { c.leaving = true }, i)
		if len(r.scene().where(func(c condition) bool { return c.member && !c.leaving })) < r.fewestNodes() {
			return r.join(ctx, rng)
		}
		return nil
	})
}

// damageFile flips bits in, cuts short or deletes one of the files under dir.
func (r *run) damageFile(rng *rand.Rand, dir string) error {
	byKind := map[string][]string{} // Or tables would be nearly all that is hit.
	err := filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return err
		}
		info, err := e.Info()
		if err == nil && info.Size() > 0 {
			byKind[filepath.Ext(path)] = append(byKind[filepath.Ext(path)], path)
		}
		return err
	})
	if err != nil || len(byKind) == 0 {
		return err
	}
	paths := byKind[slices.Sorted(maps.Keys(byKind))[rng.IntN(len(byKind))]]
	path := paths[rng.IntN(len(paths))]
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	used := max(1, len(bytes.TrimRight(content, "\x00")))
	switch name, _ := filepath.Rel(dir, path); rng.IntN(4) {
	case 0:
		r.note("delete %s", name)
		return os.Remove(path)
	case 1:
		r.note("cut %s in half", name)
		return os.Truncate(path, int64(used/2))
	default:
		r.note("flip bits in %s", name)
		for range 1 + used/4096 {
			content[rng.IntN(used)] ^= 1 << rng.IntN(8)
		}
		return os.WriteFile(path, content, 0o600)
	}
}
