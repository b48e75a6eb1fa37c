/* The FMI 2.0 co-simulation calls that the models support. */
#include <stdlib.h>

#include "fmi2Functions.h"
#include "instance.h"

typedef struct {
    State *state;
    fmi2CallbackLogger logger;
    fmi2ComponentEnvironment environment;
    char name[];
} Instance;

#define STATE (((Instance *)c)->state)

static fmi2Status report(Instance *instance, const char *problem) {
    if (problem && instance->logger)
        instance->logger(instance->environment, instance->name, fmi2Error, "logStatusError", problem);
    return problem ? fmi2Error : fmi2OK;
}

const char *fmi2GetTypesPlatform(void) { return fmi2TypesPlatform; }
const char *fmi2GetVersion(void) { return fmi2Version; }
fmi2Status fmi2SetDebugLogging(fmi2Component c, fmi2Boolean on, size_t n, const fmi2String categories[]) { return fmi2OK; }

fmi2Component fmi2Instantiate(fmi2String name, fmi2Type type, fmi2String guid, fmi2String resources,
                              const fmi2CallbackFunctions *callbacks, fmi2Boolean visible, fmi2Boolean logging) {
    if (!name || !guid || !callbacks || type != fmi2CoSimulation || strcmp(guid, description.token)) return NULL;
    Instance *instance = malloc(sizeof *instance + strlen(name) + 1);
    if (!instance) return NULL;
    *instance = (Instance){state_new(), callbacks->logger, callbacks->componentEnvironment};
    strcpy(instance->name, name);
    if (instance->state) return instance;
    free(instance);
    return NULL;
}

void fmi2FreeInstance(fmi2Component c) {
    if (c) free(STATE);
    free(c);
}

fmi2Status fmi2SetupExperiment(fmi2Component c, fmi2Boolean has_tolerance, fmi2Real tolerance, fmi2Real start,
                               fmi2Boolean has_stop, fmi2Real stop) {
    STATE->time = start;
    return fmi2OK;
}

fmi2Status fmi2EnterInitializationMode(fmi2Component c) { return report(c, state_move(STATE, INSTANTIATED, INITIALISING)); }
fmi2Status fmi2ExitInitializationMode(fmi2Component c) { return report(c, state_move(STATE, INITIALISING, STEPPING)); }
fmi2Status fmi2Terminate(fmi2Component c) { return report(c, state_move(STATE, STEPPING, TERMINATED)); }

fmi2Status fmi2Reset(fmi2Component c) {
    state_reset(STATE);
    return fmi2OK;
}

fmi2Status fmi2DoStep(fmi2Component c, fmi2Real t, fmi2Real h, fmi2Boolean no_rewind) { return report(c, state_step(STATE, t, h)); }

#define ACCESSORS(Type, integer)                                                                             \
    fmi2Status fmi2Get##Type(fmi2Component c, const fmi2ValueReference r[], size_t n, fmi2##Type v[]) {       \
        return report(c, state_get(STATE, r, n, integer, v));                                                \
    }                                                                                                        \
    fmi2Status fmi2Set##Type(fmi2Component c, const fmi2ValueReference r[], size_t n, const fmi2##Type v[]) { \
        return report(c, state_set(STATE, r, n, integer, v));                                                \
    }
ACCESSORS(Real, false)
ACCESSORS(Integer, true)

fmi2Status fmi2GetFMUstate(fmi2Component c, fmi2FMUstate *saved) { return report(c, state_copy(saved, STATE, state_bytes())); }
fmi2Status fmi2SetFMUstate(fmi2Component c, fmi2FMUstate saved) { return report(c, state_copy(&(void *){STATE}, saved, state_bytes())); }

fmi2Status fmi2FreeFMUstate(fmi2Component c, fmi2FMUstate *saved) {
    if (saved) free(*saved), *saved = NULL;
    return fmi2OK;
}

fmi2Status fmi2SerializedFMUstateSize(fmi2Component c, fmi2FMUstate saved, size_t *size) {
    *size = state_bytes();
    return fmi2OK;
}

fmi2Status fmi2SerializeFMUstate(fmi2Component c, fmi2FMUstate saved, fmi2Byte bytes[], size_t size) {
    return report(c, state_copy(&(void *){bytes}, saved, size));
}

fmi2Status fmi2DeSerializeFMUstate(fmi2Component c, const fmi2Byte bytes[], size_t size, fmi2FMUstate *saved) {
    *saved = NULL;
    return report(c, state_copy(saved, bytes, size));
}
