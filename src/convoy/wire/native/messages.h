/* Reads and makes the messages of messages/stepping.py. msgspec has decoded them, so each field has its declared type. */
#pragma once
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>
#include <structmember.h>

static inline PyObject *imported(const char *module_name, const char *name) {
    PyObject *module = PyImport_ImportModule(module_name), *found = module ? PyObject_GetAttrString(module, name) : NULL;
    Py_XDECREF(module);
    return found;
}

/* A class of messages, and where its fields lie: to look each up by name would take longer than all the rest. */
typedef struct {
    PyObject *type;
    Py_ssize_t offsets[16];
} Shape;

/* `fields` must be the class's first, in their order, and end with NULL. */
static inline bool shape_load(Shape *shape, const char *name, const char *const *fields) {
    shape->type = imported("convoy.wire.messages.stepping", name);
    PyObject *declared = shape->type ? PyObject_GetAttrString(shape->type, "__struct_fields__") : NULL;
    for (int at = 0; declared && fields[at]; at++) {
        PyObject *slot = PyObject_GetAttrString(shape->type, fields[at]);
        if (!slot || at >= PyTuple_GET_SIZE(declared) || PyUnicode_CompareWithASCIIString(PyTuple_GET_ITEM(declared, at), fields[at]))
            return PyErr_Format(PyExc_ImportError, "field %d of %s is not %s", at, name, fields[at]) != NULL;
        shape->offsets[at] = ((PyMemberDescrObject *)slot)->d_member->offset;
        Py_DECREF(slot);
    }
    Py_XDECREF(declared);
    return declared;
}

static inline bool is_a(const Shape *shape, PyObject *message) { return Py_IS_TYPE(message, (PyTypeObject *)shape->type); }

static inline PyObject *field_of(const Shape *shape, PyObject *message, int name) {
    return *(PyObject **)((char *)message + shape->offsets[name]);
}

/* The least number stands for one that is out of range. */
static inline long long whole_of(const Shape *shape, PyObject *message, int name) {
    long long value = PyLong_AsLongLong(field_of(shape, message, name));
    if (value == -1 && PyErr_Occurred()) return PyErr_Clear(), LLONG_MIN;
    return value;
}

/* It uses up a reference to each field. Any may be NULL after an error. */
static inline PyObject *make_message(const Shape *shape, PyObject **fields, int count) {
    PyObject *message = PyErr_Occurred() ? NULL : PyObject_Vectorcall(shape->type, fields, count, NULL);
    while (count--) Py_XDECREF(fields[count]);
    return message;
}
