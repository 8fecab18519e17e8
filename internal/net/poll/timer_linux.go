package poll

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Timer sleeps for less than a millisecond, which Go's own timers cannot do on Linux. The
// runtime waits for it as it does for a socket, so the sleeper holds no thread. The zero
// Timer is ready for use, by one goroutine at a time.
type Timer struct {
	file syscall.RawConn
}

// Sleep returns after about d. If the kernel has no timer to give, it takes at least a millisecond.
func (t *Timer) Sleep(d time.Duration) {
	if t.file == nil && t.open() != nil || t.wait(d) != nil {
		time.Sleep(d)
	}
}

func (t *Timer) open() error {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return err
	}
	t.file, err = os.NewFile(uintptr(fd), "timer").SyscallConn()
	return err
}

// wait never reads the timer, since setting it again clears it.
func (t *Timer) wait(d time.Duration) error {
	set := false
	return t.file.Read(func(fd uintptr) (done bool) {
		if set {
			return true
		}
		set = true
		spec := unix.ItimerSpec{Value: unix.NsecToTimespec(max(d.Nanoseconds(), 1))}
		_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
		return errno != 0
	})
}
