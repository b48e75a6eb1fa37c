/* Binds a Python model's libraries as Python does, but with the process's own libraries last. */
#ifndef CONVOY_OWN_NAMES_H
#define CONVOY_OWN_NAMES_H

#include <stdbool.h>

extern bool own_names_come_first;

void own_names_begin(const char *never_own); /* for good; a POSIX pattern for the names that stay the process's */
void own_names_follow_up(void); /* after each call of a model; it ends the process if a library was missed */

#endif
