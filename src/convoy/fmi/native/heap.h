/* A heap for one unit. See heap.c. Neither a heap nor its blocks may be used by two threads at once. */
#ifndef CONVOY_HEAP_H
#define CONVOY_HEAP_H

#include <stdbool.h>
#include <stddef.h>

typedef struct Heap Heap;

Heap *heap_new(int plot, size_t skipped_bytes); /* before its first block; a multiple of 64. NULL if there is no memory */
void *heap_take(Heap *, size_t size, size_t alignment, bool is_zeroed); /* the alignment is a power of 2. NULL sets errno */

Heap *heap_of(const void *block); /* NULL if it is another allocator's */
void *heap_resize(Heap *, void *block, size_t size);
void heap_give_back(Heap *, void *block);

#endif
