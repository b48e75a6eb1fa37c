/* Where a unit's stack, heap and library lie. See plots.c. */
#ifndef CONVOY_PLOTS_H
#define CONVOY_PLOTS_H

#include <stddef.h>

enum { SMALL_PAGE_BYTES = 4096, HUGE_PAGE_BYTES = 2 << 20, FIRST_SEGMENT_BYTES = 16 << 20 };
enum { LOOPS_PLOT, FIRST_UNITS_PLOT }; /* the other units' follow, in their group's order */

extern int copys_shift; /* outside a runner; see shift_addresses in module.c */

void plots_begin(void); /* in a runner, once it has loaded its own libraries */

/* Both give MAP_FAILED and set errno, as mmap does. */
char *plot_map_stack(int plot, size_t bytes); /* with no rights yet */
char *plot_map_segment(int plot, size_t earlier_bytes, size_t bytes); /* of a heap whose segments so far have `earlier_bytes` */

/* The first library that is loaded between these two lies in that plot. */
void plot_admit_library(int plot);
void plots_close(void);

#endif
