/* Puts a loop together. A group's layout comes from the network, so every offset is checked here. */
#include "module.h"

#include <math.h>
#include <sys/mman.h>
#include <sys/stat.h>

static bool within(Py_ssize_t first, Py_ssize_t count, size_t cells) {
    return first >= 0 && count >= 0 && (size_t)first <= cells && (size_t)count <= cells - (size_t)first;
}

static bool share_progress(Loop *loop, int fd) {
    struct stat file;
    if (fstat(fd, &file) || file.st_size < (off_t)sizeof(Progress)) return invalid("not a progress file");
    void *shared = mmap(NULL, sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (shared == MAP_FAILED) return PyErr_SetFromErrno(PyExc_OSError);
    loop->progress = shared;
    return true;
}

PyObject *assemble_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Py_ssize_t input, output, reading, staged;
    int progress_fd, first_index = 0;
    if (!PyArg_ParseTuple(args, "nnnni|i", &input, &output, &reading, &staged, &progress_fd, &first_index)) return NULL;
    if (!within(0, input, MOST_ROW_CELLS) || !within(0, reading, MOST_ROW_CELLS) ||
        !within(0, staged, MOST_ROW_CELLS) || !within(0, output, (size_t)reading))
        return invalid("a row's width is out of range");
    LoopObject *self = (LoopObject *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    Loop *loop = &self->loop;
    *loop = (Loop){.first_index = first_index,
                   .input_cells = input, .output_cells = output, .reading_cells = reading,
                   .staged_cells = staged, .reading = calloc(reading + 1, sizeof(Cell)),
                   .staged = calloc(staged + 1, sizeof(Cell)), .progress = &loop->unshared_progress};
    if (!loop->reading || !loop->staged) PyErr_NoMemory();
    else if (progress_fd < 0 || share_progress(loop, progress_fd)) {
        loop->progress->unit_index = -1;
        loop->progress->step = 0;
        return (PyObject *)self;
    }
    Py_DECREF(self);
    return NULL;
}

/* Runs no model code. A unit that was not closed stays allocated, as its instance points into it. */
void assemble_free(LoopObject *self) {
    Loop *loop = &self->loop;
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
    if (loop->progress != &loop->unshared_progress) munmap((void *)loop->progress, sizeof(Progress));
    free(loop->units);
    for (size_t i = 0; i < loop->feed_count; i++) free(loop->feeds[i].map);
    free(loop->feeds);
    free(loop->reading);
    free(loop->staged);
    free(loop->applied);
    free(loop->history);
    Py_TYPE(self)->tp_free(self);
}

static bool remember_inputs(Loop *loop) {
    return loop->applied || (loop->applied = calloc(loop->staged_cells + 1, sizeof(Cell)));
}

PyObject *add_unit(LoopObject *self, PyObject *args) {
    Loop *loop = &self->loop;
    const char *folder, *library, *prefix, *name, *token, *resources;
    int version, uses_events, varies_steps;
    double step, internal_step, start, stop, tolerance;
    long long last_step;
    Py_ssize_t ended_cell;
    if (!PyArg_ParseTuple(args, "yysisszp(ddpdddLn)", &folder, &library, &prefix,
                          &version, &name, &token, &resources,
                          &uses_events, &step, &internal_step, &varies_steps,
                          &start, &stop, &tolerance, &last_step, &ended_cell) ||
        !ready(self, ASSEMBLING))
        return NULL;
    if (version != 2 && version != 3) return invalid("the FMI version must be 2 or 3");
    if (!(isfinite(step) && step > 0)) return invalid("the step must be a positive time");
    if (ended_cell >= (Py_ssize_t)loop->reading_cells) return invalid("a variable lies outside its row");
    if (uses_events && !remember_inputs(loop)) return PyErr_NoMemory();
    Unit **units = realloc(loop->units, (loop->unit_count + 1) * sizeof *units);
    if (!units) return PyErr_NoMemory();
    loop->units = units;
    Unit *unit = malloc(sizeof *unit);
    if (!unit) return PyErr_NoMemory();
    *unit = (Unit){.index = (int)loop->unit_count, .version = version, .uses_events = uses_events && version == 3,
                   .prefix = strdup(prefix), .name = strdup(name),
                   .token = strdup(token), .step = step, .internal_step = internal_step,
                   .varies_steps = varies_steps, .events.next_time = INFINITY,
                   .start = start, .stop = stop, .tolerance = tolerance, .last_step = last_step,
                   .ended_cell = ended_cell,
                   .resources = resources ? strdup(resources) : NULL};
    units[loop->unit_count++] = unit;
    if (!place_new(folder, &unit->place)) return PyErr_SetFromErrno(PyExc_OSError);
    return outcome(self, unit_instantiate(loop, unit, library));
}

/* From layout.Batch: its type, its value references and its values' cells (UInt32), and the cells of a value. */
static Batch *parse_batch(PyObject *fields, size_t row_cells) {
    int type;
    const char *references, *cells;
    Py_ssize_t references_size, cells_size, value_cells;
    if (!PyArg_Parse(fields, "(iy#y#n)", &type, &references, &references_size, &cells, &cells_size, &value_cells))
        return NULL;
    size_t reference_count = references_size / sizeof(uint32_t), value_count = cells_size / sizeof(uint32_t);
    if (type < 0 || type >= TYPE_COUNT || value_cells < 1 || value_cells > (type < STRING ? 1 : MOST_ROW_CELLS) ||
        reference_count > value_count || value_count > row_cells / value_cells)
        return (Batch *)invalid("a batch of variables has a wrong type or size");
    Batch *batch = batch_new(type, reference_count, value_count, value_cells);
    if (!batch) return (Batch *)PyErr_NoMemory();
    memcpy(batch->references, references, reference_count * sizeof(uint32_t));
    memcpy(batch->cells, cells, value_count * sizeof(uint32_t));
    for (size_t i = 0; i < value_count; i++) {
        if (within(batch->cells[i], value_cells, row_cells)) continue;
        batch_free(batch);
        return (Batch *)invalid("a variable lies outside its row");
    }
    for (size_t i = value_count; i--;)
        batch->runs[i] = 1 + (batch->cells[i + 1] == batch->cells[i] + 1 ? batch->runs[i + 1] : 0);
    return batch;
}

PyObject *add_batch(LoopObject *self, PyObject *args) {
    Loop *loop = &self->loop;
    Py_ssize_t index;
    int gets, guarded, discrete;
    PyObject *fields;
    Unit *unit;
    Batch *batch;
    if (!PyArg_ParseTuple(args, "nOppp", &index, &fields, &gets, &guarded, &discrete) || !ready(self, ASSEMBLING) ||
        !(unit = unit_at(self, index)) ||
        !(batch = parse_batch(fields, gets ? loop->reading_cells : loop->staged_cells)))
        return NULL;
    batch->kept = batch->cells[0] < loop->output_cells;
    batch->guarded = guarded;
    batch->discrete = discrete;
    Batch **end = gets ? &unit->outputs : &unit->inputs;
    while (*end) end = &(*end)->next;
    *end = batch;
    if (discrete && !remember_inputs(loop)) return PyErr_NoMemory();
    return outcome(self, batch_bind(loop, unit, batch, gets ? "Get" : "Set"));
}

PyObject *add_range(LoopObject *self, PyObject *args) {
    Py_ssize_t index, feed, size;
    int type;
    const char *name, *ends;
    Unit *unit;
    if (!PyArg_ParseTuple(args, "nnisy#", &index, &feed, &type, &name, &ends, &size) || !ready(self, ASSEMBLING) ||
        !(unit = unit_at(self, index)))
        return NULL;
    if (!within(feed, 1, self->loop.feed_count) || type < 0 || type >= BOOLEAN)
        return invalid("a range has a wrong feed or type");
    Range *range = malloc(sizeof *range + size);
    if (!range) return PyErr_NoMemory();
    *range = (Range){.next = unit->ranges, .feed = feed, .type = type, .span_count = size / (2 * sizeof(Cell))};
    snprintf(range->name, sizeof range->name, "%s", name);
    memcpy(range->ends, ends, size);
    unit->ranges = range;
    Py_RETURN_NONE;
}

PyObject *assign(LoopObject *self, PyObject *args) {
    Loop *loop = &self->loop;
    Py_ssize_t index;
    PyObject *fields, *row;
    Unit *unit;
    Batch *batch;
    int repeats;
    if (!PyArg_ParseTuple(args, "nOSp", &index, &fields, &row, &repeats) ||
        !ready(self, loop->phase == INITIALISING ? INITIALISING : ASSEMBLING) ||
        !(unit = unit_at(self, index)) || !(batch = parse_batch(fields, PyBytes_GET_SIZE(row) / sizeof(Cell))))
        return NULL;
    unit_enter(loop, unit);
    bool ok = batch_bind(loop, unit, batch, "Set") && batch_set(loop, unit, batch, (Cell *)PyBytes_AS_STRING(row));
    unit_leave(loop, unit);
    batch_free(batch);
    if (repeats && !loop->failure.fatal) loop->failure.kind = NULL, ok = true;
    return outcome(self, ok);
}

PyObject *set_up(LoopObject *self, PyObject *args) {
    Py_ssize_t index;
    Unit *unit;
    if (!PyArg_ParseTuple(args, "n", &index) || !ready(self, ASSEMBLING) || !(unit = unit_at(self, index))) return NULL;
    unit_enter(&self->loop, unit);
    bool ok = unit_set_up(&self->loop, unit);
    unit_leave(&self->loop, unit);
    return outcome(self, ok);
}

PyObject *configure(LoopObject *self, PyObject *args) {
    Py_ssize_t index;
    int enters;
    Unit *unit;
    if (!PyArg_ParseTuple(args, "np", &index, &enters) || !ready(self, ASSEMBLING) || !(unit = unit_at(self, index)))
        return NULL;
    unit_enter(&self->loop, unit);
    bool ok = unit_call(&self->loop, unit, enters ? "EnterConfigurationMode" : "ExitConfigurationMode");
    unit_leave(&self->loop, unit);
    return outcome(self, ok);
}

PyObject *add_feed(LoopObject *self, PyObject *args) {
    Loop *loop = &self->loop;
    Py_ssize_t from, to, cells, map_bytes;
    const char *pairs;
    long long delay, sample;
    int inside, type, converts;
    double factor, offset, resolution;
    if (!PyArg_ParseTuple(args, "pnnnLLipdddy#", &inside, &from, &to, &cells, &delay, &sample, &type, &converts, &factor,
                          &offset, &resolution, &pairs, &map_bytes) ||
        !ready(self, ASSEMBLING))
        return NULL;
    if (!within(from, cells, inside ? loop->output_cells : loop->input_cells) || !within(to, cells, loop->staged_cells))
        return invalid("a connection lies outside its row");
    if (delay < 1 || sample < 1) return invalid("a delay or a sampling period is less than one step");
    if (converts && type != FLOAT64 && type != FLOAT32) return invalid("only floats can be converted");
    size_t depth = inside && cells && (delay > 1 || sample > 1) ? (size_t)((delay - 1) / sample) + 2 : 0;
    if (depth && depth > (MOST_HISTORY_CELLS - loop->history_cells) / cells)
        return invalid("the delays inside the group hold more than 512 MiB of values");
    Feed *feeds = realloc(loop->feeds, (loop->feed_count + 1) * sizeof *feeds);
    if (!feeds) return PyErr_NoMemory();
    loop->feeds = feeds;
    size_t map_cells = map_bytes / (2 * sizeof(Cell)) * 2;
    Cell *map = map_cells ? malloc(map_cells * sizeof(Cell)) : NULL;
    if (map_cells && !map) return PyErr_NoMemory();
    if (map) memcpy(map, pairs, map_cells * sizeof(Cell));
    Conversion conversion = {factor, offset, resolution, type == FLOAT32};
    feeds[loop->feed_count++] =
        (Feed){from, to, cells, inside, converts, conversion, delay, sample, loop->history_cells, depth, map, map_cells};
    loop->history_cells += depth * cells;
    Py_RETURN_NONE;
}

PyObject *initialise(LoopObject *self, PyObject *unused) {
    Loop *loop = &self->loop;
    if (!ready(self, ASSEMBLING)) return NULL;
    if (!(loop->history = calloc(loop->history_cells + 1, sizeof(Cell)))) return PyErr_NoMemory();
    loop->phase = INITIALISING;
    return outcome(self, loop_initialise(loop));
}
