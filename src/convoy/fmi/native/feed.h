/* Brings an input's value for a step into the staged row. It is inlined, as a cheap model's step costs no more. */
#ifndef CONVOY_FEED_H
#define CONVOY_FEED_H

#include <string.h>

#include "loop.h"

static inline Cell *ring_slot(Loop *loop, const Feed *feed, int64_t row) {
    return loop->history + feed->ring_cell + (size_t)(row / feed->schedule.sample) % feed->ring_depth * feed->cells;
}

/* Where a row that this step reads has the feed's cells. */
static inline const char *cells_in(Loop *loop, const Feed *feed, const char *input_row, int64_t step, int64_t row) {
    if (!feed->inside) return feed->start ? (const char *)feed->start : input_row + feed->from_cell * sizeof(Cell);
    return (const char *)(feed->ring_depth && row < step ? ring_slot(loop, feed, row) : loop->reading + feed->from_cell);
}

static inline Cell cell_at(const char *cells, size_t index) {
    Cell cell;
    return memcpy(&cell, cells + index * sizeof cell, sizeof cell), cell;
}

static inline Cell mapped(const Feed *feed, Cell cell) {
    for (size_t i = 0; i < feed->map_cells; i += 2)
        if (feed->map[i] == cell) return feed->map[i + 1];
    return cell;
}

/* Never at step 0, which would start before row 0. */
static inline bool applies(const Override *override, const Feed *feed, int64_t step) {
    int64_t start_row = step - feed->schedule.stride;
    return override->first_row <= start_row && start_row < override->end_row;
}

/* One value that a feed reads: widened, averaged and scaled. */
static inline double term_of(Loop *loop, const Feed *feed, const char *input_row, int64_t step, size_t index) {
    const Conversion *how = &feed->conversion;
    return scaled(how, SCHEDULE_MEAN(&feed->schedule, step, row, widened(how, cell_at(cells_in(loop, feed, input_row, step, row), index))));
}

static void stage_floats(Loop *loop, const Feed *feed, const char *input_row, int64_t step) {
    if (feed->is_term) return;
    const Conversion *how = &feed->conversion;
    for (size_t i = 0; i < feed->cells; i++) {
        const Feed *term = feed - feed->earlier;
        double sum = term_of(loop, term, input_row, step, i);
        while (term++ < feed) sum += term_of(loop, term, input_row, step, i);
        loop->staged[feed->to_cell + i] = (FloatCell){.wide = to_resolution(how, sum)}.bits;
    }
    for (const Override *each = feed->overrides; each; each = each->next) {
        if (!applies(each, feed, step)) continue;
        Cell *to = loop->staged + feed->to_cell + each->cell;
        *to = each->adds ? (FloatCell){.wide = (FloatCell){*to}.wide + (FloatCell){*each->value}.wide}.bits : *each->value;
    }
    for (Cell *to = loop->staged + feed->to_cell, *end = to + feed->cells; how->narrow && to < end; to++)
        *to = narrowed(how, (FloatCell){*to}.wide);
}

/* Step 0 is initialisation. Between a unit's own steps, its inputs stay as they are. */
static inline __attribute__((always_inline)) void stage_feed(Loop *loop, const Feed *feed, const char *input_row, int64_t step) {
    if (feed->held || !schedule_is_due(&feed->schedule, step)) return;
    if (feed->converts) return stage_floats(loop, feed, input_row, step);
    const char *from = cells_in(loop, feed, input_row, step, feed->ring_depth ? schedule_row(&feed->schedule, step, 0) : step);
    Cell *to = loop->staged + feed->to_cell;
    if (feed->cells == 1) memcpy(to, from, sizeof(Cell)); /* one move, not a call */
    else memcpy(to, from, feed->cells * sizeof(Cell));
    if (feed->map_cells)
        for (size_t i = 0; i < feed->cells; i++) to[i] = mapped(feed, to[i]);
    for (const Override *each = feed->overrides; each; each = each->next)
        if (applies(each, feed, step)) memcpy(to + each->cell, each->value, each->cells * sizeof(Cell));
}

#endif
