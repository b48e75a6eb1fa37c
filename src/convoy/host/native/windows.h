/* What the files of the module share. _native.pyi says what they do. */
#pragma once
#include "../../wire/native/messages.h"

/* The last window of a series, as in wire/formats/row_deltas.py. */
typedef struct {
    Py_ssize_t cells;
    long long first_step;
    PyObject *rows;
} Series;

typedef struct {
    PyObject_HEAD
    PyObject *guess, *signal_cells, *pin_cells, *echoes;
    long long window_steps;
    Series inputs, signals;
} Windows;

bool mailbox_prepare(PyObject *module); /* mailbox.c */

/* windows.c */
bool windows_prepare(PyObject *module);
extern PyTypeObject WindowsType;
bool is_guess_for(PyObject *message, long long turn, long long first_step); /* and has steps, and no layout */
PyObject *windows_open(Windows *, PyObject *guess, double step_cost_s);
PyObject *windows_close(Windows *, PyObject *answer, long long turn, PyObject *off);
