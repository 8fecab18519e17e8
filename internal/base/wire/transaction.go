package wire

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/drover-kv/drover/internal/base/codec"
)

// The limits of a transaction. They leave room for the largest command of the Redis port.
const (
	MaxTransactionItems = 1 << 15                         // Conditions and steps together.
	MaxTransactionBytes = 16<<20 + 40*MaxTransactionItems // Of its encoding.
	MaxOutcomeBytes     = 32 << 20                        // Of the values that it reads.
	MaxWrittenBytes     = 32 << 20                        // Of its encoding, and the values that its Appends and Expires write again.

	// MaxBytesOnOneKey bounds the conditions and steps on each key, which must share an entry.
	MaxBytesOnOneKey = 3 << 20
)

// A Test is what a Condition asks of its key.
type Test uint8

const (
	Absent Test = iota + 1
	Present
	Equal     // It holds Value.
	HasDigest // It holds a value whose Digest is Value.
	AtLeast   // It holds a decimal int64 of at least Number. A missing key counts as 0.
	AtMost
	Untouched   // Nothing has changed it since a Get with Watch answered Number. It may fail although nothing has.
	HasDeadline // It expires at Number on its range's clock, or that is zero and it never does.
	HasAnchor   // Its deadline has the Anchor in Value.

	testLimit
)

// A Condition must hold before a transaction's first step, or none is taken.
type Condition struct {
	Place      uint32 // In the client's list, of which a range may get only a part. The coordinator sets it.
	Test       Test
	Key, Value []byte
	Number     int64
}

// Holding returns the condition that key holds what a read has found. A long value is sent as its digest.
func Holding(key, value []byte, found bool) Condition {
	const longestCompared = 256
	switch {
	case !found:
		return Condition{Test: Absent, Key: key}
	case len(value) > longestCompared:
		return Condition{Test: HasDigest, Key: key, Value: new(DigestOf(value))[:]}
	}
	return Condition{Test: Equal, Key: key, Value: value}
}

// A Step is a Get or a write within a transaction. Its other fields are those of a Request.
type Step struct {
	Place                uint32 // As in Condition.
	Op                   Op
	Key, Value, Expected []byte
	Delta                int64
	Options              Options
	Anchor               Anchor // For the deadline that it gives. No Request has this.
}

// StepOf returns the step that does what q does.
func StepOf(q *Request) Step {
	return Step{Op: q.Op, Key: q.Key, Value: q.Value, Expected: q.Expected, Delta: q.Delta, Options: q.Options}
}

// Echo returns a step that only has text, which must not be empty, as its outcome. So a retry gets that too.
func Echo(key, text []byte) Step {
	return Step{Op: Get, Key: key, Value: text, Options: Options{Flags: KeysOnly}}
}

// A Transaction is the Value of a Commit. If all its conditions hold, its steps are taken in order, at one instant.
// A step whose own condition does not hold, such as a PutIfAbsent, has the outcome No and stops no other.
//
// The answer is one of these:
//   - OK, with a Value for ReadOutcomes.
//   - No, with the place of a condition that did not hold as its Number.
//   - NotInteger, with the place of such an Increment. Nothing has changed.
type Transaction struct {
	Conditions []Condition
	Steps      []Step

	// Lenient makes NotInteger the outcome of its own step only, as in Redis.
	Lenient bool

	// Tentative has the session forget a No, so that the sender can try another transaction under the same ID.
	Tentative bool

	// Turn lets it change the keys that have been claimed under that number. No client's may have one.
	Turn Turn

	// Post is what it publishes, if anything. Only a program's may have one.
	Post *Post
}

// A Turn is a place in line for busy keys. The lower of two goes first, and zero is none.
type Turn uint64

// The bits of the byte that follows Lenient.
const isTentative, hasPost, hasTurn = 1, 2, 4

// Request returns the Commit of t, which must not be empty. The range of its first step's key coordinates it.
func (t *Transaction) Request() Request {
	q := Request{Op: Commit, Value: t.Append(nil)}
	for q.Key = range t.Keys() {
		break
	}
	return q
}

// Keys yields the key of each step, and then of each condition.
func (t *Transaction) Keys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for i := range t.Steps {
			if !yield(t.Steps[i].Key) {
				return
			}
		}
		for i := range t.Conditions {
			if !yield(t.Conditions[i].Key) {
				return
			}
		}
	}
}

// Changes reports whether any step is a write, or it publishes.
func (t *Transaction) Changes() bool {
	return t.Post != nil || slices.ContainsFunc(t.Steps, func(s Step) bool { return s.Op != Get })
}

// Bytes bounds the length of c's encoding.
func (c *Condition) Bytes() int { return len(c.Key) + len(c.Value) + 20 }

// Bytes bounds the length of s's encoding.
func (s *Step) Bytes() int {
	return len(s.Key) + len(s.Value) + len(s.Expected) + 2*len(s.Anchor) + s.Options.DateBytes() + 36
}

// Bytes bounds the length of t's encoding.
func (t *Transaction) Bytes() int {
	bytes := 8 + t.Post.Bytes()
	t.weigh(func(_ []byte, more int) { bytes += more })
	return bytes
}

func (t *Transaction) weigh(add func(key []byte, bytes int)) {
	for i := range t.Conditions {
		add(t.Conditions[i].Key, t.Conditions[i].Bytes())
	}
	for i := range t.Steps {
		add(t.Steps[i].Key, t.Steps[i].Bytes())
	}
}

// Check reports why t cannot be carried out, if it cannot.
func (t *Transaction) Check() error {
	if n := len(t.Conditions) + len(t.Steps); n > MaxTransactionItems {
		return fmt.Errorf("transaction of %d conditions and operations is over the limit of %d", n, MaxTransactionItems)
	}
	if t.Post != nil && len(t.Post.Messages) > MaxPostBytes {
		return errors.New("the transaction's post is too long")
	}
	for _, c := range t.Conditions {
		if c.Test < Absent || c.Test >= testLimit {
			return fmt.Errorf("unknown condition %d", c.Test)
		}
		if err := (&Request{Op: Put, Key: c.Key, Value: c.Value}).CheckSizes(); err != nil {
			return err
		}
	}
	for _, s := range t.Steps {
		const allowed = KeepTTL | ReturnOld | ReturnTTL | IfNoTTL | IfTTL | IfLater | IfSooner | IfPresent | KeysOnly | IfString
		if _, ok := s.Slice(); ok {
			s.Options = Options{}
		} else if s.Op == Get {
			s.Options.Flags &^= IfString
		}
		if s.Op == Scan || s.Op == OrderedGet || s.Op >= SetGate || s.Options.Flags&^allowed != 0 || s.Options.Room != 0 {
			return fmt.Errorf("operation %d cannot be part of a transaction, or not with its options", s.Op)
		}
		if err := (&Request{Op: s.Op, Key: s.Key, Value: s.Value, Expected: s.Expected, Options: s.Options}).CheckSizes(); err != nil {
			return err
		}
	}
	return t.checkBytes()
}

func (t *Transaction) checkBytes() (err error) {
	if bytes := t.Bytes(); bytes > MaxTransactionBytes {
		return fmt.Errorf("transaction of %d bytes is over the limit of %d", bytes, MaxTransactionBytes)
	} else if bytes <= MaxBytesOnOneKey {
		return nil
	}
	onKey := map[string]int{}
	t.weigh(func(key []byte, bytes int) {
		onKey[codec.View(key)] += bytes
		if onKey[string(key)] > MaxBytesOnOneKey {
			err = fmt.Errorf("a transaction may have at most %d bytes of conditions and operations on one key", MaxBytesOnOneKey)
		}
	})
	return err
}

// OnlyReads reports whether q is the Commit of a transaction that changes nothing.
func (q *Request) OnlyReads() bool {
	return q.Op == Commit && !new(ReadTransaction(codec.NewReader(q.Value))).Changes()
}

// MayHaveSteps reports whether q may be a Commit with at least n steps, and no fewer conditions if it has any. It decodes neither.
func (q *Request) MayHaveSteps(n int) bool {
	r := codec.NewReader(q.Value)
	_, _, count := r.Bool(), r.Bool(), r.Count()
	return q.Op == Commit && (count >= n || count == 0 && r.Count() >= n)
}

// checkCommit is CheckSizes for the Value of a Commit.
func (q *Request) checkCommit(forwarded bool) error {
	r := codec.NewReader(q.Value)
	t := ReadTransaction(r)
	if r.Close() != nil || len(t.Conditions)+len(t.Steps) == 0 {
		return errors.New("the transaction is empty or malformed")
	} else if forwarded {
		return t.Check()
	} else if t.Post != nil || t.Turn != 0 {
		return errors.New("a client's transaction cannot publish, or have a turn")
	}
	return cmp.Or(t.RefuseAnchors(), t.Check())
}

// Append appends t's encoding to b.
func (t *Transaction) Append(b []byte) []byte {
	var bits uint8
	if t.Tentative {
		bits |= isTentative
	}
	if t.Post != nil {
		bits |= hasPost
	}
	if t.Turn != 0 {
		bits |= hasTurn
	}
	b = codec.AppendCount(codec.AppendUint(codec.AppendBool(slices.Grow(b, t.Bytes()), t.Lenient), bits), len(t.Conditions))
	for _, c := range t.Conditions {
		b = codec.AppendUint(codec.AppendUint(b, c.Place), c.Test)
		b = codec.AppendInt(codec.AppendBytes(codec.AppendBytes(b, c.Key), c.Value), c.Number)
	}
	b = codec.AppendCount(b, len(t.Steps))
	for _, s := range t.Steps {
		if s.Anchor != "" {
			s.Op |= anchorBit
		}
		b = s.Options.Append(codec.AppendUint(codec.AppendUint(b, s.Place), s.Op))
		b = codec.AppendInt(codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(b, s.Key), s.Value), s.Expected), s.Delta)
		if s.Anchor != "" {
			b = codec.AppendBytes(b, s.Anchor)
		}
	}
	if t.Turn != 0 {
		b = codec.AppendUint(b, t.Turn)
	}
	if t.Post != nil {
		return t.Post.Append(b)
	}
	return b
}

// ReadTransaction reads a transaction, whose slices alias the input. It is left to Check to find fault with it.
func ReadTransaction(r *codec.Reader) Transaction {
	count := func() int {
		n := r.Count()
		if n > MaxTransactionItems {
			r.Fail()
			return 0
		}
		return n
	}
	lenient, bits := r.Bool(), codec.Uint[uint8](r)
	t := Transaction{Lenient: lenient, Tentative: bits&isTentative != 0, Conditions: make([]Condition, count())}
	for i := range t.Conditions {
		t.Conditions[i] = readCondition(r)
	}
	t.Steps = make([]Step, count())
	for i := range t.Steps {
		t.Steps[i] = readStep(r)
	}
	if bits&hasTurn != 0 {
		t.Turn = codec.Uint[Turn](r)
	}
	if bits&hasPost != 0 {
		t.Post = new(ReadPost(r))
	}
	return t
}

func readCondition(r *codec.Reader) Condition {
	return Condition{Place: codec.Uint[uint32](r), Test: codec.Uint[Test](r), Key: readBytes(r), Value: readBytes(r), Number: r.Int()}
}

func readStep(r *codec.Reader) Step {
	s := Step{
		Place: codec.Uint[uint32](r), Op: codec.Uint[Op](r), Options: ReadOptions(r),
		Key: readBytes(r), Value: readBytes(r), Expected: readBytes(r), Delta: r.Int(),
	}
	if s.Op&anchorBit != 0 {
		s.Op, s.Anchor = s.Op&^anchorBit, ReadAnchor(r)
	}
	return s
}

// StuckLock is the Detail of a refusal with Locked that waiting is unlikely to end.
const StuckLock = "a key is locked by a transaction whose coordinating range does not answer; see `drover status`"

// ReadsTooMuch is the answer to a transaction that passes MaxOutcomeBytes.
func ReadsTooMuch() Response {
	return Response{Code: Invalid, Detail: fmt.Sprintf("the values read would be longer than %d MiB; ask for fewer keys", MaxOutcomeBytes>>20)}
}

// WritesTooMuch is the answer to one that passes MaxWrittenBytes.
func WritesTooMuch() Response {
	return Response{Code: Invalid, Detail: fmt.Sprintf(
		"the transaction would write more than %d MiB, since an append or a change of expiry writes its whole value again; use fewer keys", MaxWrittenBytes>>20)}
}

// An Outcome is what a step would have been answered as a request of its own.
type Outcome struct {
	Code   Code
	Number int64
	Value  []byte
}

// OutcomeHeadBytes bounds what AppendOutcome adds besides the value.
const OutcomeHeadBytes = 20

// AppendOutcome appends the outcome of the step at a place. Outcomes may come in any order, and a plain OK takes no room.
func AppendOutcome(b []byte, place uint32, o Outcome) []byte {
	switch {
	case o.Number != 0 || len(o.Value) > 0:
		b = codec.AppendUint(b, place<<3|uint32(o.Code)<<1|1)
		return codec.AppendBytes(codec.AppendInt(b, o.Number), o.Value)
	case o.Code != OK:
		return codec.AppendUint(b, place<<3|uint32(o.Code)<<1)
	}
	return b
}

// ReadOutcomes returns the outcome of each of a transaction's steps. Their values alias b.
func ReadOutcomes(b []byte, steps int) ([]Outcome, error) {
	outcomes, r := make([]Outcome, steps), codec.NewReader(b)
	for r.More() {
		if place, o := readOutcome(r); place < steps {
			outcomes[place] = o
		} else {
			r.Fail()
		}
	}
	return outcomes, r.Close()
}

// FindOutcome is ReadOutcomes for one step.
func FindOutcome(b []byte, place int) Outcome {
	for r := codec.NewReader(b); r.More(); {
		if at, o := readOutcome(r); at == place {
			return o
		}
	}
	return Outcome{}
}

func readOutcome(r *codec.Reader) (place int, o Outcome) {
	head := codec.Uint[uint32](r)
	o.Code = Code(head >> 1 & 3)
	if head&1 != 0 {
		o.Number, o.Value = r.Int(), readBytes(r)
	}
	return int(head >> 3), o
}
