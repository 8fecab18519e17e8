package store

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/ranges"
	"github.com/drover-kv/drover/internal/base/wire"
)

// A creditTrio has one range.
type creditTrio struct {
	*trio
	leader    *member
	followers [2]*member
	session   wire.SessionID
	codes     map[wire.Code]int
}

func newCreditTrio(t *testing.T) *creditTrio {
	c := &creditTrio{trio: newTrio(t, 1), codes: map[wire.Code]int{}}
	c.leader = c.leaders[0]
	c.followers = [2]*member{c.members[c.leader.id%3], c.members[(c.leader.id+1)%3]}
	return c
}

// put makes one write in each of so many rounds.
func (c *creditTrio) put(count, size int) {
	for range count {
		c.session++
		req := &wire.Request{Op: wire.Put, Range: ranges.FirstRange, Key: make([]byte, 8), Value: make([]byte, size), Since: c.now, Deadline: clock.Never}
		req.ID = wire.WriteID{Session: c.session, Seq: 1}
		c.leader.store.Submit(req, func(resp wire.Response) { c.codes[resp.Code]++ })
		c.round()
	}
}

func (c *creditTrio) wait(d time.Duration) {
	for end := c.now.Add(d); c.now < end; {
		c.round()
	}
}

func (m *member) unreadBytes() (bytes int) {
	for _, late := range m.late {
		bytes += late.Size()
	}
	return bytes
}

func (m *member) last() ranges.Index { return m.store.Log().Lookup(ranges.FirstRange).Last() }

func TestAFollowerWithoutCreditIsSkippedAndLaterCatchesUp(t *testing.T) {
	for _, size := range []int{16 << 10, 255 << 10} {
		c := newCreditTrio(t)
		behind := c.followers[0]
		behind.lag, behind.probesLag = 300*time.Millisecond, true
		c.put(200, size)
		c.wait(10 * time.Millisecond)
		if c.codes[wire.OK] != 200 || behind.unreadBytes() > leastCredit+2*size {
			t.Errorf("writes of %d bytes ended as %v, and %d bytes wait for the follower that is behind", size, c.codes, behind.unreadBytes())
		}
		c.wait(5 * time.Second)
		if behind.last() != c.leader.last() {
			t.Errorf("after writes of %d bytes, it has %d of %d entries", size, behind.last(), c.leader.last())
		}
	}
}

func TestLargeWritesHoldUpNoSmallOnesWhileAFollowerIsBehind(t *testing.T) {
	const large = 255 << 10
	c := newCreditTrio(t)
	behind := c.followers[0]
	behind.lag, behind.probesLag = 300*time.Millisecond, true
	for _, credit := range []int{leastCredit, mostCredit} { // It grows once the follower has shown its rate.
		for _, burst := range []struct{ count, size int }{{12, large}, {200, 1 << 10}, {1800, 1 << 10}} {
			clear(c.codes)
			c.put(burst.count, burst.size)
			c.wait(10 * time.Millisecond)
			if c.codes[wire.OK] != burst.count || behind.unreadBytes() > credit+2*large {
				t.Errorf("%d writes of %d bytes ended as %v, and %d bytes wait for the follower", burst.count, burst.size, c.codes, behind.unreadBytes())
			}
		}
	}
}

func TestAWriteForWhichTheMajorityLacksCreditIsRefusedUnproposed(t *testing.T) {
	c := newCreditTrio(t)
	before := c.leader.last()
	for _, f := range c.followers {
		f.lag, f.probesLag = time.Second, true
	}
	c.put(200, 16<<10)
	c.wait(3 * time.Second)
	applied, refused := c.codes[wire.OK], c.codes[wire.Overloaded]
	logged := int(c.leader.store.Log().Lookup(ranges.FirstRange).BytesAfter(before) / (16 << 10))
	if applied == 0 || refused == 0 || applied+refused != 200 || logged != applied {
		t.Errorf("the writes ended as %v, and %d are in the log", c.codes, logged)
	}
}

func TestWritesWaitOutAShortLackOfCredit(t *testing.T) {
	c := newCreditTrio(t)
	for _, f := range c.followers {
		f.lag, f.probesLag = 100*time.Millisecond, true
	}
	c.put(200, 16<<10)
	c.wait(time.Second)
	if c.codes[wire.OK] != 200 {
		t.Errorf("the writes ended as %v", c.codes)
	}
}
