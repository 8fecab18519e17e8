package clock

import (
	"hash/fnv"
	"sync"
)

// Now reads this machine's clock, which no time daemon steps or slews. Its readings can be compared
// between processes of one Machine, to within a millisecond. Protocol code is handed the time instead.
func Now() Time { return system() }

// A Machine names one boot of one kernel, and so one clock. Zero means that it is not known.
type Machine uint64

// ThisMachine returns the Machine whose clock Now reads.
func ThisMachine() Machine { return systemMachine() }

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
