/* Loads a model's libraries so that they use their own functions and variables. */
#ifndef CONVOY_LOADER_H
#define CONVOY_LOADER_H

#include "object.h"

void loader_prepare(void); /* the first load does it, unless it has been done */
void *loader_load(const char *library); /* dlerror says why it failed */
void loader_bind_allocators(const Object *); /* to own_memory.c's, if it is the library of a running unit that has a heap */

#endif
