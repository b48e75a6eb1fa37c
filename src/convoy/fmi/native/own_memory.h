/* Gives a unit that may share its process a stack and a heap of its own. See own_memory.c. */
#ifndef CONVOY_OWN_MEMORY_H
#define CONVOY_OWN_MEMORY_H

#include <stdbool.h>
#include <stddef.h>

#include "heap.h"
#include "plots.h"

/* All is NULL for a unit that has its process to itself, and so uses that one's. */
typedef struct {
    Heap *heap;
    char *stack_top, *stack_bottom;
    size_t stack_bytes, guard_bytes;
    struct Variable *variables; /* those of the environment that it has asked for */
    int plot;
} OwnMemory;

bool own_memory_new(OwnMemory *, int index_in_group, bool with_heap); /* false sets errno */
void own_memory_wipe_stack(const OwnMemory *); /* legal while no call is under way on it */
void own_memory_allow_code_on_stack(const OwnMemory *);
void own_memory_free(OwnMemory *);

/* With all other registers cleared. It uses the two words below `top`. */
bool call_on_stack(void *argument, bool (*function)(void *), char *top);

/* These serve the running unit from its heap, and any other caller from the process's. */
void *own_calloc(size_t count, size_t size);
void own_free(void *block);
void *own_allocator(const char *name); /* what stands in for this function of libc's, or NULL */
char *own_getenv(const char *name);

/* For what the loop keeps. In a runner that lies apart from libc's heap, as it depends on a unit's wires. `own_free` frees it. */
bool loop_heap_new(void);
void *loop_calloc(size_t count, size_t size);
void *loop_realloc(void *block, size_t size);

void fill_libcs_gaps(void);

#endif
