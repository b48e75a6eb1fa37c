/* What comes back to a group, through the models of the rest of its loop, after a step in one of its signals. */
#include "solver.h"

enum { STRENGTH_STEPS = 128 };
/* Steps of models that a round may spend on a strength, or on all its echoes: about 50 ms. Each pushed signal may reach
 * every other, so past this the remaining ones are not pushed. */
enum { MOST_WORK = 1 << 23 };
static const double FAINT = 1e-3; /* an echo that is weaker, against the ranges of its signal and its pin, is left out */
static const double SLOW = 0.01;  /* as a decay in each step */

/* A step in one signal, and the signals that it reaches. */
typedef struct {
    Solver *solver;
    int pushed;
    uint64_t *ways; /* by signal: 0 if it is not reached; otherwise bit 0, and one for each supplier on the ways to it */
    bool *wanted;   /* by signal */
    int *order;     /* the signals that are both */
    double *rows;   /* of changes, for each step from 0 */
    Size work;      /* so far */
} Push;

static bool begin(Push *push, Solver *solver, Size steps) {
    Size signals = solver->signal_count;
    begin_pass(solver, (solver->front + (solver->end - solver->front) / 8) / BLOCK_STEPS);
    *push = (Push){solver, 0, PyMem_New(uint64_t, signals), PyMem_New(bool, signals), PyMem_New(int, signals),
                   PyMem_New(double, (steps + 1) * signals)};
    return push->ways && push->wanted && push->order && push->rows;
}

static void end(Push *push) { PyMem_Free(push->ways), PyMem_Free(push->wanted), PyMem_Free(push->order), PyMem_Free(push->rows); }

/* A slow state, such as a speed or a temperature. Its inputs' last bits seldom reach its own, and then by chance. */
static bool is_sticky(const Model *model) { return model->order == 1 && model->decay[0] < SLOW && is_indirect(model); }

static bool is_stepped(const Solver *solver, int s) { return solver->current[s]->quantum || hunts(solver, solver->signals + s); }

static uint64_t supplier_bit(const Member *member) { return 2ull << Py_MIN(member->supplier, 62); }

/* A `deaf` member does not answer. Most surprises are last bits, which flip no stepped signal and no slow state, so an
 * echo through those would be false. With `finely`, they do not answer either, unless the pushed signal is stepped. */
static void find_ways(Push *push, int pushed, const Member *deaf, bool finely) {
    const Solver *solver = push->solver;
    memset(push->ways, 0, solver->signal_count * sizeof *push->ways);
    memset(push->wanted, 0, solver->signal_count * sizeof *push->wanted);
    push->ways[push->pushed = pushed] = 1;
    finely &= !is_stepped(solver, pushed);
    for (bool grew = true; grew;) {
        grew = false, push->work += solver->signal_count;
        for (int s = 0; s < solver->signal_count; s++) {
            const Model *model = solver->current[s];
            int member = solver->signals[s].member;
            uint64_t ways = 0;
            EACH_TERM(model) ways |= push->ways[solver->pins[term->pin].signal];
            if (!ways || solver->members + member == deaf) continue;
            if (finely && (is_stepped(solver, s) || is_sticky(model))) continue;
            ways |= push->ways[s] | supplier_bit(solver->members + member);
            grew |= ways != push->ways[s], push->ways[s] = ways;
        }
    }
}

/* What reaches a pin. A sample or a mean is taken to lag by half its period, and each pin by at least a step. */
static inline double arriving(const Push *push, const Pin *pin, Size step) {
    const Schedule *schedule = &pin->schedule;
    Size row = step - Py_MAX(schedule_lag(schedule), 1) - ((schedule->average ? schedule->stride : schedule->sample) - 1) / 2;
    if (row < 0 || !push->ways[pin->signal]) return 0;
    double factor = pin->tap && pin->tap->conversion.resolution ? pin->tap->conversion.factor : 1;
    return factor * push->rows[row * push->solver->signal_count + pin->signal];
}

/* Fills the rows for the wanted signals, and for those on the ways to them. */
static void follow(Push *push, Size steps) {
    Solver *solver = push->solver;
    int count = 0;
    for (int s = 0; s < solver->signal_count; s++)
        if (push->wanted[s]) push->order[count++] = s;
    for (int i = 0; i < count; i++) {
        int s = push->order[i];
        solver->states[s] = (State){0}, push->rows[s] = s == push->pushed;
        if (push->ways[s] == 1) continue; /* it is pushed, and deaf */
        EACH_TERM(solver->current[s]) {
            int from = solver->pins[term->pin].signal;
            if (push->ways[from] && !push->wanted[from]) push->wanted[from] = true, push->order[count++] = from;
        }
    }
    push->work += steps * count;
    for (Size step = 1; step <= steps; step++)
        for (int i = 0; i < count; i++) {
            int s = push->order[i];
            const Model *model = solver->current[s];
            double change = s == push->pushed;
            if (push->ways[s] != 1) {
                EACH_TERM(model) solver->deviations[term->pin] = arriving(push, solver->pins + term->pin, step);
                change += respond(model, solver->states + s, solver->deviations, step + model->phase + model->period / 2);
            }
            push->rows[step * solver->signal_count + s] = change;
        }
}

double strength_of(Solver *solver, const Member *member) {
    Push push;
    double most = 0;
    bool ready = begin(&push, solver, STRENGTH_STEPS);
    for (int s = member->first_signal; ready && s < member->first_signal + member->sent_signals; s++) {
        if (push.work > MOST_WORK) break;
        find_ways(&push, s, NULL, false);
        for (int p = member->first_pin; hunts(solver, solver->signals + s) && p < member->first_pin + member->crossing_pins; p++)
            if (push.ways[solver->pins[p].signal] > 1) most = 1;
        push.wanted[s] = true;
        follow(&push, STRENGTH_STEPS);
        for (Size step = 1; step <= STRENGTH_STEPS; step++)
            most = fmax(most, fabs(push.rows[step * solver->signal_count + s] - 1));
    }
    end(&push);
    return fmin(most, 1);
}

static double range_of(const Solver *solver, int s) { return solver->signals[s].high - solver->signals[s].low; }

/* The loudest echoes so far. */
typedef struct {
    Echo *echoes;
    double louds[MOST_ECHOES];
    int count;
} Choice;

static void consider(Choice *choice, const Push *push, const Member *member, const Pin *pin) {
    const Solver *solver = push->solver;
    int s = push->pushed, faintest = 0;
    Echo echo = {s - member->first_signal, solver->current[s]->is_whole, pin->number, 2 * range_of(solver, pin->signal),
                 floor_of(solver->signals + pin->signal), ceiling_of(solver->signals + pin->signal)};
    double most = 0, before = 0;
    for (int span = 0; span < ECHO_SPANS; span++) {
        double response = arriving(push, pin, ECHO_LAGS[span + 1]);
        echo.weights[span] = (response - before) / (ECHO_LAGS[span + 1] - ECHO_LAGS[span]);
        most = fmax(most, fabs(before = response));
    }
    double loud = most * range_of(solver, s) / range_of(solver, pin->signal);
    if (!(loud > FAINT && isfinite(loud + before))) return;
    if (choice->count < MOST_ECHOES) choice->louds[choice->count++] = 0;
    for (int i = 1; i < choice->count; i++) faintest = choice->louds[i] < choice->louds[faintest] ? i : faintest;
    if (loud > choice->louds[faintest]) choice->echoes[faintest] = echo, choice->louds[faintest] = loud;
}

/* Considers the pins that are `open`. If the ways to one lead through a single other supplier, its echo would be that
 * one's response and nothing else. If only the fine ways do, it stays open, for all ways. Gives whether any does. */
static bool hear(Choice *choice, Push *push, const Member *member, int pushed, char *open, bool finely) {
    const Pin *pins = push->solver->pins + member->first_pin;
    enum { SHUT, OPEN, HEARD };
    bool any_open = false, any_heard = false;
    find_ways(push, pushed, member, finely);
    for (int p = 0; p < member->crossing_pins; p++) {
        uint64_t ways = push->ways[pins[p].signal];
        bool is_blended = __builtin_popcountll((ways & ~supplier_bit(member)) >> 1) >= 2;
        if (!open[p] || !ways || (!is_blended && !finely)) open[p] = SHUT;
        else if (!is_blended) open[p] = OPEN, any_open = true;
        else open[p] = HEARD, push->wanted[pins[p].signal] = any_heard = true;
    }
    if (any_heard) follow(push, LONGEST_ECHO);
    for (int p = 0; p < member->crossing_pins; p++)
        if (open[p] == HEARD) consider(choice, push, member, pins + p), open[p] = SHUT;
    return any_open;
}

static int by_pin(const void *one, const void *other) {
    const Echo *a = one, *b = other;
    return a->pin != b->pin ? a->pin - b->pin : a->signal - b->signal;
}

int find_echoes(Solver *solver, const Member *member, const char *allowed, Echo *echoes) {
    Push push;
    Choice choice = {echoes};
    char *open = PyMem_Malloc(member->crossing_pins);
    bool ready = begin(&push, solver, LONGEST_ECHO) && open;
    for (int s = member->first_signal; ready && s < member->first_signal + member->sent_signals; s++) {
        if ((push.work += member->crossing_pins) > MOST_WORK / solver->member_count) break;
        for (int p = 0; p < member->crossing_pins; p++) {
            const Pin *pin = solver->pins + member->first_pin + p; /* a scout knows only the rounded value of some */
            open[p] = *allowed++ && solver->signals[pin->signal].is_float && !is_stepped(solver, pin->signal) &&
                      !is_read_rounded(solver, pin);
        }
        const Model *model = solver->current[s];
        if (solver->signals[s].is_rounded || solver->signals[s].is_float == model->is_whole || !(model->term_count || is_stepped(solver, s))) continue;
        if (memchr(open, 1, member->crossing_pins) && hear(&choice, &push, member, s, open, true))
            hear(&choice, &push, member, s, open, false);
    }
    end(&push), PyMem_Free(open);
    qsort(echoes, choice.count, sizeof *echoes, by_pin);
    return ready ? choice.count : -1;
}
