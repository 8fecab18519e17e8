package localcluster

import "golang.org/x/sys/unix"

// MachineMemory returns the machine's bytes of memory, or zero if unknown.
func MachineMemory() int64 {
	bytes, _ := unix.SysctlUint64("hw.memsize")
	return int64(bytes)
}
