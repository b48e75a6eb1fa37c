/* Steps a loop in lockstep without Python: takes each group's rows, and makes the inputs that they allow.
 *
 * It decides nothing and proves nothing. ../lockstep.py sets its limits, and later passes all that it took through the
 * exact core, which checks the digests. Whatever is unusual, it hands back. ../_native.pyi documents each call. */
#include "../../wire/native/blocks.h"
#include "../../wire/native/rows.h"

enum { JOINED_SHARE = 16 }; /* as in ../dataflow.py */

typedef struct Member Member;
typedef struct {
    const Member *producer;
    Schedule schedule;
} Source;

/* The steps that a member has taken since the circuit was opened, up to `step`. */
typedef struct {
    long long step;
    uint64_t digest;
} Tally;

struct Member {
    long long turn, sent, limit, window;
    Tally done, summed; /* the second goes up to the last block that came with an input sum */
    double cpu_s, heard_s; /* the second is when its last rows came */
    long long blocks;
    struct { long long wave, step; } owed[2]; /* its last step in the wave that has left, and in the next */
    int is_pure, source_count, reader_count;
    Rows *rows;
    Wiring *wiring;
    PyObject *copy, *host, *input_sum;
    long long stored_step, snapshot_step;
    Source *sources;
    Member **readers;
};

/* The inputs of some circuits that leave together. It counts the members that owe answers, so that the next can wait. */
typedef struct {
    PyObject_HEAD
    PyObject *hosts;      /* as `Board.opened`, for the next */
    long long number;     /* of the one that has left last */
    long long members[2]; /* that owe answers to that and to the next, by the last bit of their numbers */
    long long size;
    double left_s;
} Wave;

typedef struct {
    PyObject_HEAD
    PyObject *layout, *run; /* the first keeps the members' rows and wirings alive */
    Wave *wave;
    bool is_open, is_due;
    long long last_step;
    double longest_gap_s; /* rows that come later are for Python, which must know of each wait */
    Size member_count;
    Member *members;
} Circuit;

static PyTypeObject CircuitType, WaveType, *RowsType, *WiringType;

/* The containers of ../switchboard.py. */
typedef struct {
    PyObject *routes, *outboxes, *opened, *stirred, *due;
} Board;

static void join_next_wave(Member *member, Wave *wave) {
    long long next = wave->number + 1;
    wave->members[next & 1] += member->owed[next & 1].wave != next;
    member->owed[next & 1].wave = next, member->owed[next & 1].step = member->sent;
}

/* Its inputs for the next may have left early, with another message. */
static void leave_answered_waves(Member *member, Wave *wave) {
    for (long long number = wave->number; number <= wave->number + 1; number++)
        if (member->owed[number & 1].wave == number && member->owed[number & 1].step <= member->done.step)
            member->owed[number & 1].wave = 0, wave->members[number & 1]--;
}

static bool fall_due(Circuit *circuit, const Board *board) {
    bool was_due = circuit->is_due;
    circuit->is_due = true;
    return was_due || !PyList_Append(board->due, circuit->run);
}

static bool post(const Board *board, PyObject *hosts, PyObject *host, PyObject *message) {
    PyObject *outbox = message ? PyDict_GetItemWithError(board->outboxes, host) : NULL;
    bool ok = outbox && !PyList_Append(outbox, message);
    if (!outbox && !PyErr_Occurred()) {
        ok = (outbox = Py_BuildValue("[O]", message)) && !PyDict_SetItem(board->outboxes, host, outbox);
        Py_XDECREF(outbox);
    }
    Py_XDECREF(message);
    return ok && !PyDict_SetItem(hosts, host, Py_None);
}

static bool feed(Circuit *circuit, Member *member, const Board *board) {
    long long limit = member->limit, first = member->sent + 1;
    for (const Source *source = member->sources; source < member->sources + member->source_count && limit >= first; source++)
        limit = Py_MIN(limit, schedule_last_fed_step(&source->schedule, source->producer->done.step));
    if (limit < first || JOINED_SHARE * (limit - member->sent) < member->sent - member->done.step) return true;
    Size count = limit - member->sent, cells = member->wiring->cells;
    if (limit - member->done.step > member->window || !can_tap(member->wiring, first, count)) return fall_due(circuit, board);
    PyObject *rows = PyBytes_FromStringAndSize(NULL, count * cells * sizeof(Cell));
    for (Size i = 0; rows && i < cells; i++)
        gather_column(member->wiring->taps + i, first, count, (Cell *)PyBytes_AS_STRING(rows) + i, cells);
    rows = packed(count, rows);
    PyObject *fields[INPUTS_FIELDS] = {
        Py_NewRef(member->copy), PyLong_FromLongLong(member->turn), PyLong_FromLongLong(first), PyLong_FromSsize_t(count), rows,
        PyLong_FromLongLong(member->stored_step), Py_NewRef(Py_False), PyLong_FromLongLong(member->snapshot_step)};
    member->sent = limit;
    if (circuit->wave) join_next_wave(member, circuit->wave);
    PyObject *hosts = circuit->wave ? circuit->wave->hosts : board->opened;
    return post(board, hosts, member->host, make_message(&Inputs, fields, INPUTS_FIELDS));
}

/* Whether these are the rows that are due from the member, and nothing else must be done about them. */
static bool is_routine(const Member *member, PyObject *host, PyObject *outputs) {
    long long count = whole_of(&Outputs, outputs, COUNT);
    PyObject *warned = field_of(&Outputs, outputs, WARNED);
    return (host == member->host || !PyUnicode_Compare(host, member->host)) && whole_of(&Outputs, outputs, TURN) == member->turn &&
           whole_of(&Outputs, outputs, FIRST_STEP) == member->done.step + 1 && count > 0 && count <= member->sent - member->done.step &&
           field_of(&Outputs, outputs, BRIEF) == Py_False && (warned == Py_None || !PyObject_IsTrue(warned)) &&
           (field_of(&Outputs, outputs, IS_PURE) == Py_True) >= member->is_pure && member->rows->end == member->done.step + 1;
}

/* 1 if it has taken the message, 0 if that is for Python, and -1 after an error. */
static int take(PyObject *outputs, PyObject *host, double now_s, const Board *board) {
    PyObject *route = is_a(&Outputs, outputs) ? PyDict_GetItem(board->routes, field_of(&Outputs, outputs, COPY)) : NULL;
    if (!route) return 0;
    Circuit *circuit = (Circuit *)PyTuple_GET_ITEM(route, 0);
    Member *member = circuit->members + PyLong_AsSsize_t(PyTuple_GET_ITEM(route, 1));
    if (!circuit->is_open || now_s - member->heard_s > circuit->longest_gap_s || !is_routine(member, host, outputs)) return 0;
    uint64_t digest = PyLong_AsUnsignedLongLong(field_of(&Outputs, outputs, DIGEST));
    double cpu_s = PyFloat_AsDouble(field_of(&Outputs, outputs, CPU_S));
    if (PyErr_Occurred()) return PyErr_Clear(), 0;
    Rows *rows = member->rows;
    Size count = whole_of(&Outputs, outputs, COUNT);
    if (reach_to(rows, rows->end + count)) return -1;
    PyObject *block = unpacked(&Outputs, outputs, count, rows->cells), *input_sum = field_of(&Outputs, outputs, INPUT_SUM);
    if (!block) return 0;
    memcpy(row_at(rows, rows->end), PyBytes_AS_STRING(block), PyBytes_GET_SIZE(block));
    Py_DECREF(block);
    rows->end += count, member->done.step += count, member->done.digest += digest, member->cpu_s += cpu_s;
    member->heard_s = now_s, member->blocks++;
    if (input_sum != Py_None) {
        Py_XSETREF(member->input_sum, Py_NewRef(input_sum));
        member->summed = member->done;
    }
    if (circuit->wave) {
        leave_answered_waves(member, circuit->wave);
        if (PyDict_SetItem(board->stirred, (PyObject *)circuit->wave, Py_None)) return -1;
    }
    for (int i = 0; i < member->reader_count; i++)
        if (!feed(circuit, member->readers[i], board)) return -1;
    if (!feed(circuit, member, board)) return -1;
    return member->done.step < circuit->last_step || fall_due(circuit, board) ? 1 : -1;
}

static PyObject *route(PyObject *module, PyObject *args) {
    PyObject *messages, *host, *message;
    Board board;
    double now_s;
    if (!PyArg_ParseTuple(args, "OUdO!O!O!O!O!", &messages, &host, &now_s, &PyDict_Type, &board.routes, &PyDict_Type, &board.outboxes,
                          &PyDict_Type, &board.opened, &PyDict_Type, &board.stirred, &PyList_Type, &board.due))
        return NULL;
    if (!PyIter_Check(messages)) return refuse(NULL, "the messages must be an iterator");
    while ((message = PyIter_Next(messages))) {
        int taken = take(message, host, now_s, &board);
        if (!taken) return message;
        Py_DECREF(message);
        if (taken < 0) return NULL;
    }
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *circuit_open(Circuit *circuit, PyObject *args) {
    PyObject *states, *wave;
    if (!PyArg_ParseTuple(args, "LO!Od", &circuit->last_step, &PyList_Type, &states, &wave, &circuit->longest_gap_s)) return NULL;
    if (circuit->is_open || PyList_GET_SIZE(states) != circuit->member_count) return refuse(NULL, "it cannot be opened so");
    wave = Py_IS_TYPE(wave, &WaveType) ? wave : NULL;
    for (Size i = 0; wave != (PyObject *)circuit->wave && i < circuit->member_count; i++)
        memset(circuit->members[i].owed, 0, sizeof circuit->members[i].owed);
    Py_XSETREF(circuit->wave, (Wave *)Py_XNewRef(wave));
    for (Size i = 0; i < circuit->member_count; i++) {
        Member *member = circuit->members + i;
        PyObject *copy, *host;
        if (!PyArg_ParseTuple(PyList_GET_ITEM(states, i), "UULLLLpLLd", &copy, &host, &member->turn, &member->done.step, &member->sent,
                              &member->limit, &member->is_pure, &member->stored_step, &member->snapshot_step, &member->heard_s))
            return NULL;
        if (!is_range(member->done.step, member->sent - member->done.step)) return refuse(NULL, "no such steps");
        Py_XSETREF(member->copy, Py_NewRef(copy));
        Py_XSETREF(member->host, Py_NewRef(host));
        Py_XSETREF(member->input_sum, Py_NewRef(Py_None));
        member->done.digest = 0, member->summed = member->done, member->cpu_s = 0, member->blocks = 0;
    }
    circuit->is_open = true, circuit->is_due = false;
    Py_RETURN_NONE;
}

static PyObject *circuit_close(Circuit *circuit, PyObject *unused) {
    if (!circuit->is_open) return refuse(NULL, "it is not open");
    PyObject *list = PyList_New(circuit->member_count);
    circuit->is_open = false;
    for (Size i = 0; list && i < circuit->member_count; i++) {
        const Member *m = circuit->members + i;
        PyObject *taken = Py_BuildValue("(LdLd((LKO)(LKO)))", m->sent, m->cpu_s, m->blocks, m->heard_s, m->summed.step, m->summed.digest,
                                        m->input_sum, m->done.step, m->done.digest - m->summed.digest, Py_None);
        if (taken) PyList_SET_ITEM(list, i, taken);
        else Py_CLEAR(list);
    }
    return list;
}

static bool lay_out(Circuit *circuit, Member *member, PyObject *layout) {
    PyObject *sources, *readers;
    if (!PyArg_ParseTuple(layout, "O!O!O!O!L", RowsType, &member->rows, WiringType, &member->wiring, &PyTuple_Type, &sources,
                          &PyTuple_Type, &readers, &member->window))
        return false;
    member->sources = PyMem_Calloc((member->source_count = PyTuple_GET_SIZE(sources)) + 1, sizeof *member->sources);
    member->readers = PyMem_Calloc((member->reader_count = PyTuple_GET_SIZE(readers)) + 1, sizeof *member->readers);
    if (!member->sources || !member->readers) return PyErr_NoMemory();
    Size index;
    for (int i = 0; i < member->source_count; i++) {
        Source *source = member->sources + i;
        if (!PyArg_ParseTuple(PyTuple_GET_ITEM(sources, i), "n" SCHEDULE_FORMAT, &index, SCHEDULE_FIELDS(source->schedule))) return false;
        if (index < 0 || index >= circuit->member_count || !schedule_is_sound(&source->schedule)) return refuse(NULL, "no such source");
        source->producer = circuit->members + index;
    }
    for (int i = 0; i < member->reader_count; i++) {
        index = PyLong_AsSsize_t(PyTuple_GET_ITEM(readers, i));
        if (index < 0 || index >= circuit->member_count) return refuse(NULL, "no such reader");
        member->readers[i] = circuit->members + index;
    }
    return true;
}

static PyObject *circuit_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    PyObject *run, *layout;
    if (!PyArg_ParseTuple(args, "UO!", &run, &PyTuple_Type, &layout)) return NULL;
    Circuit *circuit = (Circuit *)type->tp_alloc(type, 0);
    if (!circuit) return NULL;
    circuit->run = Py_NewRef(run), circuit->layout = Py_NewRef(layout);
    bool ok = (circuit->members = PyMem_Calloc(PyTuple_GET_SIZE(layout) + 1, sizeof(Member))) || PyErr_NoMemory();
    if (ok) circuit->member_count = PyTuple_GET_SIZE(layout);
    for (Size i = 0; ok && i < circuit->member_count; i++) ok = lay_out(circuit, circuit->members + i, PyTuple_GET_ITEM(layout, i));
    if (!ok) Py_CLEAR(circuit);
    return (PyObject *)circuit;
}

static void circuit_free(Circuit *circuit) {
    for (Member *m = circuit->members; m < circuit->members + circuit->member_count; m++)
        Py_XDECREF(m->copy), Py_XDECREF(m->host), Py_XDECREF(m->input_sum), PyMem_Free(m->sources), PyMem_Free(m->readers);
    PyMem_Free(circuit->members), Py_DECREF(circuit->layout), Py_DECREF(circuit->run), Py_XDECREF(circuit->wave);
    Py_TYPE(circuit)->tp_free(circuit);
}

static PyTypeObject CircuitType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "convoy.master._native.Circuit",
    .tp_basicsize = sizeof(Circuit), .tp_flags = Py_TPFLAGS_DEFAULT, .tp_new = circuit_new, .tp_dealloc = (destructor)circuit_free,
    .tp_methods = (PyMethodDef[]){{"open", (PyCFunction)circuit_open, METH_VARARGS}, {"close", (PyCFunction)circuit_close, METH_NOARGS}, {NULL}},
};

static PyObject *wave_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Wave *wave = (Wave *)type->tp_alloc(type, 0);
    if (!wave) return NULL;
    wave->number = 1; /* a member that is in none has 0 */
    if (!(wave->hosts = PyDict_New())) Py_CLEAR(wave);
    return (PyObject *)wave;
}

static void wave_free(Wave *wave) { Py_XDECREF(wave->hosts), Py_TYPE(wave)->tp_free(wave); }

static PyObject *wave_leave(Wave *wave, PyObject *now_s) {
    wave->left_s = PyFloat_AsDouble(now_s);
    PyObject *hosts = PyErr_Occurred() ? NULL : PyDict_Keys(wave->hosts);
    if (!hosts) return NULL;
    PyDict_Clear(wave->hosts);
    wave->members[wave->number++ & 1] = 0;
    wave->size = wave->members[wave->number & 1];
    return hosts;
}

static PyObject *wave_awaited(Wave *wave, void *unused) { return PyLong_FromLongLong(wave->members[wave->number & 1]); }

static PyTypeObject WaveType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "convoy.master._native.Wave",
    .tp_basicsize = sizeof(Wave), .tp_flags = Py_TPFLAGS_DEFAULT, .tp_new = wave_new, .tp_dealloc = (destructor)wave_free,
    .tp_methods = (PyMethodDef[]){{"leave", (PyCFunction)wave_leave, METH_O}, {NULL}},
    .tp_getset = (PyGetSetDef[]){{"awaited", (getter)wave_awaited}, {NULL}},
    .tp_members = (PyMemberDef[]){{"size", T_LONGLONG, offsetof(Wave, size), READONLY},
                                  {"left_s", T_DOUBLE, offsetof(Wave, left_s), READONLY}, {NULL}},
};

bool circuit_prepare(PyObject *module) {
    static PyMethodDef functions[] = {{"route", route, METH_VARARGS}, {NULL}};
    return blocks_prepare() && (RowsType = (PyTypeObject *)imported("convoy.wire._native", "Rows")) &&
           (WiringType = (PyTypeObject *)imported("convoy.wire._native", "Wiring")) && !PyModule_AddFunctions(module, functions) &&
           !PyModule_AddType(module, &CircuitType) && !PyModule_AddType(module, &WaveType);
}
