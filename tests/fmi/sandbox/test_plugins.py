"""What a C model brings, loads or starts works as it does under a plain loop. Each gives 6."""

import subprocess

import pytest
from fmi.sandbox.test_ctypes import lab as lab
from support.lab import Y

from convoy.fmi.sandbox import namespaces

TOP = """#include <dlfcn.h>
static int (*six)(void);
static void *plug(const char *folder, const char *name, int mode) {
    char path[3000]; sprintf(path, "%s/%s", folder, name); return dlopen(path, mode);
}"""
HEAP = """#include <stdlib.h>
#include <string.h>
static char pool[1 << 20]; static size_t at;
void *malloc(size_t n) { return pool + (at += (n + 31) & ~15) - ((n + 31) & ~15); }
void free(void *p) { if (p && (size_t)((char *)p - pool) >= sizeof pool) abort(); }
"""
FREES = 'int use(void) { char *s = strdup("6"); int n = atoi(s); return free(s), n; }'
GAMMA = "double gamma(double x) { return 6; } int use(void) { return gamma(1); }"
USES_A = 'six = dlsym(plug(m->resources + 7, "a.so", RTLD_LAZY), "use");'


def loading(lab, start, link=(), **libraries):
    """A library in its resources is its source, or that and its options."""
    files = {}
    for name, parts in libraries.items():
        text, *options = [parts] if isinstance(parts, str) else parts
        files[f"resources/{name}.so"] = lab.compile(text, f"{name}.so", "-O0", "-fno-builtin", *options)
    lab.fmu("m", [Y], top=TOP, leave=start, step="R[2] = six();", files=files, link=link)
    lab.scenario("run", {"a": "m"})


SHARED = {  # a core, and its plugin
    "a variable": ("int block; void set(void) { block = 6; }", "int block; int use(void) { return block; }"),
    "one with a name of libm": ("int y1; void set(void) { y1 = 6; }", "int y1; int use(void) { return y1; }"),
    "a function": (
        "void set(void) {} int curve(void) { return 6; }",
        "__attribute__((weak)) int curve(void) { return 1; } int use(void) { return curve(); }",
    ),
}


@pytest.mark.parametrize("what", SHARED)
def test_a_plugin_shares_with_a_global_library(lab, what):
    core = 'void (*set)(void) = dlsym(plug(m->resources + 7, "b.so", RTLD_NOW | RTLD_GLOBAL), "set");'
    loading(lab, f"{core} {USES_A} set();", b=SHARED[what][0], a=SHARED[what][1])
    assert lab.reference()["a.y"][-1] == 6


def test_libraries_that_a_model_copies_keep_their_names_on_a_fleet(lab):
    core = '#include <dlfcn.h>\nint use(void) { return ((int (*)(void))dlsym(dlopen("b.so", 2), "use"))(); }'
    start = """char copy[3000]; sprintf(copy, "cp %s/*.so $TMPDIR", m->resources + 7), system(copy);
        six = dlsym(plug(getenv("TMPDIR"), "a.so", RTLD_NOW), "use");"""
    loading(lab, start, a=[core, "-Wl,-rpath,$ORIGIN"], b=GAMMA)
    assert lab.run({"a": "m"})["a.y"][-1] == 6


def test_a_linked_library_keeps_its_names_if_an_earlier_constructor_loads_another(lab):
    needs = ["-L.", "-Wl,--no-as-needed", "-Wl,-rpath,$ORIGIN/../../resources:$ORIGIN"]
    loads = 'void *dlopen(char *, int); __attribute__((constructor)) void it() { dlopen("libm.so.6", 2); }'
    b, a = [GAMMA, *needs, "-l:c.so"], ["int use(void); int get(void) { return use(); }", *needs, "-l:b.so"]
    loading(lab, "int get(void); six = get;", [*needs, "-l:a.so", "-lm"], c=loads, b=b, a=a)
    assert lab.reference()["a.y"][-1] == 6


def test_a_plugin_with_an_allocator(lab):
    loading(lab, USES_A, a=HEAP + FREES)
    assert lab.reference()["a.y"][-1] == 6


def test_one_that_the_model_binds_deeply_and_lazily_keeps_that_whole(lab):
    frees = "void (*drop)(void *) = free; int use(void) { return drop(malloc(9)), 6; }"
    loading(lab, USES_A.replace("RTLD_LAZY", "RTLD_LAZY | RTLD_DEEPBIND"), a=HEAP + frees)
    assert lab.reference()["a.y"][-1] == 6


def test_a_model_that_is_linked_to_an_allocator_of_the_host(lab):
    lab.compile(HEAP, "heap.so", "-fno-builtin")
    link = ["-fno-builtin", "-L.", "-l:heap.so", f"-Wl,-rpath,{lab.folder}/build"]
    lab.fmu("m", [Y], top=FREES, step="R[2] = use();", link=link)
    lab.shares_folder = True
    assert lab.run({"a": "m"})["a.y"][-1] == 6


def test_a_program_beside_the_library_keeps_its_allocator(lab):
    code = lab.write("build/solver.c", HEAP + FREES + "int main(void) { return use(); }")
    subprocess.run(["cc", "-w", "-fno-builtin", code, "-o", solver := code.with_suffix("")], check=True)
    start = (
        'char it[3000]; sprintf(it, "%s/../binaries/linux64/s", m->resources + 7); R[9] = system(it) >> 8;'
    )
    files = {"binaries/linux64/s": solver.read_bytes(), "resources/x": b""}
    lab.fmu("m", [Y], leave=start, step="R[2] = R[9];", files=files)
    assert lab.run({"a": "m"})["a.y"][-1] == 6


def test_a_model_gets_the_library_that_it_brings(lab):
    name, function = "libcrypto.so.3", "OPENSSL_version_minor"
    library = lab.compile(f"int {function}(void) {{ return 66; }}", name, f"-Wl,-soname,{name}")
    link, files = ["-L.", f"-l:{name}", "-Wl,-rpath,$ORIGIN"], {f"binaries/linux64/{name}": library}
    lab.fmu(
        "m", [Y], top=f"int {function}(void);", step=f"R[2] = {function}() / 11.;", link=link, files=files
    )
    assert lab.run({"a": "m"})["a.y"][-1] == 6 == lab.reference()["a.y"][-1]


@pytest.mark.skipif(bool(namespaces.refusal()), reason="it has no /tmp of its own")
def test_a_file_is_renamed_out_of_tmp(lab):
    start = """char name[] = "/tmp/XXXXXX"; close(mkstemp(name));
        R[9] = rename(name, "moved") ? unlink(name) : 6;"""
    lab.fmu("m", [Y], leave=start, step="R[2] = R[9];")
    assert lab.run({"a": "m"})["a.y"][-1] == 6 == lab.reference()["a.y"][-1]


MOVES = """#include <errno.h>
#include <fcntl.h>
#include <sys/stat.h>
static int moves(const char *from, const char *to) {
    char a[3000], b[3000];
    int here = open(from, O_RDONLY), there = open(to, O_RDONLY), right = 0;
    sprintf(a, "%s/a", from), sprintf(b, "%s/b", to), close(creat(a, 0600));
    errno = 0, right += !link(a, b) && !errno && link(a, b) && errno == EEXIST && !unlink(b);
    right += !linkat(here, "a", there, "b", 0) && !unlink(b);
    right += !rename(a, b) && access(a, F_OK) && rename(a, b) && errno == ENOENT;
    right += !renameat(there, "b", here, "a") && !unlink(a);
    right += !symlink("nowhere", a) && !rename(a, b) && !unlink(b);
    return right + (!close(creat(b, 0600)) && rename(b, "/dev/shm/b") && errno == EXDEV && !unlink(b));
}"""


@pytest.mark.skipif(bool(namespaces.refusal()), reason="it has no /tmp of its own")
def test_files_move_between_all_of_an_instances_folders_on_disk(lab):
    start = """mkdir("/tmp/deep", 0700), symlink("/tmp/deep", "link");
        const char *folders[] = {"/tmp", "/var/tmp", "link", ".", getenv("HOME"), getenv("TMPDIR")};
        for (int i = 0; i < 36; i++) R[9] += moves(folders[i / 6], folders[i % 6]);"""
    lab.fmu("m", [Y], top=MOVES, leave=start, step="R[2] = R[9] / 36;")
    assert lab.run({"a": "m", "b": "m"})["b.y"][-1] == 6 == lab.reference()["a.y"][-1]


@pytest.mark.skipif(bool(namespaces.refusal()), reason="it has no /tmp of its own")
def test_a_move_out_of_tmp_takes_little_stack_and_cuts_off_no_working_folder(lab):
    top = """#include <fcntl.h>
        #include <pthread.h>
        #include <sys/stat.h>
        static void *move(void *unused) { return (void *)(long)!rename("/tmp/a", "a"); }"""
    start = """pthread_t thread; pthread_attr_t small; void *moved; char path[4096];
        close(creat("/tmp/a", 0600)), pthread_attr_init(&small);
        pthread_attr_setstacksize(&small, PTHREAD_STACK_MIN);
        pthread_create(&thread, &small, move, 0), pthread_join(thread, &moved);
        strcat(getcwd(path, 4000), "/job"), mkdir("/tmp/job", 0700), chdir("/tmp/job");
        rename("/tmp/job", path);
        R[9] = 3 * !!moved + 3 * !!getcwd(path, 4000);"""
    lab.fmu("m", [Y], top=top, leave=start, step="R[2] = R[9];", link=["-pthread"])
    lab.scenario("run", {"a": "m"})
    assert lab.reference()["a.y"][-1] == 6


@pytest.mark.skipif(bool(namespaces.refusal()), reason="it has no /tmp of its own")
def test_a_models_program_links_a_file_out_of_tmp(lab):
    lab.fmu("m", [Y], leave='R[9] = system("touch /tmp/a && ln /tmp/a b") ? 0 : 6;', step="R[2] = R[9];")
    lab.scenario("run", {"a": "m"})
    assert lab.reference()["a.y"][-1] == 6
