/* Serialises a unit in a sealed copy of this process, as a model's state may change by being asked for. */
#include "module.h"

#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/wait.h>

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
    _exit(!(write_all(copy->reply_fd, (char *)&head, sizeof head) && ok && write_all(copy->reply_fd, bytes, head.size)));
}

/* NULL, with no exception, if the copy ended without a word. */
static PyObject *receive(int fd) {
    Head head;
    if (!read_all(fd, &head, sizeof head)) return NULL;
    if (*head.problem) return PyErr_Format(PyExc_ValueError, "%s", head.problem);
    PyObject *state = PyBytes_FromStringAndSize(NULL, (Py_ssize_t)MIN(head.size, PY_SSIZE_T_MAX));
    if (state && !read_all(fd, PyBytes_AS_STRING(state), head.size)) Py_CLEAR(state);
    return state;
}

static void explain(Board board) {
    int detail = (int)board.detail;
    if (board.ending == CRASHED) PyErr_Format(PyExc_ValueError, "it crashed (%s)", strsignal(detail));
    else if (board.ending == FORBIDDEN_CALL)
        PyErr_Format(PyExc_ValueError, "it uses files, threads or other processes (system call %d)", detail);
    else if (board.ending == NOT_SEALED)
        PyErr_Format(PyExc_ValueError, "this host cannot seal a copy of a process (%s)", strerror(detail));
    else invalid("it exited, or was killed");
}

static PyObject *through(int pipe_fds[2], Loop *loop, Unit *unit, Board *board) {
    Scout copy = {.loop = loop, .board = board, .request_fd = pipe_fds[1], .reply_fd = pipe_fds[1]};
    pid_t pid = scout_clone(&copy, pipe_fds[0]);
    if (!pid) serialize_and_end(&copy, unit);
    if (pid < 0) return PyErr_SetFromErrno(PyExc_OSError), close(pipe_fds[1]), NULL;
    loop->progress->calls++, loop->progress->unit_index = loop->first_index + unit->index; /* a hang shows */
    PyObject *state = receive(pipe_fds[0]);
    loop->progress->unit_index = -1;
    kill(pid, SIGKILL);
    while (waitpid(pid, NULL, __WALL) < 0 && errno == EINTR) {}
    if (!state && !PyErr_Occurred()) explain(*board);
    return state;
}

PyObject *serialize(LoopObject *self, PyObject *args) {
    Py_ssize_t index;
    Unit *unit;
    if (!PyArg_ParseTuple(args, "n", &index) || !ready(self, STEPPING) || !(unit = unit_at(self, index))) return NULL;
    Board *board = mmap(NULL, sizeof *board, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (board == MAP_FAILED) return PyErr_SetFromErrno(PyExc_OSError);
    int pipe_fds[2];
    PyObject *state = NULL;
    if (pipe2(pipe_fds, O_CLOEXEC)) PyErr_SetFromErrno(PyExc_OSError);
    else state = through(pipe_fds, &self->loop, unit, board), close(pipe_fds[0]);
    munmap(board, sizeof *board);
    return state;
}
