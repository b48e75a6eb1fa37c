/* Motor whine in the cabin: 1,024 modes of the body, shaken by torque ripple at audio rate. */
#include "solvers.h"

enum { MODES = 1024 };

struct Model {
    INPUT(torque, "N.m", 30, "Of the motor");
    INPUT(speed, "m/s", 16, "Of the vehicle");
    COUNT(substeps, 300, "Audio samples in each step");
    OUTPUT(sound_pressure, "Pa", "At the driver's ear, as the step's root mean square");
    double angle, position[MODES], velocity[MODES];
};

void model_start(Model *m) {}

void model_step(Model *m, double t, double h) {
    double dt = h / m->substeps, energy = 0;
    for (int s = 0; s < m->substeps; s++) {
        m->angle = fmod(m->angle + dt * 6 * 28 * m->speed, 2 * M_PI);
        double ripple = (5 + fabs(m->torque)) * sin(m->angle), pressure = 0;
        for (int i = 0; i < MODES; i++) {
            /* The trapezoidal rule, which is stable at any sample rate. */
            double omega = 200 + 12. * i, a = omega * dt / 2, loss = a * a + 0.04 * a;
            double velocity = ((1 - loss) * m->velocity[i] + dt * (ripple - omega * omega * m->position[i])) / (1 + loss);
            m->position[i] += dt / 2 * (m->velocity[i] + velocity);
            pressure += m->velocity[i] = velocity;
        }
        energy += pressure * pressure;
    }
    m->sound_pressure = 0.01 * sqrt(energy / m->substeps);
}

void model_outputs(Model *m, double t) {}
