/* Puts a loop together. A group's layout comes from the network, so every offset is checked here. */
#include "call.h"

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
                   .staged_cells = staged, .reading = calloc(reading + 1, sizeof(Cell)),
                   .staged = calloc(staged + 1, sizeof(Cell)), .progress = &loop->unshared_progress};
    return (loop->reading && loop->staged) || system_failed(call);
}

/* At that address, if one is given. */
bool share_progress(Call *call) {
    struct stat file;
    int64_t address;
    if (!take(call, "n", &address)) return false;
    if (fstat(call->fds[0], &file) || file.st_size < (off_t)sizeof(Progress)) return invalid(call, "not a progress file");
    Progress *shared = mmap((void *)address, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED, call->fds[0], 0);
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
        for (Range *next; unit->ranges; unit->ranges = next) next = unit->ranges->next, free(unit->ranges);
        place_free(unit->place);
        unit->place = NULL;
        if (unit->library) continue;
        free(unit->prefix);
        free(unit->name);
        free(unit->token);
        free(unit->resources);
        free(unit);
    }
    if (loop->progress && loop->progress != &loop->unshared_progress) munmap((void *)loop->progress, sizeof(Progress));
    free(loop->units);
    for (size_t i = 0; i < loop->feed_count; i++) free(loop->feeds[i].map);
    free(loop->feeds);
    free(loop->reading);
    free(loop->staged);
    free(loop->applied);
    free(loop->history);
}

static bool remember_inputs(Loop *loop) {
    return loop->applied || (loop->applied = calloc(loop->staged_cells + 1, sizeof(Cell)));
}

bool add_unit(Call *call) {
    Loop *loop = call->loop;
    const char *folder, *library, *prefix, *name, *token, *resources;
    int version, uses_events, varies_steps;
    double step, internal_step, start, stop, tolerance;
    int64_t last_step;
    int64_t ended_cell;
    if (!take(call, "sssissziddidddnn", &folder, &library, &prefix,
                          &version, &name, &token, &resources,
                          &uses_events, &step, &internal_step, &varies_steps,
                          &start, &stop, &tolerance, &last_step, &ended_cell) ||
        !ready(call, ASSEMBLING))
        return false;
    if (version != 2 && version != 3) return invalid(call, "the FMI version must be 2 or 3");
    if (!(isfinite(step) && step > 0)) return invalid(call, "the step must be a positive time");
    if (ended_cell >= (int64_t)loop->reading_cells) return invalid(call, "a variable lies outside its row");
    if (uses_events && !remember_inputs(loop)) return system_failed(call);
    Unit **units = realloc(loop->units, (loop->unit_count + 1) * sizeof *units);
    if (!units) return system_failed(call);
    loop->units = units;
    Unit *unit = malloc(sizeof *unit);
    if (!unit) return system_failed(call);
    *unit = (Unit){.index = (int)loop->unit_count, .version = version, .uses_events = uses_events && version == 3,
                   .prefix = strdup(prefix), .name = strdup(name),
                   .token = strdup(token), .step = step, .internal_step = internal_step,
                   .varies_steps = varies_steps, .events.next_time = INFINITY,
                   .start = start, .stop = stop, .tolerance = tolerance, .last_step = last_step,
                   .ended_cell = ended_cell,
                   .resources = resources ? strdup(resources) : NULL};
    units[loop->unit_count++] = unit;
    if (!place_new(folder, &unit->place)) return system_failed(call);
    return unit_instantiate(loop, unit, library);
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
    Range *range = malloc(sizeof *range + size);
    if (!range) return system_failed(call);
    *range = (Range){.next = unit->ranges, .feed = feed, .type = type, .span_count = size / (2 * sizeof(Cell))};
    snprintf(range->name, sizeof range->name, "%s", name);
    memcpy(range->ends, ends, size);
    unit->ranges = range;
    return true;
}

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
    unit_enter(loop, unit);
    bool ok = batch_bind(loop, unit, batch, "Set") && batch_set(loop, unit, batch, row);
    unit_leave(loop, unit);
    batch_free(batch);
    if (repeats && !loop->failure.fatal) loop->failure.kind = NULL, ok = true;
    return ok;
}

bool set_up(Call *call) {
    int64_t index;
    Unit *unit;
    if (!take(call, "n", &index) || !ready(call, ASSEMBLING) || !(unit = unit_at(call, index))) return false;
    unit_enter(call->loop, unit);
    bool ok = unit_set_up(call->loop, unit);
    unit_leave(call->loop, unit);
    return ok;
}

bool configure(Call *call) {
    int64_t index;
    int enters;
    Unit *unit;
    if (!take(call, "ni", &index, &enters) || !ready(call, ASSEMBLING) || !(unit = unit_at(call, index)))
        return false;
    unit_enter(call->loop, unit);
    bool ok = unit_call(call->loop, unit, enters ? "EnterConfigurationMode" : "ExitConfigurationMode");
    unit_leave(call->loop, unit);
    return ok;
}

bool add_feed(Call *call) {
    Loop *loop = call->loop;
    int64_t from, to, cells, map_bytes;
    const char *pairs;
    int64_t delay, sample;
    int inside, type, converts;
    double factor, offset, resolution;
    if (!take(call, "innnnniidddy", &inside, &from, &to, &cells, &delay, &sample, &type, &converts, &factor,
                          &offset, &resolution, &pairs, &map_bytes) ||
        !ready(call, ASSEMBLING))
        return false;
    if (!within(from, cells, inside ? loop->output_cells : loop->input_cells) || !within(to, cells, loop->staged_cells))
        return invalid(call, "a connection lies outside its row");
    if (delay < 1 || sample < 1) return invalid(call, "a delay or a sampling period is less than one step");
    if (converts && type != FLOAT64 && type != FLOAT32) return invalid(call, "only floats can be converted");
    size_t depth = inside && cells && (delay > 1 || sample > 1) ? (size_t)((delay - 1) / sample) + 2 : 0;
    if (depth && depth > (MOST_HISTORY_CELLS - loop->history_cells) / cells)
        return invalid(call, "the delays inside the group hold more than 512 MiB of values");
    Feed *feeds = realloc(loop->feeds, (loop->feed_count + 1) * sizeof *feeds);
    if (!feeds) return system_failed(call);
    loop->feeds = feeds;
    size_t map_cells = map_bytes / (2 * sizeof(Cell)) * 2;
    Cell *map = map_cells ? malloc(map_cells * sizeof(Cell)) : NULL;
    if (map_cells && !map) return system_failed(call);
    if (map) memcpy(map, pairs, map_cells * sizeof(Cell));
    Conversion conversion = {factor, offset, resolution, type == FLOAT32};
    feeds[loop->feed_count++] =
        (Feed){from, to, cells, inside, converts, conversion, delay, sample, loop->history_cells, depth, map, map_cells};
    loop->history_cells += depth * cells;
    return true;
}

bool initialise(Call *call) {
    Loop *loop = call->loop;
    if (!ready(call, ASSEMBLING)) return false;
    if (!(loop->history = calloc(loop->history_cells + 1, sizeof(Cell)))) return system_failed(call);
    loop->phase = INITIALISING;
    return loop_initialise(loop);
}
