/* Serialises a unit in a sealed copy of this process, as a model's state may change by being asked for. */
#define _GNU_SOURCE
#include "call.h"

#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "scout.h"

/* What the copy sends before the state. */
typedef struct {
    size_t size;
    char problem[2 * DETAIL_BYTES];
} Head;

static bool write_all(int fd, const char *bytes, size_t size) {
    for (ssize_t done; size; bytes += done, size -= done)
        if ((done = write(fd, bytes, size)) < 0) return false;
    return true;
}

static __attribute__((noreturn)) void serialize_and_end(const Scout *copy, Unit *unit) {
    Head head = {0};
    char *bytes = NULL;
    unit_enter(copy->loop, unit);
    if (!seal_calls(copy)) scout_end(NOT_SEALED, errno);
    bool ok = unit_serialize(copy->loop, unit, &bytes, &head.size);
    if (!ok) strcpy(head.problem, copy->loop->failure.detail);
    scout_exit(!(write_all(copy->reply_fd, (char *)&head, sizeof head) && ok && write_all(copy->reply_fd, bytes, head.size)));
}

/* False, with no refusal, if the copy ended without a word. */
static bool receive(Call *call, int fd) {
    Head head;
    if (!read_all(fd, &head, sizeof head)) return false;
    if (*head.problem) return invalid(call, head.problem);
    char *state = give_room(call, head.size);
    return state && read_all(fd, state, head.size);
}

static bool explain(Call *call, Board board) {
    char text[200] = "it exited, or was killed";
    int detail = (int)board.detail;
    if (board.ending == CRASHED && detail) snprintf(text, sizeof text, "it crashed (%s)", strsignal(detail));
    if (board.ending == FORBIDDEN_CALL)
        snprintf(text, sizeof text, "it uses files, threads or other processes (system call %d)", detail);
    if (board.ending == NOT_SEALED)
        snprintf(text, sizeof text, "this host cannot seal a copy of a process (%s)", strerror(detail));
    return invalid(call, text);
}

static bool through(Call *call, int pipe_fds[2], Unit *unit, Board *board) {
    Loop *loop = call->loop;
    Scout copy = {.loop = loop, .board = board, .request_fd = pipe_fds[1], .reply_fd = pipe_fds[1]};
    pid_t pid = scout_clone(&copy, false);
    if (!pid) serialize_and_end(&copy, unit);
    if (pid < 0) system_failed(call);
    close(pipe_fds[1]);
    if (pid < 0) return false;
    loop->progress->calls++, loop->progress->unit_index = loop->first_index + unit->index; /* a hang shows */
    bool ok = receive(call, pipe_fds[0]);
    loop->progress->unit_index = -1;
    kill(pid, SIGKILL);
    while (waitpid(pid, NULL, __WALL) < 0 && errno == EINTR) {}
    return ok || explain(call, *board);
}

bool serialize(Call *call) {
    int64_t index;
    Unit *unit;
    if (!take(call, "n", &index) || !ready(call, STEPPING) || !(unit = unit_at(call, index))) return false;
    Board *board = mmap(NULL, sizeof *board, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (board == MAP_FAILED) return system_failed(call);
    int pipe_fds[2];
    bool ok = false;
    if (pipe2(pipe_fds, O_CLOEXEC)) system_failed(call);
    else ok = through(call, pipe_fds, unit, board), close(pipe_fds[0]);
    munmap(board, sizeof *board);
    return ok;
}
