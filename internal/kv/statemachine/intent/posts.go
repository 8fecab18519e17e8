package intent

import (
	"bytes"
	"iter"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
)

// placeBits leaves room, in a post's number, for all that one entry can commit.
const placeBits = 20

func postName(number uint64) []byte { return codec.AppendFixed([]byte{postPrefix}, number) }

func postBytes(p *wire.Post) int64 { return int64(len(p.Messages) + overhead) }

// PostBytes is the part of Bytes that is posts.
func (t *Table) PostBytes() int64 {
	if t == nil {
		return 0
	}
	return t.posted
}

// Posts yields those with greater numbers than after, in the order of their commits.
func (t *Table) Posts(after uint64) iter.Seq[wire.Post] {
	return func(yield func(wire.Post) bool) {
		if t != nil {
			t.posts.Ascend(after+1, func(_ uint64, p wire.Post) bool { return yield(p) })
		}
	}
}

func (t *Table) putPost(p wire.Post) {
	t.posts.Set(p.Number, p)
	t.bytes, t.posted = t.bytes+postBytes(&p), t.posted+postBytes(&p)
}

// Post keeps a copy of one that a range commits in the entry at index, and returns its mark.
func (t *Table) Post(p wire.Post, index ranges.Index, home engine.Home, b *engine.Batch) wire.Mark {
	newest, _, _ := t.posts.Max()
	p.Mark, p.Messages = wire.Mark{Range: home.Range, Number: max(uint64(index)<<placeBits, newest+1)}, bytes.Clone(p.Messages)
	t.putPost(p)
	b.Add(engine.PutRecord, home, postName(p.Number), p.Append(make([]byte, 0, p.Bytes())))
	return p.Mark
}

// DropPosts removes those up to a number. t may be nil.
func (t *Table) DropPosts(through uint64, home engine.Home, b *engine.Batch) {
	for t.PostBytes() > 0 {
		number, p, _ := t.posts.Min()
		if number > through {
			return
		}
		t.posts.Delete(number)
		t.bytes, t.posted = t.bytes-postBytes(&p), t.posted-postBytes(&p)
		b.Add(engine.DeleteRecord, home, postName(number), nil)
	}
}

// dividePosts leaves them with the first key. Any other part's own must come behind them, since they may be of the same keys.
func (t *Table) dividePosts(part *Table, hasFirstKey bool) {
	if _, newest, has := t.posts.Max(); has && !hasFirstKey {
		part.putPost(wire.Post{Mark: wire.Mark{Number: 1}, After: newest.End()})
		return
	}
	for p := range t.Posts(0) {
		part.putPost(p)
	}
}
