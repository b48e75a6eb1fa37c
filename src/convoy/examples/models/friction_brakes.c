/* Hydraulic brakes, which join in beyond a tenth of the pedal's travel. */
#include "solvers.h"

struct Model {
    INPUT(pedal, "", 0, "Negative while braking");
    INTEGER_INPUT(counts, 0, "The same from a pedal sensor, in counts of 1/250; wire one of the two");
    PARAMETER(fill_time, "s", 0.12, "Of the brake lines");
    OUTPUT(force, "N", "At the road");
    double x[1];
};

static void rates(const Model *m, const double *x, double *dx) {
    double travel = -(m->pedal + m->counts / 250);
    dx[0] = (9000 * clamp(travel - 0.1, 0, 0.9) - x[0]) / m->fill_time;
}

void model_start(Model *m) { m->x[0] = 0; }
void model_step(Model *m, double t, double h) { runge_kutta(rates, m, m->x, LENGTH(m->x), h, 1); }
void model_outputs(Model *m, double t) { m->force = m->x[0]; }
