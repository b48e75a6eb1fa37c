/* The agent's end of one runner's mailbox; see fmi/native/mailbox.h. */
#pragma once
#include "../../wire/native/messages.h"

#include "../../fmi/native/mailbox.h"

enum { MOST_BLOCKS = 32 };

/* An Inputs that has not been answered whole. No answer spans two, as a master may hold one's rows and lack the next's. */
typedef struct {
    PyObject *inputs;
    uint32_t end; /* the row after its last */
    bool passed_by, is_bulk;
    double came_s;
} Block;

typedef struct {
    PyObject_HEAD
    Mailbox *shared;
    PyObject *outbox, *last; /* the second is the worker's last Outputs before this was opened */
    const void *listed_in;   /* the outbox that awaits its rows */
    long long turn, first_step;
    uint32_t input_cells, output_cells, fed, taken, number, oldest, block_count;
    bool is_open, has_rung;
    int64_t cpu_ns, answer_ns; /* the second: of its last answer */
    struct { long long steps, last_step, answers, snapshot_step; double cpu_s, waited_s; } tally; /* of what passed Python by */
    Block blocks[MOST_BLOCKS];
} Box;

/* How many rows have outputs. A count that cannot be right counts as no news. */
static inline uint32_t box_done(const Box *box) {
    uint32_t done = box->shared->done;
    return done > box->fed || done < box->taken ? box->taken : done;
}

/* mailbox.c */
extern PyTypeObject BoxType;
/* The box for this message, or NULL. */
Box *box_for(PyObject *message, PyObject *by_copy);
/* False if these are not its next inputs, or do not fit. Otherwise call `box_wake`. */
bool box_fill(Box *, PyObject *inputs, bool passes_by, double now_s);
void box_wake(Box *);
/* Answers the rows that are ready into `list`: for the master only those that passed Python by. False after an error. */
bool box_answer(Box *, PyObject *list, bool is_for_master, double now_s);

bool outbox_prepare(PyObject *module); /* outbox.c */
