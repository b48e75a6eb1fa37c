/* Frees a slow state that a Jacobian which is too stiff holds still.
 *
 * Within a nudge of a very stiff limit, the nudge crosses that limit. The state then stops short of it by less than the
 * tolerance, so no error test fails, and whatever happens at the limit never does. No length of nudge is short enough for
 * all models. So such a state takes its substep by the implicit Euler rule, solved by halving, which needs no Jacobian.
 */
#include "solver.h"

enum { MOST_HALVINGS = 64 };

/* Whether a state has kept a slope that is more than rounding noise, and has not moved by it. */
bool holds_show(const Solver *s, int i, double h) {
    double motion = h * s->slopes[i];
    return fabs(s->defects[i] - motion) < fabs(motion) / 4 && fabs(motion) > 0x1p-48 * size_of(s, i) * (1 + h * fabs(s->diagonal[i]));
}

/* How much further the slope at `next_states` would take a state than it has gone, as a share of its motion. */
static double shortfall(const Solver *s, int i, double h) {
    return (h * s->next_slopes[i] - (s->next_states[i] - s->states[i])) / (h * s->slopes[i]);
}

/* Each state's goal lies between `reached` and `beyond`. The first try is a little past where the Jacobian has it, and
 * the second is the whole way. So a Jacobian that is right costs one evaluation, and a state that moves freely two. */
static bool search(Solver *s, double h, double time, double *reached, double *beyond) {
    for (int round = 0; round < MOST_HALVINGS; round++) {
        bool is_open = false;
        EACH_STATE(i) {
            double share = round > 1 ? 0.5 : round ? 1 : smaller(4 / (1 + h * fabs(s->diagonal[i])), 1);
            s->next_states[i] = reached[i] + share * (beyond[i] - reached[i]);
            if (round > 1 && (s->next_states[i] == reached[i] || s->next_states[i] == beyond[i])) s->next_states[i] = beyond[i] = reached[i];
            is_open |= reached[i] != beyond[i];
        }
        if (!is_open) break;
        if (!model_place(s, time, s->next_states) || !model_slopes(s, s->next_slopes)) return false;
        EACH_STATE(i) if (reached[i] != beyond[i]) {
            double rest = shortfall(s, i, h);
            if (rest > -0x1p-8) reached[i] = s->next_states[i];
            if (rest < 0x1p-8) beyond[i] = round ? s->next_states[i] : reached[i];
        }
    }
    return true;
}

/* What a state had missed, the Jacobian has given to those that its limit feeds. A large share they have kept only if their
 * own defect shows it. */
static void take_back(Solver *s, int j, double gain) {
    Columns matrix = s->jacobian.matrix;
    ENTRIES(e, matrix, j) {
        int i = matrix.rows[e];
        double change = gain * matrix.values[e] / s->diagonal[j];
        if (i != j && fabs(change) <= 2 * larger(s->tolerance * size_of(s, i), fabs(s->defects[i]))) s->next_states[i] += change;
    }
}

bool holds_free(Solver *s, double h, double time) {
    double *reached = s->scratch[0], *beyond = s->scratch[1];
    bool is_any_held = false;
    if (is_stiff(s, h)) EACH_STATE(i) {
        double x = s->next_states[i], goal = s->states[i] + h * s->next_slopes[i];
        bool is_held = h * s->diagonal[i] < -4 && holds_show(s, i, h) && shortfall(s, i, h) > 0.5 &&
                       fabs(goal - x) <= s->tolerance * size_of(s, i);
        if (is_in_range(s, i, x)) goal = smaller(larger(goal, s->least[i]), s->most[i]);
        reached[i] = x, beyond[i] = is_held ? goal : x, is_any_held |= is_held;
    }
    if (!is_any_held) return true;
    double *held_at = memcpy(s->scratch[2], s->next_states, s->state_count * sizeof(double));
    if (!search(s, h, time, reached, beyond)) return false;
    memcpy(s->next_states, reached, s->state_count * sizeof(double));
    EACH_STATE(j) if (reached[j] != held_at[j]) take_back(s, j, reached[j] - held_at[j]);
    if (!point_confine(s, h)) return false;
    return point_evaluate(s, time);
}
