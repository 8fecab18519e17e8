package transport

import (
	"testing"
	"time"
)

func TestPacerWaitsOnlyWhereThatCostsLittle(t *testing.T) {
	var p pacer
	want := func(due bool, open int, when string) {
		t.Helper()
		if p.due(open) != due {
			t.Fatalf("due is %v %s", !due, when)
		}
	}
	want(false, 0, "with nothing queued")
	p.add(false, 100)
	want(true, 1, "on a quiet connection")
	p.sent()
	p.add(true, 100)
	want(true, 2, "after a write, whose answer is slow")
	p.sent()
	p.add(false, 100)
	want(false, 3, "after a Get")
	p.heard()
	want(true, 2, "once that is answered")
	want(false, 2*openPerQueued, "with a small share of what is open")
	p.add(true, 200)
	want(true, 2*openPerQueued, "with enough of it")
	p.sent()
	p.add(false, smallWriteBytes+1)
	want(true, 1000, "with much to send")
}

func TestAnAnswerThatNeverComesHoldsNoRequestBack(t *testing.T) {
	arrived := make(chan struct{}, 1)
	_, c := serve(t, serveFunc(func(Principal, *Call) { arrived <- struct{}{} }))
	c.mu.Lock()
	c.watching = true // So that no ping takes the request along.
	c.mu.Unlock()
	for n := range 3 {
		ask(t, c, "k")
		select {
		case <-arrived:
		case <-time.After(10 * time.Second):
			t.Fatalf("request %d was never sent", n)
		}
	}
}
