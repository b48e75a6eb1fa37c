/* The agent's end of its runners' mailboxes; see fmi/native/mailbox.h. ../_native.pyi documents each call.
 *
 * It puts blocks in, and makes messages of the rows that are ready. Python opens each mailbox, and says whose steps may
 * pass it by. Those go through outbox.c. */
#include "../../wire/native/blocks.h"

#include <linux/futex.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "../../wire/native/digest.h"
#include "box.h"

enum { CELL_BYTES = 8 };

static PyObject *fingerprint;

static uint32_t row_cells(const Box *box) { return box->input_cells + box->output_cells; }
static uint64_t *row_at(const Box *box, uint32_t row) { return box->shared->cells + (size_t)row * row_cells(box); }

void box_wake(Box *box) {
    box->shared->fed = box->fed;
    if (atomic_exchange(&box->shared->is_asleep, 0)) syscall(SYS_futex, &box->shared->is_asleep, FUTEX_WAKE, 1);
}

Box *box_for(PyObject *message, PyObject *by_copy) {
    PyObject *box = is_a(&Inputs, message) ? PyDict_GetItem(by_copy, field_of(&Inputs, message, COPY)) : NULL;
    return box && Py_IS_TYPE(box, &BoxType) ? (Box *)box : NULL;
}

bool box_fill(Box *box, PyObject *inputs, bool passes_by, double now_s) {
    long long count = whole_of(&Inputs, inputs, COUNT);
    if (!box->is_open || box->block_count == MOST_BLOCKS || whole_of(&Inputs, inputs, TURN) != box->turn ||
        whole_of(&Inputs, inputs, FIRST_STEP) != box->first_step + box->fed || count < 1 || count > mailbox_steps(row_cells(box)) - box->fed)
        return false;
    PyObject *rows = unpacked(&Inputs, inputs, count, box->input_cells);
    if (!rows) return false;
    size_t size = box->input_cells * CELL_BYTES;
    for (long long row = 0; row < count; row++) memcpy(row_at(box, box->fed++), PyBytes_AS_STRING(rows) + row * size, size);
    Py_DECREF(rows);
    bool is_bulk = field_of(&Inputs, inputs, BULK) == Py_True;
    box->blocks[(box->oldest + box->block_count++) % MOST_BLOCKS] = (Block){Py_NewRef(inputs), box->fed, passes_by, is_bulk, now_s};
    if (passes_by) box->tally.snapshot_step = whole_of(&Inputs, inputs, SNAPSHOT_STEP);
    return true;
}

static void drop_oldest(Box *box) {
    Py_DECREF(box->blocks[box->oldest].inputs);
    box->oldest = --box->block_count ? (box->oldest + 1) % MOST_BLOCKS : 0;
}

/* The answer for the rows up to `end`, which lie in the oldest block. */
static PyObject *answer(Box *box, uint32_t end, double cpu_s, bool is_for_master) {
    uint32_t count = end - box->taken;
    size_t size = box->output_cells * CELL_BYTES;
    bool is_brief = box->blocks[box->oldest].is_bulk;
    uint64_t digest = 0;
    PyObject *rows = PyBytes_FromStringAndSize(NULL, count * size);
    for (uint32_t row = box->taken; rows && row < end; row++) {
        digest += digest_of(box->first_step + row, 1, box->input_cells, row_at(box, row));
        memcpy(PyBytes_AS_STRING(rows) + (row - box->taken) * size, row_at(box, row) + box->input_cells, size);
    }
    if (!is_brief) rows = packed(count, rows);
    else if (rows && is_for_master) rows = PyObject_CallFunction(fingerprint, "N", rows);
    PyObject *fields[OUTPUTS_FIELDS] = {
        Py_NewRef(field_of(&Outputs, box->last, COPY)), Py_NewRef(field_of(&Outputs, box->last, TURN)),
        PyLong_FromLongLong(box->first_step + box->taken), PyLong_FromLong(count), rows, PyLong_FromUnsignedLongLong(digest),
        PyFloat_FromDouble(cpu_s), PyBool_FromLong(is_brief), Py_NewRef(Py_None), Py_NewRef(Py_None),
        Py_NewRef(field_of(&Outputs, box->last, IS_PURE))};
    return make_message(&Outputs, fields, OUTPUTS_FIELDS);
}

bool box_answer(Box *box, PyObject *list, bool is_for_master, double now_s) {
    uint32_t done = box_done(box);
    box->has_rung = false;
    while (box->taken < done) {
        Block *block = box->blocks + box->oldest;
        if (is_for_master && !block->passed_by) break;
        uint32_t end = Py_MIN(done, block->end);
        int64_t cpu_ns = (Py_MAX(box->shared->cpu_ns, box->cpu_ns) - box->cpu_ns) / (done - box->taken) * (end - box->taken);
        PyObject *outputs = answer(box, end, 1e-9 * cpu_ns, is_for_master);
        int failed = !outputs || PyList_Append(list, outputs);
        Py_XDECREF(outputs);
        if (failed) return false;
        if (is_for_master) {
            box->tally.steps += end - box->taken, box->tally.last_step = box->first_step + end - 1, box->tally.answers++;
            box->tally.cpu_s += 1e-9 * cpu_ns, box->tally.waited_s += now_s - block->came_s, block->came_s = now_s;
        }
        box->taken = end, box->cpu_ns += cpu_ns, box->answer_ns = cpu_ns;
        if (end == block->end) drop_oldest(box);
    }
    return true;
}

static PyObject *box_open(Box *box, PyObject *last) {
    if (box->block_count || !is_a(&Outputs, last)) return PyErr_Format(PyExc_ValueError, "it cannot be opened so");
    Py_XSETREF(box->last, Py_NewRef(last));
    box->turn = whole_of(&Outputs, last, TURN), box->first_step = whole_of(&Outputs, last, FIRST_STEP) + whole_of(&Outputs, last, COUNT);
    box->is_open = true, box->fed = box->taken = box->cpu_ns = 0;
    *box->shared = (Mailbox){.number = box->number};
    Py_RETURN_NONE;
}

static PyObject *box_put(Box *box, PyObject *message) {
    if (!is_a(&Inputs, message) || !box_fill(box, message, false, 0)) Py_RETURN_FALSE;
    box_wake(box);
    Py_RETURN_TRUE;
}

static PyObject *box_take(Box *box, PyObject *unused) {
    PyObject *list = PyList_New(0);
    if (list && !box_answer(box, list, false, 0)) Py_CLEAR(list);
    return list;
}

static PyObject *box_recall(Box *box, PyObject *unused) {
    box->is_open = false, box->shared->is_recalled = 1;
    box_wake(box);
    Py_RETURN_NONE;
}

static PyObject *box_close(Box *box, PyObject *unused) {
    PyObject *list = PyList_New(0);
    for (; list && box->block_count; drop_oldest(box))
        if (PyList_Append(list, box->blocks[box->oldest].inputs)) Py_CLEAR(list);
    box->is_open = false, box->fed = box->taken;
    return list;
}

static PyObject *box_tally(Box *box, PyObject *unused) {
    if (!box->tally.answers) Py_RETURN_NONE;
    typeof(box->tally) was = box->tally;
    box->tally = (typeof(was)){.snapshot_step = was.snapshot_step};
    return Py_BuildValue("(LLLLdd)", was.steps, was.last_step, was.answers, was.snapshot_step, was.cpu_s, was.waited_s);
}

static PyObject *box_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    int fd;
    uint32_t number, input_cells, output_cells;
    if (!PyArg_ParseTuple(args, "iIII", &fd, &number, &input_cells, &output_cells)) return NULL;
    Mailbox *shared = ftruncate(fd, MAILBOX_OFFSET + MAILBOX_BYTES)
                          ? MAP_FAILED
                          : mmap(NULL, MAILBOX_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, fd, MAILBOX_OFFSET);
    if (shared == MAP_FAILED) return PyErr_SetFromErrno(PyExc_OSError);
    Box *box = (Box *)type->tp_alloc(type, 0);
    if (box) box->shared = shared, box->number = number, box->input_cells = input_cells, box->output_cells = output_cells;
    else munmap(shared, MAILBOX_BYTES);
    return (PyObject *)box;
}

static void box_free(Box *box) {
    while (box->block_count) drop_oldest(box);
    munmap(box->shared, MAILBOX_BYTES), Py_XDECREF(box->outbox), Py_XDECREF(box->last);
    Py_TYPE(box)->tp_free(box);
}

#define METHOD(name, flags) {#name, (PyCFunction)box_##name, flags}
PyTypeObject BoxType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "convoy.host._native.Mailbox",
    .tp_basicsize = sizeof(Box), .tp_flags = Py_TPFLAGS_DEFAULT, .tp_new = box_new, .tp_dealloc = (destructor)box_free,
    .tp_methods = (PyMethodDef[]){METHOD(open, METH_O), METHOD(put, METH_O), METHOD(take, METH_NOARGS), METHOD(recall, METH_NOARGS),
                                  METHOD(close, METH_NOARGS), METHOD(tally, METH_NOARGS), {NULL}},
    .tp_members = (PyMemberDef[]){{"outbox", T_OBJECT, offsetof(Box, outbox)},
                                  {"unanswered", T_UINT, offsetof(Box, block_count), READONLY}, {NULL}},
};

bool mailbox_prepare(PyObject *module) {
    return blocks_prepare() && (fingerprint = imported("convoy.wire.messages.stepping", "fingerprint")) &&
           !PyModule_AddType(module, &BoxType) && outbox_prepare(module);
}
