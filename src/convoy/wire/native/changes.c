/* Packs a round's rows as their changes since the round before.
 *
 * A cell's change is its difference, as an integer, from the same cell of the base; past the base's end, from
 * the base's last row. Each column begins with the number of rows that did not change. The rest follows in runs.
 * Changes are smooth in time, so a run holds their differences of whichever order takes fewest bits: one byte
 * for that order and the width, and then the values, with the sign in the lowest bit.
 * If a byte HELD and a Beat come before the runs, those hold only the first row that changed, and the beat's.
 */
#include "beat.h"

enum { RUN = 16, ORDERS = 4, WIDEST = 56 }; /* a wider value takes all 64 bits */
enum { HELD = 63, LEAST_HELD_ROWS = 4, NUMBER_BYTES = 6 }; /* no run has the width HELD */

typedef struct { const char *rows; Size count, cells; } Base;

static Base base_of(const Py_buffer *view, Size cells, Size skip) {
    Size count = view->len / (cells * sizeof(Cell));
    if (skip < 0 || skip >= count) return (Base){NULL, 0, cells};
    return (Base){(const char *)view->buf + skip * cells * sizeof(Cell), count - skip, cells};
}

static inline Cell load(const void *at) {
    Cell value;
    memcpy(&value, at, sizeof value);
    return value;
}

static inline Cell base_cell(Base base, Size row, Size cell) {
    return base.count ? load(base.rows + (Py_MIN(row, base.count - 1) * base.cells + cell) * sizeof(Cell)) : 0;
}

/* `last` has the differences of each order at the row before the run. */
static unsigned char *pack_run(unsigned char *to, const Cell *changes, int count, Cell *last) {
    Cell codes[ORDERS][RUN], any[ORDERS] = {0};
    for (int i = 0; i < count; i++) {
        Cell value = changes[i];
#pragma GCC unroll 4
        for (int order = 0; order < ORDERS; order++) {
            any[order] |= codes[order][i] = (value << 1) ^ -(value >> 63);
            Cell next = value - last[order];
            last[order] = value, value = next;
        }
    }
    int best = 0;
    for (int order = 1; order < ORDERS; order++)
        if (any[order] < any[best]) best = order;
    int width = any[best] ? 64 - __builtin_clzll(any[best]) : 0, held = 0;
    *to++ = best << 6 | Py_MIN(width, WIDEST + 1);
    if (width > WIDEST) return (unsigned char *)memcpy(to, codes[best], count * sizeof(Cell)) + count * sizeof(Cell);
    Cell bits = 0;
    for (int i = 0; i < count && width; i++) {
        bits |= codes[best][i] << held, held += width;
        memcpy(to, &bits, sizeof bits);
        to += held / 8, bits >>= held / 8 * 8, held %= 8;
    }
    if (held) *to++ = bits;
    return to;
}

static unsigned char *pack_number(unsigned char *to, Size number) {
    for (; number > 127; number >>= 7) *to++ = number | 128;
    return *to = number, to + 1;
}

/* Gives the end of its bytes, or NULL if they are damaged. */
static const unsigned char *unpack_number(const unsigned char *from, const unsigned char *end, Size *number) {
    *number = 0;
    for (int byte = 0; byte < NUMBER_BYTES && from < end; byte++) {
        *number |= (Size)(*from & 127) << 7 * byte;
        if (*from++ < 128) return from;
    }
    return NULL;
}

static inline Cell change_at(const char *rows, Base base, Size row, Size cell) {
    return load(rows + (row * base.cells + cell) * sizeof(Cell)) - base_cell(base, row, cell);
}

static PyObject *pack(const char *rows, Size count, Base base) {
    Size cells = base.cells;
    PyObject *packed = PyBytes_FromStringAndSize(NULL, cells * (count * sizeof(Cell) + count / RUN + 2 + 3 * NUMBER_BYTES) + 8);
    if (!packed) return NULL;
    unsigned char *start = (unsigned char *)PyBytes_AS_STRING(packed), *to = start;
    for (Size cell = 0; cell < cells; cell++) {
        Size row = 0;
        while (row < count && !change_at(rows, base, row, cell)) row++;
        to = pack_number(to, row);
        Beat beat = {0, 1};
        if (count - row >= LEAST_HELD_ROWS) beat = BEAT_OF(row, count, at, change_at(rows, base, at, cell));
        if (beat.period > 1) *to = HELD, to = pack_number(pack_number(to + 1, beat.first - row), beat.period);
        for (Cell changes[RUN], last[ORDERS] = {0}; row < count;) {
            int run = 0;
            if (beat.period == 1)
                for (Size end = Py_MIN(row + RUN, count); row < end; row++) changes[run++] = change_at(rows, base, row, cell);
            else
                for (; run < RUN && row < count; row = beat_after(beat, row)) changes[run++] = change_at(rows, base, row, cell);
            to = pack_run(to, changes, run, last);
        }
    }
    return _PyBytes_Resize(&packed, to - start) ? NULL : packed;
}

/* Gives the end of the run's bytes, or NULL if they are damaged. */
static const unsigned char *unpack_run(const unsigned char *from, const unsigned char *end, Cell *changes, int count,
                                       Cell *last) {
    if (from == end) return NULL;
    int order = *from >> 6, width = (*from & 63) > WIDEST ? 64 : *from & 63, size = (count * width + 7) / 8;
    if (size > end - ++from) return NULL;
    unsigned char bytes[(RUN + 1) * sizeof(Cell)] = {0};
    memcpy(bytes, from, size);
    Cell mask = width == 64 ? ~(Cell)0 : ((Cell)1 << width) - 1;
    for (int i = 0; i < count; i++) {
        Cell code = load(bytes + i * width / 8) >> i * width % 8 & mask, value = (code >> 1) ^ -(code & 1);
#pragma GCC unroll 4
        for (int lower = 0; lower < ORDERS - 1; lower++) value += lower < order ? last[lower] : 0;
        changes[i] = value;
#pragma GCC unroll 4
        for (int each = 0; each < ORDERS - 1; each++) {
            Cell next = value - last[each];
            last[each] = value, value = next;
        }
    }
    return from + size;
}

static int unpack(const unsigned char *from, const unsigned char *end, Cell *rows, Size count, Base base) {
    for (Size cell = 0, cells = base.cells; cell < cells; cell++) {
        Size same, row = 0;
        if (!(from = unpack_number(from, end, &same)) || same > count) return 0;
        for (; row < same; row++) rows[row * cells + cell] = base_cell(base, row, cell);
        Beat beat = {row + 1, 1};
        Size left = count - row;
        if (left && from < end && *from == HELD) {
            if (!(from = unpack_number(from + 1, end, &beat.first)) || !(from = unpack_number(from, end, &beat.period)) ||
                !beat.first || !beat.period || (beat.first += row) > count)
                return 0;
            left = 1 + (count - beat.first + beat.period - 1) / beat.period;
        }
        for (Cell changes[RUN], last[ORDERS] = {0}; left > 0; left -= RUN) {
            int run = Py_MIN(RUN, left);
            if (!(from = unpack_run(from, end, changes, run, last))) return 0;
            if (left == count - row)
                for (int i = 0; i < run; i++, row++) rows[row * cells + cell] = base_cell(base, row, cell) + changes[i];
            else
                for (int i = 0; i < run; i++)
                    for (Size next = Py_MIN(beat_after(beat, row), count); row < next; row++)
                        rows[row * cells + cell] = base_cell(base, row, cell) + changes[i];
        }
    }
    return from == end;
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
    int fits = cells > 0 && cells < MAX_CELLS && is_range(0, count) && count * cells <= MOST_WINDOW_CELLS;
    PyObject *rows = fits ? PyBytes_FromStringAndSize(NULL, count * cells * sizeof(Cell)) : refuse(NULL, "no such rows");
    const unsigned char *from = packed.buf;
    if (rows && !unpack(from, from + packed.len, (Cell *)PyBytes_AS_STRING(rows), count, base_of(&base, cells, skip))) {
        Py_CLEAR(rows);
        refuse(NULL, "the changes are damaged");
    }
    PyBuffer_Release(&packed), PyBuffer_Release(&base);
    return rows;
}
