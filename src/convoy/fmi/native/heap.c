/* A heap for one unit, so that what it finds in a new block is never what another unit, or Python, has left there.
 *
 * A block's place and contents follow from the unit's own calls alone. Nothing is wiped, and no page is touched that the
 * model does not ask for. Free neighbours are merged, and free blocks are listed by size. A large block is a segment by itself,
 * which is mapped, moved and unmapped with it, as in glibc.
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
#include "segments.h"

enum { WORD = sizeof(size_t), GRAIN = 16, LEAST_BLOCK = 32 };
enum { IS_FREE = 1, FOLLOWS_FREE = 2, IS_LAST = 4, IS_LARGE = 8, FLAGS = GRAIN - 1 }; /* a last one has no size at its end */
enum { EXACT_LISTS = 64, LISTS = 256 }; /* the others have a quarter of a power of 2 each */
enum { USUAL_SEGMENT_BYTES = 64 << 20, LARGE_BYTES = 32 << 20 }; /* from there on, glibc too always maps a block apart */
enum { LEAST_RELEASED_BYTES = 256 << 10, LEAST_ROOMY_BYTES = 256 << 10, LARGEST_PAGE_BYTES = 64 << 10 };
static const size_t MOST_BYTES = (size_t)1 << 46;

typedef struct Block {
    size_t head;
    struct Block *next, *previous;
} Block;

struct Heap {
    int plot;
    size_t released_from; /* a block so large gives its pages back as it is freed */
    uint64_t has_blocks[LISTS / 64];
    Block *lists[LISTS];
};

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

/* The one block that fills a segment, from a room at that offset on. */
static Block *fill(Segment *segment, size_t offset, int flags) {
    Block *all = block_of(segment->start + offset);
    all->head = segment->end - room_of(all) + IS_LAST + flags;
    return all;
}

static void adopt(Heap *heap, Segment *segment, size_t skipped_bytes) {
    Block *all = fill(segment, skipped_bytes + GRAIN, 0);
    segment->heap = heap, segment->untouched = room_of(all);
    list(heap, all);
}

/* Its first segment is never unmapped, as a library may free blocks until its process ends. */
Heap *heap_new(int plot, size_t skipped_bytes) {
    Segment *segment = segment_new(plot, FIRST_SEGMENT_BYTES, true);
    if (!segment) return NULL;
    OWN_CALL(SYS_madvise, segment->start, FIRST_SEGMENT_BYTES, MADV_NOHUGEPAGE); /* or the smallest unit would take 2 MiB */
    Heap *heap = (Heap *)(segment->start + skipped_bytes);
    heap->plot = plot, heap->released_from = LEAST_RELEASED_BYTES;
    return adopt(heap, segment, skipped_bytes + roundup(sizeof *heap, 64)), heap;
}

static size_t segment_bytes_for(size_t offset, size_t size) { return roundup(offset + size, LARGEST_PAGE_BYTES); }

static void *take_large(Heap *heap, size_t size, size_t alignment) {
    Segment *segment = segment_new(heap->plot, segment_bytes_for(MAX(alignment, GRAIN), size), false);
    if (!segment) return errno = ENOMEM, NULL;
    uintptr_t start = (uintptr_t)segment->start;
    segment->heap = heap;
    return room_of(fill(segment, roundup(start + GRAIN, alignment) - start, IS_LARGE));
}

/* NULL leaves it as it was. */
static void *resize_large(Heap *heap, Block *block, size_t size) {
    Segment *segment = segment_of(block);
    size_t offset = room_of(block) - segment->start, bytes = segment_bytes_for(offset, size);
    if (size < size_of(block)) segment_shrink(segment, bytes);
    else if (!segment_grow(segment, heap->plot, bytes)) return NULL;
    return room_of(fill(segment, offset, IS_LARGE));
}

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
    if (sought >= LARGE_BYTES) return take_large(heap, size, alignment);
    Block *block = find(heap, sought);
    Segment *added = block ? NULL : segment_new(heap->plot, USUAL_SEGMENT_BYTES, false);
    if (added) adopt(heap, added, 0), block = find(heap, sought);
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
    heap->released_from = MIN(size_of(block) + 1, LARGE_BYTES);
    segment_release(room_of(block), room_of(block) + size_of(block) - WORD);
}

static bool fills_segment(const Block *block) { return size_of(block) == USUAL_SEGMENT_BYTES - GRAIN; }

/* One is kept, or a model at a segment's edge would map and unmap it in every step. */
static bool has_empty_segment(const Heap *heap) {
    const Block *each = heap->lists[list_of(USUAL_SEGMENT_BYTES - GRAIN)];
    while (each && !fills_segment(each)) each = each->next;
    return each;
}

void heap_give_back(Heap *heap, void *room) {
    Block *block = block_of(room);
    if (block->head & IS_FREE) __builtin_abort(); /* it is freed twice */
    if (block->head & IS_LARGE) return segment_shrink(segment_of(block), 0);
    if (size_of(block) >= heap->released_from) release_pages(heap, block);
    absorb_next_if_free(heap, block);
    if (block->head & FOLLOWS_FREE) {
        Block *before = (Block *)((char *)block - ((size_t *)block)[-1]);
        unlist(heap, before), absorb(before, block);
        block->head |= IS_FREE, block = before;
    }
    if (fills_segment(block) && has_empty_segment(heap)) segment_shrink(segment_of(block), 0);
    else list(heap, block);
}

/* NULL leaves it as it was. */
static void *move(Heap *heap, Block *block, size_t size) {
    void *moved = block->head & IS_LARGE && size > size_of(block) ? resize_large(heap, block, size) : NULL;
    if (moved || !(moved = heap_take(heap, size - WORD, GRAIN, false))) return moved;
    memcpy(moved, room_of(block), MIN(size, size_of(block)) - WORD);
    return heap_give_back(heap, room_of(block)), moved;
}

/* A long block that must move gets a quarter more, and keeps that. So one that grows little by little seldom moves. */
void *heap_resize(Heap *heap, void *room, size_t room_bytes) {
    if (room_bytes > MOST_BYTES) return errno = ENOMEM, NULL;
    Block *block = block_of(room), *next = after(block);
    size_t size = size_for(room_bytes), old_size = size_of(block);
    bool is_roomy = old_size >= LEAST_ROOMY_BYTES;
    if (size <= old_size) {
        if (is_roomy && size >= old_size / 4 * 3) return room;
        if (!(block->head & IS_LARGE)) return trim(heap, block, size), room;
        return (size < LARGE_BYTES / 2 ? move(heap, block, size) : NULL) ?: resize_large(heap, block, size);
    }
    if (next && next->head & IS_FREE && size <= old_size + size_of(next)) return absorb_next_if_free(heap, block), trim(heap, block, size), room;
    size_t roomy_size = size_for(old_size + old_size / 4);
    return (is_roomy && roomy_size > size ? move(heap, block, roomy_size) : NULL) ?: move(heap, block, size);
}
