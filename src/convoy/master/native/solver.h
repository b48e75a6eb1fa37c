/* Newton's method for the guesses of a whole loop. ../_native.pyi documents each call.
 *
 * Nothing here can change a result, so a wrong or hostile model costs only time. It must not cost memory safety:
 * every number that a host sends is checked as it is taken. */
#pragma once
#include <stdbool.h>

#include "../../wire/native/decimals.h"
#include "../../wire/native/linear.h"
#include "../../wire/native/rows.h"

/* How far an answer was known to lie, before its unit rounded it, from where that would have gone down or up. In last bits, or levels. */
typedef struct { float from_below, from_above; } Remainder;

typedef union { Cell bits; double value; Remainder remainder; } Number;

/* What remainders.c has learnt of a signal. */
typedef struct {
    double misses; /* where its remainders spoke against plain rounding, how often they were wrong */
    double level;  /* the least change of a stepped Float64 */
    bool is_read_unrounded, is_followed, is_foretold;
} Rounding;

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
    Number *remainders;           /* the same, of its answers */
    bool is_float;                /* it has had a value that only a Float64 would have */
    bool is_rounded;              /* by Convoy's solver. Its answers are then unrounded, as in decimals.h */
    int decimals;                 /* of its last answer, if so */
    double low, high;             /* over its proven rows and its last answer */
    double proven_low, proven_high;
    Model oldest;                 /* serves the blocks that have none of their own, until one has */
    Spare spare;
    Rest rest;
    Seen seen;
    Rounding rounding;
    double doubt;      /* 1 less the usual trust in its models */
    Size changed_step; /* the first at which its last answer differs from the true one before */
    Size hunted_step;  /* the last at which it went straight back to its previous level, or 0 */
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
    Size asked_solves; /* the solver's count when it was last given inputs */
} Member;

typedef struct {
    PyObject_HEAD
    int is_newton; /* or plain relaxation, which makes only the coarse corrections */
    int member_count, signal_count, pin_count;
    Size solves;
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
    double *trusts;  /* the same: how far each has foretold its signal's last answers, from 0 to 1 */
    /* For one pass, by signal and by pin: */
    const Model **current;
    const double *trusted;
    State *states;
    double *moved, *offsets, *deviations;
} Solver;

#define EACH_TERM(model) for (const Term *term = (model)->terms; term < (model)->terms + (model)->term_count; term++)

/* Whether its pins reach the output only through a state. */
static inline bool is_indirect(const Model *model) {
    bool indirect = true;
    EACH_TERM(model) indirect &= fabsf(term->weights[0]) <= 2 * fabsf(term->weights[1]);
    return indirect;
}

static inline double value_of(const Signal *signal, Number number) { return value_in(number.bits, !signal->is_float); }

/* Guesses keep to the side of 0 that a signal has kept to, as its readers may take a root of it. */
static inline double floor_of(const Signal *signal) { return signal->low >= 0 && signal->proven_low >= 0 ? 0 : -INFINITY; }
static inline double ceiling_of(const Signal *signal) { return signal->high <= 0 && signal->proven_high <= 0 && floor_of(signal) ? 0 : INFINITY; }
static inline double on_its_side(const Signal *signal, double value) {
    return value < floor_of(signal) ? 0 : value > ceiling_of(signal) ? 0 : value;
}

/* Only a stepped signal hunts between two levels. Its scout cannot tell, as coarse steps seldom answer a nudge. */
static inline bool hunts(const Solver *solver, const Signal *signal) {
    return signal->hunted_step && signal->hunted_step + 1024 > solver->front;
}

static inline Size slot_of(const Solver *solver, Size step) { return step & (solver->capacity - 1); }

static inline double *changes_at(const Solver *solver, Size step) {
    return solver->changes + (slot_of(solver, step) & (solver->lookback - 1)) * solver->signal_count;
}

static inline Model *models_at(const Solver *solver, Size block) {
    return solver->models + (block & (solver->capacity / BLOCK_STEPS - 1)) * solver->signal_count;
}

static inline double *trusts_at(const Solver *solver, Size block) { return solver->trusts + (models_at(solver, block) - solver->models); }

static inline double difference_at(const Solver *solver, const Pin *pin, Number input, Number other) {
    const Signal *signal = solver->signals + pin->signal;
    double difference = pin->is_widened ? input.value - other.value : value_of(signal, input) - value_of(signal, other);
    return isnan(difference) && input.bits == other.bits ? 0 : difference;
}

/* Of a pin that crosses. */
static inline bool is_read_rounded(const Solver *solver, const Pin *pin) {
    return pin->tap->conversion.resolution || solver->signals[pin->signal].is_rounded;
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

/* solve.c */
void keep_as_spare(Signal *, const Model *);
void use_models_of(Solver *, Size block);
void begin_pass(Solver *, Size block); /* with the models that serve this block, at rest */
void solve(Solver *, Size wanted_end, Size reach, const Number *earlier, Size earlier_cells);

/* trust.c */
/* A signal whose models have mostly been wrong gets little credit for a new one. */
static inline double first_trust(const Signal *signal) { return signal->doubt > 0.5 ? 1 - signal->doubt : 1; }
void judge_models(Solver *, const Member *, Size first, Size from, Size last, const Number *signals);

/* remainders.c. Call the first before the answer is kept. */
void narrow_remainders(Solver *, const Member *, Size first, Size last, const Number *inputs, const Number *signals);
double rounded_change(const Solver *, int signal, Size step, double change);

/* rest.c */
void hold_at_rest(Solver *, Signal *);

/* stops.c */
void watch_stops(Solver *, Size round, Size near_steps);
void watch_levels(Solver *, Signal *, Size first, Size last);
void watch_noise(Solver *, Member *, Size first, Size last, const Number *inputs, const Number *signals);
PyObject *take_seen(Signal *);

/* echoes.c. Both use the models of a block a little way into the window. */
double strength_of(Solver *, const Member *);
/* `allowed` has a byte for each sent signal and crossing pin. Gives how many, or -1 without memory. */
int find_echoes(Solver *, const Member *, const char *allowed, Echo *echoes);
