/* Fits a small linear model to how one output answered nudges on its unit's pins.
 *
 * The model of linear.h, written out, is  y = w0 u + w1 Su + w2 SSu ... - d0 Sy - d1 SSy ...,  where S is the running sum.
 * Sums, unlike lagged values, make slow responses count, but they turn noise into a drift. So the regression is repeated
 * on signals that have passed the last one's decays (the method of Steiglitz and McBride).
 *
 * A model is judged only by what it gives when it is run on the nudges. One block shows a simple unit as it is now.
 * Several are pooled for one that has a higher order, noise, or few steps of its own in a block. */
#include "fit.h"

#include <math.h>
#include <stdlib.h>

enum { BLOCK_ORDER = 2, LEAST_CHANGES = 6, BLOCK_TRIES = 3, POOLED_TRIES = 4, SEARCH_PROBES = 8, MOST_CHOSEN = 36 };
/* Shares of a response's squares: */
static const double EXACT = 1e-6; /* a model that leaves less needs no rival */
static const double GOOD = 1e-3;  /* nor, from here, a pooled one */
static const double CLEAN = 0.03, USEFUL = 0.5;
static const double SIGNIFICANT = 11; /* what a regressor must explain, in rows' worth of the residual */
static const double PRICE = 8;        /* of a weight, in the same, when models are compared */

/* One output's problem. */
typedef struct {
    Fit *fit;
    const Added *response;
    int period, phase;
    int last;              /* the last probe's slot */
    double squares, floor; /* of its response, and of the rounding in that */
} Task;

static double dot(const double *a, const double *b, int rows) {
    typedef double Pair __attribute__((vector_size(16), aligned(8), may_alias));
    Pair low = {0}, high = {0};
    for (const Pair *x = (const Pair *)a, *y = (const Pair *)b; rows > 0; rows -= 4, x += 2, y += 2)
        low += x[0] * y[0], high += x[1] * y[1];
    return (low[0] + low[1]) + (high[0] + high[1]);
}

static int64_t step_in(const Fit *fit, int slot, int k) { return fit->blocks[slot] * BLOCK_STEPS + 1 + k; }
static int slots_of(const Fit *fit) { return fit->probes < POOLED_PROBES ? fit->probes + 1 : POOLED_PROBES; }

/* An output changes at every step, unless its unit has a slower step or task of its own. */
static void find_beat(Task *task) {
    int64_t first = 0, period = 0, changes = 0;
    for (int slot = 0; slot < slots_of(task->fit) && period != 1; slot++)
        for (int k = 0; k < BLOCK_STEPS && period != 1; k++) {
            const double *response = (*task->response)[slot];
            if (response[k] == (k ? response[k - 1] : 0)) continue;
            if (!changes++) first = step_in(task->fit, slot, k);
            for (int64_t gap = llabs(step_in(task->fit, slot, k) - first), rest; gap; gap = rest) rest = period % gap, period = gap;
        }
    task->period = changes < LEAST_CHANGES || !period || period > BLOCK_STEPS ? 1 : period, task->phase = first % task->period;
}

static int first_beat(const Task *task, int slot) {
    return (task->phase + task->period - step_in(task->fit, slot, 0) % task->period) % task->period;
}

/* Fills order + 1 columns with the values on the beat, after the decays, and with their running sums. Gives the rows. */
static inline __attribute__((always_inline)) int filter_by(int order, const Task *task, int slot, const double *values,
                                                           const Model *model, double (*restrict columns)[BLOCK_STEPS]) {
    double sums[MODEL_ORDER + 1] = {0};
    int rows = 0;
    for (int k = first_beat(task, slot); k < BLOCK_STEPS; k += task->period, rows++) {
        sums[0] = values[k];
        for (int j = 0; j < order; j++) sums[0] -= model->decay[j] * sums[j + 1];
        for (int j = 0; j <= order; j++) columns[j][rows] = sums[j];
        for (int j = order; j > 0; j--) sums[j] += sums[j - 1];
    }
    for (int j = 0; j <= order; j++)
        for (int k = rows; k % 4; k++) columns[j][k] = 0;
    return rows;
}

/* With a constant order, the sums stay in registers. */
static int filter(const Task *task, int slot, const double *values, const Model *model, double (*columns)[BLOCK_STEPS]) {
    _Static_assert(MODEL_ORDER == 4, "each order needs a case");
    switch (model->order) {
    case 0: return filter_by(0, task, slot, values, model, columns);
    case 1: return filter_by(1, task, slot, values, model, columns);
    case 2: return filter_by(2, task, slot, values, model, columns);
    case 3: return filter_by(3, task, slot, values, model, columns);
    default: return filter_by(4, task, slot, values, model, columns);
    }
}

/* The columns are each pin's, and then the output's. Each probe counts alike, whatever its nudges. Gives the rows. */
static int fill_gram(const Task *task, const Model *model, bool is_pooled) {
    Fit *fit = task->fit;
    int width = model->order + 1, count = width * (fit->pin_count + 1), all_rows = 0;
    for (int a = 0; a < count; a++) memset(fit->gram[a], 0, count * sizeof(double));
    for (int slot = is_pooled ? 0 : task->last; slot < (is_pooled ? slots_of(fit) : task->last + 1); slot++) {
        double squares = dot((*task->response)[slot], (*task->response)[slot], BLOCK_STEPS);
        if (!(squares > task->floor)) continue;
        int rows = 0, live[FIT_COLUMNS], lives = 0;
        for (int pin = 0; pin <= fit->pin_count; pin++) {
            const double *values = (*(pin < fit->pin_count ? fit->pins[pin] : task->response))[slot];
            if (!dot(values, values, BLOCK_STEPS)) continue;
            rows = filter(task, slot, values, model, fit->columns + pin * width);
            for (int j = 0; j < width; j++) live[lives++] = pin * width + j;
        }
        for (int a = 0; a < lives; a++)
            for (int b = 0; b <= a; b++)
                fit->gram[live[b]][live[a]] = fit->gram[live[a]][live[b]] += dot(fit->columns[live[a]], fit->columns[live[b]], rows) / squares;
        all_rows += rows;
    }
    return all_rows;
}

/* Takes a regressor into the regression, or out of it again. */
static void sweep(double (*gram)[FIT_COLUMNS], int count, int c, bool *is_in) {
    double inverse = 1 / gram[c][c], sign = is_in[c] ? -inverse : inverse;
    for (int a = 0; a < count; a++) {
        double share = gram[a][c] * inverse;
        if (a == c || !share) continue;
        for (int b = 0; b < count; b++) gram[a][b] -= share * gram[c][b];
        gram[a][c] = gram[c][a] * sign;
    }
    for (int b = 0; b < count; b++) gram[c][b] *= sign;
    gram[c][c] = -inverse, is_in[c] ^= true;
}

/* Adds regressors while they help at all, and then drops those that explain no more than chance would. */
static void regress(double (*gram)[FIT_COLUMNS], int count, int target, int rows, double floor, bool *is_in) {
    double least[FIT_COLUMNS];
    for (int c = 0; c < count; c++) least[c] = 1e-11 * gram[c][c] + 1e-290, is_in[c] = false;
    int chosen = 0;
    for (floor *= gram[target][target]; chosen < MOST_CHOSEN && chosen < rows / 2 && gram[target][target] > floor; chosen++) {
        int best = -1;
        double most = 0;
        for (int c = 0; c < count; c++)
            if (c != target && !is_in[c] && gram[c][c] > least[c] && gram[c][target] / gram[c][c] * gram[c][target] > most)
                most = gram[c][target] / gram[c][c] * gram[c][target], best = c;
        if (best < 0) break;
        sweep(gram, count, best, is_in);
    }
    for (; chosen; chosen--) {
        int worst = -1;
        double loss = fmax(gram[target][target], floor) * expm1(SIGNIFICANT / (rows - chosen));
        for (int c = 0; c < count; c++)
            if (is_in[c] && gram[c][target] / -gram[c][c] * gram[c][target] < loss) loss = gram[c][target] / -gram[c][c] * gram[c][target], worst = c;
        if (worst < 0) break;
        sweep(gram, count, worst, is_in);
    }
}

/* The test of Schur and Cohn, for a circle that is just wide enough to let an integrator pass. */
static bool is_stable(const Model *model) {
    double z[MODEL_ORDER + 1] = {1}, next[MODEL_ORDER + 1];
    for (int j = 0; j < model->order; j++) {
        for (int i = j + 1; i > 0; i--) z[i] -= z[i - 1];
        z[j + 1] += model->decay[j];
    }
    for (int i = 1; i <= model->order; i++)
        for (int j = i; j <= model->order; j++) z[j] /= 1.001;
    for (int n = model->order; n > 0; n--) {
        double reflection = z[n] / z[0];
        if (!(fabs(reflection) < 1)) return false;
        for (int i = 0; i < n; i++) next[i] = z[i] - reflection * z[n - i];
        memcpy(z, next, n * sizeof *z);
    }
    return true;
}

/* One regression, on signals that have passed the model's decays. False if it gives no stable model that can be sent. */
static bool improve(const Task *task, Model *model, bool is_pooled, int *rows) {
    Fit *fit = task->fit;
    int order = model->order, target = (order + 1) * fit->pin_count, count = target + order + 1;
    bool is_in[FIT_COLUMNS];
    *rows = fill_gram(task, model, is_pooled);
    regress(fit->gram, count, target, *rows, task->floor / task->squares, is_in);
    for (int last = order;; last--) { /* a slow decay may come out just below 0 */
        for (int j = 0; j < order; j++) model->decay[j] = is_in[target + 1 + j] ? -fit->gram[target + 1 + j][target] : 0;
        if (is_stable(model)) break;
        if (!last) return false;
        if (is_in[target + last]) sweep(fit->gram, count, target + last, is_in);
    }
    model->term_count = 0;
    for (int pin = 0, c = 0; pin < fit->pin_count; pin++) {
        Term term = {pin};
        bool any = false;
        for (int j = 0; j <= order; j++, c++) any |= is_in[c], term.weights[j] = is_in[c] ? fit->gram[c][target] : 0;
        if (any && model->term_count == MODEL_TERMS) return false;
        if (any) model->terms[model->term_count++] = term;
    }
    return model->term_count;
}

/* What the model makes of one probe's nudges. */
static void run(const Task *task, const Model *model, int slot, double *outputs) {
    State state = {0};
    double deviations[FIT_PINS];
    for (int k = 0; k < BLOCK_STEPS; k++) {
        for (const Term *term = model->terms; term < model->terms + model->term_count; term++)
            deviations[term->pin] = (*task->fit->pins[term->pin])[slot][k];
        outputs[k] = respond(model, &state, deviations, step_in(task->fit, slot, k));
    }
}

/* The share of a response's squares that the model leaves. */
static double error_of(const Task *task, const Model *model, int slot) {
    double outputs[BLOCK_STEPS];
    const double *response = (*task->response)[slot];
    double squares = dot(response, response, BLOCK_STEPS);
    if (!(squares > task->floor)) return 0;
    run(task, model, slot, outputs);
    for (int k = 0; k < BLOCK_STEPS; k++) outputs[k] -= response[k];
    return fmax(dot(outputs, outputs, BLOCK_STEPS), task->floor) / squares;
}

/* What to expect of the model on other nudges, which is the worse the more weights it has for each row. */
static double expected_error(const Task *task, const Model *model, bool is_pooled, int rows) {
    double error = 0;
    int weights = model->order;
    for (int slot = 0; slot < slots_of(task->fit); slot++)
        if (is_pooled || slot == task->last) error += error_of(task, model, slot);
    for (const Term *term = model->terms; term < model->terms + model->term_count; term++)
        for (int j = 0; j <= model->order; j++) weights += term->weights[j] != 0;
    return error * exp(PRICE * weights / fmax(rows - weights, 1));
}

/* Improves on a model for as long as that helps. Replaces `best` if it does better than `least`. */
static void try_from(const Task *task, Model model, bool is_pooled, double enough, Model *best, double *least) {
    double before = INFINITY;
    for (int tries = is_pooled ? POOLED_TRIES : BLOCK_TRIES, rows; tries-- && improve(task, &model, is_pooled, &rows);) {
        double error = expected_error(task, &model, is_pooled, rows);
        if (error < *least) *best = model, *least = error;
        if (!model.order || error < enough || (!is_pooled && error > 0.8 * before)) break;
        before = error;
    }
}

/* Tries the decays of an earlier model and then, unless that is good enough, each order from running sums. Gives the
 * expected error. */
static double search(const Task *task, const Model *earlier, double enough, bool is_pooled, Model *best) {
    Model start = {.period = task->period, .phase = task->phase};
    double least = INFINITY;
    *best = start;
    if (earlier->term_count && earlier->period == start.period && earlier->phase == start.phase) try_from(task, *earlier, is_pooled, enough, best, &least);
    if (least < enough) return least;
    for (; start.order <= (is_pooled ? MODEL_ORDER : BLOCK_ORDER) && least > EXACT; start.order++) {
        Model model;
        double error = start.order > best->order && best->term_count ? least / 2 : least, bar = error;
        try_from(task, start, is_pooled, EXACT, &model, &error);
        if (error < bar) *best = model, least = error;
    }
    return least;
}

double fit_output(Fit *fit, const Added *response, double size, Lore *lore, Model *model) {
    Task task = {fit, response, .last = fit->probes % POOLED_PROBES};
    double rounding = size * 0x1p-50;
    task.squares = dot((*response)[task.last], (*response)[task.last], BLOCK_STEPS);
    task.floor = fmax(task.squares * 1e-12, BLOCK_STEPS * rounding * rounding);
    *model = (Model){0};
    if (!(task.squares > task.floor && isfinite(task.squares))) return 0;
    find_beat(&task);
    /* A search seldom beats what the last one found, while that does about as well as it did. */
    double enough = fit->probes % SEARCH_PROBES ? fmin(3 * lore->error, USEFUL) : 0, error = INFINITY;
    if (!lore->was_pooled || !(error_of(&task, &lore->pooled, task.last) < enough))
        error = search(&task, &lore->last, enough, false, model), lore->last = *model;
    lore->was_pooled = false;
    if (error > GOOD) {
        if (fit->probes && --lore->probes_to_wait < 0) {
            Model earlier = lore->pooled;
            search(&task, &earlier, 0, true, &lore->pooled);
            lore->probes_to_wait = fit->probes < POOLED_PROBES ? 1 : SEARCH_PROBES;
        }
        if (lore->pooled.term_count && error_of(&task, &lore->pooled, task.last) < error) *model = lore->pooled, lore->was_pooled = true;
    }
    lore->error = lore->was_pooled ? error_of(&task, model, task.last) : error;
    error = error_of(&task, model, task.last);
    if (!(error < USEFUL)) model->term_count = 0, error = 1;
    model->is_clean = error < CLEAN;
    return sqrt(error * task.squares / BLOCK_STEPS);
}
