/* The vehicle's motion along the road, with brakes. It comes to rest, and never rolls back. */
#include "solvers.h"

struct Model {
    INPUT(torque, "N.m", 0, "Referred to the motor's shaft");
    INPUT(rolling_force, "N", 180, "The tyres' resistance");
    INPUT(brake_force, "N", 0, "At the road");
    PARAMETER(mass, "kg", 1900, "Of the vehicle");
    PARAMETER(speed0, "m/s", 16, "At time 0");
    OUTPUT(speed, "m/s", "Of the vehicle");
    double x[1];
};

static void rates(const Model *m, const double *x, double *dx) {
    double resistance = m->rolling_force + m->brake_force + 0.4 * x[0] * fabs(x[0]);
    dx[0] = (28 * m->torque - resistance) / m->mass;
}

void model_start(Model *m) { m->x[0] = m->speed0; }

void model_step(Model *m, double t, double h) {
    runge_kutta(rates, m, m->x, LENGTH(m->x), h, 1);
    if (m->x[0] < 0) m->x[0] = 0;
}

void model_outputs(Model *m, double t) { m->speed = m->x[0]; }
