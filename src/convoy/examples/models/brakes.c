/* Brake discs, which take what recuperation does not. */
#include "solvers.h"

struct Model {
    INPUT(pedal, "", 0, "Negative while braking");
    INPUT(speed, "m/s", 16, "Of the vehicle");
    PARAMETER(ambient, "K", 303, "The air's temperature");
    COUNT(substeps, 10, "Solver steps in each step");
    OUTPUT(temperature, "K", "Of the discs");
    double x[1];
};

static void rates(const Model *m, const double *x, double *dx) {
    double friction = 2000 * clamp(-m->pedal - 0.1, 0, 1) * fabs(m->speed);
    double radiation = 1e-8 * (pow(x[0], 4) - pow(m->ambient, 4));
    dx[0] = (friction - radiation - (8 + fabs(m->speed)) * (x[0] - m->ambient)) / 14000;
}

void model_start(Model *m) { m->x[0] = m->ambient; }
void model_step(Model *m, double t, double h) { runge_kutta(rates, m, m->x, LENGTH(m->x), h, m->substeps); }
void model_outputs(Model *m, double t) { m->temperature = m->x[0]; }
