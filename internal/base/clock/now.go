package clock

import (
	"hash/fnv"
	"sync"
	"sync/atomic"
	"time"
)

// Now reads this machine's clock, which no time daemon steps or slews. Its readings can be compared
// between processes of one Machine, to within Precision. Protocol code is handed the time instead.
func Now() Time {
	if s := substitute.Load(); s != nil && s.Read != nil {
		return s.Read(system)
	}
	return system()
}

// Precision is by how much two processes of one Machine may disagree about the time.
const Precision = time.Millisecond

// A Machine names one boot of one kernel, and so one clock. Zero means that it is not known.
type Machine uint64

// ThisMachine returns the Machine whose clock Now reads.
func ThisMachine() Machine {
	if s := substitute.Load(); s != nil {
		return s.Machine
	}
	return systemMachine()
}

var systemMachine = sync.OnceValue(func() Machine {
	id, err := bootID()
	if err != nil || id == "" {
		return 0
	}
	return MachineNamed(id)
})

// MachineNamed returns the Machine of a kernel's boot ID.
func MachineNamed(bootID string) Machine {
	h := fnv.New64a()
	h.Write([]byte(bootID))
	return Machine(max(h.Sum64(), 1))
}

// A Substitute lets a process pass for one on another machine, so that one machine can show what several would do.
type Substitute struct {
	Machine Machine

	// Read takes the place of Now, and must never go back. If it is nil, the clock is the system's.
	Read func(system func() Time) Time
}

var substitute atomic.Pointer[Substitute]

// Use has the whole process use s in place of the system's clock. Nil stands for that.
func Use(s *Substitute) { substitute.Store(s) }
