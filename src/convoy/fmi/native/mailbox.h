/* How an agent gives steps to a runner directly. The mailbox follows the first page of their progress file.
 *
 * The agent empties it, and asks the worker to have its runner attend (runner/attend.c). It then adds input rows and
 * takes output rows (host/native/mailbox.c), until either of them ends that. Each keeps its own counts, as a model
 * with a wild pointer can write here. */
#ifndef CONVOY_MAILBOX_H
#define CONVOY_MAILBOX_H

#include <stdint.h>

#include "shared_numbers.h"

typedef struct {
    _Atomic uint32_t is_disturbed; /* the worker's guard has heard a call, so the present step is no routine one */
    _Atomic uint16_t is_recalled;  /* by the agent */
    _Atomic uint16_t is_muted;     /* the agent will look for outputs unasked. It does once more after clearing this */
    _Atomic uint32_t is_asleep;    /* the runner waits on this futex. The agent clears it after each change */
    _Atomic uint32_t fed, done;    /* rows with inputs; with outputs too */
    uint32_t number;               /* which the runner writes to the agent's bell, a pipe, once it has outputs */
    _Atomic int64_t cpu_ns;        /* the runner's, since it began to attend */
    uint64_t cells[];              /* for each step, its inputs and then its outputs */
} Mailbox;

static inline uint32_t mailbox_steps(uint64_t row_cells) {
    return (MAILBOX_BYTES - sizeof(Mailbox)) / sizeof(uint64_t) / (row_cells ? row_cells : 1);
}

#endif
