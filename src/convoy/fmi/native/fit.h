#ifndef CONVOY_FIT_H
#define CONVOY_FIT_H

#include <stdbool.h>

#include "../../wire/native/linear.h"

enum { FIT_PINS = 16, FIT_COLUMNS = 3 * FIT_PINS + 3 };

/* The steps of a block at which an output changes: all, unless its unit has a slower task of its own. */
typedef struct { int first, period; } Beat;

/* The regressors of one unit: three for each pin, then two for the output in hand, then that output. */
typedef struct {
    Beat beat;
    int pin_count, rows; /* a row for each beat */
    int32_t pins[FIT_PINS];
    double scales[FIT_PINS];
    double columns[FIT_COLUMNS][BLOCK_STEPS], gram[FIT_COLUMNS][FIT_COLUMNS];
} Fit;

Beat beat_of(const double *response);
void fit_begin(Fit *, Beat);
/* The unit gets `scale` times the change that the master knows of. */
void fit_add_pin(Fit *, int32_t pin, double scale, const double *nudges);
/* `size` is the output's largest. An output that no model explains gets one without terms.
 * Gives the root mean square of what the model leaves unexplained. */
double fit_output(Fit *, const double *response, double size, Model *);

#endif
