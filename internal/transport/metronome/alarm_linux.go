package metronome

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An alarm sleeps for less than a millisecond, which Go's timers cannot here. It is
// a timer that the runtime waits for as it does for a socket.
type alarm struct {
	fd   int
	file *os.File // Nil if the kernel had no timer to give.
}

func newAlarm() *alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return &alarm{}
	}
	return &alarm{fd: fd, file: os.NewFile(uintptr(fd), "timer")}
}

func (a *alarm) sleep(d time.Duration) {
	if a.file == nil || a.wait(d) != nil {
		time.Sleep(d)
	}
}

// wait makes raw calls, for the reason that package rawio gives.
func (a *alarm) wait(d time.Duration) error {
	conn, err := a.file.SyscallConn()
	if err != nil {
		return err
	}
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(max(d.Nanoseconds(), 1))}
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(a.fd), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0); errno != 0 {
		return errno
	}
	return conn.Read(func(fd uintptr) bool {
		var expirations uint64
		_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&expirations)), unsafe.Sizeof(expirations))
		return errno != unix.EAGAIN
	})
}

func (a *alarm) close() {
	if a.file != nil {
		a.file.Close()
	}
}
