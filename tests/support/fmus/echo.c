/* Each output is the input of its type, one step later. Each parameter is that input's first value. */
#include "runtime.h"

/* Variables come in threes: input, output, parameter. */
static void copy(Instance *m, int from) {
    for (int v = 0; v + 2 < VARIABLE_COUNT; v += 3)
        memcpy(m->state.values[v + 1], m->state.values[v + from], sizeof m->state.values[v]);
}

static void initialise(Instance *m) { copy(m, 2); }
static int step(Instance *m, double time, double length) { return copy(m, 0), OK; }
static void terminate(Instance *m) {}
static int restored(Instance *m) { return OK; }
