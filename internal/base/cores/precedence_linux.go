package cores

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// nicer is how far a thread with precedence is below the others in niceness. That gives it nine times their weight.
const nicer = 10

// A Precedence lets one goroutine have a core before the process's other threads, and before other programs'.
// Only that goroutine may use it. The zero value is ready, and has none.
//
// It takes root, CAP_SYS_NICE or an RLIMIT_NICE of 30. Without any, the first try is also the last.
type Precedence struct {
	held, refused bool
	usual         int // The thread's niceness.
}

// Set takes precedence or gives it up, and reports whether the goroutine now has it. It must be given up before the goroutine ends.
func (p *Precedence) Set(wanted bool) (held bool) {
	switch {
	case wanted == p.held || p.refused:
	case wanted:
		runtime.LockOSThread() // The runtime then also starts no thread from this one, which would inherit it.
		p.usual = niceness()
		p.held = unix.Setpriority(unix.PRIO_PROCESS, 0, p.usual-nicer) == nil
		p.refused = !p.held
		if p.refused {
			runtime.UnlockOSThread()
		}
	default:
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, p.usual) // A thread may always become nicer.
		p.held = false
		runtime.UnlockOSThread()
	}
	return p.held
}

// niceness returns that of the calling thread.
func niceness() int {
	shifted, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil {
		return 0
	}
	return 20 - shifted // The system call's result is never negative.
}
