/* Guesses for the rows that a producer's scout has not reached yet. A wrong guess costs only time. */
#include "rows.h"

#include <math.h>

enum { MOST_ORDER = 8, SAMPLES = MOST_ORDER + 3, LEAST_STRIDE = 8 };

/* Newton's backward differences of a signal's last values, `stride` steps apart. Cells carry no type, but
 * integers, Booleans and Float32s read as subnormal numbers or NaNs, and for those this gives 0. */
static int take_differences(const Tap *tap, Size stride, double *differences) {
    for (int i = 0; i < SAMPLES; i++) {
        memcpy(differences + i, row_at(tap->rows, tap->rows->end - 1 - i * stride) + tap->cell, sizeof(Cell));
        if (!isnormal(differences[i]) && differences[i] != 0) return 0;
    }
    for (int order = 1; order < SAMPLES; order++)
        for (int i = SAMPLES - 1; i >= order; i--) differences[i] = differences[i - 1] - differences[i];
    return 1;
}

/* The order whose first dropped terms are least, `strides` ahead. For a signal that jumps, that is 0. */
static int best_order(const double *differences, double strides) {
    int best = 0;
    double least = INFINITY, weight = 1;
    for (int order = 0; order <= MOST_ORDER; order++) {
        weight *= (strides + order) / (order + 1);
        double error = weight * (fabs(differences[order + 1]) + (order ? fabs(differences[order + 2]) / 2 : 0));
        if (error < least) least = error, best = order;
    }
    return best;
}

static void extrapolate(const Tap *tap, Size first, Size count, Cell *column, Size cells) {
    Size last = tap->rows->end - 1, reach = read_step(tap, first + count - 1) - last;
    Size stride = Py_MIN(Py_MAX(reach, LEAST_STRIDE), (last - tap->rows->first) / (SAMPLES - 1));
    double differences[SAMPLES];
    if (reach < 1 || stride < 1 || !take_differences(tap, stride, differences)) return;
    int order = best_order(differences, (double)reach / stride);
    for (Size i = count - 1, ahead; order && i >= 0 && (ahead = read_step(tap, first + i) - last) > 0; i--) {
        double strides = (double)ahead / stride, value = 0;
        for (int term = order; term > 0; term--) value = (value + differences[term]) * ((strides + term - 1) / term);
        value += differences[0];
        Cell bits;
        memcpy(&bits, &value, sizeof bits);
        if (isfinite(value)) column[i * cells] = delivered(tap, bits);
    }
}

PyObject *wiring_guess(Wiring *wiring, PyObject *args) {
    Size first, count;
    PyObject *block = PyArg_ParseTuple(args, "nn", &first, &count) ? wiring_gather(wiring, args) : NULL;
    for (Size cell = 0; block && cell < wiring->cells; cell++)
        extrapolate(wiring->taps + cell, first, count, (Cell *)PyBytes_AS_STRING(block) + cell, wiring->cells);
    return block;
}
