/* A plain dlopen looks in the process first, so a model's own `gamma` or `crc32` would be libm's or zlib's.
 * RTLD_DEEPBIND looks in the model and the libraries that it needs first. Three kinds of import must not follow that:
 *
 * - `environ`. An executable such as Debian's Python has its own, and libc's then stays NULL.
 * - `dlopen`, as what a model loads later must use its own symbols too.
 * - Python's functions. A model that links libpython must use this interpreter, as extension modules do.
 *
 * For the first two, libc's symbol table is edited, so that the loader itself binds them before any constructor runs.
 * Python's are put right after loading, and so is the `dlopen` of a model's code, whose tail calls hide the caller.
 *
 * What a model loads by itself gets no flag, which would put a plugin's definitions before those that RTLD_GLOBAL shares
 * with it: see own_names.c. For the names that stay libc's, see libc_names.c.
 */
#define _GNU_SOURCE
#include "loader.h"
#include "libc_names.h"
#include "loop.h"
#include "own_names.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <gnu/lib-names.h>
#include <libgen.h>
#include <limits.h>
#include <link.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static void *(*plain_dlopen)(const char *, int);
static int (*plain_dlclose)(void *);

/* It must end in a tail call: dlopen searches the folders of the library that its return address lies in. */
static void *models_dlopen(const char *file, int mode) {
    if (file) own_names_begin();
    return plain_dlopen(file, mode);
}

/* Inlined, its variables would forbid its caller's tail call. */
__attribute__((noinline)) static bool is_models_code(const void *address) {
    Dl_info info;
    struct link_map *map;
    return dladdr1(address, &info, (void **)&map, RTLD_DL_LINKMAP) && path_is_brought(map->l_name);
}

/* For any library, the system's too. It must also end in tail calls. */
static void *discerning_dlopen(const char *file, int mode) {
    if (path_is_a_models(file) || is_models_code(__builtin_return_address(0))) return models_dlopen(file, mode);
    more_may_be_loaded = true;
    return plain_dlopen(file, mode);
}

/* A library that is closed could no longer be judged. */
static int watchful_dlclose(void *library) {
    own_names_look_for_missed();
    return plain_dlclose(library);
}

/* libc lists an address once for each of its names and versions. An entry that is edited is no longer found there. */
static void divert(void *from, void *to) {
    size_t page_bytes = (size_t)getpagesize();
    Dl_info info;
    Elf64_Sym *entry;
    while (from != to && dladdr1(from, &info, (void **)&entry, RTLD_DL_SYMENT) && info.dli_saddr == from) {
        void *page = (void *)((uintptr_t)&entry->st_value & -page_bytes);
        if (mprotect(page, page_bytes, PROT_READ | PROT_WRITE)) abort();
        entry->st_value += (uintptr_t)to - (uintptr_t)from;
        mprotect(page, page_bytes, PROT_READ);
    }
}

/* For a library that is already bound to libc's own `dlclose`, as Python's `ctypes` is. */
static int divert_earlier(struct dl_phdr_info *info, size_t size, void *unused) {
    Object object = object_of(info);
    EACH_RELOCATION(each, &object) {
        if (!HOLDS_ADDRESS(ELF64_R_TYPE(each->r_info))) continue;
        void **slot = (void **)(object.base + each->r_offset);
        if (*slot == plain_dlclose) object_write(&object, slot, (uintptr_t)watchful_dlclose);
    }
    return 0;
}

void loader_prepare(void) {
    if (plain_dlopen) return;
    divert(dlsym(dlopen(LIBC_SO, RTLD_NOW), "environ"), &environ);
    plain_dlopen = dlsym(dlopen(LIBDL_SO, RTLD_NOW), "dlopen");
    divert(plain_dlopen, discerning_dlopen);
    divert(plain_dlclose = dlsym(dlopen(LIBDL_SO, RTLD_NOW), "dlclose"), watchful_dlclose);
    dl_iterate_phdr(divert_earlier, NULL);
    own_names_hook_start_up();
}

static void *wanted(const Object *object, const char *name) {
    if (!strncmp(name + (*name == '_'), "Py", 2)) return dlsym(RTLD_DEFAULT, name);
    return !strcmp(name, "dlopen") && path_is_brought(object->path) ? models_dlopen : NULL;
}

static void rebind(const Object *object) {
    EACH_RELOCATION(each, object) {
        const Elf64_Sym *symbol = object->symbols + ELF64_R_SYM(each->r_info);
        if (!HOLDS_ADDRESS(ELF64_R_TYPE(each->r_info)) || symbol->st_shndx != SHN_UNDEF) continue;
        char *address = wanted(object, object->names + symbol->st_name), **slot = (char **)(object->base + each->r_offset);
        if (address && *slot != address + each->r_addend) object_write(object, slot, (uintptr_t)(address + each->r_addend));
    }
}

/* By name, as a library that Python has loaded is bound lazily. */
static void bind(const Object *object, void *(*ours_for)(const char *name)) {
    EACH_RELOCATION(each, object) {
        const Elf64_Sym *symbol = object->symbols + ELF64_R_SYM(each->r_info);
        if (!HOLDS_ADDRESS(ELF64_R_TYPE(each->r_info)) || symbol->st_shndx != SHN_UNDEF) continue;
        void *ours = ours_for(object->names + symbol->st_name), **slot = (void **)(object->base + each->r_offset);
        if (ours && *slot != ours) object_write(object, slot, (uintptr_t)ours);
    }
}

static struct { const char *name; void *ours; } replaced;

static void *replacement(const char *name) { return strcmp(name, replaced.name) ? NULL : replaced.ours; }

static int replace_in_object(struct dl_phdr_info *info, size_t size, void *unused) {
    Object object = object_of(info);
    if (!object.symbols) return 0;
    bind(&object, replacement);
    if (!strstr(object.path, "/" LIBC_SO)) return 0;
    for (const Elf64_Sym *entry = NULL; (entry = object_find(&object, replaced.name, entry));) {
        Elf64_Sym plain = *entry; /* libc's may be a resolver */
        uintptr_t head;
        plain.st_info = ELF64_ST_INFO(ELF64_ST_BIND(entry->st_info), STT_FUNC);
        memcpy(&head, &plain, sizeof head);
        object_write(&object, entry, head), object_write(&object, &entry->st_value, (uintptr_t)replaced.ours - object.base);
    }
    return 0;
}

void loader_replace(const char *name, void *ours) {
    replaced.name = name, replaced.ours = ours;
    dl_iterate_phdr(replace_in_object, NULL);
}

static int bind_if_cpps(struct dl_phdr_info *info, size_t size, void *model) {
    if (!strstr(info->dlpi_name, "/libstdc++.so")) return 0;
    Object object = object_of(info);
    if (object_needs(model, &object)) bind(&object, own_allocator);
    return 0;
}

static void *own_reader_of_variables(const char *name) { return strcmp(name, "getenv") ? NULL : own_getenv; }

/* As for the trampolines of nested functions. To ld.so, a library that does not say wants it too. */
static bool wants_code_on_stack(const Object *object) {
    for (const Elf64_Phdr *each = object->parts; each < object->parts_end; each++)
        if (each->p_type == PT_GNU_STACK) return each->p_flags & PF_X;
    return true;
}

/* libstdc++ has `new` and `delete`. Its own constructors have run by now, so what it keeps for all lies in no unit's heap. */
void loader_give_own_memory(const Object *object) {
    const OwnMemory *own = running.unit ? &running.unit->memory : NULL;
    if (!own || !own->stack_top || !path_is_a_models(object->path)) return;
    if (wants_code_on_stack(object)) own_memory_allow_code_on_stack(own);
    bind(object, own_reader_of_variables);
    if (own->heap) bind(object, own_allocator), dl_iterate_phdr(bind_if_cpps, (void *)object);
}

/* Objects come in the order of their link maps. */
static int rebind_if_next(struct dl_phdr_info *info, size_t size, void *argument) {
    struct link_map **next = argument;
    if (info->dlpi_name != (*next)->l_name) return 0;
    Object object = object_of(info);
    rebind(&object), loader_give_own_memory(&object);
    return !(*next = (*next)->l_next);
}

/* This library, and all that were loaded after it. */
static void rebind_from(void *library) {
    struct link_map *next;
    if (!dlinfo(library, RTLD_DI_LINKMAP, &next)) dl_iterate_phdr(rebind_if_next, &next);
}

/* For libraries without start-up code. The others were put right before their constructors ran. */
static void restore_from(void *library) {
    struct link_map *map;
    Object object;
    if (dlinfo(library, RTLD_DI_LINKMAP, &map)) return;
    for (; map; map = map->l_next)
        if (path_is_brought(map->l_name) && object_at(map->l_ld, &object) && !own_names_saw_start_up(&object))
            libc_names_restore(&object);
}

/* From its own folder, as FMPy loads it: some libraries name those that they bring by a relative path. */
void *loader_load(const char *library) {
    char folder[PATH_MAX];
    snprintf(folder, sizeof folder, "%s", library);
    int before = open(".", O_PATH | O_DIRECTORY | O_CLOEXEC);
    bool moved = before >= 0 && !chdir(dirname(folder));
    loader_prepare();
    void *loaded = plain_dlopen(library, RTLD_NOW | RTLD_DEEPBIND);
    if (loaded) own_names_check_start_up(), rebind_from(loaded), restore_from(loaded);
    if (moved && fchdir(before)) abort();
    if (before >= 0) close(before);
    return loaded;
}
