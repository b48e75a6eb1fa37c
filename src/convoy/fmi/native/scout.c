/* A scout's life. It never returns to Python. */
#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "scout.h"

enum { NICENESS = 5 };

static volatile Board *board;

void scout_end(Ending ending, int64_t detail) {
    board->detail = detail;
    board->ending = ending;
    _exit(0);
}

static void on_crash(int signal) { scout_end(CRASHED, signal); }

/* The worker's handlers make no sense here, and a crash on a wild guess deserves no core dump. */
static void replace_signal_handlers(void) {
    for (int number = 1; number < NSIG; number++) signal(number, SIG_DFL);
    const int crashes[] = {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGABRT};
    for (size_t i = 0; i < sizeof crashes / sizeof *crashes; i++) signal(crashes[i], on_crash);
    sigset_t none;
    sigemptyset(&none);
    sigprocmask(SIG_SETMASK, &none, NULL);
    setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
}

/* Its variables live on the part of the stack that is never rewound. */
static __attribute__((noinline)) void serve(Scout scout) {
    Loop *loop = scout.loop;
    size_t input_bytes = loop->input_cells * sizeof(Cell), output_bytes = loop->output_cells * sizeof(Cell);
    char *inputs = (char *)(board + 1), *outputs = inputs + scout.capacity_rows * input_bytes;
    int64_t done = 0;
    Request request;
    while (read(scout.request_fd, &request, sizeof request) == sizeof request) {
        if ((uint64_t)request.rows > scout.capacity_rows || (request.rewind && !scout.rewinds)) return;
        if (request.rewind) {
            rewind_back();
            done = 0;
        }
        while (done < request.rows && !loop->failure.kind) {
            if (done == request.checkpoint && scout.rewinds) rewind_checkpoint();
            if (!loop_step(loop, inputs + done * input_bytes, outputs + done * output_bytes)) break;
            __atomic_store_n(&board->done, ++done, __ATOMIC_RELEASE); /* the row is whole, even if we hang next */
            if (monotonic_s() >= request.deadline_s) break;
        }
        if (write(scout.reply_fd, "", 1) != 1) return;
    }
}

static __attribute__((noinline, noreturn)) void live(Scout scout, pid_t worker) {
    board = scout.board;
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) || getppid() != worker) scout_end(NOT_SEALED, errno);
    prctl(PR_SET_NAME, "convoy-scout");
    setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + NICENESS);
    replace_signal_handlers();
    scout.loop->progress = &scout.loop->unshared_progress;
    if (!seal_memory_and_files(&scout) || (scout.rewinds && !rewind_begin(&scout, __builtin_frame_address(0))) ||
        !seal_calls(&scout))
        scout_end(NOT_SEALED, errno);
    if (scout.rewinds) rewind_checkpoint();
    serve(scout);
    _exit(0);
}

pid_t scout_fork(Scout scout) {
    pid_t worker = getpid(), child = fork();
    if (child == 0) live(scout, worker);
    return child;
}
