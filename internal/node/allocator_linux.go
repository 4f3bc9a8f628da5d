package node

/*
#include <malloc.h>

static void configure_allocator(void) {
#ifdef __GLIBC__
	mallopt(M_MMAP_THRESHOLD, 1 << 20);
	mallopt(M_ARENA_MAX, 1);
#endif
}
*/
import "C"

// Pebble allocates its memtables and its cache with malloc, from any thread. By default glibc keeps what is freed in
// one arena per thread. One arena, and a mapping of its own for each memtable, save about 50 MB during a flood.
// See journal/state-layout.md.
func init() { C.configure_allocator() }
