/* A model is followed only as far as it foretold its signal's last answer, so a bad fit is little worse than none. */
#include "solver.h"

static const double FINE = 1e-13; /* of a signal's size. Smaller changes are mostly its rounding. */
static const double LEAST = 1e-3, MOST_CHANGE = 4, MEMORY = 10; /* the last in verdicts */

/* `share` is how much came of what was foretold. Below a half, no change would have been the better guess. */
static void judge(Signal *signal, double *trust, double share) {
    if (share < 0.5 || share > 1.2) *trust = fmin(fmax(*trust * fmin(fmax(share, 1 / MOST_CHANGE), MOST_CHANGE), LEAST), 1);
    signal->doubt += (1 - *trust - signal->doubt) / MEMORY;
}

void judge_models(Solver *solver, const Member *member, Size first, Size from, Size last, const Number *signals) {
    for (int i = 0, s = member->first_signal; i < member->sent_signals; i++, s++) {
        Signal *signal = solver->signals + s;
        double foretold = 0, agreed = 0, fine = FINE * fmax(-signal->low, signal->high);
        if (signal->is_rounded && signal->decimals <= MOST_DECIMALS) fine = fmax(fine, 4 / TENS[signal->decimals]);
        for (Size step = from; step <= last; step++) {
            double old = value_of(signal, signal->answers[slot_of(solver, step)]);
            double guessed = value_of(signal, signal->guesses[slot_of(solver, step)]) - old;
            foretold += guessed * guessed;
            agreed += guessed * (value_of(signal, signals[(step - first) * member->sent_signals + i]) - old);
            if (step % BLOCK_STEPS && step < last) continue;
            if (foretold > BLOCK_STEPS * fine * fine) judge(signal, trusts_at(solver, (step - 1) / BLOCK_STEPS) + s, agreed / foretold);
            foretold = agreed = 0;
        }
    }
}
