/* Where a loop's proof stops, and what its groups make of a last bit. Also which signals hunt. */
#include "solver.h"

enum { WATCHED_STEPS = 128 };
static const double LAST_BIT = 0x1p-52, FINE = 1e-10, JUMP = 1e-7; /* of a signal's size */
static const double NOISY = 1e3; /* no fixed-step model that was tried amplified a change so much, unless briefly */

static inline double size_of(const Signal *signal) { return fmax(fmax(-signal->proven_low, signal->proven_high), 0); }

/* As a share of the signal's size. Any change of an integer is a whole one. */
static inline double change_of(const Signal *signal, Number old, Number new) {
    if (old.bits == new.bits) return 0;
    return signal->is_float ? fabs(new.value - old.value) / size_of(signal) : 1;
}

/* Counts a signal once in a round, however many read it. */
static inline void count(Count *count, Size round) {
    count->rounds += count->last_round != round, count->last_round = round;
}

static inline Number consumed_at(const Solver *solver, int p, Size step) {
    return solver->pins[p].consumed[slot_of(solver, step)];
}

/* The first step from `step` on at which a pin's guess has, or has not, just changed. */
static Size first_step(const Solver *solver, int p, Size step, Size last, bool changed) {
    const Pin *pin = solver->pins + p;
    step = rounded_down(step + pin->schedule.stride - 1, pin->schedule.stride);
    while (step <= last && (consumed_at(solver, p, step).bits != guessed_input(solver, pin, step).bits) != changed)
        step += pin->schedule.stride;
    return step;
}

void watch_stops(Solver *solver, Size round, Size near_steps) {
    Size last = Py_MIN(solver->end, solver->front + near_steps), step;
    for (int p = 0; p < solver->pin_count; p++) {
        const Pin *pin = solver->pins + p;
        if (!pin->tap || (step = first_step(solver, p, solver->front + 1, last, true)) > last) continue;
        Signal *signal = solver->signals + pin->signal;
        if (step == solver->front + 1) count(&signal->seen.stops, round);
        if (pin->tap->conversion.resolution) continue;
        if (change_of(signal, consumed_at(solver, p, step), guessed_input(solver, pin, step)) < JUMP)
            count(&signal->seen.slips, round);
        /* What follows from a jump stays changed. A stepped signal soon has an old value again. */
        else if (signal->changed_step <= step && (!signal->is_float || first_step(solver, p, step, last, false) <= last))
            count(&signal->seen.jumps, round);
    }
}

void watch_levels(Solver *solver, Signal *signal, Size first, Size last) {
    Number level = signal->answers[slot_of(solver, first)], before = level;
    for (Size step = first + 1, changes = 0; step <= last && changes < WATCHED_STEPS; step++) {
        Number now = signal->answers[slot_of(solver, step)];
        if (now.bits == level.bits) continue;
        if (now.bits == before.bits && change_of(signal, level, now) > JUMP) signal->hunted_step = step;
        before = level, level = now, changes++;
    }
}

/* Compares a member's new answer with its last, for as long as their inputs differ only finely. */
void watch_noise(Solver *solver, Member *member, Size first, Size last, const Number *inputs, const Number *signals) {
    Size from = Py_MAX(first, solver->front + 1), end = Py_MIN(Py_MIN(last, member->truly_answered), from + WATCHED_STEPS);
    for (int i = 0, s = member->first_signal; i < member->sent_signals; i++, s++) {
        Signal *signal = solver->signals + s;
        Size step = from, known = Py_MIN(last, member->truly_answered);
        while (step <= known && signal->answers[slot_of(solver, step)].bits == signals[(step - first) * member->sent_signals + i].bits) step++;
        signal->changed_step = step <= known ? step : MAX_STEP;
    }
    member->truly_answered = last, member->answers++;
    double given = 0;
    for (Size step = from; step <= end; step++) {
        for (int p = member->first_pin; p < member->first_pin + member->crossing_pins; p++) {
            if (!schedule_is_due(&solver->pins[p].schedule, step)) continue;
            Number input = inputs[(step - first) * member->wiring->cells + solver->pins[p].number];
            double change = change_of(solver->signals + solver->pins[p].signal, consumed_at(solver, p, step), input);
            if (change > given) given = change;
        }
        if (given > FINE) break;
        for (int i = 0, s = member->first_signal; given && i < member->sent_signals; i++, s++) {
            Signal *signal = solver->signals + s;
            Number answer = signals[(step - first) * member->sent_signals + i];
            double change = change_of(signal, signal->answers[slot_of(solver, step)], answer);
            /* One that leaps between a few levels at a last bit is rounding residue, and its leaps are last bits too. */
            if (signal->is_float && change > NOISY * fmax(given, LAST_BIT))
                count(hunts(solver, signal) ? &signal->seen.slips : &signal->seen.noises, member->answers);
        }
    }
}

PyObject *take_seen(Signal *signal) {
    Seen seen = signal->seen;
    signal->seen = (Seen){0};
    return Py_BuildValue("(nnnnd)", seen.stops.rounds, seen.slips.rounds, seen.jumps.rounds, seen.noises.rounds,
                         signal->is_float ? size_of(signal) : 0.0);
}
