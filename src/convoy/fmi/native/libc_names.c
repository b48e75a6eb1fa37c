/* A model's own definitions come first, but some are not meant to replace libc's:
 *
 * - Old C declares `char *optarg;` without `extern`, and expects libc's `getopt` to set it.
 * - A weak `exp2` or `pthread_mutex_lock` stands in only where there is no real one.
 * - A `cbrt` may wrap libm's, which RTLD_NEXT finds only if the library is linked to libm.
 *
 * RTLD_DEEPBIND searches breadth first, so libc precedes a library that a C model needs only through another.
 * Such a library's definitions are first put ahead of libc's and libm's, and then the same exceptions hold.
 * If it is installed on the host, that is done for fewer names: see `is_a_namesake`.
 */
#define _GNU_SOURCE
#include "libc_names.h"
#include "own_names.h"

#include <dlfcn.h>
#include <gnu/lib-names.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <unistd.h>

#define GETOPT "@(?(__posix_)getopt?(_long|_long_only)|argp_parse)"
#define STDIO "?(__|__isoc??_)?(v)f@(printf|puts|putc|write|flush|gets|getc|read|scanf)?(_chk|_unlocked)"
#define TZSET "@(tzset|mktime|localtime?(_r)|ctime?(_r))"

enum { OLD_VERSION = 0x8000 }; /* a flag of a symbol's version */

/* Each is libc's if it has that size, and the model takes one of those functions from libc. */
static struct Variable {
    const char *name;
    size_t bytes;
    const char *functions;
    bool is_plain_word; /* so a model may well mean its own */
    bool is_preset;     /* by libc as the process starts, so one that starts at 0 is libc's without any such call */
    void *address;      /* the process's */
} VARIABLES[] = {
    {"signgam", sizeof(int), "?(__)?(l)gamma?([fl])?(_finite)"},
    {"optarg", sizeof(char *), GETOPT},
    {"optind", sizeof(int), GETOPT},
    {"opterr", sizeof(int), GETOPT},
    {"optopt", sizeof(int), GETOPT},
    {"stdin", sizeof(void *), STDIO, .is_preset = true},
    {"stdout", sizeof(void *), STDIO, .is_preset = true},
    {"stderr", sizeof(void *), STDIO, .is_preset = true},
    {"environ", sizeof(char **), "@(@(get|set|put|unset)env|exec[lv]*|posix_spawn?(p))", .is_preset = true},
    {"program_invocation_name", sizeof(char *), "*"},
    {"program_invocation_short_name", sizeof(char *), "*"},
    {"tzname", sizeof(char *[2]), TZSET},
    {"timezone", sizeof(long), TZSET, true},
    {"daylight", sizeof(int), TZSET, true},
};

static Object libc, libm;
static void *libm_handle;
static unsigned long long loads_judged;

bool libc_name_is_standard(const char *name) {
    if (object_find(&libm, name, NULL)) /* ISO C leaves these to programs */
        return !matches("@([jy][01n]|gamma|drem|exp10|pow10|finite|scalb|significand)?([fl])", name);
    return matches("@(@(str|stp|mem|wcs|pthread_|getopt)*|*printf|opt@(arg|ind|err|opt)|std@(in|out|err)|bzero|bcopy)", name);
}

/* This library, and the others that its unit brings. The caller frees the items. */
static Objects family_of(const Object *object) {
    Objects all = objects_loaded(), family = {0};
    EACH(each, &all) if (each->entries == object->entries || path_is_brought_with(each->path, object->path)) objects_add(&family, *each);
    free(all.items);
    return family;
}

static bool is_libc_or_libm(const Object *object) { return object->entries == libc.entries || object->entries == libm.entries; }

static bool is_behind_libc(const Object *object) {
    if (!path_is_brought(object->path) && !object_came_with_a_model(object)) return false;
    Objects order = object_search_order(object);
    bool has_passed = false, is_behind = false;
    EACH(each, &order) has_passed |= is_libc_or_libm(each), is_behind |= has_passed && each->entries == object->entries;
    free(order.items);
    return is_behind;
}

static bool allocates(const Object *owner, const char *name) {
    return object_find(owner, "malloc", NULL) && matches("*@(alloc*|memalign|free|dup|realpath|asprintf)", name);
}

/* A weak definition yields to any that a program could mean, and an allocator's functions cannot take libc's blocks. */
static bool yields(const Object *owner, const Elf64_Sym *entry, const char *name) {
    if (allocates(owner, name)) return true;
    if (ELF64_ST_BIND(entry->st_info) != STB_WEAK) return false;
    return object_find(&libm, name, NULL) ? libc_name_is_standard(name) : look_up(libm_handle, name, NULL) != NULL;
}

/* Whether a definition only happens to have a name of libc or libm: a variable `index`, a `gamma`, or a `step`, which libc
 * keeps for old programs alone. Any other may replace libc's, and share its state with callers that stay bound to that. */
static bool is_a_namesake(const Object *owner, const Elf64_Sym *entry, const char *name) {
    const Elf64_Sym *libms = object_find(&libm, name, NULL), *theirs = libms ? libms : object_find(&libc, name, NULL);
    if (!theirs || ELF64_ST_TYPE(theirs->st_info) == STT_OBJECT || object_version(owner, entry)) return false;
    if (ELF64_ST_TYPE(entry->st_info) == STT_OBJECT) return true;
    return libms ? !libc_name_is_standard(name) : matches("@(step|advance)", name);
}

/* The model's library whose definition the loader would have found, but for libc's or libm's. */
static const Object *overtaken(const Objects *order, const char *name) {
    bool has_passed = false;
    EACH(each, order) {
        const Elf64_Sym *entry = object_find(each, name, NULL);
        if (entry && is_libc_or_libm(each)) has_passed = true;
        else if (entry && !(has_passed && yields(each, entry, name)))
            return has_passed && (path_is_brought(each->path) || is_a_namesake(each, entry, name)) ? each : NULL;
    }
    return NULL;
}

/* Whether libc_names_put_last takes this reference from libc, which it may not have done yet. */
static bool is_redirected(const Object *object, const Elf64_Sym *symbol) {
    if (own_names_come_first || object_version(object, symbol)) return false;
    Objects order = object_search_order(object);
    bool is = overtaken(&order, object->names + symbol->st_name);
    free(order.items);
    return is;
}

static bool takes_from_libc(const Object *object, const Objects *family, const char *functions) {
    EACH_RELOCATION(each, object) {
        const Elf64_Sym *symbol = object->symbols + ELF64_R_SYM(each->r_info);
        const char *name = object->names + symbol->st_name;
        if (!*name || !HOLDS_ADDRESS(ELF64_R_TYPE(each->r_info)) || !matches(functions, name)) continue;
        void **slot = (void **)(object->base + each->r_offset); /* which may not be bound yet */
        if (!objects_define(family, name, NULL) || (*slot == look_up(RTLD_DEFAULT, name, NULL) && !is_redirected(object, symbol))) return true;
    }
    return false;
}

static bool is_libcs_variable(const Object *object, const struct Variable *variable, const void *bound) {
    Dl_info info;
    const Elf64_Sym *own;
    if (bound == variable->address) return false;
    if (bound == look_up(libm_handle, variable->name, NULL)) return true; /* libc itself uses the executable's copy */
    if (!dladdr1(bound, &info, (void **)&own, RTLD_DL_SYMENT) || !own) return false;
    if (ELF64_ST_TYPE(own->st_info) != STT_OBJECT || own->st_size != variable->bytes) return false;
    bool is_zero = !memcmp(bound, &(long[2]){0}, variable->bytes), is_libcs = false;
    if (variable->is_preset && is_zero) return true;
    if (variable->is_plain_word && !is_zero) return false;
    Objects family = family_of(object);
    EACH(each, &family) if (takes_from_libc(each, &family, variable->functions)) {
        if (variable->is_plain_word)
            object_refuse(object->path, variable->name, "libc's may be meant; declare it extern, or rename it. It is set by a call in ", each->path);
        is_libcs = true;
    }
    free(family.items);
    return is_libcs;
}

static bool has_rival(const Object *object, const char *name) {
    Objects family = family_of(object);
    bool has = false;
    EACH(each, &family) {
        const Elf64_Sym *entry = each->entries == object->entries ? NULL : object_find(each, name, NULL);
        has |= entry && ELF64_ST_BIND(entry->st_info) != STB_WEAK;
    }
    free(family.items);
    return has;
}

static bool is_function(const Elf64_Sym *entry) {
    return ELF64_ST_TYPE(entry->st_info) == STT_FUNC || ELF64_ST_TYPE(entry->st_info) == STT_GNU_IFUNC;
}

static bool is_weak_function(const Elf64_Sym *entry) {
    return entry && ELF64_ST_BIND(entry->st_info) == STB_WEAK && is_function(entry);
}

static const Elf64_Sym *unversioned(const Object *owner, const char *name) {
    const Elf64_Sym *entry = object_find(owner, name, NULL);
    return entry && !object_version(owner, entry) ? entry : NULL;
}

/* Unless another unit brings it. */
static bool is_near(const Object *other, const Object *object) {
    return !path_is_brought(other->path) || path_is_brought_with(other->path, object->path);
}

static bool has_stand_in(const Object *object, const char *name) {
    Objects all = objects_loaded();
    bool has = false;
    EACH(each, &all) has |= is_near(each, object) && is_weak_function(unversioned(each, name));
    free(all.items);
    return has;
}

const char *libc_names_put_last(const Object *object, const char *too_late) {
    if (!libm_handle) return NULL; /* this module has start-up code too */
    const char *rebound = NULL;
    Objects order = {0};
    EACH_RELOCATION(each, object) {
        const Elf64_Sym *symbol = object->symbols + ELF64_R_SYM(each->r_info);
        const char *name = object->names + symbol->st_name;
        unsigned type = ELF64_R_TYPE(each->r_info);
        if (!*name || *name == '_' || !strcmp(name, "environ") || ELF64_ST_VISIBILITY(symbol->st_other) != STV_DEFAULT) continue;
        if (object_version(object, symbol)) continue; /* the linker chose */
        if (!object_find(&libc, name, NULL) && !object_find(&libm, name, NULL)) continue;
        if (!order.count) order = object_search_order(object);
        const Object *owner = overtaken(&order, name);
        if (!owner) continue;
        const Elf64_Sym *entry = object_find(owner, name, NULL);
        unsigned kind = ELF64_ST_TYPE(entry->st_info);
        bool is_call = IS_CALL(type) || ELF64_ST_TYPE(symbol->st_info) == STT_FUNC;
        if (is_call && (kind == STT_OBJECT || kind == STT_TLS)) continue;
        if (!HOLDS_ADDRESS(type) || kind == STT_TLS) object_refuse(object->path, name, "it is thread-local; rename or hide it", "");
        if (too_late) object_refuse(object->path, name, too_late, "");
        uintptr_t address = owner->base + entry->st_value;
        if (kind == STT_GNU_IFUNC) address = ((uintptr_t (*)(uint64_t))address)(getauxval(AT_HWCAP));
        object_write(object, (void *)(object->base + each->r_offset), address + each->r_addend);
        rebound = name;
    }
    free(order.items);
    return rebound;
}

/* Inlined, its variables would forbid its caller's tail call. */
__attribute__((noinline)) static bool wraps_libms(const void *code, const char *name) {
    Object caller;
    if (!object_at(code, &caller) || !object_find(&caller, name, NULL) || has_rival(&caller, name)) return false;
    return object_find(&libm, name, NULL) || (object_find(&libc, name, NULL) && is_behind_libc(&caller));
}

/* These must end in tail calls: dlsym searches from the library that its return address lies in. */
static void *dlsym_with_libm(void *handle, const char *name) {
    return dlsym(handle == RTLD_NEXT && wraps_libms(__builtin_return_address(0), name) ? libm_handle : handle, name);
}

static void *dlvsym_with_libm(void *handle, const char *name, const char *version) {
    return dlvsym(handle == RTLD_NEXT && wraps_libms(__builtin_return_address(0), name) ? libm_handle : handle, name, version);
}

static void *meant(const Object *object, const Elf64_Sym *symbol, const void *bound) {
    const char *name = object->names + symbol->st_name;
    if (ELF64_ST_TYPE(symbol->st_info) != STT_FUNC)
        for (const struct Variable *each = VARIABLES; each < VARIABLES + sizeof VARIABLES / sizeof *each; each++)
            if (!strcmp(name, each->name)) return is_libcs_variable(object, each, bound) ? each->address : NULL;
    bool is_import = symbol->st_shndx == SHN_UNDEF;
    void *with_libm = !strcmp(name, "dlsym") ? (void *)dlsym_with_libm : !strcmp(name, "dlvsym") ? (void *)dlvsym_with_libm : NULL;
    if (is_import && with_libm) return !object_needs(object, &libm) || is_behind_libc(object) ? with_libm : NULL;
    if (!*name || *name == '_' || !(is_import || is_weak_function(symbol))) return NULL;
    if (is_import && !object_find(&libc, name, NULL) && !object_find(&libm, name, NULL)) return NULL;
    if (!libc_name_is_standard(name) || (is_import && !has_stand_in(object, name)) || has_rival(object, name)) return NULL;
    return look_up(libm_handle, name, is_import ? object_version(object, symbol) : NULL); /* or libc's */
}

static bool is_definition_of(const char *name, const void *address) {
    Object owner;
    if (object_at(address, &owner))
        for (const Elf64_Sym *entry = NULL; (entry = object_find(&owner, name, entry));)
            if (owner.base + entry->st_value == (uintptr_t)address) return true;
    return false;
}

void libc_names_restore(const Object *object) {
    if (!libm_handle) return; /* this module has start-up code too */
    EACH_RELOCATION(each, object) {
        if (!HOLDS_ADDRESS(ELF64_R_TYPE(each->r_info))) continue;
        char **slot = (char **)(object->base + each->r_offset);
        const Elf64_Sym *symbol = object->symbols + ELF64_R_SYM(each->r_info);
        char *bound = *slot - each->r_addend, *address = meant(object, symbol, bound);
        if (!address || address == bound) continue;
        /* A call may not be bound yet. A pointer may have been changed by a constructor. */
        if (IS_CALL(ELF64_R_TYPE(each->r_info)) || is_definition_of(object->names + symbol->st_name, bound))
            object_write(object, slot, (uintptr_t)(address + each->r_addend));
    }
}

/* A function that libc or libm has for new programs. */
static bool is_offered(const Object *part, const char *name) {
    for (const Elf64_Sym *entry = NULL; (entry = object_find(part, name, entry));)
        if (is_function(entry) && !(part->versions[entry - part->symbols] & OLD_VERSION)) return true;
    return false;
}

static bool has_such_a_name(const Object *owner, const Elf64_Sym *entry, const void *pattern) {
    return matches(pattern, owner->names + entry->st_name);
}

/* is_libcs_variable decides once, by the functions that are in use by then. */
static bool may_be_set_later(const Object *owner, const Elf64_Sym *entry, const char *name) {
    bool may = false;
    for (const struct Variable *each = VARIABLES; each < VARIABLES + sizeof VARIABLES / sizeof *each; each++) {
        if (strcmp(name, each->name) || each->is_preset || entry->st_size != each->bytes || is_function(entry)) continue;
        for (const Elf64_Phdr *part = owner->parts; part < owner->parts_end; part++) /* it must start at 0 */
            may |= part->p_type == PT_LOAD && entry->st_value - part->p_vaddr - part->p_filesz < part->p_memsz - part->p_filesz;
        Objects family = family_of(owner);
        EACH(user, &family) may &= !takes_from_libc(user, &family, each->functions) && !object_defines(user, has_such_a_name, each->functions);
        free(family.items);
    }
    return may;
}

/* The rules of symbols.py that need no order of search, for the libraries that intake cannot see. */
static const char *doubt_about(const Object *owner, const char *name) {
    const Elf64_Sym *entry = unversioned(owner, name);
    if (is_weak_function(entry) && (is_offered(&libc, name) || is_offered(&libm, name)) && !libc_name_is_standard(name) && !allocates(owner, name))
        return "but weakly, so either may be meant; rename it, or remove it if it is a stand-in";
    if (entry && own_names_come_first && may_be_set_later(owner, entry, name))
        return "and a library that is loaded later may set theirs; declare it extern, or rename it";
    return NULL;
}

static void judge(const Object *object, const Objects *all) {
    EACH_RELOCATION(each, object) {
        const Elf64_Sym *symbol = object->symbols + ELF64_R_SYM(each->r_info);
        const char *name = object->names + symbol->st_name, *doubt;
        if (!*name || *name == '_' || object_version(object, symbol)) continue;
        if (object_find(&libc, name, NULL) || object_find(&libm, name, NULL))
            EACH(owner, all) if (is_near(owner, object) && (doubt = doubt_about(owner, name))) {
                dprintf(STDERR_FILENO, "\n%s defines \"%s\", as libc or libm does, %s\n", owner->path, name, doubt);
                _exit(UNBOUND_STATUS);
            }
    }
}

/* The loader adds to the end of its list, and takes nothing off it during this call. */
static int judge_the_newest(struct dl_phdr_info *info, size_t size, void *unused) {
    size_t newest = loads_judged ? info->dlpi_adds - loads_judged : 0;
    Objects all = newest ? objects_loaded() : (Objects){0};
    loads_judged = info->dlpi_adds;
    EACH(each, &all) if (each - all.items + newest >= all.count) judge(each, &all);
    free(all.items);
    return 1;
}

void libc_names_judge(void) {
    if (libc.entries) dl_iterate_phdr(judge_the_newest, NULL);
}

void libc_names_begin(void) {
    libm_handle = dlopen(LIBM_SO, RTLD_NOW);
    for (struct Variable *each = VARIABLES; each < VARIABLES + sizeof VARIABLES / sizeof *each; each++)
        each->address = look_up(RTLD_DEFAULT, each->name, NULL);
    if (!object_at(dlsym(libm_handle, "cbrt"), &libm) || !object_at(dlsym(libm_handle, "gnu_get_libc_version"), &libc)) abort();
    libc_names_judge(); /* the first call only notes what the process has */
}
