package poll

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The calls are raw ones, for the reasons that package rawio and longWait give.

type set struct {
	epoll  int
	events [256]unix.EpollEvent // With more ready than this, epoll takes them in rotation.

	// outer is a second epoll, which the runtime watches. It holds only the first, and
	// listens to that only during appendReadyParked. So input wakes no thread at other times.
	outer    *os.File
	outerFD  int
	outerRaw syscall.RawConn
	deadline time.Time // Of outer.
}

func (s *set) open() (err error) {
	s.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("epoll_create1", err)
	}
	s.outerFD, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		s.Close()
		return os.NewSyscallError("epoll_create1", err)
	}
	err = errors.Join(unix.SetNonblock(s.outerFD, true), unix.EpollCtl(s.outerFD, unix.EPOLL_CTL_ADD, s.epoll, new(unix.EpollEvent)))
	s.outer = os.NewFile(uintptr(s.outerFD), "epoll")
	s.outerRaw, _ = s.outer.SyscallConn() // It fails only for a nil file.
	// Setting a deadline fails unless the runtime watches the file.
	if err = errors.Join(err, s.outer.SetReadDeadline(time.Time{})); err != nil {
		s.Close()
	}
	return err
}

// Add starts to watch fd.
func (s *set) Add(fd int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, fd, &event))
}

// Remove stops watching fd, which must still be open.
func (s *set) Remove(fd int) { _ = unix.EpollCtl(s.epoll, unix.EPOLL_CTL_DEL, fd, nil) }

// Close releases the Poller, and leaves its descriptors open.
func (s *set) Close() {
	_ = s.outer.Close()
	_ = unix.Close(s.epoll)
}

// Peek appends the descriptors that Wait would return at once.
func (s *set) Peek(ready []int) []int {
	var events [len(s.events)]unix.EpollEvent
	return s.poll(&events, ready, 0)
}

func (s *set) appendReady(ready []int, timeoutMillis int) []int {
	return s.poll(&s.events, ready, timeoutMillis)
}

func (s *set) poll(events *[256]unix.EpollEvent, ready []int, timeoutMillis int) []int {
	n := 0
	r, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.epoll), uintptr(unsafe.Pointer(events)), uintptr(len(events)), uintptr(timeoutMillis), 0, 0)
	if errno == 0 { // Only a signal makes it fail, such as that by which the runtime stops the world.
		n = int(r)
	}
	for i := range n {
		ready = append(ready, int(events[i].Fd))
	}
	return ready
}

// appendReadySoon is appendReady for a timeout of under a millisecond, which epoll cannot keep.
func (s *set) appendReadySoon(ready []int, timeout time.Duration) []int {
	awaitInput(s.epoll, timeout)
	return s.appendReady(ready, 0)
}

// appendReadyParked is appendReady, but leaves the thread free while it waits.
func (s *set) appendReadyParked(ready []int, timeoutMillis int) []int {
	s.listenFor(unix.EPOLLIN)
	defer s.listenFor(0)
	had := len(ready)
	// Moving the deadline wakes a second thread. Most waits of an idle loop end at the same time, its next heartbeat.
	timeout := time.Duration(timeoutMillis) * time.Millisecond
	if left := time.Until(s.deadline); left <= 0 || (left-timeout).Abs() > time.Millisecond {
		s.deadline = time.Now().Add(timeout)
		_ = s.outer.SetReadDeadline(s.deadline)
	}
	_ = s.outerRaw.Read(func(uintptr) bool { // Only the deadline makes it fail.
		ready = s.appendReady(ready, 0)
		return len(ready) > had
	})
	return ready
}

// listenFor sets which events of the first epoll the outer one reports.
func (s *set) listenFor(events uint32) {
	event := unix.EpollEvent{Events: events}
	_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(s.outerFD), unix.EPOLL_CTL_MOD, uintptr(s.epoll), uintptr(unsafe.Pointer(&event)), 0, 0)
}

func openSignal() (Signal, error) {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	return Signal{fd, fd}, os.NewSyscallError("eventfd", err)
}

func raise(fd int) {
	count := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(fd), uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
}

func lower(fd int) {
	var count uint64
	_, _, _ = unix.RawSyscall(unix.SYS_READ, uintptr(fd), uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
}

func awaitInput(fd int, d time.Duration) {
	watched, timeout := unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}, unix.NsecToTimespec(d.Nanoseconds())
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&watched)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
}
