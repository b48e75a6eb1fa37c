/* Loads a model's libraries so that they use their own functions and variables. */
#ifndef CONVOY_LOADER_H
#define CONVOY_LOADER_H

#include "object.h"

void loader_prepare(void); /* the first load does it, unless it has been done */
void *loader_load(const char *library); /* dlerror says why it failed */
void loader_replace(const char *name, void *ours); /* a function of libc's, for all libraries, now and later */
void loader_give_own_memory(const Object *); /* if it is the library of a running unit that has any; see own_memory.c */

#endif
