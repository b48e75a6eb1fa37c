/* In a runner, addresses are a recorded input: a unit's stack, heap and library lie in a plot that follows from its place in its
 * group alone. So rows that follow them are the same in every copy, beside any neighbours, and in `convoy reference`.
 *
 * The plots lie above MAPPINGS_TOP, where script.py has reserved all addresses, so that the kernel puts nothing there. From the
 * top, a unit has its stack, its heap's first segment and its library, and its later segments, in three areas. A kernel would
 * choose that order too, and some models add up their objects by it. What finds no room in a plot lies where the kernel likes.
 *
 * A function can reach far below its stack without touching what lies between, so nothing lies within RESERVE_BYTES of that.
 *
 * No other process can have a fixed layout. There, each copy's is moved by its shift.
 */
#define _GNU_SOURCE
#include "plots.h"

#include <errno.h>
#include <stdbool.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include "own_call.h"

enum { PLOTS = 256, STACKS = 4096, STACK_ROOM_BYTES = (1 << 30) + (3 << 20), LIBRARY_ROOM_BYTES = 232 << 20, GAP_BYTES = 64 << 10 };
static const size_t RESERVE_BYTES = 16L << 30; /* as many doubles as an int can count */
/* The odd pages keep the units from competing for the same entries of the CPU's tables. */
static const size_t PLOT_BYTES = (5L << 28) + 37 * SMALL_PAGE_BYTES;

int copys_shift;
static bool has_plots;

static bool exists(int plot) { return has_plots && plot < PLOTS; }
static char *later_segments_top(int plot) { return (char *)STARTING_END + (plot + 1) * LATER_SEGMENTS_BYTES; }
static char *plots_top(int plot) { return later_segments_top(PLOTS - 1) + (plot + 1) * PLOT_BYTES; }
static char *stack_top(int plot) { return plots_top(plot) + (1L << 39) + (plot + 1) * RESERVE_BYTES; }

char *plot_later_segments_top(int plot) { return exists(plot) ? later_segments_top(plot) : NULL; }

static char *first_segment(int plot) {
    if (plot == LOOPS_PLOT) return (char *)MAPPINGS_TOP + GAP_BYTES;
    return plots_top(plot) - STACK_ROOM_BYTES - FIRST_SEGMENT_BYTES;
}

/* A copy's memory begins some pages below the edge of a huge page. */
static size_t bytes_to_shift(const char *from) { return -((size_t)from + (1 + copys_shift) * SMALL_PAGE_BYTES) % HUGE_PAGE_BYTES; }

/* The kernel may align a large mapping to such an edge, so this maps more, and picks the start. What lies below that is given
 * back. If the mapping lasts, what lies above is not, so that the next one is shifted too. */
static char *map_shifted(size_t bytes, int protection, bool lasts) {
    size_t spare_bytes = copys_shift ? HUGE_PAGE_BYTES - SMALL_PAGE_BYTES : 0;
    char *mapping = mmap(NULL, bytes + spare_bytes, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapping == MAP_FAILED || !copys_shift) return mapping;
    size_t below_bytes = bytes_to_shift(mapping);
    if (below_bytes) munmap(mapping, below_bytes);
    if (!lasts && below_bytes < spare_bytes) munmap(mapping + below_bytes + bytes, spare_bytes - below_bytes);
    return mapping + below_bytes;
}

/* For a process whose addresses are limited, where a reserve would count. The kernel never comes so far below its libraries. */
static char *map_far_from_all(int plot, size_t bytes) {
    size_t stride = RESERVE_BYTES + STACK_ROOM_BYTES + (1 << 20), first = (size_t)&copys_shift - (1L << 40);
    for (long at = first - plot * stride; at > (long)stride; at -= stride) {
        char *wanted = (char *)at + bytes_to_shift((char *)at);
        char *mapping = mmap(wanted, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (mapping == wanted || mapping == MAP_FAILED) return mapping;
        munmap(mapping, bytes);
    }
    return errno = ENOMEM, MAP_FAILED;
}

char *plot_map_stack(int plot, size_t bytes, size_t *guard_bytes) {
    *guard_bytes = 0;
    if (has_plots && plot < STACKS) return stack_top(plot) - bytes;
    struct rlimit limit;
    if (OWN_CALL(SYS_prlimit64, 0, RLIMIT_AS, NULL, &limit)) return MAP_FAILED;
    if (limit.rlim_cur != RLIM_INFINITY) return map_far_from_all(plot, bytes);
    char *reserve = map_shifted(RESERVE_BYTES + bytes, PROT_NONE, true);
    return reserve == MAP_FAILED ? reserve : reserve + (*guard_bytes = RESERVE_BYTES);
}

/* Leaves no gap in a plot, where the kernel would put its next mapping. */
static void reserve_again(char *start, size_t bytes) {
    if (has_plots && start >= (char *)MAPPINGS_TOP)
        OWN_CALL(SYS_mmap, start, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED, -1);
}

char *plot_map(char *at, size_t bytes) {
    if (!at) return map_shifted(bytes, PROT_READ | PROT_WRITE, false);
    char *start = mmap(at, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    if (start == MAP_FAILED) reserve_again(at, bytes);
    return start;
}

char *plot_map_first_segment(int plot) {
    return exists(plot) ? plot_map(first_segment(plot), FIRST_SEGMENT_BYTES) : map_shifted(FIRST_SEGMENT_BYTES, PROT_READ | PROT_WRITE, true);
}

char *plot_remap(char *start, size_t old_bytes, char *at, size_t bytes) {
    char *moved = mremap(start, old_bytes, bytes, MREMAP_MAYMOVE | (at ? MREMAP_FIXED : 0), at);
    if (moved == MAP_FAILED) reserve_again(at, bytes);
    else if (moved != start) reserve_again(start, old_bytes);
    return moved;
}

void plot_unmap(char *start, size_t bytes) { OWN_CALL(SYS_munmap, start, bytes), reserve_again(start, bytes); }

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
