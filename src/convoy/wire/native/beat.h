/* A slow unit's column, or a sampled one, changes only every so many rows. Only those rows are sent and stored. */
#pragma once
#include <stdbool.h>

#include "rows.h"

/* The rows that may differ from the one before: `first`, and each `period` after it. */
typedef struct { Size first, period; } Beat;

static inline Size common_divisor(Size a, Size b) { return b ? common_divisor(b, a % b) : a; }

/* Of `value`, an expression of `row`, over the rows from `start` to before `end`. A column that changes in two
 * rows in succession is left at once, so it costs next to nothing. */
#define BEAT_OF(start, end, row, value)                                  \
    ({                                                                   \
        Beat beat_ = {end, 0};                                           \
        Size row = start;                                                \
        for (Cell last_ = value, next_; beat_.period != 1 && ++row < end; last_ = next_) { \
            if ((next_ = value) == last_) continue;                      \
            if (beat_.first == end) beat_.first = row;                   \
            else beat_.period = common_divisor(row - beat_.first, beat_.period); \
        }                                                                \
        beat_.period == 1 ? (Beat){start + 1, 1} : (Beat){beat_.first, beat_.period ?: end}; \
    })

/* The next of the beat's rows, after one of them or after the start. */
static inline Size beat_after(Beat beat, Size row) { return row < beat.first ? beat.first : row + beat.period; }
