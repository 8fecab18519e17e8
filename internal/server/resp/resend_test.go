package resp

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
	"github.com/drover-kv/drover/internal/routing/router"
	"github.com/drover-kv/drover/internal/testing/knownbug"
)

// rubyTimeout is that of redis-rb 5.
const rubyTimeout = time.Second

// A stalling frontend has its next request take a little longer than that, and then end with an error, or apply.
type stalling struct {
	*frontend
	next atomic.Pointer[error]
}

func openStalling(t *testing.T) *stalling {
	s := new(stalling)
	s.frontend = open(t, func(d *frontend) {
		d.fake.before = func(wire.Request, time.Duration) error {
			end := s.next.Swap(nil)
			if end == nil {
				return nil
			}
			time.Sleep(rubyTimeout * 11 / 10)
			return *end
		}
	})
	return s
}

// timeOut sends some lines, gives up, and sends them again on a new connection, which it returns.
func (s *stalling) timeOut(c *client, end error, lines string) *client {
	s.next.Store(&end)
	c.sendRaw(lines)
	time.Sleep(rubyTimeout)
	c.Close()
	c = s.dial()
	c.script("CLIENT SETNAME again => OK")
	c.sendRaw(lines)
	return c
}

func TestAWriteThatIsSentAgainAfterATimeoutDoesNotApplyTwice(t *testing.T) {
	for lines, replies := range map[string]string{
		"INCR n\n":                               "-UNKNOWN",
		"EVAL \"redis.call('INCR', 'n')\" 1 n\n": "-UNKNOWN",
		"MULTI\nINCR n\nexec\n":                  "OK QUEUED -UNKNOWN",
		"GET m\nINCR n\nPING\nSET a 1\nGET a\n":  "-UNKNOWN -UNKNOWN PONG -UNKNOWN -UNKNOWN",
	} {
		bubble.Test(t, func(t *testing.T) {
			s := openStalling(t)
			first := s.dial()
			first.script("GET m => nil") // So its reads are packed with its writes.
			c := s.timeOut(first, nil, lines)
			c.expect(strings.Fields(replies)...)
			c.script("GET n => '1'")
			c.script("INCR n => 2")
			time.Sleep(resendTime + moment)
			s.dial().script("INCR n => 3")
			if s.late.count.Load() != 0 {
				t.Error("the batch is still remembered")
			}
		})
	}
}

func TestAWriteWhoseFirstCopyWasRefusedIsServed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := openStalling(t)
		s.timeOut(s.dial(), router.ErrNotApplied, "INCR n\n").expect("1")
	})
}

func TestATransactionThatGoesOnAfterATimeoutKeepsItsWatch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := openStalling(t)
		c := s.dial()
		c.script("WATCH n => OK")
		c = s.timeOut(c, nil, "GET n\n")
		c.expect("nil")
		c.script("MULTI => OK\nSET n 1 => QUEUED\nexec => nil")

		c.script("WATCH n => OK")
		c = s.timeOut(c, router.ErrNotApplied, "MULTI\nSET n 2\nexec\n")
		c.expect("OK", "QUEUED", "nil")
		c.script("WATCH n => OK\nMULTI => OK\nSET n 3 => QUEUED\nexec => [OK]")
	})
}

func TestOnlyABatchThatWasGivenUpMakesAnotherSuspect(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := openStalling(t)
		patient, other := s.dial(), s.dial()
		other.script("GET n => nil")
		s.next.Store(new(error))
		patient.send("INCR n")
		time.Sleep(rubyTimeout)
		s.dial().script("INCR n => 1")
		patient.expect("2")
		patient.Close()
		s.dial().script("INCR n => 3")

		s.timeOut(s.dial(), nil, "INCR n\n").expect("-UNKNOWN")
		other.script("INCR n => 5")
		s.dial().script("INCR m => 1")
	})
}

func TestAWriteThatIsSentAgainOnAPooledConnectionDoesNotApplyTwice(t *testing.T) {
	for _, write := range []string{"INCR n", `EVAL "return redis.call('INCR', 'n')" 1 n`} {
		bubble.Test(t, func(t *testing.T) {
			s := openStalling(t)
			first, pooled := s.dial(), s.dial()
			pooled.script("GET n => nil")
			s.next.Store(new(error))
			first.send(write)
			time.Sleep(rubyTimeout)
			first.Close()
			pooled.script(write + " => -UNKNOWN")
			pooled.script("GET n => '1'")
			pooled.script(write + " => 2")
		})
	}
}

// Other callers of the pool make the same write, and some come before the resends.
func TestAPoolAppliesNoMoreWritesThanItsCallersHaveMade(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const resends, others = 3, 20
		s := openStalling(t)
		pooled := s.dial()
		pooled.script("GET n => nil")
		var firsts []*client
		for i := range resends {
			firsts = append(firsts, s.dial())
			s.next.Store(new(error))
			firsts[i].send("INCR n")
			time.Sleep(moment)
		}
		time.Sleep(rubyTimeout - resends*moment)
		for _, c := range firsts {
			c.Close()
		}
		unknown := 0
		for range resends + others {
			pooled.send("INCR n")
			if pooled.reply() == "-UNKNOWN" {
				unknown++
			}
		}
		pooled.script(fmt.Sprintf("GET n => '%d'", resends+others))
		if unknown != resends {
			t.Errorf("%d writes ended as unknown", unknown)
		}
	})
}

func TestABlockingPopThatIsSentAgainLosesNoJobInSilence(t *testing.T) {
	for _, pooled := range []bool{false, true} {
		for _, waits := range []bool{false, true} {
			bubble.Test(t, func(t *testing.T) {
				s := openStalling(t)
				first, second, producer := s.dial(), s.dial(), s.dial()
				if pooled {
					second.script("GET m => nil")
				}
				var runs atomic.Int64 // Of programs.
				stalled, before := int64(2), s.fake.before
				s.fake.before = func(req wire.Request, d time.Duration) error {
					if req.Op == wire.Evaluate && runs.Add(1) == stalled {
						s.next.Store(new(error))
					}
					return before(req, d)
				}
				if waits {
					stalled++
					first.send("BLPOP q 0")
					time.Sleep(3 * time.Second)
				}
				producer.script("RPUSH q a b => 2")
				if !waits {
					first.send("BLPOP q 0")
				}
				time.Sleep(rubyTimeout)
				first.Close()
				if pooled {
					second.script("BLPOP q 0 => -UNKNOWN")
				} else {
					second.script("BLPOP q 0 => -UNKNOWN\nINCR n => -UNKNOWN")
				}
				second.script("BLPOP q 0 => ['q' 'b']")
			})
		}
	}
}

func TestAWorkerThatLeavesAnEmptyQueueMakesNoOtherSuspect(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := openStalling(t)
		c := s.timeOut(s.dial(), nil, "BLPOP q 0\n")
		time.Sleep(rubyTimeout)
		time.Sleep(resendTime)
		if s.late.count.Load() != 0 {
			t.Error("a worker that only waits counts as late")
		}
		s.dial().script("RPUSH q a => 1")
		c.expect("['q' 'a']")
	})
}

func TestAPooledConnectionInheritsNoWatch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := openStalling(t)
		first, pooled := s.dial(), s.dial()
		pooled.script("GET n => nil")
		first.script("WATCH n => OK")
		s.timeOut(first, router.ErrNotApplied, "INCR n\n").expect("1")
		pooled.script("INCR n => 2")
		pooled.script("MULTI => OK\nINCR n => QUEUED\nexec => [3]")
	})
}

// The two nodes share their data, and a load balancer takes the second copy to the other.
func TestAWriteThatIsSentAgainToAnotherNodeDoesNotApplyTwice(t *testing.T) {
	if knownbug.Expect(t, "a-resend-after-a-timeout", "it has applied twice") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		s := openStalling(t)
		other := open(t, func(d *frontend) { d.Backend = s.fake })
		s.next.Store(new(error))
		c := s.dial()
		c.send("INCR n")
		time.Sleep(rubyTimeout)
		c.Close()
		c = other.dial()
		c.send("INCR n")
		c.reply()
		time.Sleep(rubyTimeout)
		c.send("GET n")
		if c.reply() != "'1'" {
			t.Error("it has applied twice")
		}
	})
}

// A closedSocket has a close that its reader has yet to meet.
type closedSocket struct{ watched }

func (closedSocket) PeerClosed() bool { return true }

// As the node wakes, the leader's answer and the client's close are both there, and the reply may leave before any timer has fired.
func TestABatchThatEndsAsItsNodeWakesIsRemembered(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		answer := make(chan struct{})
		d := open(t, func(d *frontend) {
			d.fake.before = func(wire.Request, time.Duration) error { <-answer; return nil }
		})
		first := d.dial()
		first.send("INCR n")
		time.Sleep(moment)
		d.pauses.mu.Lock()
		for p := range d.pauses.pipes {
			p.mu.Lock()
			p.sent.began, p.tcp = p.sent.began.Add(-rubyTimeout), closedSocket{p.tcp}
			p.mu.Unlock()
		}
		d.pauses.mu.Unlock()
		close(answer)
		time.Sleep(moment)
		first.Close()
		d.dial().script("INCR n => -UNKNOWN")
		d.dial().script("GET n => '1'")
	})
}
