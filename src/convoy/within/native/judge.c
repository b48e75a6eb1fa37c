/* Each signal's band, which steps lie within the bands, and how wild the rest of the window is. */
#include "relaxation.h"

enum {
    PIECE_STEPS = 16, TREND_STEPS = 448, /* with a block's own steps, those stay within CHANGE_ROWS */
    VOTES = 3,                           /* so many signals make a row wild... */
    WILD_ROWS = 32,                      /* ...and so many wild rows end the calm */
};
static const double MARGIN = 0.99; /* so that no rounding takes an input out of its declared band */
static const double CALM = 0.15;   /* of a signal's scale in the window */
static const double TAME = 3.0;    /* of its scale so far */

double band_of(const Relaxation *r, const Signal *signal) {
    double band = MARGIN * larger(r->within * size_of(signal), r->within_change * signal->trend);
    return isfinite(band) ? band : 0;
}

void note_extents(Relaxation *r, Size step) {
    const Cell *row = row_of(r, r->gave, step);
    for (Signal *signal = r->signals; signal < r->signals + r->signal_count; signal++) {
        double value = widened(&signal->reading, *row++);
        if (isfinite(value)) signal->low = smaller(signal->low, value), signal->high = larger(signal->high, value);
        else signal->last_gap = step;
    }
}

/* A trend stands in for the band's D in the block after the front's. It counts only the net change over each piece
 * of the last TREND_STEPS, so chatter adds little. By the Cauchy-Schwarz inequality it is never above D. */
void note_trends(Relaxation *r) {
    Size newest = r->front - r->front % BLOCK_STEPS;
    for (int s = 0; s < r->own_signals; s++) {
        double sum = 0;
        for (Size step = newest; is_double(r->signals + s) && step > Py_MAX(newest - TREND_STEPS, 0); step -= PIECE_STEPS) {
            double change = as_double(row_of(r, r->gave, step)[s]) - as_double(row_of(r, r->gave, step - PIECE_STEPS)[s]);
            sum += change * change;
        }
        bool has_gap = r->signals[s].last_gap > Py_MAX(newest - TREND_STEPS, 0); /* D counts no change across one */
        r->signals[s].trend = isfinite(sum) && !has_gap ? sqrt(sum / (PIECE_STEPS * CHANGE_ROWS)) : 0;
    }
}

static bool took_right_inputs(const Relaxation *r, const Member *member, Size step) {
    const Cell *took = inputs_of(r, member, member->took, step);
    for (const Pin *pin = member->pins; step % member->stride == 0 && pin < member->pins + member->pin_count; pin++, took++) {
        Cell exact = exact_input(r, pin, r->gave, step);
        if (exact == *took) continue;
        if (failed_in(member, step) || !may_take(r, pin, step, *took, exact, band_of(r, r->signals + pin->signal))) return false;
    }
    return true;
}

int accept_steps(Relaxation *r) {
    for (Size step = r->front + 1; step <= r->last; step++) {
        for (Member *member = r->members; member < r->members + r->member_count; member++) {
            if (step > member->answered + member->has_failed || !took_right_inputs(r, member, step)) return -1;
            if (step > member->answered) return member - r->members;
        }
        memcpy(row_of(r, r->guesses, step), row_of(r, r->gave, step), r->own_signals * sizeof(Cell));
        note_extents(r, r->front = step);
        if (step % BLOCK_STEPS == 0) note_trends(r);
    }
    return -1;
}

/* A row is wild if several signals came out far from their guesses. Gives the last calm step,
 * and the last step before a row that is beyond all reason. */
void find_wild_rows(const Relaxation *r, Size *calm, Size *tame) {
    const Pin *pins[r->own_signals + 1];
    const Member *owners[r->own_signals + 1];
    double sizes[r->own_signals + 1];
    int voters = 0;
    for (int s = 0; s < r->own_signals; s++) pins[s] = NULL, sizes[s] = size_of(r->signals + s);
    for (const Member *member = r->members; member < r->members + r->member_count; member++)
        for (const Pin *pin = member->pins; pin < member->pins + member->pin_count; pin++)
            if (pin->is_banded && !pins[pin->signal]) pins[pin->signal] = pin, owners[pin->signal] = member, voters++;
    int votes = Py_MAX(Py_MIN(voters, VOTES), 1), wild_rows = 0;
    *calm = *tame = r->end;
    for (Size step = r->front + 1; step <= r->end; step++) {
        int wild = 0, absurd = 0;
        for (int s = 0; s < r->own_signals; s++) {
            if (!pins[s]) continue;
            Cell guess = inputs_of(r, owners[s], owners[s]->guessed, step)[pins[s] - owners[s]->pins];
            double miss = fabs(as_double(exact_input(r, pins[s], r->guesses, step)) - as_double(guess));
            wild += miss > CALM * r->signals[s].scale, absurd += miss > TAME * sizes[s];
        }
        if (wild >= votes && ++wild_rows == WILD_ROWS) *calm = step;
        if (absurd >= votes) {
            *tame = step - 1;
            return;
        }
    }
}
