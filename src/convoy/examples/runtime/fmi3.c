/* The FMI 3.0 co-simulation calls that the models support. */
#include <stdlib.h>

#include "fmi3Functions.h"
#include "instance.h"

typedef struct {
    State *state;
    fmi3LogMessageCallback logger; /* NULL while logging is off */
    fmi3LogMessageCallback offered_logger;
    fmi3InstanceEnvironment environment;
} Instance;

#define STATE (((Instance *)c)->state)

static fmi3Status report(Instance *instance, const char *problem) {
    if (problem && instance->logger) instance->logger(instance->environment, fmi3Error, "logStatusError", problem);
    return problem ? fmi3Error : fmi3OK;
}

const char *fmi3GetVersion(void) { return fmi3Version; }

fmi3Status fmi3SetDebugLogging(fmi3Instance c, fmi3Boolean on, size_t n, const fmi3String categories[]) {
    Instance *instance = c;
    instance->logger = on ? instance->offered_logger : NULL;
    return fmi3OK;
}

fmi3Instance fmi3InstantiateCoSimulation(fmi3String name, fmi3String token, fmi3String resources, fmi3Boolean visible,
                                         fmi3Boolean logging, fmi3Boolean event_mode, fmi3Boolean early_return,
                                         const fmi3ValueReference intermediates[], size_t n,
                                         fmi3InstanceEnvironment environment, fmi3LogMessageCallback logger,
                                         fmi3IntermediateUpdateCallback update) {
    if (!token || strcmp(token, description.token) || event_mode) return NULL;
    Instance *instance = malloc(sizeof *instance);
    if (!instance) return NULL;
    *instance = (Instance){state_new(), logging ? logger : NULL, logger, environment};
    if (instance->state) return instance;
    free(instance);
    return NULL;
}

void fmi3FreeInstance(fmi3Instance c) {
    if (c) free(STATE);
    free(c);
}

fmi3Status fmi3EnterInitializationMode(fmi3Instance c, fmi3Boolean has_tolerance, fmi3Float64 tolerance,
                                       fmi3Float64 start, fmi3Boolean has_stop, fmi3Float64 stop) {
    STATE->time = start;
    return report(c, state_move(STATE, INSTANTIATED, INITIALISING));
}

fmi3Status fmi3ExitInitializationMode(fmi3Instance c) { return report(c, state_move(STATE, INITIALISING, STEPPING)); }
fmi3Status fmi3Terminate(fmi3Instance c) { return report(c, state_move(STATE, STEPPING, TERMINATED)); }

fmi3Status fmi3Reset(fmi3Instance c) {
    state_reset(STATE);
    return fmi3OK;
}

fmi3Status fmi3DoStep(fmi3Instance c, fmi3Float64 t, fmi3Float64 h, fmi3Boolean no_rewind, fmi3Boolean *event,
                      fmi3Boolean *terminate, fmi3Boolean *early, fmi3Float64 *reached) {
    const char *problem = state_step(STATE, t, h);
    *event = *terminate = *early = false;
    *reached = STATE->time;
    return report(c, problem);
}

#define ACCESSORS(Type, integer)                                                                                          \
    fmi3Status fmi3Get##Type(fmi3Instance c, const fmi3ValueReference r[], size_t n, fmi3##Type v[], size_t count) {       \
        return report(c, n == count ? state_get(STATE, r, n, integer, v) : "every variable is a scalar");                 \
    }                                                                                                                     \
    fmi3Status fmi3Set##Type(fmi3Instance c, const fmi3ValueReference r[], size_t n, const fmi3##Type v[], size_t count) { \
        return report(c, n == count ? state_set(STATE, r, n, integer, v) : "every variable is a scalar");                 \
    }
ACCESSORS(Float64, false)
ACCESSORS(Int32, true)

fmi3Status fmi3GetFMUState(fmi3Instance c, fmi3FMUState *saved) { return report(c, state_copy(saved, STATE, state_bytes())); }
fmi3Status fmi3SetFMUState(fmi3Instance c, fmi3FMUState saved) { return report(c, state_copy(&(void *){STATE}, saved, state_bytes())); }

fmi3Status fmi3FreeFMUState(fmi3Instance c, fmi3FMUState *saved) {
    if (saved) free(*saved), *saved = NULL;
    return fmi3OK;
}

fmi3Status fmi3SerializedFMUStateSize(fmi3Instance c, fmi3FMUState saved, size_t *size) {
    *size = state_bytes();
    return fmi3OK;
}

fmi3Status fmi3SerializeFMUState(fmi3Instance c, fmi3FMUState saved, fmi3Byte bytes[], size_t size) {
    return report(c, state_copy(&(void *){bytes}, saved, size));
}

fmi3Status fmi3DeserializeFMUState(fmi3Instance c, const fmi3Byte bytes[], size_t size, fmi3FMUState *saved) {
    *saved = NULL;
    return report(c, state_copy(saved, bytes, size));
}
