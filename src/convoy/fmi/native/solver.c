/* Takes a unit's step in substeps of a Rosenbrock-W method, and stops at its events.
 *
 * Substeps lie on a grid that is the step, halved some number of times. The error test only chooses that number, so its
 * own last bits never reach a row. A small change of an input then gives a small change of the outputs, which scouts need.
 */
#include "solver.h"

#include <float.h>

#include "../../wire/native/decimals.h"

enum { DEEPEST_LEVEL = 50, MOST_SUBSTEPS = 1000000, MOST_STATE_EVENTS = 10000 };

/* After an abrupt event, substeps start this many levels shorter, or a brief bounce could lie wholly within one. */
enum { RESTART_LEVELS = 10, DEEPEST_RESTART = 40 };

/* Ideal friction can switch to and fro on rounding noise. After so many events at one instant, the next is not located, but
 * waits for the end of a substep of this level. By then the model has moved clear, or it truly chatters. */
enum { MOST_REPEATS = 64, INSTANT_LEVEL = 23 };

/* Down to this level, substeps are also shortened for what may be mere noise: tiny states, growth and near crossings. */
enum { WARY_LEVEL = 20 };

/* An indicator that is mere noise bends at any length. So it may shorten only so many deep substeps in vain, in one step. */
enum { DEEP_LEVEL = 12, MOST_FALSE_ALARMS = 256 };

/* From this level on, a state goes wherever its slope takes it. */
enum { UNCONFINED_LEVEL = 44 };

/* ROS34PW2, of Rang and Angermann (2005). It is L-stable, and of order 3 whatever stands in for the Jacobian.
 * The weights of its result, and of a second one of order 2, are B and B_ROUGH. */
static const double GAMMA = 0.435866521508459;
static const double ALPHAS[STAGES][STAGES - 1] = {{0}, {INNER_SHARE}, {0.84457060015369423, -0.11299064236484185}, {0, 0, 1}};
static const double GAMMAS[STAGES][STAGES - 1] = {
    {0}, {-0.87173304301691801}, {-0.90338057013044082, 0.054180672388095326},
    {0.24212380706095346, -1.2232505839045147, 0.54526025533510214}};
static const double B[STAGES] = {0.24212380706095346, -1.2232505839045147, 1.545260255335102, 0.435866521508459};
static const double B_ROUGH[STAGES] = {0.37810903145369372, -0.096042292212423178, 0.5, 0.2179332607542295};

/* A model may not recover from a point that is far off, and may fail at one outside a state's declared range. So a substep
 * is too long if it takes a state much further than that has ever been, or out of its range by more than the tolerance.
 * One that is out by less is put on the edge. A range does not bind a state that has left it. */
bool point_confine(Solver *s, double h) {
    if (s->at.level < UNCONFINED_LEVEL) EACH_STATE(i) {
        double x = s->states[i], tried = s->next_states[i];
        double reach = h * s->diagonal[i] < -1 ? 6 : 2; /* a stiff state's stages overshoot its goal threefold */
        if (!(fabs(tried - x) <= reach * larger(larger(fabs(x), s->peaks[i]), s->nominals[i]))) return false;
        if (is_in_range(s, i, tried) || !is_in_range(s, i, x)) continue;
        s->next_states[i] = smaller(larger(tried, s->least[i]), s->most[i]);
        if (fabs(tried - s->next_states[i]) > s->tolerance * size_of(s, i)) return false;
    }
    return true;
}

static inline __attribute__((always_inline)) double mixed(const Solver *s, const double *weights, int count, int i) {
    double sum = 0;
    for (int stage = 0; stage < count; stage++) sum += weights[stage] * s->stages[stage][i];
    return sum;
}

/* It is inlined, so that the weights are constants. */
static inline __attribute__((always_inline)) bool take_stage(Solver *s, int stage, double h, double end_time) {
    const double *alphas = ALPHAS[stage], *gammas = GAMMAS[stage], *slopes = stage ? s->stages[stage] : s->slopes;
    double *k = s->stages[stage], *point = s->next_states, *carried = s->scratch[0];
    if (stage) {
        EACH_STATE(i) point[i] = s->states[i] + mixed(s, alphas, stage, i);
        double time = smaller(s->at.time + h * (alphas[0] + alphas[1] + alphas[2]), end_time);
        if (!point_confine(s, h) || !model_place(s, time, point)) return false;
        if ((stage == 1 && !model_indicators(s, s->inner_indicators)) || !model_slopes(s, k)) return false;
    }
    if (is_gentle(s, h)) {
        EACH_STATE(i) k[i] = h * slopes[i];
        return true;
    }
    /* Solving for k + carried spares a product with the Jacobian. */
    double time_weight = h * (GAMMA + gammas[0] + gammas[1] + gammas[2]);
    EACH_STATE(i) carried[i] = mixed(s, gammas, stage, i) * (1 / GAMMA), k[i] = h * (slopes[i] + time_weight * s->time_slopes[i]) + carried[i];
    sparse_solve(&s->jacobian, k);
    EACH_STATE(i) k[i] -= carried[i];
    return are_finite(s, k);
}

double point_unconfined(const Solver *s, int i) { return s->states[i] + mixed(s, B, STAGES, i); }

/* Fills `next_states`. False if the model refuses a point on the way. */
static bool take_stages(Solver *s, double h, double end_time) {
    if (!is_gentle(s, h) && s->factored_for != h) sparse_factor(&s->jacobian, GAMMA * h), s->factored_for = h;
    if (!(take_stage(s, 0, h, end_time) && take_stage(s, 1, h, end_time) && take_stage(s, 2, h, end_time) && take_stage(s, 3, h, end_time)))
        return false;
    EACH_STATE(i) s->next_states[i] = point_unconfined(s, i);
    return point_confine(s, h);
}

bool point_evaluate(Solver *s, double time) {
    return model_place(s, time, s->next_states) && model_indicators(s, s->next_indicators) && model_slopes(s, s->next_slopes);
}

/* The method damps whatever is too fast for a substep, even a motion that grows. While that is smaller than the tolerance,
 * a latch would so stay balanced for ever. A state may be in such a motion if it drives itself, or has a small pivot. */
static bool may_grow(const Solver *s, int i) {
    double inverse = sparse_inverse_pivot(&s->jacobian, i);
    return s->unit->step * s->diagonal[i] > 1.0 / 16 || inverse < 0 || inverse > 1 + 1.0 / 1024;
}

static double allowed_error(const Solver *s, double h, int i) {
    int level = s->at.level < WARY_LEVEL ? s->at.level : WARY_LEVEL;
    double size = larger(size_above(s, i, 0x1p-10 / (1 << WARY_LEVEL) * (1 << level)), fabs(s->next_states[i]));
    if (level == WARY_LEVEL || is_gentle(s, h) || !may_grow(s, i)) return s->tolerance * size;
    double motion = fabs(s->stages[0][i]) + fabs(s->stages[STAGES - 1][i]);
    return smaller(s->tolerance * size, larger(motion / 1024, 0x1p-44 * size));
}

/* The largest of the states' errors, in tolerances. As a rule, that is the difference of the two results.
 *
 * But the rough result keeps half of any transient, however fast, and each new input starts one. So for a state that
 * damps itself well within the substep, the difference is damped likewise. What then remains to be checked is that the
 * state has settled: the last stage foretells the slope at the end, and `defects` has what that missed. */
static double estimate_error(Solver *s, double h, const double *defects) {
    double weights[STAGES], *plain = s->scratch[0], *damped = s->scratch[1], *unsettled = s->scratch[2], worst = 0;
    for (int stage = 0; stage < STAGES; stage++) weights[stage] = B[stage] - B_ROUGH[stage];
    EACH_STATE(i) plain[i] = mixed(s, weights, STAGES, i);
    bool is_solved = false;
    EACH_STATE(i) {
        double error = fabs(plain[i]);
        if (h * s->diagonal[i] < -16) {
            if (!is_solved) {
                EACH_STATE(j) damped[j] = 3 * plain[j], unsettled[j] = GAMMA * defects[j];
                sparse_solve(&s->jacobian, damped), sparse_solve(&s->jacobian, unsettled), is_solved = true;
            }
            error = fabs(damped[i]) + fabs(unsettled[i]);
        }
        error /= allowed_error(s, h, i);
        worst = larger(worst, isnan(error) ? INFINITY : error);
    }
    return worst;
}

double span_try(Solver *s, Span span) {
    double h = length_of(s, span), *defects = s->defects;
    s->was_refused = !((!(s->state_count || s->indicator_count) || take_stages(s, h, span.end_time)) && edges_evaluate(s, span.end_time));
    if (s->was_refused) return INFINITY;
    EACH_STATE(i) defects[i] = h * s->next_slopes[i] - s->stages[STAGES - 1][i];
    double bend = s->at.level < WARY_LEVEL && s->false_alarms < MOST_FALSE_ALARMS ? crossings_bend(s) : 0;
    s->false_alarms += bend > 1 && s->at.level >= DEEP_LEVEL;
    double error = larger(estimate_error(s, h, defects), bend);
    double doubt = error <= 1 ? jacobian_doubt(s, h, span.end_time, defects) : -1;
    if (doubt == 0 && !point_evaluate(s, span.end_time)) return INFINITY;
    error = larger(error, doubt);
    return error > 1 || holds_free(s, h, span.end_time) ? error : INFINITY;
}

/* A model may name a time event again that has had its turn, if a rounding made it miss that. It then gets another a moment
 * later, and from there on one after each substep, as in the standard's loop. */
static double due_time(const Solver *s) {
    double since = s->at.behind_since;
    return since < INFINITY ? since + unit_slack(s->unit, since) / 2 : s->unit->events.next_time;
}

/* The share of the step from `start` at which a time event lies ahead. */
static double due_share(const Solver *s, double start) {
    return due_time(s) > s->at.time ? (due_time(s) - start) / s->unit->step : INFINITY;
}

static double slack_share(const Solver *s, double start) { return unit_slack(s->unit, start + s->unit->step) / s->unit->step; }

/* How late its time events may be by now, if the model adds up their times. It is far less than lies between two of them. */
static double drift_share(const Solver *s) {
    double count = s->at.time_events + 1, gap = smaller((s->at.time - s->unit->start) / count, s->unit->step);
    return smaller(count * DBL_EPSILON / 2 * larger(fabs(s->at.time), fabs(s->unit->start)), gap / 1024) / s->unit->step;
}

/* Up to the next point of the grid, or to a time event. One that misses a point by a rounding counts as lying on it.
 * A step goes on past its end only to reach one. */
static Span next_span(const Solver *s, double start, double from) {
    double points = (double)(1ll << s->at.level), due = due_share(s, start), slack = slack_share(s, start);
    double to = ((int64_t)(from * points) + 1) / points;
    if (due < to - slack) to = larger(due, from);
    double end_time = due <= to + slack ? due_time(s) : start + to * s->unit->step;
    return (Span){from, to, larger(end_time, s->at.time)};
}

static bool give_up(Solver *s, const char *kind, const char *reason) {
    return unit_fail(s->loop, s->unit, kind, "at the time %.15g, %s", s->at.time, reason);
}

static bool is_undefined(Solver *s) {
    return give_up(s, "undefined", "the model discards the states that lie ahead, or its derivatives or event indicators are no numbers there");
}

/* Finds the longest substep from that share which passes the error test, and ends at any state event. */
static bool find_span(Solver *s, double start, Span *span, bool locates) {
    *span = next_span(s, start, span->to);
    bool is_fresh = jacobian_is_stale(s, length_of(s, *span));
    if (is_fresh && !jacobian_refresh(s, length_of(s, *span))) return false;
    for (;;) {
        if (s->state_count) jacobian_in_time(s, length_of(s, *span));
        double error = span_try(s, *span), failed_to = span->to;
        if (error <= 1 && (locates ? crossings_end_span(s, span) : crossings_confirm(s, span->end_time))) {
            /* The error grows with the cube of the length. */
            bool is_whole = (span->to - span->from) * (1ll << s->at.level) == 1;
            if (s->at.level && is_whole && error < 1.0 / 12) s->at.level--;
            return true;
        }
        if (has_failed(s)) return false;
        do {
            if (s->at.level == DEEPEST_LEVEL)
                return s->was_refused ? is_undefined(s) : give_up(s, "inaccurate", "not even the shortest substep meets the tolerance");
            s->at.level++;
            *span = next_span(s, start, span->from);
        } while (span->to >= failed_to);
        /* So that working out Jacobians in vain takes at most half of all evaluations. */
        if (s->state_count && !is_fresh && s->at.evaluations - s->at.refreshed_at >= s->jacobian.colour_count &&
            !(is_fresh = jacobian_refresh(s, length_of(s, *span))))
            return false;
    }
}

static void accept(Solver *s, double end_time) {
    s->at.time = end_time;
    memcpy(s->indicators, s->next_indicators, s->indicator_count * sizeof(double));
    EACH_STATE(i) {
        s->peaks[i] = larger(s->peaks[i], fabs(s->states[i]));
        s->states[i] = s->next_states[i], s->slopes[i] = s->next_slopes[i];
    }
}

/* Inputs jump in most steps, so a quiet event gets short substeps only if a look ahead calls for them. */
static void restart(Solver *s) {
    int64_t level = larger(s->at.level, smaller(s->at.level + RESTART_LEVELS, DEEPEST_RESTART));
    double h = s->unit->step / (1ll << level), until_due = due_time(s) - s->at.time;
    if (s->at.upset == ABRUPT_EVENT || (s->state_count && crossings_are_near(s, until_due > 0 ? smaller(h, until_due) : h))) s->at.level = level;
}

/* A time event that belongs at the step's end comes before its row, even if it has drifted behind that. */
static bool is_done(const Solver *s, double start, Span span) {
    return span.to >= 1 && due_share(s, start) > 1 + slack_share(s, start) + drift_share(s);
}

bool solver_step(Solver *s, double start) {
    double lead = (s->at.time - start) / s->unit->step;
    Span span = {.to = lead > slack_share(s, start) ? lead : 0};
    bool has_slopes = false;
    s->false_alarms = s->turns_back = 0;
    int repeats = 0;        /* state events in a row, each within an instant of the last */
    double last_event = -1; /* as a share of the step */
    for (int substeps = 0, state_events = 0; !s->unit->ended && !is_done(s, start, span); substeps++) {
        if (substeps == MOST_SUBSTEPS) return give_up(s, "inaccurate", "one step had taken a million substeps");
        if (!has_slopes && !model_slopes(s, s->slopes)) return is_undefined(s);
        bool is_stuck = repeats >= MOST_REPEATS && s->at.upset;
        if (is_stuck) s->at.level = INSTANT_LEVEL;
        else if (s->at.upset && s->indicator_count) restart(s);
        s->at.upset = NO_EVENT;
        if (!find_span(s, start, &span, !is_stuck)) return false;
        bool is_state_event = crossings_show(s), is_time_event = span.end_time >= due_time(s), wants_event;
        accept(s, span.end_time);
        if (!model_complete(s, span.to >= 1, &wants_event)) return false;
        /* The standard's loop reads them here, and an export may show a crossing only now. */
        if (!s->unit->ended && !model_indicators(s, s->next_indicators)) return is_undefined(s);
        is_state_event |= crossings_show(s);
        s->at.time_events += is_time_event;
        has_slopes = !(is_state_event || is_time_event || wants_event);
        if (!has_slopes && !s->unit->ended && !model_event(s, span.to >= 1)) return false;
        if (!is_state_event) continue;
        if (++state_events == MOST_STATE_EVENTS) return give_up(s, "chatter", "one step had met ten thousand state events");
        repeats = (span.to - last_event) * (1 << INSTANT_LEVEL) <= 2 ? repeats + 1 : 0;
        last_event = span.to, s->at.upset = ABRUPT_EVENT, s->false_alarms = s->turns_back = 0;
    }
    return true;
}

/* To `digits` decimal digits or one more, and never coarser than to a whole number. So a value that somebody typed, such
 * as a limit of 0.1, stays what it is. A large value keeps the tolerance's decimals, as far as it has room: another unit
 * may take the small difference of two, such as the twist between two shafts that have turned for an hour. */
static int decimals_for(double x, int digits) {
    int binary_exponent = (int)(bits_of_double(x) >> 52 & 0x7ff) - 1023;
    int whole_digits = 1 + (binary_exponent * 1233 >> 12); /* 1233 / 4096 is log10(2) */
    int decimals = larger(digits - whole_digits, smaller(digits - SPARE_DIGITS, ROOMY_DIGITS - whole_digits));
    return decimals < 0 ? 0 : decimals <= MOST_DECIMALS ? decimals : ALL_DECIMALS;
}

void solver_round(const Solver *s, const Batch *outputs) {
    for (size_t i = 0; outputs->type == FLOAT64 && i < outputs->value_count; i++) {
        Cell *cell = s->loop->reading + outputs->cells[i];
        double x = (FloatCell){*cell}.wide, unrounded = with_decimals(x, decimals_for(x, s->digits));
        s->loop->unrounded[outputs->cells[i]] = bits_of_double(unrounded), *cell = bits_of_double(to_decimals(unrounded));
    }
}
