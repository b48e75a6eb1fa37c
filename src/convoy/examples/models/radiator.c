/* A radiator of 12 sections, cooled by the airstream, a fan and free convection. */
#include "solvers.h"

enum { SECTIONS = 12 };

struct Model {
    INPUT(flow, "kg/s", 0.15, "Of the coolant");
    INPUT(inlet_temperature, "K", 304, "Of the coolant");
    INPUT(speed, "m/s", 16, "Of the vehicle");
    INPUT(fan, "", 0, "1 while the fan runs");
    INPUT(warming, "K", 0, "The air's temperature above the day's mean");
    PARAMETER(ambient, "K", 303, "The day's mean temperature");
    PARAMETER(temperature0, "K", 304, "At time 0");
    COUNT(substeps, 32, "Solver steps in each step");
    OUTPUT(outlet_temperature, "K", "Of the coolant");
    double x[SECTIONS];
};

static void rates(const Model *m, const double *x, double *dx) {
    double forced = 25 + 3 * fabs(m->speed) + 300 * m->fan;
    for (int i = 0; i < SECTIONS; i++) {
        double carried = m->flow * COOLANT_J_PER_KG_K * ((i ? x[i - 1] : m->inlet_temperature) - x[i]);
        double excess = x[i] - m->ambient - m->warming;
        dx[i] = (carried * SECTIONS - (forced + 10 * sqrt(sqrt(fabs(excess)))) * excess) / 12000;
    }
}

void model_start(Model *m) {
    for (int i = 0; i < SECTIONS; i++) m->x[i] = m->temperature0;
}

void model_step(Model *m, double t, double h) { runge_kutta(rates, m, m->x, LENGTH(m->x), h, m->substeps); }
void model_outputs(Model *m, double t) { m->outlet_temperature = m->x[SECTIONS - 1]; }
