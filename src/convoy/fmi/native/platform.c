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
PyObject *describe_cpu(PyObject *module, PyObject *unused) {
    enum { RANGES = 3, LEAVES = 48, PARTS = 8 };
    unsigned answers[RANGES * LEAVES * PARTS][4], count = 0;
#if defined(__x86_64__)
    for (unsigned range = 0; range < RANGES; range++) { /* basic, the hypervisor's and extended */
        unsigned first = range << 30, last = __get_cpuid_max(first, NULL);
        for (unsigned leaf = first; leaf <= last && leaf < first + LEAVES; leaf++)
            for (unsigned part = 0; part < PARTS; part++) {
                unsigned *answer = answers[count++];
                __cpuid_count(leaf, part, answer[0], answer[1], answer[2], answer[3]);
                if (leaf == 1) answer[1] &= 0xffffff;
                if (leaf == 0xb || leaf == 0x1f || leaf == 0x80000026) answer[3] = 0;
                if (leaf == 0x8000001e) answer[0] = 0, answer[1] &= ~0xff, answer[2] &= ~0xff;
                if (part && !memcmp(answer, answers[count - 2], sizeof *answers)) break; /* it has no more */
            }
    }
#endif
    return PyBytes_FromStringAndSize((char *)answers, count * sizeof *answers);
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
