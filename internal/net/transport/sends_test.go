package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/drover-kv/drover/internal/base/clock/bubble"
	"github.com/drover-kv/drover/internal/base/wire"
)

const testBeat = 2 * time.Millisecond

// A rideScene is a node that answers reads of "now" at once, and leaves all others to the test.
type rideScene struct {
	*testing.T
	sends Sends
	conn  *Conn
	calls chan *Call
}

func newRideScene(t *testing.T) *rideScene {
	s := &rideScene{T: t, calls: make(chan *Call, 1)}
	server, addr := listen(t, nil)
	server.Activate(Services{Self: self, Sends: &s.sends, Clients: serveFunc(func(who Principal, c *Call) {
		if string(c.Request.Key) == "now" {
			echo(who, c)
		} else {
			s.calls <- c
		}
	})})
	s.conn = connect(t, addr, nil)
	return s
}

// open returns a call on a connection that has just had a send.
func (s *rideScene) open() (waiter, *Call) {
	w := ask(s, s.conn, "later")
	call := <-s.calls
	roundTrip(s.T, s.conn, "now")
	return w, call
}

func (s *rideScene) want(w waiter, answered bool, when string) {
	s.Helper()
	time.Sleep(testBeat / 8) // For the bubble's network.
	synctest.Wait()
	if got := len(w) > 0; got != answered {
		s.Fatalf("%s, answered is %v", when, got)
	}
}

func TestAnswersRideWhileThereIsABeat(t *testing.T) {
	for name, reply := range map[string]func(*Call, *Sends){
		"from a loop":   func(c *Call, s *Sends) { c.ReplyAmong(s, wire.Response{}) },
		"from a worker": func(c *Call, _ *Sends) { c.ReplySoon(wire.Response{}) },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := newRideScene(t)
				s.sends.Offer(testBeat)
				waiting := func() waiter {
					w, call := s.open()
					reply(call, &s.sends)
					time.Sleep(testBeat)
					s.sends.Offer(testBeat)
					s.want(w, false, "a beat after a send")
					return w
				}

				w := waiting()
				roundTrip(t, s.conn, "now")
				s.want(w, true, "after the next read")

				w = waiting()
				time.Sleep(testBeat)
				s.sends.Offer(testBeat)
				s.want(w, true, "two beats after a send")

				w = waiting()
				s.sends.Offer(0)
				s.want(w, true, "once the beat has ended")

				w, call := s.open()
				time.Sleep(restBeats * testBeat)
				s.sends.Offer(testBeat)
				reply(call, &s.sends)
				s.sends.Offer(testBeat)
				s.want(w, true, "on a quiet connection")
			})
		})
	}
}

func TestAWorkersAnswerNeedsNoLoopWithoutABeat(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newRideScene(t)
		s.sends.Offer(testBeat)
		s.sends.Offer(0)
		w, call := s.open()
		call.ReplySoon(wire.Response{})
		time.Sleep(maxLinger)
		s.want(w, true, "after its linger")
	})
}
