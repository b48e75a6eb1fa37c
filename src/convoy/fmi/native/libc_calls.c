/* Takes the place of the functions by which libc asks the kernel for files, descriptors and memory, so that trouble.c
 * sees their answers. Each begins with a jump here: stdio and malloc call them directly, and would pass by a mere symbol.
 *
 * It is in every runner and open worker, but not in the programs that an open model starts.
 */
#define _GNU_SOURCE
#include "trouble.h"

#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <gnu/lib-names.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <time.h>

#include "../runner/clock.h"
#include "addresses.h"
#include "neighbours.h"
#include "own_call.h"

#ifdef __x86_64__

enum { PAGE_BYTES = 4096 };

static long with_errno(long result) { return result < 0 && result > -4096 ? (errno = -result, -1) : result; }

#ifdef RUNNER
/* A pause restarts a call that waits for the guard, even one that it has just answered; see seccomp_unotify(2).
 * So the guard is asked only what it can safely answer twice. */

enum { SIGNAL_SET_BYTES = 8, HAS_RESTORER = 0x04000000 };

typedef struct {
    void *handler;
    long flags;
    void (*restorer)(void);
    unsigned long mask;
} Action; /* as the kernel has it */

static void (*libcs_restorer)(void);

/* The guard only reads the position. */
static long list_folder(long fd, long entries, long room) {
    long size = trouble_call(SYS_getdents64, fd, entries, room, 0, 0, THROUGH_LIBC), position = 0;
    for (struct dirent64 *each = (void *)entries; (long)each < entries + size; each = (void *)each + each->d_reclen) position = each->d_off;
    if (size > 0 && kernel_call(SYS_lseek, fd, position, SEEK_SET, 0, 0, OWN_CALL_MARK) != position) abort();
    return size;
}

/* It tells what `fstatat` does, as a file system with no further facts would. An image keeps only those. */
static long stat_as_statx(long folder, long path, int flags, struct statx *to) {
    if (!path && !(flags & AT_EMPTY_PATH)) return -EFAULT; /* so Rust asks if there is such a call */
    struct stat s;
    long result = trouble_call(SYS_newfstatat, folder, path ?: (long)"", (long)&s, flags & ~AT_STATX_SYNC_TYPE, 0, 0);
    if (result || !to) return result ?: -EFAULT;
#define TIME(t) {t.tv_sec, t.tv_nsec}
    *to = (struct statx){STATX_BASIC_STATS, s.st_blksize, .stx_nlink = s.st_nlink, s.st_uid, s.st_gid, s.st_mode,
                         .stx_ino = s.st_ino, s.st_size, s.st_blocks, .stx_atime = TIME(s.st_atim), .stx_ctime = TIME(s.st_ctim),
                         TIME(s.st_mtim), major(s.st_rdev), minor(s.st_rdev), major(s.st_dev), minor(s.st_dev)};
    return 0;
}

static long call(long number, long a, long b, long c, long d, long e, long f) {
    long told;
    if (f != OWN_CALL_MARK && clock_answer(number, a, b, c, &told)) return with_errno(told);
    if (f != OWN_CALL_MARK) switch (number) {
        case SYS_statx: return with_errno(stat_as_statx(a, b, c, (void *)e));
        case SYS_getdents64: return with_errno(list_folder(a, b, c));
        case SYS_open: case SYS_openat: case SYS_creat: f = THROUGH_LIBC; break;
        case SYS_rt_sigaction:
            if ((int)a != SIGSEGV || !b || !c) break;
            Action new = *(Action *)b;
            return with_errno(trouble_call(number, a, 0, c, d, 0, 0) ?: trouble_call(number, a, (long)&new, 0, d, 0, 0));
    }
    return with_errno(trouble_call(number, a, b, c, d, e, f));
}
#define waiting_call call

static int our_sigaction(int signal, const struct sigaction *new, struct sigaction *old) {
    if (signal >= __SIGRTMIN && signal < SIGRTMIN) return errno = EINVAL, -1;
    Action given = {0}, before = {0};
    if (new) given = (Action){new->sa_handler, new->sa_flags | HAS_RESTORER, libcs_restorer, new->sa_mask.__val[0]};
    if (call(SYS_rt_sigaction, signal, new ? (long)&given : 0, old ? (long)&before : 0, SIGNAL_SET_BYTES, 0, 0)) return -1;
    if (old) *old = (struct sigaction){.sa_handler = before.handler, .sa_mask = {{before.mask}}, before.flags, before.restorer};
    return 0;
}

static void find_restorer(void) {
    Action set;
    sigaction(SIGURG, &(struct sigaction){0}, NULL);
    OWN_CALL(SYS_rt_sigaction, SIGURG, &(Action){0}, &set, SIGNAL_SET_BYTES);
    libcs_restorer = set.restorer;
}

static int our_clock_nanosleep(clockid_t clock, int flags, const struct timespec *time, struct timespec *left) {
    int before = errno, error = call(SYS_clock_nanosleep, clock, flags, (long)time, (long)left, 0, 0) ? errno : 0;
    return errno = before, error;
}

/* Each of the host's variables lies in the first stack, after a mark; see runner/variables.py. */
static char **first_variables, *last_text;

/* libc's string functions load the text around the one that they are given, and a trap saves those registers on the models' stack.
 * So names are compared byte by byte, and a model gets a copy that has no unread neighbours. */
static bool has_name(const volatile char *text, const char *name) {
    while (*name && *text == *name) text++, name++;
    return !*name && *text == '=';
}

static char *apart(char *text) {
    static char copies[1 << 20]; /* laid out as the first stack is. What lies beyond is handed out as it is */
    size_t offset = text - (char *)first_variables, size = 0;
    const volatile char *bytes = text;
    if (offset < sizeof copies && copies[offset]) return copies + offset;
    while (bytes[size]) size++;
    if (offset + size >= sizeof copies) return text;
    while (size--) copies[offset + size] = bytes[size];
    return copies + offset;
}

static char *our_getenv(const char *name) {
    for (char **each = environ; *name && each && *each; each++) {
        char *text = *each;
        if (!has_name(text, name)) continue;
        bool has_mark = (char *)first_variables < text && text <= last_text;
        while (has_mark && text[-1] == VARIABLE_LEFT_OUT) kernel_call(SYS_afs_syscall, 0, 0, 0, 0, 0, 0); /* the guard ends it */
        if (has_mark && text[-1] == VARIABLE_UNREAD) text[-1] = VARIABLE_READ;
        return (has_mark ? apart(text) : text) + strlen(name) + 1;
    }
    return NULL;
}

static void prepare(void) {
    find_restorer();
    for (char **each = first_variables = environ; *each; each++) /* ld.so moves GLIBC_TUNABLES far away */
        if ((size_t)(*each - (char *)environ) < INT_MAX) last_text = MAX(last_text, *each);
}

#else

static long call(long number, long a, long b, long c, long d, long e, long f) {
    long result = trouble_call(number, a, b, c, d, e, f);
    if (number == SYS_getdents64 && f != OWN_CALL_MARK) neighbours_hide(a, (char *)b, result);
    addresses_note_own(number, (long[]){a, b, c, d, e, f}, result);
    return with_errno(result);
}

/* A thread can be cancelled in it; see pthreads(7). */
static long waiting_call(long number, long a, long b, long c, long d, long e, long f) {
    int before;
    pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &before);
    long result = trouble_call(number, a, b, c, d, e, f);
    pthread_setcanceltype(before, NULL);
    addresses_note_own(number, (long[]){a, b, c, d, e, f}, result);
    return with_errno(result);
}

static int our_posix_fallocate(int fd, off_t offset, off_t size) {
    struct stat file;
    long result = trouble_call(SYS_fallocate, fd, 0, offset, size, 0, 0);
    if (result != -EOPNOTSUPP || fstat(fd, &file)) return -result;
    return file.st_size < offset + size ? -trouble_call(SYS_ftruncate, fd, offset + size, 0, 0, 0, 0) : 0;
}

static void prepare(void) {}

#endif

/* Each has libc's name, how it is made, and the kernel's name and arguments. */
#define PLAIN_CALLS(X)                                                                                                   \
    X(read, waiting_call, read, a, b, c) X(__read_nocancel, call, read, a, b, c) X(readv, waiting_call, readv, a, b, (int)c) \
    X(pread64, waiting_call, pread64, a, b, c, d) X(__pread64_nocancel, call, pread64, a, b, c, d)                      \
    X(preadv, waiting_call, preadv, a, b, (int)c, d) X(preadv2, waiting_call, preadv2, a, b, (int)c, d, 0, e)           \
    X(write, waiting_call, write, a, b, c) X(__write_nocancel, call, write, a, b, c)                                    \
    X(writev, waiting_call, writev, a, b, (int)c) X(pwrite64, waiting_call, pwrite64, a, b, c, d)                       \
    X(pwritev, waiting_call, pwritev, a, b, (int)c, d) X(pwritev2, waiting_call, pwritev2, a, b, (int)c, d, 0, e)       \
    X(sendfile, call, sendfile, a, b, c, d) X(copy_file_range, call, copy_file_range, a, b, c, d, e, f)                 \
    X(open, waiting_call, openat, AT_FDCWD, a, b, c) X(__open_nocancel, call, openat, AT_FDCWD, a, b, c)                \
    X(openat, waiting_call, openat, a, b, c, d) X(creat, waiting_call, creat, a, b)                                     \
    X(close, waiting_call, close, a) X(__close_nocancel, call, close, a)                                                \
    X(fsync, waiting_call, fsync, a) X(fdatasync, waiting_call, fdatasync, a) X(msync, waiting_call, msync, a, b, c)    \
    X(truncate, call, truncate, a, b) X(ftruncate, call, ftruncate, a, b) X(fallocate, call, fallocate, a, b, c, d)     \
    X(stat, call, newfstatat, AT_FDCWD, a, b) X(lstat, call, newfstatat, AT_FDCWD, a, b, AT_SYMLINK_NOFOLLOW)           \
    X(fstatat, call, newfstatat, a, b, c, d) X(access, call, access, a, b) X(readlink, call, readlink, a, b, c)         \
    X(getdents64, call, getdents64, a, b, MIN((size_t)c, INT_MAX)) X(chdir, call, chdir, a)                             \
    X(mkdir, call, mkdir, a, b) X(mkdirat, call, mkdirat, a, b, c) X(mknodat, call, mknodat, a, b, c, d)                \
    X(rename, call, rename, a, b) X(renameat, call, renameat, a, b, c, d)                                               \
    X(link, call, link, a, b) X(linkat, call, linkat, a, b, c, d, e)                                                    \
    X(symlink, call, symlink, a, b) X(symlinkat, call, symlinkat, a, b, c)                                              \
    X(unlink, call, unlink, a) X(unlinkat, call, unlinkat, a, b, c) X(rmdir, call, rmdir, a)                            \
    X(chmod, call, chmod, a, b) X(fchmod, call, fchmod, a, b)                                                           \
    X(mmap, call, mmap, a, b, (int)c, (int)d, (int)e, f) X(mremap, call, mremap, a, b, c, (int)d, (int)d & ~MREMAP_MAYMOVE ? e : 0)

#ifdef RUNNER /* The guard answers the first of these, so a signal can interrupt them. runner/clock.c answers the rest. */
#define MORE_CALLS(X) X(getpid, call, getpid, 0) X(getuid, call, getuid, 0) X(geteuid, call, geteuid, 0) X(uname, call, uname, a) \
    X(statx, call, statx, a, b, c, d, e)                                                                                 \
    X(clock_gettime, call, clock_gettime, a, b) X(clock_getres, call, clock_getres, a, b) X(time, call, time, a)         \
    X(gettimeofday, call, gettimeofday, a, b) X(times, call, times, a) X(getrusage, call, getrusage, a, b)               \
    X(sysinfo, call, sysinfo, a) X(nanosleep, call, nanosleep, a, b)
#define OTHER_CALLS(X) X(getenv) X(sigaction) X(syscall) X(clock_nanosleep)
#else
#define MORE_CALLS(X)                                                                                                    \
    X(dup, call, dup, a) X(pipe, call, pipe2, a) X(pipe2, call, pipe2, a, b) X(eventfd, call, eventfd2, a, b)           \
    X(memfd_create, call, memfd_create, a, b) X(epoll_create, call, epoll_create, a) X(epoll_create1, call, epoll_create1, a) \
    X(socket, call, socket, a, b, c) X(socketpair, call, socketpair, a, b, c, d) X(shmget, call, shmget, a, b, c)       \
    X(accept, waiting_call, accept, a, b, c) X(accept4, waiting_call, accept4, a, b, c, d)                              \
    X(connect, waiting_call, connect, a, b, (int)c) X(sendmsg, waiting_call, sendmsg, a, b, c)                          \
    X(sendto, waiting_call, sendto, a, b, c, d, e, (int)f) X(bind, call, bind, a, b, (int)c)
#define OTHER_CALLS(X) X(posix_fallocate) X(syscall)
#endif

#define SIX(a, b, c, d, e, f, ...) a, b, c, d, e, f
#define DEFINE(name, make, number, ...) \
    static long our_##name(long a, long b, long c, long d, long e, long f) { return make(SYS_##number, SIX(__VA_ARGS__, 0, 0, 0, 0, 0, 0)); }
PLAIN_CALLS(DEFINE)
MORE_CALLS(DEFINE)
#define our_syscall call

#define LIST(name, ...) {#name, our_##name},
static const struct { const char *name; void *ours; } REPLACED[] = {PLAIN_CALLS(LIST) MORE_CALLS(LIST) OTHER_CALLS(LIST)};
enum { COUNT = sizeof REPLACED / sizeof *REPLACED };

/* `jmp *0(%rip)`. libc's functions lie at least 16 bytes apart. */
typedef struct __attribute__((packed)) {
    unsigned char code[6];
    void *target;
} Jump;

static bool replace_in(const char *name) {
    void *library = dlopen(name, RTLD_LAZY | RTLD_NOLOAD);
    for (int i = 0; library && i < COUNT; i++) {
        Jump *start = dlsym(library, REPLACED[i].name);
        if (!start || start->target == REPLACED[i].ours) continue;
        uintptr_t page = (uintptr_t)start & -PAGE_BYTES, size = (uintptr_t)(start + 1) - page;
        if (with_errno(kernel_call(SYS_mprotect, page, size, PROT_READ | PROT_WRITE | PROT_EXEC, 0, 0, OWN_CALL_MARK))) return false;
        *start = (Jump){{0xff, 0x25}, REPLACED[i].ours};
        kernel_call(SYS_mprotect, page, size, PROT_READ | PROT_EXEC, 0, 0, OWN_CALL_MARK);
    }
    dlerror();
    return true;
}

bool trouble_watch(pid_t instance) {
    prepare();
    trouble_begin(instance);
    return replace_in(LIBC_SO) && (__GLIBC_PREREQ(2, 34) || replace_in(LIBPTHREAD_SO)); /* which had some of its own */
}

#else
bool trouble_watch(pid_t instance) { return trouble_begin(instance), true; }
#endif
