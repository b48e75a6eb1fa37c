/* What the two halves of the Python type share: assemble.c puts a loop together, module.c runs it. */
#ifndef CONVOY_MODULE_H
#define CONVOY_MODULE_H

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "loop.h"

enum { MOST_ROW_CELLS = 1 << 24, MOST_HISTORY_CELLS = 1 << 26, MOST_BLOCK_BYTES = 1 << 30 };

typedef struct {
    PyObject_HEAD
    Loop loop;
    bool busy; /* stepping, without the interpreter's lock */
} LoopObject;

extern PyTypeObject LoopType;

#define METHOD(name, function, flags) {name, (PyCFunction)function, flags, NULL}

PyObject *invalid(const char *message);
bool ready(LoopObject *, Phase);           /* raises unless a call of that phase is legal now */
Unit *unit_at(LoopObject *, Py_ssize_t);   /* raises if there is none */
PyObject *outcome(LoopObject *, bool ok);  /* None, or raises the loop's failure */

PyObject *assemble_new(PyTypeObject *, PyObject *, PyObject *);
void assemble_free(LoopObject *);
PyObject *add_unit(LoopObject *, PyObject *);
PyObject *add_batch(LoopObject *, PyObject *);
PyObject *add_range(LoopObject *, PyObject *);
PyObject *add_feed(LoopObject *, PyObject *);
PyObject *assign(LoopObject *, PyObject *);
PyObject *set_up(LoopObject *, PyObject *);
PyObject *configure(LoopObject *, PyObject *);
PyObject *initialise(LoopObject *, PyObject *);

PyObject *serialize(LoopObject *, PyObject *);
PyObject *maths_features(PyObject *, PyObject *);
PyObject *count_loads(PyObject *, PyObject *);

#endif
