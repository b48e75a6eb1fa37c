/* Lets a sealed copy go on writing the files that its models hold open, such as logs. Nothing is written, but every
 * answer is the one that the real unit will get: each file's position and size are followed here, in memory that is
 * rewound with the models'. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/param.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include "scout.h"

enum { MOST_LOGS = 256 };

typedef struct {
    int fd;
    bool appends;
    bool has_twin; /* another descriptor writes the same file, so its position and size are not known */
    off_t position;
    struct stat found;
} Log;

static Log logs[MOST_LOGS];
static int log_count;

bool logs_note(int fd) {
    int flags = fcntl(fd, F_GETFL);
    Log log = {fd, flags & O_APPEND, false, lseek(fd, 0, SEEK_CUR)};
    if (flags < 0 || (flags & O_ACCMODE) == O_RDONLY || fstat(fd, &log.found) || !S_ISREG(log.found.st_mode)) return false;
    for (Log *other = logs; other < logs + log_count; other++)
        if (other->found.st_dev == log.found.st_dev && other->found.st_ino == log.found.st_ino)
            other->has_twin = log.has_twin = true;
    if (log_count < MOST_LOGS) logs[log_count++] = log;
    return false;
}

static long written(Log *log, long size) {
    if (!size) return 0;
    log->position = (log->appends ? log->found.st_size : log->position) + size;
    log->found.st_size = MAX(log->found.st_size, log->position);
    return size;
}

static bool described(const Log *log, long buffer, long *result) {
    return !log->has_twin && (*(struct stat *)buffer = log->found, *result = 0, true);
}

bool logs_answer(int call, const long argument[4], long *result) {
    Log *log = logs;
    while (log < logs + log_count && log->fd != (int)argument[0]) log++;
    if (log == logs + log_count) return false;
    switch (call) {
    case SYS_write: return *result = written(log, argument[2]), true;
    case SYS_writev:
        *result = 0;
        for (int i = 0; i < (int)argument[2]; i++) *result += written(log, ((const struct iovec *)argument[1])[i].iov_len);
        return true;
    case SYS_fsync: case SYS_fdatasync: return *result = 0, true;
    case SYS_lseek: /* Python asks where it is at each flush */
        return *result = log->position, !log->has_twin && argument[1] == 0 && (int)argument[2] == SEEK_CUR;
    case SYS_fstat: return described(log, argument[1], result); /* stdio asks before its first write */
    case SYS_newfstatat: return !*(const char *)argument[1] && described(log, argument[2], result);
    }
    return false;
}
