/* A speed trace through town: legs at a steady speed, ramps between them, and waits at lights. */
#include "solvers.h"

struct Model {
    PARAMETER(mean_speed, "m/s", 16, "Of the legs without a wait, and the speed at time 0");
    PARAMETER(leg_time, "s", 9, "From one ramp to the next");
    COUNT(town, 1, "Picks the speeds, and where the lights are");
    OUTPUT(speed, "m/s", "The speed to follow");
};

/* Legs come in pairs, so that the vehicle has time to come to rest. Three pairs in ten are waits. */
static double leg_speed(const Model *m, int leg) {
    if (leg == 0) return m->mean_speed;
    if (leg > 1 && random_bits((uint64_t)m->town, ~(uint64_t)(leg / 2)) % 10 < 3) return 0;
    return m->mean_speed * scatter(m->town, leg, 0.8);
}

void model_start(Model *m) {}
void model_step(Model *m, double t, double h) {}

void model_outputs(Model *m, double t) {
    double legs = t / m->leg_time, done = fmin(1.5 * (legs - floor(legs)), 1);
    m->speed = (1 - done) * leg_speed(m, (int)legs) + done * leg_speed(m, (int)legs + 1);
}
