/* Sends the pedal's travel as a whole number of counts, as a bus frame carries it. */
#include "solvers.h"

struct Model {
    INPUT(pedal, "", 0, "From the driver");
    COUNT(full_counts, 250, "The counts of full travel");
    INTEGER_OUTPUT(counts, "Negative while braking");
};

void model_start(Model *m) {}
void model_step(Model *m, double t, double h) {}
void model_outputs(Model *m, double t) { m->counts = rint(clamp(m->pedal, -1, 1) * m->full_counts); }
