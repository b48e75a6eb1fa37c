/* Packs a round's rows as their changes since the round before.
 *
 * A cell's change is its difference, as an integer, from the same cell of the base; past the base's end,
 * from the base's last row. Changes are smooth in time, so what is sent is each one less the one above it,
 * with the sign in the lowest bit and without its leading zero bytes. The lengths come first, as 4 bits a
 * cell. Both go column by column.
 */
#include "rows.h"

typedef struct { const char *rows; Size count, cells; } Base;

static Base base_of(const Py_buffer *view, Size cells, Size skip) {
    Size count = view->len / (cells * sizeof(Cell));
    if (skip < 0 || skip >= count) return (Base){NULL, 0, cells};
    return (Base){(const char *)view->buf + skip * cells * sizeof(Cell), count - skip, cells};
}

static inline Cell load(const char *at) {
    Cell value;
    memcpy(&value, at, sizeof value);
    return value;
}

static inline Cell base_cell(Base base, Size row, Size cell) {
    return base.count ? load(base.rows + (Py_MIN(row, base.count - 1) * base.cells + cell) * sizeof(Cell)) : 0;
}

static PyObject *pack(const char *rows, Size count, Base base) {
    Size cells = base.cells, length_bytes = (count * cells + 1) / 2, index = 0;
    PyObject *packed = PyBytes_FromStringAndSize(NULL, length_bytes + count * cells * sizeof(Cell));
    if (!packed) return NULL;
    unsigned char *lengths = (unsigned char *)PyBytes_AS_STRING(packed), *to = lengths + length_bytes;
    memset(lengths, 0, length_bytes);
    for (Size cell = 0; cell < cells; cell++) {
        Cell above = 0;
        for (Size row = 0; row < count; row++, index++) {
            Cell change = load(rows + (row * cells + cell) * sizeof(Cell)) - base_cell(base, row, cell);
            Cell code = ((change - above) << 1) ^ -((change - above) >> 63);
            int length = code ? 8 - __builtin_clzll(code) / 8 : 0;
            lengths[index / 2] |= length << index % 2 * 4;
            memcpy(to, &code, sizeof code);
            to += length, above = change;
        }
    }
    return _PyBytes_Resize(&packed, to - lengths) ? NULL : packed;
}

static PyObject *unpack(const Py_buffer *packed, Size count, Base base) {
    Size cells = base.cells, length_bytes = (count * cells + 1) / 2, index = 0;
    if (packed->len < length_bytes) return refuse(NULL, "the changes are cut short");
    PyObject *block = PyBytes_FromStringAndSize(NULL, count * cells * sizeof(Cell));
    if (!block) return NULL;
    Cell *rows = (Cell *)PyBytes_AS_STRING(block);
    const char *lengths = packed->buf, *from = lengths + length_bytes, *end = lengths + packed->len;
    for (Size cell = 0; cell < cells; cell++) {
        Cell change = 0;
        for (Size row = 0; row < count; row++, index++) {
            int length = (unsigned char)lengths[index / 2] >> index % 2 * 4 & 15;
            if (length > 8 || length > end - from) goto damaged;
            Cell code = 0;
            if (end - from >= 8)
                code = load(from) & ~(~(Cell)0 << 4 * length << 4 * length);
            else
                memcpy(&code, from, length);
            from += length, change += (code >> 1) ^ -(code & 1);
            rows[row * cells + cell] = base_cell(base, row, cell) + change;
        }
    }
    if (from == end) return block;
damaged:
    Py_DECREF(block);
    return refuse(NULL, "the changes are damaged");
}

PyObject *pack_changes(PyObject *module, PyObject *args) {
    Size cells, skip;
    Py_buffer rows, base;
    if (!PyArg_ParseTuple(args, "ny*y*n", &cells, &rows, &base, &skip)) return NULL;
    Size count = cells > 0 && cells < MAX_CELLS ? rows.len / (cells * (Size)sizeof(Cell)) : -1;
    PyObject *packed = holds(&rows, count, cells) ? pack(rows.buf, count, base_of(&base, cells, skip))
                                                  : refuse(NULL, "the block has the wrong size");
    PyBuffer_Release(&rows), PyBuffer_Release(&base);
    return packed;
}

PyObject *unpack_changes(PyObject *module, PyObject *args) {
    Size cells, count, skip;
    Py_buffer packed, base;
    if (!PyArg_ParseTuple(args, "nny*y*n", &cells, &count, &packed, &base, &skip)) return NULL;
    PyObject *rows = cells > 0 && cells < MAX_CELLS && is_range(0, count)
                         ? unpack(&packed, count, base_of(&base, cells, skip))
                         : refuse(NULL, "no such rows");
    PyBuffer_Release(&packed), PyBuffer_Release(&base);
    return rows;
}
