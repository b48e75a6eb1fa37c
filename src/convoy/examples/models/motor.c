/* A traction motor with copper and iron losses, cooled by its jacket. */
#include "solvers.h"

struct Model {
    INPUT(pedal, "", 0.1, "The share of full torque that is asked for");
    INPUT(derate, "", 1, "The share of full torque that the battery allows");
    INPUT(speed, "m/s", 16, "Of the vehicle");
    INPUT(flow, "kg/s", 0.15, "Of the coolant");
    INPUT(coolant_temperature, "K", 304, "In the jacket");
    PARAMETER(temperature0, "K", 305, "At time 0");
    COUNT(substeps, 40, "Solver steps in each step");
    OUTPUT(torque, "N.m", "At the shaft");
    OUTPUT(power, "W", "Electrical");
    OUTPUT(temperature, "K", "Of the winding");
    OUTPUT(heat, "W", "Into the coolant");
    double x[2]; /* torque, temperature */
};

static double copper_loss(const double *x) { return 0.06 * x[0] * x[0] * (1 + 0.004 * (x[1] - 293)); }

static double cooling(const Model *m, const double *x) {
    return 120 * sqrt(fabs(m->flow) / 0.2) * (x[1] - m->coolant_temperature);
}

static void rates(const Model *m, const double *x, double *dx) {
    dx[0] = (300 * m->pedal * m->derate - x[0]) / 0.05;
    dx[1] = (copper_loss(x) + 8 * fabs(m->speed) - cooling(m, x)) / 9000;
}

void model_start(Model *m) { m->x[0] = 0, m->x[1] = m->temperature0; }
void model_step(Model *m, double t, double h) { runge_kutta(rates, m, m->x, LENGTH(m->x), h, m->substeps); }

void model_outputs(Model *m, double t) {
    m->torque = m->x[0];
    m->power = 28 * m->x[0] * m->speed + copper_loss(m->x);
    m->temperature = m->x[1];
    m->heat = cooling(m, m->x);
}
