/* The Python type Loop; see _native.pyi. */
#include "line.h"
#include "moves.h"
#include "own_names.h"

static PyObject *FailureError;

PyObject *invalid(const char *message) {
    PyErr_SetString(PyExc_ValueError, message);
    return NULL;
}

static PyObject *failure(LoopObject *self, PyObject *unused) {
    Failure *f = &self->loop.failure;
    if (!f->kind) Py_RETURN_NONE;
    return Py_BuildValue("iLsN", f->unit_index, (long long)f->step, f->kind,
                         PyUnicode_DecodeUTF8(f->detail, (Py_ssize_t)strlen(f->detail), "replace"));
}

PyObject *outcome(LoopObject *self, bool ok) {
    if (ok) Py_RETURN_NONE;
    PyObject *fields = failure(self, NULL);
    if (fields) PyErr_SetObject(FailureError, fields);
    Py_XDECREF(fields);
    return NULL;
}

static bool in_phase(LoopObject *self, Phase phase) {
    if (self->loop.phase == phase && !self->busy) return true;
    PyErr_SetString(PyExc_RuntimeError, "this call is not legal at this point of a group's life");
    return false;
}

bool ready(LoopObject *self, Phase phase) {
    return self->loop.failure.kind ? outcome(self, false) != NULL : in_phase(self, phase);
}

Unit *unit_at(LoopObject *self, Py_ssize_t index) {
    if (index < 0 || (size_t)index >= self->loop.unit_count) return (Unit *)invalid("there is no such unit");
    return self->loop.units[index];
}

static PyObject *cells_as_bytes(const Cell *cells, size_t count) {
    return PyBytes_FromStringAndSize((const char *)cells, (Py_ssize_t)(count * sizeof(Cell)));
}

static PyObject *read_outputs(LoopObject *self, PyObject *unused) {
    if (!ready(self, INITIALISING)) return NULL;
    if (!loop_read(&self->loop)) return outcome(self, false);
    return cells_as_bytes(self->loop.reading, self->loop.reading_cells);
}

static PyObject *set_inputs(LoopObject *self, PyObject *args) {
    Py_buffer row;
    if (!ready(self, INITIALISING) || !PyArg_ParseTuple(args, "y*", &row)) return NULL;
    PyObject *result = (size_t)row.len == self->loop.input_cells * sizeof(Cell)
                           ? outcome(self, loop_set(&self->loop, row.buf))
                           : invalid("the input row has the wrong width");
    PyBuffer_Release(&row);
    return result;
}

static PyObject *hold(LoopObject *self, PyObject *args) {
    Loop *loop = &self->loop;
    const char *asleep, *held;
    Py_ssize_t unit_count, feed_count;
    if (!ready(self, INITIALISING) || !PyArg_ParseTuple(args, "y#y#", &asleep, &unit_count, &held, &feed_count))
        return NULL;
    if ((size_t)unit_count != loop->unit_count || (size_t)feed_count != loop->feed_count)
        return invalid("there must be a flag for each unit and each feed");
    for (size_t i = 0; i < loop->unit_count; i++) loop->units[i]->asleep = asleep[i];
    for (size_t i = 0; i < loop->feed_count; i++) loop->feeds[i].held = held[i];
    Py_RETURN_NONE;
}

static PyObject *preset(LoopObject *self, PyObject *args) {
    Loop *loop = &self->loop;
    const char *cells;
    Py_ssize_t first, size;
    int is_output;
    if (!ready(self, INITIALISING) || !PyArg_ParseTuple(args, "pny#", &is_output, &first, &cells, &size)) return NULL;
    size_t room = is_output ? loop->reading_cells : loop->staged_cells;
    if ((size_t)first > room || (size_t)size > (room - first) * sizeof(Cell))
        return invalid("a variable lies outside its row");
    memcpy((is_output ? loop->reading : loop->staged) + first, cells, size);
    Py_RETURN_NONE;
}

static PyObject *start(LoopObject *self, PyObject *unused) {
    if (!ready(self, INITIALISING)) return NULL;
    if (!loop_start(&self->loop)) return outcome(self, false);
    return cells_as_bytes(self->loop.reading, self->loop.output_cells);
}

static PyObject *step_block(LoopObject *self, const Py_buffer *inputs, Py_ssize_t count, double budget_s) {
    Loop *loop = &self->loop;
    Py_ssize_t input_bytes = loop->input_cells * sizeof(Cell), output_bytes = loop->output_cells * sizeof(Cell);
    if (count < 0 || count > MOST_BLOCK_BYTES || count * output_bytes > MOST_BLOCK_BYTES)
        return invalid("the block's length is out of range");
    if (inputs->len < count * input_bytes) return invalid("there are fewer input rows than steps");
    PyObject *rows = PyBytes_FromStringAndSize(NULL, count * output_bytes);
    if (!rows) return NULL;
    Py_ssize_t done = 0;
    self->busy = true;
    Py_BEGIN_ALLOW_THREADS
    double deadline_s = monotonic_s() + budget_s;
    while (done < count && !loop->failure.kind && (done == 0 || monotonic_s() < deadline_s))
        done += loop_step(loop, (char *)inputs->buf + done * input_bytes,
                          PyBytes_AS_STRING(rows) + done * output_bytes);
    Py_END_ALLOW_THREADS
    self->busy = false;
    if (done < count && _PyBytes_Resize(&rows, done * output_bytes)) return NULL;
    return Py_BuildValue("nN", done, rows);
}

static PyObject *advance(LoopObject *self, PyObject *args) {
    Py_buffer inputs;
    Py_ssize_t count;
    double budget_s;
    if (!in_phase(self, STEPPING) || !PyArg_ParseTuple(args, "y*nd", &inputs, &count, &budget_s)) return NULL;
    PyObject *result = step_block(self, &inputs, count, budget_s);
    PyBuffer_Release(&inputs);
    return result;
}

static PyObject *deserialize(LoopObject *self, PyObject *args) {
    Py_ssize_t index;
    PyObject *state;
    Unit *unit;
    if (!PyArg_ParseTuple(args, "nS", &index, &state) || !ready(self, STEPPING) || !(unit = unit_at(self, index)))
        return NULL;
    unit_enter(&self->loop, unit);
    bool ok = unit_deserialize(&self->loop, unit, PyBytes_AS_STRING(state), PyBytes_GET_SIZE(state));
    unit_leave(&self->loop, unit);
    return outcome(self, ok);
}

static size_t transfer_part(void *place, size_t size, char *bytes, size_t at, bool restores) {
    if (bytes && restores) memcpy(place, bytes + at, size);
    else if (bytes) memcpy(bytes + at, place, size);
    return at + size;
}

/* Copies the loop's own state to `bytes`, or from them, and gives its size. With no bytes it only measures. */
static size_t transfer(Loop *loop, char *bytes, bool restores) {
    size_t at = transfer_part(&loop->step, sizeof loop->step, bytes, 0, restores);
    at = transfer_part(loop->reading, loop->reading_cells * sizeof(Cell), bytes, at, restores);
    at = transfer_part(loop->history, loop->history_cells * sizeof(Cell), bytes, at, restores);
    for (size_t i = 0; i < loop->unit_count; i++)
        at = transfer_part(&loop->units[i]->own, sizeof(Surroundings), bytes, at, restores);
    if (!loop->applied) return at;
    at = transfer_part(loop->staged, loop->staged_cells * sizeof(Cell), bytes, at, restores);
    for (size_t i = 0; i < loop->unit_count; i++)
        at = transfer_part(&loop->units[i]->events, sizeof(Events), bytes, at, restores);
    return at;
}

static PyObject *get_state(LoopObject *self, PyObject *unused) {
    if (!ready(self, STEPPING)) return NULL;
    PyObject *state = PyBytes_FromStringAndSize(NULL, (Py_ssize_t)transfer(&self->loop, NULL, false));
    if (state) transfer(&self->loop, PyBytes_AS_STRING(state), false);
    return state;
}

static PyObject *set_state(LoopObject *self, PyObject *args) {
    PyObject *state;
    int64_t step;
    if (!PyArg_ParseTuple(args, "S", &state) || !ready(self, STEPPING)) return NULL;
    if ((size_t)PyBytes_GET_SIZE(state) != transfer(&self->loop, NULL, false))
        return invalid("the state has the wrong size");
    memcpy(&step, PyBytes_AS_STRING(state), sizeof step);
    if (step < 0 || step > INT64_MAX / 2) return invalid("the state's step is out of range");
    transfer(&self->loop, PyBytes_AS_STRING(state), true);
    self->loop.progress->step = step;
    Py_RETURN_NONE;
}

static PyObject *get_random48(LoopObject *self, PyObject *args) {
    Py_ssize_t index;
    Unit *unit;
    if (!PyArg_ParseTuple(args, "n", &index) || !ready(self, STEPPING) || !(unit = unit_at(self, index))) return NULL;
    Random48 state = unit->place ? place_random48(unit->place) : (Random48){{0}};
    return PyBytes_FromStringAndSize((char *)&state, unit->place ? sizeof state : 0);
}

static PyObject *set_random48(LoopObject *self, PyObject *args) {
    Py_ssize_t index, size;
    const char *bytes;
    Unit *unit;
    Random48 state;
    if (!PyArg_ParseTuple(args, "ny#", &index, &bytes, &size) || !ready(self, STEPPING) || !(unit = unit_at(self, index)))
        return NULL;
    if ((size_t)size != (unit->place ? sizeof state : 0)) return invalid("the state has the wrong size");
    if (size) memcpy(&state, bytes, sizeof state), place_set_random48(unit->place, state);
    Py_RETURN_NONE;
}

static PyObject *close_units(LoopObject *self, PyObject *unused) {
    Loop *loop = &self->loop;
    if (!in_phase(self, loop->phase)) return NULL;
    for (size_t i = 0; i < loop->unit_count; i++) unit_close(loop, loop->units[i]);
    loop->phase = CLOSED;
    Py_RETURN_NONE;
}

static PyObject *get_step(LoopObject *self, void *unused) { return PyLong_FromLongLong(self->loop.step); }

static PyObject *get_has_ended(LoopObject *self, void *unused) {
    for (size_t i = 0; i < self->loop.unit_count; i++)
        if (self->loop.units[i]->ended) Py_RETURN_TRUE;
    Py_RETURN_FALSE;
}

static PyMethodDef METHODS[] = {
    METHOD("add_unit", add_unit, METH_VARARGS),
    METHOD("add_batch", add_batch, METH_VARARGS),
    METHOD("add_range", add_range, METH_VARARGS),
    METHOD("add_feed", add_feed, METH_VARARGS),
    METHOD("assign", assign, METH_VARARGS),
    METHOD("set_up", set_up, METH_VARARGS),
    METHOD("configure", configure, METH_VARARGS),
    METHOD("initialise", initialise, METH_NOARGS),
    METHOD("read", read_outputs, METH_NOARGS),
    METHOD("set", set_inputs, METH_VARARGS),
    METHOD("hold", hold, METH_VARARGS),
    METHOD("preset", preset, METH_VARARGS),
    METHOD("start", start, METH_NOARGS),
    METHOD("advance", advance, METH_VARARGS),
    METHOD("failure", failure, METH_NOARGS),
    METHOD("serialize", serialize, METH_VARARGS),
    METHOD("deserialize", deserialize, METH_VARARGS),
    METHOD("get_state", get_state, METH_NOARGS),
    METHOD("set_state", set_state, METH_VARARGS),
    METHOD("get_random48", get_random48, METH_VARARGS),
    METHOD("set_random48", set_random48, METH_VARARGS),
    METHOD("close", close_units, METH_NOARGS),
    {NULL},
};

PyTypeObject LoopType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "convoy.fmi._native.Loop",
    .tp_basicsize = sizeof(LoopObject),
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_new = assemble_new,
    .tp_dealloc = (destructor)assemble_free,
    .tp_methods = METHODS,
    .tp_getset = (PyGetSetDef[]){{"step", (getter)get_step}, {"has_ended", (getter)get_has_ended}, {NULL}},
};

static PyObject *follow_units(PyObject *module, PyObject *unused) {
    places_follow();
    Py_RETURN_NONE;
}

static PyObject *allow_moves(PyObject *module, PyObject *arguments) {
    const char *shown, *kept;
    if (!PyArg_ParseTuple(arguments, "yy", &shown, &kept)) return NULL;
    if (!moves_allow(shown, kept)) return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}

static PyObject *put_own_names_first(PyObject *module, PyObject *arguments) {
    const char *never_own, *allocating;
    int at_once;
    if (!PyArg_ParseTuple(arguments, "yyp", &never_own, &allocating, &at_once)) return NULL;
    own_names_except(never_own, allocating);
    if (at_once) own_names_begin();
    Py_RETURN_NONE;
}

static PyMethodDef FUNCTIONS[] = {
    METHOD("put_own_names_first", put_own_names_first, METH_VARARGS),
    METHOD("allow_moves", allow_moves, METH_VARARGS),
    METHOD("count_loads", count_loads, METH_NOARGS),
    METHOD("maths_features", maths_features, METH_NOARGS), METHOD("follow_units", follow_units, METH_NOARGS), {NULL}};

static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, .m_name = "convoy.fmi._native", .m_size = -1,
                             .m_methods = FUNCTIONS};

PyMODINIT_FUNC PyInit__native(void) {
    PyObject *module = PyModule_Create(&MODULE);
    FailureError = PyErr_NewException("convoy.fmi._native.Failure", NULL, NULL);
    if (module && FailureError && !PyModule_AddType(module, &LoopType) && !PyModule_AddType(module, &LineType) &&
        !PyModule_AddObjectRef(module, "Failure", FailureError))
        return module;
    Py_XDECREF(module);
    return NULL;
}
