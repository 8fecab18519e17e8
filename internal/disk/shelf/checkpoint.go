package shelf

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// ErrCheckpointOpen reports a checkpoint that was asked for before the last one's Commit had returned.
var ErrCheckpointOpen = errors.New("the last checkpoint is not committed")

// checkpoints is what has changed since the last one. It is under the writing lock.
type checkpoints struct {
	open           bool
	changedShelves map[string]struct{} // By their starts, even those that no shelf has any more.
	changedFiles   map[uint64]struct{}
	unsynced       map[uint64]*file
	retired        []*file // The description names them, and the next will not.
	retiredBytes   int64   // Of those, and of the open checkpoint's.
	installed      []installed
	keptStages     []string // The description's keys for them.

	hashes map[string]uint64 // Of each entry of the description but its head.
	digest uint64            // Their sum.
}

func (c *checkpoints) init() {
	c.changedShelves, c.changedFiles = map[string]struct{}{}, map[uint64]struct{}{}
	c.unsynced, c.hashes = map[uint64]*file{}, map[string]uint64{}
}

// retire gives up the store's pin on f, once no crash can bring back a description that needs it.
func (c *checkpoints) retire(f *file) {
	delete(c.unsynced, f.number)
	c.changedFiles[f.number] = struct{}{}
	if _, named := c.hashes[fileKey(f.number)]; !named && !f.promised {
		f.unpin()
		return
	}
	c.retired, c.retiredBytes = append(c.retired, f), c.retiredBytes+f.size.Load()
}

// describe notes an entry of the description, or its absence, and adds it to changes if that is news.
func (c *checkpoints) describe(changes []Write, key string, value []byte) []Write {
	old, had := c.hashes[key]
	hash := xxhash.Sum64(value) * (xxhash.Sum64String(key) | 1)
	switch {
	case value == nil && !had, value != nil && had && hash == old:
		return changes
	case value == nil:
		delete(c.hashes, key)
		c.digest -= old
	default:
		c.hashes[key] = hash
		c.digest += hash - old
	}
	return append(changes, Write{[]byte(key), value, value == nil})
}

// A Checkpoint is the data of one moment, on its way to being durable.
type Checkpoint struct {
	s        *Store
	changes  []Write
	unsynced []*file // Each has a pin of the checkpoint's.
	ended    []*file // Those of them that are no longer filling.
	retired  []*file
	newNames bool
}

// Checkpoint writes all that is only in memory, and syncs nothing. Its time follows the shelves that have changed since the last.
// The caller must then call Commit, which it may do while others write. If Checkpoint fails, it may be tried again.
func (s *Store) Checkpoint() (*Checkpoint, error) {
	var cp *Checkpoint
	err := s.change(func() error {
		if s.checkpoints.open {
			return ErrCheckpointOpen
		}
		if err := s.spill(inOrder(s.buffered), false); err != nil {
			return err
		}
		if err := s.saveRuns(); err != nil {
			return err
		}
		cp = s.openCheckpoint()
		return nil
	})
	return cp, err
}

func (s *Store) openCheckpoint() *Checkpoint {
	c := &s.checkpoints
	cp := &Checkpoint{s: s, retired: c.retired}
	for _, number := range slices.Sorted(maps.Keys(c.unsynced)) {
		f := c.unsynced[number]
		cp.willSync(f)
		c.changedFiles[number] = struct{}{}
		if !f.filling {
			cp.ended = append(cp.ended, f)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(c.changedFiles)) {
		cp.changes = c.describe(cp.changes, fileKey(number), describeFile(s.files[number]))
	}
	for _, start := range slices.Sorted(maps.Keys(c.changedShelves)) {
		h, _ := s.shelves.Get(start)
		cp.changes = c.describe(cp.changes, shelfKey(start), describeShelf(h))
	}
	for _, key := range c.keptStages {
		cp.changes = c.describe(cp.changes, key, nil)
	}
	s.endCheckpoint(cp)
	c.retired, c.keptStages = nil, nil
	clear(c.unsynced)
	clear(c.changedFiles)
	clear(c.changedShelves)
	return cp
}

func (cp *Checkpoint) willSync(f *file) {
	f.pin()
	cp.unsynced = append(cp.unsynced, f)
	if f.filling {
		if size := f.size.Load(); f.kind == baseFile {
			cp.s.sums.baseFileBytes += toPage(size) - size
		}
		f.size.Store(toPage(f.size.Load())) // A later write that tears must not share a page with what is durable.
	}
}

func (s *Store) endCheckpoint(cp *Checkpoint) {
	c := &s.checkpoints
	cp.changes = append(cp.changes, Write{Key: []byte(headKey), Value: describeHead(s.dir.lastNumber.Load(), c.digest)})
	cp.newNames, c.open, c.installed = s.dir.created.Swap(false), true, nil
}

// Commit syncs the data, and then calls save, which must apply the changes to the description durably, and all or none.
// Only then may files go. If Commit fails, the store writes no more, and either description will open.
func (cp *Checkpoint) Commit(save func(changes []Write) error) error {
	s := cp.s
	if s == nil {
		panic("shelf: a checkpoint was committed twice")
	}
	cp.s = nil
	err := cp.sync(s)
	if err == nil {
		err = save(cp.changes)
	}
	for _, f := range cp.ended {
		f.endWriting()
	}
	for _, f := range cp.unsynced {
		f.unpin()
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	if err != nil {
		s.failure = cmp.Or(s.failure, fmt.Errorf("checkpoint: %w", err))
		return s.failure
	}
	for _, f := range cp.retired {
		s.checkpoints.retiredBytes -= f.size.Load()
		f.unpin()
	}
	s.checkpoints.open = false
	s.publishStats()
	return nil
}

func (cp *Checkpoint) sync(s *Store) error {
	for _, f := range cp.unsynced {
		if err := f.sync(); err != nil {
			return err
		}
	}
	if cp.newNames {
		if err := syncDir(s.opts.FS, s.opts.Dir); err != nil {
			return err
		}
	}
	// The kernel tells of a failed write only once, and may have told a writer meanwhile, instead of these syncs.
	return s.change(func() error { return nil })
}
