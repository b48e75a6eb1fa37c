/* The Python module, and its type Resident: a loop in this process. See _native.pyi. */
#include "line.h"
#include "full_disks.h"
#include "own_names.h"
#include "trouble.h"

#include <sys/mman.h>
#include <sys/syscall.h>

enum { SPARE_REPLY_BYTES = 256, SHIFTS = 251, SHIFTS_STRIDE = 97, LARGEST_GAP_BYTES = 64 << 20 };

static size_t shift; /* see shift_addresses */

typedef struct {
    PyObject_HEAD
    Loop loop;
    bool busy; /* stepping, without the interpreter's lock */
} Resident;

/* It leaves room for a few more values, so that a block of rows is not moved. */
static bool make_room(Call *call, size_t size) {
    char *larger = realloc(call->reply, size + SPARE_REPLY_BYTES);
    if (larger) call->reply = larger, call->room_bytes = size + SPARE_REPLY_BYTES;
    return larger;
}

static PyObject *ask(Resident *self, PyObject *args) {
    Call call = {.loop = &self->loop, .fds = {-1, -1, -1}, .make_room = make_room};
    Py_ssize_t size;
    int takes_long;
    if (!PyArg_ParseTuple(args, "y#p|iii", &call.next, &size, &takes_long, call.fds, call.fds + 1, call.fds + 2)) return NULL;
    if (self->busy) return PyErr_Format(PyExc_RuntimeError, "this call is not legal while the group steps");
    call.end = call.next + size;
    self->busy = true;
    PyThreadState *thread = takes_long ? PyEval_SaveThread() : NULL;
    *(volatile char *)alloca(16 * shift + 1) = 0;
    trouble_excuse(false), obey(&call), trouble_excuse(true);
    if (thread) PyEval_RestoreThread(thread);
    self->busy = false;
    PyObject *reply = call.reply_bytes ? PyBytes_FromStringAndSize(call.reply, call.reply_bytes) : PyErr_NoMemory();
    free(call.reply);
    return reply;
}

static void resident_free(Resident *self) {
    loop_free(&self->loop);
    Py_TYPE(self)->tp_free(self);
}

static PyTypeObject ResidentType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "convoy.fmi._native.Resident",
    .tp_basicsize = sizeof(Resident),
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_new = PyType_GenericNew,
    .tp_dealloc = (destructor)resident_free,
    .tp_methods = (PyMethodDef[]){METHOD("ask", ask, METH_VARARGS), {NULL}},
};

static PyObject *follow_units(PyObject *module, PyObject *unused) {
    places_follow();
    Py_RETURN_NONE;
}

static char *reserve(char *hint, size_t size) { return mmap(hint, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }

/* A mapping gets the first gap that fits, usually from above. So this fills the gaps, and takes `shift` pages beyond them.
   Large mappings are aligned to huge pages. To move those too at little cost in `ulimit -v`, it takes one page in each of `shift` such. */
static PyObject *shift_addresses(PyObject *module, PyObject *line) {
    size_t page_bytes = getpagesize();
    shift = (1 + PyLong_AsSize_t(line)) * SHIFTS_STRIDE % SHIFTS;
    if (PyErr_Occurred()) return NULL;
    copys_shift = shift; /* for the stacks and heaps of units */
    char *beyond = reserve(NULL, LARGEST_GAP_BYTES), *taken = reserve(NULL, LARGEST_GAP_BYTES);
    bool has_room = beyond != MAP_FAILED && taken != MAP_FAILED, downwards = taken < beyond;
    munmap(taken, LARGEST_GAP_BYTES);
    for (size_t size = LARGEST_GAP_BYTES / 2; has_room && size >= page_bytes; size /= 2) {
        do taken = reserve(NULL, size);
        while (taken != MAP_FAILED && (taken > beyond) == downwards);
        munmap(taken, size);
    }
    munmap(beyond, LARGEST_GAP_BYTES);
    for (size_t i = 0; has_room && i <= shift; i++) {
        size_t end = (shift + 1) * page_bytes + i * HUGE_PAGE_BYTES, size = i ? page_bytes : end;
        reserve(downwards ? beyond + LARGEST_GAP_BYTES - end : beyond + end - size, size);
    }
    Py_RETURN_NONE;
}

static PyObject *put_own_names_first(PyObject *module, PyObject *arguments) {
    const char *never_own, *allocating;
    int at_once;
    if (!PyArg_ParseTuple(arguments, "yyp", &never_own, &allocating, &at_once)) return NULL;
    own_names_except(never_own, allocating);
    if (at_once) own_names_begin();
    Py_RETURN_NONE;
}

static PyObject *watch_trouble(PyObject *module, PyObject *unused) {
    trouble_excuse(true);
    if (!trouble_watch(getpid())) return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}

static PyObject *watch_disks(PyObject *module, PyObject *arguments) {
    const char *paths;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(arguments, "y#", &paths, &size)) return NULL;
    if (!disks_watch(paths, size)) return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}

static PyObject *check_disks(PyObject *module, PyObject *unused) {
    disks_check();
    Py_RETURN_NONE;
}

static PyObject *lack_of_disk(PyObject *module, PyObject *arguments) {
    const char *path;
    return PyArg_ParseTuple(arguments, "y", &path) ? PyLong_FromLong(disk_lack(path)) : NULL;
}

static PyMethodDef FUNCTIONS[] = {
    METHOD("watch_disks", watch_disks, METH_VARARGS), METHOD("check_disks", check_disks, METH_NOARGS),
    METHOD("disk_lack", lack_of_disk, METH_VARARGS),
    METHOD("watch_trouble", watch_trouble, METH_NOARGS),
    METHOD("put_own_names_first", put_own_names_first, METH_VARARGS),
    METHOD("count_loads", count_loads, METH_NOARGS),
    METHOD("watch_addresses", watch_addresses, METH_VARARGS), METHOD("take_addresses", take_addresses, METH_NOARGS),
    METHOD("note_steps_from", note_steps_from, METH_VARARGS), METHOD("show_date", show_date, METH_VARARGS),
    METHOD("cpuid", cpuid, METH_VARARGS), METHOD("shift_addresses", shift_addresses, METH_O),
    METHOD("maths_features", maths_features, METH_NOARGS), METHOD("follow_units", follow_units, METH_NOARGS), {NULL}};

static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, .m_name = "convoy.fmi._native", .m_size = -1,
                             .m_methods = FUNCTIONS};

static bool add_numbers(PyObject *module) {
    static const char errors[] = {TROUBLE_ERRORS, 0};
#define ADD(name, ...) !PyModule_AddIntConstant(module, #name, name) &&
    return SHARED_NUMBERS(ADD) ADD(LOG_FLAGS) ADD(SCRIPT_AT) ADD(PROGRESS_AT) ADD(OWN_END)
        ADD(MAPPINGS_TOP) ADD(STARTING_END)
           !PyModule_AddObjectRef(module, "TROUBLE_ERRORS", PyBytes_FromString(errors));
}

PyMODINIT_FUNC PyInit__native(void) {
    PyObject *module = PyModule_Create(&MODULE);
    if (module && !PyModule_AddType(module, &ResidentType) && !PyModule_AddType(module, &LineType) && add_numbers(module)) return module;
    Py_XDECREF(module);
    return NULL;
}
