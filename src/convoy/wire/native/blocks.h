/* The two messages of each step: Inputs and Outputs. Each file that includes this calls `blocks_prepare` once. */
#pragma once
#include "messages.h"

enum { COPY, TURN, FIRST_STEP, COUNT, ROWS }; /* of both */
enum { STORED_STEP = ROWS + 1, BULK, SNAPSHOT_STEP, INPUTS_FIELDS };
enum { DIGEST = ROWS + 1, CPU_S, BRIEF, WARNED, INPUT_SUM, IS_PURE, OUTPUTS_FIELDS };

static Shape Inputs, Outputs;
static PyObject *pack_rows, *unpack_rows;

static bool blocks_prepare(void) {
#define COMMON "copy", "turn", "first_step", "count", "rows"
    return shape_load(&Inputs, "Inputs", (const char *[]){COMMON, "stored_step", "bulk", "snapshot_step", NULL}) &&
           shape_load(&Outputs, "Outputs", (const char *[]){COMMON, "digest", "cpu_s", "brief", "warned", "input_sum", "is_pure", NULL}) &&
           (pack_rows = imported("convoy.wire.formats.row_deltas", "pack_rows")) &&
           (unpack_rows = imported("convoy.wire.formats.row_deltas", "unpack_rows"));
#undef COMMON
}

/* As they travel. It uses up the reference, which may be NULL. */
static PyObject *packed(Py_ssize_t count, PyObject *rows) {
    return rows && count > 1 ? PyObject_CallFunction(pack_rows, "nN", count, rows) : rows;
}

/* A message's rows. NULL, with no error set, unless they are so many and so wide. */
static PyObject *unpacked(const Shape *shape, PyObject *message, Py_ssize_t count, Py_ssize_t cells) {
    PyObject *rows = field_of(shape, message, ROWS);
    rows = PyBytes_Check(rows) && PyBytes_GET_SIZE(rows) == count * cells * 8 ? Py_NewRef(rows)
                                                                            : PyObject_CallFunction(unpack_rows, "nnO", cells, count, rows);
    if (rows && (!PyBytes_Check(rows) || PyBytes_GET_SIZE(rows) != count * cells * 8)) Py_CLEAR(rows);
    PyErr_Clear();
    return rows;
}
