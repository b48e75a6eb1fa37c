/* A sparse square matrix J, and the solution of (I - shift * J) x = b. */
#ifndef CONVOY_SPARSE_H
#define CONVOY_SPARSE_H

#include <stdbool.h>

/* Column j has the entries from starts[j] up to starts[j + 1]. */
typedef struct {
    int *starts, *rows;
    double *values;
} Columns;

#define ENTRIES(e, columns, j) for (int e = (columns).starts[j]; e < (columns).starts[(j) + 1]; e++)

typedef struct {
    int size;
    Columns matrix;
    /* sparse_analyse works out the rest, from where the matrix has entries. */
    int colour_count, *colours; /* columns of one colour have no row in common */
    int *order;                 /* in which columns are eliminated, and in which the factors list their rows */
    Columns factors;
    int *diagonals; /* each column's entry of the factors that has the pivot's inverse. U lies before it, and L after */
    double *work;
} Sparse;

enum { MOST_SPARSE_ENTRIES = 1 << 23 };

bool columns_reserve(Columns *, int size, long entries); /* it keeps those that it has. False if there is no memory */
bool sparse_analyse(Sparse *);                           /* likewise, or if the factors would have more entries than that */

void sparse_factor(Sparse *, double shift);
static inline double sparse_inverse_pivot(const Sparse *s, int column) { return s->factors.values[s->diagonals[column]]; }
void sparse_solve(const Sparse *, double *b);
void columns_free(Columns *);
void sparse_free(Sparse *);

#endif
