/* In a runner, addresses are a recorded input: a unit's stack, heap and library lie in a plot that follows from its place in its
 * group alone. So rows that follow them are the same in every copy, beside any neighbours, and in `convoy reference`.
 *
 * The plots lie above MAPPINGS_TOP, where script.py has reserved all addresses, so that the kernel puts nothing there. From the
 * top, a unit has its stack, its heap's first segment, its library and, in an area apart, its later segments. A kernel would
 * choose that order too, and some models add up their objects by it. What finds no room in a plot lies where the kernel likes.
 *
 * No other process can have a fixed layout. There, each copy's is moved by its shift.
 */
#define _GNU_SOURCE
#include "plots.h"

#include <stdbool.h>
#include <sys/mman.h>

#include "own_call.h"

enum { PLOTS = 256, STACK_ROOM_BYTES = (1 << 30) + (3 << 20), LIBRARY_ROOM_BYTES = 232 << 20, GAP_BYTES = 64 << 10 };
static const size_t LATER_SEGMENTS_BYTES = 8L << 30;
/* The odd pages keep the units from competing for the same entries of the CPU's tables. */
static const size_t PLOT_BYTES = (5L << 28) + 37 * SMALL_PAGE_BYTES;

int copys_shift;
static bool has_plots;

static bool exists(int plot) { return has_plots && plot < PLOTS; }
static char *later_segments_top(int plot) { return (char *)STARTING_END + (plot + 1) * LATER_SEGMENTS_BYTES; }
static char *stack_top(int plot) { return later_segments_top(PLOTS - 1) + (plot + 1) * PLOT_BYTES; }

static char *first_segment(int plot) {
    if (plot == LOOPS_PLOT) return (char *)MAPPINGS_TOP + GAP_BYTES;
    return stack_top(plot) - STACK_ROOM_BYTES - FIRST_SEGMENT_BYTES;
}

/* A copy's memory begins some pages below the edge of a huge page. The kernel may align a large mapping to such an edge, so this
 * maps more, and picks the start. What lies below that is given back, so that the next mapping is shifted too. */
static char *map_shifted(size_t bytes, int protection) {
    size_t spare_bytes = copys_shift ? HUGE_PAGE_BYTES - SMALL_PAGE_BYTES : 0;
    char *mapping = mmap(NULL, bytes + spare_bytes, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapping == MAP_FAILED || !copys_shift) return mapping;
    size_t below_bytes = -((size_t)mapping + (1 + copys_shift) * SMALL_PAGE_BYTES) % HUGE_PAGE_BYTES;
    if (below_bytes) munmap(mapping, below_bytes);
    return mapping + below_bytes;
}

char *plot_map_stack(int plot, size_t bytes) { return exists(plot) ? stack_top(plot) - bytes : map_shifted(bytes, PROT_NONE); }

char *plot_map_segment(int plot, size_t earlier_bytes, size_t bytes) {
    size_t later_bytes = earlier_bytes + bytes - FIRST_SEGMENT_BYTES;
    if (!exists(plot) || later_bytes > LATER_SEGMENTS_BYTES) return map_shifted(bytes, PROT_READ | PROT_WRITE);
    char *start = earlier_bytes ? later_segments_top(plot) - later_bytes : first_segment(plot);
    return mmap(start, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
}

/* ld.so lets the kernel choose, which takes the top of the highest gap. */
void plot_admit_library(int plot) {
    if (exists(plot)) OWN_CALL(SYS_munmap, first_segment(plot) - LIBRARY_ROOM_BYTES, LIBRARY_ROOM_BYTES);
}

/* Reserves every gap above MAPPINGS_TOP again. */
void plots_close(void) {
    for (size_t bytes = SMALL_PAGE_BYTES << 16; has_plots && bytes >= SMALL_PAGE_BYTES; bytes /= 4) {
        long taken;
        do taken = OWN_CALL(SYS_mmap, NULL, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1);
        while (taken >= MAPPINGS_TOP);
        if (taken > 0) OWN_CALL(SYS_munmap, taken, bytes);
    }
}

void plots_begin(void) { has_plots = true, plots_close(); }
