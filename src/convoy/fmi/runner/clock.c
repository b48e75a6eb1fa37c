/* Gives each unit a clock that depends only on the run: its date, plus simulated time, plus a tick for each reading,
 * plus what the unit has slept. So no pause, restore or midnight changes a row, and a wait for the clock still ends.
 *
 * libc_calls.c sends libc's calls here, and loader.c the CPU's trapped instructions. A runner has no vDSO. A reading that
 * is not answered here, as in a run with no date, reaches the guard, which has the group start again outside a runner.
 */
#define _GNU_SOURCE
#include "clock.h"

#include <errno.h>
#include <sys/param.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/sysinfo.h>
#include <sys/time.h>
#include <sys/times.h>
#include <time.h>
#include <ucontext.h>

#include "../native/call.h"
#include "../native/own_call.h"
#include "../native/trouble.h"

typedef __int128 Nanoseconds; /* 64 bits would hold only 292 simulated years */

enum { TICK_NS = 1000, NS_PER_US = 1000, NS_PER_JIFFY = 10000000, NS_PER_S = 1000000000 };
enum { UPTIME_S = 86400 }; /* at row 0. Models subtract from a monotonic clock without fear of going below 0 */
enum { GENERAL_PROTECTION = 13 };

static int64_t date_s, step_ns; /* the first is 0 if the run has no date */

bool set_date(Call *call) { return take(call, "nn", &date_s, &step_ns); }

/* Since row 0, for the unit that is running. */
static Nanoseconds elapsed(void) {
    return running.unit ? (Nanoseconds)running.loop->step * step_ns + running.unit->clock_lead_ns : 0;
}

static void pass(Nanoseconds span) {
    if (running.unit) running.unit->clock_lead_ns += span;
}

static Nanoseconds read_elapsed(void) { return pass(TICK_NS), elapsed(); }

/* What a clock shows at row 0, or -1 if there is no such clock. A negative number names some process's CPU clock. */
static Nanoseconds origin_of(clockid_t clock) {
    switch (clock) {
    case CLOCK_REALTIME: case CLOCK_REALTIME_COARSE: case CLOCK_REALTIME_ALARM: case CLOCK_TAI:
        return (Nanoseconds)date_s * NS_PER_S;
    case CLOCK_MONOTONIC: case CLOCK_MONOTONIC_RAW: case CLOCK_MONOTONIC_COARSE: case CLOCK_BOOTTIME: case CLOCK_BOOTTIME_ALARM:
        return (Nanoseconds)UPTIME_S * NS_PER_S;
    }
    return clock < 0 || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID ? 0 : -1;
}

static struct timespec as_timespec(Nanoseconds time) { return (struct timespec){time / NS_PER_S, time % NS_PER_S}; }
static struct timeval as_timeval(Nanoseconds time) { return (struct timeval){time / NS_PER_S, time % NS_PER_S / NS_PER_US}; }

/* It takes true time too, as a model may sleep to wait for something of its host's. */
static long sleep_on(clockid_t clock, bool is_until, const struct timespec *given) {
    if (!given) return -EFAULT;
    if (origin_of(clock) < 0 || given->tv_sec < 0 || given->tv_nsec < 0 || given->tv_nsec >= NS_PER_S) return -EINVAL;
    Nanoseconds span = (Nanoseconds)given->tv_sec * NS_PER_S + given->tv_nsec - (is_until ? origin_of(clock) + elapsed() : 0);
    if (span <= 0) return 0;
    int models_errno = errno;
    for (struct timespec left = as_timespec(span); OWN_CALL(SYS_nanosleep, &left, &left) && errno == EINTR;) continue;
    errno = models_errno;
    return pass(span), 0;
}

static long tell_time(clockid_t clock, struct timespec *to) {
    if (origin_of(clock) < 0) return -EINVAL;
    return to ? (*to = as_timespec(origin_of(clock) + read_elapsed()), 0) : -EFAULT;
}

static long tell_resolution(clockid_t clock, struct timespec *to) {
    if (origin_of(clock) < 0) return -EINVAL;
    if (to) *to = as_timespec(TICK_NS);
    return 0;
}

static long tell_time_of_day(struct timeval *to, struct timezone *zone) {
    if (to) *to = as_timeval(origin_of(CLOCK_REALTIME) + read_elapsed());
    if (zone) *zone = (struct timezone){0};
    return 0;
}

static long tell_seconds(time_t *to) {
    time_t now = date_s + read_elapsed() / NS_PER_S;
    return to ? *to = now : now;
}

static long tell_jiffies(struct tms *to) {
    Nanoseconds now = read_elapsed();
    if (to) *to = (struct tms){.tms_utime = now / NS_PER_JIFFY};
    return (origin_of(CLOCK_MONOTONIC) + now) / NS_PER_JIFFY;
}

/* The counts of faults, switches and memory stay 0: they would tell of the host too. */
static long tell_usage(int whose, struct rusage *to) {
    if (whose != RUSAGE_SELF && whose != RUSAGE_THREAD && whose != RUSAGE_CHILDREN) return -EINVAL;
    if (!to) return -EFAULT;
    *to = (struct rusage){.ru_utime = as_timeval(whose == RUSAGE_CHILDREN ? 0 : read_elapsed())};
    return 0;
}

/* The rest is the host's answer, which the guard hears of. It takes no tick, as qsort asks for its own use, once in a process. */
static long tell_uptime(struct sysinfo *to) {
    long result = trouble_call(SYS_sysinfo, (long)to, 0, 0, 0, 0, 0);
    if (!result) to->uptime = UPTIME_S + elapsed() / NS_PER_S;
    return result;
}

bool clock_answer(long number, long a, long b, long c, long *result) {
    if (!date_s) return false;
    switch (number) {
    case SYS_clock_gettime: return *result = tell_time(a, (void *)b), true;
    case SYS_clock_getres: return *result = tell_resolution(a, (void *)b), true;
    case SYS_gettimeofday: return *result = tell_time_of_day((void *)a, (void *)b), true;
    case SYS_time: return *result = tell_seconds((void *)a), true;
    case SYS_times: return *result = tell_jiffies((void *)a), true;
    case SYS_getrusage: return *result = tell_usage(a, (void *)b), true;
    case SYS_sysinfo: return *result = tell_uptime((void *)a), true;
    case SYS_nanosleep: return *result = sleep_on(CLOCK_MONOTONIC, false, (void *)a), true;
    case SYS_clock_nanosleep: return *result = sleep_on(a, b & TIMER_ABSTIME, (void *)c), true;
    }
    return false;
}

/* Only a change gives a file a true time, later than any stamp and than a pristine file's. The guard adds the run's date. */
void clock_stamp(int fd) {
    struct stat file;
    if (!date_s || fd <= STDERR_FILENO || fd >= CONTROL_FD) return;
    if (kernel_call(SYS_fstat, fd, (long)&file, 0, 0, 0, OWN_CALL_MARK)) return;
    if (!S_ISREG(file.st_mode) || file.st_mtime <= LAST_STAMP_S + 1) return;
    Nanoseconds stamp = MIN((Nanoseconds)FIRST_STAMP_S * NS_PER_S + elapsed(), (Nanoseconds)LAST_STAMP_S * NS_PER_S);
    struct timespec times[] = {{.tv_nsec = UTIME_OMIT}, as_timespec(stamp)};
    kernel_call(SYS_utimensat, fd, 0, (long)times, 0, 0, OWN_CALL_MARK);
}

/* The counter runs at 1 GHz, on core 0. */
bool clock_answer_trap(void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    if (!date_s || registers[REG_TRAPNO] != GENERAL_PROTECTION) return false;
    const unsigned char *code = (const unsigned char *)registers[REG_RIP];
    bool is_rdtsc = code[0] == 0x0f && code[1] == 0x31, is_rdtscp = code[0] == 0x0f && code[1] == 0x01 && code[2] == 0xf9;
    if (!is_rdtsc && !is_rdtscp) return false;
    uint64_t count = origin_of(CLOCK_MONOTONIC) + read_elapsed();
    registers[REG_RAX] = (uint32_t)count, registers[REG_RDX] = count >> 32;
    if (is_rdtscp) registers[REG_RCX] = 0;
    registers[REG_RIP] += is_rdtsc ? 2 : 3;
    return true;
}
