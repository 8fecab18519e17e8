package localcluster

import "golang.org/x/sys/unix"

// MachineMemory returns the machine's bytes of memory, or zero if unknown.
func MachineMemory() int64 {
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil {
		return 0
	}
	return int64(info.Totalram) * int64(info.Unit)
}
