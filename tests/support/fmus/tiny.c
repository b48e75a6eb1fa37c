/* A model whose behaviour is given as macros; see tiny.py. It refuses calls that its mode forbids. */
#include <math.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { OK, DISCARD = 2, ERROR };
enum { INSTANTIATED, CONFIGURING, INITIALISING, EVENTS, STEPPING };
typedef struct {
    double v[32], time, next, stop; /* v is by value reference, whatever the type */
    int mode;
    bool events, ends, has_stop;
    char name[80];
} Model;
#define V m->v
#define MOVE(from, to) return m->mode == (from) ? m->mode = (to), OK : ERROR
/* An array is the values from its reference on. A call has one array, or scalars only. */
#define EACH_VALUE for (unsigned i = 0, ref; i < (FMI == 2 ? count : total) && (ref = i < count ? refs[i] : ref + 1, 1); i++)
#define ACCESS(kind, T)                                                                       \
    int NAME(Get##kind)(Model *m, unsigned *refs, size_t count, T *values, size_t total) { \
        EACH_VALUE { ON_GET; values[i] = V[ref]; }                                            \
        return OK;                                                                            \
    }                                                                                         \
    int NAME(Set##kind)(Model *m, unsigned *refs, size_t count, T *values, size_t total) { \
        EACH_VALUE { ON_SET; V[ref] = values[i]; }                                            \
        return OK;                                                                            \
    }

static Model *make(const char *name, bool events) {
    Model *m = calloc(1, sizeof *m);
    snprintf(m->name, sizeof m->name, "%s", name);
    m->events = events, m->next = INFINITY;
    ON_NEW;
    return m;
}
static int set_up(Model *m, double tolerance, double start, bool has_stop, double stop) {
    m->time = start, m->has_stop = has_stop, m->stop = stop;
    ON_SETUP;
    return OK;
}
static int step(Model *m, double t, double h, bool *event, double *reached) {
    if (m->mode != STEPPING || h <= 0 || (m->has_stop && t + h > m->stop)) return ERROR;
    *reached = m->time = t + h;
    ON_STEP;
    return OK;
}
int NAME(ExitInitializationMode)(Model *m) { ON_START; MOVE(INITIALISING, m->events ? EVENTS : STEPPING); }
int NAME(Terminate)(Model *m) { return OK; }
void NAME(FreeInstance)(Model *m) { free(m); }

#if FMI == 2
ACCESS(Real, double) ACCESS(Integer, int) ACCESS(Boolean, int)
void *fmi2Instantiate(const char *name) { return make(name, false); }
int fmi2SetupExperiment(Model *m, int has_tolerance, double tolerance, double start, int has_stop, double stop) {
    return set_up(m, has_tolerance ? tolerance : 0, start, has_stop, stop);
}
int fmi2EnterInitializationMode(Model *m) { MOVE(INSTANTIATED, INITIALISING); }
int fmi2DoStep(Model *m, double t, double h) {
    return step(m, t, h, &(bool){0}, &(double){0}) ?: m->ends ? DISCARD : OK;
}
int fmi2GetBooleanStatus(Model *m, int kind, int *value) { return *value = m->ends, OK; }
int fmi2GetRealStatus(Model *m, int kind, double *value) { return *value = m->time, OK; }
#else
ACCESS(Float64, double) ACCESS(Int32, int) ACCESS(UInt64, uint64_t) ACCESS(Boolean, bool)
ACCESS(Float32, float) ACCESS(Int16, int16_t)
int fmi3SetClock(Model *m, unsigned *refs, size_t count, bool *values) { /* it counts the ticks */
    for (size_t i = 0; i < count; i++) V[refs[i]] += values[i];
    MOVE(EVENTS, EVENTS);
}
void *fmi3InstantiateCoSimulation(const char *name, void *token, void *folder, bool visible, bool logs, bool events) {
    return make(name, events);
}
int fmi3EnterConfigurationMode(Model *m) { MOVE(INSTANTIATED, CONFIGURING); }
int fmi3ExitConfigurationMode(Model *m) { MOVE(CONFIGURING, INSTANTIATED); }
int fmi3EnterInitializationMode(Model *m, bool has_tolerance, double tolerance, double start, bool has_stop,
                                double stop) {
    if (set_up(m, has_tolerance ? tolerance : 0, start, has_stop, stop)) return ERROR;
    MOVE(INSTANTIATED, INITIALISING);
}
int fmi3EnterEventMode(Model *m) { MOVE(STEPPING, EVENTS); }
int fmi3EnterStepMode(Model *m) { MOVE(EVENTS, STEPPING); }
int fmi3UpdateDiscreteStates(Model *m, bool *again, bool *ends, bool *a, bool *b, bool *has_next, double *next) {
    ON_EVENT;
    *again = *a = *b = false, *ends = m->ends, *has_next = isfinite(*next = m->next);
    MOVE(EVENTS, EVENTS);
}
int fmi3DoStep(Model *m, double t, double h, bool last, bool *event, bool *ends, bool *early, double *reached) {
    *event = *early = false;
    int status = step(m, t, h, event, reached);
    *ends = m->ends;
    return status;
}
int fmi3GetFMUState(Model *m, void **state) { return *state = memcpy(malloc(sizeof *m), m, sizeof *m), OK; }
int fmi3SetFMUState(Model *m, Model *state) { return *m = *state, OK; }
int fmi3FreeFMUState(Model *m, void **state) { return free(*state), OK; }
int fmi3SerializedFMUStateSize(Model *m, void *state, size_t *size) { return *size = sizeof *m, OK; }
int fmi3SerializeFMUState(Model *m, void *state, char *bytes, size_t size) { return memcpy(bytes, state, size), OK; }
int fmi3DeserializeFMUState(Model *m, Model *bytes, size_t size, void **state) { return fmi3GetFMUState(bytes, state); }
#endif
