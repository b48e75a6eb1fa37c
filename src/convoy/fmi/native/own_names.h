/* Binds what a model loads by itself as a plain dlopen does, but with the process's own libraries last. */
#ifndef CONVOY_OWN_NAMES_H
#define CONVOY_OWN_NAMES_H

#include "object.h"

extern bool own_names_come_first;
extern bool more_may_be_loaded; /* by a library of the host's */

void own_names_hook_start_up(void); /* of each library that is loaded from now on */
bool own_names_saw_start_up(const Object *object); /* of a library that a model brings */

/* The POSIX patterns are of the names that stay the process's: always, and in a library that defines malloc. */
void own_names_except(const char *never_own, const char *allocating);
void own_names_begin(void); /* for good, so the process must be this model's alone */

/* Both end the process if a library was bound too late. */
void own_names_look_for_missed(void); /* at any time */
void own_names_follow_up(void); /* after each call of a model */

/* After a C model is loaded. It ends the process if one lacks start-up code, and needed binding. */
void own_names_check_start_up(void);

#endif
