/* Carries out the commands of run/loop.py, whose methods say what each does. */
#define _GNU_SOURCE
#include <string.h>
#include <sys/param.h>
#include <sys/uio.h>

#include "call.h"
#include "scout.h"

enum { MOST_UNTIMED_STEPS = 16 };
static const double TIMED_S = 20e-6; /* cheap steps go on for about this long between two looks at the clock */

static bool in_phase(Call *call, Phase phase) {
    return call->loop->phase == phase || refuse(call, ILLEGAL, "this call is not legal at this point of a group's life");
}

bool ready(Call *call, Phase phase) { return !call->loop->failure.kind && in_phase(call, phase); }

Unit *unit_at(Call *call, int64_t index) {
    if (index < 0 || (size_t)index >= call->loop->unit_count) return invalid(call, "there is no such unit"), NULL;
    return call->loop->units[index];
}

static bool failure(Call *call) {
    Failure *f = &call->loop->failure;
    return !f->kind || give(call, "inss", f->unit_index, f->step, f->kind, f->detail);
}

static bool last_reading(Call *call) { return give(call, "y", call->loop->reading, call->loop->reading_cells * sizeof(Cell)); }

static bool last_staged(Call *call) { return give(call, "y", call->loop->staged, call->loop->staged_cells * sizeof(Cell)); }

static bool read_outputs(Call *call) { return ready(call, INITIALISING) && loop_read(call->loop) && last_reading(call); }

static bool set_inputs(Call *call) {
    const char *row;
    size_t size;
    int in_turn;
    if (!ready(call, INITIALISING) || !take(call, "yi", &row, &size, &in_turn)) return false;
    if (size != call->loop->input_cells * sizeof(Cell)) return invalid(call, "the input row has the wrong width");
    return loop_set(call->loop, row, in_turn);
}

static bool hold(Call *call) {
    Loop *loop = call->loop;
    const char *asleep, *held;
    size_t unit_count, feed_count;
    if (!ready(call, INITIALISING) || !take(call, "yy", &asleep, &unit_count, &held, &feed_count)) return false;
    if (unit_count != loop->unit_count || feed_count != loop->feed_count)
        return invalid(call, "there must be a flag for each unit and each feed");
    for (size_t i = 0; i < loop->unit_count; i++) loop->units[i]->asleep = asleep[i];
    for (size_t i = 0; i < loop->feed_count; i++) loop->feeds[i].held = held[i];
    return true;
}

static bool preset(Call *call) {
    Loop *loop = call->loop;
    const char *cells;
    size_t first, size;
    int is_output;
    if (!ready(call, INITIALISING) || !take(call, "iny", &is_output, &first, &cells, &size)) return false;
    size_t room = is_output ? loop->reading_cells : loop->staged_cells;
    if (first > room || size > (room - first) * sizeof(Cell)) return invalid(call, "a variable lies outside its row");
    memcpy((is_output ? loop->reading : loop->staged) + first, cells, size);
    return true;
}

static bool start(Call *call) {
    Loop *loop = call->loop;
    int in_turn;
    if (!ready(call, INITIALISING) || !take(call, "i", &in_turn)) return false;
    return loop_start(loop, in_turn) && give(call, "y", loop->reading, loop->output_cells * sizeof(Cell));
}

double time_after_step(Watch *watch) {
    if (--watch->left) return watch->now_s;
    double now_s = monotonic_s();
    watch->left = watch->steps = now_s - watch->now_s < TIMED_S ? MIN(2 * watch->steps, MOST_UNTIMED_STEPS) : MAX(watch->steps / 2, 1);
    return watch->now_s = now_s;
}

static bool advance(Call *call) {
    Loop *loop = call->loop;
    int64_t input_bytes = loop->input_cells * sizeof(Cell), output_bytes = loop->output_cells * sizeof(Cell);
    int64_t size, count, done = 0;
    const char *inputs;
    double budget_s;
    if (!in_phase(call, STEPPING) || !take(call, "ynd", &inputs, &size, &count, &budget_s)) return false;
    if (count < 0 || count > MOST_BLOCK_BYTES || count * output_bytes > MOST_BLOCK_BYTES)
        return invalid(call, "the block's length is out of range");
    if (size < count * input_bytes) return invalid(call, "there are fewer input rows than steps");
    char *rows = give_room(call, count * output_bytes);
    if (!rows) return false;
    Watch watch = {monotonic_s(), 1, 1};
    double deadline_s = watch.now_s + budget_s;
    warnings_begin_block(loop);
    while (done < count && !loop->failure.kind && (done == 0 || time_after_step(&watch) < deadline_s) &&
           (!loop->first_warned_step || loop->step + 1 - loop->first_warned_step < MOST_WARNED_STEPS))
        done += loop_step(loop, inputs + done * input_bytes, rows + done * output_bytes);
    give_less(call, rows, done * output_bytes);
    return give(call, "n", done) && give_warned_steps(call);
}

static bool deserialize_in_unit(Loop *loop, Unit *unit, const void *given) {
    const struct iovec *state = given;
    return unit_deserialize(loop, unit, state->iov_base, state->iov_len);
}

static bool deserialize(Call *call) {
    int64_t index, size;
    char *state;
    Unit *unit;
    if (!take(call, "ny", &index, &state, &size) || !ready(call, STEPPING) || !(unit = unit_at(call, index))) return false;
    return unit_act(call->loop, unit, deserialize_in_unit, &(struct iovec){state, size});
}

static size_t transfer_part(void *place, size_t size, char *bytes, size_t at, bool restores) {
    if (bytes && restores) memcpy(place, bytes + at, size);
    else if (bytes) memcpy(bytes + at, place, size);
    return at + size;
}

/* Copies the loop's own state to `bytes`, or from them, and gives its size. With no bytes it only measures. */
static size_t transfer(Loop *loop, char *bytes, bool restores) {
    size_t at = transfer_part(&loop->step, sizeof loop->step, bytes, 0, restores);
    at = transfer_part(loop->reading, loop->reading_cells * sizeof(Cell), bytes, at, restores);
    if (loop->unrounded) at = transfer_part(loop->unrounded, loop->reading_cells * sizeof(Cell), bytes, at, restores);
    at = transfer_part(loop->history, loop->history_cells * sizeof(Cell), bytes, at, restores);
    for (size_t i = 0; i < loop->unit_count; i++)
        at = transfer_part(&loop->units[i]->own, sizeof(Surroundings), bytes, at, restores);
    if (!loop->applied) return at;
    at = transfer_part(loop->staged, loop->staged_cells * sizeof(Cell), bytes, at, restores);
    for (size_t i = 0; i < loop->unit_count; i++)
        at = transfer_part(&loop->units[i]->events, sizeof(Events), bytes, at, restores);
    return at;
}

static bool get_state(Call *call) {
    char *room = ready(call, STEPPING) ? give_room(call, transfer(call->loop, NULL, false)) : NULL;
    return room && transfer(call->loop, room, false);
}

static bool set_state(Call *call) {
    char *state;
    size_t size;
    int64_t step;
    if (!take(call, "y", &state, &size) || !ready(call, STEPPING)) return false;
    if (size != transfer(call->loop, NULL, false)) return invalid(call, "the state has the wrong size");
    memcpy(&step, state, sizeof step);
    if (step < 0 || step > INT64_MAX / 2) return invalid(call, "the state's step is out of range");
    transfer(call->loop, state, true);
    return give(call, "n", call->loop->progress->step = step);
}

static bool get_random48(Call *call) {
    int64_t index;
    Unit *unit;
    if (!take(call, "n", &index) || !ready(call, STEPPING) || !(unit = unit_at(call, index))) return false;
    Random48 state = unit->place ? place_random48(unit->place) : (Random48){{0}};
    return give(call, "y", &state, unit->place ? sizeof state : 0);
}

static bool set_random48(Call *call) {
    int64_t index;
    size_t size;
    const char *bytes;
    Unit *unit;
    Random48 state;
    if (!take(call, "ny", &index, &bytes, &size) || !ready(call, STEPPING) || !(unit = unit_at(call, index))) return false;
    if (size != (unit->place ? sizeof state : 0)) return invalid(call, "the state has the wrong size");
    if (size) memcpy(&state, bytes, sizeof state), place_set_random48(unit->place, state);
    return true;
}

static bool get_errno(Call *call) {
    int64_t index;
    Unit *unit;
    return take(call, "n", &index) && (unit = unit_at(call, index)) && give(call, "n", (int64_t)unit->error_number);
}

static bool set_errno(Call *call) {
    int64_t index, number;
    Unit *unit;
    if (!take(call, "nn", &index, &number) || !(unit = unit_at(call, index))) return false;
    unit->error_number = number;
    return true;
}

static bool close_units(Call *call) {
    Loop *loop = call->loop;
    for (size_t i = 0; i < loop->unit_count; i++) unit_close(loop, loop->units[i]);
    loop->phase = CLOSED;
    return true;
}

static bool has_ended(Call *call) {
    bool any = false;
    for (size_t i = 0; i < call->loop->unit_count; i++) any |= call->loop->units[i]->ended;
    return give(call, "i", any);
}

static bool fork_scout(Call *call) {
    Scout scout = {call->loop, .input_cells = call->loop->input_cells, .request_fd = call->fds[1], .reply_fd = call->fds[2]};
    const int32_t *signals;
    int rewinds;
    if (!take(call, "ynni", &signals, &scout.signal_count, &scout.pin_count, &scout.capacity_rows, &rewinds) ||
        !ready(call, STEPPING))
        return false;
    scout.signal_count /= sizeof *signals, scout.rewinds = rewinds;
    for (size_t i = 0; i < scout.signal_count; i++)
        if ((size_t)(signals[i] < 0 && call->loop->unrounded ? ~signals[i] : signals[i]) >= call->loop->output_cells)
            return invalid(call, "the window does not fit the group");
    pid_t pid = scout_fork(scout, call->fds[0]);
    return pid < 0 ? system_failed(call) : give(call, "i", pid);
}

static const struct {
    const char *name;
    Command *carry_out;
} COMMANDS[] = {
    {"advance", advance},
    {"failure", failure},
    {"fork_scout", fork_scout},
    {"has_ended", has_ended},
    {"warning_texts", warning_texts},
    {"last_reading", last_reading},
    {"last_staged", last_staged},
    {"create", create},
    {"share_progress", share_progress},
    {"add_unit", add_unit},
    {"set_rhythm", set_rhythm},
    {"add_batch", add_batch},
    {"add_range", add_range},
    {"add_feed", add_feed},
    {"set_last_step", set_last_step},
    {"drop_overrides", drop_overrides},
    {"add_override", add_override},
    {"assign", assign},
    {"set_up", set_up},
    {"configure", configure},
    {"initialise", initialise},
    {"read", read_outputs},
    {"set", set_inputs},
    {"hold", hold},
    {"preset", preset},
    {"start", start},
    {"serialize", serialize},
    {"deserialize", deserialize},
    {"get_state", get_state},
    {"set_state", set_state},
    {"get_random48", get_random48},
    {"set_random48", set_random48},
    {"get_errno", get_errno},
    {"set_errno", set_errno},
    {"close", close_units},
#ifdef RUNNER
    {"move", move_loop},
    {"date", set_date},
    {"attend", attend},
#endif
};

static bool dispatch(Call *call) {
    const char *name;
    if (!take(call, "s", &name)) return false;
    for (size_t i = 0; i < sizeof COMMANDS / sizeof *COMMANDS; i++)
        if (!strcmp(name, COMMANDS[i].name)) return COMMANDS[i].carry_out(call);
    return invalid(call, "there is no such command");
}

void obey(Call *call) {
    bool is_done = give(call, "i", DONE) && dispatch(call);
    while (is_done && call->next < call->end) is_done = dispatch(call);
    if (is_done || call->is_refused) return;
    call->reply_bytes = 0;
    if (give(call, "i", MODEL_FAILED)) failure(call);
}
