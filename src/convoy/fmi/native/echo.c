/* Where a scout's signals are not what the master expected, the rest of the loop would soon answer with other
 * inputs. The scout makes up that answer from the master's echoes, and so saves the rounds that it would take. */
#include <math.h>
#include <string.h>

#include "scout.h"

void echo_begin(Listener *listener, const Scout *scout, const Request *request) {
    listener->count = 0, listener->surprised_step = INT64_MAX;
    listener->first_step = 1 + (request->valid > request->front ? request->valid : request->front);
    for (int64_t i = 0; i < request->echo_count && i < MOST_ECHOES; i++) {
        const Echo *echo = scout->echoes + i;
        if ((size_t)echo->signal < scout->signal_count && (size_t)echo->pin < scout->loop->input_cells)
            listener->echoes[listener->count++] = *echo;
    }
}

enum { LANES = 4 }; /* sums that do not wait for each other */

/* What one echo adds in this step. */
static double answer(const Echo *echo, const double *sums, uint64_t step) {
    double lanes[LANES] = {0}, newer = sums[(step - 1) % HEARD_STEPS];
#pragma GCC unroll 24
    for (int span = 0; span < ECHO_SPANS; span++) {
        double older = sums[(step - 1 - ECHO_LAGS[span + 1]) % HEARD_STEPS];
        lanes[span % LANES] += echo->weights[span] * (newer - older), newer = older;
    }
    return (lanes[0] + lanes[1]) + (lanes[2] + lanes[3]);
}

void echo_adjust(const Listener *listener, int64_t step, Cell *inputs) {
    if (step <= listener->surprised_step) return;
    double heard = 0;
    for (int i = 0; i < listener->count; i++) { /* those of one pin are next to each other */
        const Echo *echo = listener->echoes + i;
        heard += answer(echo, listener->sums[i], step);
        if (i + 1 < listener->count && echo[1].pin == echo->pin) continue;
        if (heard && fabs(heard) < echo->most) {
            double value;
            memcpy(&value, inputs + echo->pin, sizeof value), value = fmin(fmax(value + heard, echo->floor), echo->ceiling);
            memcpy(inputs + echo->pin, &value, sizeof value);
        }
        heard = 0;
    }
}

void echo_listen(Listener *listener, int64_t step, const Cell *expected, const Cell *given) {
    for (int i = 0; i < listener->count && step >= listener->first_step; i++) {
        int signal = listener->echoes[i].signal;
        if (step < listener->surprised_step && expected[signal] == given[signal]) continue;
        if (step < listener->surprised_step) {
            listener->surprised_step = step;
            memset(listener->sums, 0, listener->count * sizeof *listener->sums);
        }
        int is_whole = listener->echoes[i].is_whole;
        double was = value_in(expected[signal], is_whole), is = value_in(given[signal], is_whole);
        listener->sums[i][step % HEARD_STEPS] = listener->sums[i][(step - 1) % HEARD_STEPS] + (is - was);
    }
}
