package raftlog

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/drover-kv/drover/internal/ranges"
)

// Open recovers the log in fs, or creates one. It changes nothing in a log that
// it finds damaged.
func Open(fs FS, opts Options) (*Log, error) {
	opts.SegmentBytes = cmp.Or(opts.SegmentBytes, 16<<20)
	opts.LimitBytes = cmp.Or(opts.LimitBytes, 4<<30)
	opts.CacheBytes = cmp.Or(opts.CacheBytes, 64<<20)
	l := &Log{fs: fs, opts: opts, byID: make(map[ranges.RangeID]*Group)}
	l.SetRetention(opts.RetentionBytes)
	l.fillAfter = Position(opts.SegmentBytes / firstSpareShare)

	r := recovery{Log: l}
	if err := r.run(); err != nil {
		if l.markFile != nil {
			_ = l.Close() // The first error is the one to report.
		}
		return nil, fmt.Errorf("opening the raft log: %w", err)
	}
	return l, nil
}

// A recovery is a Log being read back. Files start out as retired, and leave
// that list as the chain reaches them.
type recovery struct {
	*Log
	mark    mark
	content []byte // Of the head segment's file.
	unsure  frame  // The last frame, if no mark says that its sync returned.
}

func (r *recovery) run() error {
	if err := r.openFiles(); err != nil {
		return err
	}
	r.salt, r.synced, r.pending.start = r.mark.salt, r.mark.first, r.mark.first
	for next := r.mark.firstFile; next != 0; {
		if err := r.enter(next); err != nil {
			return err
		}
		var err error
		if next, err = r.replaySegment(); err != nil {
			return err
		}
	}
	if err := r.checkEnd(); err != nil {
		return err
	}
	return r.settle()
}

func (r *recovery) openFiles() error {
	names, err := r.fs.List()
	if err != nil {
		return err
	}
	if r.markFile, err = r.fs.Open(markName); err != nil {
		return err
	}
	for _, name := range names {
		number, ok := parseFileName(name)
		if !ok {
			continue
		}
		f := file{number: number}
		if f.File, err = r.fs.Open(name); err != nil {
			return err
		}
		f.size, err = f.Size()
		r.retired = append(r.retired, f)
		r.lastFile, r.diskBytes = max(r.lastFile, number), r.diskBytes+f.size
		if err != nil {
			return err
		}
	}
	return r.readMark()
}

func (r *recovery) readMark() error {
	var b [markBytes]byte
	_, err := r.markFile.ReadAt(b[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if len(r.retired) == 0 && b == [markBytes]byte{} {
		// The salt changes checksums and nothing else, so runs still repeat.
		rand.Read(b[:4])
		r.mark = mark{salt: salt(le.Uint32(b[:])), firstFile: 1}
		return nil
	}
	r.mark, err = decodeMark(b[:])
	return err
}

// enter makes a file the head segment, and reads it. A file that is absent
// counts as empty: a frame names the next file before that is created.
func (r *recovery) enter(number fileNumber) error {
	if slices.ContainsFunc(r.segments, func(s *segment) bool { return s.number == number }) {
		return fmt.Errorf("%w: %s is in the chain twice", ErrDamaged, number.name())
	}
	s := &segment{file: file{number: number}, start: r.pending.start}
	r.segments, r.lastFile, r.content = append(r.segments, s), max(r.lastFile, number), r.content[:0]
	i := slices.IndexFunc(r.retired, func(f file) bool { return f.number == number })
	if i < 0 {
		return nil
	}
	s.file = r.retired[i]
	r.retired = slices.Delete(r.retired, i, i+1)
	if s.size == 0 {
		return nil
	}
	r.content = slices.Grow(r.content, int(s.size))[:s.size]
	_, err := s.ReadAt(r.content, 0)
	return err
}

// rest returns what the head segment's file holds after the last whole frame.
func (r *recovery) rest() []byte {
	return r.content[min(len(r.content), int(r.pending.start-r.head().start)):]
}

// replaySegment indexes the head segment, and returns the file that follows it.
func (r *recovery) replaySegment() (next fileNumber, err error) {
	var last frame
	for next == 0 {
		f := frame{start: r.pending.start}
		if f.bytes, next = r.salt.readFrame(r.rest(), f.start); f.bytes == nil {
			break
		}
		if !r.replayFrame(f) {
			return 0, r.damage("a frame holds a malformed record")
		}
		last, r.synced, r.pending.start = f, f.end(), frameStart(f.end())
	}
	if last.end() > r.mark.synced {
		r.unsure = frame{start: last.start, bytes: slices.Clone(last.bytes)}
	}
	return next, nil
}

func (l *Log) replayFrame(f frame) bool {
	for offset := headerBytes; offset < len(f.bytes); {
		start := offset
		rec, size, ok := readRecord(f.bytes[offset:])
		if !ok {
			return false
		}
		g, kind := l.Group(rec.group), rec.kind
		if kind == appendRecord && (g.latest == 0 || rec.prev < g.truncated) {
			rec.kind = resetRecord // What it follows went with an earlier segment.
		} else if kind == appendRecord && rec.prev > g.Last() {
			return false
		}
		g.begin(&rec, f.start+Position(offset))
		offset += size
		for range rec.entries {
			e := readEntry(f.bytes[offset:])
			if e == nil {
				return false
			}
			g.extend(f.start+Position(offset), e.term(), len(e.data()))
			offset += len(e)
		}
		if kind != movedRecord {
			l.account(offset - start)
		}
	}
	return true
}

// checkEnd makes sure that replay stopped at the end of the log, or at a torn
// frame, and not at damage. A frame is written only once the one before it is
// synced, so any later header is as good a witness as the mark.
func (r *recovery) checkEnd() error {
	if r.synced < r.mark.synced {
		return r.damage(fmt.Sprintf("%d synced bytes are unreadable", r.mark.synced-r.synced))
	}
	rest := r.rest()
	for offset := headerBytes; offset < len(rest); offset += headerBytes {
		if r.salt.isHeader(rest[offset:], r.pending.start+Position(offset)) {
			return r.damage("a bad frame is followed by a later one")
		}
	}
	for _, f := range r.retired {
		var header [headerBytes]byte
		if _, err := f.ReadAt(header[:], 0); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if at := claimedPosition(header[:]); at >= r.pending.start && r.salt.isHeader(header[:], at) {
			return r.damage("a bad frame is followed by " + f.number.name())
		}
	}
	return nil
}

func (r *recovery) damage(what string) error {
	head := r.head()
	return fmt.Errorf("%w: at byte %d of %s, %s", ErrDamaged, r.pending.start-head.start, head.number.name(), what)
}

// settle makes durable both what replay found and what it did not.
func (r *recovery) settle() error {
	// The last frame may be only in the page cache, and after a failed sync not
	// even dirty there, so it is written again.
	if len(r.unsure.bytes) > 0 {
		s := r.locate(r.unsure.start)
		if err := writeSynced(s, r.unsure.bytes, int64(r.unsure.start-s.start)); err != nil {
			return err
		}
	}
	// A torn frame's header must go. A second torn write, of similar records in
	// the same place, could otherwise supply the very sectors that it lacks.
	head := r.head()
	if len(r.rest()) >= headerBytes {
		if err := writeSynced(head, make([]byte, headerBytes), int64(r.pending.start-head.start)); err != nil {
			return err
		}
	}
	head.prepared = len(r.rest()) > pageBytes
	r.mark.synced = r.synced
	if err := writeSynced(r.markFile, r.mark.encode(), 0); err != nil {
		return err
	}
	return r.fs.Sync()
}
