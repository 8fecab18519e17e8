package transport

import "testing"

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
