/* Where each answer lay between two of its signal's values, before its unit rounded it.
 *
 * A model foretells a change of a fraction of a last bit, or of a level. Whether that flips the output depends on what
 * the rounding left over, which no unit shows. But each answer that flips, or does not, narrows that remainder down. */
#include "solver.h"

static const double SMOOTH_ERROR = 0.01, STEPPED_ERROR = 0.1; /* of what a model foretells */
static const double MOST_BITS = 1e6, MOST_LEVELS = 4;         /* a larger change is not foretold to one of them */
/* Of its last verdicts. An output that is rounded several times has no one remainder, and a false flip costs rounds. */
static const double MOST_MISSES = 0.25, HOPELESS = 0.45, MEMORY = 200;
enum { TRIED_ANSWERS = 48, RETRY_ANSWERS = 256 }; /* a hopeless signal is followed for so many answers out of so many */

/* The distance between its values. */
static inline double grain_of(const Signal *signal, const Model *model, Number near) {
    if (!signal->is_float) return 1;
    return model->quantum ? signal->rounding.level : (Number){near.bits & 0x7FF0000000000000}.value * 0x1p-52;
}

/* Whether the output is one of its unit's states, so that a rounding stays in it. */
static inline bool is_state(const Model *model) {
    return !model->quantum && model->order && model->order <= MODEL_ORDER && is_indirect(model);
}

/* Adds a rounding to the model as if a pin had pushed that state. What the state behind it loses in a step is told by
 * a pin that does so, or else is the faster decay. */
static inline void keep_rounding(const Model *model, State *state, double rounding) {
    double behind = 0, sum = model->decay[0], product = model->decay[1];
    if (model->order > 1) {
        behind = sum * sum > 4 * product ? (sum + sqrt(sum * sum - 4 * product)) / 2 : sum;
        EACH_TERM(model)
            if (fabsf(term->weights[2]) < fabsf(term->weights[0]) / 2) behind = term->weights[2] / term->weights[0];
    }
    state->y += rounding, state->x[0] += (1 + behind) * rounding, state->x[1] += behind * rounding;
    for (int j = 0; j < model->order; j++) state->x[j] -= model->decay[j] * rounding;
}

/* `shift` is what was foretold less what came, and `error` how wrong the former may be, both in grains. */
static inline void narrow(Rounding *rounding, Remainder *remainder, double shift, double error) {
    bool was_right = fabs(shift + (remainder->from_below - remainder->from_above) / 2) < 0.5;
    if (was_right != (fabs(shift) < 0.5)) rounding->misses += (!was_right - rounding->misses) / MEMORY;
    double below = remainder->from_below + shift - error, above = remainder->from_above - shift - error;
    below = below > 0 ? below : 0, above = above > 0 ? above : 0;
    *remainder = below + above <= 1 ? (Remainder){below, above} : (Remainder){0};
}

/* Compares one new answer with what its model foretold. Gives whether they were near enough to learn from. */
static inline bool compare(const Solver *solver, int s, Size step, Number answer, double came) {
    Signal *signal = solver->signals + s;
    const Model *model = solver->current[s];
    State *state = solver->states + s;
    double before = state->y, change = model->term_count ? respond(model, state, solver->deviations, step) : 0, fresh = change;
    if (!came && !change) return true;
    double *level = &signal->rounding.level, least = model->quantum / 4;
    if (least && fabs(came) > least && (fabs(came) < 0.9 * *level || *level < least)) *level = fabs(came);
    if (model->term_count && is_state(model)) keep_rounding(model, state, came - change), fresh -= before;
    double grains = 1 / grain_of(signal, model, answer), error = (model->quantum ? STEPPED_ERROR : SMOOTH_ERROR) * fabs(fresh) * grains;
    narrow(&signal->rounding, &signal->remainders[slot_of(solver, step)].remainder, (change - came) * grains, error);
    return error < 1;
}

/* Gives whether there is any. A reader's own resolution hides last bits, and is applied to the guess as it is. */
static bool choose_followed(Solver *solver, const Member *member) {
    bool any = false;
    for (int s = member->first_signal; s < member->first_signal + member->sent_signals; s++) {
        Rounding *rounding = &solver->signals[s].rounding;
        bool is_wanted = solver->is_newton && rounding->is_read_unrounded;
        rounding->is_foretold = is_wanted && rounding->misses < MOST_MISSES;
        any |= rounding->is_followed = is_wanted && (rounding->misses < HOPELESS || member->answers % RETRY_ANSWERS < TRIED_ANSWERS);
    }
    return any;
}

void narrow_remainders(Solver *solver, const Member *member, Size first, Size last, const Number *inputs, const Number *signals) {
    Size from = Py_MAX(first, solver->front + 1), step = from;
    Size known = choose_followed(solver, member) ? Py_MIN(last, member->truly_answered) : 0;
    begin_pass(solver, (from - 1) / BLOCK_STEPS);
    for (Size useful_step = from; step <= Py_MIN(known, useful_step + BLOCK_STEPS); step++) {
        if ((step - 1) % BLOCK_STEPS == 0) use_models_of(solver, (step - 1) / BLOCK_STEPS);
        const Number *taken = inputs + (step - first) * member->wiring->cells, *given = signals + (step - first) * member->sent_signals;
        Size slot = slot_of(solver, step);
        for (int p = member->first_pin; p < member->first_pin + member->pins; p++) {
            const Pin *pin = solver->pins + p;
            solver->deviations[p] = pin->tap ? difference_at(solver, pin, taken[pin->number], pin->consumed[slot])
                                             : SCHEDULE_MEAN(&pin->schedule, step, row, row >= from ? changes_at(solver, row)[pin->signal] : 0);
        }
        double *changes = changes_at(solver, step);
        for (int i = 0, s = member->first_signal; i < member->signals; i++, s++) {
            const Signal *signal = solver->signals + s;
            changes[s] = signal->answers ? value_of(signal, given[i]) - value_of(signal, signal->answers[slot])
                                         : respond(solver->current[s], solver->states + s, solver->deviations, step);
            if (signal->rounding.is_followed && compare(solver, s, step, given[i], changes[s])) useful_step = step;
        }
    }
    for (int s = member->first_signal; s < member->first_signal + member->sent_signals; s++)
        for (Size later = step; later <= last; later++) solver->signals[s].remainders[slot_of(solver, later)].bits = 0;
}

double rounded_change(const Solver *solver, int s, Size step, double change) {
    const Signal *signal = solver->signals + s;
    const Model *model = solver->current[s];
    double grain = grain_of(signal, model, signal->answers[slot_of(solver, step)]);
    if (!(fabs(change) < (model->quantum ? MOST_LEVELS : MOST_BITS) * grain)) return change;
    Remainder remainder = signal->remainders[slot_of(solver, step)].remainder;
    double rounded = grain * rint(change / grain + (remainder.from_below - remainder.from_above) / 2);
    if (is_state(model)) keep_rounding(model, solver->states + s, rounded - change);
    return rounded;
}
