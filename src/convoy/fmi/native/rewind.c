/* Rewinds a scout's whole memory, whatever the models keep in it.
 *
 * All private writable memory starts write-protected. The first write to a page faults, and the handler
 * keeps a copy of the page and leaves it writable. A step dirties the same few pages again and again, so
 * after the first round a checkpoint or a rewind is a few memcpy calls, and no system call.
 *
 * Slot 0 and a probe's two have room for any model. The other slots serve only while few pages are dirty, or not
 * many more than a single step has dirtied. A model that writes so much in a step is slow enough to repay the copies.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <malloc.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#include "../runner/clock.h"
#include "scout.h"
#include "segments.h"

enum {
    MOST_MAPPINGS = 8192,
    MOST_DIRTY_BYTES = 64 << 20,
    SPARE_HEAP_BYTES = 16 << 20,
    THREAD_BLOCK_BYTES = 4096,
    FEW_BYTES = 256 << 10,
    SMALL_SLOT_BYTES = 8 << 20,
    ROUNDS_BETWEEN_SWEEPS = 16,
    ROOM_STEPS = 3, /* times what a step has dirtied, as a solver does not need all its memory in each */
};

typedef struct {
    uintptr_t start;
    int protection;
    bool pinned; /* the kernel writes to it, so it is never protected */
} Page;

/* It lies in a mapping of its own, which is neither protected nor rewound. */
static struct Tracker {
    size_t page_bytes, mapping_count, page_count;
    size_t stepped_count;  /* the page_count before this step */
    size_t crowded_rounds; /* since the other slots last served */
    unsigned used; /* a bit for each slot that holds a checkpoint */
    size_t room_bytes; /* that may be dirty while the other slots serve */
    bool crowded;      /* more have been */
    uintptr_t live_stack;
    Mapping mappings[MOST_MAPPINGS];
    Page pages[MOST_DIRTY_BYTES / 4096];
    char signal_stack[1 << 16];
    char large_copies[1 + SLOTS - CHECKPOINTS][MOST_DIRTY_BYTES] __attribute__((aligned(4096)));
    char small_copies[CHECKPOINTS - 1][SMALL_SLOT_BYTES];
} *tracker;

static char *copy_of(int slot, size_t index) {
    char *copies = slot >= CHECKPOINTS ? tracker->large_copies[1 + slot - CHECKPOINTS]
                   : slot              ? tracker->small_copies[slot - 1]
                                       : tracker->large_copies[0];
    return copies + index * tracker->page_bytes;
}

static uintptr_t page_of(uintptr_t address) { return address & ~(tracker->page_bytes - 1); }

static void keep(Page page) {
    if ((tracker->page_count + 1) * tracker->page_bytes > MOST_DIRTY_BYTES) scout_end(MAP_CHANGED, 0);
    if ((tracker->page_count + 1) * tracker->page_bytes > SMALL_SLOT_BYTES) tracker->crowded = true;
    for (int slot = 0; slot < SLOTS; slot++) /* it has not changed since any of them */
        if (!slot || (tracker->used >> slot & 1 && (slot < rewind_room() || slot >= CHECKPOINTS)))
            memcpy(copy_of(slot, tracker->page_count), (void *)page.start, tracker->page_bytes);
    tracker->pages[tracker->page_count++] = page;
}

static void on_fault(int signal, siginfo_t *fault, void *context) {
    if (clock_answer_trap(context)) return; /* its tick may fault too, hence SA_NODEFER */
    uintptr_t start = page_of((uintptr_t)fault->si_addr);
    for (Mapping *m = tracker->mappings; m < tracker->mappings + tracker->mapping_count; m++) {
        if (start < m->start || start >= m->end) continue;
        /* A writable page faults only when it is run as code, and would do so for ever. */
        if (tracker->pages[tracker->page_count - 1].start == start) break;
        keep((Page){start, m->protection, false});
        if (!protect(start, start + tracker->page_bytes, m->protection)) scout_end(MAP_CHANGED, 0);
        return;
    }
    scout_end(CRASHED, signal);
}

static bool add_mapping(uintptr_t start, uintptr_t end, int protection) {
    if (start >= end) return true;
    if (tracker->mapping_count == MOST_MAPPINGS) return errno = ENOMEM, false;
    tracker->mappings[tracker->mapping_count++] = (Mapping){start, end, protection, false};
    return true;
}

static uintptr_t least(uintptr_t a, uintptr_t b) { return a < b ? a : b; }
static uintptr_t greatest(uintptr_t a, uintptr_t b) { return a > b ? a : b; }

static bool note_mapping(Mapping m, void *unused) {
    if (m.shared || !(m.protection & PROT_WRITE)) return true;
    if (m.start <= tracker->live_stack && tracker->live_stack < m.end)
        m.start = page_of(tracker->live_stack + tracker->page_bytes + 1024);
    /* The kernel may have merged the tracker's mapping with its neighbours. */
    uintptr_t own_start = (uintptr_t)tracker, own_end = page_of(own_start + sizeof *tracker - 1) + tracker->page_bytes;
    return add_mapping(m.start, least(m.end, own_start), m.protection) &&
           add_mapping(greatest(m.start, own_end), m.end, m.protection);
}

/* The map may not change from here on, so malloc gets room now and is told to keep it. */
static void steady_the_heap(void) {
    segments_keep_pages();
    mallopt(M_MMAP_THRESHOLD, 2 * SPARE_HEAP_BYTES);
    mallopt(M_TRIM_THRESHOLD, INT_MAX);
    void *volatile spare = malloc(SPARE_HEAP_BYTES);
    free(spare);
}

/* libc's call could wait for a runner's guard. The action that scout.c has set has all else that the kernel needs. */
static bool catch_faults(void) {
    struct { void *handler; long flags, restorer, mask; } action;
    if (OWN_CALL(SYS_rt_sigaction, SIGSEGV, NULL, &action, sizeof action.mask)) return false;
    action.handler = on_fault, action.flags |= SA_SIGINFO | SA_ONSTACK | SA_NODEFER;
    return !OWN_CALL(SYS_rt_sigaction, SIGSEGV, &action, NULL, sizeof action.mask);
}

bool rewind_begin(const Scout *scout, void *live_stack) {
    steady_the_heap();
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
    tracker = (void *)OWN_CALL(SYS_mmap, NULL, sizeof *tracker, PROT_READ | PROT_WRITE, flags, -1);
    if (tracker == MAP_FAILED) return false;
    OWN_CALL(SYS_madvise, tracker, sizeof *tracker, MADV_NOHUGEPAGE);
    tracker->page_bytes = (size_t)sysconf(_SC_PAGESIZE);
    tracker->room_bytes = FEW_BYTES;
    tracker->live_stack = (uintptr_t)live_stack;
    stack_t stack = {.ss_sp = tracker->signal_stack, .ss_size = sizeof tracker->signal_stack};
    if (sigaltstack(&stack, NULL) || !catch_faults() || !each_mapping(note_mapping, NULL)) return false;
    /* The thread's control block holds its restartable-sequence area, which the kernel writes at every
     * context switch. It is at pthread_self(), or for glibc 2.41 and later, among the thread's variables. */
    uintptr_t pin_start = page_of((uintptr_t)pthread_self() - THREAD_BLOCK_BYTES);
    uintptr_t pin_end = page_of((uintptr_t)pthread_self() + THREAD_BLOCK_BYTES) + tracker->page_bytes;
    for (Mapping *m = tracker->mappings; m < tracker->mappings + tracker->mapping_count; m++)
        for (uintptr_t at = greatest(m->start, pin_start); at < least(m->end, pin_end); at += tracker->page_bytes)
            keep((Page){at, m->protection, true});
    for (Mapping *m = tracker->mappings; m < tracker->mappings + tracker->mapping_count; m++) {
        int read_only = m->protection & ~PROT_WRITE;
        if (!protect(m->start, least(m->end, pin_start), read_only) ||
            !protect(greatest(m->start, pin_end), m->end, read_only))
            return false;
    }
    return true;
}

void rewind_note_step(void) {
    size_t new_bytes = (tracker->page_count - tracker->stepped_count) * tracker->page_bytes;
    tracker->room_bytes = least(greatest(tracker->room_bytes, ROOM_STEPS * new_bytes), SMALL_SLOT_BYTES);
    tracker->stepped_count = tracker->page_count;
    if (tracker->page_count * tracker->page_bytes > tracker->room_bytes) tracker->crowded = true;
}

int rewind_room(void) { return tracker->crowded ? 1 : CHECKPOINTS; }

void rewind_forget(int slot) { tracker->used &= ~(1u << slot); }

void rewind_checkpoint(int slot) {
    tracker->used |= 1u << slot;
    for (size_t i = 0; i < tracker->page_count; i++)
        memcpy(copy_of(slot, i), (void *)tracker->pages[i].start, tracker->page_bytes);
}

void rewind_promote(int slot) { memcpy(copy_of(0, 0), copy_of(slot, 0), tracker->page_count * tracker->page_bytes); }

/* Protects again the pages that the last window left as they were. Otherwise a model that wanders
 * through a large state would end up copying all of it in every round. If that makes room, the other slots
 * serve again. So one that leaks a little in each step loses its checkpoints only for a round now and then. */
static void sweep(void) {
    size_t kept = 0, size = tracker->page_bytes;
    for (size_t i = 0; i < tracker->page_count; i++) {
        Page page = tracker->pages[i];
        if (!page.pinned && !memcmp(copy_of(0, i), (void *)page.start, size) &&
            protect(page.start, page.start + size, page.protection & ~PROT_WRITE))
            continue;
        if (kept < i) memcpy(copy_of(0, kept), copy_of(0, i), size);
        tracker->pages[kept++] = page;
    }
    tracker->page_count = tracker->stepped_count = kept;
    if (kept * size <= tracker->room_bytes / 4 * 3) tracker->crowded = false, tracker->crowded_rounds = 0;
}

void rewind_back(int slot) {
    if (!slot && tracker->crowded && tracker->crowded_rounds++ % ROUNDS_BETWEEN_SWEEPS == 0) sweep();
    for (size_t i = 0; i < tracker->page_count; i++)
        memcpy((void *)tracker->pages[i].start, copy_of(slot, i), tracker->page_bytes);
}
