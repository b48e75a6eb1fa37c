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
#include <stdatomic.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysinfo.h>
#include <sys/uio.h>

#include "lookouts.h"
#include "own_call.h"

static bool is_watching, first_is_excused;
static pid_t instance;
static pthread_t first_thread;

void trouble_begin(pid_t process) { is_watching = true, instance = process, first_thread = pthread_self(); }
void trouble_excuse(bool is_excused) { first_is_excused = is_excused; }

#ifdef __x86_64__

/* These three are in trouble.py too. Each error has a signal, by which the instance ends. The next is for a pause. */
static const int ERRORS[] = {ENOSPC, EDQUOT, EIO, EROFS, ESTALE, EUCLEAN, EFBIG, EMFILE, ENFILE, ENOMEM};
enum { FIRST_SIGNAL = 48, LOG_FLAGS = O_WRONLY | O_APPEND | O_NOATIME };
enum { MOST_BYTES_AT_ONCE = 0x7ffff000, SIGNAL_SET_BYTES = 8 }; /* see write(2) */
static const unsigned long ADDRESSES_END = (1UL << 47) - 4096;
static const long NS_PER_S = 1000000000, NS_PER_MS = 1000000;

#define OURS(...) OURS_(__VA_ARGS__, 0, 0, 0, 0, 0)
#define OURS_(number, a, b, c, d, ...) kernel_call(number, (long)(a), (long)(b), (long)(c), (long)(d), 0, OWN_CALL_MARK)

/* The caller never goes on. If it merely ended, a model that had started it would take that for an answer. */
static _Noreturn void end_instance(int signal) {
    long default_action[4] = {0}, set = 1L << (signal - 1);
    OURS(SYS_rt_sigaction, signal, default_action, 0, SIGNAL_SET_BYTES);
    OURS(SYS_rt_sigprocmask, SIG_UNBLOCK, &set, 0, SIGNAL_SET_BYTES);
    OURS(SYS_kill, instance ?: OURS(SYS_getpid), signal);
    for (;;) OURS(SYS_pause);
}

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

static bool limits_file_sizes(void) {
    struct rlimit limit;
    return OURS(SYS_getrlimit, RLIMIT_FSIZE, &limit) || limit.rlim_cur != RLIM_INFINITY;
}

/* Of one of ERRORS. */
static bool is_the_hosts(int error, long number, const long argument[]) {
    if (error == EFBIG) return limits_file_sizes();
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
        if (result == -ERRORS[i] && is_the_hosts(ERRORS[i], number, argument)) end_instance(FIRST_SIGNAL + i);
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
    return result < 0 || !is_on_a_disk(argument[0]) ? result : -ENOSPC;
}

/* A read that meets a bad block gives what came before it, as if the file ended there. */
static void judge_next_byte(const long argument[], long position) {
    char byte;
    if (position >= 0 && is_on_a_disk(argument[0])) judge(OURS(SYS_pread64, argument[0], &byte, 1, position), SYS_pread64, argument);
}

bool trouble_can_interrupt(int signal) {
    switch (signal) {
    case SIGILL: case SIGTRAP: case SIGABRT: case SIGBUS: case SIGFPE: case SIGSEGV: case SIGSYS:
    case __SIGRTMIN: case __SIGRTMIN + 1: return false; /* those of a crash, and libc's own */
    }
    return true;
}

_Atomic Handler trouble_handlers[NSIG];

/* By this thread, and rarely another. A thread-local that a handler may use would take room that models need. */
static atomic_uint *handled(void) {
    static atomic_uint counts[251];
    return counts + pthread_self() % (sizeof counts / sizeof *counts);
}

void trouble_handle(int signal, void *facts, void *context) {
    ++*handled();
    trouble_handlers[signal](signal, facts, context);
}

/* One that was set without libc. If none has run, a pause has interrupted the call; see signal(7).
 * A runner has no call that a handler should interrupt. */
static bool may_have_handled_unseen(void) {
    for (int signal = 1; instance && signal < NSIG; signal++) {
        unsigned long action[4];
        if (!trouble_can_interrupt(signal) || OURS(SYS_rt_sigaction, signal, 0, action, SIGNAL_SET_BYTES)) continue;
        if (action[0] > (unsigned long)SIG_IGN && action[0] != (unsigned long)trouble_handle) return true;
    }
    return false;
}

static long now_ns(void) {
    struct timespec now;
    OURS(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
    return now.tv_sec * NS_PER_S + now.tv_nsec;
}

/* A wait goes on for the time that it has left, or under repeated pauses it would never end. */
static long call_to_its_end(long number, long argument[]) {
    bool has_ms = (number == SYS_epoll_wait || number == SYS_epoll_pwait) && (int)argument[3] > 0;
    long *span = number == SYS_rt_sigtimedwait && argument[2] ? argument + 2 : number == SYS_semtimedop && argument[3] ? argument + 3 : NULL;
    long began_ns = has_ms || span ? now_ns() : 0, given = span ? *span : (int)argument[3];
    unsigned handled_before = *handled();
    for (struct timespec left;;) {
        long result = kernel_call(number, argument[0], argument[1], argument[2], argument[3], argument[4], argument[5]);
        if (result != -EINTR || number == SYS_close || *handled() != handled_before || may_have_handled_unseen()) return result;
        long waited_ns = began_ns ? now_ns() - began_ns : 0;
        if (has_ms) argument[3] = MAX(0, given - waited_ns / NS_PER_MS);
        if (span) {
            const struct timespec *whole = (void *)given;
            long left_ns = MIN(whole->tv_sec, INT_MAX) * NS_PER_S + whole->tv_nsec - waited_ns;
            left = left_ns > 0 ? (struct timespec){left_ns / NS_PER_S, left_ns % NS_PER_S} : (struct timespec){0};
            *span = (long)&left;
        }
    }
}

#ifdef RUNNER /* its model has no programs, pipes or sockets */
#define call_with_lookouts call_to_its_end
#define disks_count_write(...)
#else
static long call_with_lookouts(long number, long argument[]) {
    disks_look_before(number, argument);
    unsigned pauses = pauses_before(number, argument);
    long result = call_to_its_end(number, argument);
    disks_count_write(number, result);
    pauses_after(number, argument, result, pauses);
    return result;
}

void trouble_judge_transfers(void) {
    if (pauses_cut_a_transfer()) end_instance(FIRST_SIGNAL + sizeof ERRORS / sizeof *ERRORS);
}
#endif

long trouble_call(long number, long a, long b, long c, long d, long e, long f) {
    if (!is_watching || f == OWN_CALL_MARK || (first_is_excused && pthread_equal(pthread_self(), first_thread))) {
        long result = kernel_call(number, a, b, c, d, e, f);
        disks_count_write(number, result);
        if (number == SYS_clone && !result) is_watching = false; /* a scout or a saver, whose work is checked */
        return result;
    }
    long argument[] = {a, b, c, d, e, f}, result = call_with_lookouts(number, argument);
    switch (number) {
    case SYS_write: case SYS_pwrite64: case SYS_writev: case SYS_pwritev: case SYS_pwritev2:
        result = finish_write(result, number, argument);
        break;
    case SYS_read: case SYS_pread64:
        if (0 < result && result < c) judge_next_byte(argument, number == SYS_read ? OURS(SYS_lseek, a, 0, SEEK_CUR) : d + result);
        break;
    case SYS_sendfile: case SYS_copy_file_range: { /* only going on tells the source's end from a full disk */
        long *size = argument + (number == SYS_sendfile ? 3 : 4), more = result;
        while (more > 0 && result < MOST_BYTES_AT_ONCE && (*size -= more) && is_on_a_disk(a)) {
            judge(more = call_to_its_end(number, argument), number, argument);
            result += MAX(more, 0);
        }
    }
    }
    if (result < 0) judge(result, number, argument);
    return result;
}

#else
void trouble_judge_transfers(void) {}
#endif
