package wire

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/drover-kv/drover/internal/base/codec"
)

// This file keeps clients from the pages and heads of collections. A node applies it to every request that is not Raw,
// and to every step that a program takes for a client. Such a request may still replace, delete or expire a head.
// TestNoClientSeesOrChangesAPageOrAHead checks that.

var (
	errPageKey   = errors.New("keys of this form are reserved for the pages of collections")
	errHeadValue = errors.New("values that begin with these 16 bytes are reserved for collections")
)

// CheckName reports why no collection may be written under a key, if none may.
func CheckName(key []byte) error {
	if IsPage(key) || string(key) == pageTag { // The pages of that one would pass for messages.
		return errPageKey
	}
	return nil
}

// CheckReserved reports why a client may not take a step, if it may not. It may read and delete a stray.
func (s *Step) CheckReserved() error {
	switch {
	case HasHeadMark(s.Value) && s.Op != Append: // What an Append makes is for IfString.
		return errHeadValue
	case !IsPage(s.Key), s.Op == CompareAndDelete && !HoldsPage(s.Key, s.Expected):
		return nil
	case !MayHoldPage(s.Key) && (s.Op == Get || s.Op == Delete || s.Op == DeleteIfPresent):
		return nil
	}
	return errPageKey
}

// lacksIfString reports whether the step could change a head, or show some of it where Screen would not know it.
func (s *Step) lacksIfString() bool {
	return !s.Options.Has(IfString) && (s.Op == Append || s.Options.Has(ReturnOld|Sliced))
}

// Guard readies a valid request of a client for the store, or says why it is Invalid. It may be repeated. The answer must pass Screen.
func (q *Request) Guard() error {
	switch {
	case q.Op == Commit:
		return q.guardCommit()
	case !q.Op.Writes(), q.Op == OrderedGet, q.Op >= SetGate:
		return nil
	}
	step := StepOf(q)
	if step.lacksIfString() {
		q.Options.Flags |= IfString
	}
	return step.CheckReserved()
}

// guardCommit allocates nothing unless it has to change a step.
func (q *Request) guardCommit() (err error) {
	r, lacks := codec.NewReader(q.Value), false
	_, _ = r.Bool(), r.Bool()
	for range r.Count() {
		readCondition(r)
	}
	for range r.Count() {
		step := readStep(r)
		err, lacks = cmp.Or(err, step.CheckReserved()), lacks || step.lacksIfString()
	}
	if err == nil && lacks {
		t := ReadTransaction(codec.NewReader(q.Value))
		for i := range t.Steps {
			if t.Steps[i].lacksIfString() {
				t.Steps[i].Options.Flags |= IfString
			}
		}
		q.Value = t.Append(nil)
	}
	return err
}

// Screen takes the pages out of the answer to a request that has passed Guard, and leaves only the stubs of heads.
// The Redis port words the errors of the wrong type itself, and anyone else gets Invalid.
func (q *Request) Screen(p *Response, forRedisPort bool) {
	isGet := q.Op == Get || q.Op == OrderedGet
	switch {
	case p.Code == No && q.Op == Append && p.Number < 0 && !forRedisPort:
		*p = Response{Code: Invalid, Detail: "the key holds a Redis collection, or the value would begin with the 16 bytes that are reserved for those"}
	case p.Code != OK, q.Options.Has(ReturnClock):
	case isGet && q.showsPage(q.Key, p.Value):
		*p = Response{Code: No}
	case isGet && forRedisPort:
		p.Value = stubOf(p.Value)
	case isGet && IsHead(p.Value):
		*p = Response{Code: Invalid, Detail: "the key holds a Redis " + TypeOf(p.Value) + "; read it through the Redis port"}
	case q.Op == Scan:
		q.HidePages(p)
		for i := range p.Pairs {
			p.Pairs[i].Value = stubOf(p.Pairs[i].Value)
		}
	case q.Op == Commit:
		p.Value = screenOutcomes(p.Value)
	}
}

// showsPage goes by the key alone if q asks for no values.
func (q *Request) showsPage(key, value []byte) bool {
	return MayHoldPage(key) && (q.Options.Has(KeysOnly|ReturnTTL) || HoldsPage(key, value))
}

// HidePages takes the pages out of the answer to a Scan. If that ends amid those of a collection, the scan resumes beyond them.
func (q *Request) HidePages(p *Response) {
	isPage := func(pair Pair) bool { return q.showsPage(pair.Key, pair.Value) }
	if n := len(p.Pairs); n > 0 && len(p.Resume) > 0 && isPage(p.Pairs[n-1]) {
		owner, id, _ := OwnerOf(p.Pairs[n-1].Key)
		if q.Options.Has(Reverse) {
			p.Resume = slices.MinFunc([][]byte{p.Resume, PageKey(owner, id, 0)}, bytes.Compare)
		} else {
			p.Resume = slices.MaxFunc([][]byte{p.Resume, PageKey(owner, id, pageNumbers)}, bytes.Compare)
		}
	}
	p.Pairs = slices.DeleteFunc(p.Pairs, isPage)
}

func stubOf(value []byte) []byte {
	if IsHead(value) {
		return value[:stubBytes:stubBytes]
	}
	return value
}

// screenOutcomes does not change b, which a session may keep.
func screenOutcomes(b []byte) (screened []byte) {
	hasHead := false
	for r := codec.NewReader(b); r.More() && !hasHead; {
		_, o := readOutcome(r)
		hasHead = IsHead(o.Value)
	}
	if !hasHead {
		return b
	}
	for r := codec.NewReader(b); r.More(); {
		place, o := readOutcome(r)
		o.Value = stubOf(o.Value)
		screened = AppendOutcome(screened, uint32(place), o)
	}
	return screened
}
