/* Gives a frame's inputs to their runners, and sends their rows back in one frame. ../_native.pyi documents each call.
 *
 * A wake-up and a frame each cost an agent more than many steps do. So of the quick runners that a link's frames have woken,
 * only the last rings the bell. The others are muted, and the agent looks into their mailboxes then, or at a deadline.
 * Whenever a runner is muted, or rows are held back, its outbox has a deadline. See journal/convoys.md. */
#include "box.h"

#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

static const double QUICK_SHARE = 1.0 / 6; /* of the gathering time: the most CPU that a quick model's last answer took */
static const double OVERDUE_GATHERINGS = 10; /* after so many, nobody waits for a block any more */

typedef struct {
    PyObject_HEAD
    PyObject *send, *awaited; /* the second lists the boxes that owe rows, in the order of their waking */
    double gathering_s, due_s;
    bool has_news;
} Outbox;

typedef struct {
    PyObject_HEAD
    PyObject *by_copy, *by_number, *on_rows, *busy; /* the last lists the outboxes that have news or a deadline */
    int rings_fd, timer_fd;
    double timer_s;
} Bell;

static PyTypeObject OutboxType;

static double monotonic_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + 1e-9 * now.tv_nsec;
}

static const Block *oldest(const Box *box) { return box->blocks + box->oldest; }
static bool has_rows(const Box *box) { return box_done(box) > box->taken; }
static bool belongs(const Box *box, const Outbox *to) { return box->outbox == (PyObject *)to && box->block_count && oldest(box)->passed_by; }
static bool is_ready(const Box *box) { return box_done(box) >= oldest(box)->end || (box->has_rung && has_rows(box)); }

/* Whether other rows may wait for this box's. Those for which a loop waits never wait for a bulk block. */
static bool is_imminent(const Box *box, const Outbox *outbox, double now_s) {
    bool is_quick = oldest(box)->is_bulk || 1e-9 * box->answer_ns < QUICK_SHARE * outbox->gathering_s;
    return is_quick && now_s < oldest(box)->came_s + OVERDUE_GATHERINGS * outbox->gathering_s;
}

/* The box whose ring is to send the frame, if there is one to wait for. */
static Box *last_to_come(const Outbox *outbox, double now_s, bool *is_any_ready) {
    Box *last[2] = {0}; /* both by `is_bulk` */
    bool ready[2] = {0};
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(outbox->awaited); i++) {
        Box *box = (Box *)PyList_GET_ITEM(outbox->awaited, i);
        if (!belongs(box, outbox)) continue;
        if (is_ready(box)) ready[oldest(box)->is_bulk] = true;
        else if (is_imminent(box, outbox, now_s)) last[oldest(box)->is_bulk] = box;
    }
    *is_any_ready = ready[false] || ready[true];
    return last[false] ?: ready[false] ? NULL : last[true];
}

/* Puts the rows that are ready in `rows`, if there is such a list. Strikes off the boxes that then owe this outbox nothing,
 * and notes in `left` those of them that have rows for Python. */
static bool empty_boxes(Outbox *outbox, PyObject *rows, PyObject *left, double now_s) {
    PyObject **boxes = PySequence_Fast_ITEMS(outbox->awaited);
    Py_ssize_t kept = 0, count = PyList_GET_SIZE(outbox->awaited);
    for (Py_ssize_t i = 0; i < count; i++) {
        Box *box = (Box *)boxes[i];
        if (rows && belongs(box, outbox) && is_ready(box) && !box_answer(box, rows, true, now_s)) return false;
        if (belongs(box, outbox)) {
            boxes[i] = boxes[kept], boxes[kept++] = (PyObject *)box;
            continue;
        }
        if (box->listed_in == outbox) box->listed_in = NULL;
        box->shared->is_muted = false;
        if (has_rows(box) && PyList_Append(left, (PyObject *)box)) return false;
    }
    return !PyList_SetSlice(outbox->awaited, kept, count, NULL);
}

/* Mutes the imminent boxes but `last`, or none if there is no such box. Gives how many are muted, or hold rows.
 * -1 if one that is to ring may have finished while it was muted. */
static int mute(const Outbox *outbox, const Box *last, double now_s) {
    int quiet = 0;
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(outbox->awaited); i++) {
        Box *box = (Box *)PyList_GET_ITEM(outbox->awaited, i);
        bool is_muted = last && box != last && (is_ready(box) || is_imminent(box, outbox, now_s));
        if (box->shared->is_muted != is_muted) box->shared->is_muted = is_muted;
        if (!is_muted && is_ready(box)) return -1;
        quiet += is_muted;
    }
    return quiet;
}

/* Decides whether the frame leaves now, and if not, what will wake the agent for it. */
static bool review(Outbox *outbox, PyObject *rows, PyObject *left, double now_s) {
    bool is_late = outbox->due_s && now_s >= outbox->due_s, is_any_ready;
    int quiet;
    do {
        Box *last = last_to_come(outbox, now_s, &is_any_ready);
        bool leaves = is_any_ready && (is_late || !last || PyList_GET_SIZE(rows));
        if (!empty_boxes(outbox, leaves ? rows : NULL, left, now_s)) return false;
        if (leaves) last = last_to_come(outbox, now_s, &is_any_ready), outbox->due_s = 0;
        /* If none has answered by the deadline, they wait for cores. The first to ring then begins a new gathering. */
        quiet = mute(outbox, is_late && !PyList_GET_SIZE(rows) ? NULL : last, now_s);
    } while (quiet < 0);
    outbox->due_s = !quiet ? 0 : outbox->due_s ?: now_s + outbox->gathering_s;
    outbox->has_news = false;
    return true;
}

static bool note_news(Bell *bell, Outbox *outbox) {
    bool is_busy = outbox->has_news || outbox->due_s;
    outbox->has_news = true;
    return is_busy || !PyList_Append(bell->busy, (PyObject *)outbox);
}

static bool set_timer(Bell *bell, double due_s) {
    if (due_s == bell->timer_s) return true;
    int64_t due_ns = due_s ? 1e9 * due_s + 1000 : 0; /* so that rounding never makes it early */
    bell->timer_s = due_s;
    struct itimerspec setting = {.it_value = {due_ns / 1000000000, due_ns % 1000000000}};
    return !timerfd_settime(bell->timer_fd, TFD_TIMER_ABSTIME, &setting, NULL) || PyErr_SetFromErrno(PyExc_OSError);
}

/* Lists a call, which is made only once all the lists are in order again. */
static bool plan(PyObject *calls, PyObject *function, PyObject *argument) {
    return !PyList_Append(calls, function) && !PyList_Append(calls, argument);
}

/* An error in one call must not keep the others' rows. The first is raised in the end. */
static bool call_all(const Bell *bell, PyObject *calls, PyObject *left) {
    PyObject *kind = NULL, *error = NULL, *trace = NULL;
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(left); i++) {
        PyObject *number = PyLong_FromUnsignedLong(((Box *)PyList_GET_ITEM(left, i))->number);
        bool ok = number && plan(calls, bell->on_rows, number);
        Py_XDECREF(number);
        if (!ok) return false;
    }
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(calls); i += 2) {
        PyObject *result = PyObject_CallOneArg(PyList_GET_ITEM(calls, i), PyList_GET_ITEM(calls, i + 1));
        if (result) Py_DECREF(result);
        else if (kind) PyErr_Clear();
        else PyErr_Fetch(&kind, &error, &trace);
    }
    PyErr_Restore(kind, error, trace);
    return !kind;
}

/* Reviews the outboxes that have news or are due. It uses up the reference to `left`. */
static bool settle(Bell *bell, PyObject *left, double now_s) {
    PyObject *calls = PyList_New(0);
    double earliest_s = 0;
    bool ok = calls && left;
    for (Py_ssize_t i = PyList_GET_SIZE(bell->busy); ok && i--;) {
        Outbox *outbox = (Outbox *)PyList_GET_ITEM(bell->busy, i);
        if (outbox->has_news || now_s >= outbox->due_s) {
            PyObject *rows = PyList_New(0);
            ok = rows && review(outbox, rows, left, now_s);
            ok = ok && (!PyList_GET_SIZE(rows) || !outbox->send || plan(calls, outbox->send, rows));
            Py_XDECREF(rows);
        }
        if (outbox->due_s) earliest_s = earliest_s ? Py_MIN(earliest_s, outbox->due_s) : outbox->due_s;
        else if (ok) ok = !PyList_SetSlice(bell->busy, i, i + 1, NULL);
    }
    ok = ok && set_timer(bell, earliest_s) && call_all(bell, calls, left);
    Py_XDECREF(calls), Py_XDECREF(left);
    return ok;
}

static PyObject *bell_deliver(Bell *bell, PyObject *const *args, Py_ssize_t count) {
    if (count != 2 || !Py_IS_TYPE(args[0], &OutboxType) || !PyIter_Check(args[1]))
        return PyErr_Format(PyExc_TypeError, "it takes an outbox and an iterator");
    Outbox *outbox = (Outbox *)args[0];
    PyObject *message;
    double now_s = monotonic_s();
    while ((message = PyIter_Next(args[1]))) {
        Box *box = box_for(message, bell->by_copy);
        if (!box || box->outbox != (PyObject *)outbox || !box_fill(box, message, true, now_s)) break;
        Py_CLEAR(message);
        bool ok = note_news(bell, outbox) && (box->listed_in == outbox || !PyList_Append(outbox->awaited, (PyObject *)box));
        if (ok) box->listed_in = outbox, box->shared->is_muted = true; /* until the review below */
        box_wake(box);
        if (!ok) return NULL;
    }
    if (PyErr_Occurred() || (outbox->has_news && !settle(bell, PyList_New(0), monotonic_s()))) return Py_XDECREF(message), NULL;
    return message ?: Py_NewRef(Py_None);
}

static PyObject *bell_hear(Bell *bell, PyObject *unused) {
    uint32_t numbers[1024];
    ssize_t size = read(bell->rings_fd, numbers, sizeof numbers);
    PyObject *left = PyList_New(0);
    for (ssize_t i = 0; left && i < size / (ssize_t)sizeof *numbers; i++) {
        PyObject *key = PyLong_FromUnsignedLong(numbers[i]);
        Box *box = key ? (Box *)PyDict_GetItem(bell->by_number, key) : NULL;
        bool ok = key;
        Py_XDECREF(key);
        if (box && Py_IS_TYPE(box, &BoxType) && has_rows(box)) {
            Outbox *outbox = box->listed_in && box->listed_in == box->outbox ? (Outbox *)box->outbox : NULL;
            box->has_rung = true;
            ok = outbox ? note_news(bell, outbox) : !PyList_Append(left, (PyObject *)box);
        }
        if (!ok) Py_CLEAR(left);
    }
    return settle(bell, left, monotonic_s()) ? Py_NewRef(Py_None) : NULL;
}

static PyObject *bell_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    PyObject *by_copy, *by_number, *on_rows;
    int rings_fd;
    if (!PyArg_ParseTuple(args, "iO!O!O", &rings_fd, &PyDict_Type, &by_copy, &PyDict_Type, &by_number, &on_rows)) return NULL;
    Bell *bell = (Bell *)type->tp_alloc(type, 0);
    if (!bell) return NULL;
    bell->by_copy = Py_NewRef(by_copy), bell->by_number = Py_NewRef(by_number), bell->on_rows = Py_NewRef(on_rows);
    bell->rings_fd = rings_fd, bell->timer_fd = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC);
    if (bell->timer_fd < 0) PyErr_SetFromErrno(PyExc_OSError);
    else if ((bell->busy = PyList_New(0))) return (PyObject *)bell;
    return Py_DECREF(bell), NULL;
}

static void bell_free(Bell *bell) {
    if (bell->timer_fd >= 0) close(bell->timer_fd);
    Py_DECREF(bell->by_copy), Py_DECREF(bell->by_number), Py_DECREF(bell->on_rows), Py_XDECREF(bell->busy);
    Py_TYPE(bell)->tp_free(bell);
}

static PyObject *outbox_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    PyObject *send;
    double gathering_s;
    if (!PyArg_ParseTuple(args, "Od", &send, &gathering_s)) return NULL;
    Outbox *outbox = (Outbox *)type->tp_alloc(type, 0);
    if (!outbox) return NULL;
    outbox->send = Py_NewRef(send), outbox->gathering_s = gathering_s;
    if (!(outbox->awaited = PyList_New(0))) Py_CLEAR(outbox);
    return (PyObject *)outbox;
}

static PyObject *outbox_close(Outbox *outbox, PyObject *unused) {
    Py_CLEAR(outbox->send);
    Py_RETURN_NONE;
}

static void outbox_free(Outbox *outbox) {
    for (Py_ssize_t i = 0; outbox->awaited && i < PyList_GET_SIZE(outbox->awaited); i++) {
        Box *box = (Box *)PyList_GET_ITEM(outbox->awaited, i);
        if (box->listed_in == outbox) box->listed_in = NULL;
    }
    Py_XDECREF(outbox->send), Py_XDECREF(outbox->awaited);
    Py_TYPE(outbox)->tp_free(outbox);
}

static PyTypeObject OutboxType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "convoy.host._native.Outbox",
    .tp_basicsize = sizeof(Outbox), .tp_flags = Py_TPFLAGS_DEFAULT, .tp_new = outbox_new, .tp_dealloc = (destructor)outbox_free,
    .tp_methods = (PyMethodDef[]){{"close", (PyCFunction)outbox_close, METH_NOARGS}, {NULL}},
};

static PyTypeObject BellType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "convoy.host._native.Bell",
    .tp_basicsize = sizeof(Bell), .tp_flags = Py_TPFLAGS_DEFAULT, .tp_new = bell_new, .tp_dealloc = (destructor)bell_free,
    .tp_methods = (PyMethodDef[]){{"deliver", (PyCFunction)bell_deliver, METH_FASTCALL}, {"hear", (PyCFunction)bell_hear, METH_NOARGS}, {NULL}},
    .tp_members = (PyMemberDef[]){{"timer_fd", T_INT, offsetof(Bell, timer_fd), READONLY}, {NULL}},
};

bool outbox_prepare(PyObject *module) { return !PyModule_AddType(module, &OutboxType) && !PyModule_AddType(module, &BellType); }
