/* Fits a small linear model to how one output answered nudges on its unit's pins, over one block.
 *
 * The model of linear.h, written out, is  y = w0 u + w1 Su + w2 SSu - d0 Sy - d1 SSy,  where S is the running sum.
 * Sums, unlike lagged values, make slow responses count. Regressors are chosen greedily, on their Gram matrix. */
#include "fit.h"

#include <math.h>
#include <string.h>

enum { MOST_CHOSEN = 3 * MODEL_TERMS + 2, SPARE_TRIES = 4, LEAST_CHANGES = 5 };
static const double CLEAN = 0.03; /* the share of a response's squares that a clean model may leave */

static double dot(const double *a, const double *b) {
    double lanes[4] = {0};
    for (int k = 0; k < BLOCK_STEPS; k += 4)
        for (int lane = 0; lane < 4; lane++) lanes[lane] += a[k + lane] * b[k + lane];
    return (lanes[0] + lanes[1]) + (lanes[2] + lanes[3]);
}

static void running_sum(const Fit *fit, const double *values, double *sums, double sign) {
    double sum = 0;
    for (int k = 0; k < BLOCK_STEPS; k++) sums[k] = k < fit->rows ? sign * sum : 0, sum += values[k];
}

static void take_beats(const Fit *fit, const double *values, double *column) {
    for (int k = 0; k < BLOCK_STEPS; k++) column[k] = k < fit->rows ? values[fit->beat.first + k * fit->beat.period] : 0;
}

static void fill_gram(Fit *fit, int from, int to) {
    for (int a = from; a < to; a++)
        for (int b = 0; b <= a; b++) fit->gram[a][b] = fit->gram[b][a] = dot(fit->columns[a], fit->columns[b]);
}

Beat beat_of(const double *response) {
    int last = 0, period = 0, changes = 0;
    for (int k = 0; k < BLOCK_STEPS && period != 1; k++) {
        if (response[k] == (k ? response[k - 1] : 0)) continue;
        for (int gap = changes++ ? k - last : 0, rest; gap; gap = rest) rest = period % gap, period = gap; /* Euclid */
        last = k;
    }
    return changes < LEAST_CHANGES ? (Beat){0, 1} : (Beat){last % period, period};
}

void fit_begin(Fit *fit, Beat beat) {
    fit->pin_count = 0, fit->beat = beat, fit->rows = (BLOCK_STEPS - 1 - beat.first) / beat.period + 1;
}

void fit_add_pin(Fit *fit, int32_t pin, double scale, const double *nudges) {
    int first = 3 * fit->pin_count;
    fit->pins[fit->pin_count] = pin, fit->scales[fit->pin_count++] = scale;
    take_beats(fit, nudges, fit->columns[first]);
    running_sum(fit, fit->columns[first], fit->columns[first + 1], 1);
    running_sum(fit, fit->columns[first + 1], fit->columns[first + 2], 1);
    fill_gram(fit, first, first + 3);
}

/* Chooses among the regressors of a model of this order, and gives the squared residual. A regressor counts only
 * once it, or one of the next few, has cut the residual by more than chance would. */
static double regress(const Fit *fit, int order, double floor, double *weights) {
    int inputs = 3 * fit->pin_count, count = inputs + 2, chosen[MOST_CHOSEN], kept = 0, worthy = 0;
    double left[FIT_COLUMNS], along[FIT_COLUMNS], factor[MOST_CHOSEN][FIT_COLUMNS], share[MOST_CHOSEN];
    for (int c = 0; c < count; c++) {
        left[c] = (c < inputs ? c % 3 : c - inputs + 1) <= order ? fit->gram[c][c] : 0;
        along[c] = fit->gram[c][count], weights[c] = 0;
    }
    double residual = fit->gram[count][count], result = residual, bar = residual;
    while (kept < MOST_CHOSEN && kept < fit->rows - 2 && kept < worthy + SPARE_TRIES && residual > floor) {
        int best = -1;
        double most = 0;
        for (int c = 0; c < count; c++)
            if (left[c] > 1e-12 * fit->gram[c][c] && left[c] > 1e-290 && along[c] / left[c] * along[c] > most)
                most = along[c] / left[c] * along[c], best = c;
        if (best < 0) break;
        double norm = sqrt(left[best]);
        share[kept] = along[best] / norm;
        for (int c = 0; c < count; c++) {
            double overlap = fit->gram[best][c];
            for (int earlier = 0; earlier < kept; earlier++) overlap -= factor[earlier][best] * factor[earlier][c];
            factor[kept][c] = overlap /= norm;
            left[c] -= overlap * overlap, along[c] -= overlap * share[kept];
        }
        left[best] = 0, chosen[kept++] = best;
        residual = fmax(residual - most, 0), bar *= exp(-11.0 / (fit->rows - kept));
        if (residual < bar) worthy = kept, bar = result = residual;
    }
    for (int a = worthy - 1; a >= 0; a--) {
        double rest = share[a];
        for (int b = a + 1; b < worthy; b++) rest -= factor[a][chosen[b]] * weights[chosen[b]];
        weights[chosen[a]] = rest / factor[a][chosen[a]];
    }
    return result;
}

/* False if the model would be unstable, or needs too many terms. */
static bool describe(const Fit *fit, int order, const double *weights, Model *model) {
    double first = weights[3 * fit->pin_count], second = weights[3 * fit->pin_count + 1];
    if (order == 2 && !(second > 0 && second < first + 1e-3 && first < 2 + second / 2)) return false;
    model->order = order, model->term_count = 0;
    model->decay[0] = fmin(fmax(first, 0), 1.9), model->decay[1] = second;
    for (int pin = 0; pin < fit->pin_count; pin++) {
        const double *own = weights + 3 * pin, scale = fit->scales[pin];
        if (!own[0] && !own[1] && !own[2]) continue;
        if (model->term_count == MODEL_TERMS) return false;
        model->terms[model->term_count++] = (Term){fit->pins[pin], {own[0] * scale, own[1] * scale, own[2] * scale}};
    }
    return true;
}

double fit_output(Fit *fit, const double *response, double size, Model *model) {
    int inputs = 3 * fit->pin_count;
    model->order = model->term_count = 0, model->decay[0] = model->decay[1] = 0;
    take_beats(fit, response, fit->columns[inputs + 2]);
    response = fit->columns[inputs + 2];
    double least = dot(response, response), rounding = size * 0x1p-50;
    double floor = fmax(least * 1e-10, BLOCK_STEPS * rounding * rounding), weights[FIT_COLUMNS];
    if (!(least > floor)) return 0;
    running_sum(fit, response, fit->columns[inputs], -1);
    running_sum(fit, fit->columns[inputs], fit->columns[inputs + 1], 1);
    fill_gram(fit, inputs, inputs + 3);
    for (int order = 0; order <= MODEL_ORDER && least > floor; order++) {
        Model other = *model;
        double residual = regress(fit, order, floor, weights);
        if (residual < least * (order == 2 ? 0.05 : 0.5) && describe(fit, order, weights, &other))
            *model = other, least = residual;
    }
    model->is_clean = least < CLEAN * fit->gram[inputs + 2][inputs + 2];
    return sqrt(fmax(least, floor) / fit->rows);
}
