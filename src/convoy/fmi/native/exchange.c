/* The calls of FMI 2.0's and 3.0's model exchange. A flag is passed as a zeroed int, which suits the Booleans of both. */
#include "abi.h"
#include "solver.h"

enum { MOST_ROUNDS = 100000, NO_EARLIER_STATE = 1 };

typedef FMI Status Plain(void *);
typedef FMI Status Vector(void *, const double *, size_t);

/* fmi2EventInfo. FMI 3.0 has an argument for each field. */
typedef struct {
    int again, ends, has_new_nominals, has_new_states, has_next;
    double next_time;
} EventInfo;

static bool bind(Solver *s, void **function, const char *name2, const char *name3) {
    return (*function = unit_function(s->loop, s->unit, s->unit->version == 2 ? name2 : name3));
}

static bool bind_all(Solver *s) {
#define BIND(field, name) bind(s, &s->field, name, name)
    return BIND(set_time, "SetTime") && BIND(complete, "CompletedIntegratorStep") && BIND(enter_event, "EnterEventMode") &&
           BIND(leave_event, "EnterContinuousTimeMode") && BIND(set_states, "SetContinuousStates") &&
           BIND(get_states, "GetContinuousStates") && BIND(get_nominals, "GetNominalsOfContinuousStates") &&
           BIND(get_indicators, "GetEventIndicators") && bind(s, &s->get_reals, "GetReal", "GetFloat64") &&
           bind(s, &s->get_slopes, "GetDerivatives", "GetContinuousStateDerivatives") &&
           bind(s, &s->update, "NewDiscreteStates", "UpdateDiscreteStates") &&
           (!s->reference_count || BIND(get_direction, "GetDirectionalDerivative"));
}

static bool must(Solver *s, Status status, const char *call) {
    return status == OK || unit_check(s->loop, s->unit, status, call);
}

/* With Discard, a model asks to be tried at another point. After an Error the standard allows no further call. */
static bool may(Solver *s, Status status, const char *call) { return status != DISCARD && must(s, status, call); }

static Status with_vector(Solver *s, void *function, const double *values, int count) {
    return count ? ((Vector *)function)(s->unit->instance, values, count) : OK;
}

/* In FMI 3.0 these numbers can depend on parameters, so the model is asked. */
static bool ask_count(Solver *s, const char *name, int *count) {
    Status (FMI *ask)(void *, size_t *) = unit_function(s->loop, s->unit, name);
    size_t answer = 0;
    if (!ask || !must(s, ask(s->unit->instance, &answer), name)) return false;
    *count = answer < INT32_MAX ? answer : INT32_MAX;
    return true;
}

bool solver_prepare(Solver *s) {
    return bind_all(s) &&
           (s->unit->version == 2 || (ask_count(s, "GetNumberOfContinuousStates", &s->state_count) &&
                                      ask_count(s, "GetNumberOfEventIndicators", &s->indicator_count))) &&
           solver_make_room(s);
}

static bool set_time(Solver *s, double time) {
    return !has_failed(s) && may(s, ((Status(FMI *)(void *, double))s->set_time)(s->unit->instance, time), "SetTime");
}

bool model_place(Solver *s, double time, const double *states) {
    return set_time(s, time) && may(s, with_vector(s, s->set_states, states, s->state_count), "SetContinuousStates");
}

bool model_slopes(Solver *s, double *slopes) {
    s->at.evaluations++;
    return may(s, with_vector(s, s->get_slopes, slopes, s->state_count), "GetDerivatives") && are_finite(s, slopes);
}

/* One that is NaN could hide a crossing, unless it was so already. */
bool model_indicators(Solver *s, double *indicators) {
    if (!may(s, with_vector(s, s->get_indicators, indicators, s->indicator_count), "GetEventIndicators")) return false;
    for (int i = 0; i < s->indicator_count; i++)
        if (isnan(indicators[i]) && !isnan(s->indicators[i])) return false;
    return true;
}

/* Asking for no variable will do, if the model takes its point for a new one. */
bool model_catch_up(Solver *s, double time) {
    typedef FMI Status GetReal(void *, const uint32_t *, size_t, double *);
    return s->unit->version != 2 ||
           (set_time(s, time) && may(s, ((GetReal *)s->get_reals)(s->unit->instance, &(uint32_t){0}, 0, &(double){0}), "GetReal"));
}

bool model_direction(Solver *s, const double *seed, double *change) {
    typedef FMI Status Get2(void *, const uint32_t *, size_t, const uint32_t *, size_t, const double *, double *);
    typedef FMI Status Get3(void *, const uint32_t *, size_t, const uint32_t *, size_t, const double *, size_t, double *, size_t);
    size_t count = s->reference_count, n = s->state_count;
    const uint32_t *states = s->references, *slopes = states + count;
    void *instance = s->unit->instance;
    s->at.evaluations++;
    Status status = s->unit->version == 2 ? ((Get2 *)s->get_direction)(instance, slopes, count, states, count, seed, change)
                                          : ((Get3 *)s->get_direction)(instance, slopes, count, states, count, seed, n, change, n);
    return may(s, status, "GetDirectionalDerivative") && are_finite(s, change);
}

bool model_complete(Solver *s, bool step_is_done, bool *wants_event) {
    int wants = 0, ends = 0;
    Status status = ((Status(FMI *)(void *, int, int *, int *))s->complete)(s->unit->instance, NO_EARLIER_STATE, &wants, &ends);
    *wants_event = wants;
    return must(s, status, "CompletedIntegratorStep") && (!ends || unit_asked_to_end(s->loop, s->unit, step_is_done));
}

bool solver_enter_event(Solver *s) { return must(s, ((Plain *)s->enter_event)(s->unit->instance), "EnterEventMode"); }

bool model_event(Solver *s, bool step_is_done) {
    return solver_enter_event(s) && unit_settle_events(s->loop, s->unit, s->at.time, step_is_done);
}

static bool update(Solver *s, EventInfo *e) {
    void *instance = s->unit->instance;
    if (s->unit->version == 2) return must(s, ((Status(FMI *)(void *, EventInfo *))s->update)(instance, e), "NewDiscreteStates");
    typedef FMI Status Update(void *, int *, int *, int *, int *, int *, double *);
    Status status = ((Update *)s->update)(instance, &e->again, &e->ends, &e->has_new_nominals, &e->has_new_states,
                                          &e->has_next, &e->next_time);
    return must(s, status, "UpdateDiscreteStates");
}

/* Some libraries answer 1 for each, whatever their description declares. */
static bool read_nominals(Solver *s) {
    if (!must(s, with_vector(s, s->get_nominals, s->nominals, s->state_count), "GetNominalsOfContinuousStates")) return false;
    EACH_STATE(i) {
        s->nominals[i] = isnormal(s->nominals[i]) && s->nominals[i] != 1 ? fabs(s->nominals[i]) : s->declared_nominals[i];
        s->peaks[i] = 0;
    }
    return true;
}

/* The states are read whether or not the model says that they have changed, as not every exporter does. */
static bool read_after_event(Solver *s) {
    model_catch_up(s, s->at.time); /* or `delay` would make a ramp of each jump */
    if (has_failed(s) || !must(s, with_vector(s, s->get_states, s->next_states, s->state_count), "GetContinuousStates") ||
        !must(s, with_vector(s, s->get_indicators, s->next_indicators, s->indicator_count), "GetEventIndicators"))
        return false;
    bool is_abrupt = crossings_show(s) || s->at.upset == ABRUPT_EVENT;
    EACH_STATE(i) is_abrupt |= s->states[i] != s->next_states[i], s->states[i] = s->next_states[i];
    memcpy(s->indicators, s->next_indicators, s->indicator_count * sizeof(double));
    if (s->loop->phase == STEPPING) s->at.upset = is_abrupt ? ABRUPT_EVENT : QUIET_EVENT; /* the first substep is short anyway */
    s->at.behind_since = s->unit->events.next_time <= s->at.time ? smaller(s->at.behind_since, s->at.time) : INFINITY;
    return true;
}

bool solver_settle(Solver *s, bool step_is_done) {
    bool has_new_nominals = s->loop->phase != STEPPING;
    for (int round = 0; round < MOST_ROUNDS; round++) {
        EventInfo event = {0};
        if (!update(s, &event)) return false;
        s->unit->events.next_time = event.has_next ? event.next_time : INFINITY;
        has_new_nominals |= event.has_new_nominals != 0;
        if (event.ends) return unit_asked_to_end(s->loop, s->unit, step_is_done);
        if (event.again) continue;
        return must(s, ((Plain *)s->leave_event)(s->unit->instance), "EnterContinuousTimeMode") && read_after_event(s) &&
               (!has_new_nominals || read_nominals(s));
    }
    return unit_fail(s->loop, s->unit, "chatter", "at the time %.15g, an event did not settle in %d rounds", s->at.time, MOST_ROUNDS);
}
