/* The growth of a passive film on 2,048 electrode particles, which costs the pack capacity. */
#include "solvers.h"

enum { PARTICLES = 2048 };

struct Model {
    INPUT(current, "A", 20, "Of the pack");
    INPUT(temperature, "K", 305, "Of the cells");
    INPUT(soc, "", 0.9, "The state of charge");
    COUNT(substeps, 20, "Solver steps in each step");
    OUTPUT(capacity_lost, "", "As a share of the new pack's");
    double film[PARTICLES], activity[PARTICLES];
};

void model_start(Model *m) {
    for (int i = 0; i < PARTICLES; i++) m->film[i] = 0.01 * scatter(1, i, 0.5), m->activity[i] = scatter(2, i, 0.3);
}

void model_step(Model *m, double t, double h) {
    double stress = 4000 * (1 / 298. - 1 / m->temperature) + m->soc + clamp(-m->current / 200, -2, 2);
    for (int s = 0; s < m->substeps; s++)
        for (int i = 0; i < PARTICLES; i++)
            m->film[i] += h / m->substeps * 1e-11 * exp(m->activity[i] * stress - m->film[i]) / m->film[i];
}

void model_outputs(Model *m, double t) {
    m->capacity_lost = 0;
    for (int i = 0; i < PARTICLES; i++) m->capacity_lost += m->film[i] / PARTICLES;
}
