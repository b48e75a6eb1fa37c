/* A scout is a sealed fork of a worker. It takes steps on request; line.c is the other end. */
#ifndef CONVOY_SCOUT_H
#define CONVOY_SCOUT_H

#include <sys/types.h>

#include "../../wire/native/linear.h"
#include "loop.h"
#include "own_call.h"

/* Why a scout is gone. In the order of scout_process.Ending. */
typedef enum { ALIVE, CRASHED, FORBIDDEN_CALL, MAP_CHANGED, NOT_SEALED, VANISHED } Ending;

/* The start of the memory that a scout shares with its worker. After it come the echoes, the models, the cells of
 * its signals and its pins, and three rings with a row for each step: inputs, signals, and expected signals. */
typedef struct {
    int64_t done;        /* the last step that the scout has computed */
    int64_t ending;      /* an Ending */
    int64_t detail;      /* the forbidden call's number, or errno */
    int64_t steps;       /* all that it has taken, with those that it took again */
    int64_t base;        /* the earliest step that it can go back to, and the last whose inputs it may forget */
    int64_t model_bytes; /* fitted for this request */
    int64_t failed;      /* a model failed in the step after `done` */
    int64_t unused;
} Board;

enum { ECHOES_BYTES = 1024, MODELS_BYTES = 64 << 10 };
_Static_assert(MOST_ECHOES * sizeof(Echo) <= ECHOES_BYTES, "the echoes must fit");

typedef struct {
    int64_t front; /* the inputs up to this step are exact, so no later request should go back further */
    int64_t valid; /* the steps up to here still stand; the scout goes back if it has done more */
    int64_t last;  /* go on up to this step */
    double deadline_s;
    double nudge;         /* as a share of a pin's range; with 0, no models are fitted */
    int64_t probe_blocks; /* one block in so many is probed */
    int64_t echo_count;
} Request;

typedef struct {
    Loop *loop; /* NULL at the worker's end */
    volatile Board *board;
    size_t capacity_rows, input_cells, signal_count, pin_count;
    int request_fd, reply_fd;
    bool rewinds;
    const Echo *echoes;
    char *models;
    const int32_t *signals; /* the output cells that other groups of the loop read; as ~cell if one is wanted unrounded */
    const int32_t *pins;    /* the input cells that they give */
    Cell *inputs, *outputs, *expected;
} Scout;

static inline Cell *scout_inputs(const Scout *scout, int64_t step) {
    return scout->inputs + step % scout->capacity_rows * scout->input_cells;
}

/* scout.c */
extern bool scouts_are_siblings; /* a runner's are children of its worker */
size_t scout_lay_out(Scout *, char *shared); /* gives that memory's size, and sets the pointers into it if it is there */
pid_t scout_clone(const Scout *, bool as_sibling); /* returns 0 in the copy, where seal_calls is still to come */
pid_t scout_fork(Scout, int shared_fd);
bool read_all(int fd, void *buffer, size_t size);
void scout_exit(int status) __attribute__((noreturn)); /* the seal takes any other exit for a model's crash */
void scout_end(Ending, int64_t detail) __attribute__((noreturn));

/* probe.c */
typedef struct Probe Probe;
Probe *probe_new(const Scout *);
void probe_consider(Probe *, const Scout *, const Request *); /* before a block that the request has whole */
void probe_note_step(Probe *, const Scout *, const Request *);
void probe_abandon(Probe *);

/* echo.c */
enum { HEARD_STEPS = 512 };
_Static_assert(HEARD_STEPS > LONGEST_ECHO + 1, "the sums must reach back to the longest lag");
typedef struct {
    int count;
    int64_t first_step, surprised_step;
    Echo echoes[MOST_ECHOES];
    double sums[MOST_ECHOES][HEARD_STEPS];
} Listener;
void echo_begin(Listener *, const Scout *, const Request *);
void echo_adjust(const Listener *, int64_t step, Cell *inputs);
void echo_listen(Listener *, int64_t step, const Cell *expected, const Cell *given);

/* seal.c */
typedef struct {
    uintptr_t start, end;
    int protection;
    bool shared;
    ino_t inode;
} Mapping;
bool each_mapping(bool (*visit)(Mapping, void *), void *argument);
bool protect(uintptr_t start, uintptr_t end, int protection); /* the only mprotect that the seal allows */
void seal_pass_for(pid_t process, pid_t thread);
bool seal_memory_and_files(const Scout *, int also_kept_fd);
bool seal_calls(const Scout *);

/* logs.c */
bool logs_note(int fd); /* before it is closed; true if it must stay open */
bool logs_answer(int call, const long argument[4], long *result); /* false if the answer is not known */

/* rewind.c. The stack below `live_stack` belongs to the scout itself, and is never rewound. */
enum { CHECKPOINTS = 8, BLOCK_START = CHECKPOINTS, BLOCK_END, SLOTS }; /* the last two slots serve a probe */
bool rewind_begin(const Scout *, void *live_stack);
void rewind_note_step(void);
int rewind_room(void); /* slots below this keep a checkpoint; it can fall whenever a model runs */
void rewind_checkpoint(int slot);
void rewind_promote(int slot); /* its checkpoint becomes slot 0's too */
void rewind_back(int slot);
void rewind_forget(int slot);

#endif
