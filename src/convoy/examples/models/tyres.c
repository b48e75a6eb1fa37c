/* Tyres whose rolling resistance falls as they warm up. */
#include "solvers.h"

struct Model {
    INPUT(speed, "m/s", 16, "Of the vehicle");
    PARAMETER(ambient, "K", 303, "The air's temperature");
    COUNT(substeps, 10, "Solver steps in each step");
    OUTPUT(rolling_force, "N", "Of all four");
    double x[1]; /* the tread's temperature */
};

static double force(double kelvin) { return 140 + 50 * exp((300 - kelvin) / 25); }

static void rates(const Model *m, const double *x, double *dx) {
    dx[0] = (force(x[0]) * fabs(m->speed) - (60 + 5 * fabs(m->speed)) * (x[0] - m->ambient)) / 60000;
}

void model_start(Model *m) { m->x[0] = m->ambient; }
void model_step(Model *m, double t, double h) { runge_kutta(rates, m, m->x, LENGTH(m->x), h, m->substeps); }
void model_outputs(Model *m, double t) { m->rolling_force = force(m->x[0]); }
