/* The vehicle's motion along the road. */
#include "solvers.h"

struct Model {
    INPUT(torque, "N.m", 0, "At the motor's shaft");
    INPUT(rolling_force, "N", 180, "The tyres' resistance");
    PARAMETER(mass, "kg", 1900, "Of the vehicle");
    PARAMETER(speed0, "m/s", 16, "At time 0");
    COUNT(substeps, 8, "Solver steps in each step");
    OUTPUT(speed, "m/s", "Of the vehicle");
    double x[1];
};

static void rates(const Model *m, const double *x, double *dx) {
    dx[0] = (28 * m->torque - 0.4 * x[0] * fabs(x[0]) - m->rolling_force * clamp(x[0] * 10, -1, 1)) / m->mass;
}

void model_start(Model *m) { m->x[0] = m->speed0; }
void model_step(Model *m, double t, double h) { runge_kutta(rates, m, m->x, LENGTH(m->x), h, m->substeps); }
void model_outputs(Model *m, double t) { m->speed = m->x[0]; }
