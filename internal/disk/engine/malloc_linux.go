//go:build cgo

package engine

// With cgo, Pebble takes the blocks of its cache from C's allocator. glibc gives threads
// arenas of their own, and what is freed in one arena is of no use to the others. Goroutines
// change threads, so each arena grew towards the size of the whole cache. The limit has to
// be set before Go starts its threads.
//
// Memtables come from there too, and nothing else so large does. Each insert follows a dozen pointers all over
// one, so they get huge pages. Only the committer touches them first, and no request waits for it. Pebble
// does not say where they are, but glibc lets a program stand in for calloc. See journal/decisions/write-path-cpu.md.

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
#include <stdint.h>
#include <sys/mman.h>
__attribute__((constructor)) static void use_one_arena(void) { mallopt(M_ARENA_MAX, 1); }

extern void *__libc_calloc(size_t, size_t);
void *calloc(size_t count, size_t each) {
	const uintptr_t huge = 2 << 20;
	char *start = __libc_calloc(count, each);
	if (start != NULL && count * each >= 16 * huge) { // Such a block has a mapping of its own, so the advice ends with it.
		uintptr_t skip = huge - (uintptr_t)start % huge;
		madvise(start + skip, count * each - skip, MADV_HUGEPAGE);
	}
	return start;
}
#endif
*/
import "C"
