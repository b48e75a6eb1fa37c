/* The converter that feeds the compressors, fan, pumps and electronics. */
#include "solvers.h"

struct Model {
    INPUT(dc_voltage, "V", 380, "Of the battery");
    INPUT(compressor_power, "W", 0, "Of the air conditioning");
    INPUT(rear_compressor_power, "W", 0, "Of the rear zone");
    INPUT(fan, "", 0, "1 while the fan runs");
    INPUT(duty, "", 0.4, "Of the pumps");
    COUNT(substeps, 20, "Solver steps in each step");
    OUTPUT(current, "A", "From the battery");
    double x[1];
};

static void rates(const Model *m, const double *x, double *dx) {
    double load = m->compressor_power + m->rear_compressor_power + 400 + 300 * m->fan + 90 * m->duty;
    dx[0] = (load / fmax(m->dc_voltage, 100) - x[0]) / 0.08;
}

void model_start(Model *m) { m->x[0] = 1; }
void model_step(Model *m, double t, double h) { runge_kutta(rates, m, m->x, LENGTH(m->x), h, m->substeps); }
void model_outputs(Model *m, double t) { m->current = m->x[0]; }
