/* The battery's chiller. An adaptive solver follows its evaporator through each start and stop. */
#include "solvers.h"

struct Model {
    INPUT(on, "", 0, "1 to run");
    INPUT(plate_temperature, "K", 304, "Of the cooling plate");
    PARAMETER(tolerance, "", 1e-9, "The solver's relative error in each of its steps");
    OUTPUT(heat, "W", "Taken from the plate's coolant");
    double x[3]; /* the valve's opening, the evaporator's temperature, the heat */
    double trial_step;
};

static void rates(const Model *m, const double *x, double *dx) {
    double taken = 180 * (m->plate_temperature - x[1]);
    double boiled = 1800 * x[0] * exp(2600 * (1 / 293. - 1 / x[1])); /* follows the vapour pressure */
    dx[0] = (0.01 + 0.99 * m->on - x[0]) / 0.3;
    dx[1] = (taken - boiled) / 25;
    dx[2] = (taken - x[2]) / 6;
}

void model_start(Model *m) { m->x[0] = 0.01, m->x[1] = m->plate_temperature, m->x[2] = 0, m->trial_step = 1e-4; }
void model_step(Model *m, double t, double h) { adaptive(rates, m, m->x, LENGTH(m->x), h, m->tolerance, &m->trial_step); }
void model_outputs(Model *m, double t) { m->heat = m->x[2]; }
