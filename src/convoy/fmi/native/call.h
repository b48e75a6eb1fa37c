/* One command to a loop, and its reply. run/loop.py is the other end, in this process or another.
 *
 * Both are lists of values. A value is an Int64 that gives its kind, and then 8 bytes for a number. A kind of 0 or more
 * is the size of the bytes that follow, which 1 to 8 zeros fill up to a multiple of 8.
 * A command begins with its name, and a reply with a Verdict. Commands that come together share one, and stop at a failure.
 */
#ifndef CONVOY_CALL_H
#define CONVOY_CALL_H

#include "loop.h"

enum { MOST_ROW_CELLS = 1 << 24, MOST_HISTORY_CELLS = 1 << 26, MOST_BLOCK_BYTES = 1 << 30, MOST_FDS = 3 };

/* In the order of loop._ERRORS. */
typedef enum { DONE, MODEL_FAILED, INVALID, ILLEGAL, SYSTEM_FAILED } Verdict;

typedef struct Call {
    Loop *loop;
    const char *next, *end; /* the values that have not been taken */
    int fds[MOST_FDS];      /* that came with it. They stay the sender's */
    char *reply;
    size_t reply_bytes, room_bytes;
    bool (*make_room)(struct Call *, size_t least_bytes); /* it may move `reply` */
    bool is_refused;
} Call;

/* A command gives false once it has refused, or once the loop's `failure` is filled in. */
typedef bool Command(Call *);

/* call.c. A format has a letter for each value: n Int64, i int, d double, s text, z text or NULL, y bytes and their size. */
bool take(Call *, const char *format, ...);
bool give(Call *, const char *format, ...);
char *give_room(Call *, size_t size); /* gives bytes that the caller fills */
void give_less(Call *, char *room, size_t size); /* shortens those, if they are the last value */
bool refuse(Call *, Verdict, const char *message); /* SYSTEM_FAILED gives errno too */
bool invalid(Call *, const char *message);
bool system_failed(Call *);

/* commands.c */
void obey(Call *);
bool ready(Call *, Phase);          /* refuses unless a command of that phase is legal now */
Unit *unit_at(Call *, int64_t index); /* refuses if there is none */

/* assemble.c */
Command create, share_progress, add_unit, set_rhythm, add_batch, add_range, add_feed;
Command set_last_step, drop_overrides, add_override;
Command assign, set_up, configure, initialise;
void loop_free(Loop *);

/* warnings.c */
Command give_warned_steps, warning_texts;

/* runner/stack.c and runner/clock.c */
Command move_loop, set_date;

/* runner/attend.c */
Command attend;

/* saver.c */
Command serialize;

#endif
