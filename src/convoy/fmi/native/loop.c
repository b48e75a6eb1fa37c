/* The contract's loop, for the units of one group. */
#include <string.h>
#include <time.h>

#include "loop.h"

double monotonic_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (double)now.tv_sec + 1e-9 * (double)now.tv_nsec;
}

static Cell *ring_slot(Loop *loop, const Feed *feed, int64_t row) {
    return loop->history + feed->ring_cell + (size_t)(row / feed->sample_steps) % feed->ring_depth * feed->cells;
}

static Cell mapped(const Feed *feed, Cell cell) {
    for (size_t i = 0; i < feed->map_cells; i += 2)
        if (feed->map[i] == cell) return feed->map[i + 1];
    return cell;
}

/* Gathers every unit's inputs for a step before any unit takes it. Step 0 is initialisation. */
static void stage(Loop *loop, const char *input_row, int64_t step) {
    if (loop->applied) memcpy(loop->applied, loop->staged, loop->staged_cells * sizeof(Cell));
    for (const Feed *feed = loop->feeds; feed < loop->feeds + loop->feed_count; feed++) {
        const void *from;
        if (feed->held) continue;
        if (!feed->inside) from = input_row + feed->from_cell * sizeof(Cell);
        else if (!feed->ring_depth || step == 0) from = loop->reading + feed->from_cell;
        else from = ring_slot(loop, feed, step > feed->delay_steps ? step - feed->delay_steps : 0);
        Cell *to = loop->staged + feed->to_cell;
        if (feed->cells == 1) memcpy(to, from, sizeof(Cell)); /* one move, not a call */
        else memcpy(to, from, feed->cells * sizeof(Cell));
        if (feed->converts)
            for (size_t i = 0; i < feed->cells; i++) to[i] = converted(&feed->conversion, to[i]);
        if (feed->map_cells)
            for (size_t i = 0; i < feed->cells; i++) to[i] = mapped(feed, to[i]);
    }
    for (const Nudge *nudge = loop->nudges; nudge < loop->nudges + loop->nudge_count; nudge++) {
        double value;
        memcpy(&value, loop->staged + nudge->cell, sizeof value), value += nudge->size;
        if (nudge->size) memcpy(loop->staged + nudge->cell, &value, sizeof value);
    }
}

static void remember(Loop *loop) {
    if (!loop->history_cells) return;
    for (const Feed *feed = loop->feeds; feed < loop->feeds + loop->feed_count; feed++)
        if (feed->ring_depth && loop->step % feed->sample_steps == 0)
            memcpy(ring_slot(loop, feed, loop->step), loop->reading + feed->from_cell, feed->cells * sizeof(Cell));
}

/* A parameter counts as a discrete input, so it is set nowhere else. */
static bool set_inputs(Loop *loop, Unit *unit) {
    if (!range_check(loop, unit)) return false;
    for (Batch *batch = unit->inputs; batch; batch = batch->next)
        if (!batch_set(loop, unit, batch, loop->staged)) return false;
    unit->events.has_inputs = true;
    return true;
}

/* A discrete input is set only when it changes, and then in event mode if the unit uses that. */
static bool set_inputs_for_step(Loop *loop, Unit *unit, double time) {
    if (!loop->applied) return set_inputs(loop, unit);
    for (Batch *batch = unit->inputs; batch; batch = batch->next) {
        if (!batch->discrete || (unit->events.has_inputs && !batch_differs(batch, loop->staged, loop->applied))) continue;
        if (!unit->uses_events) return set_inputs(loop, unit);
        return unit_call(loop, unit, "EnterEventMode") && set_inputs(loop, unit) &&
               unit_settle_events(loop, unit, time, false);
    }
    for (Batch *batch = unit->inputs; batch; batch = batch->next)
        if (!batch->discrete && !batch_set(loop, unit, batch, loop->staged)) return false;
    return true;
}

static bool get_outputs(Loop *loop, Unit *unit) {
    for (Batch *batch = unit->outputs; batch; batch = batch->next)
        if (!batch_get(loop, unit, batch, loop->reading, loop->phase == STEPPING)) return false;
    return true;
}

static bool for_each_unit(Loop *loop, bool (*action)(Loop *, Unit *)) {
    for (size_t i = 0; i < loop->unit_count; i++) {
        if (loop->units[i]->asleep) continue;
        unit_enter(loop, loop->units[i]);
        bool ok = action(loop, loop->units[i]);
        unit_leave(loop, loop->units[i]);
        if (!ok) return false;
    }
    return true;
}

bool loop_initialise(Loop *loop) { return for_each_unit(loop, unit_initialise); }

bool loop_read(Loop *loop) { return for_each_unit(loop, get_outputs); }

bool loop_set(Loop *loop, const char *input_row) {
    stage(loop, input_row, 0);
    return for_each_unit(loop, set_inputs);
}

bool loop_start(Loop *loop) {
    for (size_t i = 0; i < loop->unit_count; i++) loop->units[i]->asleep = false;
    for (size_t i = 0; i < loop->feed_count; i++) loop->feeds[i].held = false;
    if (!for_each_unit(loop, unit_start)) return false;
    loop->phase = STEPPING;
    if (!loop_read(loop)) return false;
    remember(loop);
    return true;
}

bool loop_step(Loop *loop, const char *input_row, char *output_row) {
    loop->progress->step = loop->step + 1;
    stage(loop, input_row, loop->step + 1);
    for (size_t i = 0; i < loop->unit_count; i++) {
        Unit *unit = loop->units[i];
        if (unit->ended) continue;
        volatile double time = unit->start + (double)loop->step * unit->step; /* rounded here, not in its modes */
        unit_enter(loop, unit);
        bool ok = set_inputs_for_step(loop, unit, time) && (unit->ended || unit_step(loop, unit, time)) &&
                  get_outputs(loop, unit);
        unit_leave(loop, unit);
        if (!ok) return false;
    }
    loop->step++;
    remember(loop);
    if (output_row) memcpy(output_row, loop->reading, loop->output_cells * sizeof(Cell));
    return true;
}
