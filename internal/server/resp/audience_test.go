package resp

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/ranges"
)

// A fakePeer is one node of a fake.
type fakePeer struct {
	*Audience
	silent atomic.Bool
}

// join returns the audience of a further node. The first runs the fake's programs.
func (f *fake) join(ctx context.Context, maxBytes int) *Audience {
	f.mu.Lock()
	defer f.mu.Unlock()
	self := ranges.NodeID(len(f.peers))
	f.peers = append(f.peers, &fakePeer{Audience: NewAudience(ctx, Peers{
		Nodes: func() (_ ranges.NodeID, all []ranges.NodeID) {
			f.mu.Lock()
			defer f.mu.Unlock()
			for i := range f.peers {
				all = append(all, ranges.NodeID(i))
			}
			return self, all
		},
		Ask: func(ctx context.Context, node ranges.NodeID, question []byte, timeout time.Duration) ([]byte, error) {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			time.Sleep(time.Millisecond)
			peer := f.peer(node)
			if !peer.silent.Load() {
				if answer, err := peer.Answer(ctx, question); !peer.silent.Load() {
					return answer, err
				}
			}
			<-ctx.Done()
			return nil, ctx.Err()
		},
	}, maxBytes)})
	return f.peers[self].Audience
}

// peer returns one without an audience if there is no such node, which will do for programs that do not publish.
func (f *fake) peer(node ranges.NodeID) *fakePeer {
	f.mu.Lock()
	defer f.mu.Unlock()
	if int(node) >= len(f.peers) {
		return &fakePeer{Audience: new(Audience)}
	}
	return f.peers[node]
}

func TestCountsAreOfAllNodesAsSoonAsASubscriptionIsConfirmed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, other := twoNodes(t)
		c, near, far := d.dial(), d.dial(), other.dial()
		c.script("PUBLISH a m => 0\nPUBSUB NUMSUB a => ['a' 0]")
		far.script("SUBSCRIBE a => ['subscribe' 'a' 1]")
		c.script("PUBLISH a m => 1")
		far.expect("['message' 'a' 'm']")
		near.script("SUBSCRIBE a => ['subscribe' 'a' 1]\nPSUBSCRIBE b* => ['psubscribe' 'b*' 2]")
		far.script("PSUBSCRIBE b* => ['psubscribe' 'b*' 2]\nPSUBSCRIBE ?? => ['psubscribe' '??' 3]\nSUBSCRIBE c => ['subscribe' 'c' 4]")
		for _, c := range []*client{c, other.dial()} {
			c.script("PUBSUB NUMSUB a c d => ['a' 2 'c' 1 'd' 0]\nPUBSUB NUMPAT => 2\nPUBSUB CHANNELS => ['a' 'c']")
		}
		far.script("UNSUBSCRIBE a => ['unsubscribe' 'a' 3]")
		c.script(`PUBLISH a m => 1
			EVAL "return(redis.call('publish','bb',1))" 1 k => 3
			MULTI => OK
			INCR k => QUEUED
			PUBLISH b m => QUEUED
			EXEC => [1 2]`)
		far.Close()
		time.Sleep(moment)
		c.script("PUBLISH bb m => 1\nPUBSUB CHANNELS => ['a']")
	})
}

func TestASilentNodeCountsUntilItMustHaveClosedItsSubscribers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d, other := twoNodes(t)
		c, silent := d.dial(), &d.fake.peer(1).silent
		other.dial().script("SUBSCRIBE a => ['subscribe' 'a' 1]")
		silent.Store(true)
		began := time.Now()
		c.script("PUBLISH b m => 0\nPUBLISH b m => 0")
		c.script("PUBSUB NUMSUB a => -TRYAGAIN")
		if took := time.Since(began); took > firstAnswerWait+10*moment {
			t.Errorf("a silent node has held up the replies for %v", took)
		}
		for _, step := range []struct {
			silent bool
			lasts  time.Duration
			count  int
		}{{false, 3 * maxQuiet, 1}, {true, maxUnread / 2, 1}, {true, maxUnread, 0}, {false, 3 * maxQuiet, 1}} {
			silent.Store(step.silent)
			time.Sleep(step.lasts)
			d.dial().script(fmt.Sprintf("PUBSUB NUMSUB a => ['a' %d]", step.count))
		}
	})
}

func TestACountThatHasNoRoomIsLeftOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := open(t, nil)
		d.Audience.census.maxBytes = noteBytes
		listener, c := d.dial(), d.dial()
		listener.script("SUBSCRIBE a => ['subscribe' 'a' 1]")
		c.script("PUBLISH a m => nil\nPUBSUB NUMSUB a => -TRYAGAIN")
		listener.expect("['message' 'a' 'm']")
	})
}

// The table has room for few ended subscriptions, and needs several answers to tell all.
func TestACensusFollowsAnyChanges(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, want := newFake(), map[string]int{}
		counting, other := f.join(t.Context(), 64<<20), f.join(t.Context(), 256<<10)
		for round := range 60 {
			for range rand.N(1 << (round % 12)) {
				name, count := fmt.Sprintf("%-1000d", rand.N(2000)), rand.N(3)
				other.own.set(ofChannel, name, count)
				want[name] = count
			}
			maps.DeleteFunc(want, func(_ string, count int) bool { return count == 0 })
			other.own.awaitHearing()
			got := map[string]int{}
			err := counting.census.view(time.Second, func(all *topics) {
				for name, t := range all.byName[ofChannel] {
					got[name] = t.count
				}
			})
			if err != nil || !maps.Equal(got, want) {
				t.Fatalf("round %d: the census has %d channels, want %d: %v", round, len(got), len(want), err)
			}
		}
		time.Sleep(censusLife + maxUnread + time.Second)
		other.own.set(ofChannel, "late", 0)
		counting.census.mu.Lock()
		defer counting.census.mu.Unlock()
		if counting.census.bytes != 0 || other.own.changes.Len() != len(want) {
			t.Errorf("with nobody counting, %d bytes are copied, and %d changes kept for %d channels", counting.census.bytes, other.own.changes.Len(), len(want))
		}
	})
}

func TestACensusIsWholeAtOnceWhenTheLastChangeFillsAnAnswer(t *testing.T) {
	const nameBytes = 1000
	for channels := maxNewsBytes/nameBytes - 5; channels <= maxNewsBytes/nameBytes+5; channels++ {
		bubble.Test(t, func(t *testing.T) {
			f := newFake()
			counting, other := f.join(t.Context(), 64<<20), f.join(t.Context(), 64<<20)
			for i := range channels {
				other.own.set(ofChannel, fmt.Sprintf("%-*d", nameBytes, i), 1)
			}
			got := 0
			if err := counting.census.view(maxQuiet/2, func(all *topics) { got = len(all.byName[ofChannel]) }); err != nil || got != channels {
				t.Errorf("the census has %d channels, want %d: %v", got, channels, err)
			}
		})
	}
}

func TestTopicsFindExactlyThePatternsThatFit(t *testing.T) {
	draw := func(pieces ...string) (text string) {
		for range rand.N(7) {
			text += pieces[rand.N(len(pieces))]
		}
		return text
	}
	var all topics
	for range 2000 {
		if t := all.open(ofPattern, draw("a", "b", "ababababab", "*", "*", "?", "[ab]", "[^a]", `\*`, `\`, "[")); rand.N(3) == 0 {
			all.remove(t)
		}
		channel := []byte(draw("a", "b", "ababababab", "*", `\`))
		var got, want []string
		found, _ := all.match(channel, maxSteps)
		for _, t := range found {
			got = append(got, t.name)
		}
		for name := range all.byName[ofPattern] {
			if pattern(name).matches(channel) {
				want = append(want, name)
			}
		}
		if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			t.Fatalf("%q fits %q, want %q", channel, got, want)
		}
	}
	for _, t := range all.byName[ofPattern] {
		all.remove(t)
	}
	if len(all.prefixes)+len(all.lengths)+len(all.buckets) != 0 {
		t.Errorf("without patterns there is still %+v", all)
	}
}

func TestPatternsThatDoNotFitCostAMessageLittle(t *testing.T) {
	var all topics
	for i := range 20000 {
		all.open(ofPattern, fmt.Sprintf("*:user:%d:*", i))
		all.open(ofPattern, fmt.Sprintf("shop/*%s%d", strings.Repeat("?", 50), i))
	}
	if found, steps := all.match([]byte("billing:user:123:orders:created"), maxSteps); len(found) != 1 || steps > freeSteps {
		t.Errorf("%d patterns fit, after %d steps", len(found), steps)
	}
}

// loggedIn returns a connection of a party of its own.
func (d *frontend) loggedIn(party string) *client {
	c := d.dial()
	c.script("AUTH " + party + " => OK")
	return c
}

// subscribeToMany reports whether that has succeeded.
func (c *client) subscribeToMany(verb, format string, count int) bool {
	args := []string{verb}
	for range count {
		args = append(args, fmt.Sprintf(format, rand.Uint64()))
	}
	c.sendRaw(encode(args...))
	for range count {
		if !strings.HasPrefix(c.reply(), "[") {
			return false
		}
	}
	return true
}

func TestCostlyPatternsCloseOnlyTheirOwner(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := open(t, func(d *frontend) { d.Auth = new(shop) })
		costly, modest, others, c := d.loggedIn("one"), d.loggedIn("one"), d.loggedIn("other"), d.loggedIn("other")
		costly.subscribeToMany("PSUBSCRIBE", "*"+strings.Repeat("?", 500)+"[%d]", 2000)
		modest.script("PSUBSCRIBE *a => ['psubscribe' '*a' 1]")
		others.script("PSUBSCRIBE *a => ['psubscribe' '*a' 1]")
		channel := strings.Repeat("a", maxChannelBytes)
		c.script("PUBLISH " + channel + " m => nil")
		for _, listener := range []*client{modest, others} {
			listener.expect("['pmessage' '*a' '" + channel + "' 'm']")
		}
		costly.expect("closed")
		time.Sleep(time.Second)
		c.script("PUBLISH " + channel + " m => 2")
	})
}

func TestSubscriptionsLeaveMemoryToOthersAndGiveItBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const budget = 8 << 20
		d := open(t, func(d *frontend) { d.Auth, d.Quota = new(shop), withBytes(budget) })
		var greedy []*client
		for _, count := range []int{1000, 100, 1} {
			for more := true; more; {
				greedy = append(greedy, d.loggedIn("greedy"))
				more = greedy[len(greedy)-1].subscribeToMany("SUBSCRIBE", "%d", count)
			}
		}
		if d.held() > budget/2 {
			t.Errorf("subscriptions hold %d bytes of %d", d.held(), budget)
		}
		other := d.loggedIn("other")
		other.sendRaw(encode("SET", "k", strings.Repeat("v", 500<<10)))
		other.expect("OK")
		if !other.subscribeToMany("SUBSCRIBE", "%d", 100) {
			t.Error("nobody has made room for another party")
		}
		for _, c := range append(greedy, other) {
			c.Close()
		}
		time.Sleep(time.Second)
		if d.held() != 0 || d.Connections.Load() != 0 {
			t.Errorf("all have left, and %d connections hold %d bytes", d.Connections.Load(), d.held())
		}
	})
}
