/* Notes which of an instance's disks have been full, for the writes that trouble.c cannot see. sandbox/full_disks.py judges that. */
#define _GNU_SOURCE
#include "lookouts.h"

#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

enum {
    MOST_DISKS = 16,
    LEAST_FREE_BYTES = 1 << 20, /* on a full disk, small files still come and go */
    FILLED_BYTES_PER_US = 4000, /* by a fast writer */
    SHORTEST_WAIT_US = 1000,
    LONGEST_WAIT_US = 100000,
};

static const char *disks[MOST_DISKS];
static int count;
static atomic_uint seen_full;

/* 0 if it is full. One that cannot be asked counts as roomy. */
static uint64_t free_bytes(const char *path) {
    struct statfs disk;
    int models_errno = errno;
    if (statfs(path, &disk)) return errno = models_errno, UINT64_MAX;
    uint64_t bytes = disk.f_blocks ? (geteuid() ? disk.f_bavail : disk.f_bfree) * disk.f_frsize : UINT64_MAX;
    return bytes < LEAST_FREE_BYTES || (disk.f_files && !disk.f_ffree) ? 0 : bytes;
}

bool disk_is_full(const char *path) { return !free_bytes(path); }

/* Gives the least room on those that are not full. */
static uint64_t look(void) {
    uint64_t least_bytes = UINT64_MAX;
    for (int i = 0; i < count; i++) {
        uint64_t bytes = free_bytes(disks[i]);
        if (bytes) least_bytes = MIN(least_bytes, bytes);
        else seen_full |= 1u << i;
    }
    return least_bytes;
}

static void *keep_looking(void *unused) {
    while (true) {
        uint64_t filling_us = look() / FILLED_BYTES_PER_US;
        usleep(MAX(SHORTEST_WAIT_US, MIN(filling_us, LONGEST_WAIT_US)));
    }
    return NULL;
}

bool disks_watch(const char *paths, size_t size) {
    for (const char *each = paths; each < paths + size && count < MOST_DISKS; each += strlen(each) + 1, count++)
        if (!(disks[count] = strdup(each))) return false;
    return start_own_thread(keep_looking);
}

/* A model whose own program has filled the disk may free it at once, and would do so in both computations. */
void disks_look_before(long number, const long argument[]) {
#ifdef __x86_64__
    switch (number) {
    case SYS_openat:
        if (argument[2] & O_TRUNC) look();
        break;
    case SYS_unlink: case SYS_unlinkat: case SYS_rename: case SYS_renameat: case SYS_creat: case SYS_truncate: case SYS_ftruncate:
        look();
    }
#endif
}

unsigned disks_take_full(void) { return look(), atomic_exchange(&seen_full, 0); }
