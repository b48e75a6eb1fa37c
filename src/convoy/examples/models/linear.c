/* The linear equation x' = gain u - decay x, solved exactly over each step. */
#include "solvers.h"

struct Model {
    INPUT(u, "", 0, "The forcing");
    PARAMETER(x0, "", 1, "The first value");
    PARAMETER(decay, "1/s", 0.2, "How fast x fades by itself; not zero");
    PARAMETER(gain, "1/s", 1, "How strongly u drives x");
    OUTPUT(x, "", "The solution");
};

void model_start(Model *m) { m->x = m->x0; }
void model_step(Model *m, double t, double h) { m->x += expm1(-m->decay * h) * (m->x - m->gain * m->u / m->decay); }
void model_outputs(Model *m, double t) {}
