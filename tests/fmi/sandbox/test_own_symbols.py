"""A model uses its own functions and variables, whatever its process has of the same names."""

import os
import subprocess
import sys
import sysconfig

import pytest
from support import snippets
from support.fmi import started, take, unit
from support.lab import Lab as FleetLab
from support.lab import Y, source
from support.snippets import CLASHES

from convoy.fmi.probe.describe import unpack

HELPER = ["-L.", "-lhelper", "-Wl,-rpath,$ORIGIN"]
ALLOCATOR = """#include <stddef.h>
static char heap[1 << 28]; static size_t used = 16;
void *malloc(size_t n) { char *p = heap + used; used += (n + 31) & -16; return ((size_t *)p)[-1] = n, p; }
void *calloc(size_t n, size_t each) { return malloc(n * each); }
void *realloc(void *p, size_t n) { void *q = malloc(n); return p ? __builtin_memmove(q, p, n) : q; }
void free(void *p) { if (p && (size_t)((char *)p - heap) >= sizeof heap) __builtin_trap(); }
"""


@pytest.fixture
def lab(tmp_path):
    yield (lab := FleetLab(tmp_path))
    lab.down()


def by_reference(lab, units=1, **options):
    scenario = lab.scenario("run", {f"u{n}": "m" for n in range(units)})
    done = lab.convoy("reference", scenario, "--models", "models", "-o", "out.csv", **options)
    assert not done.returncode, done.stderr
    return {column[-1] for name, column in lab.read("out.csv").items() if name != "time"}


def build(lab, **parts):
    return snippets.build(lab.folder / "models/s/m.fmu", **parts)


@pytest.mark.parametrize("part", CLASHES)
@pytest.mark.parametrize("where", ["its library", "one that it needs", "one that it loads"])
def test_each_unit_uses_its_own_symbols(lab, part, where):
    helper, late = {"libhelper.so": CLASHES[part]}, 'use = dlsym(dlopen("libhelper.so", RTLD_LAZY), "use");'
    parts = {
        "its library": {"top": CLASHES[part]},
        "one that it needs": {"top": "double use(double);", "libraries": helper, "link": HELPER},
        "one that it loads": {
            "top": "#include <dlfcn.h>\ndouble (*use)(double);",
            "start": late,
            "libraries": helper,
            "link": HELPER[2:],
        },
    }
    build(lab, step="y = use(3);", **parts[where])
    assert by_reference(lab, units=3) == {6}


@pytest.mark.parametrize("part", CLASHES)
def test_so_does_a_library_that_a_constructor_loads(lab, part):
    top = """#include <dlfcn.h>
        double (*use)(double), at_once;
        __attribute__((constructor)) static void load(void) {
            use = dlsym(dlopen("libhelper.so", RTLD_LAZY), "use"); at_once = use(3); }"""
    helper = {"libhelper.so": CLASHES[part]}
    build(lab, top=top, step="y = use(3) + at_once;", libraries=helper, link=HELPER[2:])
    assert by_reference(lab) == {12} == {lab.run({"a": "m"})["a.y"][-1]}


def test_and_one_that_the_constructor_of_a_loaded_library_loads(lab):
    middle = """#include <dlfcn.h>
        double six;
        __attribute__((constructor)) static void load(void) {
            six = ((double (*)(double))dlsym(dlopen("$ORIGIN/libhelper.so", RTLD_NOW), "use"))(3); }"""
    libraries = {"libhelper.so": CLASHES["a function of libm"], "libmiddle.so": middle}
    step = 'y = *(double *)dlsym(dlopen("libmiddle.so", RTLD_NOW), "six");'
    build(lab, top="#include <dlfcn.h>", step=step, libraries=libraries, link=HELPER[2:])
    assert by_reference(lab) == {6}


def test_a_fleet_runs_a_model_from_sources_with_its_own_symbols(lab):
    files = {
        "sources/m.c": source([Y], get="R[2] = use();", top="double use(void);"),
        "sources/a.c": "double y1(double), gamma = 2; double use(void) { return gamma * y1(3); }",
        "sources/b.c": "double y1(double x) { return x + 1; }",
    }
    listed = "".join(f'<File name="{name}.c"/>' for name in "mab")
    lab.fmu("m", [Y], binary=False, xml={"inside": f"<SourceFiles>{listed}</SourceFiles>"}, files=files)
    assert {lab.run({"a": "m"})["a.y"][-1]} == by_reference(lab) == {8}


def test_a_model_that_brings_an_allocator_can_free_what_libc_gives(lab):
    build(lab, top=ALLOCATOR, step='char *path = resource(""); y = *path; free(path);')
    assert by_reference(lab, units=2) == {ord("/")}


def test_so_can_any_model_if_its_host_preloads_one(lab):
    """As jemalloc does, this one serves libc, and its blocks mean nothing to libc's `free`."""
    shifted = """#include <stddef.h>
        void *__libc_malloc(size_t), *__libc_realloc(void *, size_t), __libc_free(void *);
        static int is_ours(long *p) { return p && p[-1] == -1; }
        static void *marked(long *p) { return p[1] = -1, p + 2; }
        void *malloc(size_t n) { return marked(__libc_malloc(n + 16)); }
        void *realloc(long *p, size_t n) {
            return is_ours(p) ? marked(__libc_realloc(p - 2, n + 16)) : __libc_realloc(p, n); }
        void free(long *p) { __libc_free(is_ours(p) ? p - 2 : p); }"""
    preloaded = lab.write("libshifted.so", lab.compile(shifted))
    build(lab, step='char *path = resource(""); y = *path; free(path);')
    assert by_reference(lab, env={"LD_PRELOAD": f"{preloaded} libm.so.6"}) == {ord("/")}


def test_a_model_that_links_another_libpython_uses_the_workers(bench, tmp_path):
    fmu = snippets.build(
        tmp_path / "m.fmu",
        top="int Py_IsInitialized(void);",
        step="y = Py_IsInitialized();",
        libraries={"libhelper.so": "int Py_IsInitialized(void) { return 0; }"},
        link=HELPER,
    )
    assert take(started(bench.group(unit(unpack(fmu, tmp_path / "m")))), [0.0]) == [1]


COUNT = """extern char **environ; int count(void) { int n = 0; while (environ[n]) n++; return n; }
    int loaded; __attribute__((constructor)) static void note(void) { loaded = count(); }"""
PLUGIN = 'void *plugin = dlopen("libhelper.so", RTLD_NOW); int (*count)(void) = dlsym(plugin, "count");'
SET_26 = 'for (char name[] = "NEW_A"; name[4] <= 90; name[4]++) setenv(name, "", 1);'


@pytest.mark.skipif(not sysconfig.get_config_var("Py_ENABLE_SHARED"), reason="this Python has no library")
@pytest.mark.parametrize("reader", ["its library", "a plugin"])
def test_a_model_sees_the_environment_under_a_python_that_has_its_own_environ(tmp_path, reader):
    """Debian's has, by a copy relocation. Bug 303: a plugin read a freed one in the call that loaded it."""
    folder, name = (sysconfig.get_config_var(each) for each in ("LIBDIR", "LDLIBRARY"))
    main = "int main(int n, char **words) { return !environ + Py_BytesMain(n, words); }"
    command = ["cc", "-w", "-no-pie", "-fno-pic", "-o", "python", "-xc", "-", "-xnone", f"{folder}/{name}"]
    main = f"int Py_BytesMain(int, char **); extern char **environ; {main}"
    subprocess.run([*command, f"-Wl,-rpath,{folder}"], input=main, text=True, check=True)
    if reader == "its library":
        snippets.build(tmp_path / "m.fmu", COUNT, step=f"{SET_26} y = count() - loaded;")
    else:
        step = f'{PLUGIN} {SET_26} y = count() - *(int *)dlsym(plugin, "loaded");'
        helper = {"libhelper.so": COUNT}
        snippets.build(tmp_path / "m.fmu", "#include <dlfcn.h>", step=step, libraries=helper, link=HELPER[2:])
    script = """
from pathlib import Path
from support.fmi import Bench, started, take, unit
from convoy.fmi.probe.describe import unpack
print(take(started(Bench(Path.cwd()).group(unit(unpack(Path("m.fmu"), Path("m").absolute())))), [0.0]))"""
    paths = {"PYTHONHOME": sys.base_prefix, "PYTHONPATH": os.pathsep.join(sys.path)}
    assert subprocess.check_output(["./python", "-c", script], env=os.environ | paths) == b"[26.0]\n"
