/* The vehicle control unit: limits the driver's wish by power, voltage and rate. */
#include "solvers.h"

struct Model {
    INPUT(pedal, "", 0, "From the driver");
    INPUT(speed, "m/s", 16, "Of the vehicle");
    INPUT(voltage, "V", 380, "Of the pack");
    INPUT(ceiling, "", 1, "The share of full torque that the temperatures allow");
    INTEGER_INPUT(allowed_kw, 76, "The power that the pack may give");
    PARAMETER(sag_cut, "", 0, "The share of torque given up for each volt below 420");
    PARAMETER(response_time, "s", 0.08, "Of the demand");
    PARAMETER(speed_step, "m/s", 0, "The resolution of the speed sensor, or 0");
    COUNT(task_steps, 1, "The control task runs once in so many steps");
    OUTPUT(demand, "", "The share of full torque that is asked for");
    double x[1], calls;
};

static double permitted(const Model *m) {
    double speed = m->speed_step ? m->speed_step * rint(m->speed / m->speed_step) : m->speed;
    double by_power = m->allowed_kw * 1000 / (28 * 300 * fmax(speed, 1));
    double most = fmin(by_power, m->ceiling) * clamp(1 + m->sag_cut * (m->voltage - 420), 0.1, 1);
    double recuperation = clamp(speed / 12, 0, 0.25); /* fades out towards standstill */
    return clamp(m->pedal, -recuperation, most);
}

void model_start(Model *m) { m->x[0] = m->calls = 0; }

void model_step(Model *m, double t, double h) {
    if ((int64_t)m->calls++ % (int64_t)m->task_steps) return;
    double period = h * m->task_steps;
    m->x[0] += period * clamp((permitted(m) - m->x[0]) / fmax(m->response_time, period), -1.5, 0.8);
}

void model_outputs(Model *m, double t) { m->demand = m->x[0]; }
