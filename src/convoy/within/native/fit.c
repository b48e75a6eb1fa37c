/* Each unit's linear model for each block, by least squares on how its passes differed.
 *
 * A model gives the change in the unit's signals in a step from these terms, in this order: the changes in its inputs,
 * those of its last step, and the changes in its signals in that last step. A gram is the lower triangle of the sums of
 * products of those terms and the result, in their own units. */
#include "relaxation.h"

static const double MEMORY = 0.25;                 /* of a block's evidence, from pass to pass */
static const double PAST = 0.7;                    /* of the evidence before the window, from block to block */
static const double SMALL = 1e-4, LARGE = 0.03;    /* of the scales: changes beyond these count for less */
static const double SHARED = 1.0;                  /* the weight of all blocks' evidence in each */
static const double RIDGE = 3e-3, LEAST_RIDGE = 1e-3; /* of a term's own evidence; of that, times the mean term's */

static int gram_size(const Member *member) { return term_count(member) * (term_count(member) + 1) / 2; }
static double *gram_at(const Member *member, int slot) { return member->grams + slot * gram_size(member); }

static void find_inverse_scales(const Relaxation *r, const Member *member, double *inverses) {
    int inputs = member->inputs, outputs = member->outputs;
    for (int i = 0; i < inputs; i++) inverses[i] = inverses[inputs + i] = 1 / pin_scale(r, member->pins + member->input_pins[i]);
    for (int o = 0; o < outputs; o++)
        inverses[2 * inputs + o] = inverses[2 * inputs + outputs + o] = 1 / r->signals[member->output_signals[o]].scale;
}

static double *gram_for_new_evidence(Member *member, Size block) {
    double *gram = gram_at(member, block % BLOCKS);
    bool is_known = member->gram_blocks[block % BLOCKS] == block;
    for (int at = 0; at < gram_size(member); at++) gram[at] = is_known ? MEMORY * gram[at] : 0;
    member->gram_blocks[block % BLOCKS] = block;
    return gram;
}

/* Compares a new pass with the last, before that is replaced. Its input rows and signals begin after the front. */
void learn(const Relaxation *r, Member *member, Size first, Size last, const Cell *given, const Cell *signals) {
    int inputs = member->inputs, outputs = member->outputs, count = term_count(member);
    double terms[TERMS] = {0}, inverses[TERMS], *gram = NULL, *results = terms + count - outputs;
    Size block = -1;
    find_inverse_scales(r, member, inverses);
    for (Size step = first; inputs && outputs && step <= last; step++) {
        if (step % member->stride) continue;
        memcpy(terms + inputs, terms, inputs * sizeof *terms), memcpy(results - outputs, results, outputs * sizeof *terms);
        const Cell *old = inputs_of(r, member, member->took, step), *new = given + (step - r->front - 1) * member->pin_count;
        for (int i = 0; i < inputs; i++) {
            int p = member->input_pins[i];
            terms[i] = widened(&member->pins[p].reading, new[p]) - widened(&member->pins[p].reading, old[p]);
        }
        old = row_of(r, r->gave, step), new = signals + (step - r->front - 1) * member->signal_count;
        for (int o = 0; o < outputs; o++) {
            int s = member->output_signals[o];
            results[o] = as_double(new[s - member->first_signal]) - as_double(old[s]);
        }
        double square = 0;
        for (int t = 0; t < count; t++) square += terms[t] * inverses[t] * (terms[t] * inverses[t]);
        square /= count;
        if (!(square > 0 && square < 1e12)) continue;
        if (block != block_of(step)) gram = gram_for_new_evidence(member, block = block_of(step));
        double weight = 1 / ((square + SMALL * SMALL) * (1 + square / (LARGE * LARGE))), *row = gram;
        for (int t = 0; t < count; row += ++t)
            for (int u = 0; terms[t] && u <= t; u++) row[u] += weight * terms[t] * terms[u];
    }
}

/* Once a round. Each block's model also rests on the mean of the window's evidence, and on that of the past. */
void share_evidence(const Relaxation *r, Member *member) {
    int size = gram_size(member);
    double *past = gram_at(member, BLOCKS), *shared = gram_at(member, BLOCKS + 1);
    Size first = block_of(r->front + 1), last = Py_MAX(block_of(member->answered), first);
    for (Size block = Py_MAX(first - BLOCKS, 0); block < first; block++)
        if (member->gram_blocks[block % BLOCKS] == block) {
            const double *gram = gram_at(member, block % BLOCKS);
            for (int at = 0; at < size; at++) past[at] = PAST * past[at] + (1 - PAST) * gram[at];
            member->gram_blocks[block % BLOCKS] = -1;
        }
    memcpy(shared, past, size * sizeof *past);
    for (Size block = first; block <= last; block++)
        if (member->gram_blocks[block % BLOCKS] == block) {
            const double *gram = gram_at(member, block % BLOCKS), share = 1.0 / (last + 1 - first);
            for (int at = 0; at < size; at++) shared[at] += share * gram[at];
        }
    member->fitted_block = -1;
}

/* How much a change in a unit's signals grows in a step by itself, from the sizes of the 32nd and the 64th power. */
static double growth(int n, double matrix[][MODELLED]) {
    double square[MODELLED][MODELLED], size = 0, earlier = 0;
    for (int squaring = 0; squaring < 6; squaring++) {
        earlier = size, size = 0;
        for (int i = 0; i < n; i++) {
            for (int j = 0; j < n; j++) square[i][j] = 0;
            for (int k = 0; k < n; k++)
                for (int j = 0; j < n; j++) square[i][j] += matrix[i][k] * matrix[k][j];
            for (int j = 0; j < n; j++) size += fabs(square[i][j]);
        }
        for (int i = 0; i < n; i++) memcpy(matrix[i], square[i], n * sizeof(double));
    }
    return size == 0 ? 0 : sqrt(sqrt(sqrt(sqrt(sqrt(size / earlier)))));
}

/* Solves the normal equations by Cholesky's method. False if they have no sound solution. */
static bool solve(int count, int unknowns, double matrix[][TERMS], double *weights) {
    for (int t = 0; t < count; t++)
        for (int u = 0; u <= t && u < unknowns; u++) {
            double rest = matrix[t][u];
            for (int v = 0; v < u; v++) rest -= matrix[t][v] * matrix[u][v];
            if (t == u && !(rest > 0)) return false;
            matrix[t][u] = t == u ? sqrt(rest) : rest / matrix[u][u];
        }
    for (int t = unknowns; t < count; t++, weights += unknowns)
        for (int u = unknowns; u--;) {
            double rest = matrix[t][u];
            for (int v = u + 1; v < unknowns; v++) rest -= matrix[v][u] * weights[v];
            if (!isfinite(weights[u] = rest / matrix[u][u])) return false;
        }
    return true;
}

/* Sets the member's weights, which take and give changes in their own units. */
void fit(const Relaxation *r, Member *member, Size block) {
    int count = term_count(member), outputs = member->outputs, unknowns = count - outputs, own = unknowns - outputs;
    double matrix[TERMS][TERMS], poles[MODELLED][MODELLED], inverses[TERMS], mean = 0, *weights = member->weights;
    const double *shared = gram_at(member, BLOCKS + 1), *gram = gram_at(member, block % BLOCKS);
    bool is_known = member->gram_blocks[block % BLOCKS] == block;
    member->fitted_block = block;
    find_inverse_scales(r, member, inverses);
    for (int t = 0, at = 0; t < count; t++)
        for (int u = 0; u <= t; u++, at++) matrix[t][u] = (SHARED * shared[at] + (is_known ? gram[at] : 0)) * inverses[t] * inverses[u];
    for (int t = 0; t < unknowns; t++) mean += matrix[t][t] / unknowns;
    for (int t = 0; t < unknowns; t++) matrix[t][t] += RIDGE * (matrix[t][t] + LEAST_RIDGE * mean) + 1e-12;
    double radius = INFINITY;
    if (solve(count, unknowns, matrix, weights)) {
        for (int o = 0; o < outputs; o++) memcpy(poles[o], weights + o * unknowns + own, outputs * sizeof(double));
        radius = growth(outputs, poles);
    }
    for (int o = 0; o < outputs; o++)
        for (int u = 0; u < unknowns; u++, weights++) { /* a model that would run away is damped until it does not */
            double damped = *weights / (u >= own ? larger(radius, 1) : 1) * inverses[u] / inverses[unknowns + o];
            *weights = isfinite(radius) && isfinite(damped) ? damped : 0;
        }
}
