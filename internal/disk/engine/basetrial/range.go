package basetrial

import (
	"bytes"
	"cmp"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
)

// FoldShare is how many bytes are written to a range, for each of its base, until it is folded. The files
// then take 1.45 times the data on average, which is about what the engine's do.
const FoldShare = 0.9

// A Range is a base and the writes since. An empty value in the engine stands for a delete.
type Range struct {
	Home engine.Home
	db   *engine.DB
	dir  string
	base *base
	buf  []byte
}

// New returns an empty range, whose bases go into dir.
func New(db *engine.DB, dir string, id ranges.RangeID) (*Range, error) {
	w, err := newWriter(dir)
	if err != nil {
		return nil, err
	}
	r := &Range{db: db, dir: dir, base: &w.base}
	r.Home, err = db.Stage(id).Commit(nil)
	return r, err
}

// Put adds a write to b, which must reach the engine before any other use of r.
func (r *Range) Put(b *engine.Batch, key, value []byte) {
	b.Add(engine.PutData, r.Home, key, value)
}

// Get returns a value that lasts until the next call.
func (r *Range) Get(key []byte) (value []byte, found bool, err error) {
	r.buf, found, err = r.db.Get(r.Home.Space, key, r.buf[:0])
	if found || err != nil {
		return r.buf, len(r.buf) > 0, err
	}
	return r.base.get(key, &r.buf)
}

// BaseBytes returns the size of the base.
func (r *Range) BaseBytes() int64 { return r.base.size() }

// Fold merges the writes into a new base, and moves r to an empty space.
func (r *Range) Fold() error {
	w, err := newWriter(r.dir)
	if err != nil {
		return err
	}
	view, old := r.db.View(r.Home.Space, ranges.Span{}), &cursor{base: r.base, rest: codec.NewReader(nil)}
	defer view.Close()
	more := old.next()
	scanErr := view.Scan(func(key, value []byte) bool {
		for ; more && bytes.Compare(old.key, key) <= 0; more = old.next() {
			if !bytes.Equal(old.key, key) {
				w.add(old.key, old.value)
			}
		}
		if len(value) > 0 {
			w.add(key, value)
		}
		return true
	})
	for ; more; more = old.next() {
		w.add(old.key, old.value)
	}
	folded, writeErr := w.finish()
	home, err := r.db.Stage(r.Home.Range).Commit(nil)
	if err := cmp.Or(scanErr, old.err, writeErr, err); err != nil {
		return err
	}
	var drop engine.Batch
	drop.Drop(r.Home, ranges.Span{})
	r.db.Write(&drop)
	r.Home, r.base = home, folded
	return old.base.remove()
}

// A cursor walks a base.
type cursor struct {
	base            *base
	extent          []byte
	from, block, to int
	rest            *codec.Reader
	key, value      []byte
	err             error
}

func (c *cursor) next() bool {
	if !c.rest.More() {
		if c.block == c.to {
			c.from, c.to = c.to, min(c.to+extentBytes/blockBytes, len(c.base.firsts))
			c.extent, c.err = c.base.read(c.from, c.to, c.extent)
		}
		if c.block == c.to || c.err != nil {
			return false
		}
		c.rest = codec.NewReader(c.base.pairs(c.extent, c.from, c.block))
		c.block++
	}
	c.key, c.value = c.rest.Bytes(), c.rest.Bytes()
	return true
}

// MoveTo copies r to another store: the base as it lies, and the later writes as a snapshot.
func (r *Range) MoveTo(db *engine.DB, dir string) (*Range, error) {
	copied, err := r.base.copyTo(dir)
	if err != nil {
		return nil, err
	}
	home, err := Snapshot(r.db, db, r.Home)
	return &Range{Home: home, db: db, dir: dir, base: copied}, err
}

// Snapshot copies a space as a move does.
func Snapshot(from, to *engine.DB, home engine.Home) (engine.Home, error) {
	view, stage := from.CachedView(home.Space, ranges.Span{}), to.Stage(home.Range)
	defer view.Close()
	if err := view.Scan(func(key, value []byte) bool { return stage.Add(key, value) == nil }); err != nil {
		stage.Abort()
		return engine.Home{}, err
	}
	return stage.Commit(nil)
}
