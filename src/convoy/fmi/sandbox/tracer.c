/* A program that watches, by ptrace(2), the calls that libc_calls.c cannot see: those of an instance's programs, Wine among
 * them. trouble.c judges the answers, and asks for each thread. See journal/hosts-trouble.md.
 *
 * Its parent is the instance, and its standard input is a file with a `Tracing`.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/futex.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/user.h>
#include <sys/wait.h>

#include "../native/own_call.h"
#include "../native/trouble.h"

enum { PATIENCE_S = 2, MOST_THREADS = 1 << 22, CODE_OF_32_BITS = 0x23, RESTART_UNLESS_HANDLED = 514 /* the kernel's ERESTARTNOHAND */ };

typedef enum { IGNORED, JUDGED, OPENS, READS, WRITES, WAITS, POLLS, TRACES } Kind;

/* Each has its number in 32-bit programs too. signal(7) lists the waits that a pause interrupts. */
#define CALL(kind, name, of_32_bits) {kind, SYS_##name, of_32_bits}
static const struct { Kind kind; int number, of_32_bits; } CALLS[] = {
    CALL(OPENS, open, 5), CALL(OPENS, openat, 295), CALL(OPENS, creat, 8),
    CALL(READS, read, 3), CALL(READS, pread64, 180), CALL(READS, readv, 145), CALL(READS, preadv, 333), CALL(READS, preadv2, 378),
    CALL(WRITES, write, 4), CALL(WRITES, pwrite64, 181), CALL(WRITES, writev, 146), CALL(WRITES, pwritev, 334), CALL(WRITES, pwritev2, 379),
    CALL(JUDGED, sendfile, 239), CALL(JUDGED, copy_file_range, 377), CALL(JUDGED, splice, 313), CALL(JUDGED, fallocate, 324),
    CALL(JUDGED, close, 6), CALL(JUDGED, fsync, 118), CALL(JUDGED, fdatasync, 148), CALL(JUDGED, msync, 144),
    CALL(JUDGED, truncate, 92), CALL(JUDGED, truncate, 193), CALL(JUDGED, ftruncate, 93), CALL(JUDGED, ftruncate, 194),
    CALL(JUDGED, stat, 195), CALL(JUDGED, lstat, 196), CALL(JUDGED, fstat, 197), CALL(JUDGED, newfstatat, 300), CALL(JUDGED, statx, 383),
    CALL(JUDGED, access, 33), CALL(JUDGED, faccessat, 307), CALL(JUDGED, readlink, 85), CALL(JUDGED, readlinkat, 305),
    CALL(JUDGED, getdents64, 220), CALL(JUDGED, chdir, 12), CALL(JUDGED, mkdir, 39), CALL(JUDGED, mkdirat, 296), CALL(JUDGED, mknodat, 297),
    CALL(JUDGED, rename, 38), CALL(JUDGED, renameat, 302), CALL(JUDGED, renameat2, 353), CALL(JUDGED, link, 9), CALL(JUDGED, linkat, 303),
    CALL(JUDGED, symlink, 83), CALL(JUDGED, symlinkat, 304), CALL(JUDGED, unlink, 10), CALL(JUDGED, unlinkat, 301), CALL(JUDGED, rmdir, 40),
    CALL(JUDGED, chmod, 15), CALL(JUDGED, fchmod, 94), CALL(JUDGED, fchmodat, 306), CALL(JUDGED, execve, 11),
    CALL(JUDGED, dup, 41), CALL(JUDGED, pipe, 42), CALL(JUDGED, pipe2, 331), CALL(JUDGED, socket, 359), CALL(JUDGED, socketpair, 360),
    CALL(JUDGED, mmap, INT_MAX), CALL(JUDGED, mremap, INT_MAX), /* 32 bits of addresses run out on any host */
    CALL(WAITS, accept, 102), CALL(WAITS, accept4, 364), CALL(WAITS, connect, 362), CALL(WAITS, recvfrom, 371), CALL(WAITS, recvmsg, 372),
    CALL(WAITS, recvmmsg, 337), CALL(WAITS, sendto, 369), CALL(WAITS, sendmsg, 370), CALL(WAITS, sendmmsg, 345), CALL(WAITS, semop, 117),
    CALL(POLLS, semtimedop, 420), CALL(POLLS, rt_sigtimedwait, 421), CALL(WAITS, rt_sigtimedwait, 177),
    CALL(POLLS, epoll_wait, 256), CALL(POLLS, epoll_pwait, 319),
};

typedef struct {
    pid_t thread;
    Kind kind;
    long number, argument[6], result;
} Call;

static struct {
    long wait_ends_ns;
    bool is_traced, is_leaving;
} threads[MOST_THREADS]; /* by id */
static pid_t instance;
static Tracing *tracing;
static struct pollfd events[2]; /* signals, and the instance's end */

static const char *in_proc(pid_t thread, const char *format, long number) {
    static char path[64];
    sprintf(path + sprintf(path, "/proc/%d/", thread), format, number);
    return path;
}

static bool is_of(pid_t thread, pid_t process) { return !access(in_proc(process, "task/%ld", thread), F_OK); }

/* The first that is not 0 of `each` thread's answers, in the process of this one. */
static int any_thread(pid_t thread, int (*each)(pid_t)) {
    int found = 0;
    DIR *all = opendir(in_proc(thread, "task", 0));
    for (struct dirent *entry; all && !found && (entry = readdir(all));) found = each(atoi(entry->d_name));
    if (all) closedir(all);
    return found;
}

static int is_traced(pid_t thread) { return threads[thread].is_traced; }

static int dismiss(pid_t thread) {
    if (is_traced(thread)) threads[thread].is_traced = threads[thread].is_leaving = !ptrace(PTRACE_INTERRUPT, thread, 0, 0);
    return 0;
}

static void leave(pid_t thread, int signal) {
    ptrace(PTRACE_DETACH, thread, 0, signal);
    memset(threads + thread, 0, sizeof *threads);
}

static void serve_once(void);

/* A process can have one tracer. Leak checkers, crash handlers and licence checks want it to be theirs, or none.
 * The caller waits until that is so. */
static void make_way(pid_t caller, pid_t process) {
    any_thread(process, dismiss);
    threads[caller].is_traced = false;
    while (any_thread(process, is_traced)) serve_once(), any_thread(process, dismiss);
    threads[caller].is_traced = true;
}

static void kill_instance(int unused) { kill(instance, SIGKILL), _exit(0); }

/* The caller stands still until the instance has ended. */
static _Noreturn void end_instance(pid_t caller, int ending) {
    signal(SIGALRM, kill_instance), alarm(PATIENCE_S); /* its model may block or catch the signal */
    if (is_of(caller, instance)) {
        ptrace(PTRACE_SETSIGMASK, caller, sizeof(long), &(long){~(1L << (ending - 1))});
        syscall(SYS_tgkill, instance, caller, ending), leave(caller, 0);
    } else {
        kill(instance, ending);
    }
    sigset_t alarms;
    sigemptyset(&alarms), sigaddset(&alarms, SIGALRM), sigprocmask(SIG_UNBLOCK, &alarms, NULL);
    for (;;) serve_once();
}

static bool is_a_status(pid_t thread, int fd) {
    char path[64] = "", name[8] = "";
    if (readlink(in_proc(thread, "fd/%ld", fd), path, sizeof path - 1) < 0) return false;
    int process = 0;
    if (sscanf(path, "/proc/%d/task/%*d/%7s", &process, name) < 2) sscanf(path, "/proc/%*d/%7s", name);
    return !strcmp(name, "status") && is_of(thread, process);
}

static bool peek(pid_t thread, long from, void *to, size_t size) {
    return process_vm_readv(thread, &(struct iovec){to, size}, 1, &(struct iovec){(void *)from, size}, 1, 0) == (ssize_t)size;
}

static long size_to_write(const Call *call, size_t word_bytes) {
    if (call->number == SYS_write || call->number == SYS_pwrite64) return call->argument[2];
    long size = 0;
    for (long i = 0, part = 0; i < (int)call->argument[2]; i++, size += part)
        if (!peek(call->thread, call->argument[1] + (2 * i + 1) * word_bytes, &part, word_bytes)) return 0;
    return size;
}

typedef struct { long position; unsigned flags; } FileState;

static FileState state_of(pid_t thread, int fd) {
    FileState state = {-1};
    FILE *facts = fopen(in_proc(thread, "fdinfo/%ld", fd), "r");
    if (facts && fscanf(facts, "pos: %ld flags: %o", &state.position, &state.flags) < 2) state.position = -1;
    if (facts) fclose(facts);
    return state;
}

/* What a limit of a program's own refuses, it refuses on any host. */
static bool has_lowered(pid_t thread, int resource) {
    struct rlimit theirs, hosts;
    return !prlimit(thread, resource, NULL, &theirs) && !prlimit(instance, resource, NULL, &hosts) && theirs.rlim_cur < hosts.rlim_cur;
}

static void judge(const Call *call, long result) {
    pid_t thread = call->thread;
    if (result == -EFBIG && has_lowered(thread, RLIMIT_FSIZE)) return;
    if (result == -EMFILE && has_lowered(thread, RLIMIT_NOFILE)) return;
    if (result == -ENOMEM && (has_lowered(thread, RLIMIT_AS) || has_lowered(thread, RLIMIT_DATA))) return;
    int signal = trouble_signal(result, call->number, call->argument);
    if (signal) end_instance(thread, signal);
}

/* Of a read or a write. Gives the result that its caller gets. */
static long judge_transfer(Call call, size_t word_bytes) {
    int fd = call.argument[0];
    long result = call.result, size = call.kind == WRITES ? size_to_write(&call, word_bytes) : call.argument[2];
    if (result >= MIN(size, MOST_BYTES_AT_ONCE) || !result || result == -EAGAIN) return result;
    bool lacks_room = call.kind == WRITES && (result > 0 || result == -ENOSPC || result == -EDQUOT);
    if (lacks_room && (fd == 1 || fd == 2) && (state_of(call.thread, fd).flags & LOG_FLAGS) == LOG_FLAGS) return size;
    int ours = call.argument[0] = open(in_proc(call.thread, "fd/%ld", fd), O_PATH);
    if (result < 0) judge(&call, result);
    else if (ours >= 0 && trouble_is_on_a_disk(ours)) {
        if (lacks_room && !has_lowered(call.thread, RLIMIT_FSIZE)) judge(&call, -ENOSPC);
        if (call.number == SYS_read || call.number == SYS_pread64) {
            long next = call.number == SYS_read ? state_of(call.thread, fd).position : call.argument[3] + result;
            struct stat file;
            int again = !fstat(ours, &file) && next < file.st_size ? open(in_proc(call.thread, "fd/%ld", fd), O_NONBLOCK) : -1;
            if (again >= 0 && pread(again, &(char){0}, 1, next) < 0) judge(&call, -errno);
            close(again);
        }
    }
    close(ours);
    return result;
}

/* Unless a program has gone past its file's end, the disk could not give or take the page. */
static void judge_bus_error(pid_t thread) {
    siginfo_t fault;
    if (ptrace(PTRACE_GETSIGINFO, thread, 0, &fault) || fault.si_code != BUS_ADRERR) return;
    FILE *maps = fopen(in_proc(thread, "maps", 0), "r");
    bool is_past_the_end = false;
    for (char line[2 * PATH_MAX], path[sizeof line]; maps && fgets(line, sizeof line, maps);) {
        unsigned long start, end, offset, at = (unsigned long)fault.si_addr & PAGE_MASK;
        struct stat file;
        if (sscanf(line, "%lx-%lx %*s %lx %*s %*s %[^\n]", &start, &end, &offset, path) == 4 && start <= at && at < end)
            is_past_the_end = !stat(path, &file) && offset + at - start >= (unsigned long)file.st_size;
    }
    if (maps) fclose(maps);
    if (!is_past_the_end) judge(&(Call){thread, JUDGED, SYS_fsync}, -ENOSPC);
}

static long timeout_ns(const Call *call) {
    if (call->number == SYS_epoll_wait || call->number == SYS_epoll_pwait) return (int)call->argument[3] * 1000000L;
    struct timespec span;
    long at = call->argument[call->number == SYS_semtimedop ? 3 : 2];
    return peek(call->thread, at, &span, sizeof span) ? MIN(span.tv_sec, INT_MAX) * 1000000000L + span.tv_nsec : -1;
}

/* The kernel begins the wait anew, unless a handler runs. So it ends at the first interruption after its time, if not before. */
static long resume_wait(const Call *call) {
    long ends_ns = threads[call->thread].wait_ends_ns;
    if (call->kind == POLLS && ends_ns && trouble_now_ns() >= ends_ns)
        return call->number == SYS_semtimedop || call->number == SYS_rt_sigtimedwait ? -EAGAIN : 0;
    ptrace(PTRACE_INTERRUPT, call->thread, 0, 0); /* it restarts calls only on its way through a signal or a stop */
    return -RESTART_UNLESS_HANDLED;
}

static Call call_in(pid_t thread, const struct user_regs_struct *r) {
    bool is_narrow = r->cs == CODE_OF_32_BITS;
    for (size_t i = 0; i < sizeof CALLS / sizeof *CALLS; i++) {
        if ((int)r->orig_rax != (is_narrow ? CALLS[i].of_32_bits : CALLS[i].number)) continue;
        if (is_narrow) return (Call){thread, CALLS[i].kind, CALLS[i].number, {r->rbx, r->rcx, r->rdx, r->rsi}, (int)r->rax};
        if (r->r9 != OWN_CALL_MARK) return (Call){thread, CALLS[i].kind, CALLS[i].number, {r->rdi, r->rsi, r->rdx, r->r10}, r->rax};
    }
    bool traces = r->orig_rax == (is_narrow ? 26 : SYS_ptrace);
    long first = is_narrow ? r->rbx : r->rdi, second = is_narrow ? r->rcx : r->rsi;
    if (traces && (first == PTRACE_ATTACH || first == PTRACE_SEIZE)) return (Call){thread, TRACES, .argument = {second}};
    bool invites = !is_narrow && r->orig_rax == SYS_prctl && first == PR_SET_PTRACER && r->r9 != OWN_CALL_MARK &&
                   0 < second && second < MOST_THREADS && !is_traced(second); /* whose attaching would go unseen */
    return (Call){thread, invites || (traces && first == PTRACE_TRACEME) ? TRACES : IGNORED, .argument = {thread}};
}

/* As a call begins or ends. */
static void see_call(pid_t thread) {
    struct user_regs_struct registers;
    if (ptrace(PTRACE_GETREGS, thread, 0, &registers)) return;
    Call call = call_in(thread, &registers);
    long result = call.result, *wait_ends_ns = &threads[thread].wait_ends_ns;
    if (call.kind != POLLS) *wait_ends_ns = 0;
    if (call.kind == TRACES) return make_way(thread, call.argument[0]);
    if (call.kind == IGNORED) return;
    if (result == -ENOSYS) { /* it begins */
        long span_ns = call.kind == POLLS && !*wait_ends_ns ? timeout_ns(&call) : -1;
        if (span_ns >= 0) *wait_ends_ns = trouble_now_ns() + span_ns;
        return;
    }
    if (result == -EINTR && call.number != SYS_close) result = resume_wait(&call);
    else if (call.kind == READS || call.kind == WRITES) result = judge_transfer(call, registers.cs == CODE_OF_32_BITS ? 4 : 8);
    else if (result < 0) judge(&call, result);
    else if (call.kind == OPENS && is_a_status(thread, result)) make_way(thread, thread);
    if (result != -RESTART_UNLESS_HANDLED) *wait_ends_ns = 0;
    if (result != call.result) registers.rax = result, ptrace(PTRACE_SETREGS, thread, 0, &registers);
}

/* A scout or a saver, whose work is checked. */
static bool is_our_clone(pid_t thread) {
    struct user_regs_struct registers;
    return !ptrace(PTRACE_GETREGS, thread, 0, &registers) && registers.orig_rax == SYS_clone && registers.r9 == OWN_CALL_MARK;
}

static void see_stop(pid_t thread, int status) {
    int signal = WSTOPSIG(status), event = status >> 16;
    if (!WIFSTOPPED(status) || event == PTRACE_EVENT_EXIT || (!is_traced(thread) && is_our_clone(thread))) return leave(thread, 0);
    threads[thread].is_traced = true;
    bool is_call = signal == (SIGTRAP | 0x80);
    int passed = is_call || event ? 0 : signal;
    if (is_call) see_call(thread);
    if (passed == SIGBUS) judge_bus_error(thread);
    if (threads[thread].is_leaving) leave(thread, passed);
    else ptrace(event == PTRACE_EVENT_STOP && signal != SIGTRAP ? PTRACE_LISTEN : PTRACE_SYSCALL, thread, 0, passed);
}

static void serve_once(void) {
    struct signalfd_siginfo signals[2];
    if (poll(events, 2, -1) < 0) return;
    if (events[1].revents || read(events[0].fd, signals, sizeof signals) < 0) exit(0);
    for (int status, thread;; see_stop(thread, status)) {
        if ((thread = tracing->asking)) { /* one that has a tracer, or may have none, goes on as it is */
            long options = PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK | PTRACE_O_TRACECLONE |
                           PTRACE_O_TRACEEXEC | PTRACE_O_TRACEEXIT;
            if (!ptrace(PTRACE_SEIZE, thread, 0, options)) ptrace(PTRACE_INTERRUPT, thread, 0, 0);
            tracing->asking = 0;
            syscall(SYS_futex, &tracing->asking, FUTEX_WAKE, INT_MAX);
        }
        if ((thread = waitpid(-1, &status, __WALL | WNOHANG)) <= 0) return;
    }
}

int main(void) {
    instance = getppid();
    trouble_begin(instance);
    tracing = mmap(NULL, sizeof *tracing, PROT_READ | PROT_WRITE, MAP_SHARED, 0, 0);
    sigset_t awaited;
    sigemptyset(&awaited), sigaddset(&awaited, SIGCHLD), sigaddset(&awaited, SIGURG);
    syscall(SYS_close_range, 0, ~0U, 0);
    events[0] = (struct pollfd){signalfd(-1, &awaited, 0), POLLIN};
    events[1] = (struct pollfd){syscall(SYS_pidfd_open, instance, 0), POLLIN};
    if (tracing == MAP_FAILED || events[0].fd < 0 || events[1].fd < 0) return errno;
    pid_t child = fork(); /* a model that waits for all its children must not find this one */
    if (child > 0) tracing->tracer = child;
    if (child) return child < 0 ? errno : 0;
    /* So the kernel marks `tracer` as this process ends, even if nobody reaps it. */
    static struct robust_list_head held;
    static struct robust_list entry = {&held.list};
    held = (struct robust_list_head){{&entry}, (char *)&tracing->tracer - (char *)&entry};
    syscall(SYS_set_robust_list, &held, sizeof held);
    for (;;) serve_once();
}
