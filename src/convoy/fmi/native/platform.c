/* The CPU features that the C library really uses, after any masking with GLIBC_TUNABLES, and what it has loaded. */
#include "module.h"

#include <link.h>
#if defined(__x86_64__)
#include <cpuid.h>
#endif

#if defined(__x86_64__) && __has_include(<sys/platform/x86.h>)
#include <sys/platform/x86.h>
#define ACTIVE(feature, name) (CPU_FEATURE_ACTIVE(feature) ? name " " : "")
#elif defined(__x86_64__) /* before glibc 2.33 a mask cannot be seen, so hosts must match without one */
#define ACTIVE(feature, name) (__builtin_cpu_supports(name) ? name " " : "")
#endif

/* Those by which glibc's libm picks among versions of exp, log, pow, sin and the like. */
PyObject *maths_features(PyObject *module, PyObject *unused) {
#if defined(__x86_64__)
    return PyUnicode_FromFormat("%s%s%s%s", ACTIVE(AVX, "avx"), ACTIVE(AVX2, "avx2"), ACTIVE(FMA, "fma"),
                                ACTIVE(FMA4, "fma4"));
#else
    return PyUnicode_FromString("");
#endif
}

/* What `cpuid` says, but for the numbers of the core that answers. */
PyObject *cpuid(PyObject *module, PyObject *arguments) {
    unsigned leaf, part, a = 0, b = 0, c = 0, d = 0;
    if (!PyArg_ParseTuple(arguments, "II", &leaf, &part)) return NULL;
#if defined(__x86_64__)
    __cpuid_count(leaf, part, a, b, c, d);
    if (leaf == 1) b &= 0xffffff;
    if (leaf == 0xb || leaf == 0x1f || leaf == 0x80000026) d = 0;
    if (leaf == 0x8000001e) a = 0, b &= ~0xff, c &= ~0xff;
#endif
    return Py_BuildValue("IIII", a, b, c, d);
}

static int note_loads(struct dl_phdr_info *info, size_t size, void *count) {
    *(unsigned long long *)count = info->dlpi_adds;
    return 1;
}

PyObject *count_loads(PyObject *module, PyObject *unused) {
    unsigned long long count = 0;
    dl_iterate_phdr(note_loads, &count);
    return PyLong_FromUnsignedLongLong(count);
}
