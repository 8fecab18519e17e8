package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/drover-kv/drover/internal/base/codec"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// RunWithPosts is RunWithTransactions with further clients, whose transactions publish.
func RunWithPosts(seed uint64, trace io.Writer) Result {
	c := clusterWithTransactions(seed, trace)
	c.posts = &postOffice{c: c, marks: map[ranges.RangeID]uint64{}, sent: map[string]*letter{}}
	return c.result(seed, c.play)
}

// A postOffice is those clients, and stands in for the log of messages. Its methods do nothing if it is nil.
type postOffice struct {
	c     *cluster
	marks map[ranges.RangeID]uint64
	sent  map[string]*letter
	all   []*letter // In the order sent.
	count int       // Of those in the log.
}

type letter struct {
	text, key string
	follows   []*letter // Those of its client and of its key that were confirmed before it was sent.
	code      wire.Code
	answered  bool
	place     int // In the log, from 1.
}

func (o *postOffice) start(load *workload) {
	if o == nil {
		return
	}
	ofKey := map[string]*letter{}
	for range 4 {
		o.keepPosting(o.c.newClient(), load, ofKey, nil, wire.Mark{})
	}
}

func (o *postOffice) keepPosting(cl *client, load *workload, ofKey map[string]*letter, last *letter, after wire.Mark) {
	c := o.c
	c.after(c.around(oneOf(c.dice, ms, c.profile.think)), func() {
		if load.stopped {
			return
		}
		key := string(userKey(c.IntN(c.profile.keys))) + ":posts"
		l := &letter{text: fmt.Sprint(len(o.all)), key: key, follows: []*letter{last, ofKey[key]}}
		o.sent[l.text], o.all = l, append(o.all, l)
		t := wire.Transaction{Steps: []wire.Step{wire.Echo([]byte(key), []byte("done"))}, Post: &wire.Post{After: after, Messages: []byte(l.text)}}
		cl.do(t.Request(), c.between(200*ms, 10*time.Second), func(resp wire.Response) {
			l.code, l.answered = resp.Code, true
			if resp.Code == wire.OK {
				last, ofKey[key], after = l, l, wire.ReadMark(codec.NewReader(wire.FindOutcome(resp.Value, wire.PostPlace).Value))
			}
			o.keepPosting(cl, load, ofKey, last, after)
		})
	})
}

// Relay implements store.Env. While there are faults, offers and their answers are lost and delayed. The log never gives a post up.
func (p *process) Relay(offer wire.PostOffer, timeout time.Duration, done func(wire.Response)) {
	c := p.c
	c.inShards.Lock()
	defer c.inShards.Unlock()
	call, delay := &rangeCall{from: p, done: done}, ms
	c.after(timeout, func() { call.end(wire.Response{Code: wire.Unknown}) })
	if c.noisy && c.chance(0.1) {
		delay = c.between(ms, 2*timeout)
	}
	c.after(delay, func() {
		if taken := c.posts.take(offer.Posts); !c.noisy || c.chance(0.9) {
			call.end(wire.Response{Number: int64(taken)})
		}
	})
}

func (o *postOffice) take(posts []wire.Post) int {
	has := func(m wire.Mark) bool { return m.Number <= o.marks[m.Range] }
	for i, p := range posts {
		if has(p.End()) {
			o.c.count("post-passed-over")
			continue
		} else if !has(p.After) {
			o.c.count("post-waits")
			return i
		}
		l := o.sent[string(p.Messages)]
		if l.place != 0 {
			o.c.violated(Durable, "message %s is published twice", l.text)
		} else if slices.ContainsFunc(l.follows, func(earlier *letter) bool { return earlier != nil && earlier.place == 0 }) {
			o.c.violated(Durable, "message %s of %q passes an earlier one of its client or its key", l.text, l.key)
		}
		o.count++
		l.place, o.marks[p.Range] = o.count, p.Number
		o.c.count("post-relayed")
	}
	return len(posts)
}

// check follows the end of all transactions.
func (o *postOffice) check() {
	if o == nil {
		return
	}
	for _, l := range o.all {
		if refused := l.answered && !l.code.Final() && l.code != wire.Unknown; refused && l.place != 0 {
			o.c.violated(Durable, "message %s is published, although it was refused", l.text)
		} else if l.answered && l.code == wire.OK && l.place == 0 {
			o.c.violated(Durable, "message %s of %q was confirmed, and never published", l.text, l.key)
		}
	}
}
