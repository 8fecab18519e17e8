package raftlog

import (
	"cmp"
	"errors"
	"math"
	"slices"
)

// Remains is what can be read of a retired store's log.
type Remains struct {
	// Parts are the stretches between the damage, oldest first. Each is what the log would have held at that
	// stretch's end, had all before it been freed. They are only for reading entries: a vote may be missing.
	Parts []*Log
	// Damage is nil if the log is whole.
	Damage error

	files *Log
}

// OpenRemains reads the log in fs, and changes nothing in it.
func OpenRemains(fs FS, opts Options) (*Remains, error) {
	fs = ReadOnly(fs)
	l, damage := Open(fs, opts)
	if damage == nil {
		return &Remains{Parts: []*Log{l}, files: l}, nil
	} else if !errors.Is(damage, ErrDamaged) {
		return nil, damage
	}
	r := recovery{Log: newLog(fs, opts)}
	parts, err := r.readParts()
	if err != nil {
		r.abandon()
		return nil, err
	}
	return &Remains{Parts: parts, Damage: damage, files: r.Log}, nil
}

// Close releases the files of all the Parts.
func (r *Remains) Close() { _ = r.files.Close() } // Nothing was written.

// readParts leaves every file in unused.
func (r *recovery) readParts() (parts []*Log, err error) {
	if err = r.openFiles(); errors.Is(err, ErrDamaged) {
		err = r.findSalt()
	}
	if err != nil {
		return nil, err
	}
	segments, err := r.findSegments()
	if err != nil {
		return nil, err
	}
	var part *recovery // The one that has come to the end of a segment.
	for _, s := range segments {
		if err := r.load(s.file); err != nil {
			return nil, err
		}
		if part != nil && part.pending.start != s.start {
			part = nil
		}
		for at := s.start; int(at-s.start) < len(r.content); at += s.number.alignment() {
			if part == nil && !r.mark.salt.isHeader(r.content[at-s.start:], at) {
				continue
			} else if part == nil {
				// With all taken for synced, a torn payload is a lost entry.
				part = &recovery{Log: newLog(r.fs, r.opts), mark: mark{synced: math.MaxUint64}}
				part.salt, part.pending.start, parts = r.mark.salt, at, append(parts, part.Log)
			}
			part.segments, part.content, part.raw = append(part.segments, new(s)), r.content, r.raw
			next, _ := part.replaySegment() // A record that does not follow ends the part, like any damage.
			if err := part.saveMend(); err != nil {
				return nil, err
			} else if next != 0 {
				break
			}
			at, part = part.pending.start, nil
		}
	}
	return slices.DeleteFunc(parts, func(l *Log) bool { return len(l.groups) == 0 }), nil
}

// findSalt does without the mark. A header's checksum gives the salt away, and its frame's confirms it.
func (r *recovery) findSalt() error {
	for _, f := range r.unused {
		if err := r.load(f); err != nil {
			return err
		} else if len(r.content) < headerBytes {
			continue
		}
		register, at := ^le.Uint32(r.content), claimedPosition(r.content)
		for _, b := range slices.Backward(r.content[4:headerBytes]) {
			register = rewind(register) ^ uint32(b)
		}
		s := salt(^register ^ uint32(at))
		if _, _, ok := s.readFrame(r.content, at); ok {
			r.mark.salt = s
			break
		}
	}
	return nil
}

// findSegments does without the chain. The newest header in a file says where its segment begins; any
// older ones are from before the file was recycled.
func (r *recovery) findSegments() (segments []segment, err error) {
	for _, f := range r.unused {
		if err := r.load(f); err != nil {
			return nil, err
		}
		s, found := segment{file: f}, false
		for offset := 0; offset+headerBytes <= len(r.content); offset += int(f.number.alignment()) {
			b := r.content[offset:]
			if at := claimedPosition(b); at >= s.start+Position(offset) && r.mark.salt.isHeader(b, at) {
				s.start, found = at-Position(offset), true
			}
		}
		if found && s.start >= r.mark.first {
			segments = append(segments, s)
		}
	}
	slices.SortFunc(segments, func(a, b segment) int { return cmp.Compare(a.start, b.start) })
	return segments, nil
}
