/* A scout's life. It never returns to Python. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <math.h>
#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "../runner/clock.h"
#include "scout.h"

enum {
    NICENESS = 19,
    SET_CPUID = 0x1012, /* of arch_prctl */
    SPANS = 16, /* checkpoints lie at least this share of a window apart... */
    THRIFT = 20, /* ...and the steps between two take this many times as long as one checkpoint does */
};

/* The step after which each slot's checkpoint was taken, or NONE. Slot 0 outlasts the others, so
 * it is never past the front. */
enum { NONE = -1 };
typedef struct {
    int64_t rows[CHECKPOINTS];
    double cost_s, due_s;
} Marks;

bool scouts_are_siblings;
static volatile Board *board;

void scout_exit(int status) {
    for (;;) OWN_CALL(SYS_exit_group, status);
}

void scout_end(Ending ending, int64_t detail) {
    board->detail = detail;
    board->ending = ending;
    scout_exit(0);
}

static void on_crash(int signal, siginfo_t *facts, void *context) {
    if (signal != SIGSEGV || !clock_answer_trap(context)) scout_end(CRASHED, signal);
}

/* It runs before the handlers of the worker's libraries, which might close files or wait for threads. */
static void on_models_exit(int status, void *unused) { scout_end(CRASHED, 0); }

/* The worker's handlers make no sense here, and a crash on a wild guess deserves no core dump. */
static void replace_signal_handlers(void) {
    for (int number = 1; number < NSIG; number++) signal(number, SIG_DFL);
    const struct sigaction ending = {.sa_sigaction = on_crash, .sa_flags = SA_SIGINFO};
    const int crashes[] = {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGABRT};
    for (size_t i = 0; i < sizeof crashes / sizeof *crashes; i++) sigaction(crashes[i], &ending, NULL);
    sigset_t none;
    sigemptyset(&none);
    sigprocmask(SIG_SETMASK, &none, NULL);
    setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
}

static void mark(Marks *marks, int slot, int64_t row) {
    double before_s = monotonic_s();
    rewind_checkpoint(slot);
    double now_s = monotonic_s();
    marks->rows[slot] = row;
    if (!slot) board->base = row;
    marks->cost_s = fmin(now_s - before_s, 2 * marks->cost_s); /* one that was interrupted counts for little */
    marks->due_s = now_s + THRIFT * marks->cost_s;
}

static int latest_slot(const Marks *marks, int64_t at_most_row) {
    int latest = 0;
    for (int slot = 1; slot < rewind_room(); slot++)
        if (marks->rows[slot] <= at_most_row && marks->rows[slot] > marks->rows[latest]) latest = slot;
    return latest;
}

/* Goes back to the last checkpoint that still stands, and gives its row. */
static int64_t go_back(Marks *marks, const Request *request) {
    int slot = latest_slot(marks, request->valid), base = latest_slot(marks, MIN(request->front, request->valid));
    if (base) { /* slot 0 follows the front, or a scout that lost the others would go back ever further */
        rewind_promote(base);
        board->base = marks->rows[0] = marks->rows[base];
    }
    rewind_back(slot);
    int64_t row = marks->rows[slot];
    for (slot = 1; slot < CHECKPOINTS; slot++)
        if (slot >= rewind_room() || marks->rows[slot] > row || marks->rows[slot] <= marks->rows[0])
            marks->rows[slot] = NONE;
    return row;
}

/* Checkpoints before the last one that stood are spare, but for those on either side of the front. */
static int spare_slot(const Marks *marks, const Request *request) {
    int64_t next_row = INT64_MAX, stood_row = marks->rows[latest_slot(marks, request->valid)];
    for (int slot = 1; slot < rewind_room(); slot++)
        if (marks->rows[slot] > request->front) next_row = MIN(next_row, marks->rows[slot]);
    for (int slot = 1, base = latest_slot(marks, request->front); slot < rewind_room(); slot++)
        if (marks->rows[slot] < stood_row && marks->rows[slot] != next_row && slot != base) return slot;
    return NONE;
}

/* The next round's first changed input most likely lies a little past this round's, so slots fill from there. */
static void mark_if_due(Marks *marks, const Request *request, int64_t row, double now_s) {
    if (row <= request->front || now_s < marks->due_s) return;
    if ((row - marks->rows[latest_slot(marks, row)]) * SPANS < request->last - request->front) return;
    int slot = spare_slot(marks, request);
    if (slot == NONE) marks->due_s = now_s + THRIFT * marks->cost_s;
    else mark(marks, slot, row);
}

/* False if a model failed in it. */
static bool take_step(const Scout *scout, Listener *listener, int64_t step) {
    Cell *inputs = scout_inputs(scout, step);
    size_t at = step % scout->capacity_rows * scout->signal_count;
    if (listener->count) echo_adjust(listener, step, inputs);
    board->steps++;
    if (!loop_step(scout->loop, (const char *)inputs, NULL)) return false;
    for (size_t i = 0; i < scout->signal_count; i++) {
        int32_t cell = scout->signals[i];
        scout->outputs[at + i] = cell < 0 ? scout->loop->unrounded[~cell] : scout->loop->reading[cell];
    }
    if (listener->count) echo_listen(listener, step, scout->expected + at, scout->outputs + at);
    __atomic_store_n(&board->done, step, __ATOMIC_RELEASE); /* the row is whole, even if we hang next */
    return true;
}

/* Its variables live on the part of the stack that is never rewound. */
static __attribute__((noinline)) void serve(Scout scout, Probe *probe) {
    int64_t done = scout.loop->step;
    Marks marks = {.cost_s = 1e-5};
    for (int slot = 1; slot < CHECKPOINTS; slot++) marks.rows[slot] = NONE;
    if (scout.rewinds) mark(&marks, 0, done);
    Request request;
    Listener listener;
    while (read(scout.request_fd, &request, sizeof request) == sizeof request) {
        if (request.valid < done || scout.loop->failure.kind) {
            if (!scout.rewinds) return;
            done = go_back(&marks, &request);
            __atomic_store_n(&board->done, done, __ATOMIC_RELEASE);
        }
        echo_begin(&listener, &scout, &request);
        bool probes = probe && request.nudge > 0 && request.probe_blocks > 0;
        for (Watch watch = {monotonic_s(), 1, 1}; done < request.last;) {
            if (scout.rewinds && done == request.front && done > marks.rows[0]) mark(&marks, 0, done);
            if (scout.rewinds && watch.left == watch.steps) mark_if_due(&marks, &request, done, watch.now_s);
            if (probes && done % BLOCK_STEPS == 0 && done + BLOCK_STEPS > MAX(request.valid, request.front) &&
                done + BLOCK_STEPS <= request.last)
                probe_consider(probe, &scout, &request);
            if ((board->failed = !take_step(&scout, &listener, done + 1))) break;
            done++;
            if (scout.rewinds) rewind_note_step();
            if (probes) probe_note_step(probe, &scout, &request);
            if (time_after_step(&watch) >= request.deadline_s) break;
        }
        if (probes) probe_abandon(probe);
        if (write(scout.reply_fd, "", 1) != 1) return;
    }
}

static __attribute__((noinline, noreturn)) void live(Scout scout) {
    OWN_CALL(SYS_prctl, PR_SET_NAME, "convoy-scout");
    OWN_CALL(SYS_setpriority, PRIO_PROCESS, 0, NICENESS);
    OWN_CALL(SYS_sched_setscheduler, 0, SCHED_BATCH, &(struct sched_param){0}); /* being woken, it interrupts nobody */
#ifdef RUNNER
    OWN_CALL(SYS_arch_prctl, SET_CPUID, 1); /* in a virtual machine, that trap makes each wake-up cost 35 µs more */
#endif
    on_exit(on_models_exit, NULL);
    Probe *probe = scout.rewinds ? probe_new(&scout) : NULL;
    if ((scout.rewinds && !rewind_begin(&scout, __builtin_frame_address(0))) || !seal_calls(&scout))
        scout_end(NOT_SEALED, errno);
    serve(scout, probe);
    scout_exit(0);
}

size_t scout_lay_out(Scout *scout, char *shared) {
    size_t head_bytes = sizeof(Board) + ECHOES_BYTES + MODELS_BYTES, numbers = (scout->signal_count + scout->pin_count + 1) / 2;
    size_t inputs = scout->capacity_rows * scout->input_cells, signals = scout->capacity_rows * scout->signal_count;
    if (shared) {
        scout->board = (Board *)shared;
        scout->echoes = (const Echo *)(shared + sizeof(Board));
        scout->models = shared + sizeof(Board) + ECHOES_BYTES;
        scout->signals = (const int32_t *)(shared + head_bytes);
        scout->pins = scout->signals + scout->signal_count;
        scout->inputs = (Cell *)scout->signals + numbers;
        scout->outputs = scout->inputs + inputs;
        scout->expected = scout->outputs + signals;
    }
    return head_bytes + (numbers + inputs + 2 * signals) * sizeof(Cell);
}

bool read_all(int fd, void *buffer, size_t size) {
    while (size) {
        ssize_t done = read(fd, buffer, size);
        if (done > 0) buffer = (char *)buffer + done, size -= done;
        else if (!done || errno != EINTR) return false;
    }
    return true;
}

/* A fork would show: it runs the models' fork handlers here, and its end sends SIGCHLD and answers their wait().
 * A clone with no exit signal does none of that. This waits until the copy has let go of the models' files, as a lock
 * or a pipe that one of them closes must be free at once. */
pid_t scout_clone(const Scout *scout, bool as_sibling) {
    int ready[2];
    if (OWN_CALL(SYS_pipe2, ready, O_CLOEXEC)) return -1;
    pid_t original = getpid(), thread = syscall(SYS_gettid), parent = as_sibling ? OWN_CALL(SYS_getppid) : original;
    pid_t child = OWN_CALL(SYS_clone, as_sibling ? CLONE_PARENT : 0);
    if (child) {
        close(ready[1]), read_all(ready[0], &(char){0}, 1), close(ready[0]);
        return child;
    }
    board = scout->board;
    if (OWN_CALL(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL) || OWN_CALL(SYS_getppid) != parent) scout_end(NOT_SEALED, errno);
    replace_signal_handlers();
    scout->loop->progress = &scout->loop->unshared_progress;
    seal_pass_for(original, thread);
    if (!seal_memory_and_files(scout, ready[1])) scout_end(NOT_SEALED, errno);
    if (write(ready[1], "", 1) != 1 || close(ready[1])) scout_end(NOT_SEALED, errno);
    return 0;
}

pid_t scout_fork(Scout scout, int shared_fd) {
    size_t size = scout_lay_out(&scout, NULL);
    void *shared = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED, shared_fd, 0);
    if (shared == MAP_FAILED) return -1;
    scout_lay_out(&scout, shared);
    pid_t child = scout_clone(&scout, scouts_are_siblings);
    if (child == 0) live(scout);
    munmap(shared, size);
    return child;
}
