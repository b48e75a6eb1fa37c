/* Notes which of an instance's disks have been full, for the writes that trouble.c cannot see. sandbox/full_disks.py judges that. */
#define _GNU_SOURCE
#include "lookouts.h"

#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>
#include <sys/resource.h>
#include <sys/statfs.h>
#include <sys/wait.h>

#include "own_call.h"

enum {
    LEAST_FREE_BYTES = 1 << 20, /* on a full disk, small files still come and go */
    SMALL_DISKS_PARTS = 16,     /* of which one must be free, if that is less */
    FILLED_BYTES_PER_US = 4000, /* by a fast writer */
    SHORTEST_WAIT_US = 1000,
    LONGEST_WAIT_US = 100000,
};

static struct {
    const char *path;
    atomic_bool was_full;
} *disks;
static int count;
static long earlier_faults;
static atomic_ulong writes;

/* 0 if it is full. One that cannot be asked counts as roomy. */
static uint64_t free_bytes(const char *path) {
    struct statfs disk;
    int models_errno = errno;
    if (statfs(path, &disk)) return errno = models_errno, UINT64_MAX;
    uint64_t bytes = disk.f_blocks ? (geteuid() ? disk.f_bavail : disk.f_bfree) * disk.f_frsize : UINT64_MAX;
    uint64_t least_bytes = MIN(LEAST_FREE_BYTES, disk.f_blocks * disk.f_frsize / SMALL_DISKS_PARTS);
    return bytes < least_bytes || (disk.f_files && !disk.f_ffree) ? 0 : bytes;
}

bool disk_is_full(const char *path) { return !free_bytes(path); }

/* Gives the least room on those that are not full. */
static uint64_t look(void) {
    uint64_t least_bytes = UINT64_MAX;
    for (int i = 0; i < count; i++) {
        uint64_t bytes = free_bytes(disks[i].path);
        if (bytes) least_bytes = MIN(least_bytes, bytes);
        else disks[i].was_full = true;
    }
    return least_bytes;
}

/* Every child that has been waited for adds some. */
static long childrens_faults(void) {
    struct rusage used;
    return getrusage(RUSAGE_CHILDREN, &used), used.ru_minflt;
}

bool may_have_had_child(void) {
    struct sigaction on_end;
    sigaction(SIGCHLD, NULL, &on_end);
    if (on_end.sa_handler == SIG_IGN || on_end.sa_flags & SA_NOCLDWAIT) return true; /* then they leave no trace */
    return !OWN_CALL(SYS_waitid, P_ALL, 0, NULL, WEXITED | WNOHANG | WNOWAIT | __WALL) || childrens_faults() != earlier_faults;
}

static void *keep_looking(void *unused) {
    while (true) {
        uint64_t filling_us = look() / FILLED_BYTES_PER_US;
        usleep(filling_us < LONGEST_WAIT_US && may_have_had_child() ? MAX(SHORTEST_WAIT_US, filling_us) : LONGEST_WAIT_US);
    }
    return NULL;
}

bool disks_watch(const char *paths, size_t size) {
    earlier_faults = childrens_faults();
    if (!(disks = calloc(size + 1, sizeof *disks))) return false;
    for (const char *each = paths; each < paths + size; each += strlen(each) + 1, count++)
        if (!(disks[count].path = strdup(each))) return false;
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

bool disks_take_full(int index) { return disk_is_full(disks[index].path) | atomic_exchange(&disks[index].was_full, false); }

void disks_count_write(long number, long result) {
    if (result > 0 && (number == SYS_write || number == SYS_writev || number == SYS_pwrite64)) writes++;
}

unsigned long disks_writes(void) { return writes; }
