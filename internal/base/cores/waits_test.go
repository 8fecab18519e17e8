package cores

import (
	"testing"
	"time"
)

func TestOnlyALongQueueForCoresIsACrowd(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		each    Times // In one step.
		crowded bool
	}{
		"the system does not say":         {Times{}, false},
		"busy, on shared cores":           {Times{1000 * ms, 4000 * ms}, false},
		"idle, on a busy machine":         {Times{ms, 100 * ms}, false},
		"one of a hundred on three cores": {Times{30 * ms, 4000 * ms}, true},
	} {
		var crowd Crowd
		var now Times
		run := func(each Times) (wait time.Duration) {
			for range 15 {
				now = Times{now.Ran + each.Ran, now.Waited + each.Waited}
				wait = crowd.Step(now)
			}
			return wait
		}
		if wait := run(c.each); (wait > 0) != c.crowded {
			t.Errorf("%s: work waits for %v", name, wait)
		}
		for step := range 3 {
			if crowd.Gone() != (!c.crowded || step == 2) {
				t.Errorf("%s: after %d idle steps, Gone is %v", name, step, crowd.Gone())
			}
			crowd.Step(now)
		}
		if wait := run(Times{Ran: ms}); wait != 0 {
			t.Errorf("%s: once the machine is idle, work waits for %v", name, wait)
		}
	}
}
