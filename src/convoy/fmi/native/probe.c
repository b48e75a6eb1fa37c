/* A scout takes some blocks of steps a second time, with small random nudges on all its pins at once, and fits a
 * model to each output that the loop reads. */
#include <math.h>
#include <string.h>
#include <sys/mman.h>

#include "fit.h"
#include "scout.h"

enum { MOST_PINS = 256, MOST_OUTPUTS = 256, NOTED_BLOCKS = 256, WATCHED_PINS = 8 };
static const double MOVED = 0.002; /* of its range: a block whose pin has moved further is probed again */

typedef struct {
    int unit;
    int32_t number; /* as in linear.h */
    size_t staged_cell;
    const Feed *feed;
    double low, high;
    double values[BLOCK_STEPS]; /* in the plain pass, and then what the nudged one added to them */
} Pin;

typedef struct {
    int unit;
    size_t cell;
    double size, values[BLOCK_STEPS];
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
    Note notes[NOTED_BLOCKS];
    Nudge nudges[MOST_PINS];
    Fit fit;
    Pin pins[MOST_PINS];
    Output outputs[MOST_OUTPUTS];
};

static double number_in(Cell cell) {
    double value;
    return memcpy(&value, &cell, sizeof value), value;
}

static bool is_among(const int32_t *cells, size_t count, size_t cell) {
    for (size_t i = 0; i < count; i++)
        if ((size_t)cells[i] == cell) return true;
    return false;
}

static void add_pin(Probe *probe, const Scout *scout, int unit, size_t staged_cell) {
    const Loop *loop = scout->loop;
    for (const Feed *feed = loop->feeds; feed < loop->feeds + loop->feed_count; feed++) {
        size_t element = staged_cell - feed->to_cell;
        if (staged_cell < feed->to_cell || element >= feed->cells) continue;
        size_t number = feed->inside ? loop->input_cells + (feed - loop->feeds) : feed->from_cell + element;
        if (feed->inside ? element == 0 : is_among(scout->pins, scout->pin_count, number))
            probe->pins[probe->pin_count++] = (Pin){unit, number, staged_cell, feed, INFINITY, -INFINITY};
    }
}

static bool is_read(const Probe *probe, const Scout *scout, size_t cell) {
    for (const Pin *pin = probe->pins; pin < probe->pins + probe->pin_count; pin++)
        if (pin->feed->inside && pin->feed->from_cell == cell) return true;
    return is_among(scout->signals, scout->signal_count, cell);
}

Probe *probe_new(const Scout *scout) {
    Probe *probe = mmap(NULL, sizeof *probe, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (probe == MAP_FAILED) return NULL;
    probe->block = -1, probe->dice = 0x9E3779B97F4A7C15;
    for (size_t unit = 0; unit < scout->loop->unit_count; unit++) {
        size_t most = probe->pin_count + FIT_PINS < MOST_PINS ? probe->pin_count + FIT_PINS : MOST_PINS;
        for (const Batch *batch = scout->loop->units[unit]->inputs; batch; batch = batch->next)
            for (size_t i = 0; i < batch->value_count && batch->type == FLOAT64 && !batch->discrete; i++)
                if (probe->pin_count < most) add_pin(probe, scout, unit, batch->cells[i]);
    }
    for (size_t unit = 0; unit < scout->loop->unit_count; unit++)
        for (const Batch *batch = scout->loop->units[unit]->outputs; batch; batch = batch->next)
            for (size_t i = 0; i < batch->value_count && batch->type == FLOAT64; i++)
                if (probe->output_count < MOST_OUTPUTS && is_read(probe, scout, batch->cells[i]))
                    probe->outputs[probe->output_count++] = (Output){unit, batch->cells[i]};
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
        middles[watched] = factor * number_in(row[pin->number]);
        moved |= fabs(middles[watched] - note->middles[watched]) > MOVED * (pin->high - pin->low);
        watched++;
    }
    return moved;
}

/* A block's first guesses are far off, so it is probed on its second pass, unless passes are rare. */
void probe_consider(Probe *probe, const Scout *scout, const Request *request) {
    int64_t block = scout->loop->step / BLOCK_STEPS;
    Note *note = probe->notes + block % NOTED_BLOCKS;
    if (note->block != block) *note = (Note){block};
    bool room = scout->board->model_bytes + probe->output_count * sizeof(Model) <= MODELS_BYTES;
    if ((note->visits += request->probe_blocks) < 2 || block % request->probe_blocks || !room) return;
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

/* A pin that stands still is left alone: it is a setting, or lies at a limit, where a nudge would mislead. */
static double nudge_size(Pin *pin, double share) {
    double most = 0;
    int changes = 0;
    for (int k = 0; k < BLOCK_STEPS; k++) {
        pin->low = fmin(pin->low, pin->values[k]), pin->high = fmax(pin->high, pin->values[k]);
        most = fmax(most, fabs(pin->values[k])), changes += k && pin->values[k] != pin->values[k - 1];
    }
    return changes < 2 ? 0 : share * fmax(fmin(pin->high - pin->low, most), 1e-4 * most);
}

static bool take_nudged_block(Probe *probe, const Scout *scout, double share) {
    Loop *loop = scout->loop;
    double sizes[MOST_PINS];
    for (size_t i = 0; i < probe->pin_count; i++) sizes[i] = nudge_size(probe->pins + i, share);
    loop->nudges = probe->nudges, loop->nudge_count = probe->pin_count; /* until the next rewind */
    for (int k = 0; k < BLOCK_STEPS; k++) {
        for (size_t i = 0; i < probe->pin_count; i++) {
            probe->dice ^= probe->dice << 13, probe->dice ^= probe->dice >> 7, probe->dice ^= probe->dice << 17;
            probe->nudges[i] = (Nudge){probe->pins[i].staged_cell, sizes[i] * ((probe->dice >> 11) * 0x1p-52 - 1)};
        }
        scout->board->steps++;
        if (!loop_step(loop, (const char *)scout_inputs(scout, loop->step + 1), NULL)) return false;
        for (Pin *pin = probe->pins; pin < probe->pins + probe->pin_count; pin++)
            pin->values[k] = number_in(loop->staged[pin->staged_cell]) - pin->values[k];
        for (Output *output = probe->outputs; output < probe->outputs + probe->output_count; output++) {
            output->size = fmax(k ? output->size : 0, fabs(output->values[k]));
            output->values[k] = number_in(loop->reading[output->cell]) - output->values[k];
        }
    }
    return true;
}

static void send_models(Probe *probe, const Scout *scout) {
    int unit = -1;
    for (const Output *output = probe->outputs; output < probe->outputs + probe->output_count; output++) {
        if (output->unit != unit) {
            unit = output->unit;
            fit_begin(&probe->fit);
            for (const Pin *pin = probe->pins; pin < probe->pins + probe->pin_count; pin++)
                if (pin->unit == unit && (pin->values[0] || pin->values[1] || pin->values[BLOCK_STEPS - 1]))
                    fit_add_pin(&probe->fit, pin->number, pin->feed->converts ? pin->feed->conversion.factor : 1,
                                pin->values);
        }
        Model model = {probe->block, output->cell};
        fit_output(&probe->fit, output->values, output->size, &model);
        memcpy(scout->models + scout->board->model_bytes, &model, MODEL_BYTES(model.term_count));
        scout->board->model_bytes += MODEL_BYTES(model.term_count);
    }
}

void probe_note_step(Probe *probe, const Scout *scout, const Request *request) {
    if (probe->block < 0) return;
    const Loop *loop = scout->loop;
    int k = (loop->step - 1) % BLOCK_STEPS;
    for (Pin *pin = probe->pins; pin < probe->pins + probe->pin_count; pin++)
        pin->values[k] = number_in(loop->staged[pin->staged_cell]);
    for (Output *output = probe->outputs; output < probe->outputs + probe->output_count; output++)
        output->values[k] = number_in(loop->reading[output->cell]);
    if (k < BLOCK_STEPS - 1) return;
    rewind_checkpoint(BLOCK_END);
    rewind_back(BLOCK_START);
    bool whole = take_nudged_block(probe, scout, request->nudge);
    rewind_back(BLOCK_END);
    if (whole) send_models(probe, scout);
    probe_abandon(probe);
}
