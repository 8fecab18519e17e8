package job

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/drover-kv/drover/internal/backup/archive"
	"github.com/drover-kv/drover/internal/backup/worker"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/cluster/api"
	"github.com/drover-kv/drover/internal/server/collection/tree"
)

// A Prefix asks for some of a backup's keys.
type Prefix struct {
	From, Into api.Key // Neither is empty.
	Add        bool    // There may be keys under Into already.
}

// PrefixRestored is the result of RestorePrefix. Its counts are of what this run has loaded.
type PrefixRestored struct {
	Backup  archive.Summary `json:"backup"`
	Keys    int64           `json:"keys"`    // Written.
	Kept    int64           `json:"kept"`    // Left as they were, since the cluster had them.
	Expired int64           `json:"expired"` // Left out.
	Parts   int             `json:"parts"`   // Of the backup, that may have such keys.
	Resumed bool            `json:"resumed"`
}

// errAddEnds refuses to go on with Add. Only the run that began it knew which keys the target had.
var errAddEnds = errors.New("a restore with --add cannot be resumed, since that would also bring back the keys that clients have deleted since it began. " +
	"Give it up with `drover restore --dismiss`. Then restore --into another prefix and compare, or begin anew with --add if those keys may come back")

// RestorePrefix loads the keys of the backup at cfg.URL that have a prefix into a cluster that serves, or begins that again.
// It changes nothing before it has read and checked all that it will load, and never changes a key that exists.
// Its record in the system range keeps the pages of collections from being taken for garbage.
func RestorePrefix(ctx context.Context, cfg Config, p Prefix) (PrefixRestored, error) {
	if err := cfg.Status.Version.Require(version.PrefixRestores, "--prefix"); err != nil {
		return PrefixRestored{}, err
	}
	j, stop, err := start(ctx, cfg)
	if err != nil {
		return PrefixRestored{}, err
	}
	defer stop()
	m, err := j.loadManifestOf(ctx, ranges.Prefixed(string(p.From)))
	if err != nil {
		return PrefixRestored{}, err
	}
	r := &restore{job: j, manifest: m, ofPrefix: true}
	mine, resumed, err := r.preparePrefix(ctx, p)
	if err != nil {
		return PrefixRestored{}, fmt.Errorf("%w; nothing was written", err)
	}
	result := func() (PrefixRestored, error) {
		return PrefixRestored{Backup: m.Summary, Keys: j.loaded.Keys, Kept: j.loaded.Kept, Expired: j.loaded.Expired, Parts: len(m.Parts), Resumed: resumed}, restoredWith(tears(m, r.found))
	}
	if r.record.Opening() { // A command was interrupted at its very end.
		if err := r.resumeOpening(ctx); err != nil {
			return PrefixRestored{}, err
		}
		return result()
	}
	if err := r.swap(ctx, mine); err != nil {
		return PrefixRestored{}, err
	}
	j.loaded.Unsure = resumed // The nodes may still be at work for the last run.
	if err := r.loadPrefix(ctx); err != nil && resumable(err) && p.Add {
		return PrefixRestored{}, fmt.Errorf("%w; the restore is unfinished, and %w", err, errAddEnds)
	} else if err != nil && resumable(err) {
		return PrefixRestored{}, fmt.Errorf("%w; the restore is unfinished, and the same command finishes it", err)
	} else if err != nil {
		return PrefixRestored{}, err
	}
	if torn := j.checked.KeptTorn; torn.Count > 0 {
		return PrefixRestored{}, fmt.Errorf("the restore has ended, but has left collections that were damaged already; delete them, and run it again with --add:%s", list(torn))
	}
	return result()
}

// preparePrefix checks the cluster and the backup, and returns the record with which this run will load.
func (r *restore) preparePrefix(ctx context.Context, p Prefix) (mine worker.Restore, resumed bool, err error) {
	found, err := r.lookAtPrefix(ctx, p.Into)
	last := r.record
	resumed = last.Backup != ""
	switch {
	case err != nil:
		return mine, false, err
	case found.Whole.Backup != "":
		return mine, false, errors.New("the restore of a whole backup is unfinished: resume that, or give it up with `drover restore --dismiss`")
	case resumed && last.Unproven:
		return mine, false, fmt.Errorf("a restore with %v is unfinished, and %w", last.Selection, errAddEnds)
	case resumed && (last.Backup != r.manifest.ID || last.Selection.Prefix != p.From || last.Selection.Into != p.Into):
		return mine, false, fmt.Errorf("a restore with %v from the backup %s is unfinished: resume that, or give it up with `drover restore --dismiss`", last.Selection, last.Backup)
	case resumed && p.Add: // A command of 0.5.0 did not record whether it had that.
		return mine, false, fmt.Errorf("a restore with %v is unfinished: if it began without --add, resume it so; %w", last.Selection, errAddEnds)
	case !resumed && found.Key != nil && !p.Add:
		return mine, false, fmt.Errorf("the cluster has keys under %q, such as %.40q: restore --into another prefix, or give --add to restore only those that it lacks", p.Into, *found.Key)
	}
	// An earlier run's parts are loaded again, since a recovery may have lost keys, or the operator have cleared a prefix that had no fence.
	mine = worker.Restore{
		Backup: r.manifest.ID, Run: rand.Uint64(), Recovery: r.recovery, Unproven: p.Add,
		Selection: &worker.Selection{Prefix: p.From, Into: p.Into, Copy: tree.Copy(rand.Uint64())},
	}
	if found.Key != nil {
		r.present = map[int]worker.Bits{}
	}
	r.found, err = r.examine(ctx, r.manifest, mine)
	if err != nil {
		return mine, false, err
	} else if r.checked.Keys == 0 {
		return mine, false, fmt.Errorf("the backup has no key that begins with %q", p.From)
	}
	mine.Unpaged = worker.Restore{}.With(r.unpaged).Loaded
	if !p.Add && !last.Opening() && r.Status.Version >= version.Fences {
		mine.Gate, err = r.newFence(ctx, p.Into, found.Whole)
	}
	return mine, resumed, err
}

// lookAtPrefix is look for a prefix.
func (r *restore) lookAtPrefix(ctx context.Context, into api.Key) (worker.PrefixVacancy, error) {
	found, err := call(ctx, r.job, worker.CheckPrefix, into)
	r.record, r.recovery = found.Restore, found.Recovery
	return found, err
}

// loadPrefix goes on from the record, through both passes of its Selection. Each ends only when none of its writes can still apply.
func (r *restore) loadPrefix(ctx context.Context) error {
	if err := r.sendFence(ctx); err != nil {
		return err
	}
	for {
		if err := r.load(ctx); err != nil {
			return err
		}
		r.enter(Finishing, 0)
		if r.loaded.Unsure && !awaitPermits(ctx) {
			return ctx.Err()
		}
		next, heads := r.record, *r.record.Selection
		heads.Heads = true
		next.Selection, next.Run, next.Loaded, next.Complete = &heads, rand.Uint64(), next.Unpaged, false
		if r.record.Selection.Heads || len(unloaded(r.manifest, next)) == 0 {
			return r.endPrefix(ctx)
		} else if err := r.swap(ctx, next); err != nil {
			return err
		}
	}
}

// dismissPrefix gives up the unfinished restore of a prefix, if there is one.
func (j *job) dismissPrefix(ctx context.Context) error {
	if j.Status.Version < version.PrefixRestores {
		return nil
	}
	r := &restore{job: j, ofPrefix: true}
	for {
		if _, err := r.lookAtPrefix(ctx, ""); err != nil || r.record.Backup == "" {
			return err
		}
		// The new owner ends the run, if that still goes on. No page may count as garbage while its head can still be written.
		mine := r.record
		mine.Run, mine.Complete = rand.Uint64(), false
		if mine.Recovery != r.recovery {
			mine.Recovery, mine.Loaded = r.recovery, nil
			mine.Selection = &worker.Selection{Prefix: mine.Selection.Prefix, Into: mine.Selection.Into, Copy: tree.Copy(rand.Uint64())}
		}
		if err := r.swap(ctx, mine); err != nil && says(err, worker.ErrTakenOver) {
			continue
		} else if err != nil {
			return err
		} else if !awaitPermits(ctx) {
			return ctx.Err()
		}
		return r.endPrefix(ctx)
	}
}

// partsWithin returns the parts that may have keys of span.
func partsWithin(parts []archive.Part, span ranges.Span) []archive.Part {
	return slices.DeleteFunc(parts, func(p archive.Part) bool {
		return !slices.ContainsFunc(p.Spans, func(s archive.Span) bool {
			_, meets := span.Intersect(ranges.Span{Start: string(s.Start), End: string(s.End)})
			return meets
		})
	})
}
