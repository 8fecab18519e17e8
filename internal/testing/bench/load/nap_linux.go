package load

import (
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how long the kernel lets a sleep run over. A thread may ask for
// less, but a goroutine tied to its thread waits for the kernel's scheduler at
// every contended lock, and on a busy machine falls seconds behind.
const timerSlack = 50 * time.Microsecond

// nap sleeps for about d, and at least timerSlack. What falls due meanwhile leaves
// together, and its wait counts as latency. Go's own sleep would round up to 1 ms.
func nap(d time.Duration) {
	length := unix.NsecToTimespec(max(d-timerSlack, time.Microsecond).Nanoseconds())
	_ = unix.Nanosleep(&length, nil) // If a signal ends it early, the caller naps again.
}
