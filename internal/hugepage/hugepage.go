// Package hugepage asks the kernel to back Go's heap with huge pages.
//
// A node hops among thousands of replicas, and in a virtual machine a miss in the
// TLB costs more than the miss in the cache that follows it.
package hugepage

import "runtime/debug"

// Prefer covers the next bytes by which the heap grows. It takes no memory.
//
// Go has no setting for this. But the advice stays with the addresses, and the heap
// reuses those of a block that was allocated, never touched and freed.
func Prefer(bytes int64) {
	Advise(make([]byte, bytes))
	debug.FreeOSMemory()
}
