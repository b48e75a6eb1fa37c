/* Tells the bus, in whole kilowatts, what the pack may give: less after heavy use, and at a low voltage. */
#include "solvers.h"

struct Model {
    INPUT(voltage, "V", 380, "Of the pack");
    INPUT(current, "A", 0, "From the pack");
    PARAMETER(memory_time, "s", 10, "How long heavy use counts");
    INTEGER_OUTPUT(allowed_kw, "The power that the pack may give");
    double x[1]; /* the mean square of the current */
};

void model_start(Model *m) { m->x[0] = 0; }
void model_step(Model *m, double t, double h) { m->x[0] += h / m->memory_time * (m->current * m->current - m->x[0]); }

void model_outputs(Model *m, double t) {
    m->allowed_kw = floor(clamp(80 - m->x[0] / 600 - (400 - m->voltage) / 8, 20, 80));
}
