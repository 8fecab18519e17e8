package raftlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/ranges"
)

// A Log may keep its records in a Pebble of its own instead of in segment files. The
// index, the cache and all that the loop does are the same; segments have no files,
// and only say what is old. Each frame becomes one synced batch, off the loop:
//
//	[group][index]  position, the term before, the record, the entry
//	[group][0]      position, 0, a record that has no entries
//	[0][0] + 0      the position that is synced
//
// So an append costs one Set, as the entry carries the group's state.

const (
	valuePrefixBytes = 16
	mostPointDeletes = 64 // Range tombstones are dear to flush and to read past.
)

var syncedKey = make([]byte, 17)

// A trim deletes a group's entries in (after, through], before the record at an offset.
type trim struct {
	offset         int
	group          ranges.RangeID
	after, through ranges.Index
}

func (g *Group) trim(after, through ranges.Index) {
	if f := &g.log.pending; g.log.db != nil && after < through {
		f.open()
		f.trims = append(f.trims, trim{len(f.bytes), g.id, after, through})
	}
}

func entryKey(b []byte, group ranges.RangeID, index ranges.Index) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b[:0], uint64(group)), uint64(index))
}

// OpenPebble is Open for a log that is kept in Pebble. It does not tell damage from a crash.
func OpenPebble(dir string, opts Options) (*Log, error) {
	l := newLog(nil, opts)
	o := &pebble.Options{
		FormatMajorVersion: pebble.FormatNewest, MemTableSize: 256 << 20, MemTableStopWritesThreshold: 4,
		L0CompactionThreshold: 4, L0StopWritesThreshold: 1000, LBaseMaxBytes: 1 << 30, BytesPerSync: 256 << 10,
		TargetByteDeletionRate: 128 << 20,
	}
	o.Levels[0].BlockSize = 32 << 10
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	var err error
	if l.db, err = pebble.Open(dir, o); err != nil {
		return nil, err
	}
	l.segments = []*segment{{}}
	if err := l.loadPebble(); err != nil {
		return nil, errors.Join(err, l.db.Close())
	}
	l.pending.start = frameStart(l.synced)
	return l, nil
}

func (l *Log) loadPebble() error {
	it, err := l.db.NewIter(nil)
	if err != nil {
		return err
	}
	for it.First(); it.Valid(); it.Next() {
		key, value := it.Key(), it.Value()
		at := Position(le.Uint64(value))
		if len(key) == len(syncedKey) {
			l.synced = at
			continue
		}
		r, size, ok := readRecord(value[valuePrefixBytes:])
		if !ok {
			return errors.Join(ErrDamaged, it.Close())
		}
		g, index := l.Group(r.group), ranges.Index(binary.BigEndian.Uint64(key[8:]))
		if g.latest == 0 {
			l.head().holders = append(l.head().holders, g.ordinal)
		}
		if at > g.latest {
			g.state, g.latest = r.state, at
		}
		if index == 0 {
			g.truncated, g.truncatedTerm = r.prev, r.prevTerm
			continue
		}
		if len(g.slots) == 0 {
			g.truncated, g.truncatedTerm = index-1, ranges.Term(le.Uint64(value[8:]))
		}
		e := readEntry(value[valuePrefixBytes+size:])
		g.extend(at, e.term(), len(e.data()))
		l.account(len(e))
	}
	return it.Close()
}

// writePebble does not check the errors of adding to a batch, which cannot fail.
func (b *Batch) writePebble() error {
	batch, f := b.db.NewBatch(), &b.frame
	defer batch.Close()
	key := make([]byte, 0, 16)
	set := func(offset int, prevTerm ranges.Term, record, entry []byte) {
		op := batch.SetDeferred(len(key), valuePrefixBytes+len(record)+len(entry))
		copy(op.Key, key)
		_ = append(append(le.AppendUint64(le.AppendUint64(op.Value[:0], uint64(f.start)+uint64(offset)), uint64(prevTerm)), record...), entry...)
		_ = op.Finish()
	}
	for offset, trims := headerBytes, f.trims; ; {
		for ; len(trims) > 0 && trims[0].offset <= offset; trims = trims[1:] {
			t := trims[0]
			if t.through-t.after > mostPointDeletes {
				_ = batch.DeleteRange(entryKey(key, t.group, t.after+1), entryKey(nil, t.group, t.through+1), nil)
				continue
			}
			for i := t.after + 1; i <= t.through; i++ {
				_ = batch.Delete(entryKey(key, t.group, i), nil)
			}
		}
		if offset == len(f.bytes) {
			break
		}
		r, size, _ := readRecord(f.bytes[offset:])
		record, prevTerm := f.bytes[offset:offset+size], r.prevTerm
		if r.entries == 0 {
			key = entryKey(key, r.group, 0)
			set(offset, 0, record, nil)
		}
		offset += size
		for i := range ranges.Index(r.entries) {
			e := readEntry(f.bytes[offset:])
			key = entryKey(key, r.group, r.prev+1+i)
			set(offset, prevTerm, record, e)
			offset, prevTerm = offset+len(e), e.term()
		}
	}
	_ = batch.Set(syncedKey, le.AppendUint64(nil, uint64(f.end())), nil)
	return batch.Commit(pebble.Sync)
}

func (f *Fetch) doPebble() ([]*raftpb.Entry, error) {
	it, err := f.db.NewIter(&pebble.IterOptions{
		LowerBound: entryKey(nil, f.group, f.First), UpperBound: entryKey(nil, f.group, f.First+ranges.Index(len(f.extents))),
	})
	if err != nil {
		return nil, err
	}
	entries := make([]*raftpb.Entry, 0, len(f.extents))
	for it.First(); it.Valid() && Position(le.Uint64(it.Value())) == f.extents[len(entries)].start; it.Next() {
		value := it.Value()[valuePrefixBytes:]
		entries = append(entries, new(loadedEntry).fill(f.First+ranges.Index(len(entries)), readEntry(value[value[0]:]), slices.Clone))
	}
	if err := it.Close(); err != nil || len(entries) < len(f.extents) {
		return nil, fmt.Errorf("reading entry %d of %v: %w", f.First, f.group, cmp.Or(err, ErrDamaged))
	}
	return entries, nil
}
