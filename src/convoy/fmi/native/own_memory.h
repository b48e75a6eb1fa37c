/* Gives a unit that may share its process a stack and a heap of its own. See own_memory.c. */
#ifndef CONVOY_OWN_MEMORY_H
#define CONVOY_OWN_MEMORY_H

#include <stdbool.h>
#include <stddef.h>

#include "heap.h"

/* Both are NULL for a unit that has its process to itself, and so uses that one's. */
typedef struct {
    Heap *heap;
    char *stack_top, *stack_mapping;
    size_t stack_bytes;
} OwnMemory;

extern int copys_shift; /* see shift_runner in runner/stack.c, and shift_addresses in module.c */
enum { SMALL_PAGE_BYTES = 4096, HUGE_PAGE_BYTES = 2 << 20 };

size_t shifted_bytes(void); /* how far this copy's memory lies below the edge of a huge page: whole pages, and 0 with no shift */
char *map_shifted(size_t bytes, int protection); /* as an anonymous mmap, but it begins that far below such an edge */

bool own_memory_new(OwnMemory *, int unit_index, bool with_heap); /* false sets errno */
void own_memory_wipe_stack(const OwnMemory *); /* legal while no call is under way on it */
void own_memory_free(OwnMemory *);

/* With all other registers cleared. It uses the two words below `top`. */
bool call_on_stack(void *argument, bool (*function)(void *), char *top);

/* These serve the running unit from its heap, and any other caller from the process's. */
void *own_calloc(size_t count, size_t size);
void own_free(void *block);
void *own_allocator(const char *name); /* what stands in for this function of libc's, or NULL */

#endif
