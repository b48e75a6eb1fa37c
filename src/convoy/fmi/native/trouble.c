/* Makes a system call for a model, and ends its instance if the answer tells of the host's trouble.
 *
 * This can run in a signal handler, in malloc or after vfork. It leaves nothing of the host's on the stack,
 * which is part of a pure runner's memory.
 */
#define _GNU_SOURCE
#include "trouble.h"

#include <errno.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysinfo.h>
#include <sys/uio.h>

#include "../runner/clock.h"
#include "full_disks.h"
#include "own_call.h"

static bool is_watching, first_is_excused;
static pid_t instance;
static pthread_t first_thread;

static const int ERRORS[] = {TROUBLE_ERRORS};
enum { MOST_BYTES_AT_ONCE = 0x7ffff000, SIGNAL_SET_BYTES = 8 }; /* see write(2) */

#define OURS(...) OURS_(__VA_ARGS__, 0, 0, 0, 0, 0)
#define OURS_(number, a, b, c, d, ...) kernel_call(number, (long)(a), (long)(b), (long)(c), (long)(d), 0, OWN_CALL_MARK)

static rlim_t limit_of(int kind) {
    struct rlimit limit = {0};
    return OURS(SYS_getrlimit, kind, &limit), limit.rlim_cur;
}

#ifdef RUNNER /* Its model cannot set a limit. */
static void note_hosts_limits(void) {}
static bool has_own_limit(int kind) { return false; }
#else
static rlim_t hosts_limits[RLIM_NLIMITS];

static void note_hosts_limits(void) {
    for (int kind = 0; kind < RLIM_NLIMITS; kind++) hosts_limits[kind] = limit_of(kind);
}

static bool has_own_limit(int kind) { return limit_of(kind) < hosts_limits[kind]; }
#endif

void trouble_begin(pid_t process) {
    note_hosts_limits();
    is_watching = true, instance = process, first_thread = pthread_self();
}

void trouble_excuse(bool is_excused) { first_is_excused = is_excused; }

/* The caller never goes on. If it merely ended, a model that had started it would take that for an answer. */
void trouble_end(int error) {
    int signal = FIRST_TROUBLE_SIGNAL;
    while (ERRORS[signal - FIRST_TROUBLE_SIGNAL] != error) signal++;
    long default_action[4] = {0}, set = 1L << (signal - 1);
    OURS(SYS_rt_sigaction, signal, default_action, 0, SIGNAL_SET_BYTES);
    OURS(SYS_rt_sigprocmask, SIG_UNBLOCK, &set, 0, SIGNAL_SET_BYTES);
    OURS(SYS_kill, instance ?: OURS(SYS_getpid), signal);
    for (;;) OURS(SYS_ppoll);
}

#ifdef __x86_64__

static const unsigned long ADDRESSES_END = (1UL << 47) - 4096;

/* A device, a terminal or a file of the kernel's gives such errors on a sound host too. */
static bool is_on_a_disk(int fd) {
    struct stat file;
    struct statfs system;
    bool is_plain = OURS(SYS_fstat, fd, &file) || S_ISREG(file.st_mode) || S_ISDIR(file.st_mode);
    bool is_kernels = is_plain && !OURS(SYS_fstatfs, fd, &system) && (system.f_type == PROC_SUPER_MAGIC || system.f_type == SYSFS_MAGIC);
    explicit_bzero(&file, sizeof file), explicit_bzero(&system, sizeof system);
    return is_plain && !is_kernels;
}

/* No wait would help a model that asks for more than the machine has. */
static bool could_be_granted(unsigned long address, unsigned long size) {
    struct sysinfo machine;
    bool fits = OURS(SYS_sysinfo, &machine) || size / machine.mem_unit < machine.totalram + machine.totalswap;
    explicit_bzero(&machine, sizeof machine);
    return fits && address <= ADDRESSES_END - size;
}

/* Of one of ERRORS. */
static bool is_the_hosts(int error, long number, const long argument[]) {
    if (error == EFBIG) return limit_of(RLIMIT_FSIZE) != RLIM_INFINITY && !has_own_limit(RLIMIT_FSIZE);
    if (error == EMFILE) return !has_own_limit(RLIMIT_NOFILE);
    if (error == ENOMEM && (has_own_limit(RLIMIT_AS) || has_own_limit(RLIMIT_DATA))) return false;
    switch (number) {
    case SYS_mmap:
        if (argument[2] == PROT_NONE && argument[3] & MAP_NORESERVE) return false; /* malloc does without a thread's arena */
        return error != ENOMEM || (!(argument[3] & (MAP_HUGETLB | MAP_32BIT)) && could_be_granted(argument[0], argument[1]));
    case SYS_shmget: return !(argument[2] & SHM_HUGETLB);
    case SYS_mremap: return argument[3] & MREMAP_MAYMOVE && could_be_granted(0, argument[2]);
    case SYS_mprotect: case SYS_madvise: case SYS_mincore: case SYS_mlock: case SYS_msync:
        return error != ENOMEM; /* nothing is mapped there */
    case SYS_ptrace: case SYS_ioctl: return false;
    case SYS_read: case SYS_pread64: case SYS_readv: case SYS_preadv: case SYS_preadv2:
    case SYS_write: case SYS_pwrite64: case SYS_writev: case SYS_pwritev: case SYS_pwritev2:
        return error == ENOMEM || is_on_a_disk(argument[0]);
    }
    return error != EROFS || !instance; /* to a confined instance, the host's files are read-only */
}

static void judge(long result, long number, const long argument[]) {
    for (size_t i = 0; i < sizeof ERRORS / sizeof *ERRORS; i++)
        if (result == -ERRORS[i] && is_the_hosts(ERRORS[i], number, argument)) trouble_end(ERRORS[i]);
}

/* A disk that fills takes a part, and gives no error. What is printed may be lost, as no model can read it back. */
static long finish_write(long result, long number, const long argument[]) {
    if (result < 0 && result != -ENOSPC && result != -EDQUOT) return result;
    long size = 0;
    if (number == SYS_write || number == SYS_pwrite64) size = argument[2];
    else for (int i = 0; i < (int)argument[2]; i++) size += ((const struct iovec *)argument[1])[i].iov_len;
    if (result >= MIN(size, MOST_BYTES_AT_ONCE)) return result;
    bool is_printed = (int)argument[0] == 1 || (int)argument[0] == 2;
    if (is_printed && (OURS(SYS_fcntl, argument[0], F_GETFL) & LOG_FLAGS) == LOG_FLAGS) return size;
    return result < 0 || !is_on_a_disk(argument[0]) || has_own_limit(RLIMIT_FSIZE) ? result : -ENOSPC;
}

/* A read that meets a bad block gives what came before it, as if the file ended there. */
static void judge_next_byte(const long argument[], long position) {
    char byte;
    if (position >= 0 && is_on_a_disk(argument[0])) judge(OURS(SYS_pread64, argument[0], &byte, 1, position), SYS_pread64, argument);
}

#ifdef RUNNER
/* A call that waits for the guard can be interrupted. A contained model makes no call that should be. */
static long make_call(long number, const long argument[]) {
    long result;
    do result = kernel_call(number, argument[0], argument[1], argument[2], argument[3], argument[4], argument[5]);
    while (result == -EINTR && number != SYS_close);
    return result;
}

/* Only going on tells the source's end from a full disk. For an open model, full_disks.c does. */
static long finish_copy(long result, long number, long argument[]) {
    long *size = argument + (number == SYS_sendfile ? 3 : 4), more = result;
    while (more > 0 && result < MOST_BYTES_AT_ONCE && (*size -= more) && is_on_a_disk(argument[0])) {
        judge(more = make_call(number, argument), number, argument);
        result += MAX(more, 0);
    }
    return result;
}

/* The file that a successful call may have changed, or -1. */
static int changed_fd(long result, long number, const long argument[]) {
    switch (number) {
    case SYS_write: case SYS_pwrite64: case SYS_writev: case SYS_ftruncate: case SYS_sendfile: return argument[0];
    case SYS_copy_file_range: return argument[2];
    case SYS_openat: return argument[2] & (O_CREAT | O_TRUNC) ? result : -1;
    case SYS_open: return argument[1] & (O_CREAT | O_TRUNC) ? result : -1;
    case SYS_creat: return result;
    }
    return -1;
}
#else
static long make_call(long number, const long argument[]) {
    disks_check_before(number, argument);
    long last = number == SYS_fallocate ? OWN_CALL_MARK : argument[5]; /* or it would wait in the filter of addresses.c */
    return kernel_call(number, argument[0], argument[1], argument[2], argument[3], argument[4], last);
}
#endif

long trouble_call(long number, long a, long b, long c, long d, long e, long f) {
#ifdef RUNNER /* A scout has its runner's filters, and nobody answers for the guard while it works. Its seal still judges these. */
    if (!is_watching && (number == SYS_mremap || (number == SYS_mmap && d & MAP_ANONYMOUS))) f = OWN_CALL_MARK;
#endif
    if (!is_watching || f == OWN_CALL_MARK || (first_is_excused && pthread_equal(pthread_self(), first_thread))) {
        long result = kernel_call(number, a, b, c, d, e, f);
        if (number == SYS_clone && !result) is_watching = false; /* a scout or a saver, whose work is checked */
        return result;
    }
    long argument[] = {a, b, c, d, e, f}, result = make_call(number, argument);
    switch (number) {
    case SYS_write: case SYS_pwrite64: case SYS_writev: case SYS_pwritev: case SYS_pwritev2:
        result = finish_write(result, number, argument);
        break;
    case SYS_read: case SYS_pread64:
        if (0 < result && result < c) judge_next_byte(argument, number == SYS_read ? OURS(SYS_lseek, a, 0, SEEK_CUR) : d + result);
        break;
#ifdef RUNNER
    case SYS_sendfile: case SYS_copy_file_range: result = finish_copy(result, number, argument);
#endif
    }
    if (result < 0) judge(result, number, argument);
#ifdef RUNNER
    else clock_stamp(changed_fd(result, number, argument));
#endif
    return result;
}

#endif
