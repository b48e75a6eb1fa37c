/* Hides other instances where namespaces do not. */
#ifndef CONVOY_NEIGHBOURS_H
#define CONVOY_NEIGHBOURS_H

void neighbours_hide(int fd, char *entries, long size); /* in what getdents64 has given */

#endif
