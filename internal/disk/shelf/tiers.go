package shelf

import (
	"slices"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/cores"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/shelf/resident"
	"github.com/drover-kv/drover/internal/disk/shelf/sorted"
)

// tierLists is how many lists make a tier full.
const tierLists = 16

// A tier is a run that is saved in trays, as a chain of lists, and so need not stay in memory.
//
//	list = a record of the version, the twins of the list before, and sorted pairs: keys and their places
//
// A shelf's tiers are like the digits of a counter. Each checkpoint adds a list to the tier of level 0, and a full
// tier becomes one list of the next level. So after n checkpoints a key has been saved log16(n) times, a tier is loaded by about
// 16 reads, and the description names only the last list of each.
type tier struct {
	level, lists int64
	last         twins
	tally        // Of the shelf's own keys. While the tier is not loaded, a key counts once for each list.
	loaded       *resident.Slot[sorted.Run]
}

// loadTier returns the keys of one of c's tiers. They belong to a shelf with the given span.
func (s *Store) loadTier(c *contents, t tier, span ranges.Span) (*sorted.Run, error) {
	r, err := s.runs.Get(t.loaded, func() (*sorted.Run, error) {
		var lists []*sorted.Run
		err := c.eachList(t, func(_ *file, _ twins, list *sorted.Run) { lists = append(lists, list) })
		if err != nil {
			return nil, err
		}
		slices.Reverse(lists)
		// Other shelves may share the tier, so it keeps the keys outside span.
		return new(runBuilder).merge(ranges.Span{}, lists...).Run, nil
	})
	if failed, ok := err.(*ReadError); ok {
		failed.Span = span
	}
	return r, err
}

// eachList reads t's lists, the latest first. Its errors are ReadErrors that still lack a span.
func (c *contents) eachList(t tier, visit func(tray *file, at twins, list *sorted.Run)) error {
	at := t.last
	for range t.lists {
		tray := c.tray(at.owner)
		if tray == nil {
			return &ReadError{Path: "a tray that is not listed", Err: errMalformed}
		}
		content, err := at.read(tray, 0)
		if err != nil {
			return tray.failed(ranges.Span{}, err)
		}
		list, previous, err := parseList(content)
		if err != nil {
			return tray.failed(ranges.Span{}, err)
		}
		visit(tray, at, list)
		at = previous
	}
	return nil
}

func parseList(content []byte) (list *sorted.Run, previous twins, err error) {
	r := codec.NewReader(content)
	previous = readTwins(r)
	list, err = parseRun(r.Rest())
	if err != nil || r.Err() != nil {
		return nil, previous, errMalformed
	}
	var c sorted.Cursor
	for c.MoveTo(list, 0); c.Valid(); c.Next() {
		if !validPlace(c.Value) {
			return nil, previous, errMalformed
		}
	}
	return list, previous, nil
}

func validPlace(b []byte) bool {
	if len(b) == 0 {
		return true
	}
	var length, tray, offset int64
	r := codec.NewReader(b)
	readSizes(r, &length, &tray, &offset)
	return r.Close() == nil && tray != 0 && length <= MaxBatchBytes
}

// loadLater returns c's tiers and runs, oldest first, in the memory of room.
func (s *Store) loadLater(c *contents, span ranges.Span, room []*sorted.Run) ([]*sorted.Run, error) {
	all := room[:0]
	for _, t := range c.tiers {
		r, err := s.loadTier(c, t, span)
		if err != nil {
			return nil, err
		}
		all = append(all, r)
	}
	for _, r := range c.runs {
		all = append(all, r.Run)
	}
	return all, nil
}

// A saving is a shelf's runs on their way to a tray.
type saving struct {
	shelf *shelf
	kept  []tier
	tier  tier        // It follows those.
	run   *sorted.Run // All of that, or nil if it is not loaded.
}

// saveRuns makes tiers of all runs. The lists of many shelves are written together, and then again from a new page.
func (s *Store) saveRuns() error {
	// Under an even load all tiers fill at the same checkpoint, and each may need reads. So most must wait for a later one.
	promotions := 64 + len(s.unsaved)/8
	if s.opts.Spare() < 8*s.sums.listBytes { // They write all those keys again, twice, and free nothing.
		promotions = 0
	}
	return s.byColumn(inOrder(s.unsaved), func(tray *file, shelves []*shelf) error {
		for len(shelves) > 0 {
			var savings []saving
			for s.out = s.out[:0]; len(savings) < len(shelves) && len(s.out) < extentBytes; {
				savings = append(savings, s.encodeList(shelves[len(savings)], tray, &promotions))
			}
			n, size := len(s.out), tray.size.Load()
			distance := toPage(size+int64(n)) - size
			s.out = append(s.out, make([]byte, int(distance)-n)...)
			s.out = append(s.out, s.out[:n]...)
			if err := s.appendTo(tray, s.out); err != nil {
				return err
			}
			for _, saved := range savings {
				saved.tier.last.distance = distance
				if saved.run != nil {
					s.runs.Put(saved.tier.loaded, saved.run)
				}
				c := saved.shelf.contents.with(tray)
				c.tiers, c.runs = append(slices.Clip(saved.kept), saved.tier), nil
				s.setContents(saved.shelf, c)
			}
			shelves = shelves[len(savings):]
			cores.Share()
		}
		return nil
	})
}

// encodeList adds a list of h's runs to s.out, which is bound for the end of tray.
func (s *Store) encodeList(h *shelf, tray *file, promotions *int) saving {
	c := h.contents
	list, kept, level := c.runs[0], c.tiers, int64(0)
	if len(c.runs) > 1 {
		list = s.builder.merge(h.span, pairsOf(c.runs)...)
	}
	var joined tier // The one that the list is added to, if any.
	for len(kept) > 0 && kept[len(kept)-1].level == level {
		joined, kept = kept[len(kept)-1], kept[:len(kept)-1]
		if joined.lists+1 < tierLists || *promotions <= 0 {
			break
		}
		*promotions--
		older, err := s.loadTier(c, joined, h.span)
		if err != nil {
			break // The chain only grows longer. Whoever needs its keys will meet the error.
		}
		list, joined, level = s.builder.merge(h.span, older, list.Run), tier{}, level+1
	}

	t := tier{level: level, lists: joined.lists + 1, tally: list.tally, loaded: new(resident.Slot[sorted.Run])}
	from := len(s.out)
	t.last.address = address{tray.number, tray.size.Load() + int64(from)}
	s.out = t.last.seal(append(joined.last.appendTo(append(s.out, formatVersion)), list.Encoded()...), from, nil)
	t.last.length = int64(len(s.out) - from)
	if joined.lists == 0 {
		return saving{h, kept, t, list.Run}
	}
	older := joined.loaded.Peek()
	if older == nil {
		t.add(joined.tally)
		return saving{h, kept, t, nil}
	}
	all := s.builder.merge(h.span, older, list.Run)
	t.tally = all.tally
	return saving{h, kept, t, all.Run}
}
