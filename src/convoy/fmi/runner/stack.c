/* Runs the loop on a stack that nothing else uses. A unit that is alone in its process stays there; see native/own_memory.c.
 *
 * A model that reads a variable before it sets it gets whatever was on its stack. Here that depends only on the steps
 * so far: not on how they were cut into blocks, on images, or on whether this is a scout.
 * The linker puts the two `__wrap_` functions in the place of loop.c's; see setup.py.
 */
#define _GNU_SOURCE
#include <string.h>
#include <time.h>

#include "../native/call.h"
#include "../native/own_call.h"
#include "layout.h"

char *models_stack;

/* Gives other addresses to the arrays that the loop hands its models. See reference/second_computation.py. */
bool move_loop(Call *call) {
    enum { MOVED_BYTES = 0x355540 }; /* many bits of an address change, but not its alignment up to 64 bytes */
    return loop_calloc(1, MOVED_BYTES - sizeof(size_t)) || system_failed(call);
}

bool __real_loop_step(Loop *, const char *input_row, char *output_row);

static bool step_on_given(void *loop) { return __real_loop_step(loop, (const char *)ROW_AT, NULL); }

/* The rows are copied, or their places in a block would be left on that stack. */
bool __wrap_loop_step(Loop *loop, const char *input_row, char *output_row) {
    memcpy((char *)ROW_AT, input_row, loop->input_cells * sizeof(Cell));
    if (!call_on_stack(loop, step_on_given, models_stack)) return false;
    if (output_row) memcpy(output_row, loop->reading, loop->output_cells * sizeof(Cell));
    return true;
}

/* With no vdso this is a system call, which a scout's seal would otherwise take for a model's. */
double __wrap_monotonic_s(void) {
    struct timespec now;
    OWN_CALL(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
    return (double)now.tv_sec + 1e-9 * (double)now.tv_nsec;
}
