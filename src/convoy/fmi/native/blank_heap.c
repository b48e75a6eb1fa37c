/* Allocators that give zeros, as a new process's would. Otherwise a model that reads a block before it sets it would get
 * what another unit, or Python, had freed.
 */
#define _GNU_SOURCE
#include "blank_heap.h"

#include <dlfcn.h>
#include <gnu/lib-names.h>
#include <string.h>
#include <sys/param.h>

static void *(*plain_malloc)(size_t), *(*plain_realloc)(void *, size_t);
static void *(*plain_memalign)(size_t, size_t), *(*plain_aligned_alloc)(size_t, size_t);
static int (*plain_posix_memalign)(void **, size_t, size_t);
static size_t (*usable_size)(void *);

/* Only a block's start: even reading the pages that a model never uses would cost it time and memory. */
static void *blank_from(size_t at, char *block) {
    enum { MOST_BYTES = 4096, IS_MMAPPED = 2 }; /* glibc's flag, in the word before a block that has new pages to itself */
    if (!block || ((size_t *)block)[-1] & IS_MMAPPED) return block;
    size_t end = MIN(usable_size(block), MOST_BYTES);
    if (at < end && (block[at] || memcmp(block + at, block + at + 1, end - at - 1))) explicit_bzero(block + at, end - at);
    return block;
}

static void *blank_malloc(size_t size) { return blank_from(0, plain_malloc(size)); }
static void *blank_memalign(size_t alignment, size_t size) { return blank_from(0, plain_memalign(alignment, size)); }
static void *blank_aligned_alloc(size_t alignment, size_t size) { return blank_from(0, plain_aligned_alloc(alignment, size)); }

static void *blank_realloc(void *block, size_t size) {
    size_t kept = usable_size(block);
    return blank_from(kept, plain_realloc(block, size));
}

static int blank_posix_memalign(void **block, size_t alignment, size_t size) {
    int error = plain_posix_memalign(block, alignment, size);
    if (!error) blank_from(0, *block);
    return error;
}

#define ALLOCATORS(X) X(malloc) X(realloc) X(memalign) X(aligned_alloc) X(posix_memalign)

void blank_heap_begin(void) {
    void *libc = dlopen(LIBC_SO, RTLD_NOW);
    usable_size = dlsym(libc, "malloc_usable_size");
#define LOOK_UP(name) plain_##name = dlsym(libc, #name);
    ALLOCATORS(LOOK_UP)
}

void blank_heap_bind(const Object *object) {
    if (usable_size) EACH_RELOCATION(each, object) {
        if (!HOLDS_ADDRESS(ELF64_R_TYPE(each->r_info))) continue;
        void **slot = (void **)(object->base + each->r_offset);
#define BIND(name) if (*slot == plain_##name) object_write(object, slot, (uintptr_t)blank_##name);
        ALLOCATORS(BIND)
    }
}
