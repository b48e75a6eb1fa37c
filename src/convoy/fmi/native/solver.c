/* Takes a unit's step in substeps of a Rosenbrock-W method, and stops at its events.
 *
 * Substeps lie on a grid that is the step, halved some number of times. The error test only chooses that number, so its
 * own last bits never reach a row. A small change of an input then gives a small change of the outputs, which scouts need.
 */
#include "solver.h"

#include "../../wire/native/decimals.h"

enum { DEEPEST_LEVEL = 50, MOST_SUBSTEPS = 1000000, MOST_STATE_EVENTS = 10000 };

/* After a state event, substeps start this many levels shorter, or a brief bounce could lie wholly within one. */
enum { RESTART_LEVELS = 10, DEEPEST_RESTART = 40 };

/* Down to this level, substeps are also shortened for what may be mere noise: tiny states, growth and near crossings. */
enum { WARY_LEVEL = 20 };

/* ROS34PW2, of Rang and Angermann (2005). It is L-stable, and of order 3 whatever stands in for the Jacobian.
 * The weights of its result, and of a second one of order 2, are B and B_ROUGH. */
static const double GAMMA = 0.435866521508459;
static const double ALPHAS[STAGES][STAGES - 1] = {{0}, {0.87173304301691801}, {0.84457060015369423, -0.11299064236484185}, {0, 0, 1}};
static const double GAMMAS[STAGES][STAGES - 1] = {
    {0}, {-0.87173304301691801}, {-0.90338057013044082, 0.054180672388095326},
    {0.24212380706095346, -1.2232505839045147, 0.54526025533510214}};
static const double B[STAGES] = {0.24212380706095346, -1.2232505839045147, 1.545260255335102, 0.435866521508459};
static const double B_ROUGH[STAGES] = {0.37810903145369372, -0.096042292212423178, 0.5, 0.2179332607542295};

/* A substep. It runs between two shares of the unit's step, which are exact on the grid where times are not. */
typedef struct {
    double from, to, end_time;
} Span;

static double length_of(const Solver *s, Span span) { return (span.to - span.from) * s->unit->step; }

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
        if (!model_place(s, smaller(s->at.time + h * (alphas[0] + alphas[1] + alphas[2]), end_time), point)) return false;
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

/* Fills `next_states`. False if the model refuses a point on the way. */
static bool take_stages(Solver *s, double h, double end_time) {
    if (!is_gentle(s, h) && s->factored_for != h) sparse_factor(&s->jacobian, GAMMA * h), s->factored_for = h;
    if (!(take_stage(s, 0, h, end_time) && take_stage(s, 1, h, end_time) && take_stage(s, 2, h, end_time) && take_stage(s, 3, h, end_time)))
        return false;
    EACH_STATE(i) s->next_states[i] = s->states[i] + mixed(s, B, STAGES, i);
    return true;
}

static bool evaluate_end(Solver *s, double time) {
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

/* Above 1 if an indicator with the same sign at both ends bends so much that it may have crossed zero twice between them. */
static double bend_of_indicators(const Solver *s) {
    double share = ALPHAS[1][0], worst = 0;
    for (int i = 0; s->at.level < WARY_LEVEL && i < s->indicator_count; i++) {
        double first = s->indicators[i], last = s->next_indicators[i];
        double bend = (s->inner_indicators[i] - first - share * (last - first)) / (share * (1 - share));
        if ((first > 0) == (last > 0)) worst = larger(2 * fabs(bend / (first + last)), worst); /* which drops a NaN */
    }
    return worst;
}

/* Gives a substep's error, in tolerances. If that is at most 1, the model is left at its end. */
static double try_span(Solver *s, Span span) {
    double h = length_of(s, span), *defects = s->defects;
    s->was_refused = !((!(s->state_count || s->indicator_count) || take_stages(s, h, span.end_time)) && evaluate_end(s, span.end_time));
    if (s->was_refused) return INFINITY;
    EACH_STATE(i) defects[i] = h * s->next_slopes[i] - s->stages[STAGES - 1][i];
    double error = larger(estimate_error(s, h, defects), bend_of_indicators(s));
    double doubt = error <= 1 ? jacobian_doubt(s, h, span.end_time, defects) : -1;
    if (doubt == 0 && !evaluate_end(s, span.end_time)) return INFINITY;
    return larger(error, doubt);
}

static bool has_crossed(const Solver *s) {
    for (int i = 0; i < s->indicator_count; i++)
        if ((s->indicators[i] > 0) != (s->next_indicators[i] > 0)) return true;
    return false;
}

/* Shortens a substep in which an indicator has crossed zero, so that it ends just after that. Each try is a whole
 * substep from the same start, as no interpolation is to be trusted with a stiff state. False if one fails its test. */
static bool locate_event(Solver *s, Span *span) {
    double before = span->from, close_enough = (span->to - span->from) * s->tolerance / 64;
    while (span->to - before > close_enough) {
        Span part = {span->from, before + (span->to - before) / 2};
        if (part.to == before || part.to == span->to) break;
        part.end_time = smaller(s->at.time + length_of(s, part), span->end_time);
        if (try_span(s, part) > 1) return false;
        if (has_crossed(s)) *span = part;
        else before = part.to;
    }
    return try_span(s, *span) <= 1;
}

/* The share of the step from `start` at which the next time event is due. One that has had its turn never is. */
static double due_share(const Solver *s, double start) {
    double next = s->unit->events.next_time;
    return next > s->at.time ? (next - start) / s->unit->step : INFINITY;
}

static double slack_share(const Solver *s, double start) { return unit_slack(s->unit, start + s->unit->step) / s->unit->step; }

/* Up to the next point of the grid, or to a time event. One that misses a point by a rounding counts as lying on it. */
static Span next_span(const Solver *s, double start, double from) {
    double points = (double)(1ll << s->at.level), due = due_share(s, start), slack = slack_share(s, start);
    double to = smaller(((int64_t)(from * points) + 1) / points, 1);
    if (due < to - slack) to = larger(due, from);
    double end_time = due <= to + slack ? s->unit->events.next_time : start + to * s->unit->step;
    return (Span){from, to, larger(end_time, s->at.time)};
}

static bool give_up(Solver *s, const char *kind, const char *reason) {
    return unit_fail(s->loop, s->unit, kind, "at the time %.15g, %s", s->at.time, reason);
}

static bool is_undefined(Solver *s) {
    return give_up(s, "undefined", "the model discards the states that lie ahead, or its derivatives are not finite there");
}

/* Finds the longest substep from that share which passes the error test, and ends at any state event. */
static bool find_span(Solver *s, double start, Span *span, bool *is_state_event) {
    *span = next_span(s, start, span->to);
    bool is_fresh = jacobian_is_stale(s, length_of(s, *span));
    if (is_fresh && !jacobian_refresh(s, length_of(s, *span))) return false;
    for (;;) {
        if (s->state_count) jacobian_in_time(s, length_of(s, *span));
        double error = try_span(s, *span), failed_to = span->to;
        *is_state_event = error <= 1 && has_crossed(s);
        if (*is_state_event ? locate_event(s, span) : error <= 1) {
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
        s->peaks[i] = larger(s->peaks[i], smaller(fabs(s->states[i]), s->nominals[i]));
        s->states[i] = s->next_states[i], s->slopes[i] = s->next_slopes[i];
    }
}

bool solver_step(Solver *s, double start) {
    if (!model_indicators(s, s->next_indicators)) return is_undefined(s);
    if (!has_crossed(s)) memcpy(s->indicators, s->next_indicators, s->indicator_count * sizeof(double));
    else if (!model_event(s, false)) return false; /* the new inputs have done that */
    bool has_slopes = false;
    Span span = {0};
    for (int substeps = 0, state_events = 0; !s->unit->ended; substeps++) {
        if (span.to == 1 && due_share(s, start) > 1 + slack_share(s, start)) break;
        if (substeps == MOST_SUBSTEPS) return give_up(s, "inaccurate", "one step had taken a million substeps");
        if (!has_slopes && !model_slopes(s, s->slopes)) return is_undefined(s);
        bool is_state_event, wants_event, has_time_event = s->unit->events.next_time > s->at.time;
        if (!find_span(s, start, &span, &is_state_event)) return false;
        accept(s, span.end_time);
        if (!model_complete(s, span.to == 1, &wants_event)) return false;
        has_slopes = !(is_state_event || wants_event || (has_time_event && s->at.time >= s->unit->events.next_time));
        if (!has_slopes && !s->unit->ended && !model_event(s, span.to == 1)) return false;
        if (!is_state_event) continue;
        if (++state_events == MOST_STATE_EVENTS) return give_up(s, "chatter", "one step had met ten thousand state events");
        s->at.level = larger(s->at.level, smaller(s->at.level + RESTART_LEVELS, DEEPEST_RESTART));
    }
    return true;
}

/* To `digits` decimal digits or one more, and never coarser than to a whole number. So a value that somebody typed, such
 * as a limit of 0.1, stays what it is. */
static int decimals_for(double x, int digits) {
    int binary_exponent = (int)(bits_of_double(x) >> 52 & 0x7ff) - 1023;
    int decimals = digits - 1 - (binary_exponent * 1233 >> 12); /* 1233 / 4096 is log10(2) */
    return decimals < 0 ? 0 : decimals <= MOST_DECIMALS ? decimals : ALL_DECIMALS;
}

void solver_round(const Solver *s, const Batch *outputs) {
    for (size_t i = 0; outputs->type == FLOAT64 && i < outputs->value_count; i++) {
        Cell *cell = s->loop->reading + outputs->cells[i];
        double x = (FloatCell){*cell}.wide, unrounded = with_decimals(x, decimals_for(x, s->digits));
        s->loop->unrounded[outputs->cells[i]] = bits_of_double(unrounded), *cell = bits_of_double(to_decimals(unrounded));
    }
}
