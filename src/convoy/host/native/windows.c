/* The Python type Windows: makes a scout's window of a Guess, and a Scouted of its answer. */
#include "windows.h"

#include <math.h>
#include <structmember.h>

enum { CELL_BYTES = 8, CELL_NUMBER_BYTES = 4, PATIENCE = 10 /* times what the real steps have cost */ };
static const double GRACE_S = 0.5, REPORT_S = 10; /* a scout that is waited for answers with what it has so often */

enum { COPY, TURN, FIRST_STEP, COUNT, CHANGES, EXACT_COUNT, LAYOUT, NUDGE, PROBE_BLOCKS, ECHOES, EXPECTED, SHARE, NUMBER, PATIENCE_S, FIELDS };
static const char *const NAMES[FIELDS + 1] = {"copy",  "turn",         "first_step", "count",    "changes", "exact_count", "layout",
                                              "nudge", "probe_blocks", "echoes",     "expected", "share",   "number",      "patience_s"};
static Shape Guess;
static PyObject *Scouted, *Window, *scouted_names, *pack_changes, *unpack_changes, *nothing;

static PyObject *field(PyObject *guess, int name) { return field_of(&Guess, guess, name); }
static long long whole(PyObject *guess, int name) { return whole_of(&Guess, guess, name); }

bool is_guess_for(PyObject *message, long long turn, long long first_step) {
    return is_a(&Guess, message) && whole(message, TURN) == turn && whole(message, COUNT) > 0 &&
           whole(message, FIRST_STEP) == first_step && field(message, LAYOUT) == Py_None;
}

static bool follow(Series *series, long long first_step, PyObject *rows) {
    if (!rows) return false;
    Py_SETREF(series->rows, rows);
    series->first_step = first_step;
    return true;
}

static bool unpack(Series *series, long long first_step, long long count, PyObject *changes) {
    return follow(series, first_step,
                  PyObject_CallFunction(unpack_changes, "nLOOL", series->cells, count, changes, series->rows,
                                        first_step - series->first_step));
}

static PyObject *pack(Series *series, long long first_step, PyObject *rows) {
    PyObject *changes =
        PyObject_CallFunction(pack_changes, "nOOL", series->cells, rows, series->rows, first_step - series->first_step);
    if (changes) follow(series, first_step, Py_NewRef(rows));
    return changes;
}

static PyObject *first_rows(const Series *series, long long count) {
    Py_ssize_t size = count * series->cells * CELL_BYTES;
    if (size >= PyBytes_GET_SIZE(series->rows)) return Py_NewRef(series->rows);
    return PyBytes_FromStringAndSize(PyBytes_AS_STRING(series->rows), size);
}

static bool take_settings(Windows *self, PyObject *guess) {
    PyObject *signal_cells, *pin_cells;
    if (field(guess, LAYOUT) != Py_None) {
        if (!PyArg_Parse(field(guess, LAYOUT), "(SS)", &signal_cells, &pin_cells)) return false;
        Py_SETREF(self->signal_cells, Py_NewRef(signal_cells));
        Py_SETREF(self->pin_cells, Py_NewRef(pin_cells));
        Py_SETREF(self->echoes, Py_NewRef(nothing));
        self->signals.cells = PyBytes_GET_SIZE(signal_cells) / CELL_NUMBER_BYTES;
        follow(&self->inputs, 0, Py_NewRef(nothing)), follow(&self->signals, 0, Py_NewRef(nothing));
    }
    if (PyBytes_Check(field(guess, ECHOES))) Py_SETREF(self->echoes, Py_NewRef(field(guess, ECHOES)));
    return true;
}

PyObject *windows_open(Windows *self, PyObject *guess, double step_cost_s) {
    if (!is_a(&Guess, guess)) return PyErr_Format(PyExc_TypeError, "that is no Guess");
    long long first = whole(guess, FIRST_STEP), count = whole(guess, COUNT), exact = whole(guess, EXACT_COUNT);
    double share = PyFloat_AsDouble(field(guess, SHARE)), patience_s = PyFloat_AsDouble(field(guess, PATIENCE_S));
    if (PyErr_Occurred()) return NULL;
    if (exact < 0 || exact >= count) return PyErr_Format(PyExc_ValueError, "a window must have a step that is not proven");
    if (first < 0 || first > LLONG_MAX / 2 || !(share >= 0 && share <= 1))
        return PyErr_Format(PyExc_ValueError, "a window's first step or share is out of range");
    if (!take_settings(self, guess) || !unpack(&self->inputs, first, count, field(guess, CHANGES))) return NULL;
    bool echoes = PyBytes_GET_SIZE(self->echoes);
    if (echoes && !unpack(&self->signals, first + exact, count - exact, field(guess, EXPECTED))) return NULL;
    self->window_steps = count - exact;
    count = exact + (long long)ceil(self->window_steps * share);
    double timeout_s = GRACE_S + PATIENCE * count * step_cost_s;
    PyObject *fields = Py_BuildValue("((NLdOOLOOONd))", first_rows(&self->inputs, count), count,
                                     patience_s ? fmin(timeout_s, REPORT_S) : timeout_s, self->signal_cells, self->pin_cells, exact,
                                     field(guess, NUDGE), field(guess, PROBE_BLOCKS), self->echoes,
                                     echoes ? first_rows(&self->signals, count - exact) : Py_NewRef(nothing), patience_s);
    PyObject *window = fields ? PyTuple_Type.tp_new((PyTypeObject *)Window, fields, NULL) : NULL;
    Py_XDECREF(fields);
    if (window) Py_XSETREF(self->guess, Py_NewRef(guess));
    return window;
}

static PyObject *answer_to(Windows *self, PyObject *guess, PyObject *answer, PyObject *off) {
    long long count, first = whole(guess, FIRST_STEP), exact = whole(guess, EXACT_COUNT);
    PyObject *signals, *inputs, *models, *cpu_s, *steps, *failed, *scouted = NULL;
    if (!PyArg_ParseTuple(answer, "LSSOOOO", &count, &signals, &inputs, &models, &cpu_s, &steps, &failed)) return NULL;
    bool any = count > exact, echoes = PyBytes_GET_SIZE(self->echoes);
    PyObject *changes = any ? pack(&self->signals, first + exact, signals) : Py_NewRef(nothing);
    PyObject *consumed = changes && any && echoes ? pack(&self->inputs, first, inputs) : Py_NewRef(nothing);
    PyObject *unproven = PyLong_FromLongLong(any ? count - exact : 0);
    PyObject *fields[] = {field(guess, COPY), field(guess, TURN), unproven, changes, cpu_s, off, models, consumed,
                          steps, failed, field(guess, NUMBER)};
    if (changes && consumed && unproven)
        scouted = PyObject_Vectorcall(Scouted, fields, Py_ARRAY_LENGTH(fields) - PyTuple_GET_SIZE(scouted_names), scouted_names);
    Py_XDECREF(changes), Py_XDECREF(consumed), Py_XDECREF(unproven);
    return scouted;
}

PyObject *windows_close(Windows *self, PyObject *answer, long long turn, PyObject *off) {
    PyObject *guess = self->guess;
    if (!guess || !is_a(&Guess, guess)) return PyErr_Format(PyExc_ValueError, "no window is open");
    self->guess = NULL;
    PyObject *scouted = whole(guess, TURN) == turn ? answer_to(self, guess, answer, off) : Py_NewRef(Py_None);
    Py_DECREF(guess);
    return scouted;
}

static PyObject *open_method(Windows *self, PyObject *args) {
    PyObject *guess;
    double step_cost_s;
    return PyArg_ParseTuple(args, "Od", &guess, &step_cost_s) ? windows_open(self, guess, step_cost_s) : NULL;
}

static PyObject *close_method(Windows *self, PyObject *args) {
    PyObject *answer, *off;
    long long turn;
    return PyArg_ParseTuple(args, "O!LO", &PyTuple_Type, &answer, &turn, &off) ? windows_close(self, answer, turn, off) : NULL;
}

static PyObject *windows_new(PyTypeObject *type, PyObject *args, PyObject *unused) {
    Py_ssize_t input_cells;
    Windows *self = PyArg_ParseTuple(args, "n", &input_cells) ? (Windows *)type->tp_alloc(type, 0) : NULL;
    if (!self) return NULL;
    self->signal_cells = Py_NewRef(nothing), self->pin_cells = Py_NewRef(nothing), self->echoes = Py_NewRef(nothing);
    self->inputs = (Series){input_cells, 0, Py_NewRef(nothing)}, self->signals = (Series){0, 0, Py_NewRef(nothing)};
    return (PyObject *)self;
}

static void windows_free(Windows *self) {
    Py_XDECREF(self->guess), Py_DECREF(self->signal_cells), Py_DECREF(self->pin_cells), Py_DECREF(self->echoes);
    Py_DECREF(self->inputs.rows), Py_DECREF(self->signals.rows);
    Py_TYPE(self)->tp_free(self);
}

PyTypeObject WindowsType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "convoy.host._native.Windows",
    .tp_basicsize = sizeof(Windows),
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_new = windows_new,
    .tp_dealloc = (destructor)windows_free,
    .tp_methods = (PyMethodDef[]){{"open", (PyCFunction)open_method, METH_VARARGS},
                                  {"close", (PyCFunction)close_method, METH_VARARGS}, {NULL}},
    .tp_members = (PyMemberDef[]){{"guess", T_OBJECT, offsetof(Windows, guess)},
                                  {"window_steps", T_LONGLONG, offsetof(Windows, window_steps)}, {NULL}},
};

bool windows_prepare(PyObject *module) {
    if (!shape_load(&Guess, "Guess", NAMES) || !(Scouted = imported("convoy.wire.messages.stepping", "Scouted")) ||
        !(pack_changes = imported("convoy.wire._native", "pack_changes")) ||
        !(unpack_changes = imported("convoy.wire._native", "unpack_changes")) ||
        !(Window = imported("convoy.fmi.run.scout_process", "Window")) || !(nothing = PyBytes_FromString("")) ||
        !(scouted_names = Py_BuildValue("(NNN)", PyUnicode_InternFromString("steps"), PyUnicode_InternFromString("failed"),
                                        PyUnicode_InternFromString("number"))))
        return false;
    return !PyModule_AddType(module, &WindowsType);
}
