/* The Python type Line: a worker's end of one scout, and of the memory that the two share. See _native.pyi.
 *
 * A model that runs wild may write anywhere in that memory, so no number from there is trusted. */
#include "line.h"

#include <fcntl.h>
#include <structmember.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/syscall.h>

static const double SHARE_BEFORE_KILL = 0.9; /* of the time allowed: a scout that is only slow stops itself */

static int64_t within(int64_t value, int64_t low, int64_t high) { return MAX(low, MIN(value, high)); }

/* The last that the real units have taken, or -1 with an exception. */
static int64_t real_step(const Line *line) {
    PyObject *step = PyObject_GetAttrString(line->loop, "step");
    int64_t number = step ? PyLong_AsLongLong(step) : -1;
    Py_XDECREF(step);
    return number;
}

/* Copies the rows from a step on into a ring, or out of it. */
static void copy_ring(const Line *line, Cell *ring, size_t cells, int64_t step, int64_t count, char *rows, bool out) {
    for (size_t capacity = line->scout.capacity_rows, near; count > 0; step += near, count -= near) {
        size_t at = step % capacity, size = (near = MIN((size_t)count, capacity - at)) * cells * sizeof(Cell);
        memcpy(out ? rows : (char *)(ring + at * cells), out ? (char *)(ring + at * cells) : rows, size);
        rows += size;
    }
}

static PyObject *rows_of(const Line *line, Cell *ring, size_t cells, int64_t step, int64_t count) {
    PyObject *rows = PyBytes_FromStringAndSize(NULL, MAX(count, 0) * cells * sizeof(Cell));
    if (rows) copy_ring(line, ring, cells, step, count, PyBytes_AS_STRING(rows), true);
    return rows;
}

/* The rows follow step `after`. Gives the last step, `most` at most, up to which the scout has the same. */
static int64_t agreed(const Line *line, const char *rows, int64_t after, int64_t most) {
    size_t size = line->scout.input_cells * sizeof(Cell);
    for (; after < most && !memcmp(scout_inputs(&line->scout, after + 1), rows, size); rows += size) after++;
    return MIN(after, most);
}

/* The rows follow step `after`. Gives the scout those after step `kept`. */
static void put_inputs(Line *line, char *rows, int64_t after, int64_t last, int64_t kept) {
    size_t cells = line->scout.input_cells;
    kept = within(kept, after, last);
    copy_ring(line, line->scout.inputs, cells, kept + 1, last - kept, rows + (kept - after) * cells * sizeof(Cell), false);
}

static bool is_same(PyObject *bytes, PyObject *other) { return PyObject_RichCompareBool(bytes, other, Py_EQ) == 1; }

static bool ask(Line *line, Request *request, PyObject *echoes, PyObject *expected) {
    Scout *scout = &line->scout;
    if (line->gives_inputs) {
        request->echo_count = MIN(PyBytes_GET_SIZE(echoes), ECHOES_BYTES) / sizeof(Echo);
        memcpy((void *)scout->echoes, PyBytes_AS_STRING(echoes), request->echo_count * sizeof(Echo));
        int64_t rows = PyBytes_GET_SIZE(expected) / MAX(scout->signal_count * sizeof(Cell), 1);
        copy_ring(line, scout->expected, scout->signal_count, request->front + 1,
                  MIN(rows, request->last - request->front), PyBytes_AS_STRING(expected), false);
    }
    *scout->board = (Board){.done = request->valid, .base = line->board.base};
    request->deadline_s = line->began_s + SHARE_BEFORE_KILL * line->timeout_s;
    line->asked = write(line->requests_fd, request, sizeof *request) == sizeof *request;
    return line->asked || PyErr_SetFromErrno(PyExc_OSError);
}

PyObject *line_begin(Line *line, PyObject *window) {
    PyObject *inputs, *signals, *pins, *echoes, *expected;
    Request request = {0};
    int64_t count, exact_count;
    double timeout_s, patience_s;
    if (!line->scout.board || line->asked || !PyTuple_Check(window)) return PyErr_Format(PyExc_ValueError, "the scout can take no window now");
    if (!PyArg_ParseTuple(window, "SLdSSLdLSSd", &inputs, &count, &timeout_s, &signals, &pins, &exact_count,
                          &request.nudge, &request.probe_blocks, &echoes, &expected, &patience_s))
        return NULL;
    const Scout *scout = &line->scout;
    const Board *board = &line->board;
    int64_t before = line->start_step, step = real_step(line), size = scout->input_cells * sizeof(Cell);
    if (step < 0) return NULL;
    if (count > (int64_t)scout->capacity_rows) Py_RETURN_FALSE;
    if (exact_count < 0 || exact_count > count || PyBytes_GET_SIZE(inputs) != count * size || step < before ||
        PyByteArray_GET_SIZE(line->taken) != (step - before) * size)
        return PyErr_Format(PyExc_ValueError, "the window's rows, or those of the real steps, have the wrong size");
    int64_t last = step + count, oldest = scout->rewinds ? MIN(board->base, before) : before;
    if (!is_same(signals, line->signals) || !is_same(pins, line->pins) || last - oldest > (int64_t)scout->capacity_rows)
        Py_RETURN_FALSE;
    char *taken = PyByteArray_AS_STRING(line->taken);
    int64_t done = MIN(board->done, last), valid = agreed(line, taken, before, MIN(done, step));
    if (valid == step) valid = agreed(line, PyBytes_AS_STRING(inputs), step, done);
    if (valid < last && (valid < board->done || board->failed)) {
        if (!scout->rewinds || valid < board->base) Py_RETURN_FALSE;
        line->rewound++;
    }
    put_inputs(line, taken, before, step, valid);
    put_inputs(line, PyBytes_AS_STRING(inputs), step, last, valid);
    if (PyByteArray_Resize(line->taken, 0)) return NULL;
    line->start_step = step, line->count = count, line->exact_count = exact_count;
    line->gives_inputs = PyBytes_GET_SIZE(expected) > 0;
    line->began_s = monotonic_s(), line->timeout_s = timeout_s, line->due_s = line->began_s + timeout_s;
    request.front = step + exact_count, request.valid = valid, request.last = last;
    if (valid < last && !ask(line, &request, echoes, expected)) return NULL;
    Py_XSETREF(line->window, Py_NewRef(window));
    Py_RETURN_TRUE;
}

/* Since its last answer. */
static double cpu_s(const Line *line) {
    struct timespec used;
    if (clock_gettime(~(unsigned)line->pid << 3 | 2, &used)) return 0; /* as clock_getcpuclockid gives it */
    return MAX(used.tv_sec + 1e-9 * used.tv_nsec - line->counted_cpu_s, 0);
}

PyObject *line_answer(Line *line, PyObject *unused) {
    if (!line->window) return PyErr_Format(PyExc_ValueError, "no window has been begun");
    const Scout *scout = &line->scout;
    Board *board = &line->board;
    bool asked = line->asked;
    if (asked) {
        char byte;
        ssize_t size = line->ending ? 1 : read(line->replies_fd, &byte, 1);
        if (size < 0) return errno == EAGAIN || errno == EINTR ? Py_NewRef(Py_None) : PyErr_SetFromErrno(PyExc_OSError);
        *board = *scout->board;
        board->done = within(board->done, 0, INT64_MAX / 2), board->base = within(board->base, 0, INT64_MAX / 2);
        if (!size) line->ending = board->ending > ALIVE && board->ending < VANISHED ? board->ending : VANISHED;
    }
    double used_s = asked ? cpu_s(line) : 0;
    line->counted_cpu_s += used_s, line->asked = false;
    Py_CLEAR(line->window);
    int64_t first = line->start_step + 1, count = within(board->done - line->start_step, 0, line->count);
    return Py_BuildValue(
        "LNNy#dLO", (long long)count,
        rows_of(line, scout->outputs, scout->signal_count, first + line->exact_count, count - line->exact_count),
        rows_of(line, scout->inputs, scout->input_cells, first, line->gives_inputs ? count : 0), scout->models,
        (Py_ssize_t)(asked ? within(board->model_bytes, 0, MODELS_BYTES) : 0), used_s,
        (long long)(asked ? MAX(board->steps, 0) : 0), asked && (board->failed || line->ending) ? Py_True : Py_False);
}

static PyObject *close_line(Line *line, PyObject *unused) {
    int *fds[] = {&line->requests_fd, &line->replies_fd, &line->scout.request_fd, &line->scout.reply_fd};
    for (size_t i = 0; i < Py_ARRAY_LENGTH(fds); *fds[i++] = -1)
        if (*fds[i] >= 0) close(*fds[i]);
    if (line->scout.board) munmap((void *)line->scout.board, line->shared_bytes);
    line->scout.board = NULL, line->asked = false;
    Py_CLEAR(line->window);
    Py_RETURN_NONE;
}

static void line_free(Line *line) {
    Py_DECREF(close_line(line, NULL));
    Py_XDECREF(line->loop), Py_XDECREF(line->signals), Py_XDECREF(line->pins), Py_XDECREF(line->taken);
    Py_TYPE(line)->tp_free(line);
}

static bool open_pipe(int *reading, int *writing) {
    int fds[2];
    return !pipe2(fds, O_CLOEXEC) && (*reading = fds[0], *writing = fds[1], true);
}

static bool share(Line *line, int shared_fd) {
    Scout *scout = &line->scout;
    line->shared_bytes = scout_lay_out(scout, NULL);
    if (shared_fd < 0 || ftruncate(shared_fd, line->shared_bytes)) return false;
    void *shared = mmap(NULL, line->shared_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, shared_fd, 0);
    if (shared == MAP_FAILED) return false;
    scout_lay_out(scout, shared);
    memcpy((void *)scout->signals, PyBytes_AS_STRING(line->signals), scout->signal_count * sizeof(int32_t));
    memcpy((void *)scout->pins, PyBytes_AS_STRING(line->pins), scout->pin_count * sizeof(int32_t));
    *scout->board = line->board = (Board){.done = line->start_step, .base = line->start_step};
    return open_pipe(&scout->request_fd, &line->requests_fd) && open_pipe(&line->replies_fd, &scout->reply_fd);
}

/* Both ends of the requests' pipe stay open here, so that a write to a dead scout raises no SIGPIPE. */
static bool start(Line *line) {
    Scout *scout = &line->scout;
    if ((line->start_step = real_step(line)) < 0) return false;
    int shared_fd = syscall(SYS_memfd_create, "convoy-scout", MFD_CLOEXEC);
    PyObject *pid = !share(line, shared_fd)
                        ? PyErr_SetFromErrno(PyExc_OSError)
                        : PyObject_CallMethod(line->loop, "fork_scout", "Onni(iii)", line->signals, scout->pin_count,
                                              scout->capacity_rows, scout->rewinds, shared_fd, scout->request_fd, scout->reply_fd);
    if (shared_fd >= 0) close(shared_fd);
    if (!pid) return false;
    line->pid = PyLong_AsLong(pid);
    Py_DECREF(pid);
    close(scout->reply_fd), scout->reply_fd = -1;
    fcntl(line->replies_fd, F_SETFL, O_NONBLOCK);
    return true;
}

static PyObject *line_new(PyTypeObject *type, PyObject *args, PyObject *unused) {
    PyObject *loop, *signals, *pins;
    Py_ssize_t input_cells, capacity;
    int rewinds;
    if (!PyArg_ParseTuple(args, "OnSSnp", &loop, &input_cells, &signals, &pins, &capacity, &rewinds)) return NULL;
    size_t signal_count = PyBytes_GET_SIZE(signals) / sizeof(int32_t), pin_count = PyBytes_GET_SIZE(pins) / sizeof(int32_t);
    if (capacity < 1 || capacity > MOST_BLOCK_BYTES || MAX(MAX(signal_count, pin_count), (size_t)input_cells) > MOST_ROW_CELLS)
        return PyErr_Format(PyExc_ValueError, "the window does not fit the group");
    Line *line = (Line *)type->tp_alloc(type, 0);
    if (!line) return NULL;
    line->scout = (Scout){NULL, NULL, capacity, input_cells, signal_count, pin_count, -1, -1, rewinds};
    line->requests_fd = line->replies_fd = -1;
    line->loop = Py_NewRef(loop), line->signals = Py_NewRef(signals), line->pins = Py_NewRef(pins);
    if ((line->taken = PyByteArray_FromStringAndSize(NULL, 0)) && start(line)) return (PyObject *)line;
    Py_DECREF(line);
    return NULL;
}

static PyObject *get_cpu_s(Line *line, void *unused) { return PyFloat_FromDouble(cpu_s(line)); }

#define MEMBER(name, type, field, flags) {name, type, offsetof(Line, field), flags}

PyTypeObject LineType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "convoy.fmi._native.Line",
    .tp_basicsize = sizeof(Line),
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE,
    .tp_new = line_new,
    .tp_dealloc = (destructor)line_free,
    .tp_methods = (PyMethodDef[]){METHOD("begin", line_begin, METH_O), METHOD("answer", line_answer, METH_NOARGS),
                                  METHOD("close", close_line, METH_NOARGS), {NULL}},
    .tp_getset = (PyGetSetDef[]){{"cpu_s", (getter)get_cpu_s}, {NULL}},
    .tp_members = (PyMemberDef[]){
        MEMBER("pid", T_INT, pid, READONLY),
        MEMBER("fd", T_INT, replies_fd, READONLY),
        MEMBER("capacity", T_PYSSIZET, scout.capacity_rows, READONLY),
        MEMBER("rewinds", T_BOOL, scout.rewinds, READONLY),
        MEMBER("rewound", T_LONGLONG, rewound, READONLY),
        MEMBER("taken", T_OBJECT, taken, READONLY),
        MEMBER("window", T_OBJECT, window, READONLY),
        MEMBER("start_step", T_LONGLONG, start_step, READONLY),
        MEMBER("asked", T_BOOL, asked, READONLY),
        MEMBER("began_s", T_DOUBLE, began_s, READONLY),
        MEMBER("due_s", T_DOUBLE, due_s, 0),
        MEMBER("counted_cpu_s", T_DOUBLE, counted_cpu_s, READONLY),
        MEMBER("ending", T_INT, ending, 0),
        MEMBER("detail", T_LONGLONG, board.detail, READONLY),
        {NULL},
    },
};
