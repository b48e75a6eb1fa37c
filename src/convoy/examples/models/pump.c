/* A coolant pump working against a quadratic pressure loss. */
#include "solvers.h"

struct Model {
    INPUT(duty, "", 0.4, "From 0 to 1");
    INPUT(coolant_temperature, "K", 304, "Warm coolant flows more easily");
    COUNT(substeps, 12, "Solver steps in each step");
    OUTPUT(flow, "kg/s", "Of the coolant");
    double x[1];
};

static void rates(const Model *m, const double *x, double *dx) {
    double settled = 0.35 * m->duty * (1 + 0.002 * (m->coolant_temperature - 300));
    dx[0] = (settled * settled - x[0] * fabs(x[0])) / 0.12;
}

void model_start(Model *m) { m->x[0] = 0.1; }
void model_step(Model *m, double t, double h) { runge_kutta(rates, m, m->x, LENGTH(m->x), h, m->substeps); }
void model_outputs(Model *m, double t) { m->flow = m->x[0]; }
