/* The small linear models that hosts fit and masters solve, and the echoes that masters send back.
 *
 * Both only ever change guesses. They travel as these structs, little-endian. */
#pragma once
#include <stdint.h>
#include <string.h>

enum { BLOCK_STEPS = 64, MODEL_TERMS = 8, MODEL_ORDER = 4, ECHO_SPANS = 24, MOST_ECHOES = 8 };

/* A Float64's or an integer's value. */
static inline double value_in(uint64_t cell, int is_whole) {
    double value;
    return is_whole ? (double)(int64_t)cell : (memcpy(&value, &cell, sizeof value), value);
}

/* A pin is an input that can change from round to round. Its number is its cell in the group's input row or,
 * for one that is fed from inside the group, the width of that row plus the number of its feed. */
typedef struct {
    int32_t pin;
    float weights[MODEL_ORDER + 1];
} Term;

/* How one output follows small changes d of its unit's pins, over one block of steps:
 *     y = x0 + weights[0] d;    x0 += x1 + weights[1] d - decay[0] y;    x1 += x2 + weights[2] d - decay[1] y;    and so on
 * A unit with a task of its own takes such a step only once in a period, and holds y in between.
 * Only the terms that it has are sent. */
typedef struct {
    int32_t block; /* its steps are block * BLOCK_STEPS + 1 and on */
    int32_t cell;  /* in the group's output row */
    uint8_t order, term_count;
    uint8_t is_whole;       /* the output is an integer */
    uint8_t is_clean;       /* the model explained nearly all of its response */
    uint16_t period, phase; /* it takes the steps that leave this remainder, or all if the period is below 2 */
    float quantum;          /* the output moves in steps of about this size; 0 if it is smooth */
    float decay[MODEL_ORDER];
    Term terms[MODEL_TERMS];
} Model;

#define MODEL_BYTES(term_count) (sizeof(Model) - (MODEL_TERMS - (term_count)) * sizeof(Term))

/* A model's, and its last output. */
typedef struct { double x[MODEL_ORDER], y; } State;

static inline __attribute__((always_inline)) double respond_by(int order, const Model *model, State *state, const double *deviations) {
    double x[MODEL_ORDER + 2] = {0};
    for (int j = 0; j < order; j++) {
        double kept = j < model->order ? state->x[j] : 0;
        x[j] += kept, x[j + 1] += kept;
    }
    for (const Term *term = model->terms; term < model->terms + model->term_count; term++)
        for (int j = 0; j <= order; j++) x[j] += term->weights[j] * deviations[term->pin];
    for (int j = 0; j < MODEL_ORDER; j++) state->x[j] = j < order ? x[j + 1] - model->decay[j] * x[0] : 0;
    return state->y = x[0];
}

/* One step of a model. */
static inline double respond(const Model *model, State *state, const double *deviations, int64_t step) {
    if (model->period > 1 && step % model->period != model->phase) return state->y;
    return model->order > 2 ? respond_by(MODEL_ORDER, model, state, deviations) : respond_by(2, model, state, deviations);
}

/* What comes back to one of a group's pins, through all the rest of the loop, when one of its signals is not
 * what the master expected. Each weight is the mean impulse response over a span of lags. */
typedef struct {
    int16_t signal, is_whole; /* its place among the group's signals, and whether it is an integer */
    int32_t pin;
    float most;           /* an echo beyond this is not believed */
    float floor, ceiling; /* of the pin */
    float weights[ECHO_SPANS];
} Echo;

/* Span n has the lags above ECHO_LAGS[n], up to ECHO_LAGS[n + 1]. */
static const int ECHO_LAGS[ECHO_SPANS + 1] = {0,  1,  2,  3,  4,  5,  6,  7,  8,   10,  12,  15, 18,
                                              22, 27, 34, 43, 55, 70, 90, 115, 150, 200, 270, 384};
enum { LONGEST_ECHO = 384 };
