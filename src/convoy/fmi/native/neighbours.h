/* Hides other instances where namespaces do not. */
#ifndef CONVOY_NEIGHBOURS_H
#define CONVOY_NEIGHBOURS_H

#include <stdbool.h>
#include <sys/types.h>

bool neighbours_only_read(int fd);
int neighbours_lock(int fd, int operation, pid_t instance); /* `flock` for such a file */
void neighbours_hide(int fd, char *entries, long size);     /* in what getdents64 has given */

#endif
