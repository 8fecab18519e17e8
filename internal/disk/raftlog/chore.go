package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
)

const (
	// Zeros are synced in steps this small, so that the log's own sync never
	// queues behind much.
	fillStepBytes = 256 << 10

	// The smallest segment, and the traffic that earns a log its first spare, as
	// parts of Options.SegmentBytes.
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
	return min(l.maxSegmentBytes(), max(2*l.liveBytes(), l.opts.SegmentBytes/smallestShare))
}

// A Chore is slow file work that no record waits for.
type Chore struct {
	fs       FS
	markFile File
	spares   []file // Become spares.
	surplus  []file // Are deleted.
	fill     file   // If it has a number, is created full of zeros.
	done     bool

	// What a shortage prevented.
	unfilled  bool
	postponed []file // Were to be reused or deleted.
}

// Chore returns work to be done and then passed to FinishChore. It returns nil
// if there is none, or if a Chore is still out.
func (l *Log) Chore() *Chore {
	wantSpare := len(l.spares) == 0 && l.synced >= l.fillAfter
	if l.chore != nil || (len(l.retired) == 0 && !wantSpare) {
		return nil
	}
	c := &Chore{fs: l.fs, markFile: l.markFile}
	// Segments are freed in bursts, as storage flushes, and all will be needed again
	// before the next. One that is deleted instead is written twice, and its discard
	// stalls the disk. See journal/disk-tail.md. But they must not take the log past its limit.
	size := l.spareBytes()
	room := max(l.opts.RetentionBytes/2, min(l.opts.LimitBytes/4, l.opts.LimitBytes-l.liveBytes())) + 2*size
	for _, f := range l.spares {
		room -= f.size
	}
	for _, f := range l.retired {
		if !f.discard && room > 0 && f.size >= size-size/4 && f.size <= 2*l.opts.SegmentBytes+pageBytes {
			c.spares, room = append(c.spares, f), room-f.size
		} else {
			c.surplus = append(c.surplus, f)
		}
	}
	if wantSpare && len(c.spares) == 0 {
		c.fill = l.newFile()
		c.fill.size = size
	}
	l.chore, l.retired = c, nil
	return c
}

// Do does the work. It blocks, and may run on any goroutine. A lack of room or of
// descriptors is not an error, since the log can do without: a later Chore tries again.
func (c *Chore) Do() error {
	err := c.recycle()
	if err == nil && c.fill.number != 0 {
		err = c.makeSpare()
	}
	if err != nil {
		return fmt.Errorf("preparing raft log segments: %w", err)
	}
	c.done = true
	return nil
}

func (c *Chore) recycle() error {
	if len(c.spares)+len(c.surplus) == 0 {
		return nil
	}
	// A restart that found an older mark would look for these files' content.
	if err := c.markFile.Sync(); isShortage(err) {
		c.postponed, c.spares, c.surplus = append(c.spares, c.surplus...), nil, nil
	} else if err != nil {
		return err
	}
	for i := range c.surplus {
		if err := c.remove(&c.surplus[i]); err != nil {
			return err
		}
	}
	return nil
}

func (c *Chore) makeSpare() error {
	f := c.fill
	err := c.writeZeros(&f)
	if err == nil {
		c.spares = append(c.spares, f)
		return nil
	}
	if isShortage(err) {
		c.unfilled, err = true, nil
	}
	f.size = 0 // It never counted towards DiskBytes.
	return errors.Join(err, c.remove(&f))
}

// writeZeros really writes them: blocks that are only reserved would still
// change metadata at their first sync.
func (c *Chore) writeZeros(f *file) error {
	if err := create(c.fs, f); err != nil {
		return err
	}
	zeros := make([]byte, min(f.size, fillStepBytes))
	for offset := int64(0); offset < f.size; offset += fillStepBytes {
		if err := writeSynced(f, zeros[:min(fillStepBytes, f.size-offset)], offset); err != nil {
			return err
		}
	}
	return nil
}

// remove deletes f, which may be closed or absent already.
func (c *Chore) remove(f *file) (err error) {
	if f.File != nil {
		err = f.Close()
	}
	f.File, f.discard = nil, true
	if err == nil {
		err = c.fs.Remove(f.number.name())
	}
	if isShortage(err) {
		c.postponed = append(c.postponed, *f)
		f.size = 0 // Its room is not free yet.
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// FinishChore takes back a Chore whose Do succeeded.
func (l *Log) FinishChore(c *Chore) {
	if c != l.chore || !c.done {
		panic("raftlog: finished a chore that was not done")
	}
	l.chore, l.spares = nil, append(l.spares, c.spares...)
	for _, f := range c.surplus {
		l.diskBytes -= f.size
	}
	// Postponed files wait for the next batch. That paces the attempts, and writes
	// the mark anew, which a failed sync may have left clean in memory but not on disk.
	l.released = append(l.released, c.postponed...)
	if c.unfilled {
		l.fillAfter = l.synced + Position(c.fill.size)
	} else {
		l.diskBytes += c.fill.size
	}
}
