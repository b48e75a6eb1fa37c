/* An elastic drive shaft, between the rotor's inertia and the wheels. */
#include "solvers.h"

struct Model {
    INPUT(torque_in, "N.m", 0, "From the gearbox");
    INPUT(speed, "m/s", 16, "Of the vehicle");
    PARAMETER(speed0, "m/s", 16, "At time 0");
    PARAMETER(rotor_mass, "kg", 120, "The rotor's inertia, referred to the road");
    PARAMETER(frequency, "1/s", 10, "Of the rotor on the shaft, in radians");
    PARAMETER(damping, "", 0.6, "As a share of the critical one");
    COUNT(substeps, 4, "Solver steps in each step");
    OUTPUT(torque_out, "N.m", "At the wheels, referred to the motor's shaft");
    double x[2]; /* the twist and the rotor's speed, both referred to the road */
};

static double force(const Model *m, const double *x) {
    return m->rotor_mass * m->frequency * (m->frequency * x[0] + 2 * m->damping * (x[1] - m->speed));
}

static void rates(const Model *m, const double *x, double *dx) {
    dx[0] = x[1] - m->speed;
    dx[1] = (28 * m->torque_in - force(m, x)) / m->rotor_mass;
}

void model_start(Model *m) { m->x[0] = 0, m->x[1] = m->speed0; }
void model_step(Model *m, double t, double h) { runge_kutta(rates, m, m->x, LENGTH(m->x), h, m->substeps); }
void model_outputs(Model *m, double t) { m->torque_out = force(m, m->x) / 28; }
