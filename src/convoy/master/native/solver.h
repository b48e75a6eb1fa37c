/* Newton's method for the guesses of a whole loop. ../_native.pyi documents each call.
 *
 * Nothing here can change a result, so a wrong or hostile model costs only time. It must not cost memory safety:
 * every number that a host sends is checked as it is taken. */
#pragma once
#include <stdbool.h>

#include "../../wire/native/linear.h"
#include "../../wire/native/rows.h"

typedef union { Cell bits; double value; } Number;

/* A model's, as in linear.h, and its last output. */
typedef struct { double x0, x1, y; } State;

/* A signal's last clean model. Its terms have their own indexes, and `pins` those of their pins. */
typedef struct {
    Model model;
    int pins[MODEL_TERMS];
    State state;
} Spare;

/* A signal's last proven row, and for how many rounds that has stayed the same although its next guesses did not. */
typedef struct {
    Size step;
    Number value;
    int rounds;
} Rest;

/* What stops.c has seen of a signal. */
typedef struct { Size rounds, last_round; } Count;
typedef struct { Count stops, slips, jumps, noises; } Seen;

/* An output that the loop reads. One that only its own group reads has a model, but no values. */
typedef struct {
    int member;
    Size cell;
    Number *guesses, *answers;    /* rings of steps; NULL if only its own group reads it */
    bool is_float;                /* it has had a value that only a Float64 would have */
    double low, high;             /* over its proven rows and its last answer */
    double proven_low, proven_high;
    Model oldest;                 /* serves the blocks that have none of their own, until one has */
    Spare spare;
    Rest rest;
    Seen seen;
    int first_at_once; /* a pin that reads it with no delay, or -1 */
} Signal;

/* An input that the loop gives. */
typedef struct {
    int signal;
    int32_t number; /* as in linear.h */
    const Tap *tap; /* NULL if it is fed from inside its group */
    Schedule schedule;
    int member;
    int next_at_once; /* another pin that reads the same signal with no delay, or -1 */
    bool is_plain;    /* it crosses, and gets each row as it is */
    bool is_widened;  /* its values are doubles, whatever its signal's are */
    Number *consumed; /* a ring of steps, if it crosses */
} Pin;

/* A group. Its signals that others read come before the rest, as do its pins that others feed. */
typedef struct {
    Wiring *wiring;
    Rows *rows;
    int first_signal, sent_signals, signals, first_pin, crossing_pins, pins;
    unsigned char supplier; /* the same for groups of one supplier */
    Size proven;
    Size answered; /* it has an answer, true or made up, for the steps up to here */
    Size truly_answered, answers;
} Member;

typedef struct {
    PyObject_HEAD
    int is_newton; /* or plain relaxation, which makes only the coarse corrections */
    int member_count, signal_count, pin_count;
    Member *members;
    Signal *signals;
    Pin *pins;
    Signal **in_order; /* in which their units step. NULL unless a pin has no delay. */
    Size front, end; /* the window is the steps after `front`, up to `end` */
    Size capacity;   /* of the rings, in steps; a power of 2 */
    Number *rings;   /* each signal and pin has its own, so that a group's answer touches no other group's memory */
    Size lookback;   /* no pin inside a group reads so many steps back; a power of 2 */
    double *changes; /* a row of signals for each of those steps: what its model adds to its answer */
    Model *models;   /* a row of signals for each block; their terms have indexes of pins */
    /* For one pass, by signal and by pin: */
    const Model **current;
    State *states;
    double *moved, *offsets, *deviations;
} Solver;

static inline double value_of(const Signal *signal, Number number) { return value_in(number.bits, !signal->is_float); }

static inline Size slot_of(const Solver *solver, Size step) { return step & (solver->capacity - 1); }

static inline double *changes_at(const Solver *solver, Size step) {
    return solver->changes + (slot_of(solver, step) & (solver->lookback - 1)) * solver->signal_count;
}

static inline Model *models_at(const Solver *solver, Size block) {
    return solver->models + (block & (solver->capacity / BLOCK_STEPS - 1)) * solver->signal_count;
}

static inline bool reads_a_plain_guess(const Solver *solver, const Pin *pin, Size step) {
    return pin->is_plain && step - pin->schedule.delay > solver->front;
}

static inline Number plain_guess(const Solver *solver, const Pin *pin, Size step) {
    return solver->signals[pin->signal].guesses[slot_of(solver, step - pin->schedule.delay)];
}

/* What a pin gets at this step, by the exact rows and then the guesses. */
static inline __attribute__((always_inline)) Number guessed_input(const Solver *solver, const Pin *pin, Size step) {
    if (reads_a_plain_guess(solver, pin, step)) return plain_guess(solver, pin, step);
    const Number *guesses = solver->signals[pin->signal].guesses;
    return (Number){
        DELIVERED(pin->tap, step, row, row <= solver->front ? cell_in(pin->tap, row) : guesses[slot_of(solver, row)].bits)};
}

/* One step of a model. */
static inline double respond(const Model *model, State *state, const double *deviations, Size step) {
    if (model->period > 1 && step % model->period != model->phase) return state->y;
    double x1 = model->order > 1 ? state->x1 : 0, x0 = model->order ? state->x0 : 0, y = x0;
    x0 += x1;
    for (const Term *term = model->terms; term < model->terms + model->term_count; term++) {
        double deviation = deviations[term->pin];
        y += term->weights[0] * deviation, x0 += term->weights[1] * deviation, x1 += term->weights[2] * deviation;
    }
    *state = (State){x0 - model->decay[0] * y, x1 - model->decay[1] * y, y};
    return y;
}

/* solve.c */
void keep_as_spare(Signal *, const Model *);
void use_models_of(Solver *, Size block);
void solve(Solver *, Size wanted_end, Size reach);

/* rest.c */
void hold_at_rest(Solver *, Signal *);

/* stops.c */
void watch_stops(Solver *, Size round, Size near_steps);
void watch_noise(Solver *, Member *, Size first, Size last, const Number *inputs, const Number *signals);
PyObject *take_seen(Signal *);

/* echoes.c. Both use the models of a block a little way into the window. */
double strength_of(Solver *, const Member *);
/* `allowed` has a byte for each sent signal and crossing pin. Gives how many, or -1 without memory. */
int find_echoes(Solver *, const Member *, const char *allowed, Echo *echoes);
