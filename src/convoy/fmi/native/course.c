/* The course that the states would take over a substep, if the model were as linear as its Jacobian says.
 *
 * Each jump of an input starts a transient, which would take many substeps to follow. But its linear part is a Taylor
 * series, and costs no evaluation. So the methods integrate only how far the model strays from this course. That is right
 * for any course: a poor one, from an old Jacobian or too few terms, shows in the error test, and costs only substeps.
 */
#include "solver.h"

static const double LAST_TERM = 4; /* of the series: its most, in tolerances of the first */

/* Adds the k-th term at each later stage, and clears it. The last stage lies at the end. */
static void add_term(Solver *s, double *restrict term, int k, const double *powers) {
    const double *shares = s->method->shares;
    double *restrict second = s->course[1], *restrict third = s->course[2], *restrict last = s->course[3];
    double *restrict second_slopes = s->course_slopes[1], *restrict third_slopes = s->course_slopes[2], *restrict last_slopes = s->course_slopes[3];
    const double a = powers[0] * shares[1], b = powers[1] * shares[2], c = k * powers[0], d = k * powers[1];
    for (int i = 0, count = s->state_count; i < count; i++) {
        double x = term[i];
        second[i] += a * x, third[i] += b * x, last[i] += x;
        second_slopes[i] += c * x, third_slopes[i] += d * x, last_slopes[i] += k * x;
        term[i] = 0;
    }
}

void course_plot(Solver *s, double h) {
    double *term = s->scratch[0], *next = s->scratch[1], powers[] = {1, 1}, size = h * s->at.strength;
    memset(s->course[0], 0, 2 * STAGES * s->state_count * sizeof(double));
    if (!s->state_count || !has_course(s, h)) return;
    Columns matrix = s->jacobian.matrix;
    EACH_STATE(i) s->course_slopes[0][i] = term[i] = h * s->slopes[i], next[i] = 0;
    for (int k = 1;; k++) {
        bool is_last = size <= LAST_TERM * s->tolerance;
        if (!is_last) EACH_STATE(j) {
            double x = h / (k + 1) * term[j];
            ENTRIES(e, matrix, j) next[matrix.rows[e]] += matrix.values[e] * x;
        }
        add_term(s, term, k, powers);
        if (is_last) return;
        double *cleared = term;
        term = next, next = cleared, size *= h * s->at.strength / (k + 1);
        powers[0] *= s->method->shares[1], powers[1] *= s->method->shares[2];
    }
}
