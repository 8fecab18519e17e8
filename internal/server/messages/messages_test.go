package messages

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/version"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/server/program"
)

// A rig is a node with one map, and a reader. It runs one program at a time.
// It needs virtual time: a run whose read takes 25 ms only scouts, and the offers that it has released are then no longer held.
type rig struct {
	*testing.T
	data    map[string][]byte
	runner  *program.Runner
	reader  Reader
	heard   []string
	version version.Version

	outbox  *Outbox // Of the next program that is no relay.
	end     string  // Of the first range.
	refuses bool    // Commits.
	last    wire.Transaction
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, data: map[string][]byte{}, version: version.Binary}
	r.runner = program.NewRunner(r, WithRelays(func(_ []byte, keys *program.Keys) ([]byte, error) {
		left, err := r.outbox.Commit(keys)
		return append([]byte("+"), left...), err
	}), 64<<20)
	r.reader = Reader{Do: r.read, Deliver: func(channel, message []byte) { r.heard = append(r.heard, fmt.Sprintf("%.8s", message)) }}
	r.hears("")
	return r
}

func (r *rig) read(req wire.Request) (resp wire.Response, _ error) {
	if value, found := r.data[string(req.Key)]; req.Op == wire.Get && found {
		return wire.Response{Value: value}, nil
	} else if req.Op == wire.Get {
		return wire.Response{Code: wire.No}, nil
	}
	for _, key := range slices.Sorted(maps.Keys(r.data)) {
		if key >= string(req.Key) && key < string(req.End) && len(resp.Pairs) < 3 {
			resp.Pairs = append(resp.Pairs, wire.Pair{Key: []byte(key), Value: r.data[key]})
		}
	}
	return resp, nil
}

func (r *rig) Start(req wire.Request, _ time.Duration, done func(wire.Response, error)) {
	done(r.read(req))
}
func (r *rig) Guess([]byte, bool) (_ []byte, found, known bool) { return nil, false, false }
func (r *rig) SpanOf([]byte) ranges.Span                        { return ranges.Span{End: r.end} }
func (r *rig) Agreed(own clock.Time) clock.Time                 { return own }
func (r *rig) Margin(clock.Time) time.Duration                  { return 0 }
func (r *rig) ClusterVersion() version.Version                  { return r.version }

func (r *rig) Submit(req *wire.Request, done func(wire.Response)) {
	r.last = wire.ReadTransaction(codec.NewReader(req.Value))
	if r.refuses {
		done(wire.Response{Code: wire.Unknown})
		return
	}
	for _, c := range r.last.Conditions {
		if value, found := r.data[string(c.Key)]; !bytes.Equal(wire.Holding(c.Key, value, found).Value, c.Value) {
			done(wire.Response{Code: wire.No, Number: int64(len(r.last.Conditions))})
			return
		}
	}
	for _, s := range r.last.Steps[1:] {
		r.data[string(s.Key)] = s.Value
	}
	done(wire.Response{Value: wire.AppendOutcome(nil, 0, wire.Outcome{Value: r.last.Steps[0].Value})})
}

func (r *rig) run(req wire.Request) wire.Response {
	answer := make(chan wire.Response)
	req.Deadline = clock.Now().Add(time.Minute)
	r.runner.Run(&req, func(resp wire.Response) { answer <- resp })
	return <-answer
}

// publish returns the post that a program with this first key leaves, if it leaves one.
func (r *rig) publish(key []byte, after wire.Mark, texts ...string) *wire.Post {
	r.outbox = &Outbox{After: after}
	for _, text := range texts {
		r.outbox.Add(bytes.Repeat([]byte("c"), MaxChannelBytes), []byte(text))
	}
	if resp := r.run((&program.Program{Keys: [][]byte{key}}).Request()); resp.Code != wire.OK {
		r.Fatalf("%+v", resp)
	}
	return r.last.Post
}

// offer takes posts such as "b2<a1", which is the second of range b, and waits for the first of range a.
func (r *rig) offer(posts string, overdue bool, want int64) {
	r.Helper()
	markOf := func(name string) (m wire.Mark) {
		fmt.Sscanf(name, "%c%d", &m.Range, &m.Number)
		return m
	}
	offer := wire.PostOffer{Overdue: overdue}
	for post := range strings.FieldsSeq(posts) {
		name, after, _ := strings.Cut(post, "<")
		text := codec.AppendBytes(codec.AppendBytes(codec.AppendCount(nil, ofBatch), "c"), name)
		offer.Posts = append(offer.Posts, wire.Post{Mark: markOf(name), After: markOf(after), Messages: text})
	}
	r.relay(offer, want)
}

func (r *rig) relay(offer wire.PostOffer, want int64) {
	r.Helper()
	var got wire.Response
	Relay(offer, func(req wire.Request, done func(wire.Response)) { done(r.run(req)) }, func(resp wire.Response) { got = resp })
	if got.Number != want || (got.Code != wire.OK) != r.refuses {
		r.Fatalf("the offer is answered with %+v, want %d", got, want)
	}
}

func (r *rig) hears(want string) {
	r.Helper()
	r.heard = nil
	if err := r.reader.CatchUp(); err != nil {
		r.heard = append(r.heard, map[error]string{ErrGap: "gap"}[err])
	}
	if got := strings.Join(r.heard, " "); got != want {
		r.Fatalf("the reader hears %q, want %q", got, want)
	}
}

func TestAPostEntersTheLogOnceHoweverOftenItIsOffered(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.offer("a1 a2", false, 2)
		r.offer("a1 a2 a3", false, 3)
		r.offer("a1", false, 1)
		r.hears("a1 a2 a3")
	})
}

func TestPostsThatWaitForEachOtherInTurnNeedOneOfferEach(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.offer("b1<a1 b2<a2 b3<c1", false, 0)
		r.offer("c1<a3 c2<b3", false, 0)
		r.hears("")
		r.offer("a1 a2<b1 a3<b2 a4<c2", false, 4)
		r.hears("a1 b1 a2 b2 a3 c1 b3 c2 a4")
		r.offer("b1<a1 b2<a2 b3<c1 b4", false, 4)
		r.hears("b4")
	})
}

func TestTheRestOfAnOfferDoesNotPassAPartThatFailedToCommit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.refuses = true
		r.offer("b1 b2<a1", false, 0)
		r.refuses = false
		r.offer("a1", false, 1)
		r.offer("b1 b2<a1", false, 2)
		r.hears("a1 b1 b2")
	})
}

func TestAPostThatIsGivenUpLeavesAGapAndNeverComes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.offer("b1<a1", true, 1)
		r.hears("gap")
		r.offer("a1 a2", false, 2)
		r.offer("b1<a1 b2<a2", true, 2)
		r.hears("a2 b2")
	})
}

func TestAPlainMessageStaysBehindItsConnectionsPost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		post := r.publish(EndKey, wire.Mark{Range: 'a', Number: 1}, "second")
		r.hears("")
		r.offer("a1", false, 1)
		post.Mark = wire.Mark{Range: ranges.FirstRange, Number: 1}
		r.relay(wire.PostOffer{Posts: []wire.Post{*post}}, 1)
		if r.publish(EndKey, post.Mark, "third") != nil {
			t.Error("a message that need not wait is posted")
		}
		r.hears("a1 second third")
	})
}

func TestTheLongestMessagesArriveOrLeaveAGap(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		long := func(text string) string { return text + strings.Repeat(".", MaxMessageBytes-len(text)) }
		for i, texts := range [][]string{{long("1")}, {long("2"), "3", long("4")}, {long("5"), long("6")}} {
			post := r.publish([]byte("k"), wire.Mark{}, texts...)
			post.Mark = wire.Mark{Range: 'a', Number: uint64(i + 1)}
			if post.Bytes() > wire.MaxValueBytes || i == 0 && len(r.last.Steps) > 1 {
				t.Fatalf("the post has %d bytes, and %d steps", post.Bytes(), len(r.last.Steps))
			} else if i == 2 {
				delete(r.data, string(r.last.Steps[2].Key)) // It has expired.
			}
			r.relay(wire.PostOffer{Posts: []wire.Post{*post}}, 1)
		}
		r.hears("1....... 2....... 3 4....... 5....... gap")
	})
}

func TestAfterASplitTheLogGoesOnBesideItsEnd(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.publish(EndKey, wire.Mark{}, "first")
		r.hears("first")
		for i := range 3 {
			r.publish(EndKey, wire.Mark{}, "a")
			r.end = string(r.last.Steps[2].Key)
			r.publish(EndKey, wire.Mark{}, "b")
			r.publish(EndKey, wire.Mark{}, "c")
			for key := range r.last.Keys() {
				if string(key) >= r.end {
					t.Fatalf("after split %d a message needs the next range", i)
				}
			}
		}
		r.hears("a b c a b c a b c")
	})
}

// A machine that is suspended does not know for how long.
func TestAReaderNoticesWhatHasExpiredWithoutAClock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.publish(EndKey, wire.Mark{}, "heard")
		r.hears("heard")
		r.publish(EndKey, wire.Mark{}, "missed")
		for _, s := range r.last.Steps {
			if s.Options.TTL != 0 {
				delete(r.data, string(s.Key))
			}
		}
		r.publish(EndKey, wire.Mark{}, "next")
		r.hears("gap")
		clear(r.data) // The release before lets the end expire too.
		r.publish(EndKey, wire.Mark{}, "anew")
		r.hears("gap")
		r.publish(EndKey, wire.Mark{}, "last")
		r.hears("last")
	})
}

func TestUntilTheUpgradeIsFinishedEachEntryIsOneMessage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.version = version.Previous
		if r.publish([]byte("k"), wire.Mark{}, "left") != nil {
			t.Error("a program has left a post")
		}
		r.publish(EndKey, wire.Mark{}, "a")
		r.end = string(r.last.Steps[2].Key)
		r.publish(EndKey, wire.Mark{}, "b", "c")
		for _, s := range r.last.Steps[1:] {
			if !bytes.Equal(s.Key, EndKey) && codec.NewReader(s.Value).Count() != MaxChannelBytes {
				t.Errorf("an entry is %.20q", s.Value)
			}
		}
		r.hears("a b c")
	})
}
