/* The loader looks for a name in the process's libraries, then in those loaded with RTLD_GLOBAL, and then in the library
 * that was asked for and all that it needs. Python and plugins rely on that order, which RTLD_DEEPBIND would upset, but its
 * first part gives them libm's `gamma` for their own. So where the process and the model both have a name, the loader is
 * asked again with the process's definitions hidden, and its answer replaces the first.
 *
 * That must happen after relocation and before any constructor. The start-up code that compilers give each library
 * (glibc's crti.S) calls `__gmon_start__` just then, whoever loads it, with the loader's lock held.
 * A library with no constructors, as Intel's libimf.so, may lack that code. The first call of its dlopen serves for it too.
 * A C model and the libraries that it is linked to are put right from the same call, by libc_names.c.
 */
#define _GNU_SOURCE
#include "own_names.h"
#include "libc_names.h"
#include "loader.h"

#include <dlfcn.h>
#include <regex.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>

#define EXPORTED __attribute__((visibility("default")))
#define TOO_LATE "lacks the usual start-up code; link it without -nostartfiles, -nostdlib or -init"

/* A library that was rebound, and whose own start-up code has not called yet. If it never does, it may have run before. */
typedef struct Awaited {
    const Elf64_Dyn *entries;
    char *path, *name;
    struct Awaited *next;
} Awaited;

int __cxa_atexit(int (*)(void *), void *, const void *);

bool own_names_come_first, more_may_be_loaded;
static Objects process; /* what was global before the model came */
static regex_t never_own, allocating;
static Awaited *awaited;
static void *program; /* as a handle, it stands for all that is global */
static unsigned long long loads_seen;

static int add_unless_the_processs(struct dl_phdr_info *info, size_t size, void *list) {
    loads_seen = info->dlpi_adds;
    EACH(each, &process) if (each->parts == info->dlpi_phdr) return 0;
    if (info->dlpi_addr != getauxval(AT_SYSINFO_EHDR)) objects_add(list, object_of(info));
    return 0;
}

/* In the order of loading. The caller frees the items. */
static Objects list_others(void) {
    Objects others = {0};
    dl_iterate_phdr(add_unless_the_processs, &others);
    return others;
}

/* The mark is in a word that the loader ignores, so a library that is closed and loaded again has none. */
static const char SEEN, STARTED;
bool own_names_saw_start_up(const Object *object) { return object->last_entry->d_un.d_val == (uintptr_t)&STARTED; }
static bool is_new(const Object *object) { return object->last_entry->d_un.d_val != (uintptr_t)&SEEN && !own_names_saw_start_up(object); }
static void mark(const Object *object, const char *as) { object_write(object, &object->last_entry->d_un, (uintptr_t)as); }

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
    if (hidden_in == process.count) return look_up(handle, name, version);
    const Object *object = process.items + hidden_in;
    const Elf64_Sym *entry = object_find(object, name, NULL);
    if (!entry || !entry->st_value) return find_own(handle, name, version, hidden_in + 1);
    uintptr_t value = entry->st_value;
    object_write(object, &entry->st_value, 0);
    char *found = find_own(handle, name, version, hidden_in);
    object_write(object, &entry->st_value, value);
    return found;
}

/* The linker saw only the process's definition, so nothing tells whether the author meant that one. */
static void refuse_if_in_doubt(const Objects *others, const Object *object, const char *name, bool is_call) {
    const char *global = path_is_brought(object->path) && !libc_name_is_standard(name) ? find_own(program, name, NULL, 0) : NULL;
    const struct link_map *map = global ? holder(global) : NULL;
    EACH(each, others) {
        const Elf64_Sym *entry = map && map->l_ld == each->entries ? object_find(each, name, NULL) : NULL;
        if (entry && path_is_brought(each->path) && !(is_call && ELF64_ST_TYPE(entry->st_info) == STT_OBJECT))
            object_refuse(object->path, name, "was linked to the process's; rename or hide the one that RTLD_GLOBAL shares from ", each->path);
    }
}

static void await_start_up(const Object *object, const char *name) {
    for (const Awaited *each = awaited; each; each = each->next)
        if (each->entries == object->entries) return;
    Awaited *new = malloc(sizeof *new);
    if (!new) abort();
    *new = (Awaited){object->entries, strdup(object->path), strdup(name), awaited};
    awaited = new;
}

/* A library without constructors can only have been run by those of another that was loaded with it. */
static void await_constructors(const Objects *loaded, const char *name) {
    EACH(each, loaded) if (is_new(each) && each->has_constructors) await_start_up(each, name);
}

static void note_start_up(const Object *object) {
    Awaited **link = &awaited;
    while (*link && (*link)->entries != object->entries) link = &(*link)->next;
    Awaited *done = *link;
    if (!done) return;
    *link = done->next;
    free(done->path), free(done->name), free(done);
}

/* The `strdup` of an allocator gives blocks that libc's `free` cannot take. */
static bool is_an_allocators(const char *name, const void *address) {
    Object owner;
    return !regexec(&allocating, name, 0, NULL, 0) && object_at(address, &owner) && object_find(&owner, "malloc", NULL);
}

/* Keeps a global library open until its user is closed, as the loader does for a name that it binds itself.
 * The user's exit handlers are filed under its `__dso_handle`, a word that points to itself. Without one it is for good. */
static void keep_open(const Object *user, const void *address) {
    Object owner;
    void *handle = object_at(address, &owner) && !is_new(&owner) ? dlopen(owner.path, RTLD_LAZY | RTLD_NOLOAD) : NULL;
    if (handle) EACH_RELOCATION(each, user) if (!ELF64_R_SYM(each->r_info) && each->r_offset == (Elf64_Addr)each->r_addend) {
        __cxa_atexit(dlclose, handle, (void *)(user->base + each->r_offset));
        return;
    }
}

static void rebind(const Objects *others, const Object *object, const Object *leader, bool is_late) {
    EACH_RELOCATION(each, object) {
        const Elf64_Sym *symbol = object->symbols + ELF64_R_SYM(each->r_info);
        const char *name = object->names + symbol->st_name;
        unsigned type = ELF64_R_TYPE(each->r_info);
        if (!*name || ELF64_ST_VISIBILITY(symbol->st_other) != STV_DEFAULT) continue;
        if (!objects_define(&process, name, NULL) || !objects_define(others, name, NULL)) continue;
        if (!regexec(&never_own, name, 0, NULL, 0)) continue;
        const char *version = object_version(object, symbol);
        if (!objects_define(others, name, version)) { /* as y1@GLIBC_2.2.5 */
            refuse_if_in_doubt(others, object, name, IS_CALL(type));
            continue;
        }
        char *global = find_own(program, name, version, 0), *local = find_own(holder(leader->entries), name, version, 0);
        char **slot = (char **)(object->base + each->r_offset);
        if (!(global || local) || (local && *slot == local + each->r_addend)) continue; /* as after RTLD_DEEPBIND */
        if (is_an_allocators(name, global ? global : local)) continue;
        if (!HOLDS_ADDRESS(type)) object_refuse(object->path, name, "it is thread-local; rename or hide it", "");
        if (is_late) object_refuse(object->path, name, TOO_LATE, "");
        if (object->has_constructors) await_start_up(object, name);
        else await_constructors(others, name);
        if (global) keep_open(object, global);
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
        bool came_alone = !each->has_constructors && each < leader; /* ahead of one that needs it */
        rebind(&others, each, leader, !is_loading || came_alone || (last_leader && leader != last_leader));
    }
    EACH(each, &others) if (is_new(each)) {
        if (is_loading && !each->has_constructors) libc_names_restore(each);
        mark(each, &SEEN);
    }
    free(others.items);
}

/* For RTLD_DEEPBIND: the `free` of an allocator that the host has installed cannot take what libc's `strdup` gives. */
static void pass_over_allocators(const Object *object) {
    Objects order = object_search_order(object);
    EACH(owner, &order) {
        if (object_find(owner, "gnu_get_libc_version", NULL)) break;
        if (object_find(owner, "malloc", NULL)) EACH_RELOCATION(each, object) {
            const char *name = object->names + object->symbols[ELF64_R_SYM(each->r_info)].st_name;
            const Elf64_Sym *entry = HOLDS_ADDRESS(ELF64_R_TYPE(each->r_info)) ? object_find(owner, name, NULL) : NULL;
            uintptr_t *slot = (uintptr_t *)(object->base + each->r_offset);
            if (!entry || *slot != owner->base + entry->st_value) continue;
            bool allocates = !regexec(&allocating, name, 0, NULL, 0) || (*name != '_' && !regexec(&never_own, name, 0, NULL, 0));
            void *libcs = allocates ? look_up(RTLD_DEFAULT, name, NULL) : NULL;
            if (libcs) object_write(object, slot, (uintptr_t)libcs);
        }
    }
    free(order.items);
}

static void mend_deep_binding(const Object *object) { libc_names_put_last(object, NULL), pass_over_allocators(object); }

/* What came with a C model, and has not been put right. The caller frees the items. */
static Objects list_unstarted(bool with_constructors_too) {
    Objects all = objects_loaded(), unstarted = {0};
    bool is_after_a_models = false;
    EACH(each, &all) {
        is_after_a_models |= path_is_a_models(each->path);
        if (each->has_constructors && !with_constructors_too) continue;
        if (is_after_a_models && is_new(each) && object_came_with_a_model(each)) objects_add(&unstarted, *each);
    }
    free(all.items);
    return unstarted;
}

static void start_those_without_constructors(void) {
    Objects without = list_unstarted(false);
    EACH(each, &without) {
        const char *rebound = libc_names_put_last(each, NULL);
        if (rebound) {
            Objects all = list_unstarted(true);
            await_constructors(&all, rebound);
            free(all.items);
        }
        pass_over_allocators(each), libc_names_restore(each), mark(each, &STARTED);
    }
    free(without.items);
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

/* It is called in any process that has loaded a model, Python or not. Also for the modules that libc loads by itself,
 * as for iconv_open: a lookup then loses the message that dlerror has for the model, so none is made without need. */
EXPORTED void __gmon_start__(void) {
    libc_names_judge();
    if (has_loaded_more()) rebind_new(true);
    Object caller;
    if (!object_at(__builtin_return_address(0), &caller)) return;
    if (path_is_brought(caller.path) || (!own_names_come_first && object_came_with_a_model(&caller))) {
        if (!own_names_come_first) start_those_without_constructors(), mend_deep_binding(&caller);
        mark(&caller, &STARTED);
    }
    note_start_up(&caller);
    libc_names_restore(&caller), loader_give_own_memory(&caller);
}

/* dlsym calls a resolver with the loader's lock held, so no other thread is halfway through a dlopen. */
static void (*look_for_missed(void))(void) {
    rebind_new(false);
    return __gmon_start__;
}
EXPORTED void convoy_look_for_missed(void) __attribute__((ifunc("look_for_missed")));

static void (*look_for_awaited(void))(void) {
    if (awaited) object_refuse(awaited->path, awaited->name, TOO_LATE, "");
    return __gmon_start__;
}
EXPORTED void convoy_look_for_awaited(void) __attribute__((ifunc("look_for_awaited")));

static void (*look_for_unstarted(void))(void) {
    Objects unstarted = list_unstarted(true);
    EACH(each, &unstarted) libc_names_put_last(each, TOO_LATE), mark(each, &SEEN);
    free(unstarted.items);
    return look_for_awaited();
}
EXPORTED void convoy_look_for_unstarted(void) __attribute__((ifunc("look_for_unstarted")));

void own_names_check_start_up(void) {
    if (!own_names_come_first && !dlsym(RTLD_DEFAULT, "convoy_look_for_unstarted")) abort();
}

void own_names_look_for_missed(void) {
    if (own_names_come_first || more_may_be_loaded) libc_names_judge();
    if (has_loaded_more() && !dlsym(program, "convoy_look_for_missed")) abort();
}

void own_names_follow_up(void) {
    own_names_look_for_missed();
    if (awaited && !dlsym(program, "convoy_look_for_awaited")) abort();
}

void own_names_hook_start_up(void) {
    libc_names_begin();
    if (!dlopen(holder(&process)->l_name, RTLD_NOW | RTLD_NOLOAD | RTLD_GLOBAL)) abort();
}

void own_names_except(const char *never_own_pattern, const char *allocating_pattern) {
    if (program) return;
    program = dlopen(NULL, RTLD_NOW);
    if (regcomp(&never_own, never_own_pattern, REG_EXTENDED | REG_NOSUB)) abort();
    if (regcomp(&allocating, allocating_pattern, REG_EXTENDED | REG_NOSUB)) abort();
    own_names_hook_start_up();
}

static void (*begin(void))(void) {
    if (own_names_come_first) return __gmon_start__;
    Objects before = list_others();
    EACH(each, &before) {
        if (object_is_global(each)) objects_add(&process, *each);
        else if (is_new(each)) {
            if (object_came_with_a_model(each)) mend_deep_binding(each); /* another's constructor is calling */
            mark(each, &SEEN);
        }
    }
    free(before.items);
    own_names_come_first = true;
    return __gmon_start__;
}
EXPORTED void convoy_begin(void) __attribute__((ifunc("begin")));

void own_names_begin(void) {
    if (!own_names_come_first && !dlsym(program, "convoy_begin")) abort();
}
