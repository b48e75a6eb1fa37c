// The model behind support/lab.py, which puts a snippet in the place of each name between at signs.
// Reals live in R[valueReference], whole numbers and Booleans in N[valueReference].
#define _GNU_SOURCE
#include <math.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
typedef struct { double r[32]; int n[32]; double t; long k; void *p; } State;
typedef struct { State s; int ready, restored; double hidden; char name[200], resources[2000], text[300]; } Model;
#define R m->s.r
#define N m->s.n
#define EACH for (size_t i = 0; i < n; i++)
@top@
static Model *make(const char *name, const char *resources) {
    Model *m = calloc(1, sizeof *m);
    snprintf(m->name, sizeof m->name, "%s", name);
    snprintf(m->resources, sizeof m->resources, "%s", resources ? resources : "");
    @starts@ @new@ return m;
}
static void outputs(Model *m) { @get@ }
static int status(Model *m) { @status@ return 0; }
static int enter(Model *m) { @enter@ return 0; }
static int leave(Model *m) { m->ready = 1; @leave@ return 0; }
static int step(Model *m, double t, double h, bool *event, bool *ends, bool *early, double *reached) {
    m->s.k++; m->s.t = *reached = t + h; @step@ return 0;
}
static int save(Model *m, void **s) { @save@ *s = memcpy(*s ? *s : malloc(sizeof(State)), &m->s, sizeof(State)); return 0; }
static int load(Model *m, State *s) { m->s = *s; m->restored = 1; @restore@ return 0; }
#define GET(f, T, v) int f(Model *m, unsigned *r, size_t n, T *x) { outputs(m); EACH x[i] = v; return status(m); }
#define SET(f, T, v) int f(Model *m, unsigned *r, size_t n, T *x) { EACH v = x[i]; @set@ return 0; }
#define ACCESS(get, set, T, v) GET(get, T, v[r[i]]) SET(set, T, v[r[i]])
#define STATES(get, set, drop, size, out, in) \
    int get(Model *m, void **s) { return save(m, s); } \
    int set(Model *m, void *s) { return load(m, s); } \
    int drop(Model *m, void **s) { free(*s); *s = 0; return 0; } \
    int size(Model *m, void *s, size_t *n) { *n = sizeof(State); return 0; } \
    int out(Model *m, void *s, char *b, size_t n) { memcpy(b, s, n); return 0; } \
    int in(Model *m, char *b, size_t n, void **s) { *s = memcpy(malloc(n), b, n); return 0; }
#if @fmi@ == 2
void *fmi2Instantiate(char *name, int kind, char *guid, char *resources) { return make(name, resources); }
int fmi2SetupExperiment(Model *m, int has_tol, double tol, double start, int has_stop, double stop) { @setup@ return 0; }
int fmi2EnterInitializationMode(Model *m) { return enter(m); }
int fmi2ExitInitializationMode(Model *m) { return leave(m); }
int fmi2DoStep(Model *m, double t, double h) { bool a, b, c; double d; return step(m, t, h, &a, &b, &c, &d); }
int fmi2GetBooleanStatus(Model *m, int kind, int *x) { *x = N[31]; return 0; }
int fmi2Terminate(Model *m) { @end@ return 0; }
void fmi2FreeInstance(Model *m) { @free@ }
ACCESS(fmi2GetReal, fmi2SetReal, double, R) ACCESS(fmi2GetInteger, fmi2SetInteger, int, N)
ACCESS(fmi2GetBoolean, fmi2SetBoolean, int, N) GET(fmi2GetString, char *, m->text)
STATES(fmi2GetFMUstate, fmi2SetFMUstate, fmi2FreeFMUstate, fmi2SerializedFMUstateSize, fmi2SerializeFMUstate,
       fmi2DeSerializeFMUstate)
#else
void *fmi3InstantiateCoSimulation(char *name, char *token, char *resources, bool visible, bool logs, bool events) {
    Model *m = make(name, resources);
    if (m) N[30] = events;
    return m;
}
int fmi3EnterConfigurationMode(Model *m) { return 0; }
int fmi3ExitConfigurationMode(Model *m) { return 0; }
int fmi3EnterInitializationMode(Model *m, bool has_tol, double tol, double start, bool has_stop, double stop) {
    @setup@ return enter(m);
}
int fmi3ExitInitializationMode(Model *m) { return leave(m); }
int fmi3EnterEventMode(Model *m) { return 0; }
int fmi3EnterStepMode(Model *m) { return 0; }
int fmi3UpdateDiscreteStates(Model *m, bool *again, bool *ends, bool *a, bool *b, bool *has_next, double *next) {
    *again = *ends = *a = *b = *has_next = false; @event@ return 0;
}
int fmi3DoStep(Model *m, double t, double h, bool final, bool *event, bool *ends, bool *early, double *reached) {
    *event = *ends = *early = false; return step(m, t, h, event, ends, early, reached);
}
int fmi3Terminate(Model *m) { @end@ return 0; }
void fmi3FreeInstance(Model *m) { @free@ }
ACCESS(fmi3GetFloat64, fmi3SetFloat64, double, R) ACCESS(fmi3GetInt32, fmi3SetInt32, int, N)
ACCESS(fmi3GetInt64, fmi3SetInt64, int64_t, N) ACCESS(fmi3GetUInt64, fmi3SetUInt64, uint64_t, N)
ACCESS(fmi3GetBoolean, fmi3SetBoolean, bool, N) GET(fmi3GetString, char *, m->text) GET(fmi3GetClock, bool, false)
STATES(fmi3GetFMUState, fmi3SetFMUState, fmi3FreeFMUState, fmi3SerializedFMUStateSize, fmi3SerializeFMUState,
       fmi3DeserializeFMUState)
#endif
