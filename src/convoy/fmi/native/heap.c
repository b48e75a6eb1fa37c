/* A heap for one unit, so that what it finds in a new block is never what another unit, or Python, has left there.
 *
 * A block's place and contents follow from the unit's own calls alone. Nothing is wiped, and no page is touched that the
 * model does not ask for. Free neighbours are merged, and free blocks are listed by size.
 *
 * A block is a word with its size and flags, and then its room. As in glibc, that is a multiple of 16 bytes plus 8, on which
 * some careless models rely. A free block has its list's links at the start of its room, and its size in its last word.
 */
#define _GNU_SOURCE
#include "heap.h"

#include <errno.h>
#include <stdint.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <unistd.h>

#include "own_call.h"
#include "plots.h"

enum { WORD = sizeof(size_t), GRAIN = 16, LEAST_BLOCK = 32 };
enum { IS_FREE = 1, FOLLOWS_FREE = 2, IS_LAST = 4, FLAGS = GRAIN - 1 }; /* a last one has no size at its end */
enum { EXACT_LISTS = 64, LISTS = 256 }; /* the others have a quarter of a power of 2 each */
enum { USUAL_SEGMENT_BYTES = 64 << 20, MOST_SEGMENTS = 1 << 15 };
enum { LEAST_RELEASED_BYTES = 256 << 10, MOST_KEPT_BYTES = 32 << 20, LARGEST_PAGE_BYTES = 64 << 10 };
static const size_t MOST_BYTES = (size_t)1 << 46;

typedef struct Block {
    size_t head;
    struct Block *next, *previous;
} Block;

struct Heap {
    int plot;
    size_t mapped_bytes;
    size_t released_from; /* a block so large gives its pages back as it is freed */
    uint64_t has_blocks[LISTS / 64];
    Block *lists[LISTS];
};

/* One mapping, of any unit's heap. None is ever unmapped, as a library may free blocks until its process ends. */
typedef struct {
    char *start, *end;
    char *untouched; /* from here on it has only zeros */
    Heap *heap;
} Segment;

static Segment segments[MOST_SEGMENTS];
static _Atomic size_t segment_count;
static bool keeps_pages;

void heaps_keep_pages(void) { keeps_pages = true; }

static Segment *segment_of(const void *address) {
    for (Segment *each = segments + MIN(segment_count, MOST_SEGMENTS); each-- > segments;)
        if (each->start <= (char *)address && (char *)address < each->end) return each;
    return NULL;
}

Heap *heap_of(const void *block) {
    Segment *segment = segment_of(block);
    return segment ? segment->heap : NULL;
}

static size_t size_of(const Block *block) { return block->head & ~(size_t)FLAGS; }
static Block *after(const Block *block) { return block->head & IS_LAST ? NULL : (Block *)((char *)block + size_of(block)); }
static char *room_of(Block *block) { return (char *)block + WORD; }
static Block *block_of(void *room) { return (Block *)((char *)room - WORD); }
static size_t size_for(size_t room_bytes) { return MAX(roundup(room_bytes + WORD, GRAIN), LEAST_BLOCK); }

static int list_of(size_t size) {
    if (size < EXACT_LISTS * GRAIN) return size / GRAIN;
    int power = 63 - __builtin_clzl(size);
    return EXACT_LISTS + 4 * (power - 10) + (size >> (power - 2) & 3);
}

static void list(Heap *heap, Block *block) {
    int at = list_of(size_of(block));
    block->head |= IS_FREE, block->previous = NULL;
    if ((block->next = heap->lists[at])) block->next->previous = block;
    heap->lists[at] = block, heap->has_blocks[at / 64] |= 1UL << at % 64;
    Block *next = after(block);
    if (next) next->head |= FOLLOWS_FREE, ((size_t *)next)[-1] = size_of(block);
}

/* Its links are cleared, as an address can differ from copy to copy. */
static void unlist(Heap *heap, Block *block) {
    int at = list_of(size_of(block));
    if (block->next) block->next->previous = block->previous;
    if (block->previous) block->previous->next = block->next;
    else if (!(heap->lists[at] = block->next)) heap->has_blocks[at / 64] &= ~(1UL << at % 64);
    block->head &= ~(size_t)IS_FREE, block->next = block->previous = NULL;
    if (after(block)) after(block)->head &= ~(size_t)FOLLOWS_FREE;
}

static void absorb(Block *block, const Block *next) { block->head += size_of(next) + (next->head & IS_LAST); }

static void absorb_next_if_free(Heap *heap, Block *block) {
    Block *next = after(block);
    if (next && next->head & IS_FREE) unlist(heap, next), absorb(block, next);
}

/* Of a block that is in use. Gives the second part, which is in use too. */
static Block *split(Block *block, size_t size) {
    Block *rest = (Block *)((char *)block + size);
    rest->head = size_of(block) - size + (block->head & IS_LAST);
    block->head = size + (block->head & FOLLOWS_FREE);
    return rest;
}

/* Frees what a block in use has beyond this size, and gives how much of its room may hold anything but zeros. */
static size_t trim(Heap *heap, Block *block, size_t size) {
    Segment *segment = block->head & IS_LAST ? segment_of(block) : NULL;
    if (size_of(block) - size >= LEAST_BLOCK) {
        Block *rest = split(block, size);
        absorb_next_if_free(heap, rest), list(heap, rest);
    }
    if (!segment) return size_of(block) - WORD;
    char *untouched = MAX(segment->untouched, room_of(block));
    segment->untouched = MAX(untouched, room_of(block) + size_of(block));
    return untouched - room_of(block);
}

/* Its first `skipped_bytes` are left out. With no `heap`, a new one comes after those. */
static Heap *add_segment(Heap *heap, int plot, size_t bytes, size_t skipped_bytes) {
    char *start = plot_map_segment(plot, heap ? heap->mapped_bytes : 0, bytes);
    if (start == MAP_FAILED) return NULL;
    size_t index = segment_count++;
    if (index >= MOST_SEGMENTS) return munmap(start, bytes), NULL;
    if (!heap) {
        OWN_CALL(SYS_madvise, start, bytes, MADV_NOHUGEPAGE); /* or the smallest unit would take 2 MiB */
        heap = (Heap *)(start + skipped_bytes), skipped_bytes += roundup(sizeof *heap, 64);
        heap->plot = plot, heap->released_from = LEAST_RELEASED_BYTES;
    }
    heap->mapped_bytes += bytes;
    Block *all = (Block *)(start + skipped_bytes + WORD);
    all->head = bytes - skipped_bytes - GRAIN + IS_LAST;
    segments[index] = (Segment){start, start + bytes, room_of(all), heap};
    return list(heap, all), heap;
}

Heap *heap_new(int plot, size_t skipped_bytes) { return add_segment(NULL, plot, FIRST_SEGMENT_BYTES, skipped_bytes); }

/* The newest of its own list if that is large enough, and otherwise one of the next list that has any. */
static Block *find(const Heap *heap, size_t size) {
    int at = list_of(size);
    if (heap->lists[at] && size_of(heap->lists[at]) >= size) return heap->lists[at];
    for (at++; at < LISTS; at = at / 64 * 64 + 64) {
        uint64_t later = heap->has_blocks[at / 64] >> at % 64;
        if (later) return heap->lists[at + __builtin_ctzl(later)];
    }
    return NULL;
}

void *heap_take(Heap *heap, size_t room_bytes, size_t alignment, bool is_zeroed) {
    if (room_bytes > MOST_BYTES || alignment > MOST_BYTES) return errno = ENOMEM, NULL;
    size_t size = size_for(room_bytes), sought = size + (alignment > GRAIN ? alignment + LEAST_BLOCK : 0);
    Block *block = find(heap, sought);
    size_t segment_bytes = MAX(roundup(sought + GRAIN, LARGEST_PAGE_BYTES), USUAL_SEGMENT_BYTES);
    if (!block && add_segment(heap, heap->plot, segment_bytes, 0)) block = find(heap, sought);
    if (!block) return errno = ENOMEM, NULL;
    unlist(heap, block);
    if ((uintptr_t)room_of(block) & (alignment - 1)) {
        Block *before = block;
        uintptr_t room = (uintptr_t)room_of(block);
        block = split(before, roundup(room + LEAST_BLOCK, alignment) - room);
        list(heap, before);
    }
    size_t used_bytes = trim(heap, block, size);
    return is_zeroed ? memset(room_of(block), 0, MIN(used_bytes, room_bytes)) : room_of(block);
}

/* So that no image holds what a model needed only for its start. One that frees as much again keeps it, as with glibc. */
static void release_pages(Heap *heap, Block *block) {
    heap->released_from = MIN(size_of(block) + 1, MOST_KEPT_BYTES);
    char *start = room_of(block), *end = start + size_of(block) - WORD;
    char *first = (char *)roundup((uintptr_t)start, getpagesize()), *last = end - (uintptr_t)end % getpagesize();
    memset(start, 0, first - start), memset(last, 0, end - last); /* or what is left would depend on its address */
    OWN_CALL(SYS_madvise, first, last - first, MADV_DONTNEED);
}

void heap_give_back(Heap *heap, void *room) {
    Block *block = block_of(room);
    if (block->head & IS_FREE) __builtin_abort(); /* it is freed twice */
    if (size_of(block) >= heap->released_from && !keeps_pages) release_pages(heap, block);
    absorb_next_if_free(heap, block);
    if (block->head & FOLLOWS_FREE) {
        Block *before = (Block *)((char *)block - ((size_t *)block)[-1]);
        unlist(heap, before), absorb(before, block);
        block->head |= IS_FREE, block = before;
    }
    list(heap, block);
}

void *heap_resize(Heap *heap, void *room, size_t room_bytes) {
    if (room_bytes > MOST_BYTES) return errno = ENOMEM, NULL;
    Block *block = block_of(room), *next = after(block);
    size_t size = size_for(room_bytes), kept_bytes = size_of(block) - WORD;
    if (size > size_of(block) && next && next->head & IS_FREE && size <= size_of(block) + size_of(next)) absorb_next_if_free(heap, block);
    if (size <= size_of(block)) return trim(heap, block, size), room;
    void *moved = heap_take(heap, room_bytes, GRAIN, false);
    if (moved) memcpy(moved, room, kept_bytes), heap_give_back(heap, room);
    return moved;
}
