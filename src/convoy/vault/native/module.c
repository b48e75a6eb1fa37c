/* The two inner loops of deltas.py. A change is a word's 16-bit place in its part, and then its XOR. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

enum { WORD_BYTES = 8, CHANGE_BYTES = 2 + WORD_BYTES, MOST_WORDS = 1 << 16 };

static uint64_t word_at(const char *bytes, Py_ssize_t place) {
    uint64_t word;
    return memcpy(&word, bytes + place * WORD_BYTES, WORD_BYTES), word;
}

static PyObject *changes(PyObject *module, PyObject *arguments) {
    const char *new, *old;
    Py_ssize_t new_bytes, old_bytes, size = 0;
    if (!PyArg_ParseTuple(arguments, "y#y#", &new, &new_bytes, &old, &old_bytes)) return NULL;
    Py_ssize_t words = new_bytes / WORD_BYTES;
    if (new_bytes != old_bytes || words > MOST_WORDS) return PyErr_Format(PyExc_ValueError, "the parts are unlike");
    PyObject *result = PyBytes_FromStringAndSize(NULL, words * CHANGE_BYTES);
    if (!result) return NULL;
    char *out = PyBytes_AS_STRING(result);
    for (Py_ssize_t place = 0; place < words; place++) {
        uint64_t change = word_at(new, place) ^ word_at(old, place);
        if (!change) continue;
        memcpy(out + size, &(uint16_t){place}, 2), memcpy(out + size + 2, &change, WORD_BYTES);
        size += CHANGE_BYTES;
    }
    return _PyBytes_Resize(&result, size) ? NULL : result;
}

static PyObject *patch(PyObject *module, PyObject *arguments) {
    Py_buffer file;
    const char *next;
    Py_ssize_t at, size;
    if (!PyArg_ParseTuple(arguments, "w*ny#", &file, &at, &next, &size)) return NULL;
    for (uint16_t place; size >= CHANGE_BYTES; next += CHANGE_BYTES, size -= CHANGE_BYTES) {
        memcpy(&place, next, 2);
        if (at < 0 || at > file.len - (place + 1) * WORD_BYTES) break;
        char *part = (char *)file.buf + at;
        memcpy(part + place * WORD_BYTES, &(uint64_t){word_at(part, place) ^ word_at(next + 2, 0)}, WORD_BYTES);
    }
    PyBuffer_Release(&file);
    return size ? PyErr_Format(PyExc_ValueError, "a change lies outside the file") : Py_NewRef(Py_None);
}

static PyMethodDef methods[] = {{"changes", changes, METH_VARARGS}, {"patch", patch, METH_VARARGS}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "convoy.vault._native", .m_methods = methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModuleDef_Init(&definition); }
