package memengine

import (
	"bytes"

	"github.com/tidwall/btree"

	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/disk/engine"
)

// An item is a record, or a pair. A pair's home names only its space.
type item struct {
	home       engine.Home
	key, value []byte
}

func less(a, b item) bool {
	if a.home != b.home {
		return a.home.Compare(b.home) < 0
	}
	return bytes.Compare(a.key, b.key) < 0
}

// A state is everything stored. Its trees copy on write, so a clone is cheap.
type state struct{ data, records *btree.BTreeG[item] }

func newState() state {
	options := btree.Options{Degree: 8, NoLocks: true}
	return state{btree.NewBTreeGOptions(less, options), btree.NewBTreeGOptions(less, options)}
}

func (s state) clone() state { return state{s.data.Copy(), s.records.Copy()} }

func (s state) apply(b *engine.Batch) {
	for _, op := range b.Ops {
		pair := item{engine.Home{Space: op.Home.Space}, op.Key, op.Value}
		record := item{op.Home, op.Key, op.Value}
		switch op.Kind {
		case engine.PutData:
			s.data.Set(pair)
		case engine.DeleteData:
			s.data.Delete(pair)
		case engine.PutRecord:
			s.records.Set(record)
		case engine.DeleteRecord:
			s.records.Delete(record)
		case engine.Drop:
			s.drop(op.Home, *op.Span)
		}
	}
}

func (s state) drop(home engine.Home, span ranges.Span) {
	before := s.clone()
	before.scan(home.Space, span, func(it item) bool {
		s.data.Delete(it)
		return true
	})
	before.records.Ascend(item{home: home}, func(it item) bool {
		if it.home == home {
			s.records.Delete(it)
		}
		return it.home == home
	})
}

func (s state) scan(space engine.Space, span ranges.Span, visit func(item) bool) {
	s.data.Ascend(item{home: engine.Home{Space: space}, key: []byte(span.Start)}, func(it item) bool {
		return it.home.Space == space && span.Contains(it.key) && visit(it)
	})
}

func (s state) load(visit func(engine.Home, []engine.Record) error) error {
	for items := s.records.Items(); len(items) > 0; {
		home := items[0].home
		var records []engine.Record
		for ; len(items) > 0 && items[0].home == home; items = items[1:] {
			records = append(records, engine.Record{Name: bytes.Clone(items[0].key), Value: bytes.Clone(items[0].value)})
		}
		if err := visit(home, records); err != nil {
			return err
		}
	}
	return nil
}
