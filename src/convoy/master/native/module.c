/* The Python type Solver: puts one together, takes answers and models, and gives guesses. */
#include "solver.h"

static PyTypeObject *RowsType, *WiringType;
static const double WILD = 0x1p20; /* times a signal's largest proven size, or 1 */
enum { RING_GAP = 8 }; /* or one step of all the rings would compete for one place in the cache */
enum { FIRST_CAPACITY = 512, WILD_MARGIN_STEPS = 32 }; /* the rows just before a wild one are on their way there */

static void free_rings(Solver *solver) {
    PyMem_Free(solver->rings), PyMem_Free(solver->changes), PyMem_Free(solver->models), PyMem_Free(solver->trusts);
}

/* Moves a ring's window to the next place in the new memory. */
static void move_ring(const Solver *solver, const Solver *old, Number **ring, Number **place) {
    for (Size step = old->front + 1; step <= old->end; step++) (*place)[slot_of(solver, step)] = (*ring)[slot_of(old, step)];
    *ring = *place, *place += solver->capacity + RING_GAP;
}

/* Makes the rings hold the steps up to `end`, and the blocks that those lie in. */
static bool make_room(Solver *solver, Size end) {
    if (end - solver->front + 2 * BLOCK_STEPS <= solver->capacity) return true;
    Solver old = *solver;
    Size capacity = FIRST_CAPACITY, signals = solver->signal_count, pins = solver->pin_count;
    while (capacity < end - solver->front + 2 * BLOCK_STEPS) capacity *= 2;
    solver->capacity = capacity;
    Number *place = solver->rings = PyMem_Calloc((capacity + RING_GAP) * (3 * signals + pins), sizeof(Number));
    solver->changes = PyMem_Calloc(Py_MIN(capacity, solver->lookback) * signals, sizeof(double));
    solver->models = PyMem_Calloc(capacity / BLOCK_STEPS * signals, sizeof(Model));
    solver->trusts = PyMem_Calloc(capacity / BLOCK_STEPS * signals, sizeof(double));
    if (!(solver->rings && solver->changes && solver->models && solver->trusts)) {
        free_rings(solver);
        *solver = old;
        return PyErr_NoMemory(), false;
    }
    for (Size i = 0; i < capacity / BLOCK_STEPS * signals; i++) solver->models[i].block = -1, solver->trusts[i] = 1;
    for (Size step = old.front + 1; step <= old.end; step++) {
        Size block = (step - 1) / BLOCK_STEPS;
        if (step != old.end && step % BLOCK_STEPS) continue;
        memcpy(models_at(solver, block), models_at(&old, block), signals * sizeof(Model));
        memcpy(trusts_at(solver, block), trusts_at(&old, block), signals * sizeof(double));
    }
    for (const Member *member = solver->members; member < solver->members + solver->member_count; member++) {
        for (int s = member->first_signal; s < member->first_signal + member->sent_signals; s++) {
            move_ring(solver, &old, &solver->signals[s].guesses, &place);
            move_ring(solver, &old, &solver->signals[s].answers, &place);
            move_ring(solver, &old, &solver->signals[s].remainders, &place);
        }
        for (int p = member->first_pin; p < member->first_pin + member->crossing_pins; p++)
            move_ring(solver, &old, &solver->pins[p].consumed, &place);
    }
    free_rings(&old);
    return true;
}

static void solver_free(Solver *solver) {
    for (int m = 0; m < solver->member_count; m++) Py_XDECREF(solver->members[m].wiring), Py_XDECREF(solver->members[m].rows);
    free_rings(solver);
    void *arrays[] = {solver->members, solver->signals, solver->pins, solver->current, solver->states, solver->moved,
                      solver->offsets, solver->deviations, solver->in_order};
    for (size_t i = 0; i < sizeof arrays / sizeof *arrays; i++) PyMem_Free(arrays[i]);
    Py_TYPE(solver)->tp_free(solver);
}

static bool add_member(Solver *solver, PyObject *fields, PyObject *cells, PyObject *pins, int *signal, int *pin) {
    Member *member = solver->members + solver->member_count, m = {.first_signal = *signal, .first_pin = *pin};
    if (!PyArg_ParseTuple(fields, "O!O!iiiib", WiringType, &m.wiring, RowsType, &m.rows, &m.sent_signals, &m.signals,
                          &m.crossing_pins, &m.pins, &m.supplier))
        return false;
    if (m.sent_signals < 0 || m.signals < m.sent_signals || m.signals > solver->signal_count - *signal ||
        m.crossing_pins < 0 || m.pins < m.crossing_pins || m.pins > solver->pin_count - *pin)
        return refuse(NULL, "no such member"), false;
    m.proven = m.answered = solver->front;
    *member = m, Py_INCREF(m.wiring), Py_INCREF(m.rows);
    for (; *signal < m.first_signal + m.signals; ++*signal) {
        Size cell = PyLong_AsSsize_t(PyList_GET_ITEM(cells, *signal));
        bool is_rounded = cell < 0 && !PyErr_Occurred();
        if (is_rounded) cell = ~cell;
        if (cell < 0 || cell >= m.rows->cells) return solver->member_count++, refuse(NULL, "no such signal"), false;
        solver->signals[*signal] = (Signal){solver->member_count, cell, .proven_low = INFINITY, .proven_high = -INFINITY,
                                             .is_float = is_rounded, .is_rounded = is_rounded, .decimals = ALL_DECIMALS,
                                             .oldest.block = INT32_MAX, .first_at_once = -1};
    }
    solver->member_count++;
    for (; *pin < m.first_pin + m.pins; ++*pin) {
        Pin *p = solver->pins + *pin;
        if (!PyArg_ParseTuple(PyList_GET_ITEM(pins, *pin), "ii" SCHEDULE_FORMAT, &p->number, &p->signal,
                              SCHEDULE_FIELDS(p->schedule)))
            return false;
        bool crosses = *pin < m.first_pin + m.crossing_pins;
        if (p->number < 0 || (crosses && p->number >= m.wiring->cells) || p->signal < 0 ||
            p->signal >= solver->signal_count || !schedule_is_sound(&p->schedule))
            return refuse(NULL, "no such pin"), false;
        p->tap = crosses ? m.wiring->taps + p->number : NULL;
        p->member = member - solver->members;
        p->is_plain = crosses && p->tap->is_plain;
        p->is_widened = crosses && p->tap->conversion.form != DOUBLE_FORM && !p->tap->conversion.narrow;
        while (!crosses && solver->lookback <= schedule_reach(&p->schedule)) solver->lookback *= 2;
    }
    return true;
}

/* Members, and the units whose cells make up their rows, lie in the order in which they step. */
static int by_turn(const void *one, const void *other) {
    const Signal *a = *(Signal *const *)one, *b = *(Signal *const *)other;
    return a->member != b->member ? a->member - b->member : (a->cell > b->cell) - (a->cell < b->cell);
}

static bool order_signals(Solver *solver) {
    bool any = false;
    for (int p = 0; p < solver->pin_count; p++) {
        Pin *pin = solver->pins + p;
        if (pin->schedule.delay) continue;
        pin->next_at_once = solver->signals[pin->signal].first_at_once;
        solver->signals[pin->signal].first_at_once = p, any = true;
    }
    if (!any) return true;
    if (!(solver->in_order = PyMem_New(Signal *, solver->signal_count))) return PyErr_NoMemory(), false;
    for (int s = 0; s < solver->signal_count; s++) solver->in_order[s] = solver->signals + s;
    qsort(solver->in_order, solver->signal_count, sizeof *solver->in_order, by_turn);
    return true;
}

static PyObject *solver_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    PyObject *members, *cells, *pins;
    Size front;
    if (!PyArg_ParseTuple(args, "O!O!O!n", &PyList_Type, &members, &PyList_Type, &cells, &PyList_Type, &pins, &front))
        return NULL;
    Solver *solver = (Solver *)type->tp_alloc(type, 0);
    if (!solver) return NULL;
    Size signals = solver->signal_count = PyList_GET_SIZE(cells);
    solver->pin_count = PyList_GET_SIZE(pins), solver->front = solver->end = front, solver->lookback = 1;
    bool ok = (solver->members = PyMem_Calloc(PyList_GET_SIZE(members), sizeof(Member))) &&
              (solver->signals = PyMem_Calloc(signals, sizeof(Signal))) &&
              (solver->pins = PyMem_Calloc(solver->pin_count, sizeof(Pin))) &&
              (solver->current = PyMem_Calloc(signals, sizeof *solver->current)) &&
              (solver->states = PyMem_Calloc(signals, sizeof *solver->states)) &&
              (solver->moved = PyMem_Calloc(signals, sizeof(double))) &&
              (solver->offsets = PyMem_Calloc(signals, sizeof(double))) &&
              (solver->deviations = PyMem_Calloc(solver->pin_count, sizeof(double)));
    if (!ok) PyErr_NoMemory();
    int signal = 0, pin = 0;
    for (Size m = 0; ok && m < PyList_GET_SIZE(members); m++)
        ok = add_member(solver, PyList_GET_ITEM(members, m), cells, pins, &signal, &pin);
    if (ok && (signal != signals || pin != solver->pin_count)) ok = refuse(NULL, "a signal or a pin has no member");
    ok = ok && order_signals(solver) && make_room(solver, front);
    for (const Pin *p = solver->pins; ok && p < solver->pins + solver->pin_count; p++)
        if (p->tap && !solver->signals[p->signal].guesses) ok = refuse(NULL, "a pin reads a signal that is not sent");
        else if (p->tap && !is_read_rounded(solver, p)) solver->signals[p->signal].rounding.is_read_unrounded = true;
    if (!ok) Py_CLEAR(solver);
    return (PyObject *)solver;
}

static Member *member_at(Solver *solver, int index) {
    return index >= 0 && index < solver->member_count ? solver->members + index : (Member *)refuse(NULL, "no such member");
}

/* Integers, Booleans and Float32s read as subnormal numbers or NaNs. */
static inline void widen(bool *is_float, Number number, double *low, double *high) {
    if (isnormal(number.value)) *is_float = true;
    else if (*is_float ? number.bits != 0 : (int64_t)number.bits != (int32_t)number.bits) return;
    double value = value_in(number.bits, !*is_float);
    if (value < *low) *low = value;
    if (value > *high) *high = value;
}

/* The exact rows from `first` to `last` join the ranges, and the models of the blocks that they leave are kept. */
static void note_proven(Solver *solver, Size first, Size last) {
    for (int m = 0; m < solver->member_count; m++) {
        const Member *member = solver->members + m;
        for (int s = member->first_signal; s < member->first_signal + member->sent_signals; s++) {
            Signal *signal = solver->signals + s;
            for (Size step = Py_MAX(first, member->rows->first); step <= last; step++)
                widen(&signal->is_float, (Number){row_at(member->rows, step)[signal->cell]}, &signal->proven_low,
                      &signal->proven_high);
        }
    }
    for (Size block = first / BLOCK_STEPS; block <= Py_MIN(last, solver->end) / BLOCK_STEPS; block++)
        for (int s = 0; s < solver->signal_count; s++)
            if (models_at(solver, block)[s].block == block) solver->signals[s].oldest = models_at(solver, block)[s];
}

static PyObject *solver_solve(Solver *solver, PyObject *args) {
    PyObject *proven;
    Size wanted_end, most_end, reach, front = MAX_STEP, earlier_bytes = 0;
    const char *earlier = NULL;
    if (!PyArg_ParseTuple(args, "O!nnnp|y#", &PyList_Type, &proven, &wanted_end, &most_end, &reach, &solver->is_newton, &earlier, &earlier_bytes))
        return NULL;
    if (PyList_GET_SIZE(proven) != solver->member_count) return refuse(NULL, "each member needs a proven step");
    for (int m = 0; m < solver->member_count; m++) {
        Member *member = solver->members + m;
        member->proven = PyLong_AsSsize_t(PyList_GET_ITEM(proven, m));
        if (member->proven < member->rows->first || member->proven >= member->rows->end)
            return refuse(NULL, "those rows are not held");
        front = Py_MIN(front, member->proven);
    }
    for (const Pin *pin = solver->pins; pin < solver->pins + solver->pin_count; pin++)
        if (pin->tap && !still_holds(pin->tap, front + 1)) return refuse(NULL, "those rows are not held");
    if (front < solver->front || !is_range(0, reach) || wanted_end - front > MOST_WINDOW_CELLS) return refuse(NULL, "no such window");
    note_proven(solver, solver->front, front);
    solver->front = front, solver->end = earlier_bytes ? front : Py_MAX(Py_MIN(solver->end, most_end), front);
    if (!make_room(solver, wanted_end)) return NULL;
    solve(solver, Py_MIN(wanted_end, most_end), reach, (const Number *)earlier, earlier_bytes / sizeof(Number));
    return PyLong_FromSsize_t(solver->end);
}

/* How many of these rows come well before the first that has blown up. Rounds shrink an error by a digit or two
 * each, so a row of 1e200 would hold the loop back for minutes. */
static Size tame_rows(const Solver *solver, const Member *member, const Number *rows, Size count) {
    Size tame = count;
    for (int i = 0; i < member->sent_signals; i++) {
        const Signal *signal = solver->signals + member->first_signal + i;
        double most = WILD * fmax(1, fmax(-signal->proven_low, signal->proven_high));
        for (Size row = 0; row < tame; row++)
            if (fabs(rows[row * member->sent_signals + i].value) > most) tame = row;
    }
    return tame == count ? count : Py_MAX(tame - WILD_MARGIN_STEPS, tame / 2);
}

static PyObject *solver_take(Solver *solver, PyObject *args) {
    int index;
    Size first, count;
    const char *inputs, *signals;
    Size input_bytes, signal_bytes, skip = 0;
    if (!PyArg_ParseTuple(args, "inny#y#|n", &index, &first, &count, &inputs, &input_bytes, &signals, &signal_bytes, &skip))
        return NULL;
    Member *member = member_at(solver, index);
    if (!member) return NULL;
    Size cells = member->wiring->cells, sent = member->sent_signals;
    if (!is_range(first, count) || !is_range(0, skip) || input_bytes < (skip + count) * cells * 8 ||
        signal_bytes < count * sent * 8)
        return refuse(NULL, "the block has the wrong size");
    const Number *given = (const Number *)signals, *taken = (const Number *)inputs + skip * cells;
    count = tame_rows(solver, member, given, count);
    Size from = Py_MAX(first, solver->front + 1), last = Py_MIN(first + count - 1, solver->end);
    if (member->asked_solves == solver->solves) judge_models(solver, member, first, from, Py_MIN(last, member->truly_answered), given);
    narrow_remainders(solver, member, first, last, taken, given);
    watch_noise(solver, member, first, last, taken, given);
    const Solver fixed = *solver; /* copies like this one need not be read again after each store */
    for (int p = member->first_pin; p < member->first_pin + member->crossing_pins; p++) {
        const Pin pin = solver->pins[p];
        for (Size step = from; step <= last; step++)
            pin.consumed[slot_of(&fixed, step)] = taken[(step - first) * cells + pin.number];
    }
    for (int i = 0; i < sent; i++) {
        Signal *signal = solver->signals + member->first_signal + i;
        double low = signal->proven_low, high = signal->proven_high;
        bool is_float = signal->is_float;
        Number *answers = signal->answers;
        for (Size step = from; step <= last; step++)
            widen(&is_float, answers[slot_of(&fixed, step)] = given[(step - first) * sent + i], &low, &high);
        signal->is_float = is_float;
        if (from <= last) signal->decimals = decimals_of(answers[slot_of(&fixed, last)].value);
        watch_levels(solver, signal, from, last);
        signal->low = low, signal->high = high + 1e-6 * fabs(high); /* rounding alone is no range */
    }
    member->answered = last;
    return PyLong_FromSsize_t(count);
}

static PyObject *solver_rounded(Solver *solver, PyObject *args) {
    int index;
    const char *signals;
    Size size;
    const Member *member = PyArg_ParseTuple(args, "iy#", &index, &signals, &size) ? member_at(solver, index) : NULL;
    PyObject *block = member ? PyBytes_FromStringAndSize(NULL, size) : NULL;
    if (!block) return NULL;
    Number *cells = memcpy(PyBytes_AS_STRING(block), signals, size);
    for (int i = 0; i < member->sent_signals; i++)
        for (Size at = i; solver->signals[member->first_signal + i].is_rounded && at < size / 8; at += member->sent_signals)
            cells[at].value = to_decimals(cells[at].value);
    return block;
}

/* Puts the indexes of pins in place of their numbers, and leaves out terms that have none. False if it is unsound. */
static bool adopt(const Solver *solver, const Member *member, Model *model) {
    int kept = 0;
    bool sound = isfinite(model->quantum);
    for (int j = 0; j < MODEL_ORDER; j++) sound &= isfinite(model->decay[j]);
    for (Term *term = model->terms; term < model->terms + model->term_count; term++) {
        for (int j = 0; j <= MODEL_ORDER; j++) sound &= isfinite(term->weights[j]);
        for (int p = member->first_pin; p < member->first_pin + member->pins; p++)
            if (solver->pins[p].number == term->pin) {
                model->terms[kept] = *term, model->terms[kept++].pin = p;
                break;
            }
    }
    model->term_count = kept;
    return sound;
}

static PyObject *solver_learn(Solver *solver, PyObject *args) {
    int index;
    const char *from;
    Size left;
    if (!PyArg_ParseTuple(args, "iy#", &index, &from, &left)) return NULL;
    const Member *member = member_at(solver, index);
    if (!member) return NULL;
    while (left) {
        Model model = {0};
        memcpy(&model, from, Py_MIN((size_t)left, sizeof model));
        if (model.term_count > MODEL_TERMS || (size_t)left < MODEL_BYTES(model.term_count))
            return refuse(NULL, "the models are damaged");
        from += MODEL_BYTES(model.term_count), left -= MODEL_BYTES(model.term_count);
        if (!adopt(solver, member, &model) || (Size)model.block * BLOCK_STEPS >= solver->end) continue;
        for (int s = member->first_signal; s < member->first_signal + member->signals; s++)
            if (solver->signals[s].cell == model.cell) {
                if (model.is_clean && model.term_count) keep_as_spare(solver->signals + s, &model);
                /* A new loop's first block is never whole, so it borrows the model of the next one that has one. */
                Model *oldest = &solver->signals[s].oldest;
                Size front_block = solver->front / BLOCK_STEPS;
                if (model.block < front_block || (oldest->block > front_block && model.block <= oldest->block)) *oldest = model;
                if (model.block >= front_block) models_at(solver, model.block)[s] = model, trusts_at(solver, model.block)[s] = first_trust(solver->signals + s);
            }
    }
    Py_RETURN_NONE;
}

static PyObject *solver_inputs(Solver *solver, PyObject *args) {
    int index;
    Size first, count;
    if (!PyArg_ParseTuple(args, "inn", &index, &first, &count)) return NULL;
    Member *member = member_at(solver, index);
    if (!member) return NULL;
    member->asked_solves = solver->solves;
    if (!can_tap(member->wiring, first, count)) return refuse(NULL, "those rows are not held");
    Size cells = member->wiring->cells, last = first + count - 1;
    if (last > solver->end) return refuse(NULL, "those steps are not guessed");
    PyObject *block = PyBytes_FromStringAndSize(NULL, count * cells * sizeof(Number));
    if (!block) return NULL;
    Number *rows = (Number *)PyBytes_AS_STRING(block);
    Size exact_count = Py_MAX(Py_MIN(solver->front, last) + 1 - first, 0);
    const Pin *next = solver->pins + member->first_pin, *end = next + member->crossing_pins;
    for (Size cell = 0; cell < cells; cell++) {
        bool is_pin = next < end && next->number == cell;
        gather_column(member->wiring->taps + cell, first, is_pin ? exact_count : count, &rows[cell].bits, cells);
        next += is_pin;
    }
    const Solver fixed = *solver;
    for (int p = member->first_pin; p < member->first_pin + member->crossing_pins; p++) {
        const Pin pin = solver->pins[p];
        for (Size step = Py_MAX(first, fixed.front + 1); step <= last; step++) {
            Number *to = rows + (step - first) * cells + pin.number;
            *to = pin.is_plain || step == first || schedule_is_due(&pin.schedule, step) ? guessed_input(&fixed, &pin, step) : to[-cells];
        }
    }
    return block;
}

static PyObject *solver_expected(Solver *solver, PyObject *args) {
    int index;
    Size first, count;
    if (!PyArg_ParseTuple(args, "inn", &index, &first, &count)) return NULL;
    const Member *member = member_at(solver, index);
    if (!member) return NULL;
    if (!is_range(first, count) || first <= solver->front || first + count - 1 > solver->end)
        return refuse(NULL, "those steps are not guessed");
    Size sent = member->sent_signals;
    PyObject *block = PyBytes_FromStringAndSize(NULL, count * sent * sizeof(Number));
    for (Size i = 0; block && i < sent; i++) {
        Number *rows = (Number *)PyBytes_AS_STRING(block), *guesses = solver->signals[member->first_signal + i].guesses;
        for (Size row = 0; row < count; row++) rows[row * sent + i] = guesses[slot_of(solver, first + row)];
    }
    return block;
}

static PyObject *solver_strength(Solver *solver, PyObject *args) {
    int index;
    const Member *member = PyArg_ParseTuple(args, "i", &index) ? member_at(solver, index) : NULL;
    return member ? PyFloat_FromDouble(strength_of(solver, member)) : NULL;
}

static PyObject *solver_echoes(Solver *solver, PyObject *args) {
    int index;
    const char *allowed;
    Size size;
    const Member *member = PyArg_ParseTuple(args, "iy#", &index, &allowed, &size) ? member_at(solver, index) : NULL;
    if (!member) return NULL;
    if (size != (Size)member->sent_signals * member->crossing_pins) return refuse(NULL, "not its signals and pins");
    Echo echoes[MOST_ECHOES];
    int count = find_echoes(solver, member, allowed, echoes);
    return count < 0 ? PyErr_NoMemory() : PyBytes_FromStringAndSize((char *)echoes, count * sizeof(Echo));
}

static PyObject *solver_watch(Solver *solver, PyObject *args) {
    Size round, near_steps;
    if (!PyArg_ParseTuple(args, "nn", &round, &near_steps)) return NULL;
    if (!is_range(0, near_steps)) return refuse(NULL, "no such window");
    watch_stops(solver, round, near_steps);
    Py_RETURN_NONE;
}

static PyObject *solver_seen(Solver *solver, PyObject *unused) {
    PyObject *list = PyList_New(solver->signal_count);
    for (int s = 0; list && s < solver->signal_count; s++) {
        PyObject *seen = take_seen(solver->signals + s);
        if (seen) PyList_SET_ITEM(list, s, seen);
        else Py_CLEAR(list);
    }
    return list;
}

#define METHOD(name, flags) {#name, (PyCFunction)solver_##name, flags}
static PyMethodDef METHODS[] = {
    METHOD(solve, METH_VARARGS),    METHOD(take, METH_VARARGS),     METHOD(learn, METH_VARARGS),
    METHOD(inputs, METH_VARARGS),   METHOD(expected, METH_VARARGS), METHOD(strength, METH_VARARGS),
    METHOD(echoes, METH_VARARGS),   METHOD(watch, METH_VARARGS),    METHOD(seen, METH_NOARGS),
    METHOD(rounded, METH_VARARGS),  {NULL},
};

static PyTypeObject SolverType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "convoy.master._native.Solver",
    .tp_basicsize = sizeof(Solver), .tp_flags = Py_TPFLAGS_DEFAULT, .tp_new = solver_new,
    .tp_dealloc = (destructor)solver_free, .tp_methods = METHODS,
};

bool circuit_prepare(PyObject *module); /* circuit.c */

static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, "convoy.master._native", NULL, -1};

PyMODINIT_FUNC PyInit__native(void) {
    PyObject *wire = PyImport_ImportModule("convoy.wire._native"), *module = NULL;
    if (wire && (RowsType = (PyTypeObject *)PyObject_GetAttrString(wire, "Rows")) &&
        (WiringType = (PyTypeObject *)PyObject_GetAttrString(wire, "Wiring")))
        module = PyModule_Create(&MODULE);
    Py_XDECREF(wire);
    if (module && (PyModule_AddType(module, &SolverType) || !circuit_prepare(module))) Py_CLEAR(module);
    return module;
}
