package faultinject

import (
	"fmt"
	"sync"
	"time"

	"github.com/drover-kv/drover/internal/base/clock"
)

// OwnMachineFlag names the flag of `drover-lab node` that has it pass for a machine of its own. A node with a Proxy always does.
// Nodes that know that they share a clock need no peer's word on it, so they would not do what real ones must.
const OwnMachineFlag = "own-machine"

// machineOf names the machine of the node whose directory is dir. A restart of the node's process does not change it.
func machineOf(dir string, reboots int) clock.Machine {
	return clock.MachineNamed(fmt.Sprint(clock.ThisMachine(), dir, reboots))
}

// A slowClock loses a share of the time that passes. It never makes up for that while its process runs.
type slowClock struct {
	mu    sync.Mutex
	share float64       // That it loses at present.
	since clock.Time    // The system's time at the last reading.
	lost  time.Duration // Until then.
}

func (c *slowClock) read(system func() clock.Time) clock.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := system()
	c.since, c.lost = now, c.lost+time.Duration(c.share*float64(now.Sub(c.since)))
	return now.Add(-c.lost)
}

// lose changes the share from now on. A clock that the process does not use yet stays sound.
func (c *slowClock) lose(share float64) {
	clock.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.since != 0 {
		c.share = share
	}
}
