#include "instance.h"

#include <stdlib.h>

static bool is_integer(char kind) { return kind >= 'a'; }

size_t state_bytes(void) { return sizeof(State) + description.size_bytes; }

State *state_new(void) {
    State *s = malloc(state_bytes());
    if (s) state_reset(s);
    return s;
}

void state_reset(State *s) {
    memset(s, 0, state_bytes());
    memcpy(s->model, description.starts, strlen(description.kinds) * sizeof(double));
}

/* Until initialisation ends, the states and outputs follow the parameters and inputs. */
static void initialise(State *s) {
    model_start((Model *)s->model);
    model_outputs((Model *)s->model, s->time);
}

const char *state_move(State *s, Mode from, Mode to) {
    if (s->mode != from) return "this call is out of order";
    if (from == INITIALISING) initialise(s);
    s->mode = to;
    return NULL;
}

const char *state_step(State *s, double t, double h) {
    if (s->mode != STEPPING) return "a step needs an initialised model";
    if (!(h > 0)) return "a step must be longer than zero";
    if (!(fabs(t - s->time) < h / 2)) return "a step must start where the last one ended";
    model_step((Model *)s->model, t, h);
    model_outputs((Model *)s->model, s->time = t + h);
    return NULL;
}

/* A blend of the last variable, which is an output, and another. So it moves as a real signal does. */
static double diagnostic(const State *s, size_t variables, size_t reference) {
    return s->model[variables - 1] + s->model[reference % variables] / (double)(reference + 2);
}

const char *state_get(State *s, const unsigned *references, size_t n, bool integer, void *values) {
    size_t variables = strlen(description.kinds);
    if (n && s->mode == INITIALISING) initialise(s);
    for (size_t i = 0; i < n; i++) {
        size_t r = references[i], time = variables + description.diagnostics;
        if (r > time || (r < variables && is_integer(description.kinds[r])) != integer) return "no such variable";
        if (integer) ((int32_t *)values)[i] = (int32_t)s->model[r];
        else ((double *)values)[i] = r < variables ? s->model[r] : r < time ? diagnostic(s, variables, r) : s->time;
    }
    return NULL;
}

const char *state_set(State *s, const unsigned *references, size_t n, bool integer, const void *values) {
    size_t variables = strlen(description.kinds);
    for (size_t i = 0; i < n; i++) {
        unsigned r = references[i];
        if (r >= variables || is_integer(description.kinds[r]) != integer) return "no such variable";
        char kind = description.kinds[r];
        if (kind == 'O' || kind == 'o') return "an output cannot be set";
        if (kind != 'I' && kind != 'i' && s->mode > INITIALISING) return "parameters are fixed by now";
        double value = integer ? ((const int32_t *)values)[i] : ((const double *)values)[i];
        if (kind == 'p' && value < 1) return "a count must be at least 1";
        s->model[r] = value;
    }
    return NULL;
}

const char *state_copy(void **to, const void *from, size_t size_bytes) {
    if (!description.saves_state) return "this model cannot save its state";
    if (!from || size_bytes < state_bytes()) return "this is not a state of this model";
    if (!*to && !(*to = malloc(state_bytes()))) return "out of memory";
    memcpy(*to, from, state_bytes());
    return NULL;
}
