/* What a connection does to a floating-point value. A master and a host must get the same bits, so both use this. */
#pragma once
#include <math.h>
#include <stdint.h>

typedef struct {
    double factor, offset;
    double resolution; /* 0 for none */
    int narrow;        /* the value is a Float32: it is widened first, and narrowed last */
} Conversion;

/* The build forbids fusing a product and a sum. Adding 0 turns -0 into 0, so that equal inputs have equal bits. */
static inline uint64_t converted(const Conversion *conversion, uint64_t cell) {
    union {
        uint64_t bits;
        double wide;
        float narrow;
    } from = {cell}, to = {0};
    double value = conversion->factor * (conversion->narrow ? from.narrow : from.wide) + conversion->offset;
    if (conversion->resolution) value = rint(value / conversion->resolution) * conversion->resolution + 0.0;
    if (conversion->narrow) to.narrow = (float)value;
    else to.wide = value;
    return to.bits;
}
