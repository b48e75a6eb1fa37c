/* How Convoy's solver rounds an output: to a number of decimals, which the unrounded value carries in its last bits.
 *
 * Scouts send that value. The master can so foretell which way the output will be rounded once its inputs have changed. */
#pragma once
#include <math.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

enum { MOST_DECIMALS = 22, ALL_DECIMALS = 31 }; /* with the latter it is not rounded. It is also the mask of those bits */
static const double TENS[MOST_DECIMALS + 1] = {1e0,  1e1,  1e2,  1e3,  1e4,  1e5,  1e6,  1e7,  1e8,  1e9,  1e10, 1e11,
                                               1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18, 1e19, 1e20, 1e21, 1e22}; /* all exact */

static inline uint64_t bits_of_double(double x) {
    uint64_t bits;
    return memcpy(&bits, &x, sizeof bits), bits;
}

/* Any other value stays as it is. A larger one has no bits to spare. */
static inline bool has_decimals(double x) { return fabs(x) >= 0x1p-46 && fabs(x) < 0x1p40; }
static inline int decimals_of(double unrounded) { return has_decimals(unrounded) ? bits_of_double(unrounded) & ALL_DECIMALS : ALL_DECIMALS; }

static inline double with_decimals(double x, int decimals) {
    if (!has_decimals(x)) return x;
    uint64_t bits = (bits_of_double(x) & ~(uint64_t)ALL_DECIMALS) | decimals;
    return memcpy(&x, &bits, sizeof x), x;
}

static inline double to_decimals(double unrounded) {
    int decimals = decimals_of(unrounded);
    if (decimals > MOST_DECIMALS) return unrounded;
    double scaled = unrounded * TENS[decimals];
    return fabs(scaled) < 0x1p62 ? (double)(int64_t)(scaled + copysign(0.5, scaled)) / TENS[decimals] : unrounded;
}
