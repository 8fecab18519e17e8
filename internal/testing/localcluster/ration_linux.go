package localcluster

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Ration gives each node the part of a core that share names, until the result is called. A node that has used
// its part is stopped for some milliseconds, as a host would stop a VM. Unlike Starve, it lets an idle node answer at once.
func (c *Cluster) Ration(share func(n *Node, since time.Duration) float64) (end func(), _ error) {
	const step, mostSaved, resumeAt = 1500 * time.Microsecond, 8 * time.Millisecond, 3 * time.Millisecond
	type account struct {
		saved, used time.Duration
		stopped     bool
	}
	ctx, cancel := context.WithCancel(context.Background())
	done, accounts := make(chan struct{}), map[*Node]account{}
	go func() {
		defer close(done)
		runtime.LockOSThread()                                      // It ends with the goroutine, and so does its priority.
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -20) // Without the right to, stops are only less exact.
		for began, last := time.Now(), time.Now(); ctx.Err() == nil; sleepExactly(step) {
			passed := time.Since(last)
			last = last.Add(passed)
			for _, n := range c.Nodes() {
				a, used := accounts[n], cpuTime(n.PID())
				earned := time.Duration(share(n, last.Sub(began)) * float64(passed))
				if a.used > 0 && used > a.used {
					earned -= used - a.used
				}
				a.saved, a.used = min(a.saved+earned, mostSaved), used
				if a.stopped && a.saved >= resumeAt {
					a.stopped = false
					n.Resume()
				} else if !a.stopped && a.saved < 0 {
					a.stopped = true
					n.Pause()
				}
				accounts[n] = a
			}
		}
		for n := range accounts {
			n.Resume()
		}
	}()
	return func() { cancel(); <-done }, nil
}

// cpuTime returns for how long a process has run, or zero if there is none.
func cpuTime(pid int) time.Duration {
	var t unix.Timespec
	if pid == 0 || unix.ClockGettime(int32(^pid<<3|2), &t) != nil { // That is how Linux numbers a process's clock.
		return 0
	}
	return time.Duration(t.Nano())
}
