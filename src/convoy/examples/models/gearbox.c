/* A reduction gear whose drag falls as its oil warms up. */
#include "solvers.h"

struct Model {
    INPUT(torque_in, "N.m", 0, "From the motor");
    INPUT(speed, "m/s", 16, "Of the vehicle");
    PARAMETER(ambient, "K", 303, "The air's temperature");
    COUNT(substeps, 12, "Solver steps in each step");
    OUTPUT(torque_out, "N.m", "What is left for the wheels, referred to the motor's shaft");
    double x[1]; /* the oil's temperature */
};

static double drag(const Model *m, double kelvin) {
    return 0.015 * fabs(m->torque_in) + 0.03 * m->speed * exp((300 - kelvin) / 40);
}

static void rates(const Model *m, const double *x, double *dx) {
    dx[0] = (28 * fabs(m->speed * drag(m, x[0])) - 25 * (x[0] - m->ambient)) / 12000;
}

void model_start(Model *m) { m->x[0] = m->ambient; }
void model_step(Model *m, double t, double h) { runge_kutta(rates, m, m->x, LENGTH(m->x), h, m->substeps); }
void model_outputs(Model *m, double t) { m->torque_out = m->torque_in - drag(m, m->x[0]); }
