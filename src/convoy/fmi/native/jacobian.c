/* How a model's slopes depend on its states.
 *
 * Where the Jacobian has entries is found by a scan, which nudges one state at a time. Descriptions often leave that
 * out, and give it only for whole arrays. From then on, all the columns of one colour are nudged together.
 *
 * The solver's error test notices a Jacobian that is too weak. One that is too stiff would hold a state still, unnoticed.
 * So it is checked by a probe: one evaluation, with every state nudged by another amount.
 *
 * At a kink, such as a stiff limit, it matters which way a nudge goes. So nudges go the way that their states move.
 */
#include <stdlib.h>

#include "solver.h"

enum { FEW_ENTRIES = 32, BALANCINGS = 8, UNPROBED_EVALUATIONS = 32, FEW_COLUMNS = 4 };
static const double NUDGE = 0x1p-20; /* of a state's size. The usual 2^-26 would give more rounding noise */

/* An entry's effect is the share of its row's size that it brings about in one step, from the whole of its column's size. */
static const double NOISE = 0x1p-28, WEAK = 0x1p-9;

/* The largest power of two that is not above it. */
static double power_of_two(double x) {
    uint64_t bits;
    memcpy(&bits, &x, sizeof bits);
    bits &= 0x7ffull << 52;
    memcpy(&x, &bits, sizeof x);
    return x;
}

/* How the slopes at a point change with these nudges. If the model takes them in neither direction, that counts as
 * not at all. */
static void difference(Solver *s, double time, const double *states, const double *slopes, const double *nudges, double *change) {
    double *nudged = s->scratch[2];
    for (int sign = 1; sign >= -1; sign -= 2) {
        EACH_STATE(i) nudged[i] = states[i] + sign * nudges[i];
        if (!model_place(s, time, nudged) || !model_slopes(s, change)) continue;
        EACH_STATE(i) change[i] = sign * (change[i] - slopes[i]);
        return;
    }
    EACH_STATE(i) change[i] = 0;
}

static void derive(Solver *s, const double *nudges, double *change) {
    if (s->at.uses_directions && !has_failed(s) && model_direction(s, nudges, change)) return;
    s->at.uses_directions = false;
    difference(s, s->at.time, s->states, s->slopes, nudges, change);
}

/* Between 1 and 2 of its nudge, scattered so that neighbours' effects do not cancel. */
static double probe_nudge(const Solver *s, uint32_t i) {
    uint32_t mixed = (i + 1) * 0x9e3779b9u;
    return s->nudges[i] * (1 + ((mixed ^ mixed >> 15) * 0x85ebca6bu >> 20) / 4096.0);
}

/* Turns a state's nudge that way, unless it is 0, or would take the state from `x` below zero or out of its range.
 * Shortens it if the state has shrunk a lot. The response that the probe should find changes as the Jacobian says. */
static void aim(Solver *s, int j, double x, double way) {
    double length = smaller(fabs(s->nudges[j]), 1024 * NUDGE * power_of_two(size_of(s, j)));
    double nudge = (way ? way : s->nudges[j]) < 0 ? -length : length;
    if (x > 0 ? x + 2 * nudge <= 0 : !x && !way) nudge = length; /* the model may take its root, whatever it declares */
    if (is_in_range(s, j, x) && !is_in_range(s, j, x + 2 * nudge)) nudge = -nudge;
    if (nudge == s->nudges[j]) return;
    double old = probe_nudge(s, j);
    s->nudges[j] = nudge;
    Columns matrix = s->jacobian.matrix;
    if (s->at.entry_count) ENTRIES(e, matrix, j) s->response[matrix.rows[e]] += matrix.values[e] * (probe_nudge(s, j) - old);
}

static const double *probe(Solver *s, double time, const double *states, const double *slopes) {
    EACH_STATE(i) s->scratch[0][i] = probe_nudge(s, i);
    difference(s, time, states, slopes, s->scratch[0], s->scratch[1]);
    return s->scratch[1];
}

/* Directional derivatives are those of the point at which the model was last evaluated. */
static void return_to_states(Solver *s) {
    if (s->at.uses_directions && model_place(s, s->at.time, s->states)) model_slopes(s, s->scratch[1]);
}

/* Adds entries to the suspect columns, or with NULL to all, and never drops one. A row that has many takes no more weak ones,
 * or one sum over all the states would give each column a colour of its own. */
static bool scan(Solver *s, const bool *suspects) {
    int n = s->state_count, count = 0, *row_counts = calloc(2 * n, sizeof(int)), *last_columns = row_counts + n;
    Columns old = s->jacobian.matrix, found = {0};
    double *nudges = s->scratch[0], *change = s->scratch[1];
    long room = 0;
    bool ok = row_counts;
    for (int e = 0; ok && e < s->at.entry_count; e++) row_counts[old.rows[e]]++;
    return_to_states(s);
    EACH_STATE(i) nudges[i] = 0;
    EACH_STATE(j) {
        if (ok && count + n > room) ok = columns_reserve(&found, n, room = count + count / 4 + 2 * n);
        if (!(ok = ok && count <= MOST_SPARSE_ENTRIES)) break;
        if (suspects && !suspects[j]) {
            ENTRIES(e, old, j) found.rows[count++] = old.rows[e];
        } else {
            nudges[j] = s->nudges[j], derive(s, nudges, change), nudges[j] = 0;
            if (old.starts) ENTRIES(e, old, j) last_columns[old.rows[e]] = j + 1;
            EACH_STATE(i) {
                bool is_known = last_columns[i] == j + 1;
                bool matters = s->unit->step * fabs(change[i]) > (row_counts[i] < FEW_ENTRIES ? NOISE : WEAK) * fabs(s->nudges[i]);
                if (is_known || matters || i == j) found.rows[count++] = i, row_counts[i] += !is_known;
            }
        }
        found.starts[j + 1] = count;
    }
    free(row_counts);
    columns_free(&old);
    s->jacobian.matrix = found;
    ok = ok && (count == s->at.entry_count || sparse_analyse(&s->jacobian));
    s->at.entry_count = count;
    return ok || solver_is_too_large(s);
}

static void fill(Solver *s) {
    Sparse *jacobian = &s->jacobian;
    Columns matrix = jacobian->matrix;
    double *nudges = s->scratch[0], *change = s->scratch[1];
    return_to_states(s);
    for (int colour = 0; colour < jacobian->colour_count; colour++) {
        EACH_STATE(j) nudges[j] = jacobian->colours[j] == colour ? s->nudges[j] : 0;
        derive(s, nudges, change);
        EACH_STATE(j) if (jacobian->colours[j] == colour) {
            ENTRIES(e, matrix, j) matrix.values[e] = change[matrix.rows[e]] / nudges[j];
            s->diagonal[j] = change[j] / nudges[j];
        }
    }
}

/* For each row, by how much the Jacobian fails to foretell the response to the probe's nudges of some columns, beyond their
 * share of what is allowed. */
static const double *surprises(Solver *s, double h, int first, int end, const double *response) {
    Columns matrix = s->jacobian.matrix;
    double *sums = s->scratch[0], *sizes = s->scratch[2], share = (double)(end - first) / s->state_count;
    EACH_STATE(i) sums[i] = sizes[i] = 0;
    for (int j = first; j < end; j++) ENTRIES(e, matrix, j) {
        double effect = matrix.values[e] * probe_nudge(s, j);
        sums[matrix.rows[e]] += effect, sizes[matrix.rows[e]] += fabs(effect);
    }
    EACH_STATE(i) sums[i] = h * fabs(sums[i] - response[i]) - share * fabs(s->nudges[i]) / 16 - h * sizes[i] / 4096;
    return sums;
}

static bool explains_response(Solver *s, double h) {
    const double *surprise = surprises(s, h, 0, s->state_count, s->response);
    EACH_STATE(i) if (!(surprise[i] <= 0)) return false;
    return true;
}

/* Marks the columns that bring about the surprises in these rows, by probing ever fewer. */
static void find_suspects(Solver *s, double h, int first, int end, const bool *rows, bool *suspects) {
    if (end - first <= FEW_COLUMNS) return (void)memset(suspects + first, true, end - first);
    int ends[] = {first, (first + end) / 2, end};
    for (int *half = ends; half < ends + 2; half++) {
        EACH_STATE(j) s->scratch[0][j] = j >= half[0] && j < half[1] ? probe_nudge(s, j) : 0;
        difference(s, s->at.time, s->states, s->slopes, s->scratch[0], s->scratch[1]);
        const double *surprise = surprises(s, h, half[0], half[1], s->scratch[1]);
        bool is_suspect = false;
        EACH_STATE(i) is_suspect |= rows[i] && !(surprise[i] <= 0);
        if (is_suspect) find_suspects(s, h, half[0], half[1], rows, suspects);
    }
}

/* A coupling that begins costs a few evaluations for each halving of the states, and not one for each state. */
static bool scan_again(Solver *s, double h) {
    bool *rows = calloc(2, s->state_count), *suspects = rows + s->state_count;
    if (!rows) return solver_is_too_large(s);
    const double *surprise = surprises(s, h, 0, s->state_count, s->response);
    EACH_STATE(i) rows[i] = !(surprise[i] <= 0);
    find_suspects(s, h, 0, s->state_count, rows, suspects);
    bool ok = scan(s, suspects);
    free(rows);
    return ok;
}

/* Within 7%. */
static double rough_root(double x) {
    uint64_t bits;
    memcpy(&bits, &x, sizeof bits);
    bits = (bits >> 1) + (1023ull << 51);
    memcpy(&x, &bits, sizeof x);
    return x;
}

/* A bound on the Jacobian's eigenvalues. Any scales of the states give one: the largest sum of a row's entries, so scaled.
 * Their own sizes give a poor one where a large state drives a small one, so the scales are balanced a few times. */
static double strength_of(Solver *s) {
    Columns matrix = s->jacobian.matrix;
    double *scales = s->scratch[0], *sums = s->scratch[1], least = INFINITY;
    EACH_STATE(i) scales[i] = fabs(s->nudges[i]);
    for (int round = 0; round < BALANCINGS; round++) {
        double most = 0;
        EACH_STATE(i) sums[i] = 0;
        EACH_STATE(j) ENTRIES(e, matrix, j) sums[matrix.rows[e]] += fabs(matrix.values[e]) * scales[j];
        EACH_STATE(i) {
            double rate = sums[i] / scales[i];
            most = larger(most, isnan(rate) ? INFINITY : rate), scales[i] *= rough_root(1 + 256 * s->unit->step * rate);
        }
        least = smaller(least, most);
    }
    return least;
}

/* On catching up, a `delay` passes any jump that is due within 1e-10 s, with no event. That must not pass for a nudge's effect. */
static void read_slopes_again(Solver *s) {
    if (may_lag(s) && model_place(s, s->at.time, s->states) && model_slopes(s, s->scratch[0]))
        memcpy(s->slopes, s->scratch[0], s->state_count * sizeof(double));
}

bool jacobian_refresh(Solver *s, double h) {
    read_slopes_again(s);
    EACH_STATE(i) {
        s->nudges[i] = (s->nudges[i] < 0 ? -NUDGE : NUDGE) * power_of_two(size_of(s, i));
        /* The slope of one that damps itself within a substep says little of where it is going. */
        aim(s, i, s->states[i], h * s->diagonal[i] < -1 ? 0 : s->slopes[i]);
    }
    memcpy(s->response, probe(s, s->at.time, s->states, s->slopes), s->state_count * sizeof(double));
    if (!s->at.entry_count && !scan(s, NULL)) return false;
    fill(s);
    /* Either it lacks an entry that was zero so far, or the model's directional derivatives are wrong. */
    while (!explains_response(s, h) && s->at.evaluations >= s->at.next_scan_at) {
        int64_t known = s->at.entry_count, began = s->at.evaluations;
        if (!scan_again(s, h)) return false;
        /* With nothing new, the model has a kink, or noise. */
        if (known == s->at.entry_count) s->at.next_scan_at = s->at.evaluations + 4 * (s->at.evaluations - began + 1);
        if (known == s->at.entry_count && s->at.uses_directions) s->at.uses_directions = s->at.next_scan_at = 0;
        fill(s);
        if (has_failed(s)) return false;
    }
    s->at.is_kinked = !explains_response(s, h), s->at.strength = strength_of(s);
    s->at.refreshed_at = s->at.evaluations, s->at.depends_on_time = true, s->factored_for = NAN;
    return !has_failed(s);
}

/* One that is too weak can hold the substeps at the edge of stability, where none fails. So it is probed now and then too. */
bool jacobian_is_stale(Solver *s, double h) {
    if (!s->at.entry_count) return s->state_count;
    if (!is_stiff(s, h) && (!s->at.level || s->at.evaluations < s->at.probed_at + UNPROBED_EVALUATIONS)) return false;
    /* Its columns may be from both sides of a kink, and the probe from the side that the states have since gone to. */
    if (s->at.is_kinked && is_stiff(s, h) && s->at.evaluations - s->at.refreshed_at >= s->jacobian.colour_count) return true;
    s->at.probed_at = s->at.evaluations;
    EACH_STATE(i) aim(s, i, s->states[i], 0);
    const double *response = probe(s, s->at.time, s->states, s->slopes);
    EACH_STATE(i) if (h * fabs(response[i] - s->response[i]) > fabs(s->nudges[i]) / 4) return true;
    return false;
}

/* The slopes' own change with time. Once that is zero, it is taken to stay so until the next refresh. */
void jacobian_in_time(Solver *s, double h) {
    double later = s->at.time + h / 1024, *slopes = s->time_slopes;
    bool is_known = s->at.depends_on_time && !is_gentle(s, h) && later > s->at.time && model_place(s, later, s->states) && model_slopes(s, slopes);
    s->at.depends_on_time &= !is_known;
    EACH_STATE(i) {
        slopes[i] = is_known ? (slopes[i] - s->slopes[i]) / (later - s->at.time) : 0;
        s->at.depends_on_time |= slopes[i] != 0;
    }
}

/* A state can lose its stiffness within a substep, as when friction lets go. Its whole defect then counts as an error.
 * Gives the largest, in tolerances, or -1 if no probe was needed. A smaller defect is left to the next substep's probe. */
double jacobian_doubt(Solver *s, double h, double end_time, const double *defects) {
    bool is_doubtful = false;
    if (is_stiff(s, h)) EACH_STATE(i) {
        bool is_off = fabs(defects[i]) > s->tolerance * size_of(s, i);
        if (is_off || holds_show(s, i, h)) aim(s, i, s->next_states[i], s->next_states[i] - s->states[i]);
        is_doubtful |= is_off;
    }
    if (!is_doubtful) return -1;
    const double *response = probe(s, end_time, s->next_states, s->next_slopes);
    double worst = 0;
    EACH_STATE(i) {
        double error = fabs(defects[i]) / (s->tolerance * size_of(s, i));
        bool has_changed = 2 * h * fabs(response[i] - s->response[i]) > fabs(s->nudges[i]) * (1 + h * fabs(s->diagonal[i]));
        if (error > 1 && has_changed) worst = larger(worst, error);
    }
    return worst;
}
