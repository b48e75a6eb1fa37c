/* Puts a loop together. A group's layout comes from the network, so every offset is checked here. */
#include "call.h"
#include "shared_numbers.h"

#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>

static bool within(int64_t first, int64_t count, size_t cells) {
    return first >= 0 && count >= 0 && (size_t)first <= cells && (size_t)count <= cells - (size_t)first;
}

bool create(Call *call) {
    Loop *loop = call->loop;
    int64_t input, output, reading, staged;
    int first_index;
    if (!take(call, "nnnni", &input, &output, &reading, &staged, &first_index)) return false;
    if (!within(0, input, MOST_ROW_CELLS) || !within(0, reading, MOST_ROW_CELLS) ||
        !within(0, staged, MOST_ROW_CELLS) || !within(0, output, (size_t)reading))
        return invalid(call, "a row's width is out of range");
    *loop = (Loop){.first_index = first_index,
                   .input_cells = input, .output_cells = output, .reading_cells = reading,
                   .staged_cells = staged, .reading = loop_calloc(reading + 1, sizeof(Cell)),
                   .staged = loop_calloc(staged + 1, sizeof(Cell)), .progress = &loop->unshared_progress};
    return (loop->reading && loop->staged) || system_failed(call);
}

/* At that address, if one is given. */
bool share_progress(Call *call) {
    struct stat file;
    int64_t address;
    if (!take(call, "n", &address)) return false;
    if (fstat(call->fds[0], &file) || file.st_size < (off_t)sizeof(Progress)) return invalid(call, "not a progress file");
    size_t size = address ? MAILBOX_OFFSET + MAILBOX_BYTES : sizeof(Progress); /* only a runner names an address */
    Progress *shared = mmap((void *)address, size, PROT_READ | PROT_WRITE, MAP_SHARED, call->fds[0], 0);
    if (shared == MAP_FAILED) return system_failed(call);
    shared->unit_index = -1, shared->step = call->loop->step;
    call->loop->progress = shared;
    return true;
}

/* Runs no model code. A unit that was not closed stays allocated, as its instance points into it. */
void loop_free(Loop *loop) {
    for (size_t i = 0; i < loop->unit_count; i++) {
        Unit *unit = loop->units[i];
        batch_free(unit->inputs);
        batch_free(unit->outputs);
        for (Range *next; unit->ranges; unit->ranges = next) next = unit->ranges->next, own_free(unit->ranges);
        place_free(unit->place);
        own_memory_free(&unit->memory);
        own_free(unit->clocks);
        solver_free(unit->solver);
        unit->place = NULL, unit->clocks = NULL, unit->solver = NULL;
        if (unit->library) continue;
        free(unit->prefix);
        free(unit->name);
        free(unit->token);
        free(unit->resources);
        own_free(unit);
    }
    if (loop->progress && loop->progress != &loop->unshared_progress) munmap((void *)loop->progress, sizeof(Progress));
    own_free(loop->units);
    for (Feed *feed = loop->feeds; feed < loop->feeds + loop->feed_count; feed++) {
        for (Override *next; feed->overrides; feed->overrides = next) next = feed->overrides->next, own_free(feed->overrides);
        own_free(feed->map);
        own_free(feed->start);
    }
    own_free(loop->feeds);
    own_free(loop->reading);
    own_free(loop->unrounded);
    own_free(loop->staged);
    own_free(loop->applied);
    own_free(loop->history);
}

static bool remember_inputs(Loop *loop) {
    return loop->applied || (loop->applied = loop_calloc(loop->staged_cells + 1, sizeof(Cell)));
}

bool add_unit(Call *call) {
    Loop *loop = call->loop;
    const char *folder, *library, *prefix, *name, *token, *resources, *exchange;
    int version, uses_events, varies_steps;
    double step, internal_step, start, stop, tolerance;
    int64_t last_step;
    int64_t ended_cell, exchange_size;
    int has_own_stack, has_own_heap, ignores_place;
    if (!take(call, "iii", &has_own_stack, &has_own_heap, &ignores_place)) return false;
    if (!take(call, "sssisszyiddidddnn", &folder, &library, &prefix,
                          &version, &name, &token, &resources, &exchange, &exchange_size,
                          &uses_events, &step, &internal_step, &varies_steps,
                          &start, &stop, &tolerance, &last_step, &ended_cell) ||
        !ready(call, ASSEMBLING))
        return false;
    if (version != 2 && version != 3) return invalid(call, "the FMI version must be 2 or 3");
    if (!(isfinite(step) && step > 0)) return invalid(call, "the step must be a positive time");
    if (ended_cell >= (int64_t)loop->reading_cells) return invalid(call, "a variable lies outside its row");
    uses_events = exchange_size || (uses_events && version == 3);
    if (uses_events && !remember_inputs(loop)) return system_failed(call);
    Unit **units = loop_realloc(loop->units, (loop->unit_count + 1) * sizeof *units);
    if (!units) return system_failed(call);
    loop->units = units;
    Unit *unit = loop_calloc(1, sizeof *unit);
    if (!unit) return system_failed(call);
    *unit = (Unit){.index = (int)loop->unit_count, .version = version, .uses_events = uses_events,
                   .prefix = strdup(prefix), .name = strdup(name),
                   .token = strdup(token), .step = step, .internal_step = internal_step, .stride = 1, .row_step = step,
                   .varies_steps = varies_steps, .events.next_time = INFINITY,
                   .start = start, .stop = stop, .tolerance = tolerance, .last_step = last_step,
                   .ended_cell = ended_cell, .ignores_place = ignores_place,
                   .resources = resources ? strdup(resources) : NULL};
    units[loop->unit_count++] = unit;
    if (exchange_size && !(unit->solver = solver_new(loop, unit, exchange, exchange_size)))
        return invalid(call, "a model's states are described wrongly");
    if (exchange_size && !loop->unrounded && !(loop->unrounded = loop_calloc(loop->reading_cells + 1, sizeof(Cell))))
        return system_failed(call);
    if (!place_new(folder, &unit->place)) return system_failed(call);
    if (has_own_stack && !own_memory_new(&unit->memory, loop->first_index + unit->index, has_own_heap)) return system_failed(call);
    return unit_instantiate(loop, unit, library);
}

/* NULL for no bytes, or no memory. */
static void *copy_of(const char *bytes, size_t size) {
    void *copy = size ? loop_calloc(1, size) : NULL;
    return copy ? memcpy(copy, bytes, size) : NULL;
}

bool set_rhythm(Call *call) {
    int64_t index, stride, size;
    double row_step;
    const char *clocks;
    Unit *unit;
    if (!take(call, "nndy", &index, &stride, &row_step, &clocks, &size) || !ready(call, ASSEMBLING) ||
        !(unit = unit_at(call, index)))
        return false;
    if (stride < 1 || unit->clocks || (size && !unit->uses_events)) return invalid(call, "a unit has a wrong stride or clock");
    for (size_t i = 0; i < size / sizeof(Clock); i++) {
        Clock clock;
        memcpy(&clock, clocks + i * sizeof clock, sizeof clock);
        if (clock.interval < 1 || clock.shift < 0) return invalid(call, "a clock has a wrong interval or shift");
    }
    if (size && !(unit->clocks = copy_of(clocks, size))) return system_failed(call);
    unit->stride = stride, unit->row_step = row_step, unit->clock_count = size / sizeof(Clock);
    return true;
}

/* From layout.Batch: its type, its value references and its values' cells (UInt32), and the cells of a value. */
static Batch *take_batch(Call *call, size_t row_cells) {
    int type;
    const char *references, *cells;
    int64_t references_size, cells_size, value_cells;
    if (!take(call, "iyyn", &type, &references, &references_size, &cells, &cells_size, &value_cells)) return NULL;
    size_t reference_count = references_size / sizeof(uint32_t), value_count = cells_size / sizeof(uint32_t);
    if (type < 0 || type >= TYPE_COUNT || value_cells < 1 || value_cells > (type < STRING ? 1 : MOST_ROW_CELLS) ||
        reference_count > value_count || value_count > row_cells / value_cells)
        return invalid(call, "a batch of variables has a wrong type or size"), NULL;
    Batch *batch = batch_new(type, reference_count, value_count, value_cells);
    if (!batch) return system_failed(call), NULL;
    memcpy(batch->references, references, reference_count * sizeof(uint32_t));
    memcpy(batch->cells, cells, value_count * sizeof(uint32_t));
    for (size_t i = 0; i < value_count; i++) {
        if (within(batch->cells[i], value_cells, row_cells)) continue;
        batch_free(batch);
        return invalid(call, "a variable lies outside its row"), NULL;
    }
    for (size_t i = value_count; i--;)
        batch->runs[i] = 1 + (batch->cells[i + 1] == batch->cells[i] + 1 ? batch->runs[i + 1] : 0);
    return batch;
}

bool add_batch(Call *call) {
    Loop *loop = call->loop;
    int64_t index;
    int gets, guarded, discrete;
    Unit *unit;
    Batch *batch;
    if (!take(call, "niii", &index, &gets, &guarded, &discrete) || !ready(call, ASSEMBLING) ||
        !(unit = unit_at(call, index)) ||
        !(batch = take_batch(call, gets ? loop->reading_cells : loop->staged_cells)))
        return false;
    batch->kept = batch->cells[0] < loop->output_cells;
    batch->guarded = guarded;
    batch->discrete = discrete;
    Batch **end = gets ? &unit->outputs : &unit->inputs;
    while (*end) end = &(*end)->next;
    *end = batch;
    if (discrete && !remember_inputs(loop)) return system_failed(call);
    return batch_bind(loop, unit, batch, gets ? "Get" : "Set");
}

bool add_range(Call *call) {
    int64_t index, feed, size;
    int type;
    const char *name, *ends;
    Unit *unit;
    if (!take(call, "nnisy", &index, &feed, &type, &name, &ends, &size) || !ready(call, ASSEMBLING) ||
        !(unit = unit_at(call, index)))
        return false;
    if (!within(feed, 1, call->loop->feed_count) || type < 0 || type >= BOOLEAN)
        return invalid(call, "a range has a wrong feed or type");
    Range *range = loop_calloc(1, sizeof *range + size);
    if (!range) return system_failed(call);
    *range = (Range){.next = unit->ranges, .feed = feed, .type = type, .span_count = size / (2 * sizeof(Cell))};
    snprintf(range->name, sizeof range->name, "%s", name);
    memcpy(range->ends, ends, size);
    unit->ranges = range;
    return true;
}

typedef struct {
    Batch *batch;
    const Cell *row;
} Assignment;

static bool assign_in_unit(Loop *loop, Unit *unit, const void *given) {
    const Assignment *it = given;
    return batch_bind(loop, unit, it->batch, "Set") && batch_set(loop, unit, it->batch, it->row);
}

static bool set_up_in_unit(Loop *loop, Unit *unit, const void *unused) { return unit_set_up(loop, unit); }
static bool call_in_unit(Loop *loop, Unit *unit, const void *name) { return unit_call(loop, unit, name); }

bool assign(Call *call) {
    Loop *loop = call->loop;
    int64_t index;
    const Cell *row;
    size_t size;
    Unit *unit;
    Batch *batch;
    int repeats;
    if (!take(call, "nyi", &index, &row, &size, &repeats) ||
        !ready(call, loop->phase == INITIALISING ? INITIALISING : ASSEMBLING) ||
        !(unit = unit_at(call, index)) || !(batch = take_batch(call, size / sizeof(Cell))))
        return false;
    int text_count = unit->warnings.text_count;
    bool ok = unit_act(loop, unit, assign_in_unit, &(Assignment){batch, row});
    batch_free(batch);
    if (repeats) unit->warnings.text_count = text_count;
    if (repeats && !loop->failure.fatal) loop->failure.kind = NULL, ok = true;
    return ok;
}

bool set_up(Call *call) {
    int64_t index;
    Unit *unit;
    if (!take(call, "n", &index) || !ready(call, ASSEMBLING) || !(unit = unit_at(call, index))) return false;
    return unit_act(call->loop, unit, set_up_in_unit, NULL);
}

bool configure(Call *call) {
    int64_t index;
    int enters;
    Unit *unit;
    if (!take(call, "ni", &index, &enters) || !ready(call, ASSEMBLING) || !(unit = unit_at(call, index)))
        return false;
    return unit_act(call->loop, unit, call_in_unit, enters ? "EnterConfigurationMode" : "ExitConfigurationMode");
}

bool add_feed(Call *call) {
    Loop *loop = call->loop;
    int64_t from, to, cells, map_bytes, start_bytes, delay, sample, stride;
    const char *pairs, *start;
    int unit, inside, average, type, converts, adds;
    Conversion how;
    if (!take(call, "iinnn" "nnni" "iiiiddd" "yyi", &unit, &inside, &from, &to, &cells, &delay, &sample, &stride, &average,
              &type, &converts, &how.form, &how.scales, &how.factor, &how.offset, &how.resolution,
              &pairs, &map_bytes, &start, &start_bytes, &adds) ||
        !ready(call, ASSEMBLING))
        return false;
    size_t room = inside ? loop->output_cells : start_bytes ? start_bytes / sizeof(Cell) : loop->input_cells;
    if (!within(from, cells, room) || !within(to, cells, loop->staged_cells))
        return invalid(call, "a connection lies outside its row");
    Schedule schedule = {delay, sample, stride, 1, inside && average};
    if (!schedule_is_sound(&schedule)) return invalid(call, "a delay, a sampling period or a stride is out of range");
    if (converts && type != FLOAT64 && type != FLOAT32) return invalid(call, "only floats can be converted");
    const Feed *before = adds && loop->feed_count ? loop->feeds + loop->feed_count - 1 : NULL;
    if (adds && !(before && before->converts && converts && before->to_cell == (size_t)to && before->cells == (size_t)cells))
        return invalid(call, "a term does not fit its sum");
    how.narrow = type == FLOAT32;
    /* The reading itself is the row before or, for a unit with no delay, this one. */
    bool has_ring = inside && cells && schedule_reach(&schedule) > (delay > 0);
    int64_t lag = schedule_reach(&schedule) - (sample - 1);
    size_t depth = has_ring ? (size_t)(lag ? (lag - 1) / sample : 0) + 2 : 0;
    if (depth && depth > (MOST_HISTORY_CELLS - loop->history_cells) / cells)
        return invalid(call, "the delays inside the group hold more than 512 MiB of values");
    Feed *feeds = loop_realloc(loop->feeds, (loop->feed_count + 1) * sizeof *feeds);
    if (!feeds) return system_failed(call);
    loop->feeds = feeds;
    Feed feed = {.unit = unit, .from_cell = from, .to_cell = to, .cells = cells, .inside = inside, .converts = converts,
                 .is_same_step = inside && !delay, .conversion = how, .schedule = schedule,
                 .start = copy_of(start, start_bytes), .ring_cell = loop->history_cells, .ring_depth = depth,
                 .map = copy_of(pairs, map_bytes), .map_cells = map_bytes / (2 * sizeof(Cell)) * 2};
    if ((start_bytes && !feed.start) || (map_bytes && !feed.map)) return own_free(feed.start), own_free(feed.map), system_failed(call);
    if (adds) {
        Feed *term = feeds + loop->feed_count - 1;
        term->is_term = true, feed.earlier = term->earlier + 1, feed.is_same_step |= term->is_same_step;
    }
    feeds[loop->feed_count++] = feed;
    loop->has_same_step_feeds |= feed.is_same_step;
    loop->history_cells += depth * cells;
    return true;
}

/* An image may serve a run with another end and other events, so these three are also legal between steps. */
bool set_last_step(Call *call) {
    int64_t last_step;
    if (!take(call, "n", &last_step)) return false;
    for (size_t i = 0; i < call->loop->unit_count; i++) call->loop->units[i]->last_step = last_step;
    return true;
}

bool drop_overrides(Call *call) {
    int64_t index;
    int converts;
    if (!take(call, "ni", &index, &converts)) return false;
    if (!within(index, 1, call->loop->feed_count)) return invalid(call, "there is no such input");
    Feed *feed = call->loop->feeds + index;
    for (Override *next; feed->overrides; feed->overrides = next) next = feed->overrides->next, own_free(feed->overrides);
    feed->converts = converts;
    return true;
}

/* To a feed, before those that it has. */
bool add_override(Call *call) {
    Loop *loop = call->loop;
    int64_t index, first_row, end_row, cell, size;
    int adds;
    const char *value;
    if (!take(call, "nnnniy", &index, &first_row, &end_row, &cell, &adds, &value, &size)) return false;
    Feed *feed = within(index, 1, loop->feed_count) ? loop->feeds + index : NULL;
    size_t cells = size / sizeof(Cell);
    if (!feed || !cells || !within(cell, cells, feed->cells) || first_row < 0 || (adds && !feed->converts))
        return invalid(call, "an event does not fit its input");
    Override *override = loop_calloc(1, sizeof *override + size);
    if (!override) return system_failed(call);
    *override = (Override){feed->overrides, first_row, end_row, cell, cells, adds};
    memcpy(override->value, value, size);
    feed->overrides = override;
    return true;
}

bool initialise(Call *call) {
    Loop *loop = call->loop;
    if (!ready(call, ASSEMBLING)) return false;
    if (!(loop->history = loop_calloc(loop->history_cells + 1, sizeof(Cell)))) return system_failed(call);
    loop->phase = INITIALISING;
    return loop_initialise(loop);
}
