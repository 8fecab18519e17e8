package tree

import (
	"bytes"
	"slices"
	"sort"
)

// A page is a leaf at level 0. Between two operations, as the tests' audit checks:
//   - No page but the root is empty, and an inner one has at least two children, all one level below it.
//   - A page is larger than the limit only if it is a leaf of one entry, or has at most three children.
//   - A child's keys are not below its separator, and are below the next. The first separator of a page is empty.
//   - The parent of a changed page is changed.
type page struct {
	level   uint8
	entries []entry
	changed bool
}

// An entry has a value in a leaf. In an inner page it has a link, and its key is a separator.
type entry struct {
	key, value []byte
	*link
}

type link struct {
	number   uint64 // Zero until the page is saved.
	count    int    // Of the entries in the leaves below.
	revision uint64
	page     *page // Nil until it is read.
}

func linkTo(p *page) entry { return entry{link: &link{count: p.count(), page: p}} }

func (e entry) weight() int {
	if e.link == nil {
		return 1
	}
	return e.count
}

// size is about that of the encoding. It does not depend on the numbers in a link, which change when it is saved.
func (e entry) size() int {
	if e.link == nil {
		return len(e.key) + len(e.value) + 2
	}
	return len(e.key) + 10
}

func (p *page) size() (bytes int) {
	for i := range p.entries {
		bytes += p.entries[i].size()
	}
	return bytes
}

func (p *page) count() (n int) {
	if p.level == 0 {
		return len(p.entries)
	}
	for i := range p.entries {
		n += p.entries[i].count
	}
	return n
}

// fewest returns how many entries p must have.
func (p *page) fewest() int { return 1 + int(min(p.level, 1)) }

// placeOfKey returns where in a leaf the key is or belongs, or the child in which it does.
func (p *page) placeOfKey(key []byte) int {
	if p.level == 0 {
		return sort.Search(len(p.entries), func(i int) bool { return bytes.Compare(p.entries[i].key, key) >= 0 })
	}
	return sort.Search(len(p.entries)-1, func(i int) bool { return bytes.Compare(p.entries[i+1].key, key) > 0 })
}

// placeOfRank is the same for a rank, which it changes to that within the child.
func (p *page) placeOfRank(rank *int) (i int) {
	if p.level == 0 {
		return *rank
	}
	for ; i < len(p.entries)-1 && *rank >= p.entries[i].count; i++ {
		*rank -= p.entries[i].count
	}
	return i
}

// separator returns the shortest prefix of right that is above left.
func separator(left, right []byte) []byte {
	n := 0
	for n < min(len(left), len(right)) && left[n] == right[n] {
		n++
	}
	return right[:min(n+1, len(right))]
}

func (t *Tree) mustSplit(p *page) bool {
	return len(p.entries) >= 2*p.fewest() && p.size() > t.forest.pageBytes
}

// split halves child i of p, which has been read, until no part is too large.
func (t *Tree) split(p *page, i int) {
	left := p.entries[i].page
	if !t.mustSplit(left) {
		return
	}
	at, excess := 0, left.size()
	for ; at < left.fewest() || at < len(left.entries)-left.fewest() && excess > left.entries[at].size(); at++ {
		excess -= 2 * left.entries[at].size()
	}
	right := linkTo(&page{level: left.level, entries: slices.Clone(left.entries[at:]), changed: true})
	if first := &right.page.entries[0]; left.level == 0 {
		right.key = separator(left.entries[at-1].key, first.key)
	} else {
		right.key, first.key = first.key, nil
	}
	left.entries, left.changed = left.entries[:at], true
	p.entries[i].count -= right.count
	p.entries = slices.Insert(p.entries, i+1, right)
	t.split(p, i+1)
	t.split(p, i)
}

// mend brings child i of p back within its bounds, if it has changed. An only child may stay too small until p itself is joined.
func (t *Tree) mend(p *page, i int) {
	c := p.entries[i].page
	if c == nil || !c.changed {
		return
	}
	// A leaf of one entry may be long, and is not read to find out.
	joins := func(j int) bool { return 0 <= j && j < len(p.entries) && (p.level > 1 || p.entries[j].count > 1) }
	for (len(c.entries) < c.fewest() || c.size() < t.forest.pageBytes/4) && (joins(i-1) || joins(i+1)) {
		if joins(i - 1) {
			i--
		}
		c = t.join(p, i)
	}
	t.split(p, i)
}

// join moves all of child i+1 of p into child i, and returns that.
func (t *Tree) join(p *page, i int) *page {
	left, right := t.child(p, i), t.child(p, i+1)
	seam := len(left.entries)
	left.entries, left.changed = append(left.entries, right.entries...), true
	if left.level > 0 {
		left.entries[seam].key = p.entries[i+1].key
	}
	p.entries[i].count += p.entries[i+1].count
	t.free(p.entries[i+1].link)
	p.entries = slices.Delete(p.entries, i+1, i+2)
	if left.level > 0 && len(right.entries) == 1 {
		t.mend(left, seam)
	}
	if left.level > 0 && seam == 1 {
		t.mend(left, 0)
	}
	return left
}

// mendRoot gives the tree the height that it needs.
func (t *Tree) mendRoot() {
	if len(t.root.entries) == 0 {
		t.root.level = 0
	}
	for t.root.level > 0 && len(t.root.entries) == 1 {
		only := t.child(t.root, 0)
		t.free(t.root.entries[0].link)
		t.root, only.changed = only, true
	}
	for t.mustSplit(t.root) {
		t.root = &page{level: t.root.level + 1, entries: []entry{linkTo(t.root)}, changed: true}
		t.split(t.root, 0)
	}
}
