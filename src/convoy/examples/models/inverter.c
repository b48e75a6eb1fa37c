/* A traction inverter. Its current follows power and voltage with no lag. */
#include "solvers.h"

struct Model {
    INPUT(power, "W", 0, "Of the motor");
    INPUT(dc_voltage, "V", 380, "Of the battery");
    INPUT(coolant_temperature, "K", 304, "At the inlet");
    PARAMETER(temperature0, "K", 305, "At time 0");
    COUNT(substeps, 32, "Solver steps in each step");
    OUTPUT(current, "A", "From the battery");
    OUTPUT(temperature, "K", "Of the switches");
    OUTPUT(heat, "W", "Into the coolant");
    double x[1];
};

static double amperes(const Model *m) { return m->power / fmax(m->dc_voltage, 100); }
static double cooling(const Model *m, const double *x) { return 60 * (x[0] - m->coolant_temperature); }

static void rates(const Model *m, const double *x, double *dx) {
    double i = amperes(m);
    dx[0] = (0.02 * i * i * (1 + 0.003 * (x[0] - 293)) + 1.5 * fabs(i) - cooling(m, x)) / 300;
}

void model_start(Model *m) { m->x[0] = m->temperature0; }
void model_step(Model *m, double t, double h) { runge_kutta(rates, m, m->x, LENGTH(m->x), h, m->substeps); }

void model_outputs(Model *m, double t) {
    m->current = amperes(m) * (1.02 + 1e-4 * (m->x[0] - 293));
    m->temperature = m->x[0];
    m->heat = cooling(m, m->x);
}
