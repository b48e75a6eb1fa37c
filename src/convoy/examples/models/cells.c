/* A battery pack of 96 unlike cells in series. Its voltage follows the current with no lag. */
#include "solvers.h"

enum { CELLS = 96 };

#ifdef MICROSTRUCTURE
#include "microstructure.h"
#endif

typedef struct {
    double charge, polarisation, kelvin;
    double coulombs, ohms_at_298;
} Cell;

struct Model {
    INPUT(current, "A", 0, "To the inverter");
    INPUT(auxiliary_current, "A", 1, "To everything else");
    INPUT(plate_temperature, "K", 304, "Of the cooling plate");
    PARAMETER(soc0, "", 0.9, "The state of charge at time 0");
    PARAMETER(temperature0, "K", 305, "At time 0");
    COUNT(serial_number, 1, "Picks this pack's manufacturing scatter");
    COUNT(substeps, 2, "Solver steps in each step");
    OUTPUT(voltage, "V", "At the terminals");
    OUTPUT(soc, "", "The mean state of charge");
    OUTPUT(temperature, "K", "The mean of the cells");
    OUTPUT(heat, "W", "Into the cooling plate");
    Cell cells[CELLS];
    double wear; /* a factor on every cell's resistance */
#ifdef MICROSTRUCTURE
    Microstructure microstructure;
#endif
};

static double ohms(const Model *m, const Cell *c) {
    return m->wear * c->ohms_at_298 * exp(1800 * (1 / c->kelvin - 1 / 298.));
}

static double cooling(const Model *m, const Cell *c) { return 350. / CELLS * (c->kelvin - m->plate_temperature); }

void model_start(Model *m) {
    m->wear = 1;
    for (int i = 0; i < CELLS; i++)
        m->cells[i] = (Cell){m->soc0, 0, m->temperature0, 3600 * 180 * scatter(m->serial_number, i, 0.02),
                             0.09 / CELLS * scatter(m->serial_number, CELLS + i, 0.1)};
#ifdef MICROSTRUCTURE
    microstructure_start(&m->microstructure, m->serial_number);
#endif
}

void model_step(Model *m, double t, double h) {
    double i = m->current + m->auxiliary_current, dt = h / m->substeps;
#ifdef MICROSTRUCTURE
    m->wear += h / 10 * (microstructure_step(&m->microstructure, i) - m->wear);
#endif
    for (int s = 0; s < m->substeps; s++)
        for (Cell *c = m->cells; c < m->cells + CELLS; c++) {
            c->kelvin += dt * (i * i * ohms(m, c) + i * c->polarisation - cooling(m, c)) / (150000. / CELLS);
            c->polarisation += dt * (i * 0.04 / CELLS - c->polarisation) / 12;
            c->charge -= dt * i / c->coulombs;
        }
}

void model_outputs(Model *m, double t) {
    double i = m->current + m->auxiliary_current;
    m->voltage = m->soc = m->temperature = m->heat = 0;
    for (const Cell *c = m->cells; c < m->cells + CELLS; c++) {
        double open_circuit = 3.42 + c->charge * (0.55 + 0.23 * c->charge);
        m->voltage += open_circuit - c->polarisation - i * ohms(m, c);
        m->soc += c->charge;
        m->temperature += c->kelvin;
        m->heat += cooling(m, c);
    }
    m->soc /= CELLS;
    m->temperature /= CELLS;
}
