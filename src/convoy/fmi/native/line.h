/* A worker's end of one scout. _native.pyi says what the fields mean. */
#ifndef CONVOY_LINE_H
#define CONVOY_LINE_H

#include "module.h"
#include "scout.h"

typedef struct {
    PyObject_HEAD
    PyObject *loop, *signals, *pins, *taken, *window;
    Scout scout;
    size_t shared_bytes;
    int pid, requests_fd, replies_fd, ending;
    Board board; /* as of its last reply */
    int64_t start_step, count, exact_count, rewound;
    bool asked, gives_inputs;
    double began_s, timeout_s, due_s, counted_cpu_s;
} Line;

extern PyTypeObject LineType;
PyObject *line_begin(Line *, PyObject *window);
PyObject *line_answer(Line *, PyObject *unused);

#endif
