package quota

import (
	"net"
	"testing"
	"time"
)

func TestGuestsMakeWayForAQueueOfAnyLength(t *testing.T) {
	const backlog = 4096
	for _, guests := range []int{64, 320, 10_000} {
		if got := graceFor(guests, 10); got != guestTime {
			t.Errorf("with a short queue, %d guests have %v each", guests, got)
		}
		for queued := range backlog + 2 {
			if wait := graceFor(guests, queued) * time.Duration(queued) / time.Duration(guests); wait > queueTime || wait < 0 {
				t.Fatalf("with %d guests, the last of %d in the queue waits %v", guests, queued, wait)
			}
		}
	}
}

func TestTheKernelTellsTheLengthOfAQueue(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	for range 3 {
		conn, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
	}
	for until := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		queued, most := queueOf(l)
		if most == 0 {
			t.Skip("this kernel does not tell how long a listener's queue is")
		} else if queued == 3 {
			return
		} else if time.Now().After(until) {
			t.Fatalf("%d of %d are queued", queued, most)
		}
	}
}
