#define _GNU_SOURCE
#include "object.h"

#include <dlfcn.h>
#include <fnmatch.h>
#include <locale.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

Object object_of(const struct dl_phdr_info *info) {
    static const Elf64_Dyn none = {DT_NULL};
    Object object = {info->dlpi_name, info->dlpi_addr, info->dlpi_phdr, info->dlpi_phdr + info->dlpi_phnum, &none};
    for (const Elf64_Phdr *part = object.parts; part < object.parts_end; part++)
        if (part->p_type == PT_DYNAMIC) object.entries = (void *)(object.base + part->p_vaddr);
    size_t bytes[2] = {0};
    const Elf64_Dyn *entry = object.entries;
    for (; entry->d_tag != DT_NULL; entry++) {
        uintptr_t value = entry->d_un.d_val;
        /* The loader adds the base to addresses, unless it cannot write to them. */
        const void *address = (void *)(value + (value < object.base ? object.base : 0));
        switch (entry->d_tag) {
        case DT_SYMTAB: object.symbols = address; break;
        case DT_STRTAB: object.names = address; break;
        case DT_VERSYM: object.versions = address; break;
        case DT_VERDEF: object.defined_versions = address; break;
        case DT_VERNEED: object.needed_versions = address; break;
        case DT_GNU_HASH: object.gnu_hash = address; break;
        case DT_HASH: object.hash = address; break;
        case DT_RELA: object.relocations[0].start = address; break;
        case DT_JMPREL: object.relocations[1].start = address; break;
        case DT_INIT: case DT_INIT_ARRAY: object.has_constructors = true; break;
        case DT_RELASZ: bytes[0] = value; break;
        case DT_PLTRELSZ: bytes[1] = value; break;
        }
    }
    object.last_entry = entry;
    for (int i = 0; i < 2; i++) object.relocations[i].end = object.relocations[i].start + bytes[i] / sizeof(Elf64_Rela);
    return object;
}

typedef struct {
    uintptr_t address;
    Object *found;
} Search;

static int holds(struct dl_phdr_info *info, size_t size, void *argument) {
    Search *search = argument;
    for (const Elf64_Phdr *part = info->dlpi_phdr; part < info->dlpi_phdr + info->dlpi_phnum; part++)
        if (part->p_type == PT_LOAD && search->address - info->dlpi_addr - part->p_vaddr < part->p_memsz) {
            *search->found = object_of(info);
            return 1;
        }
    return 0;
}

bool object_at(const void *address, Object *found) { return dl_iterate_phdr(holds, &(Search){(uintptr_t)address, found}); }

void objects_add(Objects *list, Object object) {
    if (!(list->items = reallocarray(list->items, list->count + 1, sizeof object))) abort();
    list->items[list->count++] = object;
}

static int add_each(struct dl_phdr_info *info, size_t size, void *list) {
    objects_add(list, object_of(info));
    return 0;
}

Objects objects_loaded(void) {
    Objects all = {0};
    dl_iterate_phdr(add_each, &all);
    return all;
}

bool objects_define(const Objects *list, const char *name, const char *version) {
    EACH(each, list) for (const Elf64_Sym *entry = NULL; (entry = object_find(each, name, entry));) {
        const char *its = version ? object_version(each, entry) : NULL;
        if (!version || (its && !strcmp(its, version))) return true;
    }
    return false;
}

/* By bytes, or what it allocates would depend on the host's locale, and move a model's blocks. */
bool matches(const char *pattern, const char *text) {
    locale_t before = uselocale(newlocale(LC_ALL_MASK, "C", NULL)); /* which is libc's own, and needs no freeing */
    bool does = !fnmatch(pattern, text, FNM_EXTMATCH);
    uselocale(before);
    return does;
}

bool path_is_a_models(const char *path) { return path && matches("*/unit-*/fmu/*", path); }

/* The loader's name for the program itself is empty. */
bool path_is_brought(const char *path) { return *path && (*path != '/' || path_is_a_models(path)); }

bool path_is_brought_with(const char *path, const char *other) {
    if (!path_is_a_models(path) || !path_is_a_models(other)) return path_is_brought(path);
    return !strncmp(path, other, strstr(strstr(path, "/unit-"), "/fmu/") - path + 1);
}

void *look_up(void *handle, const char *name, const char *version) {
    void *found = version ? dlvsym(handle, name, version) : dlsym(handle, name);
    dlerror();
    return found;
}

/* Both kinds of hash table begin with their number of buckets. A bucket has the index of its first symbol, or 0. */
static uint32_t count_buckets(const Object *object) {
    return object->gnu_hash ? object->gnu_hash[0] : object->hash ? object->hash[0] : 0;
}

static const uint32_t *buckets(const Object *object) {
    return object->gnu_hash ? object->gnu_hash + 4 + 2 * object->gnu_hash[2] : object->hash + 2;
}

static uint32_t next_in_bucket(const Object *object, uint32_t index) {
    const uint32_t *chains = buckets(object) + count_buckets(object);
    if (!object->gnu_hash) return chains[index];
    return chains[index - object->gnu_hash[1]] & 1 ? 0 : index + 1;
}

static uint32_t first_in_bucket(const Object *object, const char *name) {
    uint32_t gnu = 5381, old = 0;
    for (const unsigned char *each = (const void *)name; *each; each++) {
        gnu = gnu * 33 + *each;
        old = (old << 4) + *each;
        old = (old ^ (old >> 24 & 0xf0)) & 0x0fffffff;
    }
    return count_buckets(object) ? buckets(object)[(object->gnu_hash ? gnu : old) % count_buckets(object)] : 0;
}

const Elf64_Sym *object_find(const Object *object, const char *name, const Elf64_Sym *after) {
    uint32_t index = after ? next_in_bucket(object, after - object->symbols) : first_in_bucket(object, name);
    for (; index; index = next_in_bucket(object, index)) {
        const Elf64_Sym *symbol = object->symbols + index;
        bool has_value = symbol->st_value || (ELF64_ST_TYPE(symbol->st_info) == STT_TLS && symbol->st_shndx != SHN_UNDEF);
        if (has_value && !strcmp(object->names + symbol->st_name, name)) return symbol;
    }
    return NULL;
}

bool object_defines(const Object *object, bool (*is_sought)(const Object *, const Elf64_Sym *, const void *), const void *argument) {
    for (uint32_t bucket = 0; bucket < count_buckets(object); bucket++)
        for (uint32_t index = buckets(object)[bucket]; index; index = next_in_bucket(object, index))
            if (object->symbols[index].st_value && is_sought(object, object->symbols + index, argument)) return true;
    return false;
}

static bool is_found_from(const Object *object, const Elf64_Sym *symbol, const void *handle) {
    if (ELF64_ST_TYPE(symbol->st_info) == STT_GNU_IFUNC) return false; /* looking it up would run its resolver */
    return dlsym((void *)handle, object->names + symbol->st_name) == (void *)(object->base + symbol->st_value);
}

bool object_is_global(const Object *object) { return object_defines(object, is_found_from, dlopen(NULL, RTLD_NOW)); }

/* The lists of versions are linked by offsets, and end with 0. */
static const void *linked(const void *from, uint32_t offset) { return offset ? (const char *)from + offset : NULL; }

const char *object_version(const Object *object, const Elf64_Sym *symbol) {
    unsigned index = object->versions ? object->versions[symbol - object->symbols] & 0x7fff : 0;
    if (index <= VER_NDX_GLOBAL) return NULL;
    for (const Elf64_Verdef *each = object->defined_versions; each; each = linked(each, each->vd_next))
        if (each->vd_ndx == index) return object->names + ((const Elf64_Verdaux *)linked(each, each->vd_aux))->vda_name;
    for (const Elf64_Verneed *file = object->needed_versions; file; file = linked(file, file->vn_next))
        for (const Elf64_Vernaux *each = linked(file, file->vn_aux); each; each = linked(each, each->vna_next))
            if ((each->vna_other & 0x7fff) == index) return object->names + each->vna_name;
    return NULL;
}

bool object_needs(const Object *object, const Object *other) {
    for (const Elf64_Dyn *entry = object->entries; entry < object->last_entry; entry++)
        if (entry->d_tag == DT_NEEDED || entry->d_tag == DT_AUXILIARY || entry->d_tag == DT_FILTER)
            if (!strcmp(basename(object->names + entry->d_un.d_val), basename(other->path))) return true;
    return false;
}

static bool is_among(const Objects *list, const Object *object) {
    EACH(each, list) if (each->entries == object->entries) return true;
    return false;
}

/* Breadth first, from the library that was asked for. Each of the others was loaded after one that needs it. */
Objects object_search_order(const Object *object) {
    Objects all = objects_loaded(), near = {0}, order = {0};
    EACH(each, &all) if (!path_is_brought(each->path) || path_is_brought_with(each->path, object->path)) objects_add(&near, *each);
    const Object *first = NULL;
    for (size_t i = near.count; i--;)
        if (first ? object_needs(near.items + i, first) : near.items[i].entries == object->entries) first = near.items + i;
    objects_add(&order, first ? *first : *object);
    for (size_t i = 0; i < order.count; i++)
        for (const Elf64_Dyn *entry = order.items[i].entries; entry->d_tag != DT_NULL; entry++) {
            if (entry->d_tag != DT_NEEDED) continue;
            const char *file = basename(order.items[i].names + entry->d_un.d_val);
            EACH(each, &near) if (!strcmp(file, basename(each->path))) {
                if (!is_among(&order, each)) objects_add(&order, *each);
                break;
            }
        }
    free(all.items), free(near.items);
    return order;
}

bool object_came_with_a_model(const Object *object) {
    if (path_is_a_models(object->path)) return true;
    Objects order = object_search_order(object);
    bool did = path_is_a_models(order.items[0].path);
    free(order.items);
    return did;
}

static int protection(const Object *object, uintptr_t address, uintptr_t page_mask) {
    int allowed = PROT_READ;
    for (const Elf64_Phdr *part = object->parts; part < object->parts_end; part++) {
        uintptr_t start = object->base + part->p_vaddr, end = start + part->p_memsz;
        if (part->p_type == PT_GNU_RELRO && address >= (start & page_mask) && address < (end & page_mask)) return PROT_READ;
        if (part->p_type == PT_LOAD && address >= start && address < end)
            allowed |= (part->p_flags & PF_W ? PROT_WRITE : 0) | (part->p_flags & PF_X ? PROT_EXEC : 0);
    }
    return allowed;
}

void object_write(const Object *object, const void *word, uintptr_t value) {
    uintptr_t page_mask = -(uintptr_t)getpagesize(), page = (uintptr_t)word & page_mask;
    size_t bytes = (uintptr_t)word + sizeof value - page;
    int allowed = protection(object, (uintptr_t)word, page_mask);
    if (!(allowed & PROT_WRITE) && mprotect((void *)page, bytes, allowed | PROT_WRITE)) abort();
    memcpy((void *)word, &value, sizeof value);
    if (!(allowed & PROT_WRITE)) mprotect((void *)page, bytes, allowed);
}

void object_refuse(const char *path, const char *name, const char *problem, const char *more) {
    dprintf(STDERR_FILENO, "%s uses %s, which both the model and the process define, and %s%s\n", path, name, problem, more);
    _exit(UNBOUND_STATUS);
}
