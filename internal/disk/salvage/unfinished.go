package salvage

import (
	"math"
	"slices"
	"syscall"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine/dbfiles"
)

// Nearly all the room that a salvage needs is for the compactions that free the damaged files. A cramped one leaves
// those out. It only cuts out the bad blocks and gives up their replicas, so that the others can serve.
// The engine asks for the rest once there is room. See journal/bugs/salvage-waits-for-room.md.

// becomeCramped lets the next attempts use most of the room that is kept for the Raft log, which is not running.
func (s *salvager) becomeCramped() {
	s.opts.Logger.Warn("the disk lacks the room to take out the damaged files, so they stay until it has more")
	room := s.opts.Room
	s.cramped, s.opts.Room = true, func() ranges.Room {
		r := room()
		r.Reserve /= 4
		return r
	}
}

// finishes reports whether this salvage is the rest of a cramped one.
func (s *salvager) finishes() bool { return s.finding.File == dbfiles.UnfinishedName }

// leave lists the unwanted files in a draft, in place of evicting them. removed says that the draft lacks some
// keys that the original could not read. If it changes nothing, the same damage would be reported at every start.
// To undo an isolation is a change: the engine must then look for the bad blocks afresh.
func (s *salvager) leave(d *draft, unwanted func(dbfiles.File) bool, removed bool) error {
	if err := d.flush(); err != nil {
		return err
	}
	files, err := d.db.LiveFiles()
	if err != nil {
		return err
	}
	// Each try costs a restart, so the next waits for a good deal more.
	room, changed := s.opts.Room(), removed || s.finishes() || s.unfinished.Isolated
	tried := max(room.Free, s.unfinished.FreeBytes)
	left := dbfiles.Unfinished{FreeBytes: tried + min(tried/2+room.Margin/2, math.MaxInt64-tried)}
	for _, f := range slices.DeleteFunc(files, func(f dbfiles.File) bool { return !unwanted(f) }) {
		left.Files, changed = append(left.Files, f.Name), changed || !s.unfinished.Has(f)
	}
	if !changed {
		return syscall.ENOSPC
	}
	return dbfiles.WriteJSON(s.fs, s.fs.PathJoin(d.dir, dbfiles.UnfinishedName), left)
}
