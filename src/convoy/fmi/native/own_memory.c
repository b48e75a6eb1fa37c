/* A model that reads a variable or a block before it sets it gets whatever lay there. With a stack and a heap of its own,
 * that is never another unit's, so its rows depend neither on its neighbours nor on how units are grouped.
 *
 * This is for the models that sandbox/sharing.py lets share a process. They have one thread, and hand libc no block that it
 * would free. loader.c binds their libraries, and C++'s, to the allocators below. libc keeps its own heap for itself.
 */
#define _GNU_SOURCE
#include "own_memory.h"

#include <errno.h>
#include <malloc.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/param.h>
#include <sys/resource.h>

#include "loop.h"
#include "own_call.h"

enum { LEAST_STACK_BYTES = 8 << 20, MOST_STACK_BYTES = 1 << 30, SPARE_BYTES = 64 << 10 };
enum { PLAIN_ALIGNMENT = 16, LINE_BYTES = 64 };

static Heap *loops_heap;

#ifdef __x86_64__
__asm__(".text; .globl call_on_stack; .hidden call_on_stack\n"
        "call_on_stack: .cfi_startproc; .cfi_undefined rip\n" /* a backtrace ends here */
        "  .irp r,rbp,rbx,r12,r13,r14,r15; push %\\r; .endr\n"
        "  mov %rsp,-16(%rdx); lea -16(%rdx),%rsp\n"
        "  .irp r,eax,ebx,ecx,edx,ebp,r8d,r9d,r10d,r11d,r12d,r13d,r14d,r15d; xor %\\r,%\\r; .endr\n"
        "  .irp n,0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15; pxor %xmm\\n,%xmm\\n; .endr\n"
        "  call *%rsi\n"
        "  mov (%rsp),%rdx; movq $0,(%rsp); mov %rdx,%rsp\n" /* that word differs between a unit and its scout */
        "  .irp r,r15,r14,r13,r12,rbx,rbp; pop %\\r; .endr\n"
        "  ret; .cfi_endproc\n");
#else
__asm__(".text; .globl call_on_stack; .hidden call_on_stack\n"
        "call_on_stack: .cfi_startproc; .cfi_undefined x30\n"
        "  stp x29,x30,[sp,#-16]!; mov x29,sp; mov sp,x2; blr x1; mov sp,x29; ldp x29,x30,[sp],#16\n"
        "  ret; .cfi_endproc\n");
#endif

/* Units begin at different places in their pages, or they would compete for the same lines of the CPU's cache. */
bool own_memory_new(OwnMemory *own, int index_in_group, bool with_heap) {
    int plot = FIRST_UNITS_PLOT + index_in_group;
    size_t skipped_bytes = (5 * index_in_group + copys_shift) % 31 * LINE_BYTES;
    struct rlimit limit;
    if (OWN_CALL(SYS_prlimit64, 0, RLIMIT_STACK, NULL, &limit)) return false;
    size_t bytes = roundup(MIN(MAX(limit.rlim_cur, LEAST_STACK_BYTES), MOST_STACK_BYTES), SPARE_BYTES) + SPARE_BYTES;
    size_t guard_bytes;
    char *bottom = plot_map_stack(plot, bytes, &guard_bytes);
    if (bottom == MAP_FAILED) return false;
    *own = (OwnMemory){NULL, bottom + bytes - skipped_bytes, bottom, bytes, guard_bytes, .plot = plot};
    if (OWN_CALL(SYS_mprotect, bottom, bytes, PROT_READ | PROT_WRITE)) return false;
    OWN_CALL(SYS_madvise, bottom, bytes, MADV_NOHUGEPAGE);
    return !with_heap || (own->heap = heap_new(plot, skipped_bytes));
}

void own_memory_wipe_stack(const OwnMemory *own) {
    if (own->stack_top) OWN_CALL(SYS_madvise, own->stack_bottom, own->stack_bytes, MADV_DONTNEED);
}

/* Where this is forbidden, ld.so has refused the library already. */
void own_memory_allow_code_on_stack(const OwnMemory *own) {
    OWN_CALL(SYS_mprotect, own->stack_bottom, own->stack_bytes, PROT_READ | PROT_WRITE | PROT_EXEC);
}

void own_memory_free(OwnMemory *own) {
    if (own->stack_top) plot_unmap(own->stack_bottom - own->guard_bytes, own->guard_bytes + own->stack_bytes);
    own->stack_top = NULL;
}

/* It lies in libc's heap, or the unit's blocks would have addresses that depend on its host. Like those, it outlasts its unit. */
typedef struct Variable {
    struct Variable *next;
    char *value, name[];
} Variable;

/* Each unit gets its own copy of a value, as models cut that up in place. */
char *own_getenv(const char *name) {
    if (!running.unit) return getenv(name);
    Variable **link = &running.unit->memory.variables;
    while (*link && strcmp((*link)->name, name)) link = &(*link)->next;
    if (*link) return (*link)->value;
    const char *shared = getenv(name);
    if (!shared) return NULL;
    Variable *added = malloc(sizeof *added + strlen(name) + strlen(shared) + 2);
    if (!added) abort();
    added->next = NULL, added->value = stpcpy(added->name, name) + 1, *link = added;
    return strcpy(added->value, shared);
}

static Heap *running_heap(void) { return running.unit ? running.unit->memory.heap : NULL; }

static void *own_malloc(size_t size) {
    Heap *heap = running_heap();
    return heap ? heap_take(heap, size, PLAIN_ALIGNMENT, false) : malloc(size);
}

static void *calloc_from(Heap *heap, size_t count, size_t size) {
    if (!heap) return calloc(count, size);
    return __builtin_mul_overflow(count, size, &size) ? (errno = ENOMEM, NULL) : heap_take(heap, size, PLAIN_ALIGNMENT, true);
}

void *own_calloc(size_t count, size_t size) { return calloc_from(running_heap(), count, size); }

void own_free(void *block) {
    Heap *heap = block ? heap_of(block) : NULL;
    heap ? heap_give_back(heap, block) : free(block);
}

static void *own_realloc(void *block, size_t size) {
    if (!block) return own_malloc(size);
    Heap *heap = heap_of(block);
    if (!heap) return realloc(block, size);
    return size ? heap_resize(heap, block, size) : (heap_give_back(heap, block), NULL);
}

bool loop_heap_new(void) { return (loops_heap = heap_new(LOOPS_PLOT, 0)); }
void *loop_calloc(size_t count, size_t size) { return calloc_from(loops_heap, count, size); }
void *loop_realloc(void *block, size_t size) { return block ? own_realloc(block, size) : loop_calloc(1, size); }

/* For a unit that has its process's heap. It uses up the gaps, which differ from process to process, so the objects that the
 * model makes next lie in new pages, and in the same order everywhere. Some models add up their objects in that order. */
void fill_libcs_gaps(void) {
    int models_errno = errno;
    enum { LARGE = 64 << 10, CACHED = 1032, STEP = 16 }; /* glibc keeps a list of gaps for each size up to CACHED */
    char *volatile taken = malloc(256 << 10); /* glibc then maps only larger objects apart, as it does after Python's start */
    free(taken);
#pragma GCC diagnostic ignored "-Wdeprecated-declarations" /* mallinfo2 needs glibc 2.33 */
    struct mallinfo heap = mallinfo();
    char *unused_from = (char *)sbrk(0) - heap.keepcost;
    long most_bytes = heap.fordblks + (1L << 20); /* should these objects come from another heap, as a thread's do */
    for (size_t size = LARGE; size > STEP; size = size > 2 * CACHED ? size / 2 : size > CACHED ? CACHED : size - STEP) {
        do taken = malloc(size);
        while (taken && taken < unused_from && (most_bytes -= size) > 0);
        free(realloc(taken, size + 2 * CACHED)); /* or it would be a new gap */
    }
    malloc_trim(0), taken = malloc(getpagesize()); /* the rest of the last page is used too */
    errno = models_errno;
}

static void *own_aligned_alloc(size_t alignment, size_t size) {
    Heap *heap = running_heap();
    return heap && alignment && powerof2(alignment) ? heap_take(heap, size, alignment, false) : aligned_alloc(alignment, size);
}

static int own_posix_memalign(void **block, size_t alignment, size_t size) {
    if (alignment < sizeof(void *) || !powerof2(alignment)) return EINVAL;
    void *taken = own_aligned_alloc(alignment, size);
    return taken ? (*block = taken, 0) : ENOMEM;
}

static char *own_strndup(const char *text, size_t most_bytes) {
    size_t size = strnlen(text, most_bytes);
    char *copy = own_malloc(size + 1);
    return copy ? (copy[size] = 0, memcpy(copy, text, size)) : NULL;
}

static char *own_strdup(const char *text) { return own_strndup(text, strlen(text)); }

void *own_allocator(const char *name) {
#define IF_NAMED(function) if (!strcmp(name, #function) || !strcmp(name, "__" #function)) return own_##function;
    IF_NAMED(malloc) IF_NAMED(calloc) IF_NAMED(realloc) IF_NAMED(free) IF_NAMED(aligned_alloc) IF_NAMED(posix_memalign)
    IF_NAMED(strdup) IF_NAMED(strndup)
    return NULL;
}
