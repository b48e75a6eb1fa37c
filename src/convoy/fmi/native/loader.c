/* A plain dlopen looks in the process first, so a model's own `gamma` or `crc32` would be libm's or zlib's.
 * RTLD_DEEPBIND looks in the model and the libraries that it needs first. Three kinds of import are then put right:
 *
 * - `environ`. An executable such as Debian's Python has its own, and libc's then stays NULL.
 * - Python's functions. A model that links libpython must use this interpreter, as extension modules do.
 * - `dlopen`, so that what a model loads later uses its own symbols too.
 */
#define _GNU_SOURCE
#include "loader.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <gnu/lib-names.h>
#include <libgen.h>
#include <limits.h>
#include <link.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#if defined(__x86_64__)
#define HOLDS_ADDRESS(type) (type == R_X86_64_GLOB_DAT || type == R_X86_64_JUMP_SLOT || type == R_X86_64_64)
#else
#define HOLDS_ADDRESS(type) (type == R_AARCH64_GLOB_DAT || type == R_AARCH64_JUMP_SLOT || type == R_AARCH64_ABS64)
#endif

static bool has_loaded_more;

/* For the constructors of what is about to be loaded, which run before any import can be put right. */
static void fill_libcs_environ(void) {
    static char ***libcs;
    if (!libcs) libcs = dlsym(dlopen(LIBC_SO, RTLD_NOW | RTLD_NOLOAD), "environ");
    *libcs = environ;
}

/* It must end in a tail call: dlopen searches the folders of the library that its return address lies in. */
static void *deep_dlopen(const char *file, int mode) {
    fill_libcs_environ();
    has_loaded_more = true;
    return dlopen(file, file && strstr(file, "libpython") ? mode : mode | RTLD_DEEPBIND);
}

/* One loaded library. */
typedef struct {
    uintptr_t base, frozen_start, frozen_end; /* the loader has made those pages read-only */
    const Elf64_Sym *symbols;
    const char *names;
    bool is_brought; /* by a model, and not the system's */
} Object;

static void *wanted(const Object *object, const char *name) {
    if (!strcmp(name + strspn(name, "_"), "environ")) return &environ;
    if (!strncmp(name + (*name == '_'), "Py", 2)) return dlsym(RTLD_DEFAULT, name);
    return object->is_brought && !strcmp(name, "dlopen") ? deep_dlopen : NULL;
}

static void rebind(const Object *object, const Elf64_Rela *relocations, size_t size) {
    size_t page_bytes = (size_t)getpagesize();
    for (const Elf64_Rela *each = relocations; each < relocations + size / sizeof *each; each++) {
        const Elf64_Sym *symbol = object->symbols + ELF64_R_SYM(each->r_info);
        if (!HOLDS_ADDRESS(ELF64_R_TYPE(each->r_info)) || symbol->st_shndx != SHN_UNDEF) continue;
        char *address = wanted(object, object->names + symbol->st_name), **slot = (char **)(object->base + each->r_offset);
        if (!address || *slot == address + each->r_addend) continue;
        uintptr_t page = (uintptr_t)slot & -page_bytes;
        bool frozen = (uintptr_t)slot >= object->frozen_start && page + page_bytes <= object->frozen_end;
        if (frozen && mprotect((void *)page, page_bytes, PROT_READ | PROT_WRITE)) abort();
        *slot = address + each->r_addend;
        if (frozen) mprotect((void *)page, page_bytes, PROT_READ);
    }
}

static void rebind_object(const struct link_map *map, const struct dl_phdr_info *info) {
    Object object = {map->l_addr, .is_brought = *map->l_name != '/' || !fnmatch("*/unit-*/fmu/*", map->l_name, 0)};
    for (const Elf64_Phdr *part = info->dlpi_phdr; part < info->dlpi_phdr + info->dlpi_phnum; part++)
        if (part->p_type == PT_GNU_RELRO)
            object.frozen_end = (object.frozen_start = object.base + part->p_vaddr) + part->p_memsz;
    uintptr_t entries[DT_JMPREL + 1] = {0};
    for (const Elf64_Dyn *entry = map->l_ld; entry->d_tag != DT_NULL; entry++)
        if (entry->d_tag <= DT_JMPREL) entries[entry->d_tag] = entry->d_un.d_val;
    /* The loader adds the base to these, unless it cannot write to them. */
#define ADDRESS(tag) (void *)(entries[tag] + (entries[tag] < object.base ? object.base : 0))
    object.symbols = ADDRESS(DT_SYMTAB), object.names = ADDRESS(DT_STRTAB);
    rebind(&object, ADDRESS(DT_RELA), entries[DT_RELASZ]);
    rebind(&object, ADDRESS(DT_JMPREL), entries[DT_PLTRELSZ]);
}

/* Objects come in the order of their link maps. */
static int rebind_if_next(struct dl_phdr_info *info, size_t size, void *argument) {
    struct link_map **next = argument;
    if (info->dlpi_name != (*next)->l_name) return 0;
    rebind_object(*next, info);
    return !(*next = (*next)->l_next);
}

/* This library, and all that were loaded after it. */
static void rebind_from(void *library) {
    struct link_map *next;
    if (!dlinfo(library, RTLD_DI_LINKMAP, &next)) dl_iterate_phdr(rebind_if_next, &next);
}

/* From its own folder, as FMPy loads it: some libraries name those that they bring by a relative path. */
void *loader_load(const char *library) {
    char folder[PATH_MAX];
    snprintf(folder, sizeof folder, "%s", library);
    int before = open(".", O_PATH | O_DIRECTORY | O_CLOEXEC);
    bool moved = before >= 0 && !chdir(dirname(folder));
    fill_libcs_environ();
    void *loaded = dlopen(library, RTLD_NOW | RTLD_DEEPBIND);
    if (moved && fchdir(before)) abort();
    if (before >= 0) close(before);
    if (loaded) rebind_from(loaded);
    return loaded;
}

void loader_follow_up(void *library) {
    if (!has_loaded_more || !library) return;
    has_loaded_more = false;
    rebind_from(library);
}
