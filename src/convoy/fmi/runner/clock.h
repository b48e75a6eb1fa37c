/* The clocks that a runner's models read. See clock.c. */
#ifndef CONVOY_CLOCK_H
#define CONVOY_CLOCK_H

#include <stdbool.h>

/* Answers a system call that reads a clock or sleeps, with `result` as the kernel would give it. False for any other. */
bool clock_answer(long number, long a, long b, long c, long *result);

/* For a file that the running unit may just have changed. */
void clock_stamp(int fd);

/* For a handler of SIGSEGV. True if the fault was a trapped `rdtsc` or `rdtscp`, which has now been carried out. */
#ifdef RUNNER
bool clock_answer_trap(void *context);
#else
static inline bool clock_answer_trap(void *context) { return false; }
#endif

#endif
