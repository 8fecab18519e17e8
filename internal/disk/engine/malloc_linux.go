//go:build cgo

package engine

// With cgo, Pebble takes the blocks of its cache from C's allocator. glibc gives threads
// arenas of their own, and what is freed in one arena is of no use to the others. Goroutines
// change threads, so each arena grew towards the size of the whole cache. The limit has to
// be set before Go starts its threads.

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
__attribute__((constructor)) static void use_one_arena(void) { mallopt(M_ARENA_MAX, 1); }
#endif
*/
import "C"
