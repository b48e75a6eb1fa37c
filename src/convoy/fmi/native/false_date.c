/* Shows one life of a probe an earlier date, which then moves as the true one does. See probe/clocks.py.
 * Programs that the model starts keep the true date, and so do files and the kernel's timers.
 */
#include "module.h"

#include <sys/syscall.h>
#include <sys/time.h>

#include "loader.h"

static struct timespec behind;

static int false_clock_gettime(clockid_t clock, struct timespec *now) {
    enum { NS_PER_S = 1000000000 };
    int result = syscall(SYS_clock_gettime, clock, now);
    if (result || (clock != CLOCK_REALTIME && clock != CLOCK_REALTIME_COARSE && clock != CLOCK_TAI)) return result;
    now->tv_sec -= behind.tv_sec, now->tv_nsec -= behind.tv_nsec;
    if (now->tv_nsec < 0) now->tv_sec--, now->tv_nsec += NS_PER_S;
    return 0;
}

static int false_timespec_get(struct timespec *now, int base) {
    return base == TIME_UTC && !false_clock_gettime(CLOCK_REALTIME, now) ? base : 0;
}

static int false_gettimeofday(struct timeval *to, struct timezone *zone) {
    struct timespec now;
    false_clock_gettime(CLOCK_REALTIME, &now);
    if (to) *to = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
    if (zone) *zone = (struct timezone){0};
    return 0;
}

static time_t false_time(time_t *to) {
    struct timespec now;
    false_clock_gettime(CLOCK_REALTIME, &now);
    return to ? *to = now.tv_sec : now.tv_sec;
}

PyObject *show_date(PyObject *module, PyObject *arguments) {
    long date_s;
    if (!PyArg_ParseTuple(arguments, "l", &date_s)) return NULL;
    syscall(SYS_clock_gettime, CLOCK_REALTIME, &behind);
    behind.tv_sec -= date_s;
    loader_replace("clock_gettime", false_clock_gettime), loader_replace("timespec_get", false_timespec_get);
    loader_replace("gettimeofday", false_gettimeofday), loader_replace("time", false_time);
    Py_RETURN_NONE;
}
