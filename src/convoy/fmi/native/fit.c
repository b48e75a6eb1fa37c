/* Fits a small linear model to how one output answered nudges on its unit's pins, over one block.
 *
 * The model of linear.h, written out, is  y = w0 u + w1 Su + w2 SSu - d0 Sy - d1 SSy,  where S is the running sum.
 * Sums, unlike lagged values, make slow responses count. Regressors are chosen greedily, on their Gram matrix. */
#include "fit.h"

#include <math.h>
#include <string.h>

enum { MOST_CHOSEN = 3 * MODEL_TERMS + 2, SPARE_TRIES = 4 };

static double dot(const double *a, const double *b) {
    double lanes[4] = {0};
    for (int k = 0; k < BLOCK_STEPS; k += 4)
        for (int lane = 0; lane < 4; lane++) lanes[lane] += a[k + lane] * b[k + lane];
    return (lanes[0] + lanes[1]) + (lanes[2] + lanes[3]);
}

static void running_sum(const double *values, double *sums, double sign) {
    double sum = 0;
    for (int k = 0; k < BLOCK_STEPS; k++) sums[k] = sign * sum, sum += values[k];
}

static void fill_gram(Fit *fit, int from, int to) {
    for (int a = from; a < to; a++)
        for (int b = 0; b <= a; b++) fit->gram[a][b] = fit->gram[b][a] = dot(fit->columns[a], fit->columns[b]);
}

void fit_begin(Fit *fit) { fit->pin_count = 0; }

void fit_add_pin(Fit *fit, int32_t pin, double scale, const double *nudges) {
    int first = 3 * fit->pin_count;
    fit->pins[fit->pin_count] = pin, fit->scales[fit->pin_count++] = scale;
    memcpy(fit->columns[first], nudges, sizeof fit->columns[first]);
    running_sum(fit->columns[first], fit->columns[first + 1], 1);
    running_sum(fit->columns[first + 1], fit->columns[first + 2], 1);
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
    while (kept < MOST_CHOSEN && kept < worthy + SPARE_TRIES && residual > floor) {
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
        residual = fmax(residual - most, 0), bar *= 1 - 10.0 / (BLOCK_STEPS - kept);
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

void fit_output(Fit *fit, const double *response, double size, Model *model) {
    int inputs = 3 * fit->pin_count;
    model->order = model->term_count = 0, model->decay[0] = model->decay[1] = 0;
    double least = dot(response, response), rounding = size * 0x1p-50;
    double floor = fmax(least * 1e-10, BLOCK_STEPS * rounding * rounding), weights[FIT_COLUMNS];
    if (!(least > floor)) return;
    running_sum(response, fit->columns[inputs], -1);
    running_sum(fit->columns[inputs], fit->columns[inputs + 1], 1);
    memcpy(fit->columns[inputs + 2], response, sizeof fit->columns[0]);
    fill_gram(fit, inputs, inputs + 3);
    for (int order = 0; order <= MODEL_ORDER && least > floor; order++) {
        Model other = *model;
        double residual = regress(fit, order, floor, weights);
        if (residual < least * (order == 2 ? 0.05 : 0.5) && describe(fit, order, weights, &other))
            *model = other, least = residual;
    }
}
