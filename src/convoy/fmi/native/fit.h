#ifndef CONVOY_FIT_H
#define CONVOY_FIT_H

#include <stdbool.h>

#include "../../wire/native/linear.h"

enum { FIT_PINS = 16, POOLED_PROBES = 8, FIT_COLUMNS = (MODEL_ORDER + 1) * (FIT_PINS + 1) };

/* What the nudges added to a pin or an output in the last few probes, each in its own slot. */
typedef double Added[POOLED_PROBES][BLOCK_STEPS];

/* One unit's probes, and room to work in. */
typedef struct {
    int probes;                    /* before the last one, whose slot is this modulo POOLED_PROBES */
    int64_t blocks[POOLED_PROBES]; /* by slot */
    int pin_count;
    const Added *pins[FIT_PINS];
    double columns[FIT_COLUMNS][BLOCK_STEPS], gram[FIT_COLUMNS][FIT_COLUMNS];
} Fit;

/* What one output's fits have learnt. The terms have the places of their pins in the Fit. */
typedef struct {
    Model last, pooled;
    bool was_pooled;    /* the last model that was given... */
    double error;       /* ...and what was expected of it */
    int probes_to_wait; /* until the next pooled fit */
} Lore;

/* Sets the model's beat, decays and terms for the last probe. `size` is the output's largest. An output that no model
 * explains gets no terms. Gives the root mean square of what the model leaves unexplained. */
double fit_output(Fit *, const Added *response, double size, Lore *, Model *);

#endif
