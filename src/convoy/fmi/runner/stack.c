/* Runs the loop on a stack that nothing else uses. A unit that is alone in its process stays there; see native/own_memory.c.
 *
 * A model that reads a variable before it sets it gets whatever was on its stack. Here that depends only on the steps
 * so far: not on how they were cut into blocks, on images, or on whether this is a scout.
 * The linker puts the two `__wrap_` functions in the place of loop.c's; see setup.py.
 */
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>

#include "../native/call.h"
#include "../native/own_call.h"
#include "layout.h"

char *models_stack;

static char *reserve(size_t size) { return mmap(NULL, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }

/* Moves the stack, heap and libraries of the models to come, or one that depends on addresses would seem to repeat itself.
 * Each moves by whole pages, as a model may hash an address without its lowest bits. Their order stays, and so does their
 * alignment up to 64 bytes, on which vectorised sums depend. A unit's own stack and heap follow: see map_shifted. */
bool shift_runner(Call *call) {
    enum { OVER_ANY_GAP_BYTES = 32 << 10, PIECE_BYTES = 64 << 10 }; /* malloc would map a larger piece elsewhere */
    if (!take(call, "i", &copys_shift)) return false;
    size_t moved_bytes = shifted_bytes() + copys_shift % 61 * 64;
    models_stack -= moved_bytes;
    void *volatile block = malloc(OVER_ANY_GAP_BYTES + moved_bytes % PIECE_BYTES - sizeof(size_t));
    for (size_t left = moved_bytes / PIECE_BYTES; block && left; left--) block = malloc(PIECE_BYTES - sizeof(size_t));
    char *pages = map_shifted((1 + copys_shift % 61) * 2 * HUGE_PAGE_BYTES, PROT_NONE), *gap;
    if (!block || pages == MAP_FAILED) return system_failed(call);
    while ((gap = reserve(SMALL_PAGE_BYTES)) != MAP_FAILED && gap > pages) continue;
    return true;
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
