/* A solver's memory, and its part of a saved state. An image holds it as it holds any other memory. */
#include <stdlib.h>

#include "solver.h"

static const double DEFAULT_TOLERANCE = 1e-5;
enum { FIRST_LEVEL = 10 };

/* The description has four Int32: the numbers of states, indicators, references and declarations. Those declarations
 * follow, and then twice as many references. */
Solver *solver_new(Loop *loop, Unit *unit, const char *description, size_t size) {
    int32_t counts[4];
    if (size < sizeof counts) return NULL;
    memcpy(counts, description, sizeof counts);
    size -= sizeof counts;
    if ((counts[0] | counts[1] | counts[2] | counts[3]) < 0 || size != 2 * sizeof(uint32_t) * counts[2] + sizeof(Declared) * counts[3])
        return NULL;
    Solver *s = calloc(1, sizeof *s + size);
    if (!s) return NULL;
    s->loop = loop, s->unit = unit;
    s->state_count = counts[0], s->indicator_count = counts[1], s->reference_count = counts[2], s->declared_count = counts[3];
    s->declared = memcpy(s + 1, description + sizeof counts, size);
    s->references = (uint32_t *)(s->declared + s->declared_count);
    s->at = (Progression){.time = unit->start, .behind_since = INFINITY, .level = FIRST_LEVEL, .uses_directions = counts[2] > 0};
    s->tolerance = unit->tolerance > 0 ? unit->tolerance : DEFAULT_TOLERANCE;
    s->digits = SPARE_DIGITS;
    for (double share = s->tolerance; share < 0.99; share *= 10) s->digits++;
    return s;
}

bool solver_is_too_large(Solver *s) {
    return unit_fail(s->loop, s->unit, "too_large", "with %d states and %d event indicators, it is past the solver's limits "
                     "(%d states, %d indicators, %d entries in the Jacobian's factors) or this host's memory",
                     s->state_count, s->indicator_count, MOST_STATES, MOST_INDICATORS, MOST_SPARSE_ENTRIES);
}

/* If parameters have given several arrays of states other sizes, there is no telling which state is which. */
static void spread_declarations(Solver *s) {
    double total = 0;
    for (int k = 0; k < s->declared_count; k++) total += s->declared[k].count;
    const Declared *declared = total == s->state_count || s->declared_count == 1 ? s->declared : &(Declared){INFINITY, 1, -INFINITY, INFINITY};
    double end = s->state_count ? declared->count : 0;
    EACH_STATE(i) {
        while (i >= end && s->declared_count > 1) end += (++declared)->count;
        s->declared_nominals[i] = declared->nominal, s->least[i] = declared->least, s->most[i] = declared->most;
    }
}

bool solver_make_room(Solver *s) {
    double **vectors[] = {
        &s->indicators, &s->states, &s->nominals, &s->lags, &s->peaks, &s->nudges, &s->diagonal, &s->response,
        &s->next_indicators, &s->inner_indicators, &s->edge_indicators, &s->declared_nominals, &s->least, &s->most,
        &s->earlier_states, &s->slopes, &s->next_states, &s->next_slopes, &s->time_slopes, &s->defects,
        s->stages, s->stages + 1, s->stages + 2, s->stages + 3, s->scratch, s->scratch + 1, s->scratch + 2,
    };
    size_t count = sizeof vectors / sizeof *vectors;
    if (s->state_count > MOST_STATES || s->indicator_count > MOST_INDICATORS) return solver_is_too_large(s);
    double *room = calloc(count * s->state_count + 5 * s->indicator_count + 1, sizeof(double));
    if (!room) return solver_is_too_large(s);
    for (size_t i = 0; i < count; i++) {
        *vectors[i] = room;
        bool is_of_indicators = vectors[i] == &s->indicators || vectors[i] == &s->lags || vectors[i] == &s->next_indicators ||
                                vectors[i] == &s->inner_indicators || vectors[i] == &s->edge_indicators;
        room += is_of_indicators ? s->indicator_count : s->state_count;
    }
    s->jacobian.size = s->state_count;
    spread_declarations(s);
    return true;
}

void solver_free(Solver *s) {
    if (s) free(s->indicators), sparse_free(&s->jacobian), free(s);
}

/* Copies all that follows `at` in a saved state to the bytes, or from them, and gives its size. With none it only measures. */
static size_t transfer(Solver *s, char *bytes, bool restores) {
    Columns matrix = s->jacobian.matrix;
    size_t entries = s->at.entry_count, size = 0;
    struct { void *place; size_t size; } parts[] = {
        {s->indicators, (s->next_indicators - s->indicators) * sizeof(double)},
        {matrix.starts, entries ? (s->state_count + 1) * sizeof(int) : 0},
        {matrix.rows, entries * sizeof(int)},
        {matrix.values, entries * sizeof(double)},
    };
    for (size_t i = 0; i < sizeof parts / sizeof *parts; size += parts[i++].size) {
        if (!bytes || !parts[i].size) continue;
        if (restores) memcpy(parts[i].place, bytes + size, parts[i].size);
        else memcpy(bytes + size, parts[i].place, parts[i].size);
    }
    return size;
}

size_t solver_save(Solver *s, char *bytes) {
    if (bytes) bytes = (char *)memcpy(bytes, &s->at, sizeof s->at) + sizeof s->at;
    return sizeof s->at + transfer(s, bytes, false);
}

/* The caller has checked the file's checksums, and that it is of this unit and this version of the solver. */
size_t solver_restore(Solver *s, const char *bytes, size_t size) {
    if (size < sizeof s->at) return 0;
    memcpy(&s->at, bytes, sizeof s->at);
    if (s->at.entry_count < 0 || solver_save(s, NULL) > size || !columns_reserve(&s->jacobian.matrix, s->state_count, s->at.entry_count))
        return 0;
    transfer(s, (char *)bytes + sizeof s->at, true);
    s->factored_for = NAN;
    return !s->at.entry_count || sparse_analyse(&s->jacobian) ? solver_save(s, NULL) : 0;
}
