/* Packs a round's rows as their changes since the round before.
 *
 * A cell's change is its difference, as an integer, from the same cell of the base; past the base's end, from
 * the base's last row. Each column begins with the number of rows from its first change on. Those follow in runs.
 * Changes are smooth in time, so a run holds their differences of whichever order takes fewest bits, with the sign
 * in the lowest bit. It has that order, a width, how much wider each value is, in unary, and then the values' bits.
 * If all of a run's changes end in a byte of zeros or more, it begins with SHIFTED and their number, and leaves them out.
 * A column that has a Beat holds only the first row that changed, and the beat's.
 */
#include "beat.h"
#include "bits.h"

enum { RUN = 32, ORDER_BITS = 3, MOST_ORDER = 7, WIDTH_BITS = 6, LEAST_HELD_ROWS = 4 };
enum { ROOM = 40, SAMPLE_GAP = 3 }; /* the former holds a run and the values before it */
enum { MOST_UNARY = 8, UNARIES = MOST_BITS / (MOST_UNARY + 1) }; /* a value that is so much wider is sent as a number */
enum { WIDEST = MOST_BITS - (MOST_UNARY - 2), SHIFTED = 62, ALL_ZERO = 63 }; /* widths */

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

static inline Cell change_at(const char *rows, Base base, Size row, Size cell) {
    return load(rows + (row * base.cells + cell) * sizeof(Cell)) - base_cell(base, row, cell);
}

/* One column's runs in turn. The changes of each come after the last few before it, which are `known`. */
typedef struct {
    Size next, end, base_end;
    Beat beat;
    int known, count;
    Cell changes[ROOM + 1];
} Run;

static inline void begin_runs(Run *run, Size row, Size end, Base base, Beat beat) {
    run->next = row, run->end = end, run->base_end = row < base.count ? Py_MIN(base.count, end) : end, run->beat = beat;
    run->known = 1, run->count = 0, run->changes[0] = 0;
}

/* Changes have a kink at the base's end, so their differences start afresh there. */
static inline bool next_run(Run *run) {
    if (run->next >= run->end) return false;
    int before = run->known + run->count, count = 0;
    run->known = Py_MIN(before, MOST_ORDER);
    if (run->next >= run->base_end) run->known = 1, run->base_end = run->end;
    for (int i = 0; i < run->known; i++) run->changes[i] = run->changes[before - run->known + i];
    Size row = run->next, end = run->base_end;
    if (run->beat.period == 1) row += count = Py_MIN(end - row, RUN);
    else for (; count < RUN && row < end; count++) row = beat_after(run->beat, row);
    run->next = row, run->count = count;
    return true;
}

/* From the order below. The first values keep the highest order that they can have. */
static inline void take_differences(const Cell *restrict lower, Cell *restrict higher, int order) {
    for (int i = 1; i <= ROOM; i++) higher[i] = lower[i] - lower[i - 1];
    for (int i = 0; i < order; i++) higher[i] = lower[i];
}

static inline Cell code_of(Cell value) { return (value << 1) ^ -(value >> 63); }

/* Of a sample. */
static inline int widths_of(const Cell *values, int count) {
    int sum = 0;
    for (int i = count - 1; i >= 0; i -= SAMPLE_GAP) sum += 63 - __builtin_clzll(code_of(values[i]) << 1 | 1);
    return sum;
}

/* Of a value that is so much wider than its run's width. Its highest bit is then known. */
static inline int bits_of(int width, int wider) { return width + wider - (wider + MOST_UNARY - 1u) / MOST_UNARY; }

static inline void pack_run(Writer *writer, const Run *run) {
    Cell room[2][ROOM + 1], any = 0, all = 0;
    const Cell *best = run->changes;
    for (int i = 0; i < run->known + run->count; i++) all |= best[i];
    if (all && !(all & 0xff)) {
        int shift = __builtin_ctzll(all);
        put_bits(writer, (shift << WIDTH_BITS | SHIFTED) << ORDER_BITS, 2 * WIDTH_BITS + ORDER_BITS);
        for (int i = 0; i <= ROOM; i++) room[1][i] = (int64_t)best[i] >> shift;
        best = room[1];
    }
    int order = 0, count = run->count, least = widths_of(best + run->known, count);
    for (; least && order < MOST_ORDER; best = room[order++ % 2]) {
        take_differences(best, room[order % 2], order + 1);
        int sum = widths_of(room[order % 2] + run->known, count);
        if (sum >= least) break;
        least = sum;
    }
    Cell *codes = room[order % 2];
    for (int i = 0; i < count; i++) any |= codes[i] = code_of(best[run->known + i]);
    int samples = (count + SAMPLE_GAP - 1) / SAMPLE_GAP, width = Py_MIN((least - samples / 4) / samples, WIDEST), widers[RUN];
    Writer to = *writer;
    put_bits(&to, (any ? width : ALL_ZERO) << ORDER_BITS | order, WIDTH_BITS + ORDER_BITS);
    for (int i = 0; any && i < count;) {
        Cell bits = 0;
        int size = 0;
        for (int end = Py_MIN(i + UNARIES, count); i < end; i++) {
            int wider = width_of(codes[i] >> width);
            size += widers[i] = Py_MIN(wider, MOST_UNARY), bits |= (Cell)1 << size++;
        }
        put_bits(&to, bits, size);
    }
    for (int i = 0; any && i < count; i++)
        if (widers[i] == MOST_UNARY) put_number(&to, codes[i]);
        else put_bits(&to, lowest(codes[i], bits_of(width, widers[i])), bits_of(width, widers[i]));
    *writer = to;
}

static inline void unpack_run(Reader *reader, Run *run) {
    Reader from = *reader;
    int order = take_bits(&from, ORDER_BITS), width = take_bits(&from, WIDTH_BITS), end = run->known + run->count;
    int shift = width == SHIFTED ? take_bits(&from, WIDTH_BITS) : 0;
    if (width == SHIFTED) order = take_bits(&from, ORDER_BITS), width = take_bits(&from, WIDTH_BITS);
    int count = width > WIDEST ? 0 : run->count, widers[RUN];
    Cell *values = run->changes, *fresh = values + run->known;
    for (int each = 1; each <= order; each++)
        for (int i = run->known - 1; i >= each; i--) values[i] -= values[i - 1];
    if (!count) memset(fresh, 0, RUN * sizeof(Cell));
    for (int i = 0; i < count;) {
        Cell bits = peek_bits(&from) | ~(Cell)0 << MOST_BITS;
        int size = 0;
        for (int end = Py_MIN(i + UNARIES, count); i < end; i++, bits &= bits - 1)
            widers[i] = __builtin_ctzll(bits) - size, size = __builtin_ctzll(bits) + 1;
        from.at += size;
    }
    for (int i = 0; i < count; i++) {
        int size = bits_of(width, widers[i]);
        Cell code = widers[i] >= MOST_UNARY ? take_number(&from) : take_bits(&from, size) | (Cell)(width + widers[i] - size) << size;
        fresh[i] = ((code >> 1) ^ -(code & 1)) << shift;
    }
    *reader = from;
    for (order = Py_MIN(order, end); order > 0; order--) {
        Cell sum = values[order - 1];
        for (int i = order; i < end; i++) values[i] = sum += values[i];
    }
}

static FOR_EACH_PROCESSOR PyObject *pack(const char *rows, Size count, Base base) {
    Size cells = base.cells, most_bits = (count + 3) * (MOST_UNARY + NUMBER_BITS + 3 * WIDTH_BITS + 2 * ORDER_BITS);
    PyObject *packed = PyBytes_FromStringAndSize(NULL, cells * most_bits / 8 + 2 * sizeof(Cell));
    if (!packed) return NULL;
    Writer to = {PyBytes_AS_STRING(packed)};
    Run run = {0};
    Size same = 0, row_bytes = cells * sizeof(Cell); /* a coupled run's guess begins with thousands of such rows */
    while (same < Py_MIN(count, base.count) && !memcmp(rows + same * row_bytes, base.rows + same * row_bytes, row_bytes)) same++;
    for (Size cell = 0; cell < cells; cell++) {
        Size row = same;
        while (row < count && !change_at(rows, base, row, cell)) row++;
        put_number(&to, count - row);
        if (row == count) continue;
        Beat beat = {0, 1};
        if (count - row >= LEAST_HELD_ROWS) beat = BEAT_OF(row, count, at, change_at(rows, base, at, cell));
        put_bits(&to, beat.period > 1, 1);
        if (beat.period > 1) put_number(&to, beat.first - row), put_number(&to, beat.period);
        for (begin_runs(&run, row, count, base, beat); next_run(&run); pack_run(&to, &run)) {
            Cell *change = run.changes + run.known, *end = change + run.count;
            if (beat.period == 1) while (change < end) *change++ = change_at(rows, base, row++, cell);
            else for (; change < end; row = beat_after(beat, row)) *change++ = change_at(rows, base, row, cell);
        }
    }
    return _PyBytes_Resize(&packed, end_of_bits(&to) - PyBytes_AS_STRING(packed)) ? NULL : packed;
}

static FOR_EACH_PROCESSOR bool unpack(Reader from, Cell *rows, Size count, Base base) {
    Run run = {0};
    Size copied = Py_MIN(count, base.count);
    if (copied) memcpy(rows, base.rows, copied * base.cells * sizeof(Cell));
    for (Size cell = 0, cells = base.cells; cell < cells && from.at <= 8 * from.size; cell++) {
        Cell changed = take_number(&from);
        if (changed > (Cell)count) return false;
        Size row = Py_MIN(copied, count - (Size)changed);
        for (; row < count - (Size)changed; row++) rows[row * cells + cell] = base_cell(base, row, cell);
        Beat beat = {0, 1};
        if (changed && take_bits(&from, 1)) {
            Cell gap = take_number(&from), period = take_number(&from);
            if (!gap || gap > changed || period < 2 || period > (Cell)count) return false;
            beat = (Beat){row + gap, period};
        }
        for (begin_runs(&run, row, count, base, beat); next_run(&run);) {
            unpack_run(&from, &run);
            if (from.at > 8 * from.size) return false;
            const Cell *change = run.changes + run.known;
            if (beat.period == 1)
                for (Size end = run.next; row < end; row++) rows[row * cells + cell] = base_cell(base, row, cell) + *change++;
            else
                for (; change < run.changes + run.known + run.count; change++)
                    for (Size end = Py_MIN(beat_after(beat, row), count); row < end; row++)
                        rows[row * cells + cell] = base_cell(base, row, cell) + *change;
        }
    }
    return (from.at + 7) / 8 == from.size;
}

PyObject *pack_changes(PyObject *module, PyObject *args) {
    Size cells, skip;
    Py_buffer rows, base;
    if (!PyArg_ParseTuple(args, "ny*y*n", &cells, &rows, &base, &skip)) return NULL;
    Size count = cells > 0 && cells < MAX_CELLS ? rows.len / (cells * (Size)sizeof(Cell)) : -1;
    PyObject *packed = !cells && !rows.len           ? PyBytes_FromString("") /* of a group that has no inputs */
                       : holds(&rows, count, cells) ? pack(rows.buf, count, base_of(&base, cells, skip))
                                                    : refuse(NULL, "the block has the wrong size");
    PyBuffer_Release(&rows), PyBuffer_Release(&base);
    return packed;
}

PyObject *unpack_changes(PyObject *module, PyObject *args) {
    Size cells, count, skip;
    Py_buffer packed, base;
    if (!PyArg_ParseTuple(args, "nny*y*n", &cells, &count, &packed, &base, &skip)) return NULL;
    int fits = (cells > 0 || (!cells && !packed.len)) && cells < MAX_CELLS && is_range(0, count) && count * cells <= MOST_WINDOW_CELLS;
    PyObject *rows = fits ? PyBytes_FromStringAndSize(NULL, count * cells * sizeof(Cell)) : refuse(NULL, "no such rows");
    if (rows && cells && !unpack((Reader){packed.buf, packed.len}, (Cell *)PyBytes_AS_STRING(rows), count, base_of(&base, cells, skip))) {
        Py_CLEAR(rows);
        refuse(NULL, "the changes are damaged");
    }
    PyBuffer_Release(&packed), PyBuffer_Release(&base);
    return rows;
}
