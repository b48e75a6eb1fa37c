/* A speed trace, and the pedal with which an ideal vehicle follows it. */
#include "solvers.h"

struct Model {
    PARAMETER(mean_speed, "m/s", 16, "Also the speed at time 0");
    PARAMETER(road_time, "s", 31, "The time scale of changes in the road");
    PARAMETER(traffic_time, "s", 7.3, "The time scale of traffic");
    PARAMETER(ripple_time, "s", 2.9, "The time scale of small corrections");
    PARAMETER(mass, "kg", 1900, "Of the vehicle");
    OUTPUT(speed, "m/s", "The speed to follow");
    OUTPUT(pedal, "", "From -1 (full recuperation) to 1");
};

void model_start(Model *m) {}
void model_step(Model *m, double t, double h) {}

void model_outputs(Model *m, double t) {
    const double share[] = {0.55, 0.3, 0.09}, time[] = {m->road_time, m->traffic_time, m->ripple_time};
    double acceleration = 0;
    m->speed = m->mean_speed;
    for (int i = 0; i < LENGTH(share); i++) {
        m->speed += m->mean_speed * share[i] * sin(t / time[i]);
        acceleration += m->mean_speed * share[i] * cos(t / time[i]) / time[i];
    }
    m->pedal = clamp((m->mass * acceleration + 0.4 * m->speed * m->speed + 180) / (28 * 300), -1, 1);
}
