/* What the files of this module share. */
#pragma once
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

#include "convert.h"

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

typedef struct {
    Rows *rows;
    Size cell, delay, sample;
    Conversion conversion; /* applies only if it has a resolution; any other is the host's work */
} Tap;
typedef struct {
    PyObject_HEAD
    Tap *taps;
    Size cells;
} Wiring;

/* The row that `step` reads. */
static inline Size read_step(const Tap *tap, Size step) {
    step = step > tap->delay ? step - tap->delay : 0;
    return tap->sample > 1 ? step - step % tap->sample : step;
}

/* The same, but past the producer's last row, that last row stands in. */
static inline Size tapped_step(const Tap *tap, Size step) {
    step = read_step(tap, step);
    return step < tap->rows->end ? step : tap->rows->end - 1;
}

/* What the consumer gets for a producer's value. */
static inline Cell delivered(const Tap *tap, Cell cell) {
    return tap->conversion.resolution ? converted(&tap->conversion, cell) : cell;
}

static inline Cell tapped(const Tap *tap, Size step) {
    return delivered(tap, row_at(tap->rows, tapped_step(tap, step))[tap->cell]);
}

static inline int can_tap(const Wiring *wiring, Size first, Size count) {
    if (!is_range(first, count)) return 0;
    for (Size i = 0; i < wiring->cells; i++)
        if (tapped_step(&wiring->taps[i], first) < wiring->taps[i].rows->first) return 0;
    return 1;
}

/* Most of a range of steps reads consecutive rows as they are. Gives the first such step, and sets the end. */
static inline Size plain_steps(const Tap *tap, Size first, Size *end) {
    Size from = Py_MIN(Py_MAX(first, tap->delay), *end);
    int plain = tap->sample == 1 && !tap->conversion.resolution;
    *end = plain ? Py_MAX(Py_MIN(*end, tap->rows->end + tap->delay), from) : from;
    return from;
}

/* Writes what one tap gives for these steps, `stride` cells apart. */
static inline void gather_column(const Tap *tap, Size first, Size count, Cell *restrict to, Size stride) {
    Size end = first + count, step = first, from = plain_steps(tap, first, &end), cells = tap->rows->cells;
    for (; step < from; step++, to += stride) *to = tapped(tap, step);
    if (step < end)
        for (const Cell *cell = row_at(tap->rows, step - tap->delay) + tap->cell; step < end; step++)
            *to = *cell, to += stride, cell += cells;
    for (; step < first + count; step++, to += stride) *to = tapped(tap, step);
}

PyObject *pack_changes(PyObject *module, PyObject *args);
PyObject *unpack_changes(PyObject *module, PyObject *args);
PyObject *decoded_bytes(PyObject *module, PyObject *encoded);
