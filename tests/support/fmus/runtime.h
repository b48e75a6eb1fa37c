/* The FMI 2.0 and 3.0 calls of the test models. A model includes this and defines the hooks below.
 *
 * It holds the importer to the standard's call order: a call that is illegal at that point is an error.
 */
#define _GNU_SOURCE
#include <math.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "variables.h" /* generated: the value references, COUNTS and set_starts */

#if FMI == 2
#include "fmi2Functions.h"
#else
#include "fmi3Functions.h"
#endif

enum { OK, WARNING, DISCARD, ERROR, FATAL };
enum { INSTANTIATED = 1, CONFIGURING = 2, INITIALISING = 4, EVENTS = 8, STEPPING = 16, ENDED = 32 };
enum { TEXT_BYTES = 400 };

typedef union {
    double f64;
    float f32;
    int64_t i64;
    struct {
        size_t size;
        char bytes[TEXT_BYTES];
    } text;
} Value;

typedef struct {
    Value values[VARIABLE_COUNT][MOST_ELEMENTS];
    int64_t step;
} State;

typedef struct {
    State state;
    int mode;
    bool set_since_step, uses_events, wants_to_end, has_event, returns_early;
    char quirk[64];
    void *environment, *logger;
    double hidden; /* not in the state */
} Instance;

#define REAL(variable) m->state.values[variable][0].f64
#define INTEGER(variable) m->state.values[variable][0].i64
#define TEXT(variable) m->state.values[variable][0].text
#define IS(name) (!strcmp(m->quirk, name))

static void set_starts(Instance *m) { SET_STARTS }
static void initialise(Instance *m); /* before each reading in initialisation mode, and at its end */
static int step(Instance *m, double time, double length);
static void terminate(Instance *m);
static int restored(Instance *m);

static int complain(Instance *m, int status, const char *text, int number) {
#if FMI == 2
    ((fmi2CallbackLogger)m->logger)(m->environment, "test", status, "error", "%s (%d)", text, number);
#else
    char message[200];
    snprintf(message, sizeof message, "%s (%d)", text, number);
    ((fmi3LogMessageCallback)m->logger)(m->environment, status, "error", message);
#endif
    return status;
}

static int move(Instance *m, int from, int to) {
    if (!(m->mode & from)) return complain(m, ERROR, "illegal call in this mode", m->mode);
    m->mode = to;
    return OK;
}

static Instance *instantiate(const char *token, const char *folder, void *environment, void *logger) {
    char path[4096];
    snprintf(path, sizeof path, "%squirk", folder);
    FILE *file = fopen(path, "r");
    if (!file || strcmp(token, "{test}")) return NULL;
    Instance *m = calloc(1, sizeof *m);
    *m = (Instance){.mode = INSTANTIATED, .environment = environment, .logger = logger};
    if (!fgets(m->quirk, sizeof m->quirk, file)) abort();
    fclose(file);
    set_starts(m);
    return m;
}

static int may_get(Instance *m) {
    if (m->mode == INITIALISING) initialise(m);
    else if (m->mode != STEPPING || m->set_since_step) return complain(m, ERROR, "illegal get", m->mode);
    return OK;
}

static int may_set(Instance *m, const unsigned *references, size_t count) {
    int mode = FMI == 2 && m->mode == CONFIGURING && !IS("fixed_at_setup") ? INSTANTIATED : m->mode;
    for (size_t i = 0; i < count; i++)
        if (!(mode & SETTABLE[references[i]])) return complain(m, ERROR, "illegal set", (int)references[i]);
    m->set_since_step = m->mode == STEPPING;
    return OK;
}

static int exit_initialisation(Instance *m) {
    initialise(m);
    return move(m, INITIALISING, m->uses_events ? EVENTS : STEPPING);
}

static int do_step(Instance *m, double time, double length) {
    m->set_since_step = false;
    return move(m, STEPPING, STEPPING) ?: step(m, time, length);
}

static int end(Instance *m) {
    terminate(m);
    return move(m, STEPPING, ENDED);
}

static int get_state(Instance *m, void **state) {
    *state = memcpy(*state ?: malloc(sizeof(State)), &m->state, sizeof(State));
    return OK;
}

static int set_state(Instance *m, void *state) {
    m->state = *(State *)state;
    return restored(m);
}

static void put_text(Value *value, const void *bytes, size_t size) {
    memset(value, 0, sizeof *value);
    memcpy(value->text.bytes, bytes, value->text.size = size < TEXT_BYTES ? size : TEXT_BYTES - 1);
}

#define EACH_VALUE(statement)                                      \
    size_t i = 0;                                                  \
    for (size_t r = 0; r < count; r++)                             \
        for (int e = 0; e < COUNTS[references[r]]; e++, i++) {     \
            Value *value = &((Instance *)m)->state.values[references[r]][e]; \
            statement;                                             \
        }                                                          \
    return i == total ? OK : complain(m, ERROR, "wrong number of values", (int)total);

#if FMI == 2
#define NAME(name) fmi2##name
#define TOTAL
#define WITH_TOTAL size_t total = count;
#define STATUS fmi2Status
#define BYTE char
#else
#define NAME(name) fmi3##name
#define TOTAL , size_t total
#define WITH_TOTAL
#define STATUS fmi3Status
#define BYTE fmi3Byte
#endif

#define ACCESS(Type, get, set)                                                                              \
    STATUS NAME(Get##Type)(void *m, const unsigned references[], size_t count, NAME(Type) values[] TOTAL) { \
        WITH_TOTAL if (may_get(m)) return ERROR;                                                            \
        EACH_VALUE(values[i] = get)                                                                         \
    }                                                                                                       \
    STATUS NAME(Set##Type)(void *m, const unsigned references[], size_t count, const NAME(Type) values[] TOTAL) { \
        WITH_TOTAL if (may_set(m, references, count)) return ERROR;                                         \
        EACH_VALUE(set)                                                                                     \
    }
#define NUMBER(Type, field) ACCESS(Type, value->field, value->field = values[i])

NUMBER(Boolean, i64)
ACCESS(String, value->text.bytes, put_text(value, values[i], strlen(values[i])))

STATUS NAME(ExitInitializationMode)(void *m) { return exit_initialisation(m); }
STATUS NAME(Terminate)(void *m) { return end(m); }
void NAME(FreeInstance)(void *m) { free(m); }

#define STATE_CALLS(Get, Set, Free, Size, Serialize, Deserialize)                                   \
    STATUS NAME(Get)(void *m, void **state) { return get_state(m, state); }                         \
    STATUS NAME(Set)(void *m, void *state) { return set_state(m, state); }                          \
    STATUS NAME(Free)(void *m, void **state) { return free(*state), *state = NULL, OK; }            \
    STATUS NAME(Size)(void *m, void *state, size_t *size) { return *size = sizeof(State), OK; }     \
    STATUS NAME(Serialize)(void *m, void *state, BYTE *bytes, size_t size) { return memcpy(bytes, state, size), OK; } \
    STATUS NAME(Deserialize)(void *m, const BYTE *bytes, size_t size, void **state) {               \
        return size == sizeof(State) ? *state = memcpy(malloc(size), bytes, size), OK : ERROR;      \
    }

#if FMI == 2

NUMBER(Real, f64)
NUMBER(Integer, i64)
STATE_CALLS(GetFMUstate, SetFMUstate, FreeFMUstate, SerializedFMUstateSize, SerializeFMUstate, DeSerializeFMUstate)

void *fmi2Instantiate(const char *name, fmi2Type type, const char *guid, const char *uri,
                      const fmi2CallbackFunctions *callbacks, int visible, int logging) {
    char folder[4000];
    snprintf(folder, sizeof folder, "%s/", uri + strlen("file://"));
    return instantiate(guid, folder, callbacks->componentEnvironment, callbacks->logger);
}
STATUS fmi2SetupExperiment(void *m, int has_tolerance, double tolerance, double start, int has_stop, double stop) {
    if (!strcmp(((Instance *)m)->quirk, "resets_at_setup")) set_starts(m);
    return has_tolerance || has_stop || start ? ERROR : move(m, INSTANTIATED, CONFIGURING);
}
STATUS fmi2EnterInitializationMode(void *m) { return move(m, CONFIGURING, INITIALISING); }
STATUS fmi2DoStep(void *m, double time, double length, int no_restore) {
    return (!no_restore ? ERROR : do_step(m, time, length)) ?: ((Instance *)m)->wants_to_end ? DISCARD : OK;
}
STATUS fmi2GetBooleanStatus(void *m, const fmi2StatusKind kind, int *value) {
    *value = ((Instance *)m)->wants_to_end;
    return kind == fmi2Terminated ? OK : DISCARD;
}

#else

NUMBER(Float64, f64)
NUMBER(Float32, f32)
NUMBER(Int8, i64)
NUMBER(Int16, i64)
NUMBER(Int32, i64)
NUMBER(Int64, i64)
NUMBER(UInt8, i64)
NUMBER(UInt16, i64)
NUMBER(UInt32, i64)
NUMBER(UInt64, i64)
STATE_CALLS(GetFMUState, SetFMUState, FreeFMUState, SerializedFMUStateSize, SerializeFMUState, DeserializeFMUState)

STATUS fmi3GetBinary(void *m, const unsigned references[], size_t count, size_t sizes[], fmi3Binary values[],
                     size_t total) {
    if (may_get(m)) return ERROR;
    EACH_VALUE((values[i] = (fmi3Binary)value->text.bytes, sizes[i] = value->text.size))
}
STATUS fmi3SetBinary(void *m, const unsigned references[], size_t count, const size_t sizes[],
                     const fmi3Binary values[], size_t total) {
    if (may_set(m, references, count)) return ERROR;
    EACH_VALUE(put_text(value, values[i], sizes[i]))
}
void *fmi3InstantiateCoSimulation(const char *name, const char *token, const char *folder, bool visible, bool logging,
                                  bool uses_events, bool early_return, const unsigned required[], size_t count,
                                  void *environment, fmi3LogMessageCallback log,
                                  fmi3IntermediateUpdateCallback update) {
    Instance *m = instantiate(token, folder, environment, log);
    if (m) m->uses_events = uses_events;
    return m;
}
STATUS fmi3EnterConfigurationMode(void *m) { return move(m, INSTANTIATED, CONFIGURING); }
STATUS fmi3ExitConfigurationMode(void *m) { return move(m, CONFIGURING, INSTANTIATED); }
STATUS fmi3EnterInitializationMode(void *m, bool has_tolerance, double tolerance, double start, bool has_stop,
                                   double stop) {
    return has_tolerance || has_stop || start ? ERROR : move(m, INSTANTIATED, INITIALISING);
}
STATUS fmi3EnterEventMode(void *m) { return move(m, STEPPING, EVENTS); }
STATUS fmi3EnterStepMode(void *m) { return ((Instance *)m)->has_event ? ERROR : move(m, EVENTS, STEPPING); }
STATUS fmi3UpdateDiscreteStates(void *instance, bool *again, bool *ends, bool *a, bool *b, bool *c, double *next) {
    Instance *m = instance;
    if ((*again = m->has_event)) m->hidden++;
    m->has_event = *ends = *a = *b = *c = false;
    return move(m, EVENTS, EVENTS);
}
STATUS fmi3DoStep(void *instance, double time, double length, bool no_restore, bool *event, bool *ends, bool *early,
                  double *reached) {
    Instance *m = instance;
    int status = !no_restore ? ERROR : do_step(m, time, length);
    *event = m->has_event;
    *ends = m->wants_to_end;
    *early = m->returns_early;
    *reached = time + (*early ? length / 2 : length);
    return status;
}

#endif

/* Exported because the standard demands it, and never called. */
#define UNUSED(name) int unused_##name(void) __asm__(#name); int unused_##name(void) { abort(); }
UNUSED_FUNCTIONS
