/* The loader never loads two libraries of one name, so a model that brings `libz.so.1` would get Python's. */
#define _GNU_SOURCE
#include "brought.h"
#include "object.h"

#include <fcntl.h>
#include <ftw.h>
#include <libgen.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

/* A process can have only one of each of these, so the host's is always meant. */
#define RUNTIME "@(lib@(c|m|mvec|dl|rt|util|pthread|resolv|gcc_s|python*)|ld-*).so*"

static const char *fmu, *name; /* of the loaded library in question. nftw passes its visitor nothing else */
static Objects loaded;

/* As `libz.so.1` and `libz.so.1.3` are builds of `libz.so.1`. */
static bool is_a_build(const char *file, const char *of) {
    size_t length = strlen(of);
    return !strncmp(file, of, length) && (!file[length] || file[length] == '.');
}

#define READ(into, at) (pread(fd, &into, sizeof into, at) == sizeof into)

/* Once loaded, a library answers to this name too, whatever its file is called. The next call overwrites it. */
static const char *soname_of(const char *path) {
    static char found[256];
    Elf64_Ehdr head;
    Elf64_Shdr section, names;
    Elf64_Dyn entry;
    int fd = open(path, O_RDONLY | O_CLOEXEC);
    bool is_elf = READ(head, 0) && !memcmp(head.e_ident, ELFMAG, SELFMAG), has_one = false;
    for (int i = 0; is_elf && i < head.e_shnum && READ(section, head.e_shoff + i * sizeof section); i++)
        if (section.sh_type == SHT_DYNAMIC && READ(names, head.e_shoff + section.sh_link * sizeof names))
            for (off_t at = section.sh_offset; READ(entry, at) && entry.d_tag; at += sizeof entry)
                if (entry.d_tag == DT_SONAME) has_one = pread(fd, found, sizeof found - 1, names.sh_offset + entry.d_un.d_val) > 0;
    close(fd);
    return has_one ? found : "";
}

/* A library holds the names of those that it is linked to, and of those that it gives to dlopen. */
static int refuse_if_it_names_it(const char *path, const struct stat *about, int kind, struct FTW *at) {
    const char *file = path + at->base;
    if (kind != FTW_F || !strstr(file, ".so") || is_a_build(file, name) || is_a_build(name, file)) return 0;
    int fd = open(path, O_RDONLY | O_CLOEXEC);
    void *content = mmap(NULL, about->st_size, PROT_READ, MAP_PRIVATE, fd, 0);
    close(fd);
    if (content == MAP_FAILED) return 0; /* nor could the loader map it */
    if (memmem(content, about->st_size, name, strlen(name) + 1) && strcmp(soname_of(path), name))
        object_refuse(path, name, "would get the host's in place of the FMU's; rename that library, link it statically, or leave it out", "");
    munmap(content, about->st_size);
    return 0;
}

static int compare_with_the_loaded(const char *path, const struct stat *about, int kind, struct FTW *at) {
    if (kind != FTW_F || !strstr(path + at->base, ".so")) return 0;
    const char *soname = strdupa(soname_of(path));
    EACH(each, &loaded) {
        name = strrchr(each->path, '/') + 1;
        if (is_a_build(path + at->base, name) || !strcmp(soname, name)) nftw(fmu, refuse_if_it_names_it, 8, FTW_PHYS);
    }
    return 0;
}

void brought_check(const char *library) {
    char *path = strdupa(library);
    fmu = dirname(dirname(dirname(path)));
    Objects all = objects_loaded();
    loaded = (Objects){0};
    EACH(each, &all)
        if (*each->path == '/' && !path_is_a_models(each->path) && !matches(RUNTIME, strrchr(each->path, '/') + 1))
            objects_add(&loaded, *each);
    if (loaded.count) nftw(fmu, compare_with_the_loaded, 8, FTW_PHYS); /* a new runner has none */
    free(all.items), free(loaded.items);
}
