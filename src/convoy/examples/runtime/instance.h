/* An instance of a model, whichever FMI version it is called through.
 * Calls that can fail return NULL, or a sentence for the FMU's log. */
#pragma once

#include <stdbool.h>

#include "model.h"

typedef enum { INSTANTIATED, INITIALISING, STEPPING, TERMINATED } Mode;

/* All that get-state and serialisation copy: `state_bytes()` bytes. */
typedef struct {
    int64_t mode;
    double time;
    double model[]; /* the Model, whose first members are its variables */
} State;

size_t state_bytes(void);
State *state_new(void);
void state_reset(State *s);
const char *state_move(State *s, Mode from, Mode to);
const char *state_step(State *s, double t, double h);
const char *state_get(State *s, const unsigned *references, size_t n, bool integer, void *values);
const char *state_set(State *s, const unsigned *references, size_t n, bool integer, const void *values);

/* Copies a state of `size_bytes` into `*to`, which is allocated if it is NULL. */
const char *state_copy(void **to, const void *from, size_t size_bytes);
