/* The Python type Span. ../_native.pyi documents each call. */
#include "relaxation.h"

#include <structmember.h>

enum { MOST_SIGNALS = 16384 };

static void span_free(Relaxation *r) {
    for (Member *member = r->members; member < r->members + r->member_count; member++) {
        for (int p = 0; member->pins && p < member->pin_count; p++) PyMem_Free(member->pins[p].moved);
        PyMem_Free(member->pins), PyMem_Free(member->took), PyMem_Free(member->guessed);
        PyMem_Free(member->grams), PyMem_Free(member->weights);
    }
    PyMem_Free(r->members), PyMem_Free(r->signals), PyMem_Free(r->gave), PyMem_Free(r->guesses);
    Py_TYPE(r)->tp_free(r);
}

static void *zeros(Size count, size_t size) {
    void *memory = PyMem_Calloc(count + 1, size);
    return memory ? memory : PyErr_NoMemory();
}

static bool read_pin(const Relaxation *r, Pin *pin, PyObject *fields) {
    Conversion *change = &pin->conversion;
    const char *moved;
    Size size;
    if (!PyArg_ParseTuple(fields, "ip(dd)y#" SCHEDULE_FORMAT "idddp", &pin->signal, &pin->is_banded, &pin->minimum, &pin->maximum,
                          &moved, &size, SCHEDULE_FIELDS(pin->schedule), &change->form, &change->resolution, &change->factor,
                          &change->offset, &change->narrow))
        return false;
    if (pin->signal < 0 || pin->signal >= (pin->is_banded ? r->own_signals : r->signal_count) || !schedule_is_sound(&pin->schedule) ||
        schedule_row(&pin->schedule, r->first + 1, schedule_count(&pin->schedule, r->first + 1) - 1) < r->base)
        return refuse(NULL, "no such pin");
    if (size) {
        if (size != 2 * (r->last - r->first) * (Size)sizeof(double)) return refuse(NULL, "no such limits");
        if (!(pin->moved = zeros(size, 1))) return false;
        memcpy(pin->moved, moved, size);
    }
    change->scales = change->resolution != 0;
    pin->computes = change->scales || change->form != DOUBLE_FORM || pin->schedule.average;
    pin->reading.form = !pin->computes ? r->signals[pin->signal].reading.form : change->narrow ? SINGLE_FORM : DOUBLE_FORM;
    pin->gain = change->scales && change->factor ? fabs(change->factor) : 1;
    return true;
}

static bool read_member(const Relaxation *r, Member *member, PyObject *fields) {
    PyObject *pins;
    if (!PyArg_ParseTuple(fields, "inO!", &member->signal_count, &member->stride, &PyList_Type, &pins)) return false;
    if (member->signal_count < 0 || member->signal_count > r->own_signals - member->first_signal || member->stride < 1 ||
        PyList_GET_SIZE(pins) > MOST_SIGNALS)
        return refuse(NULL, "no such member");
    if (!(member->pins = zeros(member->pin_count = PyList_GET_SIZE(pins), sizeof(Pin)))) return false;
    for (int p = 0; p < member->pin_count; p++) {
        if (!read_pin(r, member->pins + p, PyList_GET_ITEM(pins, p))) return false;
        if (member->pins[p].signal < r->own_signals && member->inputs < MODELLED) member->input_pins[member->inputs++] = p;
    }
    for (int s = member->first_signal; s < member->first_signal + member->signal_count; s++)
        if (is_double(r->signals + s) && member->outputs < MODELLED) member->output_signals[member->outputs++] = s;
    for (int slot = 0; slot < BLOCKS; slot++) member->gram_blocks[slot] = -1;
    member->answered = r->first;
    Size terms = term_count(member), cells = (r->last - r->first) * member->pin_count;
    return (member->took = zeros(cells, sizeof(Cell))) && (member->guessed = zeros(cells, sizeof(Cell))) &&
           (member->grams = zeros((BLOCKS + 2) * terms * (terms + 1) / 2, sizeof(double))) &&
           (member->weights = zeros(terms * member->outputs, sizeof(double)));
}

static bool set_up(Relaxation *r, PyObject *args) {
    PyObject *signals, *members;
    const char *rows;
    Size size;
    if (!PyArg_ParseTuple(args, "O!iO!(nnn)y#dd", &PyList_Type, &signals, &r->own_signals, &PyList_Type, &members, &r->base,
                          &r->first, &r->last, &rows, &size, &r->within, &r->within_change))
        return false;
    Size count = PyList_GET_SIZE(signals), cells = (r->last + 1 - r->base) * count;
    if (!is_range(r->base, r->last - r->base) || r->first < r->base || r->last <= r->first || count > MOST_SIGNALS ||
        r->base > Py_MAX(r->first - CHANGE_ROWS, 0) || r->own_signals < 0 || r->own_signals > count || size != cells * (Size)sizeof(Cell))
        return refuse(NULL, "no such span");
    if (!(r->signals = zeros(r->signal_count = count, sizeof(Signal))) || !(r->members = zeros(PyList_GET_SIZE(members), sizeof(Member))) ||
        !(r->gave = zeros(cells, sizeof(Cell))) || !(r->guesses = zeros(cells, sizeof(Cell))))
        return false;
    memcpy(r->gave, rows, size), memcpy(r->guesses, rows, size);
    for (Signal *signal = r->signals; signal < r->signals + count; signal++)
        if (!PyArg_ParseTuple(PyList_GET_ITEM(signals, signal - r->signals), "iddd", &signal->reading.form, &signal->nominal,
                              &signal->low, &signal->high))
            return false;
    for (int first_signal = 0; r->member_count < PyList_GET_SIZE(members);) {
        Member *member = r->members + r->member_count++;
        member->first_signal = first_signal;
        if (!read_member(r, member, PyList_GET_ITEM(members, member - r->members))) return false;
        first_signal += member->signal_count;
    }
    r->front = r->end = r->first;
    for (Size step = r->base; step <= r->first; step++) note_extents(r, step);
    note_trends(r);
    return true;
}

static PyObject *span_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Relaxation *r = (Relaxation *)type->tp_alloc(type, 0);
    if (r && !set_up(r, args)) Py_CLEAR(r);
    return (PyObject *)r;
}

static PyObject *span_guess(Relaxation *r, PyObject *args) {
    Size end;
    if (!PyArg_ParseTuple(args, "n", &end)) return NULL;
    if (end <= r->front || end > r->last || end > r->front + MOST_WINDOW_STEPS) return refuse(NULL, "no such window");
    sweep(r, end);
    PyObject *list = PyList_New(r->member_count);
    for (int m = 0; list && m < r->member_count; m++) {
        const Member *member = r->members + m;
        PyObject *step = PyLong_FromSsize_t(Py_MIN(member->changed, member->has_failed ? end + 1 : member->answered + 1));
        if (step) PyList_SET_ITEM(list, m, step);
        else Py_CLEAR(list);
    }
    return list;
}

static Member *member_at(Relaxation *r, int index) {
    return index >= 0 && index < r->member_count ? r->members + index : (Member *)refuse(NULL, "no such member");
}

static PyObject *span_inputs(Relaxation *r, PyObject *args) {
    int index;
    Size first, last;
    Member *member = PyArg_ParseTuple(args, "inn", &index, &first, &last) ? member_at(r, index) : NULL;
    if (!member) return NULL;
    if (first <= r->first || last < first - 1 || last > r->end) return refuse(NULL, "those rows are not held");
    return PyBytes_FromStringAndSize((char *)inputs_of(r, member, member->guessed, first), (last + 1 - first) * member->pin_count * sizeof(Cell));
}

static PyObject *span_take(Relaxation *r, PyObject *args) {
    int index, is_late;
    Size changed, end, count, given_size, size;
    const Cell *given, *signals;
    if (!PyArg_ParseTuple(args, "i(nny#)ny#p", &index, &changed, &end, &given, &given_size, &count, &signals, &size, &is_late)) return NULL;
    Member *member = member_at(r, index);
    if (!member) return NULL;
    Size row_bytes = member->signal_count * sizeof(Cell), input_bytes = member->pin_count * sizeof(Cell);
    if (changed <= r->front || end < changed || end > r->last || count < 0 || count > end - r->front || size != count * row_bytes ||
        given_size != (end - r->front) * input_bytes)
        return refuse(NULL, "the block has the wrong size");
    end = Py_MIN(end, r->end);
    Size last = Py_MIN(r->front + count, end), kept = Py_MIN(member->answered, changed - 1);
    if (last < kept) Py_RETURN_FALSE;
    for (Size step = r->front + 1; step <= kept; step++)
        if (memcmp(row_of(r, r->gave, step) + member->first_signal, signals + (step - r->front - 1) * member->signal_count, row_bytes))
            Py_RETURN_FALSE;
    learn(r, member, changed, Py_MIN(last, member->answered), given, signals);
    for (Size step = r->front + 1; step <= last; step++, signals += member->signal_count) {
        memcpy(row_of(r, r->gave, step) + member->first_signal, signals, row_bytes);
        /* A late answer is for older guesses, so it would make the window look wilder than it is. */
        if (!is_late) memcpy(row_of(r, r->guesses, step) + member->first_signal, signals, row_bytes);
    }
    memcpy(inputs_of(r, member, member->took, r->front + 1), given, (end - r->front) * input_bytes);
    member->answered = last, member->has_failed = last < end, member->changed = NEVER;
    Py_RETURN_TRUE;
}

static PyObject *span_judge(Relaxation *r, PyObject *args) {
    int may_accept;
    if (!PyArg_ParseTuple(args, "p", &may_accept)) return NULL;
    Size front = r->front, calm, tame, failed = r->last;
    find_wild_rows(r, &calm, &tame);
    int failing = may_accept ? accept_steps(r) : -1;
    for (Member *member = r->members; member < r->members + r->member_count; member++) {
        Size steps = r->front - front + (member - r->members <= failing);
        memcpy(inputs_of(r, member, member->guessed, front + 1), inputs_of(r, member, member->took, front + 1),
               steps * member->pin_count * sizeof(Cell));
        if (member->has_failed) failed = Py_MIN(failed, member->answered + 1);
    }
    return Py_BuildValue("innn", failing, calm, tame, failed);
}

static PyObject *span_rows(Relaxation *r, PyObject *unused) {
    Size row_bytes = r->own_signals * sizeof(Cell);
    PyObject *rows = PyBytes_FromStringAndSize(NULL, (r->front - r->first) * row_bytes);
    for (Size at = 0; rows && at < r->front - r->first; at++)
        memcpy(PyBytes_AS_STRING(rows) + at * row_bytes, row_of(r, r->gave, r->first + 1 + at), row_bytes);
    return rows;
}

#define METHOD(name, flags) {#name, (PyCFunction)span_##name, flags}
static PyTypeObject SpanType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "convoy.within._native.Span",
    .tp_basicsize = sizeof(Relaxation),
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_new = span_new,
    .tp_dealloc = (destructor)span_free,
    .tp_methods = (PyMethodDef[]){METHOD(guess, METH_VARARGS), METHOD(inputs, METH_VARARGS), METHOD(take, METH_VARARGS),
                                  METHOD(judge, METH_VARARGS), METHOD(rows, METH_NOARGS), {NULL}},
    .tp_members = (PyMemberDef[]){{"front", T_PYSSIZET, offsetof(Relaxation, front), READONLY}, {NULL}},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "convoy.within._native", NULL, -1};

PyMODINIT_FUNC PyInit__native(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &SpanType)) Py_CLEAR(module);
    return module;
}
