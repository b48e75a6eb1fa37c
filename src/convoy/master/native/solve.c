/* One Newton step:  guess = last answer + model(guessed inputs - consumed inputs),  row by row for the whole loop.
 * So a correction crosses every hop in one round. Where no input has changed, a guess keeps every bit. */
#include "solver.h"

/* Guesses are calm up to the first block in which one has just moved by this share of its signal's range. */
static const double CALM = 0.05;
/* In plain relaxation, a smaller correction is left out: a solver with a tolerance would often round it away. */
static const double COARSE = 1e-5;
static const double FAR = 0.05, SPARE_SHARE = 0.5; /* see change_at_limit; the first is a share of a range */
enum { SLACK_STEPS = 192 }; /* a window is cut only once it reaches so much too far */
enum { LINE_STEPS = 8 };   /* in a line of the cache */
enum { MOST_ORDER = 2, SAMPLES = MOST_ORDER + 3, LEAST_STRIDE = 8 };

void use_models_of(Solver *solver, Size block) {
    const Model *models = models_at(solver, block);
    solver->trusted = trusts_at(solver, block);
    for (int s = 0; s < solver->signal_count; s++)
        if (models[s].block == block) solver->current[s] = models + s;
}

void begin_pass(Solver *solver, Size block) {
    for (int s = 0; s < solver->signal_count; s++) solver->current[s] = &solver->signals[s].oldest, solver->states[s] = (State){0};
    for (Size each = solver->front / BLOCK_STEPS; each <= Py_MIN(block, solver->end / BLOCK_STEPS); each++) use_models_of(solver, each);
}

/* A change that would go far outside the signal's range is not believed. An integer stays within it. */
static inline Number corrected(const Signal *signal, Number answer, double change) {
    double sum = value_of(signal, answer) + change, margin = 2 * (signal->high - signal->low);
    if (!(sum >= signal->low - margin && sum <= signal->high + margin)) return answer;
    return signal->is_float ? (Number){.value = on_its_side(signal, sum)} : (Number){(int64_t)fmin(fmax(sum, signal->low), signal->high)};
}

static inline double crossing_deviation(const Solver *solver, const Pin *pin, Size step, Number input) {
    Number *consumed = pin->consumed + slot_of(solver, step);
    if (step > solver->members[pin->member].answered) *consumed = input;
    return difference_at(solver, pin, input, *consumed);
}

static __attribute__((noinline)) double deviation_of(const Solver *solver, const Pin *pin, Size step) {
    if (!schedule_is_due(&pin->schedule, step)) return solver->deviations[pin - solver->pins];
    if (pin->tap) return crossing_deviation(solver, pin, step, guessed_input(solver, pin, step));
    return SCHEDULE_MEAN(&pin->schedule, step, row, row > solver->front ? changes_at(solver, row)[pin->signal] : 0);
}

void keep_as_spare(Signal *signal, const Model *model) {
    Spare *spare = &signal->spare;
    spare->model = *model;
    for (int i = 0; i < model->term_count; i++) spare->pins[i] = model->terms[i].pin, spare->model.terms[i].pin = i;
}

/* An output at a limit has a model without terms. Guesses that have run far off put many there, and then only creep
 * back. So it is taken to leave the limit once its pins move far, and to follow its spare model in part. */
static double change_at_limit(const Solver *solver, Signal *signal, Size step) {
    Spare *spare = &signal->spare;
    double deviations[MODEL_TERMS];
    for (int i = 0; i < spare->model.term_count; i++) {
        const Signal *from = solver->signals + solver->pins[spare->pins[i]].signal;
        double deviation = solver->deviations[spare->pins[i]], far = FAR * (from->high - from->low);
        deviations[i] = far > 0 && fabs(deviation) > far ? SPARE_SHARE * (deviation - copysign(far, deviation)) : 0;
    }
    double change = respond(&spare->model, &spare->state, deviations, step);
    if (!change || !signal->answers || step > solver->members[signal->member].answered) return change;
    double answer = value_of(signal, signal->answers[slot_of(solver, step)]);
    return fmax(fmin(change, fmax(signal->high - answer, 0)), fmin(signal->low - answer, 0));
}

/* Where a group has no answer yet, one is made up that leaves the guess as it is, apart from `offsets`, which joins
 * it to the last true one. From then on, its model stands in for it there too. */
static inline __attribute__((always_inline)) void guess_signal(const Solver *solver, int s, Size step, bool is_new) {
    const Model *model = solver->current[s];
    double change = 0;
    Signal *signal = solver->signals + s;
    const Member *member = solver->members + signal->member;
    if (model->term_count) change = solver->trusted[s] * respond(model, solver->states + s, solver->deviations, step);
    else if (signal->spare.model.term_count) change = change_at_limit(solver, signal, step);
    if (change && signal->rounding.is_foretold && model->term_count && solver->trusted[s] == 1 && !is_new && step <= member->truly_answered)
        change = rounded_change(solver, s, step, change);
    if (model->quantum) change = model->is_whole ? rint(change) : fabs(change) < model->quantum / 2 ? 0 : change;
    if (!solver->is_newton && signal->is_float && fabs(change) < COARSE * (signal->high - signal->low)) change = 0;
    changes_at(solver, step)[s] = change;
    if (!signal->guesses) return;
    Size slot = slot_of(solver, step);
    Number guess, before = signal->guesses[slot], *answer = signal->answers + slot;
    if (step <= member->proven) {
        guess.bits = row_at(member->rows, step)[signal->cell];
    } else if (step <= member->answered) {
        guess = change && signal->is_float != model->is_whole ? corrected(signal, *answer, change) : *answer;
        if (signal->is_rounded) guess.value = to_decimals(with_decimals(guess.value, decimals_of(answer->value)));
    } else if (signal->is_float) {
        guess = is_new || !solver->offsets[s] ? before : corrected(signal, before, solver->offsets[s]);
        *answer = corrected(signal, guess, -change);
        if (signal->is_rounded) answer->value = with_decimals(answer->value, signal->decimals);
    } else {
        *answer = guess = !is_new && step - 1 > solver->front ? signal->guesses[slot_of(solver, step - 1)] : before;
    }
    signal->guesses[slot] = guess;
    /* Its own group's pins see what is left of the change after rounding, as those of other groups do. */
    if (change && signal->is_float) changes_at(solver, step)[s] = guess.value - (signal->is_rounded ? to_decimals(answer->value) : answer->value);
    if (signal->is_float && !is_new) {
        solver->offsets[s] = guess.value - before.value;
        solver->moved[s] += fabs(solver->offsets[s]);
    }
}

/* A pin with no delay sees its signal's new guess within the step. */
static __attribute__((noinline)) void guess_in_order(const Solver *solver, Size step, bool is_new) {
    for (Signal **signal = solver->in_order; signal < solver->in_order + solver->signal_count; signal++) {
        guess_signal(solver, *signal - solver->signals, step, is_new);
        for (int p = (*signal)->first_at_once; p >= 0; p = solver->pins[p].next_at_once)
            solver->deviations[p] = deviation_of(solver, solver->pins + p, step);
    }
}

/* A processor cannot foresee so many rings by itself. */
static inline void prefetch(const Solver *solver, Size step) {
    Size slot = slot_of(solver, step);
    for (const Pin *pin = solver->pins; pin < solver->pins + solver->pin_count; pin++)
        if (pin->consumed) __builtin_prefetch(pin->consumed + slot);
    for (const Signal *signal = solver->signals; signal < solver->signals + solver->signal_count; signal++)
        if (signal->guesses) __builtin_prefetch(signal->guesses + slot), __builtin_prefetch(signal->answers + slot);
}

static inline __attribute__((always_inline)) void solve_step(Solver *solver, Size step, bool is_new) {
    if ((step - 1) % BLOCK_STEPS == 0) use_models_of(solver, (step - 1) / BLOCK_STEPS);
    if (step % LINE_STEPS == 0) prefetch(solver, step + 2 * LINE_STEPS);
    const Solver fixed = *solver;
    for (int p = 0; p < fixed.pin_count; p++) {
        const Pin *pin = fixed.pins + p;
        fixed.deviations[p] = reads_a_plain_guess(&fixed, pin, step) ? crossing_deviation(&fixed, pin, step, plain_guess(&fixed, pin, step))
                                                                     : deviation_of(solver, pin, step);
    }
    if (fixed.in_order) guess_in_order(solver, step, is_new);
    else for (int s = 0; s < fixed.signal_count; s++) guess_signal(&fixed, s, step, is_new);
}

/* A signal without a model is not heard. Modes, counters and rounding residue leap over their whole range, and if that
 * matters, others move too. */
static bool is_calm(Solver *solver) {
    bool calm = true;
    for (int s = 0; s < solver->signal_count; s++) {
        const Signal *signal = solver->signals + s;
        calm &= !(solver->current[s]->term_count && solver->moved[s] > CALM * BLOCK_STEPS * (signal->high - signal->low));
        solver->moved[s] = 0;
    }
    return calm;
}

static Number known(const Solver *solver, int s, Size step) {
    const Signal *signal = solver->signals + s;
    if (step > solver->front) return signal->guesses[slot_of(solver, step)];
    return (Number){row_at(solver->members[signal->member].rows, step)[signal->cell]};
}

/* Continues a signal by the polynomial whose first dropped terms are least. For one that jumps, that is a constant. */
static void extrapolate(Solver *solver, int s, Size last, Size end) {
    Size first = solver->members[solver->signals[s].member].rows->first;
    Size stride = Py_MIN(Py_MAX(end - last, LEAST_STRIDE), (last - first) / (SAMPLES - 1));
    Number held = known(solver, s, last);
    double differences[SAMPLES], least = INFINITY, weight = 1;
    int best = 0;
    if (solver->signals[s].is_float && stride > 0) {
        for (int i = 0; i < SAMPLES; i++) differences[i] = known(solver, s, last - i * stride).value;
        for (int order = 1; order < SAMPLES; order++)
            for (int i = SAMPLES - 1; i >= order; i--) differences[i] = differences[i - 1] - differences[i];
        for (int order = 0; order <= MOST_ORDER; order++) {
            weight *= ((double)(end - last) / stride + order) / (order + 1);
            double error = weight * (fabs(differences[order + 1]) + (order ? fabs(differences[order + 2]) / 2 : 0));
            if (error < least) least = error, best = order;
        }
    }
    for (Size step = last + 1; step <= end; step++) {
        double strides = (double)(step - last) / (best ? stride : 1), change = 0;
        for (int term = best; term > 0; term--) change = (change + differences[term]) * ((strides + term - 1) / term);
        Number guess = change && isfinite(change) ? (Number){.value = on_its_side(solver->signals + s, held.value + change)} : held;
        solver->signals[s].guesses[slot_of(solver, step)] = guess;
    }
}

/* A state that decays would become subnormal, and slow. */
static void flush(State *state) {
    double size = fabs(state->y);
    for (int j = 0; j < MODEL_ORDER; j++) size += fabs(state->x[j]);
    if (!(size > 1e-60)) *state = (State){0};
}

void solve(Solver *solver, Size wanted_end, Size reach, const Number *earlier, Size earlier_cells) {
    begin_pass(solver, solver->front / BLOCK_STEPS);
    for (int s = 0; s < solver->signal_count; s++) solver->signals[s].spare.state = (State){0}, solver->moved[s] = solver->offsets[s] = 0;
    memset(solver->deviations, 0, solver->pin_count * sizeof *solver->deviations);
    Size calm_end = -1;
    for (Size step = solver->front + 1; step <= solver->end; step++) {
        solve_step(solver, step, false);
        if (calm_end < 0 && (step % BLOCK_STEPS == 0 || step == solver->end) && !is_calm(solver)) {
            calm_end = Py_MAX(solver->front, (step - 1) / BLOCK_STEPS * BLOCK_STEPS);
            solver->end = Py_MIN(solver->end, calm_end + reach + SLACK_STEPS);
        }
        if (step % BLOCK_STEPS == 0)
            for (int s = 0; s < solver->signal_count; s++) flush(solver->states + s), flush(&solver->signals[s].spare.state);
    }
    for (int s = 0; s < solver->signal_count; s++) hold_at_rest(solver, solver->signals + s);
    Size old_end = solver->end, sent = 0, column = 0;
    for (int m = 0; m < solver->member_count; m++) sent += solver->members[m].sent_signals;
    solver->end = Py_MAX(old_end, Py_MIN(wanted_end, (calm_end < 0 ? old_end : calm_end) + reach));
    for (Member *member = solver->members; member < solver->members + solver->member_count; member++) {
        member->answered = old_end;
        for (int s = member->first_signal; s < member->first_signal + member->sent_signals; s++, column++) {
            Size step = old_end;
            for (Size at; step < solver->end && (at = (step - solver->front) * sent + column) < earlier_cells;)
                solver->signals[s].guesses[slot_of(solver, ++step)] = earlier[at];
            extrapolate(solver, s, step, solver->end);
        }
    }
    for (Size block = (old_end + BLOCK_STEPS - 1) / BLOCK_STEPS; block * BLOCK_STEPS < solver->end; block++)
        for (int s = 0; s < solver->signal_count; s++) trusts_at(solver, block)[s] = first_trust(solver->signals + s);
    solver->solves++;
    for (Size step = old_end + 1; step <= solver->end; step++) solve_step(solver, step, true);
    for (int m = 0; m < solver->member_count; m++) solver->members[m].answered = solver->end;
}
