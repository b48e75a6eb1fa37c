/* The arithmetic of one span's rounds. ../_native.pyi documents the calls, and ../relaxation.py decides them.
 *
 * Every bit of a coupled run's result depends on this folder, so any change to its arithmetic needs a new VERSION in
 * scenario/model/within.py. It uses only operations that IEEE 754 defines exactly, in a fixed order: + - * /, sqrt and
 * rint. It avoids fmin and fmax, which may give either zero. */
#pragma once
#include "../../wire/native/rows.h"

enum {
    BLOCK_STEPS = 32,  /* a unit has one model for so many steps */
    MOST_WINDOW_STEPS = 2048,
    CHANGE_ROWS = 512, /* as in scenario/model/within.py */
    BLOCKS = MOST_WINDOW_STEPS / BLOCK_STEPS + 2,
    MODELLED = 24,     /* at most so many of a unit's inputs, and as many of its signals */
    TERMS = 4 * MODELLED,
};
#define NEVER MAX_STEP

/* An output that another unit reads, or a table's column. */
typedef struct {
    Conversion reading; /* only its form counts */
    double nominal;
    double low, high;   /* of its accepted rows */
    Size last_gap;      /* the last accepted step in which it was not finite, or 0 */
    double trend;       /* see note_trends in judge.c */
    double least, most; /* also of the guesses in the window... */
    double scale;       /* ...and the distance between those, or more */
    double slope;       /* by which it goes on past its unit's last answer... */
    Size period;        /* ...unless it has been repeating itself after so many steps */
} Signal;

/* One cell of a unit's input row. */
typedef struct {
    int signal;
    Schedule schedule;
    Conversion conversion;
    int computes, is_banded;
    double minimum, maximum; /* as its model declares them, in the signal's unit */
    double *moved;           /* both for each step of the span, if events move them. NaNs allow no band */
    Conversion reading; /* of the cell that the unit gets */
    double gain;        /* from the signal's unit to that cell's */
} Pin;

/* A unit. Its last true pass is a pair: on the inputs `took` it gave the signals in `gave`. */
typedef struct {
    int first_signal, signal_count, pin_count;
    Size stride;
    Pin *pins;
    Cell *took, *guessed; /* input rows of the whole span: of that pass, and for the next */
    Size answered;        /* that pass has rows up to here... */
    bool has_failed;      /* ...and the model failed in the next step */
    Size changed;         /* the first step in which the next pass will differ, or NEVER */
    /* Its linear model: see fit.c. */
    int inputs, outputs, input_pins[MODELLED], output_signals[MODELLED];
    Size gram_blocks[BLOCKS]; /* which block each of the first grams is for, or -1 */
    double *grams;            /* one for each of those, then that of the past, then the one that all blocks share */
    double *weights, terms[TERMS];
    Size fitted_block;
} Member;

typedef struct {
    PyObject_HEAD
    int signal_count, member_count, own_signals; /* tables' columns follow the units' own */
    Signal *signals;
    Member *members;
    Cell *gave, *guesses;    /* rows of all signals, from `base` to `last` */
    Size base, first, last;  /* the span has the steps after `first` */
    Size front, end;         /* the last accepted step, and the window's last */
    double within, within_change;
} Relaxation;

static inline double smaller(double a, double b) { return b < a ? b : a; }
static inline double larger(double a, double b) { return b > a ? b : a; }
static inline double as_double(Cell cell) { return (FloatCell){cell}.wide; }
static inline Cell as_cell(double value) { return (FloatCell){.wide = value}.bits; }
static inline bool is_double(const Signal *signal) { return signal->reading.form == DOUBLE_FORM; }
static inline bool is_whole(double value) { return value == rint(value); }
static inline Size block_of(Size step) { return (step - 1) / BLOCK_STEPS; }

static inline Cell *row_of(const Relaxation *r, Cell *rows, Size step) { return rows + (step - r->base) * r->signal_count; }

static inline Cell *inputs_of(const Relaxation *r, const Member *member, Cell *rows, Size step) {
    return rows + (step - r->first - 1) * member->pin_count;
}

/* What the scenario's rules give a pin in this step, from these rows. */
static inline Cell exact_input(const Relaxation *r, const Pin *pin, Cell *rows, Size step) {
    if (!pin->computes && schedule_is_plain(&pin->schedule))
        return row_of(r, rows, Py_MAX(step - pin->schedule.delay, 0))[pin->signal];
    return DELIVERED(pin, step, row, row_of(r, rows, row)[pin->signal]);
}

/* The S of docs/coupling.md, from the accepted rows. */
static inline double size_of(const Signal *signal) {
    return larger(larger(signal->high - signal->low, 0.001 * larger(signal->high, -signal->low)), 0.01 * signal->nominal);
}

/* Whether a pin may get `given` for `exact`. A whole number may be a gear or a flag, which its model compares. */
static inline bool may_take(const Relaxation *r, const Pin *pin, Size step, Cell given, Cell exact, double band) {
    double value = as_double(given), right = as_double(exact);
    if (given == exact) return true;
    if (!pin->is_banded || !(fabs(right - value) <= band) || is_whole(right)) return false;
    const double *moved = pin->moved ? pin->moved + 2 * (step - r->first - 1) : NULL;
    double minimum = moved ? moved[0] : pin->minimum, maximum = moved ? moved[1] : pin->maximum;
    return (value >= minimum || right < minimum) && (value <= maximum || right > maximum);
}

/* A failure counts only on its step's exact inputs, as a limit that no file declares may lie within a band. */
static inline bool failed_in(const Member *member, Size step) { return member->has_failed && step == member->answered + 1; }

static inline double pin_scale(const Relaxation *r, const Pin *pin) { return pin->gain * r->signals[pin->signal].scale; }

/* judge.c */
double band_of(const Relaxation *, const Signal *);
void note_extents(Relaxation *, Size step);
void note_trends(Relaxation *);
int accept_steps(Relaxation *); /* gives the member whose failure ends the span, or -1 */
void find_wild_rows(const Relaxation *, Size *calm, Size *tame);

/* fit.c */
static inline int term_count(const Member *member) { return 2 * (member->inputs + member->outputs); }
void learn(const Relaxation *, Member *, Size first, Size last, const Cell *given, const Cell *signals);
void share_evidence(const Relaxation *, Member *);
void fit(const Relaxation *, Member *, Size block);

/* sweep.c */
void sweep(Relaxation *, Size end);
