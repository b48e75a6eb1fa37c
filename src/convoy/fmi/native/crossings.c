/* Finds state events: where an event indicator passes between "above zero" and "not above".
 *
 * An indicator may lag. OpenModelica's see old values of the algebraic variables that no derivative needs, until the model
 * is made to catch up. But that also checks its assertions, and records the point for `delay`. So it is done only after
 * an event, and at the end of a substep that has passed its test and been cut at any crossing that shows without it.
 */
#include "solver.h"

/* Of an event's time, as a share of its substep. Any closer, and the noise of a model's own iterations decides the event. */
static const double PRECISION = 0x1p-32;

/* Of two points that lie closer than 1e-10 s, `delay` records only the first. An input's jump at the second then becomes a
 * steep ramp, which has no event, and from which the model may extrapolate. */
static const double DISTINCT_S = 0x1p-31;

/* Of crossings that turn back on asking, in a step and with no event between. A `delay` has one for each jump. */
enum { MOST_TURNS_BACK = 32 };

typedef enum { PROMPT = 1, LAGGING = 2, ALL = 3, PAST_ZERO = 4 } Which;

static bool has_crossed(const Solver *s, Which which) {
    for (int i = 0; i < s->indicator_count; i++) {
        double last = s->next_indicators[i];
        if ((s->indicators[i] > 0) != (last > 0) && which & (s->lags[i] ? LAGGING : PROMPT) && (last || !(which & PAST_ZERO))) return true;
    }
    return false;
}

bool crossings_show(const Solver *s) { return has_crossed(s, ALL); }

/* Above 1 if an indicator with the same sign at both ends bends so much that it may have crossed zero twice between them. */
double crossings_bend(const Solver *s) {
    double worst = 0;
    for (int i = 0; i < s->indicator_count; i++) {
        double first = s->indicators[i], last = s->next_indicators[i];
        double bend = (s->inner_indicators[i] - first - INNER_SHARE * (last - first)) / (INNER_SHARE * (1 - INNER_SHARE));
        if ((first > 0) == (last > 0) && !s->lags[i]) worst = larger(2 * fabs(bend / (first + last)), worst); /* which drops a NaN */
    }
    return worst;
}

/* Reads `next_indicators` again, once the model has caught up, and may note those that had lagged. */
static bool read_again(Solver *s, double time, bool notes_lags) {
    if (!may_lag(s)) return true;
    double *fresh = s->inner_indicators;
    if (!model_catch_up(s, time) || !model_indicators(s, fresh)) return false;
    for (int i = 0; i < s->indicator_count; i++) {
        if (notes_lags && (fresh[i] > 0) != (s->next_indicators[i] > 0)) s->lags[i] = 1;
        s->next_indicators[i] = fresh[i];
    }
    return true;
}

bool crossings_confirm(Solver *s, double time) { return read_again(s, time, true); }

/* Halves the gap between the substeps that end before a crossing and after it. Each try is a whole substep from the same
 * start, as no interpolation is to be trusted with a stiff state. */
static bool narrow(Solver *s, Span *before, Span *after, Which which) {
    double close_enough = (after->to - after->from) * s->tolerance / 64;
    memcpy(s->earlier_states, s->states, s->state_count * sizeof(double));
    while (after->to - before->to > close_enough) {
        Span part = {after->from, before->to + (after->to - before->to) / 2};
        if (part.to == before->to || part.to == after->to) break;
        part.end_time = smaller(s->at.time + length_of(s, part), after->end_time);
        if (span_try(s, part) > 1 || (which & LAGGING && !crossings_confirm(s, part.end_time))) return false;
        if (has_crossed(s, which | PAST_ZERO)) *after = part;
        else *before = part, memcpy(s->earlier_states, s->next_states, s->state_count * sizeof(double));
    }
    return span_try(s, *after) <= 1;
}

/* Gives the substep that ends at this share of the straight line between two ends, and puts its states in `next_states`. */
static Span between(Solver *s, Span before, Span after, const double *later_states, double share) {
    double rest = 1 - share;
    EACH_STATE(i) s->next_states[i] = later_states[i] - rest * (later_states[i] - s->earlier_states[i]);
    return (Span){after.from, larger(after.to - rest * (after.to - before.to), before.to),
                  larger(after.end_time - rest * (after.end_time - before.end_time), before.end_time)};
}

static bool look(Solver *s, double time, Which which) {
    return model_place(s, time, s->next_states) && model_indicators(s, s->next_indicators) && (!(which & LAGGING) || crossings_confirm(s, time));
}

/* An indicator that lags only in part may have crossed earlier than it seemed to. A look just before that shows that it lags. */
static bool look_before(Solver *s, double time) {
    double gap = smaller(DISTINCT_S, s->unit->step * 0x1p-16), length = time - s->at.time;
    if (length < 2 * gap) return true;
    EACH_STATE(i) s->next_states[i] += gap / length * (s->states[i] - s->next_states[i]);
    return look(s, time - gap, ALL);
}

/* Ends a substep just after its first crossing. An ideal switch magnifies whatever it is late by, so the last gap, which is
 * within the tolerance, is narrowed further along a straight line. The end keeps clear of an indicator of exactly zero,
 * which models take for either side. */
static bool locate(Solver *s, Span *span, Which which) {
    Span before = {span->from, span->from, s->at.time}, after = *span;
    if (!narrow(s, &before, &after, which)) return false;
    double *later_states = memcpy(s->scratch[0], s->next_states, s->state_count * sizeof(double)), low = 0, high = 1;
    while ((high - low) * (after.to - before.to) > PRECISION * (span->to - span->from)) {
        double middle = (low + high) / 2;
        if (!look(s, between(s, before, after, later_states, middle).end_time, which)) return false;
        *(has_crossed(s, which | PAST_ZERO) ? &high : &low) = middle;
    }
    if (which == PROMPT && !look_before(s, between(s, before, after, later_states, low).end_time)) return false;
    *span = between(s, before, after, later_states, smaller(2 * high - low, 1));
    return point_evaluate(s, span->end_time);
}

static bool confirm_located(Solver *s, double time) {
    if (!read_again(s, time, false)) return false;
    s->turns_back += !has_crossed(s, ALL);
    return true;
}

/* Just after a crossing, the model has caught up a moment before, so what turns on asking again does not lag. The indicator
 * of a `delay` does that: it shows that a jump is due, until the model drops that from its history. To take it for lagging
 * would make the model drop history that the tries still need.
 *
 * But one that compares a fresh value with an old one may seem to cross a moment after each catching up, without end.
 * To ask at the end of the whole substep shows that it lags. */
bool crossings_end_span(Solver *s, Span *span) {
    if (s->turns_back >= MOST_TURNS_BACK && has_crossed(s, PROMPT)) {
        s->turns_back = 0;
        if (!crossings_confirm(s, span->end_time)) return false;
    }
    if (has_crossed(s, PROMPT)) {
        if (!locate(s, span, PROMPT)) return false;
        if (!has_crossed(s, LAGGING)) return confirm_located(s, span->end_time);
    } else if (!crossings_confirm(s, span->end_time)) return false;
    return !has_crossed(s, LAGGING) || (locate(s, span, ALL) && read_again(s, span->end_time, false));
}

/* Whether the present slopes may bring about a crossing within so short a time. */
bool crossings_are_near(Solver *s, double h) {
    EACH_STATE(i) s->next_states[i] = s->states[i] + h * s->slopes[i] / (1 + h * fabs(s->diagonal[i]));
    return !point_confine(s, h) || !look(s, s->at.time + h, PROMPT) || has_crossed(s, PROMPT);
}
