package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
)

const (
	// Filler goes to the disk in steps this small, so that the log's own sync never
	// queues behind much.
	fillStepBytes = 256 << 10

	// Options.SegmentBytes divided by smallestShare is the size of the smallest segment. Divided
	// by firstSpareShare, it is how much a new log must write before it is given a spare.
	smallestShare   = 16
	firstSpareShare = 256
)

// maxSegmentBytes keeps segments well below the retention, since the log can
// only shrink by whole segments.
func (l *Log) maxSegmentBytes() int64 {
	return min(l.opts.SegmentBytes, max(l.opts.RetentionBytes/4, l.opts.SegmentBytes/smallestShare))
}

// spareBytes returns the size that a spare should have now. It grows with the
// log, so that a quiet node takes little room.
func (l *Log) spareBytes() int64 {
	return l.worthItsParity(min(l.maxSegmentBytes(), max(2*l.liveBytes(), l.opts.SegmentBytes/smallestShare)))
}

// hasRoomForSpare reports whether a new spare may be filled. One that does not fit would
// take the disk's last byte before it failed, and so fail the log's own writes, which can do without it.
func (l *Log) hasRoomForSpare() bool { return !l.scarce || l.spareBytes() <= l.copyRoom }

// worthItsParity raises a new segment's capacity so that at most a fifth of its file is parity.
func (l *Log) worthItsParity(capacity int64) int64 {
	if !l.lastFile.stamped() {
		return capacity
	}
	return max(capacity, 4*paritySectors*sectorBytes)
}

// A Maintenance is slow work on segment files that no record waits for: recycling old segments,
// deleting surplus ones, and filling a spare.
type Maintenance struct {
	fs       FS
	salt     salt
	markFile File
	spares   []file // The files to keep for reuse.
	surplus  []file // The files to delete.
	fill     file   // A spare to create and fill, if it has a number.
	done     bool

	// What could not be done for lack of disk space or of file descriptors.
	unfilled  bool   // The new spare was not made.
	postponed []file // These were neither reused nor deleted.
}

// Maintenance returns work to be done and then passed to FinishMaintenance. It returns nil
// if there is none, or if the last Maintenance is not finished.
func (l *Log) Maintenance() *Maintenance {
	wantSpare := len(l.spares) == 0 && l.Synced() >= l.fillAfter && l.hasRoomForSpare()
	if l.maintenance != nil || (len(l.unused) == 0 && !wantSpare) {
		return nil
	}
	m := &Maintenance{fs: l.fs, salt: l.salt, markFile: l.markFile}
	// Segments are freed in bursts, as the engine flushes, and all will be needed again
	// before the next flush. Deleting one costs filling its replacement, and the
	// disk stalls while it discards the blocks (journal/decisions/disk-tail.md). So they are kept as spares, as
	// far as that leaves the log within its limit.
	size := l.spareBytes()
	room := max(l.opts.RetentionBytes/2, min(l.opts.LimitBytes/4, l.opts.LimitBytes-l.liveBytes())) + 2*size
	if l.scarce {
		room = size
	}
	for _, f := range l.spares {
		room -= f.capacity()
	}
	for _, f := range l.unused {
		if !f.discard && l.isCurrent(f) && room > 0 && f.capacity() >= size-size/4 && f.capacity() <= 2*l.worthItsParity(l.opts.SegmentBytes)+pageBytes {
			m.spares, room = append(m.spares, f), room-f.capacity()
		} else {
			m.surplus = append(m.surplus, f)
		}
	}
	if wantSpare && len(m.spares) == 0 {
		m.fill = l.newFile()
		m.fill.size = m.fill.sizeFor(size)
	}
	l.maintenance, l.unused = m, nil
	return m
}

// Do does the work. It blocks, and may run on any goroutine. A lack of room or of
// descriptors is not an error, since the log can do without: a later Maintenance tries again.
func (m *Maintenance) Do() error {
	err := m.recycle()
	if err == nil && m.fill.number != 0 {
		err = m.makeSpare()
	}
	if err != nil {
		return fmt.Errorf("preparing raft log segments: %w", err)
	}
	m.done = true
	return nil
}

func (m *Maintenance) recycle() error {
	if len(m.spares)+len(m.surplus) == 0 {
		return nil
	}
	// A restart that found an older mark would look for these files' content.
	if err := m.markFile.Sync(); isShortage(err) {
		m.postponed, m.spares, m.surplus = append(m.spares, m.surplus...), nil, nil
	} else if err != nil {
		return err
	}
	for i := range m.surplus {
		if err := m.remove(&m.surplus[i]); err != nil {
			return err
		}
	}
	return nil
}

func (m *Maintenance) makeSpare() error {
	f := m.fill
	err := m.salt.createFilled(m.fs, &f)
	if err == nil {
		m.spares = append(m.spares, f)
		return nil
	}
	if isShortage(err) {
		m.unfilled, err = true, nil
	}
	f.size = 0 // It never counted towards DiskBytes.
	return errors.Join(err, m.remove(&f))
}

// remove deletes f, which may be closed or absent already.
func (m *Maintenance) remove(f *file) (err error) {
	if f.File != nil {
		err = f.Close()
	}
	f.File, f.discard = nil, true
	if err == nil {
		err = m.fs.Remove(f.number.name())
	}
	if isShortage(err) {
		m.postponed = append(m.postponed, *f)
		f.size = 0 // Its room is not free yet.
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// FinishMaintenance takes back a Maintenance whose Do succeeded.
func (l *Log) FinishMaintenance(m *Maintenance) {
	if m != l.maintenance || !m.done {
		panic("raftlog: finished a maintenance that was not done")
	}
	l.maintenance = nil
	for _, f := range m.spares {
		if l.isCurrent(f) {
			l.spares = append(l.spares, f)
		} else {
			l.unused = append(l.unused, f)
		}
	}
	for _, f := range m.surplus {
		l.diskBytes -= f.size
	}
	// Postponed files wait for the next batch. That paces the attempts, and writes
	// the mark anew, which a failed sync may have left clean in memory but not on disk.
	l.released = append(l.released, m.postponed...)
	if m.unfilled {
		l.fillAfter = l.Synced() + Position(m.fill.size)
	} else {
		l.diskBytes += m.fill.size
	}
}
