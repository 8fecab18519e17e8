package cores

import (
	"fmt"
	"os"
	"time"
)

// Times is how long the process's threads have run, and have waited for a core, in all.
type Times struct{ Ran, Waited time.Duration }

// ReadTimes returns zeros if the system does not say. Only Linux does.
func ReadTimes() (sum Times) {
	const dir = "/proc/self/task/"
	threads, _ := os.ReadDir(dir)
	for _, thread := range threads {
		var t Times
		stat, _ := os.ReadFile(dir + thread.Name() + "/schedstat") // The thread may have ended.
		if _, err := fmt.Sscan(string(stat), &t.Ran, &t.Waited); err == nil {
			sum.Ran, sum.Waited = sum.Ran+t.Ran, sum.Waited+t.Waited
		}
	}
	return sum
}

// CrowdInterval is how often a Crowd must be stepped.
const CrowdInterval = time.Second

// A Crowd says how much a process is held up by the queue for its cores. Timers do not show that:
// a thread that has slept gets a core soon, and waits only once it has some work to do.
type Crowd struct {
	last, recent Times
	easySteps    int // How many in a row have had no unusual wait.
}

// Gone reports whether work has not been held up in the last two steps. What Step returns takes longer to fall.
func (c *Crowd) Gone() bool { return c.easySteps >= 2 }

// Step takes a new reading. It returns how long the work of a few calls would now wait, beyond what any busy machine explains.
func (c *Crowd) Step(now Times) time.Duration {
	const (
		work      = 30 * time.Millisecond
		usualWait = 16                           // As a multiple of the time run.
		memory    = 4                            // In steps.
		leastRun  = memory * CrowdInterval / 100 // The waits of an idle process say little.
	)
	ran, waited := max(now.Ran-c.last.Ran, 0), max(now.Waited-c.last.Waited, 0)
	c.recent.Ran += ran - c.recent.Ran/memory
	c.recent.Waited += waited - c.recent.Waited/memory
	c.easySteps++
	if waited > usualWait*max(ran, leastRun/memory) {
		c.easySteps = 0
	}
	c.last = now
	return work * max(c.recent.Waited/max(c.recent.Ran, leastRun)-usualWait, 0)
}
