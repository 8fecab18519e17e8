package job

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/backup/worker"
	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/cluster/rpc"
)

// A restore is the job of Restore or Dismiss. It owns the cluster through a record in the system range, and keeps
// clients out through a gate in every other range. Each step is recorded before it is taken, so any command can go on from it:
//
//  1. Unproven, with a closed gate. The ranges are closed, and then searched for a key.
//  2. Loading, and at last Complete. All keys are the restore's.
//  3. Opening. Clients may write to some ranges, so nothing is ever loaded again.
//  4. No backup. All ranges are open.
type restore struct {
	*job
	manifest *archive.Manifest
	record   worker.Restore  // What the system range is known to hold.
	recovery ranges.Recovery // The cluster's latest, when the record was read.
	found    worker.Survey   // Of a prefix.
	ofPrefix bool            // It is the job of RestorePrefix, which has steps of its own.
}

// look reads the record, and searches the cluster for a key.
func (r *restore) look(ctx context.Context) (worker.Vacancy, error) {
	found, err := call(ctx, r.job, worker.CheckVacancy, rpc.None{})
	r.record, r.recovery = found.Restore, found.Recovery
	return found, err
}

var errLostKeys = errors.New("`drover recover` has run while the restore was letting clients in, so keys may be missing in the spans that it lists. " +
	"Loading them again might overwrite what clients have written: restore into a new cluster")

// mayHaveLostKeys reports whether a recovery has followed a complete load, which can no longer be repeated.
func (r *restore) mayHaveLostKeys() bool {
	return r.record.Opening() && r.record.Complete && r.record.Recovery != r.recovery
}

// endOpening goes on from a record that is opening, and reports whether the cluster then holds all of this backup.
// If nothing vouches for the cluster's keys it leaves the record, so that every later run fails too.
func (r *restore) endOpening(ctx context.Context, found worker.Vacancy) (loaded bool, _ error) {
	switch {
	case found.Key == nil:
	case r.record.Uncertain:
		return false, worker.ErrUncertain
	case r.mayHaveLostKeys():
		return false, errLostKeys
	}
	loaded = r.record.Complete && r.record.Backup == r.manifest.ID && !r.mayHaveLostKeys()
	return loaded, r.open(ctx)
}

// firstRecord returns the record with which this run will load, or an error if the cluster cannot take the backup.
func (r *restore) firstRecord(ctx context.Context, found worker.Vacancy) (mine worker.Restore, err error) {
	mine = worker.Restore{Backup: r.manifest.ID, Run: rand.Uint64(), Recovery: r.recovery, Gate: r.record.Gate.Reclosed(r.recovery)}
	switch {
	case found.Key == nil:
	case r.record.Uncertain:
		err = worker.ErrUncertain
	case r.record.Unproven:
		err = r.giveWay(ctx, *found.Key)
	case r.record.Backup == mine.Backup:
		if r.record.Recovery == mine.Recovery {
			mine.Loaded = r.record.Loaded
		}
	case r.record.Backup != "":
		err = holdsAnother(r.record.Backup)
	default:
		err = notEmpty(*found.Key)
	}
	return mine, err
}

func holdsAnother(backup archive.ID) error {
	return fmt.Errorf("the cluster holds an unfinished restore of another backup, %s; resume that, or start a new cluster", backup)
}

func notEmpty(key api.Key) error {
	return fmt.Errorf("the cluster is not empty: it holds the key %.40q; restore into a new one", key)
}

// claim makes this run the owner of the cluster's restore, and closes all ranges.
// It fails if another run has changed the record meanwhile.
func (r *restore) claim(ctx context.Context, mine worker.Restore) error {
	previous := r.record
	if previous.Backup == mine.Backup && !previous.Uncertain && !previous.Unproven {
		return r.close(ctx, mine)
	}
	// Checking the backup may have taken hours, and a cluster that has come into use meanwhile must not be closed.
	if found, err := call(ctx, r.job, worker.CheckVacancy, rpc.None{}); err != nil {
		return err
	} else if found.Key != nil && found.Restore.Backup == "" {
		return notEmpty(*found.Key)
	}
	first, displaces := mine, previous.Backup != "" && !previous.Unproven
	if displaces {
		first.Backup, first.Uncertain = previous.Backup, previous.Uncertain // Any keys stay that restore's.
	} else {
		first.Unproven = true
	}
	if err := r.close(ctx, first); err != nil {
		return err
	}
	if displaces && !awaitPermits(ctx) {
		return ctx.Err()
	}
	switch found, err := call(ctx, r.job, worker.CheckVacancy, rpc.None{}); {
	case err != nil:
		return err
	case found.Key == nil:
		return r.swap(ctx, mine)
	case first.Unproven:
		return r.giveWay(ctx, *found.Key)
	case first.Uncertain:
		return worker.ErrUncertain
	}
	return holdsAnother(first.Backup)
}

// close records a closed gate, and sends it to all ranges.
func (r *restore) close(ctx context.Context, record worker.Restore) error {
	if err := r.swap(ctx, record); err != nil {
		return err
	}
	_, err := call(ctx, r.job, worker.SetGate, record.Gate)
	return err
}

// giveWay ends a restore that has found a client's key before it wrote any.
func (r *restore) giveWay(ctx context.Context, key api.Key) error {
	if err := r.release(ctx); err != nil {
		return err
	}
	return notEmpty(key)
}

// release records an open gate, and then calls open.
func (r *restore) release(ctx context.Context) error {
	record := r.record
	record.Gate, record.Recovery = record.Gate.Opened(r.recovery), r.recovery
	if err := r.swap(ctx, record); err != nil {
		return err
	}
	return r.open(ctx)
}

// open opens all ranges, and ends the record.
func (r *restore) open(ctx context.Context) error {
	gate := r.record.Gate.Opened(r.recovery)
	if _, err := call(ctx, r.job, worker.SetGate, gate); err != nil || r.record.Backup == "" {
		return err
	}
	return r.swap(ctx, worker.Restore{Run: r.record.Run, Recovery: r.recovery, Gate: gate})
}

// Dismiss gives up an unfinished restore, and lets clients in. The cluster's keys then count as theirs.
// Having done so, it fails if the restore seemed to lack only its last step, but may have lost keys.
func Dismiss(ctx context.Context, cfg Config) error {
	j, stop, err := start(ctx, cfg)
	if err != nil {
		return err
	}
	defer stop()
	if err := j.dismissPrefix(ctx); err != nil {
		return err
	}
	r := &restore{job: j}
	for {
		if _, err := r.look(ctx); err != nil {
			return err
		}
		lost := r.mayHaveLostKeys()
		err := r.dismiss(ctx)
		if err == nil && lost {
			return fmt.Errorf("the restore is dismissed and clients are served, but %w", errLostKeys)
		} else if api.CodeOf(err) != api.Refused || !r.outdated(ctx) {
			return err
		}
	}
}

// outdated reports whether another command has changed the record.
func (r *restore) outdated(ctx context.Context) bool {
	found, err := call(ctx, r.job, worker.CheckVacancy, rpc.None{})
	return err == nil && !found.Restore.Equal(r.record)
}

// dismiss opens the ranges even without a record, which a recovery may have lost.
func (r *restore) dismiss(ctx context.Context) error {
	if r.record.Backup != "" && !r.record.Opening() {
		// The new owner ends the run, if that still goes on. The gate of a record that had none must not stay zero.
		gate := max(r.record.Gate, 1).Opened(r.recovery)
		if err := r.swap(ctx, worker.Restore{Backup: r.record.Backup, Run: rand.Uint64(), Recovery: r.recovery, Gate: gate}); err != nil {
			return err
		}
		if !awaitPermits(ctx) {
			return ctx.Err()
		}
	}
	return r.open(ctx)
}

// awaitPermits waits until no write can enter a log that an earlier record of the restore has permitted.
func awaitPermits(ctx context.Context) bool {
	return clock.Sleep(ctx, clock.AtMost(worker.PermitTime))
}

func (r *restore) swap(ctx context.Context, record worker.Restore) error {
	method := worker.SwapRestore
	if r.ofPrefix {
		method = worker.SwapPrefix
	}
	_, err := call(ctx, r.job, method, worker.RestoreChange{Old: r.record, New: record})
	if err == nil {
		r.record = record
	}
	return err
}
