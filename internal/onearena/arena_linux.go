package onearena

/*
#include <malloc.h>
#include <stdio.h>
#include <stdlib.h>

#ifdef __GLIBC__
// A constructor, because the Go runtime starts threads before any init function runs.
__attribute__((constructor)) static void share_one_arena(void) {
	if (getenv("MALLOC_ARENA_MAX") == NULL) mallopt(M_ARENA_MAX, 1);
}
#endif

static char *malloc_report(void) {
	char *text = NULL;
#ifdef __GLIBC__
	size_t size;
	FILE *out = open_memstream(&text, &size);
	if (out == NULL) return NULL;
	malloc_info(0, out);
	fclose(out);
#endif
	return text;
}
*/
import "C"

import (
	"strings"
	"unsafe"
)

// arenas counts malloc's arenas. It returns 0 with another C library.
func arenas() int {
	report := C.malloc_report()
	defer C.free(unsafe.Pointer(report))
	return strings.Count(C.GoString(report), "<heap nr=")
}
