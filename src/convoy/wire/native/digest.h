/* Names the input rows that some steps consumed. It guards against mistakes, and not against forgery.
 *
 * It is a sum over cells, each mixed with its place in the run. So a block's digest is the sum of its parts' digests,
 * and steps that were taken one by one can be checked together. */
#pragma once
#include <stdint.h>
#include <string.h>

static inline uint64_t digest_of(int64_t first_step, size_t count, size_t row_cells, const void *rows) {
    uint64_t sum = 0, cell, place = first_step * row_cells;
    for (size_t i = 0; i < count * row_cells; i++) {
        memcpy(&cell, (const char *)rows + i * sizeof cell, sizeof cell);
        cell += ++place * 0x9e3779b97f4a7c15;
        cell = (cell ^ cell >> 32) * 0xd6e8feb86659fd93;
        cell = (cell ^ cell >> 32) * 0xd6e8feb86659fd93;
        sum += cell ^ cell >> 32;
    }
    return sum;
}
