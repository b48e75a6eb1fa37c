/* The mappings of all units' heaps. See segments.c. */
#ifndef CONVOY_SEGMENTS_H
#define CONVOY_SEGMENTS_H

#include <stdbool.h>
#include <stddef.h>

#include "heap.h"

typedef struct {
    char *_Atomic start, *_Atomic end;
    char *untouched; /* from here on it has only zeros */
    Heap *heap;
    _Atomic unsigned changes; /* odd while its bounds change */
    _Atomic bool is_taken;
} Segment;

Segment *segment_of(const void *address); /* or NULL. Any thread may ask, at any time */

/* Sizes are whole pages. */
Segment *segment_new(int plot, size_t bytes, bool is_first); /* NULL if there is no memory */
bool segment_grow(Segment *, int plot, size_t bytes);        /* it may move, with no page copied */
void segment_shrink(Segment *, size_t bytes);                /* to 0 bytes ends it */

void segments_keep_pages(void); /* from now on, as a scout that rewinds cannot give any to the kernel */
void segment_release(char *start, char *end); /* all between them becomes zeros, unless pages are kept */

#endif
