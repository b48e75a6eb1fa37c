#define _GNU_SOURCE
#include "full_disks.h"

#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "own_thread.h"
#include "trouble.h"

enum {
    LEAST_FREE_INODES = 64,
    SMALL_DISKS_PARTS = 16,     /* of which one must be free, if that is less */
    FILLED_BYTES_PER_US = 4000, /* by a fast writer */
    SHORTEST_WAIT_US = 5000,
    LONGEST_WAIT_US = 100000,
};

static const char *watched, *watched_end;

/* What is reserved for root does not count, as in `df`: even root cannot use all of it.
 * A disk that states no size, or cannot be asked, counts as roomy. */
static int lack_or_room(const char *path, uint64_t *free_bytes) {
    struct statfs disk;
    int models_errno = errno;
    *free_bytes = UINT64_MAX;
    if (statfs(path, &disk)) return errno = models_errno, 0;
    if (disk.f_flags & ST_RDONLY) return EROFS; /* as after an error of the disk */
    if (disk.f_blocks) *free_bytes = disk.f_bavail * disk.f_frsize;
    bool lacks_blocks = *free_bytes < MIN(LEAST_FREE_BYTES, disk.f_blocks * disk.f_frsize / SMALL_DISKS_PARTS);
    bool lacks_inodes = disk.f_files && disk.f_ffree <= MIN(LEAST_FREE_INODES, disk.f_files / SMALL_DISKS_PARTS);
    return lacks_blocks || lacks_inodes ? ENOSPC : 0;
}

int disk_lack(const char *path) { return lack_or_room(path, &(uint64_t){0}); }

/* Gives the room on the fullest. */
static uint64_t check(void) {
    uint64_t least_bytes = UINT64_MAX, bytes;
    for (const char *path = watched; path < watched_end; path += strlen(path) + 1) {
        int error = lack_or_room(path, &bytes);
        if (error) trouble_end(error);
        least_bytes = MIN(least_bytes, bytes);
    }
    return least_bytes;
}

void disks_check(void) { check(); }

static void *keep_checking(void *unused) {
    while (true) {
        uint64_t filling_us = check() / FILLED_BYTES_PER_US;
        usleep(MAX(SHORTEST_WAIT_US, MIN(filling_us, LONGEST_WAIT_US)));
    }
    return NULL;
}

bool disks_watch(const char *paths, size_t size) {
    char *kept = malloc(size + 1);
    if (!kept) return false;
    watched = memcpy(kept, paths, size), watched_end = kept + size;
    check();
    return start_own_thread(keep_checking);
}

/* A disk refuses that at once, and is never seen full. The blocks that the file has may lie anywhere in it. */
void disks_check_allocation(const char *file, int mode, int64_t offset, int64_t size) {
    struct stat now;
    uint64_t free_bytes;
    if (mode & ~(FALLOC_FL_KEEP_SIZE | FALLOC_FL_ZERO_RANGE) || offset < 0 || size <= 0 || size > INT64_MAX - offset) return;
    if (stat(file, &now) || !S_ISREG(now.st_mode)) return;
    int64_t held = now.st_blocks * 512, needed = MAX(size - held, offset + size - MAX(offset, MAX(now.st_size, held)));
    lack_or_room(file, &free_bytes);
    if (needed > 0 && (uint64_t)needed > free_bytes) trouble_end(ENOSPC);
}

void disks_check_before(long number, const long argument[]) {
#ifdef __x86_64__
    switch (number) {
    case SYS_openat:
        if (argument[2] & O_TRUNC) check();
        break;
    case SYS_unlink: case SYS_unlinkat: case SYS_rename: case SYS_renameat: case SYS_creat: case SYS_truncate: case SYS_ftruncate:
        check();
    }
#endif
}
