/* Chooses one of three gears by speed, later when the pedal is down. */
#include "solvers.h"

struct Model {
    INPUT(speed, "m/s", 16, "Of the vehicle");
    INPUT(pedal, "", 0, "From the driver");
    PARAMETER(gear_span, "m/s", 9, "The speeds that one gear covers");
    INTEGER_OUTPUT(gear, "From 1 to 3");
    double chosen, held_s;
};

void model_start(Model *m) { m->chosen = clamp(ceil(m->speed / m->gear_span), 1, 3), m->held_s = 0; }

void model_step(Model *m, double t, double h) {
    double place = (m->speed - 2 * fmax(m->pedal, 0)) / m->gear_span;
    double wanted = clamp(m->chosen + (place > m->chosen) - (place < m->chosen - 1.2), 1, 3);
    if ((m->held_s += h) > 1.5 && wanted != m->chosen) m->chosen = wanted, m->held_s = 0;
}

void model_outputs(Model *m, double t) { m->gear = m->chosen; }
