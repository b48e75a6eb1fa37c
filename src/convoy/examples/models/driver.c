/* A driver who works the pedal to hold a target speed. */
#include "solvers.h"

struct Model {
    INPUT(target_speed, "m/s", 16, "From the route");
    INPUT(speed, "m/s", 16, "Of the vehicle");
    PARAMETER(eagerness, "s/m", 0.25, "Pedal for each m/s of error");
    COUNT(substeps, 8, "Solver steps in each step");
    OUTPUT(pedal, "", "From -1 (full recuperation) to 1");
    double x[1]; /* the pedal that the driver has learnt to hold */
};

static void rates(const Model *m, const double *x, double *dx) {
    double wanted = m->eagerness * (m->target_speed - m->speed) + x[0];
    dx[0] = 0.05 * (m->target_speed - m->speed) + clamp(wanted, -1, 1) - wanted;
}

void model_start(Model *m) { m->x[0] = 0; }
void model_step(Model *m, double t, double h) { runge_kutta(rates, m, m->x, LENGTH(m->x), h, m->substeps); }
void model_outputs(Model *m, double t) { m->pedal = clamp(m->eagerness * (m->target_speed - m->speed) + m->x[0], -1, 1); }
