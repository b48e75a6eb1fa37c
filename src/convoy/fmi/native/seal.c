/* Seals a scout: it can change nothing outside its own memory,. An attempt to write to a file, as to a
 * log, seems to succeed and does nothing. Any other attempt ends it, and so does reading from a file.
 *
 * This keeps an honest model from harming its real instance. It is no sandbox for a hostile one, which
 * already runs unsealed in the worker.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <ucontext.h>
#include <unistd.h>

#include "place.h"
#include "scout.h"

#if defined(__x86_64__)
#define ARCHITECTURE AUDIT_ARCH_X86_64
#define ARGUMENTS(m) {m.gregs[REG_RDI], m.gregs[REG_RSI], m.gregs[REG_RDX]}
#define RESULT(m) m.gregs[REG_RAX]
#else
#define ARCHITECTURE AUDIT_ARCH_AARCH64
#define ARGUMENTS(m) {m.regs[0], m.regs[1], m.regs[2]}
#define RESULT(m) m.regs[0]
#endif

#ifndef SYS_close_range
#define SYS_close_range 436
#endif

/* In mprotect's unused fourth argument. Without it, a model could make a shared mapping writable again. */
enum { OUR_MPROTECT = 0x5c0a7ed };

bool protect(uintptr_t start, uintptr_t end, int protection) {
    return start >= end || !syscall(SYS_mprotect, start, end - start, protection, (long)OUR_MPROTECT);
}

/* Allocates nothing, as that could change the map that it reads. */
bool each_mapping(bool (*visit)(Mapping, void *), void *argument) {
    int fd = open("/proc/self/maps", O_RDONLY);
    if (fd < 0) return false;
    char text[16384];
    size_t held = 0;
    ssize_t size;
    bool ok = true;
    while (ok && (size = read(fd, text + held, sizeof text - held)) > 0) {
        char *line = text, *end = text + held + size;
        for (char *stop; ok && (stop = memchr(line, '\n', end - line)); line = stop + 1) {
            char *at;
            Mapping mapping = {.start = strtoull(line, &at, 16)};
            mapping.end = strtoull(at + 1, &at, 16);
            mapping.protection =
                (at[1] == 'r' ? PROT_READ : 0) | (at[2] == 'w' ? PROT_WRITE : 0) | (at[3] == 'x' ? PROT_EXEC : 0);
            mapping.shared = at[4] == 's';
            ok = visit(mapping, argument);
        }
        memmove(text, line, held = end - line);
    }
    close(fd);
    return ok && size == 0;
}

static bool freeze_if_shared(Mapping mapping, void *board) {
    if (!mapping.shared || !(mapping.protection & PROT_WRITE) || mapping.start == (uintptr_t)board) return true;
    return protect(mapping.start, mapping.end, mapping.protection & ~PROT_WRITE);
}

static void close_between(unsigned first, unsigned last) {
    if (first > last || !syscall(SYS_close_range, first, last, 0)) return;
    for (unsigned fd = first; fd <= last && fd < 4096; fd++) close(fd); /* before Linux 5.9 */
}

/* What a scout prints is dropped, so that a talkative model can have scouts too. */
bool seal_memory_and_files(const Scout *scout) {
    unsigned low = scout->request_fd, high = scout->reply_fd;
    if (low > high) low = scout->reply_fd, high = scout->request_fd;
    if (low <= STDERR_FILENO) return errno = EBADF, false;
    int null = open("/dev/null", O_WRONLY);
    if (null < 0 || dup2(null, STDOUT_FILENO) < 0 || dup2(null, STDERR_FILENO) < 0) return false;
    places_seal();
    close(STDIN_FILENO);
    close_between(STDERR_FILENO + 1, low - 1);
    close_between(low + 1, high - 1);
    close_between(high + 1, ~0u);
    return each_mapping(freeze_if_shared, (void *)scout->board);
}

static bool map_is_fixed;

/* Whatever a scout opens for writing. No file has this number, as the seal has closed them. */
static int pretended_fd;

/* A model that opens a file in any other way wants to know whether it is there, or what it holds. */
static bool opens_to_write(long flags) {
    if (flags & O_EXCL) return false;
    return (flags & O_ACCMODE) == O_WRONLY || ((flags & O_ACCMODE) == O_RDWR && flags & O_CREAT);
}

/* Answers in the kernel's place. The call itself is never made. */
static bool pretend(int call, const long argument[3], long *result) {
    switch (call) {
    case SYS_write: case SYS_pwrite64: return *result = argument[2], true;
    case SYS_writev: case SYS_pwritev:
        *result = 0;
        for (int i = 0; i < (int)argument[2]; i++) *result += ((const struct iovec *)argument[1])[i].iov_len;
        return true;
    case SYS_openat: return *result = pretended_fd, opens_to_write(argument[2]);
#if defined(__x86_64__)
    case SYS_open: return *result = pretended_fd, opens_to_write(argument[1]);
    case SYS_creat: return *result = pretended_fd, true;
#endif
    }
    return false;
}

static void on_forbidden_call(int signal, siginfo_t *call, void *context) {
    ucontext_t *caller = context;
    long result;
    if (call->si_arch == ARCHITECTURE && pretend(call->si_syscall, (long[])ARGUMENTS(caller->uc_mcontext), &result)) {
        RESULT(caller->uc_mcontext) = result;
        return;
    }
    switch (call->si_syscall) {
    case SYS_tgkill: scout_end(CRASHED, SIGABRT);
    case SYS_brk: case SYS_mmap: case SYS_munmap: case SYS_mremap: case SYS_madvise: case SYS_rt_sigaction:
        if (map_is_fixed) scout_end(MAP_CHANGED, call->si_syscall);
    }
    scout_end(FORBIDDEN_CALL, call->si_syscall);
}

#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define RETURN(action) BPF_STMT(BPF_RET | BPF_K, action)
#define SKIP_UNLESS(value, count) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 0, count)
#define ALWAYS(call, action) SKIP_UNLESS(SYS_##call, 1), RETURN(action)
/* Looks at an argument's low 32 bits, and leaves the call's number loaded for the next rule. */
#define WHEN(call, argument, mask, value, action)                                                     \
    SKIP_UNLESS(SYS_##call, 5), LOAD(args[argument]), BPF_STMT(BPF_ALU | BPF_AND | BPF_K, mask), \
        SKIP_UNLESS(value, 1), RETURN(action), LOAD(nr)
#define ON_FD(call, fd, action) WHEN(call, 0, ~0u, fd, action)
#define ON_OUTPUT(call, action) ON_FD(call, STDOUT_FILENO, action), ON_FD(call, STDERR_FILENO, action)

bool seal_calls(const Scout *scout) {
    const uint32_t allow = SECCOMP_RET_ALLOW, end = SECCOMP_RET_TRAP, fail = SECCOMP_RET_ERRNO | ENOTTY;
    const uint32_t succeed = SECCOMP_RET_ERRNO; /* gives 0, and does not make the call */
    const uint32_t unless_fixed = scout->rewinds ? end : allow;
    struct sock_filter rules[] = {
        LOAD(arch),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ARCHITECTURE, 1, 0),
        RETURN(end),
        LOAD(nr),
        ON_FD(read, scout->request_fd, allow),
        ON_FD(write, scout->reply_fd, allow),
        WHEN(mprotect, 3, ~0u, OUR_MPROTECT, allow),
        ALWAYS(rt_sigreturn, allow),
        ALWAYS(exit_group, allow),
        ON_OUTPUT(write, allow),
        ON_OUTPUT(writev, allow),
        ALWAYS(fstat, fail), /* stdio asks before its first write */
        WHEN(newfstatat, 3, AT_EMPTY_PATH, AT_EMPTY_PATH, fail),
        ON_OUTPUT(ioctl, fail),
        WHEN(ioctl, 1, ~0u, TCGETS, fail),
        ALWAYS(close, succeed),
        ALWAYS(lseek, succeed),
        ALWAYS(fsync, succeed),
        ALWAYS(fdatasync, succeed),
        ALWAYS(ftruncate, succeed),
        ALWAYS(flock, succeed),
        ALWAYS(renameat, succeed), /* these rotate a log */
        ALWAYS(renameat2, succeed),
        ALWAYS(unlinkat, succeed),
        ALWAYS(mkdirat, succeed),
#if defined(__x86_64__)
        ALWAYS(rename, succeed),
        ALWAYS(unlink, succeed),
        ALWAYS(mkdir, succeed),
#endif
        WHEN(fcntl, 1, ~0u, F_GETFD, succeed),
        WHEN(fcntl, 1, ~0u, F_SETFD, succeed),
        WHEN(fcntl, 1, ~0u, F_SETLK, succeed),
        WHEN(fcntl, 1, ~0u, F_SETLKW, succeed),
        WHEN(ioctl, 1, ~0u, FIOCLEX, succeed),
        ALWAYS(brk, unless_fixed),
        ALWAYS(munmap, unless_fixed),
        ALWAYS(mremap, unless_fixed),
        WHEN(mmap, 3, MAP_ANONYMOUS | MAP_TYPE, MAP_ANONYMOUS | MAP_PRIVATE, unless_fixed),
        WHEN(madvise, 2, ~0u, MADV_DONTNEED, unless_fixed),
        ALWAYS(rt_sigaction, unless_fixed),
        ALWAYS(rt_sigprocmask, allow),
        WHEN(futex, 1, ~0u, FUTEX_WAKE_PRIVATE, allow), /* pthread_once does this, even with one thread */
        ALWAYS(clock_gettime, allow),
        ALWAYS(gettimeofday, allow),
        ALWAYS(getrusage, allow),
        ALWAYS(times, allow),
        ALWAYS(clock_nanosleep, allow),
        ALWAYS(nanosleep, allow),
        ALWAYS(restart_syscall, allow),
        ALWAYS(sched_yield, allow),
        ALWAYS(getpid, allow),
        ALWAYS(gettid, allow),
        RETURN(end),
    };
    map_is_fixed = scout->rewinds;
    pretended_fd = MAX(scout->request_fd, scout->reply_fd) + 1;
    struct sigaction action = {.sa_sigaction = on_forbidden_call, .sa_flags = SA_SIGINFO | SA_ONSTACK};
    struct sock_fprog program = {sizeof rules / sizeof *rules, rules};
    return !sigaction(SIGSYS, &action, NULL) && !prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) &&
           !prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program);
}
