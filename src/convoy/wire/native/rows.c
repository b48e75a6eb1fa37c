/* Rows in memory: a sliding buffer for each producer, the gathering of input rows from several such
 * buffers, and the byte shuffle that lets saved rows compress. ../_native.pyi documents each call. */
#include "beat.h"
#include "digest.h"

#include <structmember.h>

static PyObject *rows_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Size cells, first;
    if (!PyArg_ParseTuple(args, "nn", &cells, &first)) return NULL;
    if (cells < 0 || cells >= MAX_CELLS || !is_range(first, 0)) return refuse(NULL, "no such rows");
    Rows *rows = (Rows *)type->tp_alloc(type, 0);
    if (rows) rows->cells = cells, rows->base = rows->first = rows->end = first;
    return (PyObject *)rows;
}

static void rows_free(Rows *rows) {
    PyMem_RawFree(rows->memory);
    Py_TYPE(rows)->tp_free(rows);
}

static PyObject *rows_put(Rows *rows, PyObject *args) {
    Size first, count, skip = 0, stride = rows->cells, offset = 0;
    Py_buffer view;
    if (!PyArg_ParseTuple(args, "nny*|nnn", &first, &count, &view, &skip, &stride, &offset)) return NULL;
    if (!is_range(first, count) || !holds(&view, count, stride) || skip < 0 || offset < 0 ||
        offset > stride - rows->cells)
        return refuse(&view, "the block has the wrong size");
    if (skip < count) {
        if (first + skip < rows->first || first + skip > rows->end) return refuse(&view, "the block leaves a gap");
        if (reach_to(rows, first + count)) return PyBuffer_Release(&view), NULL;
        const char *from = (const char *)view.buf + (skip * stride + offset) * sizeof(Cell);
        if (stride == rows->cells)
            memcpy(row_at(rows, first + skip), from, (count - skip) * stride * sizeof(Cell));
        else
            for (Size i = skip; i < count; i++, from += stride * sizeof(Cell))
                memcpy(row_at(rows, first + i), from, rows->cells * sizeof(Cell));
        if (first + count > rows->end) rows->end = first + count;
    }
    PyBuffer_Release(&view);
    Py_RETURN_NONE;
}

/* Takes the arguments of `scatter` and `agrees`, and does either. */
static PyObject *visit_cells(Rows *rows, PyObject *args, int writes) {
    Size first, count, width, size;
    const int32_t *cells;
    const Cell *block;
    if (!PyArg_ParseTuple(args, "nny#y#", &first, &count, &cells, &width, &block, &size)) return NULL;
    width /= sizeof *cells;
    Size stride = writes ? width : rows->cells;
    for (Size i = 0; i < width; i++)
        if (cells[i] < 0 || cells[i] >= rows->cells) return refuse(NULL, "no such cell");
    if (!is_range(first, count) || size < count * stride * (Size)sizeof(Cell) || first < rows->first ||
        (writes ? first : first + count) > rows->end)
        return refuse(NULL, "those rows are not held");
    if (writes && reach_to(rows, first + count)) return NULL;
    for (Size row = 0; row < count; row++, block += stride) {
        Cell *own = row_at(rows, first + row);
        for (Size i = 0; i < width; i++)
            if (writes) own[cells[i]] = block[i];
            else if (own[cells[i]] != block[cells[i]]) Py_RETURN_FALSE;
    }
    if (writes) rows->end = Py_MAX(rows->end, first + count);
    Py_RETURN_TRUE;
}

static PyObject *rows_scatter(Rows *rows, PyObject *args) { return visit_cells(rows, args, 1); }
static PyObject *rows_agrees(Rows *rows, PyObject *args) { return visit_cells(rows, args, 0); }

static PyObject *rows_get(Rows *rows, PyObject *args) {
    Size first, count;
    if (!PyArg_ParseTuple(args, "nn", &first, &count)) return NULL;
    if (!is_range(first, count) || first < rows->first || first + count > rows->end)
        return refuse(NULL, "those rows are not held");
    return PyBytes_FromStringAndSize((char *)row_at(rows, first), count * rows->cells * sizeof(Cell));
}

static PyObject *rows_keep(Rows *rows, PyObject *args) {
    Size first, end = rows->end;
    if (!PyArg_ParseTuple(args, "n|n", &first, &end)) return NULL;
    if (end < rows->end) rows->end = end > rows->first ? end : rows->first;
    if (first > rows->first) rows->first = first < rows->end ? first : rows->end;
    Py_RETURN_NONE;
}

static PyMethodDef rows_methods[] = {
    {"put", (PyCFunction)rows_put, METH_VARARGS},
    {"scatter", (PyCFunction)rows_scatter, METH_VARARGS},
    {"agrees", (PyCFunction)rows_agrees, METH_VARARGS},
    {"get", (PyCFunction)rows_get, METH_VARARGS},
    {"keep", (PyCFunction)rows_keep, METH_VARARGS},
    {NULL},
};

static PyMemberDef rows_members[] = {
    {"cells", T_PYSSIZET, offsetof(Rows, cells), READONLY},
    {"first", T_PYSSIZET, offsetof(Rows, first), READONLY},
    {"end", T_PYSSIZET, offsetof(Rows, end), READONLY},
    {NULL},
};

static PyTypeObject RowsType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "convoy.wire._native.Rows",
    .tp_basicsize = sizeof(Rows), .tp_flags = Py_TPFLAGS_DEFAULT, .tp_new = rows_new,
    .tp_dealloc = (destructor)rows_free, .tp_methods = rows_methods, .tp_members = rows_members,
};

static void wiring_free(Wiring *wiring) {
    for (Size i = 0; i < wiring->cells; i++) Py_DECREF(wiring->taps[i].rows);
    PyMem_Free(wiring->taps);
    Py_TYPE(wiring)->tp_free(wiring);
}

static PyObject *wiring_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    PyObject *list;
    if (!PyArg_ParseTuple(args, "O!", &PyList_Type, &list)) return NULL;
    Size cells = PyList_GET_SIZE(list);
    if (cells >= MAX_CELLS) return refuse(NULL, "too many taps");
    Wiring *wiring = (Wiring *)type->tp_alloc(type, 0);
    if (!wiring) return NULL;
    if (!(wiring->taps = PyMem_Calloc(cells + 1, sizeof(Tap)))) PyErr_NoMemory();
    for (Size i = 0; i < cells && !PyErr_Occurred(); i++) {
        Tap tap = {0};
        Conversion *change = &tap.conversion;
        if (!PyArg_ParseTuple(PyList_GET_ITEM(list, i), "O!n" SCHEDULE_FORMAT "|idddp", &RowsType, &tap.rows, &tap.cell,
                              SCHEDULE_FIELDS(tap.schedule), &change->form, &change->resolution, &change->factor,
                              &change->offset, &change->narrow))
            break;
        change->scales = change->resolution != 0;
        tap.computes = change->scales || change->form != DOUBLE_FORM || tap.schedule.average;
        tap.is_plain = schedule_is_plain(&tap.schedule) && !tap.computes;
        if (tap.cell < 0 || tap.cell >= tap.rows->cells || !schedule_is_sound(&tap.schedule)) {
            refuse(NULL, "no such tap");
            break;
        }
        Py_INCREF(tap.rows);
        wiring->taps[wiring->cells++] = tap;
    }
    if (PyErr_Occurred()) Py_CLEAR(wiring);
    return (PyObject *)wiring;
}

/* So many steps at a time stay in the processor's nearest cache, while each tap takes its turn. */
static Size strip_steps(const Wiring *wiring) { return Py_MAX(2048 / (wiring->cells + 1), 16); }

static PyObject *wiring_gather(Wiring *wiring, PyObject *args) {
    Size first, count, cells = wiring->cells, strip = strip_steps(wiring);
    if (!PyArg_ParseTuple(args, "nn", &first, &count)) return NULL;
    if (!can_tap(wiring, first, count)) return refuse(NULL, "those rows are not held");
    PyObject *block = PyBytes_FromStringAndSize(NULL, count * cells * sizeof(Cell));
    if (!block) return NULL;
    Cell *to = (Cell *)PyBytes_AS_STRING(block);
    for (Size done = 0; done < count; done += strip)
        for (Size i = 0; i < cells; i++)
            gather_column(&wiring->taps[i], first + done, Py_MIN(strip, count - done), to + done * cells + i, cells);
    return block;
}

static PyObject *wiring_matching(Wiring *wiring, PyObject *args) {
    Size first, count, same = 0;
    Py_buffer view;
    if (!PyArg_ParseTuple(args, "nny*", &first, &count, &view)) return NULL;
    if (!holds(&view, count, wiring->cells) || !can_tap(wiring, first, count))
        return refuse(&view, "those rows are not held");
    for (const char *given = view.buf; same < count; same++)
        for (const Tap *tap = wiring->taps; tap < wiring->taps + wiring->cells; tap++, given += sizeof(Cell)) {
            if (!tap->is_plain && !schedule_is_due(&tap->schedule, first + same)) continue;
            Cell wanted = tapped(tap, first + same);
            if (memcmp(given, &wanted, sizeof wanted)) goto differs;
        }
differs:
    PyBuffer_Release(&view);
    return PyLong_FromSsize_t(same);
}

static PyMethodDef wiring_methods[] = {
    {"gather", (PyCFunction)wiring_gather, METH_VARARGS},
    {"matching", (PyCFunction)wiring_matching, METH_VARARGS},
    {NULL},
};

static PyTypeObject WiringType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "convoy.wire._native.Wiring",
    .tp_basicsize = sizeof(Wiring), .tp_flags = Py_TPFLAGS_DEFAULT, .tp_new = wiring_new,
    .tp_dealloc = (destructor)wiring_free, .tp_methods = wiring_methods,
};

/* One column's bytes, in eight planes. */
typedef struct {
    unsigned char *first;
    Size plane_bytes;
} Planes;

static inline void put_code(Planes planes, Size at, Cell code) {
#pragma GCC unroll 8
    for (int byte = 0; byte < 8; byte++) planes.first[at + byte * planes.plane_bytes] = code >> 8 * byte;
}

static inline Cell code_at(Planes planes, Size at) {
    Cell code = 0;
#pragma GCC unroll 8
    for (int byte = 0; byte < 8; byte++) code |= (Cell)planes.first[at + byte * planes.plane_bytes] << 8 * byte;
    return code;
}

static inline Cell value_at(const unsigned char *column, Size row_bytes, Size row) {
    Cell value;
    return memcpy(&value, column + row * row_bytes, sizeof value), value;
}

/* A column becomes its second differences, as integers with the sign in the lowest bit. A smooth signal's upper planes
 * are then zeros. `with_beat`, only the first row and the beat's are there, zeros follow, and one more code is the beat. */
static inline void shuffle_column(const unsigned char *column, Size row_bytes, Size count, Planes planes, bool with_beat) {
    Beat beat = with_beat && count ? BEAT_OF(0, count, row, value_at(column, row_bytes, row)) : (Beat){1, 1};
    Cell last = 0, slope = 0;
    for (Size row = 0, at = 0; row < count; row = with_beat ? beat_after(beat, row) : row + 1) {
        Cell value = value_at(column, row_bytes, row), code = value - last - slope;
        put_code(planes, at++, (code << 1) ^ -(code >> 63));
        slope = row ? value - last : 0, last = value;
    }
    if (with_beat) put_code(planes, count, (Cell)(beat.first - 1) << 32 | (beat.period - 1));
}

static inline void unshuffle_column(unsigned char *column, Size row_bytes, Size count, Planes planes, bool with_beat) {
    Cell last = 0, slope = 0, code = with_beat ? code_at(planes, count) : 0;
    Beat beat = {(code >> 32) + 1, (code & UINT32_MAX) + 1};
    for (Size row = 0, at = 0, next = 0; row < count; row++) {
        if (!with_beat || row == next) {
            code = code_at(planes, at++), next = beat_after(beat, row);
            Cell value = last + slope + ((code >> 1) ^ -(code & 1));
            slope = row ? value - last : 0, last = value;
        }
        memcpy(column + row * row_bytes, &last, sizeof last);
    }
}

static PyObject *reshuffle(PyObject *args, int forward) {
    Size count, cells;
    Py_buffer view;
    int with_beats = 0;
    if (!PyArg_ParseTuple(args, "nny*|p", &count, &cells, &view, &with_beats)) return NULL;
    if (!is_range(0, count) || !holds(&view, count + (with_beats && !forward), cells))
        return refuse(&view, "the block has the wrong size");
    Size row_bytes = cells * sizeof(Cell), size = (count + (with_beats && forward)) * row_bytes, codes = count + with_beats;
    PyObject *result = PyBytes_FromStringAndSize(NULL, size);
    if (!result) return PyBuffer_Release(&view), NULL;
    unsigned char *made = (unsigned char *)PyBytes_AS_STRING(result);
    if (forward && with_beats) memset(made, 0, size);
    PyThreadState *thread = forward ? NULL : PyEval_SaveThread(); /* a client decodes several runs at once */
    for (Size cell = 0; cell < cells; cell++) {
        unsigned char *column = (forward ? (unsigned char *)view.buf : made) + cell * sizeof(Cell);
        Planes planes = {(forward ? made : (unsigned char *)view.buf) + cell * codes, codes * cells};
        if (forward && with_beats) shuffle_column(column, row_bytes, count, planes, true);
        else if (forward) shuffle_column(column, row_bytes, count, planes, false);
        else if (with_beats) unshuffle_column(column, row_bytes, count, planes, true);
        else unshuffle_column(column, row_bytes, count, planes, false);
    }
    if (thread) PyEval_RestoreThread(thread);
    PyBuffer_Release(&view);
    return result;
}

static PyObject *shuffle(PyObject *module, PyObject *args) { return reshuffle(args, 1); }
static PyObject *unshuffle(PyObject *module, PyObject *args) { return reshuffle(args, 0); }

static PyObject *digest(PyObject *module, PyObject *args) {
    Size first, count;
    Py_buffer view;
    if (!PyArg_ParseTuple(args, "nny*", &first, &count, &view)) return NULL;
    Size cells = count > 0 ? view.len / count / sizeof(Cell) : 0;
    if (!is_range(first, count) || !holds(&view, count, cells)) return refuse(&view, "the block has the wrong size");
    uint64_t sum = digest_of(first, count, cells, view.buf);
    PyBuffer_Release(&view);
    return PyLong_FromUnsignedLongLong(sum);
}

static PyMethodDef functions[] = {
    {"digest", digest, METH_VARARGS},
    {"shuffle", shuffle, METH_VARARGS},
    {"unshuffle", unshuffle, METH_VARARGS},
    {"pack_changes", pack_changes, METH_VARARGS},
    {"unpack_changes", unpack_changes, METH_VARARGS},
    {"decoded_bytes", decoded_bytes, METH_O},
    {NULL},
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "convoy.wire._native", NULL, -1, functions};

PyMODINIT_FUNC PyInit__native(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddType(module, &RowsType) || PyModule_AddType(module, &WiringType))) Py_CLEAR(module);
    return module;
}
