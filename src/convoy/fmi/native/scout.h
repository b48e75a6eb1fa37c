/* A scout is a sealed fork of a worker. It takes steps on request; scout_process.py is the other end. */
#ifndef CONVOY_SCOUT_H
#define CONVOY_SCOUT_H

#include <sys/types.h>

#include "loop.h"

/* Why a scout ended itself. In the order of scout_process.Ending. */
typedef enum { ALIVE, CRASHED, FORBIDDEN_CALL, MAP_CHANGED, NOT_SEALED } Ending;

/* The start of the memory that a scout shares with its worker. The rows of a timeline follow it: the
 * input rows, then the output rows. */
typedef struct {
    int64_t done;   /* the rows of the timeline that the scout has computed */
    int64_t ending;
    int64_t detail; /* the forbidden call's number, or errno */
    int64_t steps;  /* all that it has taken, with those that it took again */
    int64_t unused[4];
} Board;

typedef struct {
    int64_t front; /* the real units stand here, so no later request goes back further */
    int64_t valid; /* so many of the rows that are done still stand; the scout goes back if that is not all */
    int64_t rows;  /* go on until this many are done */
    double deadline_s;
} Request;

typedef struct {
    Loop *loop;
    volatile Board *board;
    size_t capacity_rows;
    int request_fd, reply_fd;
    bool rewinds;
} Scout;

/* scout.c */
pid_t scout_fork(Scout);
void scout_end(Ending, int64_t detail) __attribute__((noreturn));

/* seal.c */
typedef struct {
    uintptr_t start, end;
    int protection;
    bool shared;
} Mapping;
bool each_mapping(bool (*visit)(Mapping, void *), void *argument);
bool protect(uintptr_t start, uintptr_t end, int protection); /* the only mprotect that the seal allows */
bool seal_memory_and_files(const Scout *);
bool seal_calls(const Scout *);

/* rewind.c. The stack below `live_stack` belongs to the scout itself, and is never rewound. */
enum { CHECKPOINTS = 8 };
bool rewind_begin(const Scout *, void *live_stack);
int rewind_room(void); /* slots below this keep a checkpoint; it can fall whenever a model runs */
void rewind_checkpoint(int slot);
void rewind_back(int slot);

#endif
