/* The inverter's current controller, which reaches less torque at a lower voltage. */
#include "solvers.h"

struct Model {
    INPUT(demand, "", 0, "The share of full torque that is asked for");
    INPUT(dc_voltage, "V", 380, "Of the battery");
    INTEGER_INPUT(gear, 1, "A change of gear interrupts the torque");
    PARAMETER(response_time, "s", 0.025, "Of the current");
    OUTPUT(share, "", "The share of full torque that the current gives");
    double x[1], engaged, shifting_s;
};

void model_start(Model *m) { m->x[0] = m->shifting_s = 0, m->engaged = m->gear; }

void model_step(Model *m, double t, double h) {
    m->shifting_s = m->gear != m->engaged ? 0.25 : m->shifting_s - h;
    m->engaged = m->gear;
    double reach = sqrt(fmax(m->dc_voltage, 100) / 400) * (m->shifting_s > 0 ? 0.3 : 1);
    m->x[0] += fmin(h / m->response_time, 1) * (reach * m->demand - m->x[0]);
}

void model_outputs(Model *m, double t) { m->share = m->x[0]; }
