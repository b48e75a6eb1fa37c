/* `rename` and `link`, for a model's libraries to use in place of libc's. */
#ifndef CONVOY_MOVES_H
#define CONVOY_MOVES_H

#include <stdbool.h>

extern int (*plain_renameat)(int, const char *, int, const char *);
extern int (*plain_linkat)(int, const char *, int, const char *, int);

bool moves_allow(const char *shown, const char *kept); /* `shown` is a mount of the folder `kept`; sets errno if it fails */
int moving_rename(const char *from, const char *to);
int moving_renameat(int from_fd, const char *from, int to_fd, const char *to);
int moving_link(const char *from, const char *to);
int moving_linkat(int from_fd, const char *from, int to_fd, const char *to, int flags);

#endif
