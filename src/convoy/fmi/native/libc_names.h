/* The few names that stay libc's although a model defines them. */
#ifndef CONVOY_LIBC_NAMES_H
#define CONVOY_LIBC_NAMES_H

#include "object.h"

void libc_names_begin(void);
bool libc_name_is_standard(const char *name); /* any definition of it is meant to do what libc's does */
/* It gives a name that it rebound, or NULL. If `too_late` is given, it refuses with that instead. */
const char *libc_names_put_last(const Object *object, const char *too_late);
void libc_names_judge(void); /* the libraries that are new since the last call. It ends the process if a name may be either's */
void libc_names_restore(const Object *object); /* it ends the process if a variable may be either's */

#endif
