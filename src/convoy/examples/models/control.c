/* Thermal management: sets the pump's duty, and switches the fan with a thermostat. */
#include "solvers.h"

struct Model {
    INPUT(motor_temperature, "K", 305, "Of the winding");
    INPUT(inverter_temperature, "K", 305, "Of the switches");
    INPUT(coolant_temperature, "K", 304, "After the motor");
    PARAMETER(fan_above, "K", 307, "The fan starts above this, and stops 0.6 K below it");
    COUNT(substeps, 8, "Solver steps in each step");
    OUTPUT(duty, "", "Of the pumps, from 0.2 to 1");
    OUTPUT(fan, "", "1 while the fan should run, else 0");
    double x[1];
};

static void rates(const Model *m, const double *x, double *dx) {
    double duty = 0.3 + 0.03 * (m->motor_temperature - m->fan_above) + 0.02 * (m->inverter_temperature - m->fan_above);
    dx[0] = (clamp(duty, 0.2, 1) - x[0]) / 3;
}

void model_start(Model *m) { m->x[0] = 0.3; }

void model_step(Model *m, double t, double h) {
    runge_kutta(rates, m, m->x, LENGTH(m->x), h, m->substeps);
    m->fan = thermostat(m->fan, m->coolant_temperature, m->fan_above, 0.6);
}

void model_outputs(Model *m, double t) { m->duty = m->x[0]; }
