/* New guesses for a window, row by row: each unit's inputs, and what its model makes of how they differ from the last. */
#include "relaxation.h"

enum { LEAST_REPEATED_ROWS = 64, GRID_BITS = 4, KEPT_BITS = 8 };

static void find_scales(Relaxation *r) {
    for (Signal *signal = r->signals; signal < r->signals + r->signal_count; signal++)
        signal->least = signal->low, signal->most = signal->high;
    for (Size step = r->front + 1; step <= r->end; step++) {
        const Cell *row = row_of(r, r->guesses, step);
        for (Signal *signal = r->signals; signal < r->signals + r->own_signals; signal++) {
            double value = widened(&signal->reading, *row++);
            if (isfinite(value)) signal->least = smaller(signal->least, value), signal->most = larger(signal->most, value);
        }
    }
    for (Signal *signal = r->signals; signal < r->signals + r->signal_count; signal++)
        signal->scale = larger(size_of(signal), signal->most - signal->least);
}

/* A unit keeps its last pass for as long as all that pass's inputs still lie in their bands. */
static bool keeps_inputs(const Relaxation *r, const Member *member, Size step, const Cell *old, const Cell *new, const double *bands) {
    for (int p = 0; p < member->pin_count; p++) {
        const Pin *pin = member->pins + p;
        if (old[p] == new[p]) continue;
        if (!pin->is_banded || failed_in(member, step) || !may_take(r, pin, step, old[p], new[p], bands[pin->signal])) return false;
    }
    return true;
}

/* Rounds a value by at most a 32nd of its band. Its last bits are then zeros, which take no room on links and disks.
 * A signal that stands still is not rounded, and none loses its sign or its first bits. */
static Cell shortened(Cell value, double band) {
    int exponent = value >> 52 & 0x7ff, band_exponent = as_cell(band) >> 52;
    int bits = Py_MIN(52 + band_exponent - GRID_BITS - exponent, 52 - KEPT_BITS);
    if (bits <= 0 || !band_exponent || !exponent || exponent >= 0x7fe) return value;
    return (value + ((Cell)1 << (bits - 1))) >> bits << bits;
}

static void guess_inputs(const Relaxation *r, Member *member, Size step, const double *bands) {
    Cell *new = inputs_of(r, member, member->guessed, step), *old = inputs_of(r, member, member->took, step);
    size_t size = member->pin_count * sizeof(Cell);
    if (step % member->stride && step > r->first + 1) { /* a slow unit ignores them */
        memcpy(new, new - member->pin_count, size);
        return;
    }
    for (int p = 0; p < member->pin_count; p++) new[p] = exact_input(r, member->pins + p, r->guesses, step);
    if (step <= member->changed && step <= member->answered + member->has_failed) {
        if (keeps_inputs(r, member, step, old, new, bands)) {
            memcpy(new, old, size);
            return;
        }
        member->changed = step;
    }
    for (int p = 0; p < member->pin_count && !failed_in(member, step); p++) {
        const Pin *pin = member->pins + p;
        if (!pin->is_banded || !r->signals[pin->signal].trend) continue;
        Cell rounded = shortened(new[p], bands[pin->signal]);
        if (may_take(r, pin, step, rounded, new[p], bands[pin->signal])) new[p] = rounded;
    }
}

/* No correction takes a signal far beyond the values that it has had, or across a zero that it has never crossed. */
static double bounded(const Signal *signal, double value, double change) {
    double low = signal->least >= 0 ? 0 : signal->least - signal->scale / 4;
    double high = signal->most <= 0 ? 0 : signal->most + signal->scale / 4;
    return smaller(larger(value + change, smaller(low, value)), larger(high, value));
}

static void correct(const Relaxation *r, Member *member, Size step) {
    int inputs = member->inputs, outputs = member->outputs, unknowns = 2 * inputs + outputs;
    const Cell *old = inputs_of(r, member, member->took, step), *new = inputs_of(r, member, member->guessed, step);
    double *terms = member->terms, *results = terms + unknowns;
    if (member->fitted_block != block_of(step)) fit(r, member, block_of(step));
    memcpy(terms + inputs, terms, inputs * sizeof *terms), memcpy(results - outputs, results, outputs * sizeof *terms);
    for (int i = 0; i < inputs; i++) {
        int p = member->input_pins[i];
        terms[i] = widened(&member->pins[p].reading, new[p]) - widened(&member->pins[p].reading, old[p]);
    }
    for (int o = 0; o < outputs; o++) {
        int s = member->output_signals[o];
        Cell *guess = row_of(r, r->guesses, step) + s;
        double change = 0, value = as_double(*guess);
        for (int u = 0; u < unknowns; u++) change += member->weights[o * unknowns + u] * terms[u];
        results[o] = 0;
        if (change == 0 || !isfinite(value + change) || is_whole(value)) continue; /* a mode or a stop most likely stays */
        *guess = as_cell(bounded(r->signals + s, value, change));
        results[o] = as_double(*guess) - value;
    }
}

/* The shortest period with which a signal has just repeated itself, as a rolling counter does, or 0. A controller that
 * saw such a counter stand still would shut down, and the next passes would be of no use. */
static Size period_of(const Relaxation *r, int s, Size last) {
    const Cell *newest = row_of(r, r->guesses, last) + s;
    Size rows = Py_MIN(last + 1 - r->base, CHANGE_ROWS), gap = r->signal_count, still = 1;
    while (2 * still < rows && newest[-still * gap] == *newest) still++;
    for (Size period = still + 1; 2 * period <= rows; period++) {
        Size same = 0, wanted = Py_MIN(Py_MAX(period, LEAST_REPEATED_ROWS), rows - period);
        while (same < wanted && newest[-same * gap] == newest[-(same + period) * gap]) same++;
        if (same == wanted) return period;
    }
    return 0;
}

/* A signal that repeats itself goes on doing so. Any other goes on level or straight, whichever would have been nearer just before. */
static void extrapolate(Relaxation *r, const Member *member, Size step, Size end) {
    Size last = member->answered, back = Py_MIN(Py_MAX((end - last) / 4, 8), (last - r->base) / 2);
    for (int s = member->first_signal; s < member->first_signal + member->signal_count; s++) {
        Signal *signal = r->signals + s;
        Cell *guess = row_of(r, r->guesses, step) + s;
        double value = as_double(*guess = row_of(r, r->guesses, last)[s]);
        if (step == last + 1) signal->period = period_of(r, s, last);
        if (signal->period) *guess = row_of(r, r->guesses, step - signal->period)[s];
        if (signal->period || !is_double(signal)) continue;
        if (step == last + 1) {
            double before = as_double(row_of(r, r->guesses, last - back)[s]);
            double new = value - before, old = before - as_double(row_of(r, r->guesses, last - 2 * back)[s]);
            signal->slope = fabs(new - old) < fabs(new) / 2 && !is_whole(value) ? new / back : 0;
        }
        double line = value + (step - last) * signal->slope;
        if (signal->slope && isfinite(line)) *guess = as_cell(line * value < 0 ? 0 : line);
    }
}

void sweep(Relaxation *r, Size end) {
    double bands[r->own_signals + 1];
    find_scales(r);
    for (int s = 0; s < r->own_signals; s++) bands[s] = band_of(r, r->signals + s);
    for (Member *member = r->members; member < r->members + r->member_count; member++) {
        if (member->answered + member->has_failed > end) member->answered = end, member->has_failed = false;
        member->changed = NEVER;
        memset(member->terms, 0, sizeof member->terms);
        share_evidence(r, member);
    }
    for (Size step = r->front + 1; step <= end; step++)
        for (Member *member = r->members; member < r->members + r->member_count; member++) {
            guess_inputs(r, member, step, bands);
            if (step > member->answered) {
                extrapolate(r, member, step, end);
                continue;
            }
            bool is_held = step % member->stride && step > member->changed;
            const Cell *from = is_held ? row_of(r, r->guesses, step - 1) : row_of(r, r->gave, step);
            memcpy(row_of(r, r->guesses, step) + member->first_signal, from + member->first_signal, member->signal_count * sizeof(Cell));
            if (!is_held && step >= member->changed && member->inputs && member->outputs) correct(r, member, step);
        }
    r->end = end;
}
