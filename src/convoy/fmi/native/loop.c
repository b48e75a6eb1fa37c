/* The plain loop of docs/scenarios.md, for the units of one group. */
#include <string.h>
#include <time.h>

#include "feed.h"

double monotonic_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (double)now.tv_sec + 1e-9 * (double)now.tv_nsec;
}

/* Gathers inputs before any unit takes the step, and so replaces the row before it. Step 0 is initialisation. */
static void stage(Loop *loop, const char *input_row, int64_t step) {
    if (loop->applied) memcpy(loop->applied, loop->staged, loop->staged_cells * sizeof(Cell));
    for (const Feed *feed = loop->feeds, *end = feed + loop->feed_count; feed < end; feed++)
        if (!feed->is_same_step || step == 0) stage_feed(loop, feed, input_row, step);
}

/* How far a step has come in the loop's feeds and nudges. */
typedef struct {
    size_t feed, nudge;
} Turn;

/* Completes a unit's inputs once those before it have stepped. */
static void stage_in_turn(Loop *loop, const Unit *unit, bool is_due, const char *input_row, Turn *turn) {
    for (; loop->has_same_step_feeds && turn->feed < loop->feed_count && loop->feeds[turn->feed].unit <= unit->index; turn->feed++)
        if (loop->feeds[turn->feed].is_same_step) stage_feed(loop, loop->feeds + turn->feed, input_row, loop->step + 1);
    for (; turn->nudge < loop->nudge_count && loop->nudges[turn->nudge].unit <= unit->index; turn->nudge++) {
        const Nudge *nudge = loop->nudges + turn->nudge;
        Cell *cell = loop->staged + nudge->cell;
        if (is_due && nudge->size) *cell = (FloatCell){.wide = (FloatCell){*cell}.wide + nudge->size}.bits;
    }
}

static void remember(Loop *loop) {
    if (!loop->history_cells) return;
    for (const Feed *feed = loop->feeds; feed < loop->feeds + loop->feed_count; feed++)
        if (feed->ring_depth && loop->step % feed->schedule.sample == 0)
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

/* Whether it ticks at the start of the step that its unit is about to take. */
static bool ticks(const Loop *loop, const Unit *unit, const Clock *clock) {
    int64_t since = loop->step / unit->stride - clock->shift;
    return since >= 0 && since % clock->interval == 0;
}

static bool set_inputs_in_event(Loop *loop, Unit *unit, double time) {
    if (!unit_call(loop, unit, "EnterEventMode") || !set_inputs(loop, unit)) return false;
    for (size_t i = 0; i < unit->clock_count; i++)
        if (ticks(loop, unit, unit->clocks + i) && !unit_tick(loop, unit, unit->clocks + i)) return false;
    return unit_settle_events(loop, unit, time, false);
}

static bool set_continuous_inputs(Loop *loop, Unit *unit) {
    for (Batch *batch = unit->inputs; batch; batch = batch->next)
        if (!batch->discrete && !batch_set(loop, unit, batch, loop->staged)) return false;
    return true;
}

static bool has_changed(const Loop *loop, const Unit *unit, bool discrete) {
    for (Batch *batch = unit->inputs; batch; batch = batch->next)
        if (batch->discrete == discrete && (!unit->events.has_inputs || batch_differs(batch, loop->staged, loop->applied))) return true;
    return false;
}

/* A discrete input is set only when it changes or a clock ticks, and then in event mode if the unit uses that.
 * Inputs are constant within a step, so in model exchange any change of a continuous one is a jump, and an event too. */
static bool set_inputs_for_step(Loop *loop, Unit *unit, double time) {
    if (!loop->applied) return set_inputs(loop, unit);
    for (size_t i = 0; i < unit->clock_count; i++)
        if (ticks(loop, unit, unit->clocks + i)) return set_inputs_in_event(loop, unit, time);
    if (has_changed(loop, unit, true)) return unit->uses_events ? set_inputs_in_event(loop, unit, time) : set_inputs(loop, unit);
    if (!unit->solver || !has_changed(loop, unit, false)) return set_continuous_inputs(loop, unit);
    unit->events.has_inputs = true;
    return solver_enter_event(unit->solver) && set_continuous_inputs(loop, unit) && unit_settle_events(loop, unit, time, false);
}

static bool get_outputs(Loop *loop, Unit *unit) {
    for (Batch *batch = unit->outputs; batch; batch = batch->next) {
        if (!batch_get(loop, unit, batch, loop->reading, loop->phase == STEPPING)) return false;
        if (unit->solver) solver_round(unit->solver, batch);
    }
    return true;
}

static bool as_unit(Loop *loop, Unit *unit, bool (*action)(Loop *, Unit *)) { return unit_act(loop, unit, (UnitAction *)(void *)action, NULL); }

static bool for_each_unit(Loop *loop, bool (*action)(Loop *, Unit *)) {
    for (size_t i = 0; i < loop->unit_count; i++)
        if (!loop->units[i]->asleep && !as_unit(loop, loop->units[i], action)) return false;
    return true;
}

bool loop_initialise(Loop *loop) { return for_each_unit(loop, unit_initialise); }

bool loop_read(Loop *loop) {
    bool is_read = loop->is_read;
    loop->is_read = false;
    return is_read || for_each_unit(loop, get_outputs);
}

/* Reads each unit, as in that phase, before it acts on the next. */
static bool act_and_read(Loop *loop, bool (*action)(Loop *, Unit *), Phase phase) {
    for (size_t i = 0; i < loop->unit_count; i++) {
        if (loop->units[i]->asleep) continue;
        if (!as_unit(loop, loop->units[i], action)) return false;
        loop->phase = phase;
        bool ok = as_unit(loop, loop->units[i], get_outputs);
        loop->phase = INITIALISING;
        if (!ok) return false;
    }
    return true;
}

bool loop_set(Loop *loop, const char *input_row, bool in_turn) {
    stage(loop, input_row, 0);
    loop->is_read = in_turn;
    return in_turn ? act_and_read(loop, set_inputs, INITIALISING) : for_each_unit(loop, set_inputs);
}

bool loop_start(Loop *loop, bool in_turn) {
    for (size_t i = 0; i < loop->unit_count; i++) loop->units[i]->asleep = false;
    for (size_t i = 0; i < loop->feed_count; i++) loop->feeds[i].held = false;
    loop->is_read = in_turn;
    if (!(in_turn ? act_and_read(loop, unit_start, STEPPING) : for_each_unit(loop, unit_start))) return false;
    loop->phase = STEPPING;
    if (!loop_read(loop)) return false;
    for (size_t i = 0; i < loop->unit_count; i++) own_memory_wipe_stack(&loop->units[i]->memory); /* images need none of it */
    remember(loop);
    return true;
}

static bool take_step(Loop *loop, Unit *unit) {
    double time = loop->step_time;
    return set_inputs_for_step(loop, unit, time) && (unit->ended || unit_step(loop, unit, time)) && get_outputs(loop, unit);
}

bool loop_step(Loop *loop, const char *input_row, char *output_row) {
    loop->progress->step = loop->step + 1;
    stage(loop, input_row, loop->step + 1);
    Turn turn = {0};
    for (size_t i = 0; i < loop->unit_count; i++) {
        Unit *unit = loop->units[i];
        bool is_due = unit->stride == 1 || (loop->step + 1) % unit->stride == 0;
        if (loop->has_same_step_feeds || loop->nudge_count) stage_in_turn(loop, unit, is_due, input_row, &turn);
        if (unit->ended || !is_due) continue;
        /* It is rounded here, and not in the unit's modes. */
        loop->step_time = unit->start + (double)(loop->step + 1 - unit->stride) * unit->row_step;
        if (!as_unit(loop, unit, take_step)) return false;
    }
    loop->step++;
    remember(loop);
    if (output_row) memcpy(output_row, loop->reading, loop->output_cells * sizeof(Cell));
    return true;
}
