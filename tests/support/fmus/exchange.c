/* A model-exchange FMU, of FMI 2.0 or 3.0, that refuses calls in the wrong mode. See support/exchange.py. */
#include <math.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>

enum { N = @states@, Z = @indicators@, INSTANTIATED = 1, INITIALISING = 2, EVENT = 4, CONTINUOUS = 8, ERROR = 3 };
static struct { double t, floor_t, u, p, mode, next, calls, directions, held[8], x[N + 1]; int gear, phase; } m = {.p = 1};
#define IN(phases) if (!(m.phase & (phases))) return ERROR
#define EACH for (int i = 0; i < N; i++)
#define LOCALS double t = m.t, u = m.u, p = m.p, *x = m.x
@top@

static int slopes(double *dx) { LOCALS; m.calls++; @slopes@ return 0; }
static int indicators(double *z) { LOCALS; @crossings@ return 0; }
static double output(void) { LOCALS; return @y@; }
static double other(void) { LOCALS; return @y2@; }
static int update(bool *ends) { LOCALS; IN(EVENT); @event@ return 0; }
static int complete(bool *wants) { LOCALS; IN(CONTINUOUS); @completed@ return 0; }
static int direction(const double *v, double *dx) { LOCALS; m.directions++; @direction@ return 0; }
static int get(const unsigned *at, size_t n, double *to) { LOCALS; @asked@ while (n--) to[n] = at[n] == 2 ? output() : other(); return 0; }
static int set(const unsigned *at, size_t n, const double *from) { while (n--) *(at[n] == 1 ? &m.u : &m.p) = from[n]; return 0; }

#if @fmi@ == 2
#define F(name) int fmi2##name
#define EITHER(two, three) int fmi2##two
typedef int Flag;
void *fmi2Instantiate(char *name, int kind) { m.phase = INSTANTIATED; return kind == 0 ? &m : NULL; }
F(SetupExperiment)(void *c, int has, double tolerance, double start) { m.t = m.floor_t = start; return has ? ERROR : 0; }
F(EnterInitializationMode)(void) { m.phase = INITIALISING; return 0; }
F(NewDiscreteStates)(void *c, struct { int flags[5]; double next; } *e) {
    bool ends = false;
    int status = update(&ends);
    e->flags[1] = ends, e->flags[2] = @rescales@, e->flags[4] = m.next > 0, e->next = m.next;
    return status;
}
F(GetDirectionalDerivative)(void *c, unsigned *of, size_t n, unsigned *by, size_t k, double *v, double *dx) {
    return n == N && k == N && of[N - 1] == 9 + 2 * N && by[0] == 10 ? direction(v, dx) : ERROR;
}
#else
#define F(name) int fmi3##name
#define EITHER(two, three) int fmi3##three
typedef bool Flag;
void *fmi3InstantiateModelExchange(void) { m.phase = INSTANTIATED; return &m; }
F(EnterInitializationMode)(void *c, bool has, double tolerance, double start) {
    m.t = m.floor_t = start, m.phase = INITIALISING;
    return 0;
}
F(GetNumberOfContinuousStates)(void *c, size_t *n) { IN(INSTANTIATED); *n = N; return 0; }
F(GetNumberOfEventIndicators)(void *c, size_t *n) { IN(INSTANTIATED); *n = Z; return 0; }
F(UpdateDiscreteStates)(void *c, bool *again, bool *ends, bool *nominals, bool *states, bool *has_next, double *next) {
    int status = update(ends);
    *nominals = @rescales@, *has_next = m.next > 0, *next = m.next;
    return status;
}
F(GetDirectionalDerivative)(void *c, unsigned *of, size_t n, unsigned *by, size_t k, double *v, size_t nv, double *dx, size_t nd) {
    return n == 1 && k == 1 && *of == 11 && *by == 10 && nv == N && nd == N ? direction(v, dx) : ERROR;
}
#endif

F(ExitInitializationMode)(void) { LOCALS; IN(INITIALISING); m.phase = EVENT; @start@ return 0; }
F(EnterEventMode)(void) { IN(CONTINUOUS); m.phase = EVENT, m.floor_t = m.t; return 0; }
F(EnterContinuousTimeMode)(void) { IN(EVENT); m.phase = CONTINUOUS; return 0; }
F(SetTime)(void *c, double t) { IN(CONTINUOUS); m.t = t; return t < m.floor_t ? ERROR : 0; }
F(SetContinuousStates)(void *c, double *x, size_t n) { IN(CONTINUOUS); memcpy(m.x, x, n * 8); return n == N ? 0 : ERROR; }
F(GetContinuousStates)(void *c, double *x, size_t n) { memcpy(x, m.x, n * 8); return 0; }
F(GetNominalsOfContinuousStates)(void *c, double *x) { EACH x[i] = @nominal@; return 0; }
EITHER(GetDerivatives, GetContinuousStateDerivatives)(void *c, double *dx) { return slopes(dx); }
F(GetEventIndicators)(void *c, double *z) { return indicators(z); }
F(CompletedIntegratorStep)(void *c, Flag unused, Flag *event, Flag *ends) {
    bool wants = false;
    int status = complete(&wants);
    *event = wants, *ends = false, m.floor_t = m.t;
    return status;
}
EITHER(GetReal, GetFloat64)(void *c, unsigned *at, size_t n, double *to) { return get(at, n, to); }
EITHER(SetReal, SetFloat64)(void *c, unsigned *at, size_t n, double *from) { return set(at, n, from); }
EITHER(SetInteger, SetInt32)(void *c, unsigned *at, size_t n, int *from) { IN(INITIALISING | EVENT); m.gear = *from; return 0; }
F(Terminate)(void) { return 0; }
F(FreeInstance)(void) { return 0; }
EITHER(GetFMUstate, GetFMUState)(void *c, void **state) { *state = &m; return 0; }
EITHER(SetFMUstate, SetFMUState)(void *c, void *state) { memcpy(&m, state, sizeof m); return 0; }
EITHER(FreeFMUstate, FreeFMUState)(void) { return 0; }
EITHER(SerializedFMUstateSize, SerializedFMUStateSize)(void *c, void *state, size_t *size) { *size = sizeof m; return 0; }
EITHER(SerializeFMUstate, SerializeFMUState)(void *c, void *state, char *to) { memcpy(to, state, sizeof m); return 0; }
EITHER(DeSerializeFMUstate, DeserializeFMUState)(void *c, char *from, size_t size, void **state) {
    *state = from;
    return size == sizeof m ? 0 : ERROR;
}
