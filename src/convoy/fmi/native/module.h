/* What the files that know Python share: module.c, line.c, platform.c, addresses.c and false_date.c. */
#ifndef CONVOY_MODULE_H
#define CONVOY_MODULE_H

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "call.h"

#define METHOD(name, function, flags) {name, (PyCFunction)function, flags, NULL}

PyObject *cpuid(PyObject *, PyObject *);
PyObject *maths_features(PyObject *, PyObject *);
PyObject *count_loads(PyObject *, PyObject *);
PyObject *watch_addresses(PyObject *, PyObject *);
PyObject *note_steps_from(PyObject *, PyObject *);
PyObject *take_addresses(PyObject *, PyObject *);
PyObject *show_date(PyObject *, PyObject *);

#endif
