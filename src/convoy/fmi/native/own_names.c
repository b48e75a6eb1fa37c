/* The loader looks for a name in the process's libraries, then in those loaded with RTLD_GLOBAL, and then in the library
 * that was asked for and all that it needs. Python models rely on that order, which RTLD_DEEPBIND would upset, but its
 * first part gives them libm's `gamma` for their own. So where the process and the model both have a name, the loader is
 * asked again with the process's definitions hidden, and its answer replaces the first.
 *
 * That must happen after relocation and before any constructor. The start-up code that compilers give each library
 * (glibc's crti.S) calls `__gmon_start__` just then, whoever loads it, with the loader's lock held.
 */
#define _GNU_SOURCE
#include "own_names.h"
#include "object.h"

#include <dlfcn.h>
#include <regex.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <unistd.h>

#define EXPORTED __attribute__((visibility("default")))
#define EACH(each, list) for (const Object *each = (list)->items; each < (list)->items + (list)->count; each++)

typedef struct {
    Object *items;
    size_t count;
} Objects;

bool own_names_come_first;
static Objects process; /* what was global before the model came */
static regex_t never_own;
static void *program; /* as a handle, it stands for all that is global */
static unsigned long long loads_seen;

static void add(Objects *list, Object object) {
    if (!(list->items = reallocarray(list->items, list->count + 1, sizeof object))) abort();
    list->items[list->count++] = object;
}

static int add_unless_the_processs(struct dl_phdr_info *info, size_t size, void *list) {
    loads_seen = info->dlpi_adds;
    EACH(each, &process) if (each->parts == info->dlpi_phdr) return 0;
    if (info->dlpi_addr != getauxval(AT_SYSINFO_EHDR)) add(list, object_of(info));
    return 0;
}

/* In the order of loading. The caller frees the items. */
static Objects list_others(void) {
    Objects others = {0};
    dl_iterate_phdr(add_unless_the_processs, &others);
    return others;
}

/* The mark is in a word that the loader ignores, so a library that is closed and loaded again has none. */
static bool is_new(const Object *object) { return object->last_entry->d_un.d_val != (uintptr_t)&process; }
static void mark(const Object *object) { object_write(object, &object->last_entry->d_un, (uintptr_t)&process); }

/* Whether dlopen was asked for this new library, which then leads those that were loaded with it. */
static bool leads(const Objects *others, const Object *object) {
    EACH(each, others) if (is_new(each) && object_needs(each, object)) return false;
    return true;
}

static struct link_map *holder(const void *address) {
    Dl_info info;
    struct link_map *map;
    return dladdr1(address, &info, (void **)&map, RTLD_DL_LINKMAP) ? map : NULL;
}

/* dlsym with the process's definitions hidden. The loader passes over an entry whose value is 0. */
static char *find_own(void *handle, const char *name, const char *version, size_t hidden_in) {
    if (hidden_in == process.count) return version ? dlvsym(handle, name, version) : dlsym(handle, name);
    const Object *object = process.items + hidden_in;
    const Elf64_Sym *entry = object_find(object, name, NULL);
    if (!entry || !entry->st_value) return find_own(handle, name, version, hidden_in + 1);
    uintptr_t value = entry->st_value;
    object_write(object, &entry->st_value, 0);
    char *found = find_own(handle, name, version, hidden_in);
    object_write(object, &entry->st_value, value);
    return found;
}

/* With that version, if one is given. */
static bool any_defines(const Objects *list, const char *name, const char *version) {
    EACH(each, list) for (const Elf64_Sym *entry = NULL; (entry = object_find(each, name, entry));) {
        const char *its = version ? object_version(each, entry) : NULL;
        if (!version || (its && !strcmp(its, version))) return true;
    }
    return false;
}

static _Noreturn void refuse(const Object *object, const char *name, const char *problem, const char *more) {
    dprintf(STDERR_FILENO, "%s uses %s, which both the model and the process define, and %s%s\n", object->path, name, problem, more);
    _exit(EXIT_FAILURE);
}

/* The linker saw only the process's definition, so nothing tells whether the author meant that one. */
static void refuse_if_in_doubt(const Objects *others, const Object *object, const char *name, bool is_call) {
    const char *global = path_is_brought(object->path) ? find_own(program, name, NULL, 0) : NULL;
    const struct link_map *map = global ? holder(global) : NULL;
    EACH(each, others) {
        const Elf64_Sym *entry = map && map->l_ld == each->entries ? object_find(each, name, NULL) : NULL;
        if (entry && path_is_brought(each->path) && !(is_call && ELF64_ST_TYPE(entry->st_info) == STT_OBJECT))
            refuse(object, name, "was linked to the process's; rename or hide the one that RTLD_GLOBAL shares from ", each->path);
    }
}

/* Without it, its constructors may have run before another library's start-up code. */
static bool has_start_up_code(const Object *object) {
    EACH_RELOCATION(each, object)
        if (!strcmp(object->names + object->symbols[ELF64_R_SYM(each->r_info)].st_name, "__gmon_start__")) return true;
    return false;
}

static void rebind(const Objects *others, const Object *object, const Object *leader, bool is_late) {
    EACH_RELOCATION(each, object) {
        const Elf64_Sym *symbol = object->symbols + ELF64_R_SYM(each->r_info);
        const char *name = object->names + symbol->st_name;
        unsigned type = ELF64_R_TYPE(each->r_info);
        if (!*name || ELF64_ST_VISIBILITY(symbol->st_other) != STV_DEFAULT) continue;
        if (!any_defines(&process, name, NULL) || !any_defines(others, name, NULL)) continue;
        if (!regexec(&never_own, name, 0, NULL, 0)) continue;
        const char *version = object_version(object, symbol);
        if (!any_defines(others, name, version)) { /* as y1@GLIBC_2.2.5 */
            refuse_if_in_doubt(others, object, name, IS_CALL(type));
            continue;
        }
        char *global = find_own(program, name, version, 0), *local = find_own(holder(leader->entries), name, version, 0);
        char **slot = (char **)(object->base + each->r_offset);
        if (!(global || local) || (local && *slot == local + each->r_addend)) continue; /* as after RTLD_DEEPBIND */
        if (!HOLDS_ADDRESS(type)) refuse(object, name, "it is thread-local; rename or hide it", "");
        if (is_late || !has_start_up_code(object))
            refuse(object, name, "lacks the usual start-up code; link it without -nostartfiles, -nostdlib or -init", "");
        object_write(object, slot, (uintptr_t)((global ? global : local) + each->r_addend));
    }
}

/* Of the new libraries, only those of a dlopen that is under way cannot have run yet. */
static void rebind_new(bool is_loading) {
    Objects others = list_others();
    const Object *leader = NULL, *last_leader = NULL;
    EACH(each, &others) if (is_new(each) && leads(&others, each)) leader = leader ? leader : each, last_leader = each;
    EACH(each, &others) if (is_new(each)) {
        if (!leader || leads(&others, each)) leader = each; /* libraries that need each other have no other */
        rebind(&others, each, leader, !is_loading || (last_leader && leader != last_leader));
    }
    EACH(each, &others) if (is_new(each)) mark(each);
    free(others.items);
    dlerror();
}

static int has_more_loads(struct dl_phdr_info *info, size_t size, void *answer) {
    *(bool *)answer = info->dlpi_adds != loads_seen;
    return 1;
}

static bool has_loaded_more(void) {
    bool answer = false;
    if (own_names_come_first) dl_iterate_phdr(has_more_loads, &answer);
    return answer;
}

EXPORTED void __gmon_start__(void) {
    if (has_loaded_more()) rebind_new(true);
}

/* dlsym calls a resolver with the loader's lock held, so no other thread is halfway through a dlopen. */
static void (*look_for_missed(void))(void) {
    rebind_new(false);
    return __gmon_start__;
}
EXPORTED void convoy_look_for_missed(void) __attribute__((ifunc("look_for_missed")));

void own_names_follow_up(void) {
    if (has_loaded_more() && !dlsym(program, "convoy_look_for_missed")) abort();
}

void own_names_begin(const char *pattern) {
    if (own_names_come_first) return;
    program = dlopen(NULL, RTLD_NOW);
    Objects before = list_others();
    EACH(each, &before) {
        if (object_is_global(each)) add(&process, *each);
        else mark(each);
    }
    free(before.items);
    if (regcomp(&never_own, pattern, REG_EXTENDED | REG_NOSUB)) abort();
    if (!dlopen(holder(&process)->l_name, RTLD_NOW | RTLD_NOLOAD | RTLD_GLOBAL)) abort();
    own_names_come_first = true;
}
