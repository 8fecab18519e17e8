// Package cores says how many cores this process may run on. Unlike runtime.NumCPU, the answer
// follows a change that is made while the process runs, by taskset or by a container's new limit.
// It also lets long work share its core promptly.
package cores

import "math/rand/v2"

// ShareOneIn calls Share once in so many calls, on average. They should take about 100 µs together.
func ShareOneIn(calls uint32) {
	if rand.Uint32()%calls == 0 {
		Share()
	}
}
