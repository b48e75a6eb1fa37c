/* Seals a scout: it can change nothing outside its own memory. What it prints or writes to an open log is
 * dropped. Any other attempt ends it, as does any question whose answer might not be the one that its real unit gets.
 *
 * This keeps an honest model from harming its real instance. It is no sandbox for a hostile one, which
 * already runs unsealed in the worker.
 */
#define _GNU_SOURCE
#include <dirent.h>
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
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/time.h>
#include <time.h>
#include <ucontext.h>
#include <unistd.h>

#include "place.h"
#include "scout.h"

#if defined(__x86_64__)
#define ARCHITECTURE AUDIT_ARCH_X86_64
#define ARGUMENTS(m) {m.gregs[REG_RDI], m.gregs[REG_RSI], m.gregs[REG_RDX], m.gregs[REG_R10]}
#define RESULT(m) m.gregs[REG_RAX]
#else
#define ARCHITECTURE AUDIT_ARCH_AARCH64
#define ARGUMENTS(m) {m.regs[0], m.regs[1], m.regs[2], m.regs[3]}
#define RESULT(m) m.regs[0]
#endif

/* A model's own could make a shared mapping writable again. */
bool protect(uintptr_t start, uintptr_t end, int protection) {
    return start >= end || !OWN_CALL(SYS_mprotect, start, end - start, protection);
}

/* Allocates nothing, as that could change the map that it reads. */
bool each_mapping(bool (*visit)(Mapping, void *), void *argument) {
    int fd = OWN_CALL(SYS_openat, AT_FDCWD, "/proc/self/maps", O_RDONLY);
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
            mapping.inode = strtoull(strchr(strchr(at + 6, ' ') + 1, ' '), NULL, 10); /* after the offset and the device */
            ok = visit(mapping, argument);
        }
        memmove(text, line, held = end - line);
    }
    close(fd);
    return ok && size == 0;
}

#ifdef WINE /* its heaps grow by mprotect, which is harmless outside shared memory */
enum { MOST_SHARED = 256 };
static Mapping shared[MOST_SHARED];
static size_t shared_count;

static bool is_private(uintptr_t start, uintptr_t end) {
    for (size_t i = 0; i < shared_count; i++)
        if (i == MOST_SHARED || (start < shared[i].end && shared[i].start < end)) return false;
    return true;
}
#endif

static bool freeze_if_shared(Mapping mapping, void *board) {
#ifdef WINE
    if (mapping.shared) shared[shared_count++ % MOST_SHARED] = mapping;
#endif
    if (!mapping.shared || !(mapping.protection & PROT_WRITE) || mapping.start == (uintptr_t)board) return true;
    return protect(mapping.start, mapping.end, mapping.protection & ~PROT_WRITE);
}

static bool close_files(const Scout *scout, int also_kept_fd) {
    DIR *folder = opendir("/proc/self/fd");
    if (!folder) return false;
    for (struct dirent *entry; (entry = readdir(folder));) {
        int fd = atoi(entry->d_name);
        if (fd <= STDERR_FILENO || fd == dirfd(folder) || fd == scout->request_fd || fd == scout->reply_fd) continue;
        if (fd == also_kept_fd) continue;
        if (!logs_note(fd)) close(fd);
    }
    close(STDIN_FILENO);
    return !closedir(folder);
}

/* What a scout prints is dropped, so that a talkative model can have scouts too. */
bool seal_memory_and_files(const Scout *scout, int also_kept_fd) {
    if (scout->request_fd <= STDERR_FILENO || scout->reply_fd <= STDERR_FILENO) return errno = EBADF, false;
    int null = open("/dev/null", O_WRONLY);
    if (null < 0 || dup2(null, STDOUT_FILENO) < 0 || dup2(null, STDERR_FILENO) < 0) return false;
    places_seal();
    if (null > STDERR_FILENO) close(null);
    return close_files(scout, also_kept_fd) && each_mapping(freeze_if_shared, (void *)scout->board);
}

static bool map_is_fixed;

static pid_t real_process, real_thread;

void seal_pass_for(pid_t process, pid_t thread) { real_process = process, real_thread = thread; }

/* For a process with no vdso. The kernel could not write the time into a page that rewind.c has protected. */
static bool tell_time(int call, const long argument[4], long *result) {
    struct timespec now;
    if (OWN_CALL(SYS_clock_gettime, call == SYS_clock_gettime ? argument[0] : CLOCK_REALTIME, &now)) return false;
    *result = 0;
    if (call == SYS_clock_gettime) return *(struct timespec *)argument[1] = now, true;
    if (call == SYS_gettimeofday && argument[0]) {
        if (argument[1]) *(struct timezone *)argument[1] = (struct timezone){0};
        return *(struct timeval *)argument[0] = (struct timeval){now.tv_sec, now.tv_nsec / 1000}, true;
    }
#ifdef SYS_time
    if (call == SYS_time) return *result = *(argument[0] ? (time_t *)argument[0] : result) = now.tv_sec, true;
#endif
    return false;
}

/* qsort asks how much memory the machine has, once in a process. As for the time, the kernel writes to our stack. */
static bool tell_memory(struct sysinfo *to, long *result) {
    struct sysinfo facts;
    if (!to || OWN_CALL(SYS_sysinfo, &facts)) return false;
    return *to = facts, *result = 0, true;
}

/* Answers in the kernel's place. */
static bool answer(int call, const long argument[4], long *result) {
    if (call == SYS_getpid) return *result = real_process, true;
    if (call == SYS_gettid) return *result = real_thread, true;
    if (call == SYS_sysinfo) return tell_memory((void *)argument[0], result);
    if (call == SYS_rt_sigaction && !map_is_fixed)
        return *result = OWN_CALL(call, argument[0], argument[1], argument[2], argument[3]) ? -errno : 0, true;
#ifdef WINE
    if (call == SYS_mprotect && is_private(argument[0], argument[0] + argument[1])) {
        if (map_is_fixed) scout_end(MAP_CHANGED, call);
        return *result = protect(argument[0], argument[0] + argument[1], argument[2]) ? 0 : -errno, true;
    }
#endif
    return logs_answer(call, argument, result) || tell_time(call, argument, result);
}

static void on_forbidden_call(int signal, siginfo_t *call, void *context) {
    ucontext_t *caller = context;
    long result;
    if (call->si_arch == ARCHITECTURE && answer(call->si_syscall, (long[])ARGUMENTS(caller->uc_mcontext), &result)) {
        RESULT(caller->uc_mcontext) = result;
        return;
    }
    switch (call->si_syscall) {
    case SYS_tgkill: scout_end(CRASHED, SIGABRT);
    case SYS_exit_group: scout_end(CRASHED, 0); /* with no signal */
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
#define OURS(call) WHEN(call, 5, ~0u, OWN_CALL_MARK, SECCOMP_RET_ALLOW)
#define ON_FD(call, fd, action) WHEN(call, 0, ~0u, fd, action)
#define ON_OUTPUT(call, action) ON_FD(call, STDOUT_FILENO, action), ON_FD(call, STDERR_FILENO, action)

bool seal_calls(const Scout *scout) {
    const uint32_t allow = SECCOMP_RET_ALLOW, end = SECCOMP_RET_TRAP, fail = SECCOMP_RET_ERRNO | ENOTTY;
    const uint32_t unless_fixed = scout->rewinds ? end : allow;
    struct sock_filter rules[] = {
        LOAD(arch),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ARCHITECTURE, 1, 0),
        RETURN(end),
        LOAD(nr),
        ON_FD(read, scout->request_fd, allow),
        ON_FD(write, scout->reply_fd, allow),
        OURS(mprotect),
        OURS(clock_gettime),
        OURS(sysinfo),
#ifdef RUNNER
        OURS(openat), OURS(pread64), OURS(fstat), OURS(close), /* for scout_folder.c */
        OURS(rt_sigaction), WHEN(rt_sigaction, 0, ~0u, SIGSEGV, end), /* or it could wait for the guard */
#endif
        ALWAYS(rt_sigreturn, allow),
        OURS(exit_group),
        ON_OUTPUT(write, allow),
        ON_OUTPUT(writev, allow),
        ON_OUTPUT(lseek, allow),
        ON_OUTPUT(fstat, fail), /* stdio asks before its first write */
        ON_OUTPUT(newfstatat, fail),
        ON_FD(dup, STDERR_FILENO, fail), /* perror then writes to stderr itself */
        WHEN(ioctl, 1, ~0u, TCGETS, fail), /* no file of a worker's is a terminal */
        ALWAYS(brk, unless_fixed),
        ALWAYS(munmap, unless_fixed),
        ALWAYS(mremap, unless_fixed),
        WHEN(mmap, 3, MAP_ANONYMOUS | MAP_TYPE, MAP_ANONYMOUS | MAP_PRIVATE, unless_fixed),
        WHEN(madvise, 2, ~0u, MADV_DONTNEED, unless_fixed),
        ALWAYS(rt_sigaction, unless_fixed),
        ALWAYS(rt_sigprocmask, allow),
        WHEN(futex, 1, ~0u, FUTEX_WAKE_PRIVATE, allow), /* pthread_once does this, even with one thread */
        ALWAYS(getrusage, allow),
        ALWAYS(times, allow),
        ALWAYS(clock_nanosleep, allow),
        ALWAYS(nanosleep, allow),
        ALWAYS(restart_syscall, allow),
        ALWAYS(sched_yield, allow),
        RETURN(end),
    };
    map_is_fixed = scout->rewinds;
    struct sigaction action = {.sa_sigaction = on_forbidden_call, .sa_flags = SA_SIGINFO | SA_ONSTACK};
    struct sock_fprog program = {sizeof rules / sizeof *rules, rules};
    return !sigaction(SIGSYS, &action, NULL) && !OWN_CALL(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1) &&
           !OWN_CALL(SYS_prctl, PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program);
}
