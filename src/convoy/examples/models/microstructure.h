/* The heavy pack's 50 MB: three 32-bit fractions for each electrode particle, all evenly spread, so that
 * they do not compress. Size and contact are fixed when the pack is made. The third keeps changing: each
 * step works through the next slice of particles, and comes back to it 3,000 steps later. */
#pragma once

#include "solvers.h"

enum { SLICES = 3000, SLICE_PARTICLES = 1389 };

typedef struct {
    uint32_t size[SLICES][SLICE_PARTICLES], contact[SLICES][SLICE_PARTICLES], phase[SLICES][SLICE_PARTICLES];
    uint64_t serial_number, next_slice;
} Microstructure;

static void microstructure_start(Microstructure *s, uint64_t serial_number) {
    if (s->serial_number == serial_number) return; /* initialisation asks many times */
    s->serial_number = serial_number;
    uint64_t index = 0;
    for (int slice = 0; slice < SLICES; slice++)
        for (int i = 0; i < SLICE_PARTICLES; i++) {
            uint64_t bits = random_bits(serial_number, index++);
            s->size[slice][i] = bits >> 32;
            s->contact[slice][i] = (uint32_t)bits;
            s->phase[slice][i] = random_bits(serial_number, index++) >> 32;
        }
}

/* Cycles a slice's particles, faster with more current, and returns their resistance against the nominal. */
static double microstructure_step(Microstructure *s, double amperes) {
    uint64_t slice = s->next_slice++ % SLICES, pace = 1000 + (uint64_t)fmin(fabs(amperes) * 100, 1e6), blocked = 0;
    for (int i = 0; i < SLICE_PARTICLES; i++) {
        s->phase[slice][i] += 1 + (pace * s->size[slice][i] >> 24);
        blocked += (uint64_t)s->phase[slice][i] * s->contact[slice][i] >> 32;
    }
    return 0.9 + 0.4 * blocked * 0x1p-32 / SLICE_PARTICLES;
}
