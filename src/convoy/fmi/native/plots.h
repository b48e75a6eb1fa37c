/* Where a unit's stack, heap and library lie. See plots.c. */
#ifndef CONVOY_PLOTS_H
#define CONVOY_PLOTS_H

#include <stddef.h>

enum { SMALL_PAGE_BYTES = 4096, HUGE_PAGE_BYTES = 2 << 20, FIRST_SEGMENT_BYTES = 16 << 20 };
#define LATER_SEGMENTS_BYTES (8UL << 30)
enum { LOOPS_PLOT, FIRST_UNITS_PLOT }; /* the other units' follow, in their group's order */

extern int copys_shift; /* outside a runner; see shift_addresses in module.c */

void plots_begin(void); /* in a runner, once it has loaded its own libraries */

char *plot_later_segments_top(int plot); /* NULL if there is no such plot */

/* These give MAP_FAILED and set errno, as mmap does. `at` lies in a plot, or is NULL. */
char *plot_map_stack(int plot, size_t bytes, size_t *guard_bytes); /* with no rights yet. So many more are mapped below it */
char *plot_map_first_segment(int plot);
char *plot_map(char *at, size_t bytes);
char *plot_remap(char *start, size_t old_bytes, char *at, size_t bytes);

void plot_unmap(char *start, size_t bytes);

/* The first library that is loaded between these two lies in that plot. */
void plot_admit_library(int plot);
void plots_close(void);

#endif
