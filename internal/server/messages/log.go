// Package messages is the log of published messages, which gives them one order.
//
//	log.go     its keys, and how a program adds to it
//	outbox.go  the messages of one program, which go straight into the log or commit with it as a wire.Post
//	relay.go   how ranges' posts get into the log, each once
//	reader.go  how a node follows it
//
// It promises that a reader gets every message that has committed, once, or else hears of a gap. Those of one connection are in the order
// sent, and those of programs with the same first key in the order of their commits.
package messages

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/program"
)

// The log is hidden keys. Entries and parcels expire, and the others never do:
//
//	wire.MessageKey(0, 0)             -> epoch(8) number(8), those of the latest entry
//	wire.MessageKey(0, range)         -> number(8), that of the range's latest post in the log
//	wire.MessageKey(epoch, number)    -> an entry. A number that has none is a gap
//	wire.MessageKey(parcelsID, label) -> a parcel: a batch of a program that has several

const (
	// MaxChannelBytes and MaxMessageBytes let any message fit a post.
	MaxChannelBytes, MaxMessageBytes = 1 << 10, wire.MaxValueBytes - 2<<10

	entryTTL, parcelTTL = 15 * time.Second, 30 * time.Second

	parcelsID = math.MaxUint64
)

// An entry begins with the length of a channel, which that and one message follow, or else with one of these. They wait for version.Posts.
const (
	ofBatch  = MaxChannelBytes + 1 + iota // Channels and messages in turn, each with its length.
	ofParcel                              // The label of one.
	ofJump                                // The epoch in which the numbers go on.
)

// EndKey is the first key of the programs that may add to the log.
var EndKey = wire.MessageKey(0, 0)

func markKey(id ranges.RangeID) []byte { return wire.MessageKey(0, uint64(id)) }

func parcelKey(label uint64) []byte { return wire.MessageKey(parcelsID, label) }

// A position is that of an entry. It is zero while the log is empty.
type position struct{ epoch, number uint64 }

func positionIn(value []byte) position {
	r := codec.NewReader(value)
	if at := (position{r.Fixed(), r.Fixed()}); r.Err() == nil {
		return at
	}
	return position{}
}

// nextKey returns the key of the entry behind p.
func (p position) nextKey() []byte { return wire.MessageKey(p.epoch, p.number+1) }

// A tail is the end of the log, as one run of a program sees and changes it. After an error it does nothing.
type tail struct {
	keys  *program.Keys
	end   position
	moved bool
	batch []byte // The entry that is being filled.
	added int    // Bytes of messages.
	marks map[ranges.RangeID]uint64
	err   error
}

func openTail(keys *program.Keys) *tail {
	t := &tail{keys: keys}
	t.end = positionIn(t.take(wire.Step{Op: wire.Get, Key: EndKey}))
	if t.end.epoch == 0 {
		t.end.epoch = rand.Uint64()>>1 | 1<<62
	}
	return t
}

func (t *tail) take(step wire.Step) []byte {
	var o wire.Outcome
	if t.err == nil {
		o, t.err = t.keys.Take(step)
	}
	return o.Value
}

// has reports whether the log has that post, or has given it up.
func (t *tail) has(m wire.Mark) bool {
	if m.Range == 0 {
		return true
	} else if number, changed := t.marks[m.Range]; changed {
		return m.Number <= number
	}
	return m.Number <= codec.NewReader(t.take(wire.Step{Op: wire.Get, Key: markKey(m.Range)})).Fixed()
}

func (t *tail) mark(m wire.Mark) {
	if t.marks == nil {
		t.marks = map[ranges.RangeID]uint64{}
	}
	t.marks[m.Range] = m.Number
}

func (t *tail) addBatch(messages []byte) {
	if len(t.batch)+len(messages) > wire.MaxPostBytes {
		t.flush()
	}
	if t.batch == nil {
		t.batch = codec.AppendCount(make([]byte, 0, 2+len(messages)), ofBatch)
	}
	t.batch, t.added = append(t.batch, messages...), t.added+len(messages)
}

func (t *tail) flush() {
	if t.batch != nil {
		t.put(t.batch)
		t.batch = nil
	}
}

// put adds an entry. If a split has parted that from the log's end, every later one would be a transaction over two ranges.
// So it first jumps to an epoch that lies before the split.
func (t *tail) put(entry []byte) {
	if span := t.keys.SpanOf(EndKey); !span.Contains(t.end.nextKey()) && t.keys.ClusterVersion() >= version.Posts {
		if _, epoch, _ := wire.OwnerOf([]byte(span.End)); wire.IsMessage([]byte(span.End)) && epoch > 1 {
			t.write(codec.AppendFixed(codec.AppendCount(nil, ofJump), epoch-1))
			t.end.epoch = epoch - 1
		}
	}
	t.write(entry)
}

func (t *tail) write(entry []byte) {
	t.take(wire.Step{Op: wire.Put, Key: t.end.nextKey(), Value: entry, Options: wire.Options{TTL: entryTTL}})
	t.skip()
}

func (t *tail) skip() { t.end.number, t.moved = t.end.number+1, true }

func (t *tail) close() error {
	t.flush()
	if t.moved {
		t.take(wire.Step{Op: wire.Put, Key: EndKey, Value: codec.AppendFixed(codec.AppendFixed(nil, t.end.epoch), t.end.number)})
	}
	for id, number := range t.marks {
		t.take(wire.Step{Op: wire.Put, Key: markKey(id), Value: codec.AppendFixed(nil, number)})
	}
	return t.err
}
