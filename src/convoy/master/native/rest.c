/* A loop that settles comes to rest where its steps round to nothing. Guesses that go on by a few last bits can be just
 * as consistent, each lured on by the others. The proof would then push that error ahead of it, a hop a round, for good. */
#include "solver.h"

enum { NEAR_STEPS = 8, LURED_ROUNDS = 8 };
static const double FINE = 1e-12; /* of a signal's size */

void hold_at_rest(Solver *solver, Signal *signal) {
    const Member *member = solver->members + signal->member;
    if (!signal->guesses || !signal->is_float || member->proven == signal->rest.step) return;
    Number held = {row_at(member->rows, member->proven)[signal->cell]};
    Size step = member->proven + 1, near = Py_MIN(member->proven + NEAR_STEPS, solver->end);
    while (step <= near && signal->guesses[slot_of(solver, step)].bits == held.bits) step++;
    bool is_lured = step <= near && held.bits == signal->rest.value.bits;
    signal->rest = (Rest){member->proven, held, is_lured ? signal->rest.rounds + 1 : 0};
    if (signal->rest.rounds < LURED_ROUNDS) return;
    signal->rest.rounds = 0;
    double fine = FINE * fmax(-signal->proven_low, signal->proven_high);
    for (; step <= solver->end && fabs(signal->guesses[slot_of(solver, step)].value - held.value) <= fine; step++)
        signal->guesses[slot_of(solver, step)] = held;
}
