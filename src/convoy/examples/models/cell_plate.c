/* The plate under the cells, and the coolant that links it to the chiller. */
#include "solvers.h"

struct Model {
    INPUT(cell_heat, "W", 0, "From the cells");
    INPUT(chiller_heat, "W", 0, "To the chiller");
    INPUT(flow, "kg/s", 0.15, "Of the coolant");
    PARAMETER(temperature0, "K", 304, "At time 0");
    COUNT(substeps, 10, "Solver steps in each step");
    OUTPUT(temperature, "K", "Of the plate");
    double x[2]; /* the temperatures of plate and coolant */
};

static void rates(const Model *m, const double *x, double *dx) {
    double exchange = 3000 * sqrt(fabs(m->flow)) * (x[0] - x[1]);
    dx[0] = (m->cell_heat - exchange) / 9000;
    dx[1] = (exchange - m->chiller_heat) / 6000;
}

void model_start(Model *m) { m->x[0] = m->x[1] = m->temperature0; }
void model_step(Model *m, double t, double h) { runge_kutta(rates, m, m->x, LENGTH(m->x), h, m->substeps); }
void model_outputs(Model *m, double t) { m->temperature = m->x[0]; }
