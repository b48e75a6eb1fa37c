/* Tells quickly that files are as they were; see instance_files.py. */
#include "module.h"

#include <sys/stat.h>

typedef struct {
    uint64_t device, inode, mode, size, modified_s, modified_ns, changed_s, changed_ns;
} Stamp;

static bool read_stamp(PyObject *path, Stamp *stamp) {
    struct stat s;
    if (!PyBytes_Check(path) || stat(PyBytes_AS_STRING(path), &s)) return false;
    *stamp = (Stamp){s.st_dev, s.st_ino, s.st_mode, s.st_size, s.st_mtim.tv_sec, s.st_mtim.tv_nsec, s.st_ctim.tv_sec,
                     s.st_ctim.tv_nsec};
    return true;
}

PyObject *stamp_of(PyObject *module, PyObject *path) {
    Stamp stamp;
    return PyBytes_FromStringAndSize((char *)&stamp, read_stamp(path, &stamp) ? sizeof stamp : 0);
}

PyObject *have_stamps(PyObject *module, PyObject *stamps) {
    if (!PyDict_Check(stamps)) return invalid("the stamps must be a dict");
    PyObject *path, *known;
    Stamp stamp;
    for (Py_ssize_t at = 0; PyDict_Next(stamps, &at, &path, &known);)
        if (!PyBytes_Check(known) || PyBytes_GET_SIZE(known) != sizeof stamp || !read_stamp(path, &stamp) ||
            memcmp(&stamp, PyBytes_AS_STRING(known), sizeof stamp))
            Py_RETURN_FALSE;
    Py_RETURN_TRUE;
}
