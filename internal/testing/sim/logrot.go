package sim

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/raftlog"
	"github.com/drover-kv/drover/internal/disk/raftlog/memfs"
)

// A rottenEntry is one whose payload has a bad byte on a node's disk, or is about to.
type rottenEntry struct {
	of      ranges.RangeID
	entry   *raftpb.Entry // As it was written.
	file    string
	flipped bool
	ended   bool // The fault ended while the node was down. Its next start finds the damage.
}

func (e *rottenEntry) index() ranges.Index { return ranges.Index(e.entry.GetIndex()) }

// in reports whether g still has the entry.
func (e *rottenEntry) in(g *raftlog.Group) bool {
	term, ok := g.Term(e.index())
	return g.ID() == e.of && ok && e.index() > g.Truncated() && uint64(term) == e.entry.GetTerm()
}

// rotLog damages one payload in the node's log, most often a recent one, which may not
// be applied yet. Drover promises to survive that while each voter set keeps a majority
// of sound logs, so the fault waits its turn with all others that destroy something.
func rotLog(n *node) func() {
	c, p := n.c, n.process
	if !n.running() || !c.canLose(n) || len(p.local) == 0 {
		return func() {}
	}
	g := p.log.Lookup(pick(c.dice, p.local))
	if g.Last() == g.Truncated() {
		return func() {}
	}
	back := c.Uint64N(min(uint64(g.Last()-g.Truncated()), oneOf[uint64](c.dice, 1, 3, 100)))
	return n.rotEntry(g, g.Last()-ranges.Index(back), false)
}

// rotEntry flips a byte of entry i, which may be in the last frame that was synced. Healing restarts
// the node if it still has the entry, so that no damage is left to be found later.
func (n *node) rotEntry(g *raftlog.Group, i ranges.Index, inHeader bool) (heal func()) {
	p := n.process
	name, offset, synced := g.Locate(i)
	if !synced || g.BytesAfter(i-1) == g.BytesAfter(i) || g.Lost() != 0 {
		return func() {}
	}
	rot := &rottenEntry{of: g.ID(), entry: p.entries(g, i, i+1)[0], file: name}
	n.rottenEntry = rot
	flip := func() {
		if nameNow, offsetNow, _ := g.Locate(i); n.rottenEntry == rot && nameNow == name && offsetNow == offset {
			n.c.tracef("%v: entry %d of %v rots", n.id, i, g.ID())
			n.c.count("entry-rots")
			if inHeader {
				offset--
			}
			n.files.Flip(name, offset)
			rot.flipped, n.flips = true, append(n.flips, flippedByte{name, offset})
		}
	}
	p.post(0, flip)
	return func() {
		if p := n.process; p != nil && rot.flipped && rot.in(p.log.Group(rot.of)) {
			n.stop(false)
			n.start()
		}
		if n.process != nil || !rot.flipped {
			n.rottenEntry = nil
		} else {
			rot.ended = true
		}
	}
}

type flippedByte struct {
	file   string
	offset int
}

// withholdParity keeps the next start from mending the named segment. But rot stays in a file that is recycled, and the log may come to end
// just before it. Only parity then proves that no synced frame was there. So in that case it stays, and the log must open with it.
func withholdParity(files *memfs.FS, opts raftlog.Options, name string, flips []flippedByte) {
	strip := func(files *memfs.FS) *memfs.FS {
		files.Corrupt(raftlog.MarkName, func(b []byte) []byte { return b[:32] })
		files.ZeroParity(name)
		return files
	}
	if _, err := raftlog.Open(strip(files.Clone()), opts); err == nil || !blamesRotPastTheEnd(err, files, opts, flips) {
		strip(files)
	}
}

func blamesRotPastTheEnd(refusal error, files *memfs.FS, opts raftlog.Options, flips []flippedByte) bool {
	const sectorBytes = 512
	l, err := raftlog.Open(files.Clone(), opts)
	if err != nil {
		return false
	}
	name, end := l.LocateEnd()
	return slices.ContainsFunc(flips, func(f flippedByte) bool {
		sector := f.offset &^ (sectorBytes - 1)
		return f.file == name && sector > end && strings.Contains(refusal.Error(), fmt.Sprintf("at byte %d of %s,", sector, name))
	})
}

// RunWithBadPages is Run, but most restarts find a bad page in a log that has its parity. That must cost nothing.
func RunWithBadPages(seed uint64, trace io.Writer) Result {
	d := newDice(seed)
	c := newCluster(d, drawProfile(d), trace)
	c.badPages = true
	return c.result(seed, c.play)
}

// reopenWithBadPage zeroes the page of some entry, or of either mark, in a sound log that has just been opened.
func (n *node) reopenWithBadPage(l *raftlog.Log) *raftlog.Log {
	c, groups := n.c, slices.Collect(l.Groups())
	if len(groups) == 0 || l.DamagedFiles() > 0 || len(l.WithLostEntries()) > 0 || !c.chance(0.7) {
		return l
	}
	const pageBytes = 4096
	name, offset := raftlog.MarkName, c.IntN(2*pageBytes)
	if g := pick(c.dice, groups); g.Last() > g.Truncated() {
		name, offset, _ = g.Locate(g.Last() - ranges.Index(c.Uint64N(uint64(g.Last()-g.Truncated()))))
	}
	must(l.Close())
	c.tracef("%v: the page at byte %d of %s is zeroed", n.id, offset, name)
	n.files.Corrupt(name, func(b []byte) []byte {
		from := offset &^ (pageBytes - 1)
		clear(b[from:min(from+pageBytes, len(b))])
		return b
	})
	l, err := raftlog.Open(n.files, c.profile.log)
	if err != nil || len(l.WithLostEntries()) > 0 {
		c.violated(Durable, "one bad page has cost %v an entry, or its log: %v", n.id, err)
	}
	if l.Healing() {
		c.count("page-rebuilt")
	}
	return l
}

// harmLastFrame zeroes or misplaces the last sector that was synced, before any start has moved the mark past it.
// It works on a copy of the disk, which must open with all that it had.
func (n *node) harmLastFrame() {
	c, files := n.c, n.files.Clone()
	sound, err := raftlog.Open(n.files.Clone(), c.profile.log)
	if err != nil || sound.DamagedFiles() > 0 || len(sound.WithLostEntries()) > 0 || sound.Synced() != n.lastSynced || n.lastSynced == 0 {
		return
	}
	name, offset := sound.LocateEnd()
	if c.chance(0.5) {
		files.Zero(name, offset)
	} else {
		files.Misplace(name, offset, c.IntN(len(files.Content(name))))
	}
	c.count("last-frame-harmed")
	if l, err := raftlog.Open(files, c.profile.log); err != nil || l.Synced() != sound.Synced() || len(l.WithLostEntries()) > 0 {
		c.violated(Durable, "a bad sector at byte %d of %s has cost %v its last frame: %v", offset, name, n.id, err)
	}
}

func (c *cluster) logIsRotten() bool {
	return slices.ContainsFunc(c.nodes, func(n *node) bool { return n.rottenEntry != nil })
}

// entries reads g's entries for the ledger, which must not be the one to find rot.
func (p *process) entries(g *raftlog.Group, lo, hi ranges.Index) []*raftpb.Entry {
	if lo >= hi {
		return nil
	}
	if rot := p.rottenEntry; rot != nil && rot.in(g) && lo <= rot.index() && rot.index() < hi {
		return slices.Concat(p.entries(g, lo, rot.index()), []*raftpb.Entry{rot.entry}, p.entries(g, rot.index()+1, hi))
	}
	entries, err := g.Entries(lo, hi, math.MaxUint64)
	must(err)
	return entries
}

// restartIfEntryLost is deferred around calls into the store. It does what a real node
// does when a replica needs a lost entry.
func (p *process) restartIfEntryLost() {
	if p.rottenEntry == nil {
		return // Any panic is a bug, and keeps its stack.
	}
	r := recover()
	if err, _ := r.(error); errors.Is(err, raftlog.ErrLostEntry) {
		p.c.count("restart-for-lost-entry")
		p.c.ledger.observeLastWords(p)
		p.stop(false)
		p.start()
	} else if r != nil {
		panic(r)
	}
}

// noteLostEntries follows a start. If a lost entry keeps a replica waiting, then that
// replica is lost to the node, and so are any that would have split from it. Such a log
// is not sound, so no copy is promised to it while it is needed for a majority.
func (p *process) noteLostEntries() {
	if rot := p.rottenEntry; rot != nil && rot.ended {
		p.rottenEntry = nil
	}
	if len(p.log.WithLostEntries()) == 0 {
		return
	}
	p.c.count("start-with-lost-entry")
	for _, r := range p.c.ledger.all {
		rep, member := r.latest().On(p.id)
		if _, present := p.store.Status(r.id); member && !present {
			p.losses = append(p.losses, loss{of: r, replica: rep.ID, needs: math.MaxUint64})
		}
	}
}
