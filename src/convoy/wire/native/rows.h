/* What the files of this module share. */
#pragma once
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

#include "convert.h"
#include "schedule.h"

typedef uint64_t Cell;
typedef Py_ssize_t Size;

/* Keeps every product and sum below far from overflow. */
#define MAX_CELLS ((Size)1 << 24)
#define MAX_COUNT ((Size)1 << 32)
#define MOST_WINDOW_CELLS ((Size)1 << 25)
#define MAX_STEP ((Size)1 << 48)

static inline PyObject *refuse(Py_buffer *view, const char *why) {
    if (view) PyBuffer_Release(view);
    return PyErr_Format(PyExc_ValueError, "%s", why);
}

static inline int is_range(Size first, Size count) {
    return first >= 0 && first < MAX_STEP && count >= 0 && count < MAX_COUNT;
}

static inline int holds(const Py_buffer *view, Size count, Size cells) {
    return count >= 0 && count < MAX_COUNT && cells >= 0 && cells < MAX_CELLS &&
           view->len == count * cells * (Size)sizeof(Cell);
}

typedef struct {
    PyObject_HEAD
    Cell *memory;
    Size cells, capacity; /* capacity in rows */
    Size base, first, end; /* steps: of memory's first row, of the first row kept, and one past the last */
} Rows;

static inline Cell *row_at(const Rows *rows, Size step) { return rows->memory + (step - rows->base) * rows->cells; }

/* Makes room up to `end`. Moving to memory twice the size of what is kept costs O(1) a row. */
static inline int reach_to(Rows *rows, Size end) {
    if (end - rows->base <= rows->capacity) return 0;
    Size capacity = 2 * (end - rows->first) + 16;
    Cell *memory = PyMem_RawMalloc(capacity * rows->cells * sizeof(Cell));
    if (!memory) return PyErr_NoMemory(), -1;
    if (rows->end > rows->first)
        memcpy(memory, row_at(rows, rows->first), (rows->end - rows->first) * rows->cells * sizeof(Cell));
    PyMem_RawFree(rows->memory);
    rows->memory = memory, rows->capacity = capacity, rows->base = rows->first;
    return 0;
}

typedef struct {
    Rows *rows;
    Size cell;
    Schedule schedule;
    bool computes; /* it widens, averages or rounds. Otherwise cells pass as they are, and any scaling is the host's work. */
    bool is_plain; /* each step gets the cell of the row that lies its delay before it */
    Conversion conversion;
} Tap;
typedef struct {
    PyObject_HEAD
    Tap *taps;
    Size cells;
} Wiring;

/* Past the producer's last row, that last row stands in. */
static inline Cell cell_in(const Tap *tap, Size row) { return row_at(tap->rows, Py_MIN(row, tap->rows->end - 1))[tap->cell]; }

/* What the consumer gets at a step, where `cell` is the producer's as an expression of `row`. */
#define DELIVERED(tap, step, row, cell)                                                                        \
    ({                                                                                                         \
        const Conversion *how_ = &(tap)->conversion;                                                           \
        (tap)->computes                                                                                        \
            ? narrowed(how_, converted(how_, SCHEDULE_MEAN(&(tap)->schedule, step, row, widened(how_, cell)))) \
            : ({ Size row = schedule_row(&(tap)->schedule, step, 0); cell; });                                 \
    })

static inline Cell tapped(const Tap *tap, Size step) {
    return tap->is_plain ? cell_in(tap, Py_MAX(step - tap->schedule.delay, 0)) : DELIVERED(tap, step, row, cell_in(tap, row));
}

/* Whether none of the rows that this step reads has been forgotten. */
static inline bool still_holds(const Tap *tap, Size step) {
    Size oldest = schedule_row(&tap->schedule, step, schedule_count(&tap->schedule, step) - 1);
    return Py_MIN(oldest, tap->rows->end - 1) >= tap->rows->first;
}

static inline int can_tap(const Wiring *wiring, Size first, Size count) {
    if (!is_range(first, count)) return 0;
    for (Size i = 0; i < wiring->cells; i++)
        if (!still_holds(&wiring->taps[i], first)) return 0;
    return 1;
}

/* Most of a range of steps reads consecutive rows as they are. Gives the first such step, and sets the end. */
static inline Size plain_steps(const Tap *tap, Size first, Size *end) {
    Size from = Py_MIN(Py_MAX(first, tap->schedule.delay), *end);
    *end = tap->is_plain ? Py_MAX(Py_MIN(*end, tap->rows->end + tap->schedule.delay), from) : from;
    return from;
}

/* Writes what one tap gives for these steps, `stride` cells apart. */
static inline void gather_column(const Tap *tap, Size first, Size count, Cell *restrict to, Size stride) {
#define TAPPED_OR_HELD (step == first || schedule_is_due(&tap->schedule, step) ? tapped(tap, step) : to[-stride])
    Size end = first + count, step = first, from = plain_steps(tap, first, &end), cells = tap->rows->cells;
    for (; step < from; step++, to += stride) *to = TAPPED_OR_HELD;
    if (step < end)
        for (const Cell *cell = row_at(tap->rows, step - tap->schedule.delay) + tap->cell; step < end; step++)
            *to = *cell, to += stride, cell += cells;
    for (; step < first + count; step++, to += stride) *to = TAPPED_OR_HELD;
#undef TAPPED_OR_HELD
}

PyObject *pack_changes(PyObject *module, PyObject *args);
PyObject *unpack_changes(PyObject *module, PyObject *args);
PyObject *decoded_bytes(PyObject *module, PyObject *encoded);
