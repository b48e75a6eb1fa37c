/* Decides whether a state that a substep has put on an edge of its declared range stays there.
 *
 * A range is no limiter: one that still moves outwards does leave. And an indicator may turn only beyond the edge. So a state
 * also passes if one does, if the state truly arrives, and if it then rests. Any other may only come ever nearer, or would
 * swing or run away out there.
 */
#include "solver.h"

/* The model stops a state dead, or its slope fades more slowly than its distance, as that of a draining tank does. */
enum { STAYS, SLOWS_DOWN, STOPS_DEAD };

/* 1 or -1 if a substep's end was put on that state's upper or lower edge, and else 0. */
static int edge_of(const Solver *s, int i) {
    double x = s->next_states[i];
    if (x != s->most[i] && x != s->least[i]) return 0;
    return (point_unconfined(s, i) > x) - (point_unconfined(s, i) < x);
}

/* Where such a state is that share of its size beyond its edge. */
static double off_edge(const Solver *s, int i, double share) {
    return s->next_states[i] + edge_of(s, i) * share * larger(size_of(s, i), fabs(s->next_states[i]));
}

static bool place_inside(Solver *s, double time, double share) {
    EACH_STATE(i) s->scratch[0][i] = off_edge(s, i, -share);
    return model_place(s, time, s->scratch[0]);
}

/* Whether an indicator's line from inside crosses zero beyond the edges. One that is -1 or 1 gives no such sign. */
static bool may_turn(Solver *s, double time) {
    if (!place_inside(s, time, s->tolerance / 2) || !model_indicators(s, s->next_indicators)) return false;
    for (int i = 0; i < s->indicator_count; i++) {
        double z = s->edge_indicators[i];
        if ((2 * z - s->next_indicators[i] > 0) != (z > 0) || fabs(z) == 1 || !z) return true;
    }
    return false;
}

/* Whether `next_indicators` differ from those on the edges. One that is -1 or 1 may lag, and show that only later. */
static bool has_turned(const Solver *s, bool waits_for_lags) {
    for (int i = 0; i < s->indicator_count; i++) {
        double z = s->next_indicators[i];
        if ((z > 0) != (s->edge_indicators[i] > 0) || (waits_for_lags && fabs(z) == 1)) return true;
    }
    return false;
}

/* Fills `ways` with how each state arrives, and `beyond` with where it would go. False if none arrives. */
static bool find_arrivals(Solver *s, double time, double *ways, double *beyond) {
    double *near = ways, *far = beyond;
    bool is_worth_a_look = may_turn(s, time), any = false;
    if (!(place_inside(s, time, 0x1p-44) && model_slopes(s, near) && place_inside(s, time, 0x1p-32) && model_slopes(s, far))) return false;
    EACH_STATE(i) {
        int edge = edge_of(s, i);
        double speed = edge * near[i], before = fabs(far[i]), least = off_edge(s, i, s->tolerance / 2);
        ways[i] = speed > before / 2 ? STOPS_DEAD : is_worth_a_look && speed > before / 1024 && !s->next_slopes[i] ? SLOWS_DOWN : STAYS;
        beyond[i] = ways[i] == STAYS ? s->next_states[i] : edge * (point_unconfined(s, i) - least) > 0 ? point_unconfined(s, i) : least;
        any |= ways[i] != STAYS;
    }
    return any;
}

/* If it gives true, the model is left at `next_states`. */
static bool pass(Solver *s, double time) {
    double *edges = s->scratch[0], *ways = s->scratch[1], *beyond = s->scratch[2];
    memcpy(s->edge_indicators, s->next_indicators, s->indicator_count * sizeof(double));
    if (!find_arrivals(s, time, ways, beyond)) return false;
    bool waits_for_lags = false;
    EACH_STATE(i) edges[i] = s->next_states[i], waits_for_lags |= ways[i] == STOPS_DEAD && may_lag(s);
    if (model_place(s, time, beyond) && model_indicators(s, s->next_indicators) && !has_turned(s, waits_for_lags)) return false;
    EACH_STATE(i) if (ways[i] != STAYS) {
        s->next_states[i] = beyond[i];
        double outwards = point_evaluate(s, time) ? s->next_slopes[i] * (beyond[i] > edges[i] ? 1 : -1) : 1;
        if (outwards > 0 || (outwards < 0 && ways[i] == SLOWS_DOWN)) s->next_states[i] = edges[i];
    }
    if (point_evaluate(s, time) && has_turned(s, waits_for_lags)) return true;
    memcpy(s->next_states, edges, s->state_count * sizeof(double));
    return false;
}

bool edges_evaluate(Solver *s, double time) {
    bool has_left = false, is_on_edge = false;
    if (!point_evaluate(s, time)) return false;
    EACH_STATE(i) {
        if (edge_of(s, i) * s->next_slopes[i] > 0) s->next_states[i] = point_unconfined(s, i), has_left = true;
        is_on_edge |= edge_of(s, i) != 0;
    }
    if (has_left && !point_evaluate(s, time)) return false;
    return !(is_on_edge && s->indicator_count) || pass(s, time) || point_evaluate(s, time);
}
