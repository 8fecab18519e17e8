package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/cluster/control"
	"github.com/drover-kv/drover/internal/disk/engine"
	"github.com/drover-kv/drover/internal/disk/identity"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/salvage"
	"github.com/drover-kv/drover/internal/kv/statemachine"
	"github.com/drover-kv/drover/internal/kv/store"
)

// The parts of a store's directory.
const (
	logPart  = "log"
	dataPart = "data"
)

const (
	// False alarms hold up the next restart for this long after them.
	alarmMemory = time.Minute

	// longestPause bounds that, and the time between two looks at kept files.
	longestPause = time.Minute

	// A salvage that a failing disk could not bear is tried again after salvageRetry. One that had no
	// room waits until there is more, or for crampedRetry.
	salvageRetry = 5 * time.Second
	crampedRetry = 10 * time.Minute

	// A file of the Raft log is damaged once much of it has been unreadable for this long, on a disk that reads.
	unreadablePatience = 2 * time.Minute

	// A node that stops waits this long at most for its Raft log to heal.
	healWait = 10 * time.Second

	// logDamageInterval is the time between two looks at what the Raft log has found.
	logDamageInterval = time.Second
)

// openLog calls open for as long as one file does not read. Any other outage ends the wait, and so starts it afresh.
func openLog(ctx context.Context, log *slog.Logger, open func() (*raftlog.Log, error)) (*raftlog.Log, error) {
	for began := time.Now(); ; {
		overdue := time.Since(began) > unreadablePatience
		l, err := open()
		if !errors.Is(err, raftlog.ErrUnreadableFile) {
			return l, err
		} else if overdue {
			return nil, fmt.Errorf("%w: after %v, %v", raftlog.ErrDamaged, unreadablePatience, err)
		}
		log.Error("cannot read the raft log, and will try again", "reason", err)
		if !clock.Sleep(ctx, time.Second) {
			return nil, err
		}
	}
}

// noteDamage has the next start salvage the data. A disk that keeps failing, and then reading
// well, gets longer and longer pauses, so that the node does not restart in a loop.
func noteDamage(ctx context.Context, cfg Config, dir *identity.Dir, cause error) error {
	path := dir.PartPath(dataPart)
	if err := salvage.NoteDamage(path, engine.Options{}, cause); err != nil {
		return fmt.Errorf("record that %v: %w", cause, err)
	}
	var pause time.Duration
	for _, f := range salvage.Findings(path, engine.Options{}) {
		if f.FalseAlarm && time.Since(f.Time) < alarmMemory {
			pause = min(2*pause+100*time.Millisecond, longestPause)
		}
	}
	cfg.Log.Error("the data is damaged: restarting as the same node, to give up the replicas that cannot be read",
		"node", dir.Identity().Node, "reason", cause, "pause", pause)
	clock.Sleep(ctx, pause)
	return nil
}

// awaitBetterDisk returns when a salvage that failed for the given cause is worth another try.
func awaitBetterDisk(ctx context.Context, cfg Config, cause error) {
	cfg.Log.Error("this node will start again when its disk has recovered, or has more room", "reason", cause)
	before := diskRoom{}.measured(cfg.Platform, cfg.Dir)
	for began := time.Now(); clock.Sleep(ctx, salvageRetry) && time.Since(began) < crampedRetry; {
		if !errors.Is(cause, syscall.ENOSPC) || before.measured(cfg.Platform, cfg.Dir).free > before.free+before.reserve()/4 {
			return
		}
	}
}

// salvage deals with damage that an earlier run has noted. The replicas that it gives up keep
// their logs, and so wait for a copy once the store is open.
func (h *storeHost) salvage(dataDir string, options engine.Options) error {
	began := time.Now()
	options.Room = func() ranges.Room { return diskRoom{}.measured(h.cfg.Platform, h.dir.Path()).levels() } // Nothing watches the disk yet.
	finding, err := salvage.Run(dataDir, options, func(home engine.Home, records []engine.Record) (ranges.Span, error) {
		state, err := statemachine.Load(home, records)
		if err != nil {
			return ranges.Span{}, err
		}
		return state.Desc.Span, nil
	})
	if err != nil {
		return err
	}
	if finding != nil && finding.FalseAlarm {
		h.cfg.Log.Warn("the data reads well after all, and is left as it is", "reported", finding.Reason)
	} else if finding != nil && finding.Restored {
		h.cfg.Log.Warn("the damaged files had sound copies, and nothing is lost", "files", finding.Damaged)
	} else if finding != nil {
		h.cfg.Log.Warn("took the damaged files out of the data", "files", finding.Damaged, "replicas_kept", finding.Kept, "took", time.Since(began))
	}
	aside, err := h.dir.SetAsideStores()
	damage := withLogFindings(summarize(salvage.Findings(dataDir, options)), h.dir.LogFindings())
	h.damage.Store(new(withSetAside(damage, aside)))
	return err
}

// withSetAside counts each store that is still set aside as one finding: it was on the same
// disk, and the node that took its place is the only one that can tell of it.
func withSetAside(d control.Damage, stores []identity.SetAsideStore) control.Damage {
	for _, s := range stores {
		which := fmt.Sprintf("the store of %v", s.Identity.Node)
		if s.Err != nil && !errors.Is(s.Err, identity.ErrNoLabel) {
			which = "a store whose identity cannot be read"
		} else if s.Identity.Node == 0 {
			continue // Its first boot did not finish.
		}
		d.Count++
		if s.Time.After(d.At) {
			d.At, d.What = s.Time, fmt.Sprintf("%s could not be trusted, and is in %s", which, filepath.Base(s.Path))
		}
	}
	return d
}

func summarize(findings []salvage.Finding) control.Damage {
	if len(findings) == 0 {
		return control.Damage{}
	}
	const mostNamed = 3
	last := findings[len(findings)-1]
	var what string
	switch files := last.Damaged; {
	case last.FalseAlarm:
		what = "a read failed, but the data was sound"
	case len(files) == 0:
		what = "damage that no checksum shows"
	case len(files) > mostNamed:
		what = fmt.Sprintf("damage in %d files", len(files))
	default:
		what = "damage in " + strings.Join(files, ", ")
	}
	return control.Damage{Count: last.Number, At: last.Time, What: what}
}

// Damage implements control.Host.
func (h *storeHost) Damage() control.Damage {
	d := *h.damage.Load()
	d.Warning = strings.Trim(h.warning()+"; "+h.meter.overload.warning(h.server.Credit(), sinceStart()), "; ")
	return d
}

// CheckFiles implements control.Host.
func (h *storeHost) CheckFiles(ctx context.Context, below uint64, span time.Duration, report bool) (uint64, bool, error) {
	return h.db.CheckFiles(ctx, below, span, report)
}

// withLogFindings adds findings in the Raft log to d.
func withLogFindings(d control.Damage, found identity.LogFindings) control.Damage {
	d.Count += found.Count
	if found.Latest.After(d.At) {
		d.At, d.What = found.Latest, "damage in the Raft log"
	}
	return d
}

// watchLogDamage passes on what the log finds.
func (h *storeHost) watchLogDamage(ctx context.Context) {
	for interval := time.Duration(0); clock.Sleep(ctx, interval); interval = clock.Aligned(logDamageInterval) {
		answer := make(chan int64, 1)
		h.Do(func(*store.Store) { answer <- h.raftLog.DamagedFiles() })
		select {
		case files := <-answer:
			h.noteLogDamage(files)
		case <-ctx.Done():
		}
	}
}

// awaitSoundLog lets the log drop a segment in which it has found damage. The next start would
// meet that without the index in memory, and might have to retire the store.
func (h *storeHost) awaitSoundLog() {
	for began := time.Now(); time.Since(began) < healWait; {
		unsafe, ok := ask(h, time.Second, func(*store.Store) bool { return h.raftLog.DamageOnDisk() })
		if !ok || !unsafe || !clock.Sleep(h.failed, resignPoll) {
			return
		}
	}
	h.cfg.Log.Warn("stopping before the raft log has healed; the next start may have to retire this store")
}

// noteLogDamage takes in how many damaged files the log has found since it was opened. The log
// heals by deleting them, so after a restart only the saved count tells of the bad disk.
func (h *storeHost) noteLogDamage(files int64) {
	if files == h.logDamage {
		return
	}
	found := identity.LogFindings{Count: int(files - h.logDamage), Latest: time.Now()}
	if err := h.dir.AddLogFindings(found); err != nil {
		h.cfg.Log.Warn("cannot record that the Raft log was damaged, so a restart will forget it", "reason", err)
	}
	h.logDamage = files
	h.damage.Store(new(withLogFindings(*h.damage.Load(), found)))
}

// releaseKeptFiles deletes what salvages and retirements have kept, once it can no longer be
// anyone's last copy. It returns when nothing is left.
func (h *storeHost) releaseKeptFiles(ctx context.Context) {
	for pause := time.Second; clock.Sleep(ctx, pause); pause = min(pause*5/4, longestPause) {
		salvagedLeft, salvagedErr := h.releaseSalvaged(ctx)
		asideLeft, asideErr := h.releaseSetAside(ctx)
		if err := errors.Join(h.dir.EmptyTrash(ctx), salvagedErr, asideErr); err != nil && ctx.Err() == nil {
			h.cfg.Log.Warn("cannot delete files that were kept after damage", "reason", err)
		} else if !salvagedLeft && !asideLeft {
			return
		}
	}
}

// releaseSalvaged is for the originals of salvages. They share most files with the live data, but
// grow as that is compacted, so they go as soon as they may.
func (h *storeHost) releaseSalvaged(ctx context.Context) (left bool, err error) {
	kept, err := salvage.KeptDirs(h.dir.PartPath(dataPart), engine.Options{})
	if err != nil || len(kept) == 0 {
		return false, err
	}
	// With room, the copies will come. Without, they may be waiting for these files to go.
	cramped := h.crampedBy(kept...)
	waiting, ok := ask(h, scrapeWait, func(s *store.Store) int { return s.Stats().Waiting })
	if !ok || (waiting > 0 && !cramped) || !h.operator.Superseded(ctx, h.id.Node, cramped) {
		return true, nil
	}
	return false, h.discard(kept...)
}

// releaseSetAside is for retired stores. They are left for the operator to look at, unless
// their room is needed.
func (h *storeHost) releaseSetAside(ctx context.Context) (left bool, err error) {
	stores, err := h.dir.SetAsideStores()
	stores = slices.DeleteFunc(stores, func(s identity.SetAsideStore) bool {
		return s.Identity.Node == 0 || s.Identity.Cluster != h.id.Cluster // Nothing can be proved of it.
	})
	if _, forked := h.dir.Fork(); forked {
		return true, err // Sound copies of its ranges do not have its writes.
	}
	for _, s := range stores {
		if h.crampedBy(s.Path) && h.operator.Superseded(ctx, s.Identity.Node, true) {
			return true, h.discard(s.Path) // Deleting this one may have made enough room.
		}
	}
	return len(stores) > 0, err
}

// crampedBy reports whether the disk lacks the room for a second copy of what the paths hold.
func (h *storeHost) crampedBy(paths ...string) bool {
	return h.disk.Load().levels().ForMove(ranges.Balance) < identity.TreeBytes(paths...)
}

func (h *storeHost) discard(paths ...string) (err error) {
	for _, path := range paths {
		h.cfg.Log.Info("deleting files that were kept, now that their ranges have sound copies", "path", path)
		err = errors.Join(err, h.dir.Discard(path))
	}
	return err
}
