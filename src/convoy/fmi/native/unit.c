/* One FMU instance: its library, its surroundings, and the FMI 2.0 and 3.0 calls on it. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <float.h>
#include <math.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "abi.h"
#include "brought.h"
#include "loader.h"
#include "own_names.h"
#include "loop.h"
#include "modes.h"
#include "unit_timing.h"

enum { FMI2_PENDING = 5, FMI2_DO_STEP_STATUS = 0, LONGEST_POLL_NS = 1000000 };
enum { FMI2_MODEL_EXCHANGE = 0, FMI2_CO_SIMULATION = 1, FMI2_LAST_SUCCESSFUL_TIME = 2, FMI2_TERMINATED = 3, MOST_ROUNDS = 100000 };

/* Exports disagree on what to pass as the logger's environment, so the thread keeps the message. */
static __thread struct {
    Status status;
    char text[DETAIL_BYTES];
} gravest;
static bool any_has_logged; /* until then, no step need look that up */

static FMI void log3(void *environment, Status status, const char *category, const char *message) {
    if (!message) return;
    fprintf(stderr, "[%s] %s\n", category ? category : "", message);
    if (status < gravest.status) return;
    any_has_logged = true;
    gravest.status = status;
    snprintf(gravest.text, sizeof gravest.text, "%.*s", DETAIL_BYTES - 1, message);
}

static FMI void log2_(void *environment, const char *name, Status status, const char *category,
                      const char *format, ...) {
    if (!format) return;
    char message[4 * DETAIL_BYTES];
    MODELS_VA(list) arguments;
    MODELS_VA(start)(arguments, format);
    MODELS(vsnprintf)(message, sizeof message, format, arguments);
    MODELS_VA(end)(arguments);
    log3(environment, status, category, message);
}

__thread Running running;

void unit_enter(Loop *loop, Unit *unit) {
    running = (Running){loop, unit};
    loop->progress->calls++;
    loop->progress->unit_index = loop->first_index + unit->index;
    if (any_has_logged) gravest.status = OK, gravest.text[0] = 0;
    if (!unit->ignores_place) {
        place_enter(unit->place, loop->phase == STEPPING);
        unit->outer_random_state = setstate(unit->random_state);
    }
    uint64_t outer = float_modes();
    if (unit->own.float_modes != outer) set_float_modes(unit->own.float_modes);
    unit->outer_float_modes = outer & ~FLOAT_FLAGS;
    timing_begin(loop, unit);
    errno = unit->error_number;
}

void unit_leave(Loop *loop, Unit *unit) {
    unit->error_number = errno;
    timing_end(loop, unit);
    unit->own.float_modes = float_modes();
    /* Its flags may stay: nothing else reads them, and changing one stalls the CPU for longer than a small model's step. */
    if ((unit->own.float_modes & ~FLOAT_FLAGS) != unit->outer_float_modes) set_float_modes(unit->outer_float_modes);
    if (!unit->ignores_place) unit->random_state = setstate(unit->outer_random_state);
    running.unit = NULL;
    own_names_follow_up();
    loop->progress->unit_index = -1;
}

typedef struct {
    Loop *loop;
    Unit *unit;
    UnitAction *action;
    const void *argument;
} Act;

static bool carry_out(void *given) {
    const Act *act = given;
    return act->action(act->loop, act->unit, act->argument);
}

bool unit_act(Loop *loop, Unit *unit, UnitAction *action, const void *argument) {
    Act act = {loop, unit, action, argument};
    unit_enter(loop, unit);
    bool ok = unit->memory.stack_top ? call_on_stack(&act, carry_out, unit->memory.stack_top) : carry_out(&act);
    unit_leave(loop, unit);
    return ok;
}

bool unit_fail(Loop *loop, Unit *unit, const char *kind, const char *format, ...) {
    Failure *failure = &loop->failure;
    if (failure->kind) return false;
    failure->kind = kind;
    failure->unit_index = unit->index;
    failure->step = loop->progress->step;
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(failure->detail, DETAIL_BYTES - 2, format, arguments);
    va_end(arguments);
    if (gravest.text[0]) strcat(strcat(failure->detail, ": "), gravest.text);
    return false;
}

bool unit_check(Loop *loop, Unit *unit, Status status, const char *call) {
    if (status == WARNING) warnings_note(loop, unit, call, gravest.text);
    if (status == OK || status == WARNING) return true;
    if (status == DISCARD) return unit_fail(loop, unit, "discard", "%s returned Discard", call);
    loop->failure.fatal |= status != ERROR;
    return unit_fail(loop, unit, "error", "%s returned %s", call, status == ERROR ? "Error" : "Fatal");
}

/* Finds a function by its FMI 3.0 name, without "fmi3". */
void *unit_function(Loop *loop, Unit *unit, const char *name) {
    char symbol[64], prefixed[1024];
    snprintf(symbol, sizeof symbol, "fmi%d%s", unit->version, name);
    if (unit->version == 2) {
        char *part = strstr(symbol, "FMUState");
        if (part) part[3] = 's';
        if ((part = strstr(symbol, "Deserialize"))) part[2] = 'S';
    }
    snprintf(prefixed, sizeof prefixed, "%s%s", unit->prefix, symbol);
    void *function = MODELS(dlsym)(unit->library, prefixed);
    if (!function) unit_fail(loop, unit, "load", "its library does not export %s", symbol);
    return function;
}

/* Calls a function that is off the hot path. The first argument is always the instance. */
#define CALL(name, types, ...)                                                                            \
    ({                                                                                                    \
        void *function = unit_function(loop, unit, name);                                                 \
        function && unit_check(loop, unit, ((Status(FMI *) types)function)(unit->instance, ##__VA_ARGS__), name); \
    })

bool unit_call(Loop *loop, Unit *unit, const char *name) { return CALL(name, (void *)); }

static void fill_heaps_gaps(void) {
    if (!running.unit->memory.heap) fill_libcs_gaps();
}

static bool load(Loop *loop, Unit *unit, const void *path) {
    brought_check(path);
    fill_heaps_gaps();
    if (unit->memory.stack_top) plot_admit_library(unit->memory.plot);
    unit->library = loader_load(path);
    if (unit->memory.stack_top) plots_close();
    if (!unit->library) return unit_fail(loop, unit, "load", "%s", MODELS(dlerror)());
    return unit->solver || (unit->do_step = unit_function(loop, unit, "DoStep"));
}

static bool instantiate(Loop *loop, Unit *unit, const void *unused) {
    const char *name3 = unit->solver ? "InstantiateModelExchange" : "InstantiateCoSimulation";
    void *function = unit_function(loop, unit, unit->version == 2 ? "Instantiate" : name3);
    if (!function) return false;
    bool logs = getenv("CONVOY_MODEL_LOGGING"); /* `convoy host replay` sets it */
    fill_heaps_gaps();
    if (unit->version == 2) {
        typedef FMI void *Instantiate(const char *, int, const char *, const char *, void *, int visible, int logging);
        void *callbacks[] = {log2_, MODELS(calloc), MODELS(free), NULL, unit};
        if (unit->memory.heap) callbacks[1] = own_calloc, callbacks[2] = own_free;
        memcpy(unit->callbacks, callbacks, sizeof callbacks);
        int kind = unit->solver ? FMI2_MODEL_EXCHANGE : FMI2_CO_SIMULATION;
        unit->instance = ((Instantiate *)function)(unit->name, kind, unit->token, unit->resources, unit->callbacks, 0, logs);
    } else if (unit->solver) {
        typedef FMI void *Instantiate(const char *, const char *, const char *, bool visible, bool logging, void *, void *log);
        unit->instance = ((Instantiate *)function)(unit->name, unit->token, unit->resources, false, logs, unit, log3);
    } else {
        typedef FMI void *Instantiate(const char *, const char *, const char *, bool visible, bool logging, bool events,
                                      bool early_return, const uint32_t *, size_t, void *, void *log, void *update);
        unit->instance = ((Instantiate *)function)(unit->name, unit->token, unit->resources, false, logs,
                                                   unit->uses_events, false, NULL, 0, unit, log3, NULL);
    }
    return unit->instance || unit_fail(loop, unit, "load", "Instantiate returned no instance");
}

bool unit_instantiate(Loop *loop, Unit *unit, const char *library) {
    unit->own.float_modes = DEFAULT_FLOAT_MODES;
    /* Seed 1 and 128 bytes are what a new process has. */
    unit->random_state = setstate(initstate(1, (char *)unit->own.random_state, sizeof unit->own.random_state));
    if (!unit_act(loop, unit, load, library)) return loop->failure.kind = "library", false; /* no licence or parameter can change that */
    own_memory_wipe_stack(&unit->memory); /* what the loader has left depends on which libraries were there already */
    return unit_act(loop, unit, instantiate, NULL);
}

/* With Convoy's solver the tolerance is that solver's, and some models refuse to be told one. */
static double told_tolerance(const Unit *unit) { return unit->solver ? 0 : unit->tolerance; }

#define EXPERIMENT(name, Flag)                                                                                       \
    CALL(name, (void *, Flag, double, double, Flag, double), told_tolerance(unit) > 0, told_tolerance(unit),        \
         unit->start, !isnan(unit->stop), isnan(unit->stop) ? 0 : unit->stop)

bool unit_set_up(Loop *loop, Unit *unit) { return EXPERIMENT("SetupExperiment", int); }

/* Looks for a function that a library may lack. */
static void *optional_function(const Unit *unit, const char *name) {
    char symbol[1024];
    snprintf(symbol, sizeof symbol, "%s%s", unit->prefix, name);
    return MODELS(dlsym)(unit->library, symbol);
}

static bool tell_intervals(Loop *loop, Unit *unit) {
    for (const Clock *clock = unit->clocks; clock < unit->clocks + unit->clock_count; clock++)
        if (clock->told_interval && optional_function(unit, "fmi3SetIntervalDecimal") &&
            !CALL("SetIntervalDecimal", (void *, const uint32_t *, size_t, const double *), &(uint32_t){clock->reference}, 1, &clock->told_interval))
            return false;
    return true;
}

bool unit_initialise(Loop *loop, Unit *unit) {
    if (unit->solver && !solver_prepare(unit->solver)) return false;
    fill_heaps_gaps();
    if (unit->version == 3) return EXPERIMENT("EnterInitializationMode", bool) && tell_intervals(loop, unit);
    return unit_call(loop, unit, "EnterInitializationMode");
}

/* No failure if the scenario allows it, or if nothing of the run is left. */
bool unit_asked_to_end(Loop *loop, Unit *unit, bool step_is_done) {
    if (unit->ended_cell >= 0) loop->reading[unit->ended_cell] = 1;
    else if (!step_is_done || loop->progress->step != unit->last_step)
        return unit_fail(loop, unit, "terminate", "the model asked to end the simulation");
    return unit->ended = true;
}

/* Loosely, since some models add up their own time. */
static bool has_reached(const Unit *unit, double reached, double end) { return reached >= end - 1e-3 * unit->step; }

double unit_slack(const Unit *unit, double time) { return 1e-9 * unit->step + 4 * DBL_EPSILON * fabs(time); }

static bool settle_one_event(Loop *loop, Unit *unit, bool step_is_done) {
    if (unit->solver) return solver_settle(unit->solver, step_is_done);
    for (int round = 0; round < MOST_ROUNDS; round++) {
        bool again = false, ends = false, has_next = false, unused[2];
        double next_time = INFINITY;
        if (!CALL("UpdateDiscreteStates", (void *, bool *, bool *, bool *, bool *, bool *, double *), &again, &ends,
                  unused, unused + 1, &has_next, &next_time))
            return false;
        unit->events.next_time = has_next ? next_time : INFINITY;
        if (ends) return unit_asked_to_end(loop, unit, step_is_done);
        if (!again) return unit_call(loop, unit, "EnterStepMode");
    }
    return unit_fail(loop, unit, "error", "its events did not settle in %d rounds", MOST_ROUNDS);
}

/* Several time events may be due by now. One that a model names again, once it has had its turn, waits until time has passed. */
bool unit_settle_events(Loop *loop, Unit *unit, double now, bool step_is_done) {
    for (int round = 0; round < MOST_ROUNDS; round++) {
        double named = unit->events.next_time;
        if (!settle_one_event(loop, unit, step_is_done)) return false;
        double next = unit->events.next_time;
        if (unit->ended || next == named || !(next <= now + unit_slack(unit, now))) return true;
        if (!unit_call(loop, unit, "EnterEventMode")) return false;
    }
    return unit_fail(loop, unit, "error", "over %d of its time events were due at once", MOST_ROUNDS);
}

bool unit_tick(Loop *loop, Unit *unit, const Clock *clock) {
    uint32_t reference = (uint32_t)clock->reference;
    return CALL("SetClock", (void *, const uint32_t *, size_t, const bool *), &reference, 1, &(bool){true});
}

bool unit_start(Loop *loop, Unit *unit) {
    fill_heaps_gaps();
    return unit_call(loop, unit, "ExitInitializationMode") &&
           (!unit->uses_events || unit_settle_events(loop, unit, unit->start, false));
}

/* DoStep's last input, as FMPy passes it. It holds: a state is only ever restored into a new instance, and a
 * scout rewinds its memory. Told otherwise, some models undo every step, with no error. */
enum { NO_EARLIER_STATE = 1 };

/* FMI 2.0 lets a model withhold its time, and some give none but 0. Only a time that it tells speaks against it. */
static bool has_reached2(Unit *unit, double time) {
    Status (FMI *query)(void *, int, double *) = optional_function(unit, "fmi2GetRealStatus");
    double reached = NAN;
    if (!query || query(unit->instance, FMI2_LAST_SUCCESSFUL_TIME, &reached) > WARNING) return true;
    return isnan(reached) || (reached == 0 && time > 0) || has_reached(unit, reached, time + unit->step);
}

/* An FMI 2.0 step may go on after its call. The wait counts as part of that call, and so has its hang timeout. */
static Status await_step2(Loop *loop, Unit *unit) {
    Status (FMI *query)(void *, int, int *) = unit_function(loop, unit, "GetStatus");
    for (long ns = 1000; query; ns = 2 * ns < LONGEST_POLL_NS ? 2 * ns : LONGEST_POLL_NS) {
        int status = FMI2_PENDING;
        Status asked = query(unit->instance, FMI2_DO_STEP_STATUS, &status);
        if (asked > WARNING && (int)asked != FMI2_PENDING) return asked == DISCARD ? ERROR : asked;
        if (status != FMI2_PENDING) return status;
        nanosleep(&(struct timespec){.tv_nsec = ns}, NULL);
    }
    return FATAL;
}

static bool step2(Loop *loop, Unit *unit, double time) {
    typedef FMI Status DoStep(void *, double, double, int);
    Status status = ((DoStep *)unit->do_step)(unit->instance, time, unit->step, NO_EARLIER_STATE);
    if ((int)status == FMI2_PENDING) status = await_step2(loop, unit);
    if (status == DISCARD) {
        Status (FMI *query)(void *, int, int *) = unit_function(loop, unit, "GetBooleanStatus");
        int ends = 0;
        if (query && query(unit->instance, FMI2_TERMINATED, &ends) == OK && ends)
            return unit_asked_to_end(loop, unit, loop->step + 1 == unit->last_step && has_reached2(unit, time));
    }
    return unit_check(loop, unit, status, "DoStep");
}

/* As a model does that takes one fixed step a call, however long the call's is. Some report no time but 0. */
static bool has_drifted(const Unit *unit, double reached, double to) {
    return unit->internal_step && reached && fabs(reached - to) > 1.001 * (unit->internal_step + unit->step);
}

/* A length that reaches `to` however the model's sum is rounded. */
static double length_to(double from, double to) {
    double length = to - from;
    return from + length < to ? length + fabs(length) * DBL_EPSILON : length;
}

/* A step ends early at a time event if the model can take it in parts; otherwise the event waits for its end.
 * Early return is never allowed. A model that returns early all the same is given the rest of its step. */
static bool step3(Loop *loop, Unit *unit, double time) {
    typedef FMI Status DoStep(void *, double, double, bool, bool *, bool *, bool *, double *);
    double from = time, length = unit->step, end = time + length, slack = unit_slack(unit, end);
    for (int round = 0; round < MOST_ROUNDS; round++) {
        double next = unit->events.next_time;
        bool cuts = unit->varies_steps && next > from + slack && next < end - slack;
        if (cuts || (unit->varies_steps && next > from + length && next <= end + slack)) length = length_to(from, next);
        bool event = false, ends = false, early = false;
        double to = cuts ? next : end, reached = to;
        Status status = ((DoStep *)unit->do_step)(unit->instance, from, length, NO_EARLIER_STATE, &event, &ends,
                                                  &early, &reached);
        if (ends && (status == DISCARD || unit_check(loop, unit, status, "DoStep")))
            return unit_asked_to_end(loop, unit, status != DISCARD && has_reached(unit, reached, end));
        if (!unit_check(loop, unit, status, "DoStep")) return false;
        if (!early && has_drifted(unit, reached, to))
            return unit_fail(loop, unit, "drifted", "it reached the time %g, and was asked for %g", reached, to);
        from = early ? reached : to;
        if (unit->uses_events && (event || next <= from + slack) &&
            !(unit_call(loop, unit, "EnterEventMode") &&
              unit_settle_events(loop, unit, from, has_reached(unit, from, end))))
            return false;
        if (unit->ended || (length = end - from) <= 0) return true;
    }
    return unit_fail(loop, unit, "discard", "one step was cut short %d times", MOST_ROUNDS);
}

bool unit_step(Loop *loop, Unit *unit, double time) {
    if (unit->solver) return solver_step(unit->solver, time);
    return unit->version == 2 ? step2(loop, unit, time) : step3(loop, unit, time);
}

/* The solver's state, if any, comes before the model's. */
bool unit_serialize(Loop *loop, Unit *unit, char **bytes, size_t *size) {
    void *state = NULL;
    if (!CALL("GetFMUState", (void *, void **), &state) ||
        !CALL("SerializedFMUStateSize", (void *, void *, size_t *), state, size))
        return false;
    size_t models_size = *size, solvers_size = unit->solver ? solver_save(unit->solver, NULL) : 0;
    *size += solvers_size;
    if (*size < models_size || !(*bytes = calloc(*size ? *size : 1, 1)))
        return unit_fail(loop, unit, "error", "there is no memory for a state of %zu bytes", *size);
    if (unit->solver) solver_save(unit->solver, *bytes);
    return CALL("SerializeFMUState", (void *, void *, char *, size_t), state, *bytes + solvers_size, models_size) &&
           CALL("FreeFMUState", (void *, void **), &state);
}

bool unit_deserialize(Loop *loop, Unit *unit, const char *bytes, size_t size) {
    void *state = NULL;
    size_t taken = unit->solver ? solver_restore(unit->solver, bytes, size) : 0;
    if (unit->solver && !taken) return unit_fail(loop, unit, "error", "the solver's saved state could not be restored");
    return CALL("DeserializeFMUState", (void *, const char *, size_t, void **), bytes + taken, size - taken, &state) &&
           CALL("SetFMUState", (void *, void *), state) && CALL("FreeFMUState", (void *, void **), &state);
}

void unit_close(Loop *loop, Unit *unit) {
    bool failed = loop->failure.kind && loop->failure.unit_index == unit->index;
    if (!unit->library || (failed && loop->failure.fatal)) return; /* after Fatal no call is legal */
    unit_enter(loop, unit);
    if (!unit->ignores_place) setstate((char *)unit->own.random_state); /* a state that the model gave is about to be freed */
    if (unit->instance) {
        Status (FMI *terminate)(void *) = unit_function(loop, unit, "Terminate");
        void (FMI *release)(void *) = unit_function(loop, unit, "FreeInstance");
        if (terminate && loop->phase == STEPPING && !failed) terminate(unit->instance);
        if (release) release(unit->instance);
    }
    MODELS(dlclose)(unit->library);
    unit->library = unit->instance = NULL;
    unit_leave(loop, unit);
}
