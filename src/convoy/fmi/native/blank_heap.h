/* Gives models zeros in every new block of the heap. */
#ifndef CONVOY_BLANK_HEAP_H
#define CONVOY_BLANK_HEAP_H

#include "object.h"

void blank_heap_begin(void);
void blank_heap_bind(const Object *object); /* wherever it is bound to one of libc's allocators */

#endif
