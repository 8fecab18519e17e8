package tree

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
)

// A Tree is a sequence of entries, whose ranks count from 0. Either all have different keys and lie in their order,
// and are added by Put, or none has a key, and they are added by Insert. It is valid only within its run.
// A rank that is out of range panics.
type Tree struct {
	forest *Forest
	name   []byte
	head   Head
	root   *page
	freed  []uint64 // The stored pages that it no longer has.

	passed, announced int // Counts of leaves. See readAhead.

	stored             bool
	replaces, replaced bool
}

func (t *Tree) Kind() Kind { return t.head.Kind }
func (t *Tree) Len() int   { return t.root.count() }

// Note returns the few bytes that the head keeps for the caller. A tree that has some exists even without entries.
func (t *Tree) Note() []byte { return t.head.note }

func (t *Tree) SetNote(note []byte) {
	if len(note) > maxNoteBytes {
		panic("tree: the note is too long")
	}
	t.admit(nil, note)
	t.head.note, t.root.changed = note, true
}

// Seek returns the rank of the first entry whose key is not below key, and its value if that is the key.
func (t *Tree) Seek(key []byte) (rank int, value []byte, found bool) {
	p := t.root
	for p.level > 0 {
		i := p.placeOfKey(key)
		for _, e := range p.entries[:i] {
			rank += e.count
		}
		p = t.child(p, i)
	}
	i := p.placeOfKey(key)
	if i < len(p.entries) && bytes.Equal(p.entries[i].key, key) {
		return rank + i, p.entries[i].value, true
	}
	return rank + i, nil, false
}

// At returns the entry of a rank.
func (t *Tree) At(rank int) (key, value []byte) {
	t.mustHave(rank, rank+1)
	p := t.root
	for p.level > 0 {
		p = t.child(p, p.placeOfRank(&rank))
	}
	return p.entries[rank].key, p.entries[rank].value
}

// Range yields the keys and values of the ranks from from up to but not including to, or the same from the last to the first.
// It reads pages as it comes to them. The tree must not change meanwhile.
func (t *Tree) Range(from, to int, backward bool) iter.Seq2[[]byte, []byte] {
	t.mustHave(from, to)
	return func(yield func(key, value []byte) bool) {
		if from < to {
			t.walk(t.root, from, to, backward, yield)
		}
	}
}

func (t *Tree) walk(p *page, from, to int, backward bool, yield func(key, value []byte) bool) bool {
	order, passed, total := slices.All[[]entry], 0, p.count()
	if backward {
		order = slices.Backward
	}
	for i, e := range order(p.entries) {
		start := passed
		passed += e.weight()
		if backward {
			start = total - passed
		}
		switch {
		case start >= to || start+e.weight() <= from:
			continue
		case backward:
			t.readAhead(p, i, -1, start+e.weight()-from)
		default:
			t.readAhead(p, i, 1, to-start)
		}
		if p.level == 0 && !yield(e.key, e.value) || p.level > 0 && !t.walk(t.child(p, i), from-start, to-start, backward, yield) {
			return false
		}
	}
	return true
}

// Put sets the value of a key, and reports whether that is new.
func (t *Tree) Put(key, value []byte) (added bool) {
	rank, _, found := t.Seek(key)
	if found {
		t.Set(rank, value)
	} else {
		t.add(entry{key: key, value: value}, func(p *page) int { return p.placeOfKey(key) })
	}
	return !found
}

// Insert adds a value without a key, so that it has this rank.
func (t *Tree) Insert(rank int, value []byte) {
	t.mustHave(rank, rank)
	t.add(entry{value: value}, func(p *page) int { return p.placeOfRank(&rank) })
}

func (t *Tree) add(e entry, place func(*page) int) {
	t.admit(e.key, e.value)
	t.addBelow(t.root, e, place)
	t.mendRoot()
}

func (t *Tree) addBelow(p *page, e entry, place func(*page) int) {
	i := place(p)
	p.changed = true
	if p.level == 0 {
		p.entries = slices.Insert(p.entries, i, e)
		return
	}
	c := t.child(p, i)
	if c.level == 0 && c.size() > t.forest.pageBytes { // A long entry is not written again for the sake of a neighbour.
		pair := []entry{p.entries[i], linkTo(&page{entries: []entry{e}, changed: true})}
		if place(c) == 0 {
			slices.Reverse(pair)
		}
		pair[0].key, pair[1].key = p.entries[i].key, separator(pair[0].page.entries[0].key, pair[1].page.entries[0].key)
		p.entries = slices.Replace(p.entries, i, i+1, pair...)
		return
	}
	t.addBelow(c, e, place)
	p.entries[i].count++
	t.split(p, i)
}

// Set changes the value of a rank.
func (t *Tree) Set(rank int, value []byte) {
	key, _ := t.At(rank)
	t.admit(key, value)
	t.setBelow(t.root, rank, value)
	t.mendRoot()
}

func (t *Tree) setBelow(p *page, rank int, value []byte) {
	i := p.placeOfRank(&rank)
	p.changed = true
	if p.level == 0 {
		p.entries[i].value = value
		return
	}
	t.setBelow(t.child(p, i), rank, value)
	t.mend(p, i)
}

// Delete removes a key, and reports whether it was there.
func (t *Tree) Delete(key []byte) bool {
	rank, _, found := t.Seek(key)
	if found {
		t.Remove(rank, rank+1)
	}
	return found
}

// Remove takes out the ranks from from up to but not including to. It does not read the leaves that lie wholly within.
func (t *Tree) Remove(from, to int) {
	t.mustHave(from, to)
	if from < to {
		t.removeBelow(t.root, from, to)
		t.mendRoot()
	}
}

func (t *Tree) removeBelow(p *page, from, to int) {
	p.changed = true
	if p.level == 0 {
		p.entries = slices.Delete(p.entries, from, to)
		return
	}
	var cut []int // At most two children lose only a part.
	kept, end := p.entries[:0], 0
	for i, e := range p.entries {
		start := end
		end += e.count
		if from <= start && end <= to {
			t.drop(p, i)
			continue
		} else if start < to && from < end {
			t.removeBelow(t.child(p, i), max(from, start)-start, min(to, end)-start)
			e.count, cut = e.page.count(), append(cut, len(kept))
		}
		kept = append(kept, e)
	}
	p.entries = kept
	if len(kept) > 0 {
		kept[0].key = nil
	}
	for _, i := range slices.Backward(cut) {
		t.mend(p, min(i, len(p.entries)-1))
	}
}

// drop frees child i of p, and all below it.
func (t *Tree) drop(p *page, i int) {
	if p.level > 1 {
		c := t.child(p, i)
		for j := range c.entries {
			t.drop(c, j)
		}
	}
	t.free(p.entries[i].link)
}

func (t *Tree) free(l *link) {
	if l.number != 0 {
		t.forest.Count(len(t.name) + suffixBytes)
		t.freed = append(t.freed, l.number)
	}
}

// admit fails the run unless the tree can take such an entry.
func (t *Tree) admit(key, value []byte) {
	f := t.forest
	if len(t.name) > MaxNameBytes {
		f.Check(ErrLongName)
	} else if len(key) > MaxKeyBytes || len(key)+len(value) > MaxEntryBytes {
		f.Check(ErrLong)
	}
	f.Count(len(key) + len(value))
	f.Check(f.store.Reserve(len(key) + 2*entryMemoryBytes))
}

func (t *Tree) mustHave(from, to int) {
	if from < 0 || from > to || to > t.Len() {
		panic(fmt.Sprintf("tree: ranks %d to %d of %d", from, to, t.Len()))
	}
}
