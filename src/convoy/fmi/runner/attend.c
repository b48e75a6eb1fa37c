/* Takes the steps that the agent puts in the mailbox, while the worker sleeps. To the worker, it is one long `advance`. */
#define _GNU_SOURCE
#include <linux/futex.h>
#include <stdio.h>
#include <string.h>
#include <time.h>

#include "../native/call.h"
#include "../native/mailbox.h"
#include "../native/own_call.h"

static const double SLICE_S = 0.02; /* the agent hears of a long block's rows this often */

static int64_t cpu_ns(void) {
    struct timespec used;
    OWN_CALL(SYS_clock_gettime, CLOCK_THREAD_CPUTIME_ID, &used);
    return used.tv_sec * 1000000000 + used.tv_nsec;
}

/* Whether the last step's row may leave with nobody looking at it. The worker does that for any other. */
static bool is_routine(const Loop *loop, const Mailbox *box) {
    return !(box->is_disturbed || loop->first_warned_step || ferror_unlocked(stdout) || ferror_unlocked(stderr));
}

static bool give_part(Call *call, const uint64_t *cell, size_t count, size_t cells, size_t row_cells) {
    char *room = give_room(call, count * cells * sizeof *cell);
    for (size_t row = 0; room && row < count; row++) room = mempcpy(room, cell + row * row_cells, cells * sizeof *cell);
    return room;
}

/* Its one descriptor is the bell, and it takes no more steps than it is allowed.
 * It gives the inputs of the steps that it tried, the outputs and the number of those that it
 * took, how many of them it left in the mailbox, and their warnings. */
bool attend(Call *call) {
    Loop *loop = call->loop;
    Mailbox *box = (Mailbox *)(PROGRESS_AT + MAILBOX_OFFSET);
    int64_t allowed;
    if (!take(call, "n", &allowed) || !ready(call, STEPPING)) return false;
    size_t row_cells = loop->input_cells + loop->output_cells;
    int64_t done = 0, left = 0, most = mailbox_steps(row_cells), began_ns = cpu_ns();
    uint32_t number = box->number;
    double rung_s = 0;
    Watch watch;
    warnings_begin_block(loop);
    while (!box->is_recalled && done < most && done < allowed) {
        if (done >= box->fed) {
            int models_errno = errno;
            box->is_asleep = 1;
            if (done >= box->fed && !box->is_recalled) OWN_CALL(SYS_futex, &box->is_asleep, FUTEX_WAIT, 1, NULL);
            errno = models_errno;
            continue;
        }
        uint64_t *row = box->cells + done * row_cells;
        if (!loop_step(loop, (char *)row, (char *)(row + loop->input_cells))) break;
        if (++done, !is_routine(loop, box)) break;
        bool has_more = done < box->fed;
        if (has_more && !rung_s) watch = (Watch){rung_s = monotonic_s(), 1, 1};
        bool rings = !has_more || time_after_step(&watch) > rung_s + SLICE_S;
        if (rings) rung_s = 0, box->cpu_ns = cpu_ns() - began_ns;
        box->done = left = done;
        if (rings && !box->is_muted) OWN_CALL(SYS_write, call->fds[0], &number, sizeof number);
    }
    return give_part(call, box->cells, done + !!loop->failure.kind, loop->input_cells, row_cells) &&
           give_part(call, box->cells + loop->input_cells, done, loop->output_cells, row_cells) && give(call, "nn", done, left) &&
           give_warned_steps(call);
}
