/* A first-order lag, slow enough that a mistimed input still shows in the final value. */
#include "solvers.h"

struct Model {
    INPUT(u, "", 1, "The value to follow");
    PARAMETER(x0, "", 2, "The first value");
    OUTPUT(x, "", "The lagging value");
};

void model_start(Model *m) { m->x = m->x0; }
void model_step(Model *m, double t, double h) { m->x += h * (m->u - m->x) / 100.0; }
void model_outputs(Model *m, double t) {}
