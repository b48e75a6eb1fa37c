/* A rough road, whose resistance cannot be foretold from its past. */
#include "solvers.h"

struct Model {
    PARAMETER(roughness, "N", 1500, "The largest single jolt");
    COUNT(surface, 1, "Picks the jolts");
    OUTPUT(rolling_force, "N", "Of all four tyres");
    double jolt, jolts; /* what the tyres have let through, and how many they have met */
};

void model_start(Model *m) { m->jolt = m->jolts = 0; }

void model_step(Model *m, double t, double h) {
    double next = m->roughness * (scatter(m->surface, (int)m->jolts++, 1) - 1);
    m->jolt += h / 0.2 * (next - m->jolt);
}

void model_outputs(Model *m, double t) { m->rolling_force = 180 + m->jolt; }
