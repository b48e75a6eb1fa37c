/* LU factors in a fixed order, with no pivoting.
 *
 * The solver can afford that. A zero pivot gives numbers that fail its error test, and the shorter substep that
 * follows brings I - shift * J closer to I. In return, the order of the arithmetic never depends on a value.
 */
#include "sparse.h"

#include <stdint.h>
#include <stdlib.h>
#include <string.h>

/* A square of bits. */
typedef struct {
    size_t words; /* in a line */
    uint64_t *bits;
} Square;

static uint64_t *line(Square square, int i) { return square.bits + i * square.words; }
static void set_bit(uint64_t *bits, int i) { bits[i / 64] |= 1ull << i % 64; }

/* Lists the bits that both lines have, and gives their number. */
static int list_common(const uint64_t *one, const uint64_t *other, size_t words, int *list) {
    int count = 0;
    for (size_t w = 0; w < words; w++)
        for (uint64_t bits = one[w] & other[w]; bits; bits &= bits - 1) list[count++] = 64 * w + __builtin_ctzll(bits);
    return count;
}

bool columns_reserve(Columns *columns, int size, long entries) {
    if (!columns->starts) columns->starts = calloc(size + 1, sizeof(int));
    int *rows = realloc(columns->rows, (entries + 1) * sizeof *rows);
    if (rows) columns->rows = rows;
    double *values = realloc(columns->values, (entries + 1) * sizeof *values);
    if (values) columns->values = values;
    return columns->starts && rows && values;
}

/* Gives each column the first colour that none of its rows has met. `met` has a line for each row. */
static void colour(Sparse *s, Square met) {
    s->colour_count = 0;
    for (int j = 0; j < s->size; j++) {
        uint64_t taken = ~0ull;
        int word = -1;
        while (!~taken) {
            taken = 0, word++;
            ENTRIES(e, s->matrix, j) taken |= line(met, s->matrix.rows[e])[word];
        }
        int chosen = s->colours[j] = 64 * word + __builtin_ctzll(~taken);
        ENTRIES(e, s->matrix, j) set_bit(line(met, s->matrix.rows[e]), chosen);
        if (chosen == s->colour_count) s->colour_count++;
    }
}

/* Always eliminates a column with the fewest neighbours left, which keeps the factors sparse. Those neighbours then
 * become each other's. Leaves the factors' entries in `links`, and gives their number, or else one past the limit. */
static long choose_order(Sparse *s, Square links, int *degrees, int *list) {
    int n = s->size;
    uint64_t *left = line(links, n);
    for (int j = 0; j < n; j++) {
        set_bit(left, j), set_bit(line(links, j), j);
        ENTRIES(e, s->matrix, j) set_bit(line(links, j), s->matrix.rows[e]), set_bit(line(links, s->matrix.rows[e]), j);
    }
    for (int j = 0; j < n; j++) degrees[j] = list_common(line(links, j), left, links.words, list);
    long entries = 0;
    for (int turn = 0; turn < n && entries <= MOST_SPARSE_ENTRIES; turn++) {
        int best = 0;
        for (int j = 1; j < n; j++)
            if (degrees[j] < degrees[best]) best = j;
        s->order[turn] = best, degrees[best] = INT32_MAX, left[best / 64] ^= 1ull << best % 64;
        int count = list_common(line(links, best), left, links.words, list);
        entries += 1 + 2 * count;
        for (int *each = list; each < list + count; each++) {
            degrees[*each]--;
            for (size_t w = 0; w < links.words; w++) {
                uint64_t added = line(links, best)[w] & left[w] & ~line(links, *each)[w];
                if (added) line(links, *each)[w] |= added, degrees[*each] += __builtin_popcountll(added);
            }
        }
    }
    return entries;
}

static void lay_out_factors(Sparse *s, Square links, int *ends, int *list) {
    int *starts = s->factors.starts;
    for (int j = 0; j < s->size; j++) {
        ends[j] = starts[j];
        starts[j + 1] = starts[j] + list_common(line(links, j), line(links, j), links.words, list);
    }
    for (int turn = 0; turn < s->size; turn++) {
        int row = s->order[turn], count = list_common(line(links, row), line(links, row), links.words, list);
        s->diagonals[row] = ends[row];
        for (int *column = list; column < list + count; column++) s->factors.rows[ends[*column]++] = row;
    }
}

bool sparse_analyse(Sparse *s) {
    int n = s->size;
    if (!s->colours) s->colours = calloc(n + 1, sizeof(int));
    if (!s->order) s->order = calloc(n + 1, sizeof(int));
    if (!s->diagonals) s->diagonals = calloc(n + 1, sizeof(int));
    if (!s->work) s->work = calloc(n + 1, sizeof(double));
    size_t words = n / 64 + 1, bytes = (n + 1) * words * sizeof(uint64_t);
    Square square = {words, calloc(bytes, 1)};
    int *lists = calloc(2 * n + 1, sizeof(int));
    bool ok = s->colours && s->order && s->diagonals && s->work && square.bits && lists;
    if (ok) {
        colour(s, square);
        memset(square.bits, 0, bytes);
        long entries = choose_order(s, square, lists, lists + n);
        ok = entries <= MOST_SPARSE_ENTRIES && columns_reserve(&s->factors, n, entries);
    }
    if (ok) lay_out_factors(s, square, lists, lists + n);
    free(square.bits), free(lists);
    return ok;
}

/* Subtracts a multiple of these entries from a full column. */
static void subtract(const Columns *columns, int first, int end, double factor, double *from) {
    if (factor != 0)
        for (int e = first; e < end; e++) from[columns->rows[e]] -= factor * columns->values[e];
}

void sparse_factor(Sparse *s, double shift) {
    Columns *lu = &s->factors;
    double *column = s->work;
    for (int turn = 0; turn < s->size; turn++) {
        int j = s->order[turn];
        ENTRIES(e, *lu, j) column[lu->rows[e]] = lu->rows[e] == j;
        subtract(&s->matrix, s->matrix.starts[j], s->matrix.starts[j + 1], shift, column);
        for (int e = lu->starts[j]; e < s->diagonals[j]; e++) {
            int earlier = lu->rows[e];
            subtract(lu, s->diagonals[earlier] + 1, lu->starts[earlier + 1], column[earlier], column);
        }
        double inverse = 1 / column[j];
        ENTRIES(e, *lu, j) lu->values[e] = e > s->diagonals[j] ? column[lu->rows[e]] * inverse : column[lu->rows[e]];
        lu->values[s->diagonals[j]] = inverse;
    }
}

void sparse_solve(const Sparse *s, double *b) {
    const Columns *lu = &s->factors;
    for (int turn = 0; turn < s->size; turn++) {
        int j = s->order[turn];
        subtract(lu, s->diagonals[j] + 1, lu->starts[j + 1], b[j], b);
    }
    for (int turn = s->size; turn--;) {
        int j = s->order[turn];
        b[j] *= lu->values[s->diagonals[j]];
        subtract(lu, lu->starts[j], s->diagonals[j], b[j], b);
    }
}

void columns_free(Columns *columns) { free(columns->starts), free(columns->rows), free(columns->values); }

void sparse_free(Sparse *s) {
    columns_free(&s->matrix), columns_free(&s->factors);
    free(s->colours), free(s->order), free(s->diagonals), free(s->work);
}
