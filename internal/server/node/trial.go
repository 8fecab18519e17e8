package node

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

var trialSettings = strings.Split(os.Getenv("DROVER_TRIAL"), ",")

// A trial changes its setting every 4 s. A setting's letters are: r, reap between steps; a, and answer in the same round; s, no spare loops; b, no beat.
type trial struct {
	reaps, again, noSpares, noBeat atomic.Bool

	second int64
	cpu    time.Duration
	rounds int
	worked time.Duration
	sleeps int64
}

var onTrial trial

func (t *trial) after(took time.Duration) {
	t.rounds++
	t.worked += took
	now, n := time.Now().Unix(), int64(len(trialSettings))
	if now == t.second {
		return
	}
	var ru syscall.Rusage
	_ = syscall.Getrusage(0, &ru)
	cpu := time.Duration(ru.Utime.Nano() + ru.Stime.Nano())
	fmt.Fprintf(os.Stderr, "TRIAL %d %s %d %d %d 0 %d\n", t.second, trialSettings[t.second/4%n], (cpu - t.cpu).Microseconds(), t.rounds, t.worked.Microseconds(), ru.Nvcsw-t.sleeps)
	t.second, t.cpu, t.rounds, t.worked, t.sleeps = now, cpu, 0, 0, ru.Nvcsw
	s := trialSettings[now/4%n]
	t.reaps.Store(strings.Contains(s, "r"))
	t.again.Store(strings.Contains(s, "a"))
	t.noSpares.Store(strings.Contains(s, "s"))
	t.noBeat.Store(strings.Contains(s, "b"))
}
