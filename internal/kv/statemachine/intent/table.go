package intent

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/disk/engine"
)

// An Intent is what a Prepare leaves in a range, until its home says whether it has committed. It never changes.
type Intent struct {
	Ticket  Ticket
	Attempt Attempt
	Locks   []Lock // In the order of their keys. There is at least one.
	shelved bool
}

// A Lock keeps all others from one key, and says what a commit makes of that.
type Lock struct {
	Key      []byte
	Changes  bool // Otherwise the key was only read or tested.
	Found    bool // Otherwise it is deleted.
	Value    []byte
	Deadline time.Duration // On the range's clock, or zero.
	Anchor   wire.Anchor

	shelvedBytes int // The length of the Value that a shelved intent lacks.
}

// anchored is set in a stored deadline that an anchor follows. Deadlines are whole microseconds.
const anchored = time.Nanosecond

// StoreDeadline returns the stored form of a deadline, which says whether it has an anchor.
func StoreDeadline(deadline time.Duration, a wire.Anchor) time.Duration {
	if a != "" {
		return deadline | anchored
	}
	return deadline
}

// LoadDeadline is the inverse of StoreDeadline.
func LoadDeadline(stored time.Duration) (deadline time.Duration, hasAnchor bool) {
	return stored &^ anchored, stored&anchored != 0
}

// overhead is about what a lock, an intent or a commit record takes in memory, besides its keys and values.
const overhead = 128

func (l *Lock) valueBytes() int { return len(l.Value) + l.shelvedBytes }

func (l *Lock) bytes() int { return len(l.Key) + l.valueBytes() + overhead }

// weight decides the names of an intent's records, and so must not change.
func (l *Lock) weight() int { return 2*len(l.Key) + l.valueBytes() + 128 }

func (in *Intent) bytes() int64 {
	bytes := len(in.Attempt.Start) + overhead
	for i := range in.Locks {
		bytes += in.Locks[i].bytes()
	}
	return int64(bytes)
}

func (h Hold) bytes() int64 { return int64(len(h.First) + len(h.Last) + overhead) }

// The first byte of a record's name.
const intentPrefix, commitPrefix, postPrefix = 'i', 'c', 'q'

// IsRecord reports whether a record with this name is for Table.Load.
func IsRecord(name []byte) bool {
	return len(name) > 1 && (name[0] == intentPrefix || name[0] == commitPrefix || name[0] == postPrefix)
}

// pieces yields the name and the locks of each of the intent's records. None is much longer than a value.
func (in *Intent) pieces(yield func(name []byte, locks []Lock) bool) {
	for first := 0; first < len(in.Locks); {
		end := first + 1
		for bytes := in.Locks[first].weight(); end < len(in.Locks) && bytes+in.Locks[end].weight() <= wire.MaxValueBytes; end++ {
			bytes += in.Locks[end].weight()
		}
		name := codec.AppendCount(append(append(make([]byte, 0, 32), intentPrefix), in.Ticket...), first)
		if !yield(name, in.Locks[first:end]) {
			return
		}
		first = end
	}
}

func (in *Intent) encode(locks []Lock) []byte {
	const mostFraming = 20
	bytes := overhead + len(in.Attempt.Start)
	for i := range locks {
		bytes += len(locks[i].Key) + len(locks[i].Value) + mostFraming
	}
	b := in.Attempt.append(codec.AppendBytes(make([]byte, 0, bytes), in.Ticket))
	for _, l := range locks {
		b = codec.AppendBool(codec.AppendBool(codec.AppendBytes(b, l.Key), l.Changes), l.Found)
		b = codec.AppendInt(codec.AppendBytes(b, l.Value), StoreDeadline(l.Deadline, l.Anchor))
		if l.Anchor != "" {
			b = codec.AppendBytes(b, l.Anchor)
		}
	}
	return b
}

func commitName(t Ticket) []byte { return append([]byte{commitPrefix}, t...) }

// Locks finds the intent that has a key. A nil *Locks is empty.
type Locks struct{ byKey *btree.Map[string, *Intent] }

// On returns the intent that has locked key, or nil.
func (l *Locks) On(key []byte) *Intent {
	if l == nil {
		return nil
	}
	return l.on(key)
}

func (l *Locks) on(key []byte) *Intent {
	in, _ := l.byKey.Get(codec.View(key))
	return in
}

// LengthToCome returns that of key's value, should an intent that changes it commit.
func (l *Locks) LengthToCome(key []byte) (length int, changes bool) {
	in := l.On(key)
	if in == nil {
		return 0, false
	}
	i, _ := slices.BinarySearchFunc(in.Locks, key, func(l Lock, key []byte) int { return bytes.Compare(l.Key, key) })
	return in.Locks[i].valueBytes(), in.Locks[i].Changes
}

// After returns the first locked key that is greater than key, or else "".
func (l *Locks) After(key string) (next string) {
	if l != nil {
		l.byKey.Ascend(key+"\x00", func(key string, _ *Intent) bool {
			next = key
			return false
		})
	}
	return next
}

// Before returns the last locked key that is less than key, if there is one.
func (l *Locks) Before(key string) (last string, found bool) {
	if l != nil {
		l.byKey.Descend(key, func(locked string, _ *Intent) bool {
			last, found = locked, locked < key
			return !found
		})
	}
	return last, found
}

// A Table is the part of a range's replicated state that is about transactions: the intents on its keys, a commit record
// for each intent, here or elsewhere, that it has committed as the home, and the posts that it has yet to relay. A nil *Table is empty, and can only be read.
//
// Invariant: locks has exactly the keys of intents. put checks that no key has two.
type Table struct {
	intents btree.Map[Ticket, *Intent]
	commits btree.Map[Ticket, Hold]
	posts   btree.Map[uint64, wire.Post]
	locks   btree.Map[string, *Intent]
	shared  *Locks // A copy of locks, or nil if they have changed since.
	bytes   int64  // With the values of shelved intents.
	shelved int64  // Those values.
	posted  int64  // The posts.
}

// Bytes estimates the table's memory, were no intent shelved. It is zero only if the table is empty.
func (t *Table) Bytes() int64 {
	if t == nil {
		return 0
	}
	return t.bytes
}

// On returns the intent that has locked key, or nil.
func (t *Table) On(key []byte) *Intent {
	if t == nil {
		return nil
	}
	return (&Locks{&t.locks}).on(key)
}

// Share returns the locks as they are now, for any goroutine to read. It copies none of them.
func (t *Table) Share() *Locks {
	if t == nil || t.locks.Len() == 0 {
		return nil
	}
	if t.shared == nil {
		t.shared = &Locks{t.locks.Copy()}
	}
	return t.shared
}

// Intent returns the one with a ticket, or nil.
func (t *Table) Intent(ticket Ticket) (in *Intent) {
	if t != nil {
		in, _ = t.intents.Get(ticket)
	}
	return in
}

// Intents yields them in the same order on every replica.
func (t *Table) Intents() iter.Seq[*Intent] {
	return func(yield func(*Intent) bool) {
		if t != nil {
			t.intents.Scan(func(_ Ticket, in *Intent) bool { return yield(in) })
		}
	}
}

// Commits does the same for the commit records.
func (t *Table) Commits() iter.Seq[Hold] {
	return func(yield func(Hold) bool) {
		if t != nil {
			t.commits.Scan(func(_ Ticket, h Hold) bool { return yield(h) })
		}
	}
}

// Committed reports whether a commit record lists ticket.
func (t *Table) Committed(ticket Ticket) (found bool) {
	if t != nil {
		_, found = t.commits.Get(ticket)
	}
	return found
}

func (t *Table) put(in *Intent) {
	t.intents.Set(in.Ticket, in)
	for _, l := range in.Locks {
		if _, taken := t.locks.Set(codec.View(l.Key), in); taken {
			panic("two intents have locked one key")
		}
	}
	t.shared, t.bytes = nil, t.bytes+in.bytes()
	if in.shelved {
		t.shelved += in.ValueBytes()
	}
}

func (t *Table) drop(in *Intent) {
	t.intents.Delete(in.Ticket)
	for _, l := range in.Locks {
		t.locks.Delete(codec.View(l.Key))
	}
	t.shared, t.bytes = nil, t.bytes-in.bytes()
	if in.shelved {
		t.shelved -= in.ValueBytes()
	}
}

func (t *Table) putCommit(h Hold) {
	if _, known := t.commits.Set(h.Ticket, h); !known {
		t.bytes += h.bytes()
	}
}

// Lock adds an intent, whose keys must be free.
func (t *Table) Lock(in *Intent, home engine.Home, b *engine.Batch) {
	t.put(in)
	for name, locks := range in.pieces {
		b.Add(engine.PutRecord, home, name, in.encode(locks))
	}
}

// Unlock removes one of the table's intents.
func (t *Table) Unlock(in *Intent, home engine.Home, b *engine.Batch) {
	t.drop(in)
	for name := range in.pieces {
		b.Add(engine.DeleteRecord, home, name, nil)
	}
}

// Commit adds a commit record.
func (t *Table) Commit(h Hold, home engine.Home, b *engine.Batch) {
	t.putCommit(h)
	b.Add(engine.PutRecord, home, commitName(h.Ticket), h.append(nil))
}

// Forget removes a commit record, which must be there.
func (t *Table) Forget(ticket Ticket, home engine.Home, b *engine.Batch) {
	h, _ := t.commits.Delete(ticket)
	t.bytes -= h.bytes()
	b.Add(engine.DeleteRecord, home, commitName(ticket), nil)
}

// Part returns the table of a new range that takes over the keys of span. The commit records go with the old range's first key.
func (t *Table) Part(span ranges.Span, hasFirstKey bool) *Table {
	if t == nil {
		return nil
	} else if t.HasShelved() {
		panic("a shelved intent is divided")
	}
	part := new(Table)
	for in := range t.Intents() {
		if locks := slices.DeleteFunc(slices.Clone(in.Locks), func(l Lock) bool { return !span.Contains(l.Key) }); len(locks) > 0 {
			part.put(&Intent{Ticket: in.Ticket, Attempt: in.Attempt, Locks: locks})
		}
	}
	if hasFirstKey {
		for h := range t.Commits() {
			part.putCommit(h)
		}
	}
	t.dividePosts(part, hasFirstKey)
	return part.OrNil()
}

// OrNil returns nil in place of an empty table, so that a range without transactions pays only a test for that.
func (t *Table) OrNil() *Table {
	if t.Bytes() == 0 {
		return nil
	}
	return t
}

// AppendRecords appends the records of an intent that is not shelved.
func (in *Intent) AppendRecords(records []engine.Record) []engine.Record {
	for name, locks := range in.pieces {
		records = append(records, engine.Record{Name: name, Value: in.encode(locks)})
	}
	return records
}

// AppendRecords appends the table's records, in the same order on every replica. It leaves out those of shelved intents.
func (t *Table) AppendRecords(records []engine.Record) []engine.Record {
	for in := range t.Intents() {
		if !in.shelved {
			records = in.AppendRecords(records)
		}
	}
	for h := range t.Commits() {
		records = append(records, engine.Record{Name: commitName(h.Ticket), Value: h.append(nil)})
	}
	for p := range t.Posts(0) {
		records = append(records, engine.Record{Name: postName(p.Number), Value: p.Append(nil)})
	}
	return records
}

// Load takes in one of those records, in any order, and keeps none of its bytes.
func (t *Table) Load(name []byte, r *codec.Reader) {
	if name[0] == commitPrefix {
		t.putCommit(readHold(r))
		return
	} else if name[0] == postPrefix {
		p := wire.ReadPost(r)
		p.Messages = slices.Clone(p.Messages)
		t.putPost(p)
		return
	}
	in := &Intent{Ticket: Ticket(r.Bytes()), Attempt: readAttempt(r)}
	for len(in.Locks) == 0 || r.More() {
		l := Lock{Key: slices.Clone(r.Bytes()), Changes: r.Bool(), Found: r.Bool(), Value: slices.Clone(r.Bytes()), Deadline: time.Duration(r.Int())}
		if deadline, hasAnchor := LoadDeadline(l.Deadline); hasAnchor {
			l.Deadline, l.Anchor = deadline, wire.ReadAnchor(r)
		}
		if r.Err() != nil || t.On(l.Key) != nil || len(in.Locks) > 0 && ByKey(in.Locks[len(in.Locks)-1], l) >= 0 {
			r.Fail()
			return
		}
		in.Locks = append(in.Locks, l)
	}
	if others := t.Intent(in.Ticket); others != nil {
		t.drop(others)
		in.Locks = append(in.Locks, others.Locks...)
		slices.SortFunc(in.Locks, ByKey)
	}
	t.put(in)
}

// ByKey orders locks.
func ByKey(a, b Lock) int { return slices.Compare(a.Key, b.Key) }
