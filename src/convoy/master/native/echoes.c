/* What comes back to a group, through the models of all the rest of its loop, after a step in one of its signals. */
#include "solver.h"

enum { STRENGTH_STEPS = 128 };
static const double FAINT = 1e-3; /* an echo that is weaker, against the ranges of its signal and its pin, is left out */
static const double SLOW = 0.01;  /* as a decay in each step */

static void use_models_ahead(Solver *solver) {
    for (int s = 0; s < solver->signal_count; s++) solver->current[s] = &solver->signals[s].oldest;
    Size last = (solver->front + (solver->end - solver->front) / 8) / BLOCK_STEPS;
    for (Size block = solver->front / BLOCK_STEPS; block <= last; block++) use_models_of(solver, block);
}

/* What reaches a pin. A sampled one is taken to lag by half its period. */
static inline double arriving(const Solver *solver, const Pin *pin, const double *rows, Size step) {
    Size row = step - pin->delay - (pin->sample - 1) / 2;
    if (row < 0) return 0;
    double factor = pin->tap && pin->tap->conversion.resolution ? pin->tap->conversion.factor : 1;
    return factor * rows[row * solver->signal_count + pin->signal];
}

/* A slow state, such as a speed or a temperature. Its inputs' last bits seldom reach its own, and then by chance. */
static bool is_sticky(const Model *model) {
    bool sticky = model->order == 1 && model->decay[0] < SLOW;
    for (const Term *term = model->terms; term < model->terms + model->term_count; term++)
        sticky &= fabs(term->weights[0]) <= 2 * fabs(term->weights[1]);
    return sticky;
}

/* Most surprises are last bits, which flip no integer and no slow state. An echo of them would be a false one. */
static bool passes_echo(const Model *model, const Model *pushed) {
    return !model->is_whole && (pushed->is_whole || !is_sticky(model));
}

/* Fills a row of changes for each step from 0, at which `pushed` rises by 1. A `deaf` member does not answer. */
static void push(Solver *solver, int pushed, const Member *deaf, double *rows, Size steps) {
    memset(solver->states, 0, solver->signal_count * sizeof *solver->states);
    memset(rows, 0, (steps + 1) * solver->signal_count * sizeof *rows);
    rows[pushed] = 1;
    for (Size step = 1; step <= steps; step++) {
        double *row = rows + step * solver->signal_count;
        for (int p = 0; p < solver->pin_count; p++) solver->deviations[p] = arriving(solver, solver->pins + p, rows, step);
        for (int s = 0; s < solver->signal_count; s++) {
            const Model *model = solver->current[s];
            if (!model->term_count || solver->members + solver->signals[s].member == deaf) continue;
            if (deaf && !passes_echo(model, solver->current[pushed])) continue;
            row[s] = respond(model, solver->states + s, solver->deviations, step + model->phase + model->period / 2);
        }
        row[pushed] += 1;
    }
}

double strength_of(Solver *solver, const Member *member) {
    double *rows = PyMem_Malloc((STRENGTH_STEPS + 1) * solver->signal_count * sizeof *rows), most = 0;
    use_models_ahead(solver);
    for (int s = member->first_signal; rows && s < member->first_signal + member->sent_signals; s++) {
        if (!solver->current[s]->term_count) continue;
        push(solver, s, NULL, rows, STRENGTH_STEPS);
        for (Size step = 1; step <= STRENGTH_STEPS; step++)
            most = fmax(most, fabs(rows[step * solver->signal_count + s] - 1));
    }
    PyMem_Free(rows);
    return fmin(most, 1);
}

static double range_of(const Solver *solver, int s) { return solver->signals[s].high - solver->signals[s].low; }

static int by_pin(const void *one, const void *other) {
    const Echo *a = one, *b = other;
    return a->pin != b->pin ? a->pin - b->pin : a->signal - b->signal;
}

int find_echoes(Solver *solver, const Member *member, const char *allowed, Echo *echoes) {
    double *rows = PyMem_Malloc((LONGEST_ECHO + 1) * solver->signal_count * sizeof *rows), louds[MOST_ECHOES];
    if (!rows) return -1;
    int count = 0;
    use_models_ahead(solver);
    for (int s = member->first_signal; s < member->first_signal + member->sent_signals; s++) {
        const char *may = allowed + (Size)(s - member->first_signal) * member->crossing_pins;
        if (solver->signals[s].is_float == solver->current[s]->is_whole || !solver->current[s]->term_count) continue;
        if (!memchr(may, 1, member->crossing_pins)) continue;
        push(solver, s, member, rows, LONGEST_ECHO);
        for (const Pin *pin = solver->pins + member->first_pin;
             pin < solver->pins + member->first_pin + member->crossing_pins; pin++) {
            if (!*may++) continue;
            if (!solver->signals[pin->signal].is_float) continue;
            if (pin->tap->conversion.resolution) continue; /* the scout knows only its rounded value */
            Echo echo = {s - member->first_signal, solver->current[s]->is_whole, pin->number, 2 * range_of(solver, pin->signal)};
            double most = 0, before = 0;
            for (int span = 0; span < ECHO_SPANS; span++) {
                double response = arriving(solver, pin, rows, ECHO_LAGS[span + 1]);
                echo.weights[span] = (response - before) / (ECHO_LAGS[span + 1] - ECHO_LAGS[span]);
                most = fmax(most, fabs(before = response));
            }
            double loud = most * range_of(solver, s) / range_of(solver, pin->signal);
            if (!(loud > FAINT && isfinite(loud + before))) continue;
            int faintest = 0;
            if (count < MOST_ECHOES) louds[count++] = 0;
            for (int i = 1; i < count; i++) faintest = louds[i] < louds[faintest] ? i : faintest;
            if (loud > louds[faintest]) echoes[faintest] = echo, louds[faintest] = loud;
        }
    }
    PyMem_Free(rows);
    qsort(echoes, count, sizeof *echoes, by_pin);
    return count;
}
