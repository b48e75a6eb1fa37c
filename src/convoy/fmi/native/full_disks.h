/* Ends an open instance whose disk is full. See sandbox/full_disks.py. */
#ifndef CONVOY_FULL_DISKS_H
#define CONVOY_FULL_DISKS_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum { LEAST_FREE_BYTES = 1 << 20 }; /* on a full disk, small files still come and go */

int disk_lack(const char *path); /* ENOSPC or EROFS if its disk takes no more, and otherwise 0 */
bool disks_watch(const char *paths, size_t size); /* each path ends with a NUL. False with errno set */
void disks_check(void); /* returns only if all those have room */
void disks_check_before(long number, const long argument[]); /* likewise, if that system call could free some */
void disks_check_allocation(const char *file, int mode, int64_t offset, int64_t size); /* likewise, for what `fallocate` needs */

#endif
