/* Which rows of its producer an input reads at each step. scenario/model/schedule.py is the same in Python. */
#pragma once
#include <stdbool.h>
#include <stdint.h>

typedef struct {
    long long delay, sample, stride, producer_stride;
    int average;
} Schedule;

/* For PyArg_ParseTuple. */
#define SCHEDULE_FORMAT "(LLLLp)"
#define SCHEDULE_FIELDS(s) &(s).delay, &(s).sample, &(s).stride, &(s).producer_stride, &(s).average

/* The bound keeps every sum below far from overflow. */
static inline bool schedule_is_sound(const Schedule *s) {
    return s->delay >= 0 && s->sample > 0 && s->stride > 0 && s->producer_stride > 0 && !(s->average && s->sample > 1) &&
           (s->delay | s->sample | s->stride | s->producer_stride) < 1ll << 40;
}

/* Whether each step reads just the row that lies `delay` before it. */
static inline bool schedule_is_plain(const Schedule *s) { return (s->sample | s->stride | s->producer_stride) == 1; }

/* Whether the consumer takes a step of its own here. At other steps it ignores its inputs. */
static inline bool schedule_is_due(const Schedule *s, int64_t step) { return s->stride == 1 || step % s->stride == 0; }

static inline int64_t schedule_lag(const Schedule *s) { return s->delay ? s->delay + s->stride - 1 : 0; }

/* No step that the consumer takes reads further back than this. */
static inline int64_t schedule_reach(const Schedule *s) {
    return schedule_lag(s) + (s->average ? s->stride : s->sample) - 1 + s->producer_stride - 1;
}

static inline int64_t rounded_down(int64_t row, int64_t multiple) { return row <= 0 ? 0 : multiple > 1 ? row - row % multiple : row; }

/* How many rows a step reads. Initialisation, which is step 0, never averages. */
static inline int64_t schedule_count(const Schedule *s, int64_t step) { return s->average && step >= s->stride ? s->stride : 1; }

/* One of those rows: the newest if `back` is 0. */
static inline int64_t schedule_row(const Schedule *s, int64_t step, int64_t back) {
    int64_t newest = rounded_down(rounded_down(step, s->stride) - schedule_lag(s), s->sample);
    return rounded_down(newest - back, s->producer_stride);
}

/* The last step that reads nothing after this row. */
static inline int64_t schedule_last_fed_step(const Schedule *s, int64_t row) {
    if (schedule_is_plain(s)) return row + s->delay;
    row = rounded_down(row, s->producer_stride) + s->producer_stride - 1;
    return rounded_down(rounded_down(row, s->sample) + s->sample - 1 + schedule_lag(s), s->stride) + s->stride - 1;
}

/* The mean of `value`, an expression of `row`, over the rows that a step reads. They are added from the oldest. */
#define SCHEDULE_MEAN(schedule, step, row, value)                                                     \
    ({                                                                                                \
        int64_t count_ = schedule_count(schedule, step), row = schedule_row(schedule, step, count_ - 1); \
        double sum_ = (value);                                                                        \
        for (int64_t back_ = count_ - 1; back_--;) row = schedule_row(schedule, step, back_), sum_ += (value); \
        count_ > 1 ? sum_ / (double)count_ : sum_;                                                    \
    })
