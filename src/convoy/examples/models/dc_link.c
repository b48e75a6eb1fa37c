/* The capacitor between inverter and pack, which smooths the current. */
#include "solvers.h"

#ifdef SLOW_START
#include <unistd.h>
#endif

struct Model {
    INPUT(inverter_current, "A", 0, "To the inverter");
    PARAMETER(smoothing_time, "s", 0.033, "Of the current");
    OUTPUT(current, "A", "From the pack");
    double x[1], licensed;
};

void model_start(Model *m) {
#ifdef SLOW_START /* like a model that waits for its licence server */
    for (unsigned left_s = m->licensed ? 0 : 30; left_s;) left_s = sleep(left_s);
    m->licensed = 1;
#endif
    m->x[0] = 0;
}

void model_step(Model *m, double t, double h) { m->x[0] += fmin(h / m->smoothing_time, 1) * (m->inverter_current - m->x[0]); }
void model_outputs(Model *m, double t) { m->current = m->x[0]; }
