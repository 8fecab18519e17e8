package sim

import (
	"runtime"
	"slices"
	"strings"
)

// mayReadOnTheLoop lists the functions that still wait for a read of the log. Each follows a fault.
// See journal/decisions/no-reads-on-the-loop.md.
var mayReadOnTheLoop = []string{
	"store.(*histories).finish", "store.(*Store).keepTail", "store.(*Store).readTail", "store.(*Store).mendLostEntry",
	"replica/fork.CheckSnapshot",
}

// checkLogRead is called at each read of the log's files. The store may make one only within a job.
func (p *process) checkLogRead() {
	if p.inJob {
		return
	}
	var callers [16]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(3, callers[:])])
	for more := true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		_, name, inStore := strings.Cut(frame.Function, "/internal/kv/")
		if name == "replica/fork.openings" {
			continue // Its caller counts.
		}
		if inStore && !slices.Contains(mayReadOnTheLoop, name) {
			p.c.violated(Invariant, "the loop of %v waits for the disk in %s", p.id, name)
		}
		if inStore || strings.Contains(frame.Function, "/testing/sim.") {
			return
		}
	}
}

// asJob runs work that a real node would give to another goroutine.
func (p *process) asJob(work func() error) error {
	p.inJob = true
	defer func() { p.inJob = false }()
	return work()
}
