/* A lag, y' = gain * u - y + sin(time), with the one bad habit that resources/quirk names; see fmus.py. */
#include "runtime.h"

#include <fcntl.h>
#include <fenv.h>
#include <pthread.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#if defined(BUNDLED)
extern double kept_gain;
#elif defined(SINGLETON) /* what a C++ compiler makes of a static variable in an inline function */
double kept_gain;
__asm__(".type kept_gain, %gnu_unique_object");
#else
static double kept_gain;
#endif

enum { LARGE_BYTES = 8 << 20 };

static int file = -1;
static double *memory;

static void *idle(void *unused) {
    for (;;) pause();
}

static void *add_one(void *value) { return *(double *)value += 1, NULL; }

static void open_resources(Instance *m) {
    pthread_t thread;
    if (IS("thread_pool")) pthread_create(&thread, NULL, idle, NULL);
    if (IS("reads_file")) file = open(TEXT(path).bytes, O_RDONLY);
    if (IS("writes_file") || IS("maps_file")) file = open(TEXT(path).bytes, O_RDWR | O_CREAT | O_TRUNC, 0644);
    if (IS("maps_file") && !ftruncate(file, 8)) memory = mmap(NULL, 8, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (IS("large")) memory = calloc(LARGE_BYTES, 1);
}

static void initialise(Instance *m) {
    if (!m->state.values[count][1].i64++) open_resources(m);
    kept_gain = REAL(gain);
    REAL(y) = REAL(y0_) + (IS("feedthrough") ? REAL(gain) * REAL(u) : 0);
    if (IS("crash_at_start")) abort();
}

/* Habits that add something to each step's result. */
static double extra(Instance *m) {
    double value = 0;
    unsigned char byte = 0;
    pthread_t thread;
    if (IS("random")) value = rand() % 100;
    if (IS("unrepeatable")) value = getpid();
    if (IS("restores_wrongly")) value = m->hidden++;
    if (IS("forgets_when_open")) value = m->hidden += REAL(u) > 100;
    if (IS("fails_when_open") && REAL(u) > 100) value = NAN;
    if (IS("events")) value = m->hidden;
    if (IS("threads") && !pthread_create(&thread, NULL, add_one, &value)) pthread_join(thread, NULL);
    if (IS("reads_file") && read(file, &byte, 1) == 1) value = byte;
    if (IS("writes_file")) dprintf(file, "%lld\n", (long long)m->state.step);
    if (IS("maps_file")) value = ++*memory;
    if (IS("large")) value = memory[m->state.step % 997 * 1031] += REAL(u);
    if (IS("allocates")) {
        double *fresh = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        value = *fresh += 1;
        munmap(fresh, 4096);
    }
    if (IS("leaks")) {
        double *older = memory;
        *(memory = malloc(3000)) = value = REAL(u) + (older ? *older / 2 : 0);
    }
    if (IS("prints")) {
        printf("%*lld\n", 50000, (long long)m->state.step);
        complain(m, WARNING, "still here", (int)m->state.step);
    }
    if (IS("slow")) nanosleep(&(struct timespec){0, 5000000}, NULL);
    return value;
}

/* Habits that show at step `at_step`, or when |u| is over `limit`. */
static int misbehave(Instance *m) {
    if (IS("crash")) *(volatile int *)8 = 0;
    if (IS("abort")) abort();
    if (IS("exit")) exit(3);
    while (IS("hang")) sleep(1000);
    while (IS("spin") || (IS("spin_over_limit") && fabs(REAL(u)) > REAL(limit))) __asm__ volatile("");
    if (IS("error")) return complain(m, ERROR, "secret_state is out of range", (int)m->state.step);
    if (IS("fatal")) return FATAL;
    if (IS("discard")) return DISCARD;
    if (IS("nan")) REAL(y) = NAN;
    if (IS("rounds_up")) fesetround(FE_UPWARD);
    m->wants_to_end = IS("terminate");
    m->has_event = IS("events");
    m->returns_early = IS("early_return");
    return OK;
}

static int step(Instance *m, double time, double length) {
    bool resumes = m->returns_early;
    m->returns_early = false;
    if (resumes) return INTEGER(count) += 1000, OK;
    INTEGER(count) = ++m->state.step;
    bool global = IS("global_gain") || IS("bundled") || IS("singleton");
    REAL(y) += length * ((global ? kept_gain : REAL(gain)) * REAL(u) - REAL(y) + sin(time) + extra(m));
    return m->state.step == INTEGER(at_step) || fabs(REAL(u)) > REAL(limit) ? misbehave(m) : OK;
}

static void terminate(Instance *m) {
    if (IS("blocks_in_terminate")) idle(NULL);
}

static int restored(Instance *m) {
    if (IS("crash_in_restore")) abort();
    return IS("restores_late") && m->mode != STEPPING ? ERROR : OK;
}
