/* Passing clouds, and the air's temperature along the route. */
#include "solvers.h"

struct Model {
    PARAMETER(clear_sun, "W", 700, "Sunshine into the cabin under a clear sky");
    PARAMETER(cloud_time, "s", 40, "The time scale of clouds");
    OUTPUT(warming, "K", "The air's temperature above the day's mean");
    OUTPUT(sun, "W", "Sunshine into the cabin");
};

void model_start(Model *m) {}
void model_step(Model *m, double t, double h) {}

void model_outputs(Model *m, double t) {
    m->warming = 0.8 * sin(t / 410) + 0.3 * sin(t / 67);
    m->sun = m->clear_sun * clamp(0.9 + 0.5 * sin(t / m->cloud_time) * sin(t / 173), 0.3, 1);
}
