/* What a connection does to a value for a floating-point input: it is widened, scaled, rounded and narrowed, in that
 * order. A master and a host must get the same bits, so both use this. */
#pragma once
#include <math.h>
#include <stdint.h>

/* What a cell holds; see scenario/model/widening.py. */
typedef enum { DOUBLE_FORM, SINGLE_FORM, INTEGER_FORM } Form;

typedef struct {
    int form;   /* of the cells that it takes */
    int scales; /* 1 * x + 0 would turn -0 into 0, so it is not computed unless it was asked for */
    double factor, offset;
    double resolution; /* 0 for none */
    int narrow;        /* it gives a Float32 */
} Conversion;

typedef union {
    uint64_t bits;
    double wide;
    float narrow;
} FloatCell;

static inline double widened(const Conversion *conversion, uint64_t cell) {
    if (conversion->form == DOUBLE_FORM) return (FloatCell){cell}.wide;
    return conversion->form == SINGLE_FORM ? (double)(FloatCell){cell}.narrow : (double)(int64_t)cell;
}

/* The build forbids fusing a product and a sum. */
static inline double scaled(const Conversion *conversion, double value) {
    return conversion->scales ? conversion->factor * value + conversion->offset : value;
}

/* Adding 0 turns -0 into 0, so that equal inputs have equal bits. */
static inline double to_resolution(const Conversion *conversion, double value) {
    return conversion->resolution ? rint(value / conversion->resolution) * conversion->resolution + 0.0 : value;
}

static inline double converted(const Conversion *conversion, double value) {
    return to_resolution(conversion, scaled(conversion, value));
}

static inline uint64_t narrowed(const Conversion *conversion, double value) {
    FloatCell cell = {0};
    if (conversion->narrow) cell.narrow = (float)value;
    else cell.wide = value;
    return cell.bits;
}
