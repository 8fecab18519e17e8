package cores

import "runtime"

// Usable returns how many cores the process may run on. macOS confines no process.
func Usable() int { return runtime.NumCPU() }

// Share is needed only on Linux.
func Share() {}
