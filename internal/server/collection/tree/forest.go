// Package tree keeps counted B-trees in ordinary keys, with nothing but reads and writes of single keys.
//
// A tree's head lies under its own key and holds the root, so a small tree is one key. A parent has the count of
// each child, which gives ranks, and the revision at which it was last written. So a run sees exactly the tree whose
// head it has read, or fails with ErrDamaged: pages of another time never pass for its own.
//
// The caller makes the writes of a Run atomic, and conditional on its reads. If its reads are not of one instant,
// ErrDamaged may only mean that the tree has changed meanwhile.
package tree

import (
	"errors"
	"fmt"

	"github.com/drover-kv/drover/internal/base/codec"
)

const (
	// A page splits above this, and joins a neighbour below a quarter of it.
	usualPageBytes = 1 << 10

	// MaxRunBytes bounds what one run reads, adds and Spends.
	MaxRunBytes = 16 << 20

	leavesAtOnce = 16

	entryMemoryBytes, linkMemoryBytes = 56, 32
)

var (
	ErrNoTree   = errors.New("the key holds no collection")
	ErrDamaged  = errors.New("the collection is damaged, and can only be deleted")
	ErrLongName = fmt.Errorf("the key of a collection may have at most %d bytes", MaxNameBytes)
	ErrLong     = errors.New("a member or field may have at most 256 KiB, and an element just under 1 MiB")
	ErrTooMuch  = fmt.Errorf("one command may touch at most %d MiB of collections", MaxRunBytes>>20)
)

// A Store has the keys. Neither side changes bytes that it has passed to the other. An error ends the run, which returns it.
type Store interface {
	Get(key []byte) (value []byte, found bool, err error)
	// Put keeps the key's deadline, if it has one.
	Put(key, value []byte) error
	Delete(key []byte) error
	// Reserve grants memory until the run ends. The Store itself counts the values that it gives and gets.
	Reserve(bytes int) error
	// NewID returns a random number.
	NewID() ID
}

// A FarStore is a Store whose Gets may each take a round trip, unless it has been told of them together.
type FarStore interface {
	ReadAhead(keys [][]byte) error
}

// A Forest is the trees that one run uses.
type Forest struct {
	store     Store
	pageBytes int
	byName    map[string]*Tree
	trees     []*Tree
	spent     int
}

// A failure unwinds a run. Nearly every step can read a page, and none can go on without it.
type failure struct{ error }

// Run calls use, and then saves what that has changed. It writes nothing if use fails, which any method of
// the Forest or of a Tree may make it do, by not returning. After an error of a write, the caller must discard the others.
func Run(store Store, use func(*Forest)) error { return RunWithPages(store, usualPageBytes, use) }

// RunWithPages is Run with smaller pages, with which a test gets deep trees from few entries.
func RunWithPages(store Store, pageBytes int, use func(*Forest)) (err error) {
	defer func() {
		switch r := recover().(type) {
		case nil:
		case failure:
			err = r.error
		default:
			panic(r)
		}
	}()
	f := &Forest{store: store, pageBytes: min(pageBytes, usualPageBytes), byName: map[string]*Tree{}}
	use(f)
	for _, t := range f.trees {
		t.save()
	}
	return nil
}

// Check ends the run with err, unless that is nil.
func (f *Forest) Check(err error) {
	if err != nil {
		panic(failure{err})
	}
}

// Spend counts bytes toward MaxRunBytes, and reserves them. It is for what a caller builds beyond one copy of what it has read.
func (f *Forest) Spend(bytes int) {
	f.Count(bytes)
	f.Check(f.store.Reserve(bytes))
}

// Count is Spend for work that takes no memory.
func (f *Forest) Count(bytes int) {
	f.spent += min(bytes, MaxRunBytes+1)
	if f.spent > MaxRunBytes {
		f.Check(ErrTooMuch)
	}
}

func (f *Forest) get(key []byte) ([]byte, bool) {
	value, found, err := f.store.Get(key)
	f.Check(err)
	f.Count(len(value))
	return value, found
}

// Open returns the tree under a key, which may be of another kind. If the key is absent, it returns an empty one of this kind,
// which is stored only if it is changed. If the key holds anything else, the run fails with ErrNoTree.
func (f *Forest) Open(name []byte, kind Kind) *Tree {
	if t := f.byName[string(name)]; t != nil {
		return t
	}
	t := &Tree{forest: f, name: name, head: Head{Kind: kind}, root: new(page)}
	if value, found := f.get(name); found {
		head, r, err := cutHead(value)
		f.Check(err)
		t.head, t.stored = head, true
		t.root = t.read(r)
	}
	f.byName[string(name)], f.trees = t, append(f.trees, t)
	return t
}

// Replace deletes whatever is under a key, with its deadline, and returns an empty tree for it. It leaves the pages of an old one as garbage.
// What the run has changed in that is lost, but it can still be read.
func (f *Forest) Replace(name []byte, kind Kind) *Tree {
	if old := f.byName[string(name)]; old != nil {
		old.replaced = true
	}
	t := &Tree{forest: f, name: name, head: Head{Kind: kind}, root: new(page), replaces: true}
	f.byName[string(name)], f.trees = t, append(f.trees, t)
	return t
}

// Copy reads all of t, and has it saved under another key too, with a new ID. That key keeps its deadline. The run must not use t again.
func (f *Forest) Copy(t *Tree, name []byte) {
	twin := &Tree{forest: f, name: name, head: Head{Kind: t.head.Kind, note: t.head.note}, root: t.root}
	twin.admit(nil, nil)
	t.detach(t.root)
	t.replaced = true
	f.byName[string(name)], f.trees = twin, append(f.trees, twin)
}

// detach makes p and all below it pages that have never been saved.
func (t *Tree) detach(p *page) {
	p.changed = true
	for i := 0; i < len(p.entries) && p.level > 0; i++ {
		t.readAhead(p, i, 1, maxCount)
		t.detach(t.child(p, i))
		p.entries[i].number = 0
	}
}

// Glance returns what a head shows by itself: its kind, how many entries its tree has, and its note. The kind is zero unless it is a sound head.
func Glance(value []byte) (kind Kind, entries int, note []byte) {
	head, r, err := cutHead(value)
	if err != nil {
		return 0, 0, nil
	} else if root := readPage(r, head); root != nil {
		return head.Kind, root.count(), head.note
	}
	return 0, 0, nil
}

func (t *Tree) read(r *codec.Reader) *page {
	p := readPage(r, t.head)
	if p == nil {
		t.forest.Check(ErrDamaged)
	}
	t.forest.Check(t.forest.store.Reserve(len(p.entries) * (entryMemoryBytes + linkMemoryBytes*int(min(p.level, 1)))))
	return p
}

// child returns the page that entry i of p leads to.
func (t *Tree) child(p *page, i int) *page {
	l := p.entries[i].link
	if l.page == nil {
		value, _ := t.forest.get(pageKey(t.name, t.head.ID, l.number))
		r := codec.NewReader(value)
		revision := codec.Uint[uint64](r)
		c := t.read(r)
		if revision != l.revision || c.level != p.level-1 || c.count() != l.count {
			t.forest.Check(ErrDamaged)
		}
		l.page = c
	}
	return l.page
}

// readAhead precedes child in a pass that goes on by step, over so many entries at most. Since that may
// end early, it announces leaves to a FarStore only once it has read as many.
func (t *Tree) readAhead(p *page, i, step, entries int) {
	if p.level != 1 || p.entries[i].page != nil {
		return
	}
	t.passed++
	store, isFar := t.forest.store.(FarStore)
	if !isFar || t.passed <= max(leavesAtOnce, t.announced) {
		return
	}
	var keys [][]byte
	for ; 0 <= i && i < len(p.entries) && entries > 0 && len(keys) < leavesAtOnce; i += step {
		if e := p.entries[i]; e.page == nil {
			keys = append(keys, pageKey(t.name, t.head.ID, e.number))
		}
		entries -= p.entries[i].count
	}
	t.announced = t.passed - 1 + len(keys)
	t.forest.Check(store.ReadAhead(keys))
}

// save writes the changed pages, and the head. A tree with neither entries nor a note is deleted.
func (t *Tree) save() {
	f := t.forest
	if t.replaced {
		return
	}
	empty := len(t.root.entries) == 0 && len(t.head.note) == 0
	if t.replaces || t.stored && t.root.changed && empty {
		f.Check(f.store.Delete(t.name))
	}
	for _, number := range t.freed {
		f.Check(f.store.Delete(pageKey(t.name, t.head.ID, number)))
	}
	if empty || !t.root.changed {
		return
	}
	if !t.stored {
		t.head.ID = f.store.NewID()
	}
	t.head.revision++
	t.saveBelow(t.root)
	f.Check(f.store.Put(t.name, appendPage(appendHead(make([]byte, 0, 64+t.root.size()), t.head), t.root)))
}

func (t *Tree) saveBelow(p *page) {
	for _, e := range p.entries {
		if e.link == nil || e.page == nil || !e.page.changed {
			continue
		}
		t.saveBelow(e.page)
		if e.number == 0 {
			t.head.lastPage++
			e.number = t.head.lastPage
		}
		e.revision = t.head.revision
		value := appendPage(codec.AppendUint(make([]byte, 0, 16+e.page.size()), e.revision), e.page)
		t.forest.Check(t.forest.store.Put(pageKey(t.name, t.head.ID, e.number), value))
	}
}
