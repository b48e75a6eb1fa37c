/* Hides other instances where namespaces do not. */
#ifndef CONVOY_NEIGHBOURS_H
#define CONVOY_NEIGHBOURS_H

#include <stdbool.h>

bool lists_processes(int fd); /* whether it is the top of /proc */
void neighbours_hide(int fd, char *entries, long size); /* in what getdents64 has given */

#endif
