/* Integrators and small helpers for the models. */
#pragma once

#include "model.h"

#define LENGTH(array) ((int)(sizeof(array) / sizeof *(array)))
#define COOLANT_J_PER_KG_K 3500.0

typedef void Rates(const Model *m, const double *x, double *dx);

static inline double clamp(double v, double low, double high) { return v < low ? low : v > high ? high : v; }

/* A switch that closes above `on`, opens below `on - band`, and otherwise stays as it was. */
static inline double thermostat(double was, double v, double on, double band) {
    return v > on ? 1 : v < on - band ? 0 : was;
}

/* SplitMix64: the bits that belong to `index` in the random sequence named by `seed`. */
static inline uint64_t random_bits(uint64_t seed, uint64_t index) {
    uint64_t z = (seed << 32 ^ index) * 0x9e3779b97f4a7c15u + 0x9e3779b97f4a7c15u;
    z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9u;
    z = (z ^ z >> 27) * 0x94d049bb133111ebu;
    return z ^ z >> 31;
}

/* A random factor within `spread` of 1. */
static inline double scatter(double seed, int index, double spread) {
    return 1 + spread * ((double)(random_bits((uint64_t)seed, index) >> 11) * 0x1p-52 - 1);
}

/* The classical fourth-order Runge-Kutta method, in equal sub-steps. */
static inline void runge_kutta(Rates *rates, const Model *m, double *x, int n, double h, double substeps) {
    double k[4][n], z[n];
    h /= substeps;
    for (int s = 0; s < substeps; s++) {
        rates(m, x, k[0]);
        for (int stage = 1; stage < 4; stage++) {
            for (int i = 0; i < n; i++) z[i] = x[i] + (stage < 3 ? h / 2 : h) * k[stage - 1][i];
            rates(m, z, k[stage]);
        }
        for (int i = 0; i < n; i++) x[i] += h / 6 * (k[0][i] + 2 * k[1][i] + 2 * k[2][i] + k[3][i]);
    }
}

/* The Bogacki-Shampine 3(2) pair with error control. `*trial` carries the step size from one call to
 * the next, so it is part of the model's state. If the tolerance cannot be met, x becomes NaN. */
static inline void adaptive(Rates *rates, const Model *m, double *x, int n, double h, double tolerance,
                            double *trial) {
    double k[4][n], z[n], left = h;
    rates(m, x, k[0]);
    for (int attempts = 0; left > 0; attempts++) {
        if (attempts == 100000) {
            for (int i = 0; i < n; i++) x[i] = NAN;
            return;
        }
        double dt = fmin(*trial, left), error = 0;
        for (int i = 0; i < n; i++) z[i] = x[i] + dt / 2 * k[0][i];
        rates(m, z, k[1]);
        for (int i = 0; i < n; i++) z[i] = x[i] + dt * 3 / 4 * k[1][i];
        rates(m, z, k[2]);
        for (int i = 0; i < n; i++) z[i] = x[i] + dt * (2 * k[0][i] + 3 * k[1][i] + 4 * k[2][i]) / 9;
        rates(m, z, k[3]);
        for (int i = 0; i < n; i++) {
            double estimate = dt * (-5 * k[0][i] + 6 * k[1][i] + 8 * k[2][i] - 9 * k[3][i]) / 72;
            error = fmax(error, fabs(estimate) / (tolerance * (1 + fabs(z[i]))));
        }
        if (error <= 1) {
            memcpy(x, z, sizeof z);
            memcpy(k[0], k[3], sizeof z);
            left -= dt;
        }
        /* A step that was cut short to land on t + h says nothing about the best size. */
        if (error > 1 || dt == *trial) *trial = fmin(h, dt * clamp(0.9 / cbrt(error), 0.2, 4));
    }
}
