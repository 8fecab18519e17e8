// Package raftlog keeps the Raft logs of all of a node's ranges in one stream,
// so that one sync serves them all.
//
// The stream is stored in segment files, which are recycled. It is a series of frames, one for
// each sync, and a frame holds the records of any number of ranges. A small file, the mark, says
// where the stream begins and how far it is known to be synced. A Group is one range's log.
//
// Space is freed from the oldest segment on. If a group still needs entries or its state there,
// Reclaim relocates the group: it writes all of the group's entries again in the newest segment,
// which is called the head.
//
// A Log belongs to one goroutine, the node's event loop. It starts no goroutine and reads no clock. Work that waits for
// the disk is handed out as a Batch, a Maintenance, a Fetch, a Gather or a Scrub, which the caller must run
// elsewhere and hand back. The caller must also call Reclaim regularly, or the log only grows.
// Only Group.Entries waits for the disk itself, and only where Group.Fetch would not return nil.
// Different goroutines may use different Groups at once, provided that no method of the Log is called
// meanwhile but Synced, Appended, Unsynced, CacheFull, Touch, UseSectors, Seal and Finish.
//
// It promises that:
//   - Open finds a prefix of the records that were appended, which reaches at
//     least to Synced, and makes that prefix durable before it returns.
//   - Open mends damage within one page of a segment or of the mark. Otherwise a bad payload costs
//     one entry, which keeps its index and term: see Group.Lost. Open reports any other damage
//     to synced records as ErrDamaged.
//   - Neither is mistaken for a torn write, since each sector says which write it is from. Until UseSectors
//     is called, a Batch syncs the mark after its frame instead.
//   - Damage that is found while the Log is open, by a read or a Scrub, is healed:
//     Reclaim drops the segment once it has relocated what is still needed of it.
//   - A group's State is never lost to the recycling of segments.
//   - Truncation is not durable: after Open a group may have older entries again.
//
// After an error from Batch.Write or Maintenance.Do the Log must only be closed. A
// full disk shows as errors.Is(err, syscall.ENOSPC).
package raftlog

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
)

// ErrOutage reports that the disk could not be read. The log may be sound, so try again.
var ErrOutage = errors.New("the disk does not read")

// ErrUnreadableFile comes with ErrOutage if much of one file does not read, although the disk does.
// Only time tells that from damage.
var ErrUnreadableFile = errors.New("much of one file does not read")

// ErrDamaged reports that something that was synced is missing or has changed.
var ErrDamaged = errors.New("raft log is damaged")

// ErrLostEntry reports that an entry's payload fails its checksum or stays
// unreadable. The rest of the log is sound. See Group.Lost.
var ErrLostEntry = errors.New("a raft log entry is lost")

// A Position is a count of bytes since the log was created. A record is durable
// once Synced has reached the Position that its append returned.
type Position uint64

// Options sizes a Log. A zero field takes its default.
type Options struct {
	SegmentBytes   int64 // The size that segment files grow to: 16 MiB.
	RetentionBytes int64 // This much is kept even if nobody needs it: 128 MiB.
	LimitBytes     int64 // Beyond this and twice the retention, only the smallest groups keep entries for lagging replicas: 4 GiB.
	CacheBytes     int64 // Bounds the entries kept in memory: 64 MiB.
}

const defaultRetentionBytes = 128 << 20

// A Log is the stream of records, and an index of it by group.
//
// Invariants:
//  1. At most one frame is ever written but not synced.
//  2. Every group's entries, and its latest record, lie in segments.
//  3. A file is reused only once a synced mark says that the log begins after it. A mark
//     says so only once the records that were relocated out of the file are synced.
//
// TestNoFrameIsSealedUntilTheLastIsSynced checks the first, CheckInvariants the second and those
// of each Group, and TestRandomWorkSurvivesACrashAtEveryStep the third.
type Log struct {
	fs       FS
	opts     Options
	scarce   bool  // See SetScarce.
	copyRoom int64 // See SetCopyRoom.
	copied   int64 // What has been relocated within copyRoom, less what has been freed since.
	salt     salt
	markFile File
	stamped  bool  // See UseSectors.
	markDue  bool  // The next Batch must write the mark.
	failure  error // A failed read of a Gather, for the next Batch to report.

	// mu guards what Groups change of the Log: the pending frame, the head segment's
	// accounts, the cache's queue, the relocation and the record of damage. It also guards what Seal and Finish change.
	mu sync.Mutex

	groups []*Group // In order of creation.
	byID   map[ranges.RangeID]*Group
	cache  cache

	segments   []*segment    // Oldest first; the last one takes new records.
	freshBytes int64         // The sum of the segments' freshBytes.
	parity     parity        // The sum of the parity of the segments in format 2.
	synced     atomic.Uint64 // A Position.
	marked     Position      // What the latest mark says of that.
	touched    bool          // See Touch.
	charged    bool          // Callers have appended to the pending frame.
	pending    frame         // Not yet sealed.
	writing    *Batch        // Sealed, not yet finished.
	idle       frame         // Holds only the buffers that the next pending frame will reuse.
	burstLeft  int           // For how many more frames those may be large.
	buffers    batchBuffers

	relocation     *Group         // Indexes the entries copied so far by the relocation that is under way, if any.
	gather         *Gather        // The last, until Reclaim has no more use for it.
	foresee        func([]*Group) // See Foresee.
	foreseen       [16]*Group
	damage         damage
	scrubbed       Position // Where the next Scrub begins.
	scrubbedFiller filler   // The last of this pass.

	// A file that no longer holds a segment goes through released and unused, and is then
	// deleted or becomes one of the spares, which are ready to hold a new segment.
	released    []file // Unneeded, but the mark still includes them.
	unused      []file // The mark excludes them, but may not be synced.
	spares      []file
	blank       file // An empty file for when there is no spare. It is not open until a Batch has made it.
	maintenance *Maintenance
	lastFile    fileNumber
	fillAfter   Position // No spare is made before the log has come this far.
	diskBytes   int64
}

// A file holds a segment, or is waiting to.
type file struct {
	File    // Nil if it is not open.
	number  fileNumber
	size    int64
	discard bool // It must be deleted rather than reused.

	balancesFrom Position // No frame before this is balanced, however large.
}

// A segment is the part of the stream that one file holds.
type segment struct {
	file
	start    Position
	prepared bool // Its blocks were written before, so syncs change no metadata.
	damaged  bool
	parity   parity // Of its synced frames.

	kinds map[Position]raftpb.EntryType // Of its few entries that are not normal.

	// The groups that wrote in this segment and may still need it, as indexes into Log.groups.
	writers []uint32
	// freshBytes is what callers appended here, which leaves out relocated copies.
	// relocatedBytes is what Reclaim has copied in order to free this segment.
	freshBytes, relocatedBytes int64
}

func (s *segment) noteKind(at Position, kind raftpb.EntryType) {
	if kind == raftpb.EntryNormal {
		return
	}
	if s.kinds == nil {
		s.kinds = map[Position]raftpb.EntryType{}
	}
	s.kinds[at] = kind
}

// frameAfter returns where the frame begins that follows f, which is one of s.
func (s *segment) frameAfter(f frame) Position { return f.start + s.span(f.start, len(f.bytes)) }

// capacity returns how many bytes of frames f takes without growing.
func (f file) capacity() int64 {
	if !f.number.stamped() {
		return f.size
	}
	return (f.size/sectorBytes - paritySectors - endSectors) * bodyBytes
}

// sizeFor returns the least size at which f has that capacity.
func (f file) sizeFor(capacity int64) int64 {
	if !f.number.stamped() {
		return capacity
	}
	return roundUp(int64(sectorsFor(int(capacity))+paritySectors+endSectors)*sectorBytes, pageBytes)
}

// UseSectors has the log go over to format 3, in which a Batch needs one sync. That takes a
// few batches, and is for good: version 0.2.0 cannot open the log afterwards.
func (l *Log) UseSectors() { l.stamped = true }

// retirePlainFiles follows the sync of a mark that announces format 3. No later segment is in format 2.
func (l *Log) retirePlainFiles() {
	l.lastFile = max(l.lastFile, firstStampedFile)
	l.unused, l.spares = append(l.unused, l.spares...), nil
	if l.blank.File != nil {
		l.unused = append(l.unused, l.blank)
	}
	l.blank = file{}
}

// isCurrent reports whether f is in the format that new segments have.
func (l *Log) isCurrent(f file) bool { return f.number.stamped() == l.lastFile.stamped() }

// Group returns a range's log, which is empty if it never had one. The pointer
// stays valid until the Log is closed.
func (l *Log) Group(id ranges.RangeID) *Group {
	g := l.byID[id]
	if g == nil {
		g = &Group{log: l, id: id, ordinal: uint32(len(l.groups))}
		l.byID[id] = g
		l.groups = append(l.groups, g)
	}
	return g
}

// Lookup is like Group, but returns nil rather than create one.
func (l *Log) Lookup(id ranges.RangeID) *Group { return l.byID[id] }

// Groups yields every range's log, in order of creation.
func (l *Log) Groups() iter.Seq[*Group] { return slices.Values(l.groups) }

// Appended returns the Position of the latest record.
func (l *Log) Appended() Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.appended()
}

func (l *Log) appended() Position {
	switch {
	case len(l.pending.bytes) > 0:
		return l.pending.end()
	case l.writing != nil:
		return l.writing.mark.synced
	}
	return l.Synced()
}

// Synced returns the Position through which records are durable.
func (l *Log) Synced() Position { return Position(l.synced.Load()) }

// Unsynced returns how many bytes are not durable yet.
func (l *Log) Unsynced() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.writing != nil {
		return int64(len(l.writing.frame.bytes) + len(l.pending.bytes))
	}
	return int64(len(l.pending.bytes))
}

// DiskBytes returns the size of all segment files, spare ones included.
func (l *Log) DiskBytes() int64 { return l.diskBytes }

// SetRetention changes Options.RetentionBytes.
func (l *Log) SetRetention(bytes int64) {
	l.opts.RetentionBytes = cmp.Or(bytes, defaultRetentionBytes)
}

// SetScarce says whether the disk needs all the room that the log can spare. The log then gives up
// its retention, and all spare files but one. It still keeps the entries that replicas need.
func (l *Log) SetScarce(scarce bool) {
	l.scarce = scarce
	if scarce && len(l.spares) > 1 {
		l.unused, l.spares = append(l.unused, l.spares[1:]...), l.spares[:1]
	}
}

// SetCopyRoom says by how much a scarce log may grow as it relocates in order to free segments. An entry is on
// the disk twice until its old segment has gone. Nor is a larger spare made. At first it is zero.
func (l *Log) SetCopyRoom(bytes int64) { l.copyRoom = bytes }

// RetainedBytes returns how much of its retention the log holds.
func (l *Log) RetainedBytes() int64 { return min(l.liveBytes(), l.opts.RetentionBytes) }

// Close releases the files, and drops what is unsynced. No Batch or Maintenance may
// still be running.
func (l *Log) Close() error {
	files := slices.Concat(l.released, l.unused, l.spares, []file{l.blank})
	for _, s := range l.segments {
		files = append(files, s.file)
	}
	if b := l.writing; b != nil {
		files = slices.Concat(files, b.released, []file{b.blank})
	}
	if c := l.maintenance; c != nil {
		files = slices.Concat(files, c.spares, c.surplus, c.postponed)
	}
	err := errors.Join(l.markFile.Sync(), l.markFile.Close())
	for _, f := range files {
		if f.File != nil {
			err = errors.Join(err, f.Close())
		}
	}
	return err
}

func (l *Log) head() *segment { return l.segments[len(l.segments)-1] }

// liveBytes returns how much of the stream a restart would replay.
func (l *Log) liveBytes() int64 { return int64(l.pending.end() - l.segments[0].start) }

// account charges the head segment for a record that callers appended.
func (l *Log) account(bytes int) {
	l.head().freshBytes += int64(bytes)
	l.freshBytes += int64(bytes)
	l.charged = true
}

// accountOverhead charges for what a frame takes besides its records, where that can be most of it. Otherwise a log of empty
// or small frames would outgrow its retention. A frame that only relocates is free: see overdue.
func (l *Log) accountOverhead(f frame) {
	if head := l.head(); head.number.stamped() && l.charged {
		l.account(headerBytes + int(head.frameAfter(f)-f.end()))
	} else if len(f.bytes) == headerBytes {
		l.account(headerBytes)
	}
	l.charged = false
}

func (l *Log) newFile() file {
	l.lastFile++
	return file{number: l.lastFile}
}
