/* A passage in which flowing coolant takes up heat: a cold plate, a jacket or a hose. */
#include "solvers.h"

struct Model {
    INPUT(flow, "kg/s", 0.15, "Of the coolant");
    INPUT(inlet_temperature, "K", 304, "Of the coolant");
    INPUT(heat, "W", 0, "Into the coolant");
    PARAMETER(heat_capacity, "J/K", 2500, "Of the wall and the coolant inside");
    PARAMETER(temperature0, "K", 304, "At time 0");
    COUNT(substeps, 10, "Solver steps in each step");
    OUTPUT(outlet_temperature, "K", "Of the coolant");
    double x[2]; /* the temperatures along the flow */
};

static void rates(const Model *m, const double *x, double *dx) {
    for (int i = 0; i < LENGTH(m->x); i++) {
        double carried = m->flow * COOLANT_J_PER_KG_K * ((i ? x[i - 1] : m->inlet_temperature) - x[i]);
        dx[i] = (carried * LENGTH(m->x) + m->heat) / m->heat_capacity;
    }
}

void model_start(Model *m) { m->x[0] = m->x[1] = m->temperature0; }
void model_step(Model *m, double t, double h) { runge_kutta(rates, m, m->x, LENGTH(m->x), h, m->substeps); }
void model_outputs(Model *m, double t) { m->outlet_temperature = m->x[LENGTH(m->x) - 1]; }
