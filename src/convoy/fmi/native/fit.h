#ifndef CONVOY_FIT_H
#define CONVOY_FIT_H

#include <stdbool.h>

#include "../../wire/native/linear.h"

enum { FIT_PINS = 16, FIT_COLUMNS = 3 * FIT_PINS + 3 };

/* The regressors of one unit: three for each pin, then two for the output in hand, then that output. */
typedef struct {
    int pin_count;
    int32_t pins[FIT_PINS];
    double scales[FIT_PINS];
    double columns[FIT_COLUMNS][BLOCK_STEPS], gram[FIT_COLUMNS][FIT_COLUMNS];
} Fit;

void fit_begin(Fit *);
/* The unit gets `scale` times the change that the master knows of. */
void fit_add_pin(Fit *, int32_t pin, double scale, const double *nudges);
/* `size` is the output's largest. An output that no model explains gets one without terms. */
void fit_output(Fit *, const double *response, double size, Model *);

#endif
