/* An estimate of the distance left, from recent consumption. */
#include "solvers.h"

struct Model {
    INPUT(soc, "", 0.9, "The state of charge");
    INPUT(current, "A", 20, "Of the inverter");
    INPUT(speed, "m/s", 16, "Of the vehicle");
    COUNT(substeps, 6, "Solver steps in each step");
    OUTPUT(distance, "m", "Until the pack is empty");
    double x[2]; /* the mean current and speed */
};

static void rates(const Model *m, const double *x, double *dx) {
    dx[0] = (m->current - x[0]) / 300;
    dx[1] = (m->speed - x[1]) / 300;
}

void model_start(Model *m) { m->x[0] = 20, m->x[1] = 16; }
void model_step(Model *m, double t, double h) { runge_kutta(rates, m, m->x, LENGTH(m->x), h, m->substeps); }
void model_outputs(Model *m, double t) { m->distance = m->soc * 3600 * 180 * m->x[1] / fmax(m->x[0], 5); }
