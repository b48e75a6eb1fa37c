/* Hides other instances where namespaces do not: in locks on the host's files, and in its list of processes.
 * libc_calls.c uses this for a model's own calls. Those of its programs pass it by.
 */
#define _GNU_SOURCE
#include "neighbours.h"

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>

#include "own_call.h"

enum { ROOT_OF_PROC = 1, MARK_BIT = 62 }; /* see sandbox/child_programs.py */

/* A device or a shared path is really shared, and so are its locks. */
bool neighbours_only_read(int fd) {
    struct stat file;
    struct statfs mount;
    return !fstatfs(fd, &mount) && mount.f_flags & ST_RDONLY && !fstat(fd, &file) && (S_ISREG(file.st_mode) || S_ISDIR(file.st_mode));
}

static void set_bytes(int fd, short kind, off_t first, off_t count) { fcntl(fd, F_OFD_SETLK, &(struct flock){kind, SEEK_SET, first, count}); }

/* An instance has two bytes far beyond the file's end: one stands for its shared locks, and one for an exclusive one.
 * Read locks on those hinder no other instance, and last exactly as long as those of `flock`; see fcntl(2). */
static bool lock_apart(int fd, int operation, pid_t instance) {
    off_t shared = (1L << 62) + 4L * instance, exclusive = shared + 1;
    set_bytes(fd, F_UNLCK, operation & LOCK_SH ? exclusive : shared, operation & LOCK_UN ? 2 : 1);
    if (operation & LOCK_UN) return true;
    set_bytes(fd, F_RDLCK, operation & LOCK_SH ? shared : exclusive, 1);
    struct flock rival = {F_WRLCK, SEEK_SET, operation & LOCK_SH ? exclusive : shared, 2};
    if (fcntl(fd, F_OFD_GETLK, &rival) || rival.l_type == F_UNLCK || rival.l_start < shared) return true;
    set_bytes(fd, F_UNLCK, shared, 2), OWN_CALL(SYS_flock, fd, LOCK_UN);
    return false;
}

/* The kernel's own lock is a shared one, which still keeps the host's writers out. */
int neighbours_lock(int fd, int operation, pid_t instance) {
    int shared = (operation & ~LOCK_NB) == LOCK_EX ? operation ^ LOCK_EX ^ LOCK_SH : operation;
    for (; !OWN_CALL(SYS_flock, fd, shared); usleep(1000)) {
        if (lock_apart(fd, operation, instance)) return 0;
        if (operation & LOCK_NB) return errno = EWOULDBLOCK, -1;
    }
    return -1;
}

static bool is_a_neighbours(pid_t process) {
    struct rlimit mark;
    struct stat ours, theirs;
    char mounts[32];
    if (!process || prlimit(process, RLIMIT_LOCKS, NULL, &mark) || mark.rlim_cur >> MARK_BIT != 1) return false;
    sprintf(mounts, "/proc/%d/ns/mnt", process);
    return !stat("/proc/self/ns/mnt", &ours) && (stat(mounts, &theirs) || theirs.st_ino != ours.st_ino);
}

static bool lists_processes(int fd) {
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
