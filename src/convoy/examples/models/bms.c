/* Battery management: limits the torque, and switches the chiller with a thermostat. */
#include "solvers.h"

#ifdef LOGGING
#include <stdio.h>
#endif

struct Model {
    INPUT(temperature, "K", 305, "Of the cells");
    INPUT(voltage, "V", 380, "Of the pack");
    PARAMETER(chill_above, "K", 305.2, "The chiller starts above this, and stops 0.3 K below it");
    COUNT(substeps, 12, "Solver steps in each step");
    OUTPUT(derate, "", "The share of full torque that is allowed");
    OUTPUT(chill, "", "1 while the chiller should run, else 0");
    double x[1];
};

static void rates(const Model *m, const double *x, double *dx) {
    dx[0] = (clamp((328 - m->temperature) / 15, 0.2, 1) * clamp((m->voltage - 300) / 40, 0.2, 1) - x[0]) / 2;
}

void model_start(Model *m) { m->x[0] = 1; }

void model_step(Model *m, double t, double h) {
    runge_kutta(rates, m, m->x, LENGTH(m->x), h, m->substeps);
    m->chill = thermostat(m->chill, m->temperature, m->chill_above, 0.3);
#ifdef LOGGING /* a line each second, in the working folder */
    FILE *log = floor(t + 1.5 * h) > floor(t + 0.5 * h) ? fopen("bms.log", "a") : NULL;
    if (log) fprintf(log, "%.0f s: %.1f V, %.2f K\n", t + h, m->voltage, m->temperature), fclose(log);
#endif
}

void model_outputs(Model *m, double t) { m->derate = m->x[0]; }
