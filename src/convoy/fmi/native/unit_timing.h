/* Estimates each unit's CPU time, so that a host can divide a group's CPU among its models. See run/progress.py.
 *
 * Reading a CPU clock takes longer than a small model's step. So after a unit's first calls, only one in
 * SAMPLED is timed, and counts for that many. All times stay in the shared page, which no image holds.
 */
#ifndef CONVOY_UNIT_TIMING_H
#define CONVOY_UNIT_TIMING_H

#include <time.h>

#include "loop.h"
#include "own_call.h"

enum { TIMED_UNITS = 500, SAMPLED_BITS = 8, SAMPLED = 1 << SAMPLED_BITS }; /* the first is in progress.py too */

typedef struct {
    Progress progress;
    int64_t for_python[3];
    struct timespec began, ended;
    int64_t cpu_ns[TIMED_UNITS];
} SharedPage;

/* Calls are chosen by Fibonacci hashing, so that no period in a model's work is always hit or always missed. */
static inline void timing_begin(Loop *loop, Unit *unit) {
    uint64_t call = unit->calls++;
    unit->timing_weight = call < SAMPLED ? 1 : call * 0x9e3779b97f4a7c15 >> (64 - SAMPLED_BITS) ? 0 : SAMPLED;
    if (!unit->timing_weight) return;
    if (loop->progress == &loop->unshared_progress || loop->first_index + unit->index >= TIMED_UNITS) unit->timing_weight = 0;
    else OWN_CALL(SYS_clock_gettime, CLOCK_PROCESS_CPUTIME_ID, &((SharedPage *)loop->progress)->began);
}

static inline void timing_end(Loop *loop, Unit *unit) {
    if (!unit->timing_weight) return;
    SharedPage *page = (SharedPage *)loop->progress;
    OWN_CALL(SYS_clock_gettime, CLOCK_PROCESS_CPUTIME_ID, &page->ended);
    int64_t spent_ns = (page->ended.tv_sec - page->began.tv_sec) * 1000000000 + page->ended.tv_nsec - page->began.tv_nsec;
    page->cpu_ns[loop->first_index + unit->index] += unit->timing_weight * spent_ns;
}

#endif
