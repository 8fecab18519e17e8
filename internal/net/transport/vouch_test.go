package transport

import (
	"testing"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
	"github.com/drover-kv/drover/internal/base/wire"
)

// awaitVoucher asks until n's timekeeper is prompt and has answered in time. It returns a time before the last question.
func awaitVoucher(n *testNode) (v clock.Voucher, asked clock.Time) {
	for answer := make(chan clock.Voucher, 1); v == (clock.Voucher{}); time.Sleep(time.Millisecond) {
		asked = clock.Now()
		if n.Vouch(func(v clock.Voucher) { answer <- v }) {
			v = <-answer
		}
	}
	return v, asked
}

func startVouchingPair(t *testing.T, handler Handler) *testNode {
	one, two := startSteadyPair(t, nil)
	one.timekeeper.machine = clock.ThisMachine() + 1
	if clock.ThisMachine() == 0 {
		t.Skip("this machine has no name")
	}
	one.serveStreams(handler)
	two.serveStreams(handler)
	dialPeer(t, one) // Only a peer that is connected is asked.
	return one
}

func TestAPeersVoucherIsLaterThanTheQuestion(t *testing.T) {
	one := startVouchingPair(t, echo)
	for range 50 {
		if v, asked := awaitVoucher(one); v.By < asked {
			t.Fatalf("%+v answers a question of %d", v, asked)
		}
	}
}

func TestNoReadWaitsForASilentTimekeeper(t *testing.T) {
	stuck := make(chan struct{})
	one := startVouchingPair(t, serveFunc(func(_ Principal, c *Call) {
		stuck <- struct{}{}
		<-t.Context().Done()
		c.Answer(wire.Response{})
	}))
	awaitVoucher(one)
	silent := dialPeer(t, one)
	if err := silent.Send(&wire.Request{Op: wire.Get, Range: 2, Key: []byte("k")}, clock.Never, make(waiter, 2)); err != nil {
		t.Fatal(err)
	}
	<-stuck
	k := &one.timekeeper
	k.mu.Lock()
	k.conn, k.promptUntil, k.keptUntil = silent, clock.Never, clock.Never
	k.mu.Unlock()

	answer := make(chan clock.Voucher, 1)
	if one.Vouch(func(v clock.Voucher) { answer <- v }) && <-answer != (clock.Voucher{}) {
		t.Fatal("a silent peer has vouched")
	}
	if one.Vouch(func(clock.Voucher) {}) {
		t.Fatal("a second read waits for it too")
	}
	k.mu.Lock()
	k.keptUntil = 0
	k.mu.Unlock()
	awaitVoucher(one)
}
