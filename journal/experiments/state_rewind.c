/* Runs at commit 572dd92, where it is bench/state_rewind.c. */
/* A design that lost: a scout that rewinds with FMI's get and set state. See journal/scout-mechanisms.md.
 *
 * scout_mechanisms.py builds it in place of src/convoy/fmi/native/rewind.c.
 */
#include <malloc.h>
#include <stdlib.h>
#include <string.h>

#include "scout.h"

typedef struct {
    Status (*get)(void *, void **), (*set)(void *, void *);
    void *state;
    Surroundings own;
} Kept;

static Loop *loop;
static Kept *kept;
static Cell *reading, *history;
static int64_t step;

int rewind_room(void) { return 1; }

void rewind_checkpoint(int slot) {
    step = loop->step;
    memcpy(reading, loop->reading, loop->reading_cells * sizeof(Cell));
    memcpy(history, loop->history, loop->history_cells * sizeof(Cell));
    for (size_t i = 0; i < loop->unit_count; i++) {
        unit_enter(loop, loop->units[i]);
        if (kept[i].get(loop->units[i]->instance, &kept[i].state) > WARNING) scout_end(CRASHED, 0);
        unit_leave(loop, loop->units[i]);
        kept[i].own = loop->units[i]->own;
    }
}

void rewind_back(int slot) {
    loop->step = step;
    loop->failure.kind = NULL;
    memcpy(loop->reading, reading, loop->reading_cells * sizeof(Cell));
    memcpy(loop->history, history, loop->history_cells * sizeof(Cell));
    for (size_t i = 0; i < loop->unit_count; i++) {
        loop->units[i]->own = kept[i].own;
        unit_enter(loop, loop->units[i]);
        if (kept[i].set(loop->units[i]->instance, kept[i].state) > WARNING) scout_end(CRASHED, 0);
        unit_leave(loop, loop->units[i]);
    }
}

bool rewind_begin(const Scout *scout, void *live_stack) {
    mallopt(M_MMAP_MAX, 0);
    mallopt(M_TRIM_THRESHOLD, -1);
    void *volatile spare = malloc(256 << 20);
    free(spare);
    loop = scout->loop;
    kept = calloc(loop->unit_count, sizeof *kept);
    reading = calloc(loop->reading_cells + 1, sizeof(Cell));
    history = calloc(loop->history_cells + 1, sizeof(Cell));
    for (size_t i = 0; i < loop->unit_count; i++) {
        kept[i].get = unit_function(loop, loop->units[i], "GetFMUState");
        kept[i].set = unit_function(loop, loop->units[i], "SetFMUState");
    }
    return !loop->failure.kind;
}
