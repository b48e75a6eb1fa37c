/* Air conditioning: a controller, an evaporator, and the compressor that the chiller shares. */
#include "solvers.h"

struct Model {
    INPUT(cabin_temperature, "K", 305, "Of the air");
    INPUT(chiller_heat, "W", 0, "The battery's load on the compressor");
    PARAMETER(set_point, "K", 295, "For the cabin");
    PARAMETER(ambient, "K", 303, "The air's temperature");
    COUNT(substeps, 115, "Solver steps in each step");
    OUTPUT(cooling, "W", "Taken from the cabin");
    OUTPUT(power, "W", "Of the compressor");
    double x[3]; /* the controller's integral, the cooling, the condenser's temperature */
};

static double compressor_power(const Model *m, const double *x) {
    return (x[1] + m->chiller_heat) * (x[2] - 276) / (0.4 * 276);
}

static void rates(const Model *m, const double *x, double *dx) {
    double error = m->cabin_temperature - m->set_point, wanted = 500 * error + x[0], granted = clamp(wanted, 50, 5000);
    dx[0] = 4 * error + (granted - wanted) / 20;
    dx[1] = (granted - x[1]) / 4;
    dx[2] = (x[1] + m->chiller_heat + compressor_power(m, x) - 350 * (x[2] - m->ambient)) / 4000;
}

void model_start(Model *m) { m->x[0] = m->x[1] = 0, m->x[2] = m->ambient; }
void model_step(Model *m, double t, double h) { runge_kutta(rates, m, m->x, LENGTH(m->x), h, m->substeps); }
void model_outputs(Model *m, double t) { m->cooling = m->x[1], m->power = compressor_power(m, m->x); }
