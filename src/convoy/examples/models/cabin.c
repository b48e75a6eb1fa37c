/* A zone of the cabin: its air, and trim that stores heat. */
#include "solvers.h"

struct Model {
    INPUT(cooling, "W", 0, "By the air conditioning");
    INPUT(sun, "W", 700, "Through the windows");
    INPUT(warming, "K", 0, "The air's temperature above the day's mean");
    PARAMETER(ambient, "K", 303, "The day's mean temperature");
    PARAMETER(temperature0, "K", 310, "At time 0");
    COUNT(substeps, 25, "Solver steps in each step");
    OUTPUT(temperature, "K", "Of the air");
    double x[2]; /* the temperatures of air and trim */
};

static void rates(const Model *m, const double *x, double *dx) {
    double convection = 100 * sqrt(sqrt(1 + fabs(x[1] - x[0]))) * (x[1] - x[0]);
    dx[0] = (m->sun + 60 * (m->ambient + m->warming - x[0]) + convection - m->cooling) / 9000;
    dx[1] = -convection / 80000;
}

void model_start(Model *m) { m->x[0] = m->x[1] = m->temperature0; }
void model_step(Model *m, double t, double h) { runge_kutta(rates, m, m->x, LENGTH(m->x), h, m->substeps); }
void model_outputs(Model *m, double t) { m->temperature = m->x[0]; }
