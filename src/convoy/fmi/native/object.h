/* Reads and edits a library that is loaded. */
#ifndef CONVOY_OBJECT_H
#define CONVOY_OBJECT_H

#include <link.h>
#include <stdbool.h>

#include "shared_numbers.h"

#if defined(__x86_64__)
#define IS_CALL(type) (type == R_X86_64_JUMP_SLOT)
#define HOLDS_ADDRESS(type) (IS_CALL(type) || type == R_X86_64_GLOB_DAT || type == R_X86_64_64)
#else
#define IS_CALL(type) (type == R_AARCH64_JUMP_SLOT)
#define HOLDS_ADDRESS(type) (IS_CALL(type) || type == R_AARCH64_GLOB_DAT || type == R_AARCH64_ABS64)
#endif

typedef struct {
    const char *path;
    uintptr_t base;
    const Elf64_Phdr *parts, *parts_end;
    const Elf64_Dyn *entries, *last_entry; /* the last is DT_NULL */
    const Elf64_Sym *symbols;
    const char *names;
    const Elf64_Half *versions; /* one for each symbol, or NULL */
    const Elf64_Verdef *defined_versions;
    const Elf64_Verneed *needed_versions;
    const uint32_t *gnu_hash, *hash;
    struct { const Elf64_Rela *start, *end; } relocations[2];
    bool has_constructors; /* or start-up code */
} Object;

typedef struct {
    Object *items;
    size_t count;
} Objects;

#define EACH(each, list) for (const Object *each = (list)->items; each < (list)->items + (list)->count; each++)
#define EACH_RELOCATION(each, object)        \
    for (int table = 0; table < 2; table++) \
        for (const Elf64_Rela *each = (object)->relocations[table].start; each < (object)->relocations[table].end; each++)

Object object_of(const struct dl_phdr_info *info);
bool object_at(const void *address, Object *found);
void objects_add(Objects *list, Object object);
Objects objects_loaded(void); /* the caller frees the items */
bool objects_define(const Objects *list, const char *name, const char *version); /* with that version, if one is given */
bool matches(const char *pattern, const char *text); /* as a shell with extended patterns has it */
bool path_is_a_models(const char *path);
bool path_is_brought(const char *path); /* by a model, and not the system's */
bool path_is_brought_with(const char *path, const char *other); /* and not by another unit than the other */

void *look_up(void *handle, const char *name, const char *version); /* dlsym or dlvsym, leaving no message for dlerror */

/* The next entry that the loader could bind this name to. A name has one for each version. `after` is NULL at first. */
const Elf64_Sym *object_find(const Object *object, const char *name, const Elf64_Sym *after);
bool object_defines(const Object *object, bool (*is_sought)(const Object *, const Elf64_Sym *, const void *), const void *argument);
bool object_is_global(const Object *object);
const char *object_version(const Object *object, const Elf64_Sym *symbol); /* or NULL */
bool object_needs(const Object *object, const Object *other);
Objects object_search_order(const Object *object); /* of the dlopen that loaded it; the caller frees the items */
bool object_came_with_a_model(const Object *object); /* it is a model's, or was loaded because one of those needs it */
void object_write(const Object *object, const void *word, uintptr_t value); /* also to a read-only page */
_Noreturn void object_refuse(const char *path, const char *name, const char *problem, const char *more);

#endif
