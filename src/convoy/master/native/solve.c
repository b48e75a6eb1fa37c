/* One Newton step:  guess = last answer + model(guessed inputs - consumed inputs),  row by row for the whole loop.
 * So a correction crosses every hop in one round. Where no input has changed, a guess keeps every bit. */
#include "solver.h"

/* Guesses are calm up to the first block in which one has just moved by this share of its signal's range. */
static const double CALM = 0.05;
enum { SLACK_STEPS = 192 }; /* a window is cut only once it reaches so much too far */
enum { MOST_ORDER = 2, SAMPLES = MOST_ORDER + 3, LEAST_STRIDE = 8 };

void use_models_of(Solver *solver, Size block) {
    const Model *models = models_at(solver, block);
    for (int s = 0; s < solver->signal_count; s++)
        if (models[s].block == block) solver->current[s] = models + s;
}

/* A change that would go far outside the signal's range is not believed. An integer stays within it. */
static inline Number corrected(const Signal *signal, Number answer, double change) {
    double sum = value_of(signal, answer) + change, margin = 2 * (signal->high - signal->low);
    if (!(sum >= signal->low - margin && sum <= signal->high + margin)) return answer;
    return signal->is_float ? (Number){.value = sum} : (Number){(int64_t)fmin(fmax(sum, signal->low), signal->high)};
}

static inline void find_deviations(Solver *solver, const Member *member, Size step) {
    Number *consumed = consumed_at(solver, step);
    int p = member->first_pin;
    for (; p < member->first_pin + member->crossing_pins; p++) {
        const Signal *signal = solver->signals + solver->pins[p].signal;
        Number input = guessed_input(solver, solver->pins + p, step);
        if (step > member->answered) consumed[p] = input;
        solver->deviations[p] = input.bits != consumed[p].bits ? value_of(signal, input) - value_of(signal, consumed[p]) : 0;
    }
    for (; p < member->first_pin + member->pins; p++) {
        Size row = row_read(solver->pins + p, step);
        solver->deviations[p] = row > solver->front ? changes_at(solver, row)[solver->pins[p].signal] : 0;
    }
}

/* Where a group has no answer yet, one is made up that leaves the guess as it is, apart from `offsets`, which joins
 * it to the last true one. From then on, its model stands in for it there too. */
static inline void guess_signals(Solver *solver, const Member *member, Size step, bool is_new) {
    Number *guesses = guesses_at(solver, step), *answers = answers_at(solver, step);
    double *changes = changes_at(solver, step);
    for (int s = member->first_signal; s < member->first_signal + member->signals; s++) {
        const Model *model = solver->current[s];
        double change = 0;
        if (model->term_count && solver->uses_models) change = respond(model, solver->states + s, solver->deviations, step);
        if (model->is_whole) change = rint(change);
        changes[s] = change;
        const Signal *signal = solver->signals + s;
        if (s >= member->first_signal + member->sent_signals) continue;
        Number guess, before = guesses[s];
        if (step <= member->proven) {
            guess.bits = row_at(member->rows, step)[signal->cell];
        } else if (step <= member->answered) {
            guess = change && signal->is_float != model->is_whole ? corrected(signal, answers[s], change) : answers[s];
        } else if (signal->is_float) {
            guess = is_new || !solver->offsets[s] ? before : corrected(signal, before, solver->offsets[s]);
            answers[s].value = guess.value - change;
        } else {
            answers[s] = guess = step - 1 > solver->front ? guesses_at(solver, step - 1)[s] : before;
        }
        guesses[s] = guess;
        if (signal->is_float && !is_new) {
            solver->offsets[s] = guess.value - before.value;
            solver->moved[s] += fabs(solver->offsets[s]);
        }
    }
}

static void solve_step(Solver *solver, Size step, bool is_new) {
    if ((step - 1) % BLOCK_STEPS == 0) use_models_of(solver, (step - 1) / BLOCK_STEPS);
    for (const Member *member = solver->members; member < solver->members + solver->member_count; member++) {
        find_deviations(solver, member, step);
        guess_signals(solver, member, step, is_new);
    }
}

static bool is_calm(Solver *solver) {
    bool calm = true;
    for (int s = 0; s < solver->signal_count; s++) {
        calm &= !(solver->moved[s] > CALM * BLOCK_STEPS * (solver->signals[s].high - solver->signals[s].low));
        solver->moved[s] = 0;
    }
    return calm;
}

static Number known(const Solver *solver, int s, Size step) {
    const Signal *signal = solver->signals + s;
    if (step > solver->front) return guesses_at(solver, step)[s];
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
        guesses_at(solver, step)[s] = change && isfinite(change) ? (Number){.value = held.value + change} : held;
    }
}

void solve(Solver *solver, Size wanted_end, Size reach) {
    for (int s = 0; s < solver->signal_count; s++) {
        solver->current[s] = &solver->signals[s].oldest;
        solver->states[s] = (State){0}, solver->moved[s] = solver->offsets[s] = 0;
    }
    use_models_of(solver, solver->front / BLOCK_STEPS);
    Size calm_end = -1;
    for (Size step = solver->front + 1; step <= solver->end; step++) {
        solve_step(solver, step, false);
        if (calm_end < 0 && (step % BLOCK_STEPS == 0 || step == solver->end) && !is_calm(solver)) {
            calm_end = Py_MAX(solver->front, (step - 1) / BLOCK_STEPS * BLOCK_STEPS);
            solver->end = Py_MIN(solver->end, calm_end + reach + SLACK_STEPS);
        }
        if (step % BLOCK_STEPS == 0) /* a state that decays would become subnormal, and slow */
            for (int s = 0; s < solver->signal_count; s++)
                if (!(fabs(solver->states[s].x0) + fabs(solver->states[s].x1) + fabs(solver->states[s].y) > 1e-60))
                    solver->states[s] = (State){0};
    }
    Size old_end = solver->end;
    solver->end = Py_MAX(old_end, Py_MIN(wanted_end, (calm_end < 0 ? old_end : calm_end) + reach));
    for (Member *member = solver->members; member < solver->members + solver->member_count; member++) {
        member->answered = old_end;
        for (int s = member->first_signal; s < member->first_signal + member->sent_signals; s++)
            extrapolate(solver, s, old_end, solver->end);
    }
    for (Size step = old_end + 1; step <= solver->end; step++) solve_step(solver, step, true);
    for (int m = 0; m < solver->member_count; m++) solver->members[m].answered = solver->end;
}
