// Package hugepage backs memory with huge pages, shortly before it is used.
//
// A node's accesses land all over its caches and its heap, so with small pages most of them also
// miss the TLB. But the first touch of a huge page can take milliseconds, and far longer if the kernel
// has to compact its memory. So memory may take huge pages only within Populate, which callers
// must run on a goroutine that holds no lock and that no request waits for.
//
// All of this is only advice. Where the system does not take it, small pages come at their first touch.
// See journal/decisions/huge-pages.md.
package hugepage

// Bytes is the size of a huge page.
const Bytes = 2 << 20

// Populate has the kernel back part with pages, without changing what it holds. Other goroutines may
// use part meanwhile.
func Populate(part []byte) {
	if len(part) > 0 {
		populate(addressOf(part), uintptr(len(part)))
	}
}
