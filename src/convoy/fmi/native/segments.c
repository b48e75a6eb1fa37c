/* Maps, moves and unmaps the segments of units' heaps, and tells which one an address lies in.
 *
 * Any thread that uses libstdc++ asks that as it frees a block, and a scout can be forked at any time. So the list has no lock.
 */
#define _GNU_SOURCE
#include "segments.h"

#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/param.h>

#include "own_call.h"
#include "plots.h"

enum { ENTRIES = 1024 };

/* A part of the list. None is ever freed, but its entries are used again. */
typedef struct Part {
    struct Part *_Atomic next;
    _Atomic size_t count; /* of the entries that have ever been taken */
    Segment entries[ENTRIES];
} Part;

static Part first_part;
static bool keeps_pages;

#define EACH_SEGMENT(each)                                  \
    for (Part *part = &first_part; part; part = part->next) \
        for (Segment *each = part->entries, *end = each + part->count; each < end; each++)

/* Bounds that change meanwhile belong to another thread's heap, so the address is not within them. */
Segment *segment_of(const void *address) {
    EACH_SEGMENT(each) {
        unsigned changes = each->changes;
        if (each->start <= (char *)address && (char *)address < each->end && changes % 2 == 0 && changes == each->changes) return each;
    }
    return NULL;
}

static Segment *take_entry(void) {
    for (Part *part = &first_part; part; part = part->next) {
        for (size_t i = 0; i < ENTRIES; i++) {
            if (part->entries[i].is_taken || atomic_exchange(&part->entries[i].is_taken, true)) continue;
            for (size_t count = part->count; count <= i && !atomic_compare_exchange_weak(&part->count, &count, i + 1);) continue;
            return part->entries + i;
        }
        Part *none = NULL, *added = part->next ? NULL : calloc(1, sizeof *added);
        if (added && !atomic_compare_exchange_strong(&part->next, &none, added)) free(added);
    }
    return NULL;
}

static void set_bounds(Segment *segment, char *start, size_t bytes) {
    segment->changes++;
    segment->start = start;
    segment->end = start + bytes;
    segment->changes++;
}

/* The highest gap among a plot's later segments that has so many bytes, or NULL. */
static char *find_gap(int plot, size_t bytes) {
    char *top = plot_later_segments_top(plot), *gap_end = top;
    for (bool is_clear = false; top && top - gap_end + bytes <= LATER_SEGMENTS_BYTES;) {
        if (is_clear) return gap_end - bytes;
        is_clear = true;
        EACH_SEGMENT(each) if (each->start < gap_end && gap_end - bytes < each->end) gap_end = each->start, is_clear = false;
    }
    return NULL;
}

Segment *segment_new(int plot, size_t bytes, bool is_first) {
    Segment *segment = take_entry();
    if (!segment) return NULL;
    char *start = is_first ? plot_map_first_segment(plot) : plot_map(find_gap(plot, bytes), bytes);
    if (start == MAP_FAILED) return atomic_store(&segment->is_taken, false), NULL;
    return set_bounds(segment, start, bytes), segment;
}

bool segment_grow(Segment *segment, int plot, size_t bytes) {
    char *start = segment->start, *gap = find_gap(plot, bytes);
    size_t old_bytes = segment->end - start;
    set_bounds(segment, start, 0); /* libc may get those addresses at once */
    char *moved = plot_remap(start, old_bytes, gap, bytes);
    if (moved == MAP_FAILED) return set_bounds(segment, start, old_bytes), false;
    return set_bounds(segment, moved, bytes), true;
}

void segment_shrink(Segment *segment, size_t bytes) {
    char *start = segment->start, *end = segment->end;
    set_bounds(segment, bytes ? start : NULL, bytes);
    if (!keeps_pages) plot_unmap(start + bytes, end - start - bytes);
    if (!bytes) segment->is_taken = false;
}

void segments_keep_pages(void) { keeps_pages = true; }

void segment_release(char *start, char *end) {
    if (keeps_pages) return;
    char *first = (char *)roundup((uintptr_t)start, getpagesize()), *last = end - (uintptr_t)end % getpagesize();
    memset(start, 0, first - start), memset(last, 0, end - last); /* or what is left would depend on its address */
    OWN_CALL(SYS_madvise, first, last - first, MADV_DONTNEED);
}
