/* Hides other instances where namespaces do not: in the host's list of processes.
 * libc_calls.c uses this for a model's own calls. Those of its programs pass it by.
 */
#define _GNU_SOURCE
#include "neighbours.h"

#include <dirent.h>
#include <errno.h>
#include <linux/magic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

enum { ROOT_OF_PROC = 1, MARK_BIT = 62 }; /* see sandbox/child_programs.py */

static bool is_a_neighbours(pid_t process) {
    struct rlimit mark;
    struct stat ours, theirs;
    char mounts[32];
    if (!process || prlimit(process, RLIMIT_LOCKS, NULL, &mark) || mark.rlim_cur >> MARK_BIT != 1) return false;
    sprintf(mounts, "/proc/%d/ns/mnt", process);
    return !stat("/proc/self/ns/mnt", &ours) && (stat(mounts, &theirs) || theirs.st_ino != ours.st_ino);
}

bool lists_processes(int fd) {
    struct stat folder;
    struct statfs mount;
    return !fstat(fd, &folder) && folder.st_ino == ROOT_OF_PROC && !fstatfs(fd, &mount) && mount.f_type == PROC_SUPER_MAGIC;
}

/* Their entries become ".", which every reader skips. If they were taken out, an empty answer would end the listing. */
void neighbours_hide(int fd, char *entries, long size) {
    if (size <= 0 || !lists_processes(fd)) return;
    int models_errno = errno;
    for (struct dirent64 *each = (void *)entries; (char *)each < entries + size && each->d_reclen; each = (void *)each + each->d_reclen)
        if (is_a_neighbours(atoi(each->d_name))) strcpy(each->d_name, ".");
    errno = models_errno;
}
