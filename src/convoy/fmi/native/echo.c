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

/* The sum of an echo's surprises up to this step. */
static inline double sum_at(const Listener *listener, int echo, int64_t step) {
    return step < listener->surprised_step ? 0 : listener->sums[echo][step % HEARD_STEPS];
}

void echo_adjust(const Listener *listener, int64_t step, Cell *inputs) {
    if (step <= listener->surprised_step) return;
    double heard = 0;
    for (int i = 0; i < listener->count; i++) { /* those of one pin are next to each other */
        const Echo *echo = listener->echoes + i;
        double newer = sum_at(listener, i, step - 1);
        for (int span = 0; span < ECHO_SPANS && step - ECHO_LAGS[span] > listener->surprised_step; span++) {
            double older = sum_at(listener, i, step - 1 - ECHO_LAGS[span + 1]);
            heard += echo->weights[span] * (newer - older), newer = older;
        }
        if (i + 1 < listener->count && echo[1].pin == echo->pin) continue;
        if (heard && fabs(heard) < echo->most) {
            double value;
            memcpy(&value, inputs + echo->pin, sizeof value), value += heard;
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
            for (int earlier = 0; earlier < i; earlier++) listener->sums[earlier][step % HEARD_STEPS] = 0;
        }
        int is_whole = listener->echoes[i].is_whole;
        double was = value_in(expected[signal], is_whole), is = value_in(given[signal], is_whole);
        listener->sums[i][step % HEARD_STEPS] = sum_at(listener, i, step - 1) + (is - was);
    }
}
