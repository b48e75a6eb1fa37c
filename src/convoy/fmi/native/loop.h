/* The block loop: a group's units, and how values move between rows and FMI calls.
 *
 * Only module.c knows Python. It checks every size and offset once, as a loop is put together, so
 * the other files trust them. A function that returns bool gives false once `failure` is filled in.
 */
#ifndef CONVOY_LOOP_H
#define CONVOY_LOOP_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#include "own_memory.h"
#include "place.h"

#include "../../wire/native/convert.h"
#include "../../wire/native/schedule.h"

typedef uint64_t Cell; /* see scenario/model/interface.py */

/* In the order of layout.TYPES. */
typedef enum {
    FLOAT64, FLOAT32, INT8, INT16, INT32, INT64, UINT8, UINT16, UINT32, UINT64, BOOLEAN, STRING, BINARY,
    TYPE_COUNT
} Type;

typedef enum { OK, WARNING, DISCARD, ERROR, FATAL } Status;
typedef enum { ASSEMBLING, INITIALISING, STEPPING, CLOSED } Phase;

enum { DETAIL_BYTES = 1024 };

/* Variables of one unit and one type, which one FMI call gets or sets. */
typedef struct Batch {
    struct Batch *next;
    Type type;
    void *function;
    char function_name[24];
    size_t reference_count, value_count;
    size_t value_cells; /* more than 1 only for a String or Binary */
    uint32_t *references;
    uint32_t *cells; /* each value's place in the row */
    uint32_t *runs;  /* for each value, how many from it on lie side by side there */
    bool kept;       /* its outputs are in the output row, so they must fit */
    bool guarded;    /* its String inputs may not name a path */
    bool discrete;   /* its inputs are set only when they change */
    void *values;    /* as the FMI call wants them */
    size_t *sizes;   /* of Binary values */
    char *texts;     /* room to end each String with a NUL */
} Batch;

/* The values that one feed may give a parameter. */
typedef struct Range {
    struct Range *next;
    size_t feed;
    Type type;
    char name[200];
    size_t span_count;
    Cell ends[]; /* the first and the last value of each span */
} Range;

/* What a process has one of, and each unit must have to itself. */
typedef struct {
    uint64_t float_modes;
    int32_t random_state[32];
} Surroundings;

/* What the importer must remember for a unit with events or discrete inputs. */
typedef struct {
    double next_time; /* of its next time event, or infinity */
    int64_t has_inputs; /* they have been set before, so a change can be seen */
} Events;

/* A periodic input clock, in its unit's own steps. */
typedef struct {
    int64_t reference, interval, shift;
    double told_interval; /* in its model's time, or 0 if the model may not be told one */
} Clock;

enum { MOST_WARNED_STEPS = 4096, MOST_WARNING_TEXTS = 8 }; /* a block ends so many steps after its first warning */

/* No snapshot has these, as the run's master does the counting. */
typedef struct {
    bool has_steps;
    uint8_t steps[MOST_WARNED_STEPS / 8]; /* a bit for each, from the loop's `first_warned_step` on */
    int text_count, given_count;
    struct {
        int64_t step;
        char text[512];
    } texts[MOST_WARNING_TEXTS];
} Warnings;

/* A unit's times are in its model's own unit of time. */
typedef struct {
    int index, version;
    bool uses_events, varies_steps;
    double step, internal_step; /* the second is 0 unless it is fixed */
    int64_t stride;             /* the loop's steps in one of its own... */
    double row_step;            /* ...and the length of each */
    Clock *clocks;
    size_t clock_count;
    double start, stop, tolerance; /* it is told no stop that is NaN, and no tolerance that is 0 */
    int64_t last_step;             /* it may ask to end after this one */
    ptrdiff_t ended_cell;          /* of the reading, if it may ask to end at any time; otherwise -1 */
    bool asleep, ended;            /* either way it is left alone */
    Events events;
    struct Solver *solver; /* NULL unless Convoy integrates it */
    void *library, *instance, *do_step;
    void *callbacks[5];
    char *prefix, *name, *token, *resources;
    Batch *inputs, *outputs;
    Range *ranges;
    Place *place;
    bool ignores_place; /* and libc's generators, so it may as well have another unit's */
    OwnMemory memory;
    Surroundings own;
    uint64_t outer_float_modes;
    int error_number; /* its errno */
    int64_t clock_lead_ns; /* over simulated time, from its readings and sleeps; see runner/clock.c */
    uint64_t calls;        /* these two are for unit_timing.h */
    int timing_weight;
    char *random_state; /* the one in `own`, unless the model has given another to initstate */
    char *outer_random_state;
    Warnings warnings;
} Unit;

/* What an event does to one value of a feed, in the steps that start at these rows. */
typedef struct Override {
    struct Override *next;
    int64_t first_row, end_row;
    size_t cell, cells; /* of the feed's own */
    bool adds;
    Cell value[]; /* a double, if the feed converts */
} Override;

/* Brings one input's cells into the staged row. Feeds lie in the order of their units. */
typedef struct {
    int unit;
    size_t from_cell, to_cell, cells;
    bool inside, converts;
    bool is_same_step; /* it or an earlier term is inside, and must wait until the earlier units have stepped */
    Conversion conversion;
    Schedule schedule; /* of one from outside, only the stride counts */
    Cell *start;       /* stands in for a producer's cells, if the input has only events */
    Override *overrides;
    size_t ring_cell, ring_depth; /* its sampled rows in `history`; none if it reads the row before */
    Cell *map;                    /* pairs of a value and its replacement */
    size_t map_cells;
    bool is_term;   /* of a sum, and not its last, which stages it */
    size_t earlier; /* the terms before it in its sum, which are the feeds before it */
    bool held; /* while initialising, its producer has no value yet */
} Feed;

/* Shared with the host agent; see progress.py. */
typedef struct {
    int64_t unit_index, step, calls;
} Progress;

typedef struct {
    const char *kind; /* NULL while all is well */
    int unit_index;
    int64_t step;
    bool fatal;
    char detail[2 * DETAIL_BYTES];
} Failure;

/* What a scout adds to a Float64 of the staged row. Nudges lie in the order of their units. */
typedef struct {
    int unit;
    size_t cell;
    double size;
} Nudge;

typedef struct {
    Phase phase;
    bool is_read; /* loop_set has made the next reading already */
    int64_t step; /* the last finished one */
    double step_time; /* at which the step that a unit is taking begins */
    size_t input_cells, output_cells, reading_cells, staged_cells, history_cells;
    Cell *reading; /* the output row, then the outputs that are not kept */
    Cell *unrounded; /* as in decimals.h, for the cells of the reading that Convoy's solver rounds. NULL if no unit has it */
    Cell *staged;  /* every connected input's value */
    Cell *applied; /* the same for the step before; NULL if there is no event or discrete input */
    Cell *history;
    Unit **units;
    Feed *feeds;
    size_t unit_count, feed_count;
    bool has_same_step_feeds;
    const Nudge *nudges;
    size_t nudge_count;
    volatile Progress *progress;
    Progress unshared_progress;
    int first_index; /* under which its first unit shows there */
    int64_t first_warned_step; /* of this block, or 0 */
    Failure failure;
} Loop;

/* unit.c: the FMI calls. All of a model's code runs between unit_enter and unit_leave. */
typedef struct {
    Loop *loop;
    Unit *unit; /* NULL between two calls of a model */
} Running;
extern __thread Running running;
void unit_enter(Loop *, Unit *);
void unit_leave(Loop *, Unit *);
typedef bool UnitAction(Loop *, Unit *, const void *argument);
bool unit_act(Loop *, Unit *, UnitAction *, const void *argument); /* between those two, and on its own stack */
bool unit_fail(Loop *, Unit *, const char *kind, const char *format, ...)
    __attribute__((format(printf, 4, 5)));
bool unit_check(Loop *, Unit *, Status, const char *call);
void *unit_function(Loop *, Unit *, const char *name);
bool unit_instantiate(Loop *, Unit *, const char *library);
bool unit_call(Loop *, Unit *, const char *name); /* one that takes only the instance */
bool unit_set_up(Loop *, Unit *); /* FMI 2.0 only */
bool unit_initialise(Loop *, Unit *);
bool unit_start(Loop *, Unit *);
bool unit_settle_events(Loop *, Unit *, double now, bool step_is_done); /* from event mode to step mode */
bool unit_tick(Loop *, Unit *, const Clock *); /* in event mode */
bool unit_step(Loop *, Unit *, double time);
bool unit_asked_to_end(Loop *, Unit *, bool step_is_done);
double unit_slack(const Unit *, double time); /* times that are closer than this are the same */
bool unit_serialize(Loop *, Unit *, char **bytes, size_t *size); /* the caller frees *bytes */
bool unit_deserialize(Loop *, Unit *, const char *bytes, size_t size);
void unit_close(Loop *, Unit *);

/* Convoy's solver: see solver.h. */
struct Solver *solver_new(Loop *, Unit *, const char *description, size_t size); /* NULL if that is malformed */
bool solver_prepare(struct Solver *); /* once its unit has its parameters */
bool solver_enter_event(struct Solver *);
bool solver_settle(struct Solver *, bool step_is_done); /* from event mode to continuous-time mode */
bool solver_step(struct Solver *, double time);
void solver_round(const struct Solver *, const Batch *outputs); /* in the reading */
size_t solver_save(struct Solver *, char *bytes); /* with no bytes it only measures */
size_t solver_restore(struct Solver *, const char *bytes, size_t size); /* how many it has taken, or 0 */
void solver_free(struct Solver *);

/* batch.c */
Batch *batch_new(Type, size_t reference_count, size_t value_count, size_t value_cells);
void batch_free(Batch *); /* and those after it */
bool batch_bind(Loop *, Unit *, Batch *, const char *verb);
bool batch_differs(const Batch *, const Cell *row, const Cell *other_row);
bool batch_set(Loop *, Unit *, Batch *, const Cell *row);
bool batch_get(Loop *, Unit *, Batch *, Cell *row, bool refuse_nan);

/* warnings.c */
void warnings_note(Loop *, Unit *, const char *call, const char *message);
void warnings_begin_block(Loop *);

/* range.c */
bool range_check(Loop *, Unit *); /* of the staged row */

/* loop.c */
double monotonic_s(void);

/* The time at the last look, the steps from there to the next, and how many of those are left. It begins with 1 and 1. */
typedef struct {
    double now_s;
    int steps, left;
} Watch;
double time_after_step(Watch *); /* in a runner, each look at the clock is a system call */

bool loop_initialise(Loop *);
bool loop_read(Loop *);
bool loop_set(Loop *, const char *input_row, bool in_turn);
bool loop_start(Loop *, bool in_turn);
bool loop_step(Loop *, const char *input_row, char *output_row); /* that may be NULL */

#endif
