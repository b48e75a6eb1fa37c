/* A scout takes some blocks of steps a second time, with small random nudges on all its pins at once, and fits a
 * model to each output that the loop reads. */
#include <math.h>
#include <string.h>
#include <sys/mman.h>

#include "fit.h"
#include "scout.h"

enum { MOST_PINS = 256, MOST_OUTPUTS = 256, NOTED_BLOCKS = 256, WATCHED_PINS = 8, LEAST_LEVELS = 8 };
static const double MOVED = 0.002; /* of its range: a block whose pin has moved further is probed again */
enum { LIVE_PROBES = 32 };
static const double FAINTER = 1e3; /* than a nudge that was heard, one may not be */
static const double UNHEARD = 1e-6; /* of an output's answer to all nudges */
static const double DRIFT = 0.25, DRIFT_CHANGES = 0.1; /* the slow share of a nudge, and how often that changes */
static const double DITHER_LEVELS = 4, MOST_DITHER = 0.03;
/* A Float64 is stepped if it follows nudges, but not ones that are so much finer, in so many tests in a row. */
static const double FINER = 1e-5;
enum { DEAF_TESTS = 3, TEST_PROBES = 16 }; /* the latter: between tests, unless a result wants confirming */

/* A pin or an output over a block. */
typedef struct {
    bool is_whole;
    double quantum;   /* as in linear.h */
    double low, high; /* over all blocks */
    uint64_t levels;  /* of an integer: a bit for each remainder by a prime that it has had */
    double values[BLOCK_STEPS]; /* in the plain pass */
    Added added;
} Trace;

typedef struct {
    int unit;
    int32_t number; /* as in linear.h */
    size_t staged_cell;
    const Feed *feed;
    Trace trace;
    double nudge, drift; /* the largest in this block, and the slow part of the last one as a share of that */
    double last_value;   /* in the last probe */
    int live_probes;     /* for so many more, it counts as moving */
    double heard_nudge, unheard_nudge; /* what it had when it was last nudged alone, if so */
    int unheard_probes;                /* for so many more, that result stands */
} Pin;

typedef struct {
    int unit;
    size_t cell;
    const Cell *value; /* unrounded, if that can be had */
    Trace trace;
    double size;
    bool is_measured; /* in this block, and then its unit's pins are nudged by `dither` of their ranges */
    double dither;
    bool is_moving; /* in this block */
    double tested;  /* its largest answer to the last test */
    int deaf_tests;
    Lore lore;
    Model model; /* of this block. Its terms have the places of their pins among the unit's. */
} Output;

typedef struct {
    int64_t block;
    int visits;
    bool probed;
    double middles[WATCHED_PINS]; /* of the first pins, when it was probed */
} Note;

/* It lies in memory that is never rewound. */
struct Probe {
    size_t pin_count, output_count;
    int64_t block; /* whose plain pass is being recorded, or -1 */
    uint64_t dice;
    bool spares_integers; /* a model has refused a block in which one was nudged */
    int untested_probes; /* until the next test */
    Note notes[NOTED_BLOCKS];
    Nudge nudges[MOST_PINS];
    Fit fit;
    Pin pins[MOST_PINS];
    Output outputs[MOST_OUTPUTS];
    Cell inputs[]; /* a row, with its integers nudged */
};

static bool is_whole(Type type) { return type >= INT8 && type <= UINT64; }
static bool is_modelled(Type type) { return type == FLOAT64 || is_whole(type); }
static Trace new_trace(Type type) { return (Trace){is_whole(type), is_whole(type), INFINITY, -INFINITY}; }

static bool is_among(const int32_t *cells, size_t count, size_t cell) {
    for (size_t i = 0; i < count; i++)
        if ((size_t)(cells[i] < 0 ? ~cells[i] : cells[i]) == cell) return true;
    return false;
}

/* As in linear.h, or -1 if the master has no model of what this feed gives to that cell. */
static int32_t pin_number(const Scout *scout, const Feed *feed, size_t staged_cell) {
    size_t element = staged_cell - feed->to_cell;
    if (feed->inside) return element ? -1 : (int32_t)(scout->loop->input_cells + (feed - scout->loop->feeds));
    return is_among(scout->pins, scout->pin_count, feed->from_cell + element) ? (int32_t)(feed->from_cell + element) : -1;
}

/* A sum is nudged as a whole, so it is one pin, which has the first of its terms that has a number. */
static void add_pin(Probe *probe, const Scout *scout, int unit, size_t staged_cell, Type type) {
    const Loop *loop = scout->loop;
    for (const Feed *feed = loop->feeds; feed < loop->feeds + loop->feed_count; feed++) {
        if (staged_cell < feed->to_cell || staged_cell - feed->to_cell >= feed->cells) continue;
        if (feed->start || (is_whole(type) && feed->map_cells)) continue;
        int32_t number = pin_number(scout, feed, staged_cell);
        if (number < 0) continue;
        probe->pins[probe->pin_count++] = (Pin){unit, number, staged_cell, feed, new_trace(type)};
        return;
    }
}

/* The next term of its sum, or NULL. */
static const Feed *next_term(const Feed *feed) { return feed->is_term ? feed + 1 : NULL; }

static void add_output(Probe *probe, const Loop *loop, int unit, size_t cell, Type type) {
    const Cell *row = loop->units[unit]->solver && type == FLOAT64 ? loop->unrounded : loop->reading;
    probe->outputs[probe->output_count++] = (Output){unit, cell, row + cell, new_trace(type)};
}

static bool is_read(const Probe *probe, const Scout *scout, size_t cell) {
    for (const Pin *pin = probe->pins; pin < probe->pins + probe->pin_count; pin++)
        for (const Feed *feed = pin->feed; feed; feed = next_term(feed))
            if (feed->inside && feed->from_cell == cell) return true;
    return is_among(scout->signals, scout->signal_count, cell);
}

Probe *probe_new(const Scout *scout) {
    size_t size = sizeof(Probe) + scout->loop->input_cells * sizeof(Cell);
    Probe *probe = (void *)OWN_CALL(SYS_mmap, NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1);
    if (probe == MAP_FAILED) return NULL;
    probe->block = -1, probe->dice = 0x9E3779B97F4A7C15;
    for (size_t unit = 0; unit < scout->loop->unit_count; unit++) {
        size_t most = probe->pin_count + FIT_PINS < MOST_PINS ? probe->pin_count + FIT_PINS : MOST_PINS;
        for (const Batch *batch = scout->loop->units[unit]->inputs; batch; batch = batch->next)
            for (size_t i = 0; i < batch->value_count && is_modelled(batch->type); i++)
                if (probe->pin_count < most) add_pin(probe, scout, unit, batch->cells[i], batch->type);
    }
    for (size_t unit = 0; unit < scout->loop->unit_count; unit++)
        for (const Batch *batch = scout->loop->units[unit]->outputs; batch; batch = batch->next)
            for (size_t i = 0; i < batch->value_count && is_modelled(batch->type); i++)
                if (probe->output_count < MOST_OUTPUTS && is_read(probe, scout, batch->cells[i]))
                    add_output(probe, scout->loop, unit, batch->cells[i], batch->type);
    return probe;
}

/* Notes the watched pins in the middle of the block, and says whether one has moved since the block's last probe. */
static bool has_moved(const Probe *probe, const Scout *scout, const Note *note, double *middles) {
    const Cell *row = scout_inputs(scout, note->block * BLOCK_STEPS + BLOCK_STEPS / 2);
    bool moved = false;
    int watched = 0;
    for (const Pin *pin = probe->pins; pin < probe->pins + probe->pin_count && watched < WATCHED_PINS; pin++) {
        if (pin->feed->inside) continue;
        double factor = pin->feed->converts ? pin->feed->conversion.factor : 1;
        middles[watched] = factor * value_in(row[pin->number], pin->trace.is_whole);
        double leeway = MOVED * (pin->trace.high - pin->trace.low) + pin->trace.is_whole;
        moved |= fabs(middles[watched] - note->middles[watched]) > leeway;
        watched++;
    }
    return moved;
}

/* A block's first guesses are far off, so it is probed on its second pass. */
void probe_consider(Probe *probe, const Scout *scout, const Request *request) {
    int64_t block = scout->loop->step / BLOCK_STEPS;
    Note *note = probe->notes + block % NOTED_BLOCKS;
    if (note->block != block) *note = (Note){block};
    bool room = scout->board->model_bytes + probe->output_count * sizeof(Model) <= MODELS_BYTES;
    if (++note->visits < 2 || block % request->probe_blocks || !room) return;
    double middles[WATCHED_PINS] = {0};
    if (!probe->pin_count || !probe->output_count || !(has_moved(probe, scout, note, middles) || !note->probed)) return;
    memcpy(note->middles, middles, sizeof middles);
    note->probed = true, probe->block = block;
    rewind_checkpoint(BLOCK_START);
}

void probe_abandon(Probe *probe) {
    probe->block = -1;
    rewind_forget(BLOCK_START), rewind_forget(BLOCK_END);
}

/* Whether it looks like a measured value that was rounded. A model may take offence if a mode, a counter or a
 * checksum is nudged. */
static bool is_measured(const Trace *trace) {
    double range = trace->high - trace->low;
    int changes = 0, last = 0, gap = 0;
    bool counts_up = true;
    for (int k = 1; k < BLOCK_STEPS; k++) {
        double jump = trace->values[k] - trace->values[k - 1];
        if (fabs(jump) > range / 2) return false;
        if (!jump) continue;
        counts_up &= jump == 1 && (changes < 2 || k - last == gap);
        gap = k - last, last = k, changes++;
    }
    double levels = trace->is_whole ? __builtin_popcountll(trace->levels) : range / trace->quantum;
    return levels >= LEAST_LEVELS && !(counts_up && changes > 3);
}

static int slot_of(const Probe *probe) { return probe->fit.probes % POOLED_PROBES; }

static double largest(const double *values) {
    double most = 0;
    for (int k = 0; k < BLOCK_STEPS; k++) most = fmax(most, fabs(values[k]));
    return most;
}

static bool is_moving(const Trace *trace) {
    int changes = 0;
    for (int k = 1; k < BLOCK_STEPS; k++) changes += trace->values[k] != trace->values[k - 1];
    return changes >= 2;
}

static void widen(Trace *trace) {
    for (int k = 0; k < BLOCK_STEPS; k++)
        trace->low = fmin(trace->low, trace->values[k]), trace->high = fmax(trace->high, trace->values[k]);
    for (int k = 0; k < BLOCK_STEPS && trace->is_whole; k++) trace->levels |= 1ull << (uint64_t)fabs(trace->values[k]) % 61;
}

/* Nudges that move an output by less than a few levels show only its rounding. */
static void adjust_dither(Output *output, const double *added, double share) {
    double squares = 0;
    for (int k = 0; k < BLOCK_STEPS; k++) squares += added[k] * added[k];
    double wanted = fmax(output->dither, share) * fmin(DITHER_LEVELS * output->trace.quantum / sqrt(squares / BLOCK_STEPS), 2);
    output->dither = fmin(wanted, MOST_DITHER);
}

/* A Float64 that has long stood still is left alone, as it may be a setting. A stepped one stands for many blocks. */
static double nudge_size(const Probe *probe, const Pin *pin, double share) {
    const Trace *trace = &pin->trace;
    double most = largest(trace->values), range = trace->high - trace->low;
    if (trace->is_whole) return !probe->spares_integers && !pin->feed->inside && is_measured(trace) ? fmax(share * range, 1.5) : 0;
    double size = share * fmax(range, 1e-4 * most);
    for (const Output *output = probe->outputs; output < probe->outputs + probe->output_count; output++)
        if (output->unit == pin->unit && output->is_measured) size = fmax(size, output->dither * range);
    return pin->live_probes && !(pin->unheard_probes && size < FAINTER * pin->unheard_nudge) ? size : 0;
}

/* An integer keeps within the values that it has had. */
static int64_t whole_nudge(const Trace *trace, int k, double nudge) {
    return fmin(fmax(rint(nudge), trace->low - trace->values[k]), trace->high - trace->values[k]);
}

static void prepare(Probe *probe, double share) {
    for (Output *output = probe->outputs; output < probe->outputs + probe->output_count; output++) {
        widen(&output->trace);
        output->size = largest(output->trace.values), output->is_moving = is_moving(&output->trace);
        output->is_measured = output->trace.quantum && is_measured(&output->trace);
    }
    for (Pin *pin = probe->pins; pin < probe->pins + probe->pin_count; pin++) {
        const double *values = pin->trace.values;
        bool has_moved = probe->fit.probes && values[0] != pin->last_value;
        pin->live_probes = has_moved || is_moving(&pin->trace) ? LIVE_PROBES : fmax(pin->live_probes - 1, 0), pin->last_value = values[0];
        pin->unheard_probes -= pin->unheard_probes > 0;
        widen(&pin->trace), pin->nudge = nudge_size(probe, pin, share);
    }
}

static double roll(Probe *probe) {
    probe->dice ^= probe->dice << 13, probe->dice ^= probe->dice >> 7, probe->dice ^= probe->dice << 17;
    return (probe->dice >> 11) * 0x1p-52 - 1;
}

/* Part of it stays for some steps, so that slow responses show. It keeps to the side of 0 that the pin has kept to. */
static double next_nudge(Probe *probe, Pin *pin, int k) {
    if (!k || fabs(roll(probe)) < DRIFT_CHANGES) pin->drift = roll(probe);
    double nudge = pin->nudge * (DRIFT * pin->drift + (1 - DRIFT) * roll(probe)), sum = pin->trace.values[k] + nudge;
    return (sum < 0 && pin->trace.low >= 0) || (sum > 0 && pin->trace.high <= 0) ? -nudge : nudge;
}

/* Takes the block again from its start. A test nudges `finely`, or one pin `alone`, and only notes how far outputs move. */
static bool take_nudged_block(Probe *probe, const Scout *scout, bool finely, const Pin *alone) {
    Loop *loop = scout->loop;
    bool is_test = finely || alone;
    size_t row_bytes = loop->input_cells * sizeof(Cell);
    rewind_back(BLOCK_START);
    loop->nudges = probe->nudges, loop->nudge_count = probe->pin_count; /* until the next rewind */
    for (int k = 0; k < BLOCK_STEPS; k++) {
        const Cell *plain = scout_inputs(scout, loop->step + 1);
        memcpy(probe->inputs, plain, row_bytes);
        for (size_t i = 0; i < probe->pin_count; i++) {
            Pin *pin = probe->pins + i;
            double nudge = alone && pin != alone ? 0 : next_nudge(probe, pin, k) * (finely ? FINER : 1);
            probe->nudges[i] = (Nudge){pin->unit, pin->staged_cell, pin->trace.is_whole ? 0 : nudge};
            if (pin->trace.is_whole && nudge) probe->inputs[pin->number] += whole_nudge(&pin->trace, k, nudge);
        }
        scout->board->steps++;
        if (!loop_step(loop, (const char *)probe->inputs, NULL)) {
            probe->spares_integers |= memcmp(probe->inputs, plain, row_bytes) != 0;
            return false;
        }
        for (Pin *pin = probe->pins; pin < probe->pins + probe->pin_count && !is_test; pin++)
            pin->trace.added[slot_of(probe)][k] = value_in(loop->staged[pin->staged_cell], pin->trace.is_whole) - pin->trace.values[k];
        for (Output *output = probe->outputs; output < probe->outputs + probe->output_count; output++) {
            double change = value_in(*output->value, output->trace.is_whole) - output->trace.values[k];
            if (is_test) output->tested = fmax(k ? output->tested : 0, fabs(change));
            else output->trace.added[slot_of(probe)][k] = change;
        }
    }
    return true;
}

/* A test says nothing of an output that stands at a limit, or whose answer to it would be lost in its last bits. */
static void judge_test(Probe *probe) {
    probe->untested_probes = TEST_PROBES;
    for (Output *output = probe->outputs; output < probe->outputs + probe->output_count; output++) {
        if (output->trace.is_whole) continue;
        if (output->tested) output->deaf_tests = 0, output->trace.quantum = 0;
        else if (output->is_moving && FINER * largest(output->trace.added[slot_of(probe)]) > 1e-13 * output->size && ++output->deaf_tests < DEAF_TESTS)
            probe->untested_probes = 0;
    }
}

/* Rounding twice leaves a noise of a quantum over the root of 6. */
static void note_noise(Output *output, double noise) {
    Trace *trace = &output->trace;
    if (output->deaf_tests >= DEAF_TESTS && noise) trace->quantum = fmin(sqrt(6) * noise, trace->quantum ? 2 * trace->quantum : INFINITY);
}

static Pin *first_pin(Probe *probe, int unit) {
    Pin *pin = probe->pins;
    while (pin < probe->pins + probe->pin_count && pin->unit != unit) pin++;
    return pin;
}

static void fit_models(Probe *probe, double share) {
    Fit *fit = &probe->fit;
    fit->blocks[slot_of(probe)] = probe->block;
    for (Output *output = probe->outputs; output < probe->outputs + probe->output_count; output++) {
        fit->pin_count = 0, output->model = (Model){0};
        for (const Pin *pin = first_pin(probe, output->unit); pin < probe->pins + probe->pin_count && pin->unit == output->unit; pin++)
            fit->pins[fit->pin_count++] = &pin->trace.added;
        if (!output->trace.is_whole || output->is_measured) /* a mode gets no terms */
            note_noise(output, fit_output(fit, &output->trace.added, output->size, &output->lore, &output->model));
        if (output->is_measured) adjust_dither(output, output->trace.added[slot_of(probe)], share);
    }
}

/* A nudge that nobody hears, as on rounding residue, can get a huge weight by explaining a little of what the others
 * leave. So a pin that has got a term must once show its effect alone. */
static void confirm_pin(Probe *probe, const Scout *scout, Pin *pin) {
    if (!pin->nudge || pin->unheard_probes == LIVE_PROBES || (pin->heard_nudge && pin->heard_nudge < FAINTER * pin->nudge)) return;
    bool is_heard = !take_nudged_block(probe, scout, false, pin);
    for (const Output *output = probe->outputs; output < probe->outputs + probe->output_count; output++)
        is_heard |= output->unit == pin->unit && output->tested > UNHEARD * largest(output->trace.added[slot_of(probe)]);
    if (is_heard) pin->heard_nudge = pin->nudge, pin->unheard_probes = 0;
    else pin->unheard_nudge = pin->nudge, pin->unheard_probes = LIVE_PROBES, memset(pin->trace.added, 0, sizeof(Added));
}

static void send_model(Probe *probe, const Scout *scout, const Output *output) {
    Model model = output->model;
    model.term_count = 0;
    for (int i = 0; i < output->model.term_count; i++) {
        Pin *pin = first_pin(probe, output->unit) + output->model.terms[i].pin;
        confirm_pin(probe, scout, pin);
        for (const Feed *feed = pin->feed; feed && !pin->unheard_probes && model.term_count < MODEL_TERMS; feed = next_term(feed)) {
            Term term = output->model.terms[i];
            /* Its unit gets a multiple of the change that the master knows of. */
            for (int j = 0; j <= model.order && feed->converts; j++) term.weights[j] *= feed->conversion.factor;
            if ((term.pin = pin_number(scout, feed, pin->staged_cell)) >= 0) model.terms[model.term_count++] = term;
        }
    }
    model.block = probe->block, model.cell = output->cell, model.is_whole = output->trace.is_whole, model.quantum = output->trace.quantum;
    memcpy(scout->models + scout->board->model_bytes, &model, MODEL_BYTES(model.term_count));
    scout->board->model_bytes += MODEL_BYTES(model.term_count);
}

void probe_note_step(Probe *probe, const Scout *scout, const Request *request) {
    if (probe->block < 0) return;
    const Loop *loop = scout->loop;
    int k = (loop->step - 1) % BLOCK_STEPS;
    for (Pin *pin = probe->pins; pin < probe->pins + probe->pin_count; pin++)
        pin->trace.values[k] = value_in(loop->staged[pin->staged_cell], pin->trace.is_whole);
    for (Output *output = probe->outputs; output < probe->outputs + probe->output_count; output++)
        output->trace.values[k] = value_in(*output->value, output->trace.is_whole);
    if (k < BLOCK_STEPS - 1) return;
    rewind_checkpoint(BLOCK_END);
    prepare(probe, request->nudge);
    bool tests = probe->untested_probes-- <= 0;
    if ((!tests || take_nudged_block(probe, scout, true, NULL)) && take_nudged_block(probe, scout, false, NULL)) {
        if (tests) judge_test(probe);
        fit_models(probe, request->nudge);
        for (size_t i = 0; i < probe->output_count; i++) send_model(probe, scout, probe->outputs + i);
        probe->fit.probes++;
    }
    rewind_back(BLOCK_END);
    probe_abandon(probe);
}
