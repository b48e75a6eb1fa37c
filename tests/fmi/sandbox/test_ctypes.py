"""What a Python model loads uses its own symbols, and otherwise works as it does in a plain interpreter."""

import os
import re
import subprocess
import sys
import sysconfig

import pytest
from support import fmus
from support.lab import Lab
from support.snippets import CLASHES

ALLOCATOR = """#include <string.h>
static char heap[1 << 20]; static size_t used;
void *malloc(size_t n) { return heap + (used += (n + 31) & -16) - ((n + 31) & -16); }
void free(void *p) { if (p && (size_t)((char *)p - heap) >= sizeof heap) __builtin_trap(); }
int use(void) { return free(strdup("libc's")), 6; }"""
ENVIRON = """extern char **environ;
int use(void) { int n = 0; for (char **e = environ; *e; e++) n += !strncmp(*e, "SOLVER_", 7); return n; }"""
# Python.h would declare libm's names. A module's definition is 13 words, and the sixth is its name.
EXTENSION = """void *PyModule_Create2(void *, int); double use(double);
int PyModule_AddIntConstant(void *, const char *, long); static void *module[13] = {(void *)1, [5] = "a"};
void *PyInit_a(void) {
    void *a = PyModule_Create2(module, 3); return PyModule_AddIntConstant(a, "six", use(3)), a; }"""
CLASH = "double gamma; double twice(void) { return 2 * gamma; }"
SIX = 'six = ctypes.CDLL(here + "/a.so").six()'
B_FIRST = f'ctypes.CDLL(here + "/b.so", ctypes.RTLD_GLOBAL); {SIX}'
WEAK_HOOK = "__attribute__((weak)) int hook(void) { return 0; } int six(void) { return hook(); }"
NEEDS_B = ["-L.", "-Wl,--no-as-needed", "-l:b.so", "-Wl,-rpath,$ORIGIN"]


@pytest.fixture
def lab(tmp_path):
    yield (lab := Lab(tmp_path))
    lab.down()


def build(lab, top, files=None, **libraries):
    """`top` must set `six`. A library is its source, or that and its options."""
    content = fmus.content_of(fmus.build("python", lab.folder))
    code = re.sub(r"self\.y \+= .*", "self.y = six", content["resources/python_lag.py"].decode())
    top = f"import ctypes, os\nhere = os.path.dirname(__file__)\n{top}\n"
    content["resources/python_lag.py"] = top + code
    for name, parts in libraries.items():
        text, *options = [parts] if isinstance(parts, str) else parts
        content[f"resources/{name}.so"] = lab.compile(text, f"{name}.so", "-O0", "-fno-builtin", *options)
    fmus.pack(lab.write("models/s/m.fmu", ""), content | (files or {}))
    lab.scenario("run", {"a": "m"})


@pytest.mark.parametrize("part", CLASHES)
@pytest.mark.parametrize("where", ["by ctypes", "by a relative path", "needed", "an extension"])
def test_a_library_uses_its_own_symbols(lab, part, where):
    caller = "int six(void) { double use(double); return use(3); }"
    top, libraries = {
        "by ctypes": (SIX, {"a": CLASHES[part] + caller}),
        "by a relative path": (SIX.replace("(here", "(os.path.relpath(here)"), {"a": CLASHES[part] + caller}),
        "needed": (SIX, {"b": CLASHES[part], "a": [caller, *NEEDS_B]}),
        "an extension": ("from a import six", {"a": EXTENSION + CLASHES[part]}),
    }[where]
    build(lab, top, **libraries)
    assert lab.reference()["a.y"][-1] == 6


def test_and_those_of_another_that_it_needs_on_a_fleet(lab):
    caller = ["double step(double); int six(void) { return step(3); }", *NEEDS_B]
    build(lab, SIX, b=CLASHES["a function of libc"], a=caller)
    assert lab.run({"a": "m"})["a.y"][-1] == 6


@pytest.mark.parametrize("clash", ["", CLASH])
def test_a_library_that_brings_an_allocator_can_free_what_libc_gives(lab, clash):
    build(lab, 'six = ctypes.CDLL(here + "/a.so").use()', a=ALLOCATOR + clash)
    assert lab.reference()["a.y"][-1] == 6


def test_a_library_that_was_loaded_globally_overrides_a_weak_default(lab):
    build(lab, B_FIRST, a=WEAK_HOOK, b="int hook(void) { return 6; }")
    assert lab.reference()["a.y"][-1] == 6


OVERRIDDEN = ["beside another that clashes", "in a needed library", "a shared variable", "alone"]


def overridden(lab, how, clash):
    hook, mass = "int hook(void) { return 6; }", "int mass;" + clash
    if how == "a shared variable":
        top = B_FIRST.replace("GLOBAL)", "GLOBAL).set(6)")
        build(lab, top, b=mass + "void set(int x) { mass = x; }", a=mass + "int six(void) { return mass; }")
    elif how == "in a needed library":
        caller = ["int six(void); int go(void) { return six(); }", *NEEDS_B]
        top = B_FIRST.replace("b.so", "c.so").replace("six()", "go()")
        build(lab, top, b=WEAK_HOOK + clash, c=hook, a=caller)
    else:
        build(lab, B_FIRST, a=WEAK_HOOK + clash, b=hook + clash * (how != "alone"))


@pytest.mark.parametrize("how", OVERRIDDEN)
def test_a_clashing_name_that_is_not_used_changes_nothing(lab, how):
    overridden(lab, how, "void step(void) {}")
    assert lab.reference()["a.y"][-1] == 6


def test_a_program_keeps_its_allocator(lab):
    main = """#include <stdio.h>
        void *calloc(size_t a, size_t b) { return malloc(a * b); }
        int main() { fprintf(stdout, "%d", use()); }"""
    command = ["cc", "-O0", "-fno-builtin", "-xc", "-", "-o", program := lab.folder / "program"]
    subprocess.run(command, input=f"{ALLOCATOR}\n{main}", text=True, check=True)
    top = f"""import subprocess; {SIX}; os.chmod(here + "/p", 0o755)
six = int(subprocess.check_output(here + "/p"))"""
    build(lab, top, {"resources/p": program.read_bytes()}, a=WEAK_HOOK + CLASH)
    assert lab.reference()["a.y"][-1] == 6


def test_a_library_in_binaries_uses_its_own_symbols(lab):
    code = "double gamma(double x) { return 2 * x; } int six(void) { return gamma(3); }"
    files = {"binaries/linux64/a.so": lab.compile(code, "a.so", "-O0", "-fno-builtin")}
    build(lab, SIX.replace("/a.so", "/../binaries/linux64/a.so"), files)
    assert lab.reference()["a.y"][-1] == 6


def test_a_library_that_is_copied_first_uses_its_own_symbols_and_sees_the_working_folder(lab):
    top = """import shutil, tempfile
open("three", "w").close()
six = ctypes.CDLL(shutil.copy(here + "/a.so", tempfile.mkdtemp())).six()"""
    code = """int three;
        __attribute__((constructor)) static void look(void) { three = 3 * !access("three", 0); }
        int six(void) { return use(three); }"""
    build(lab, top, a=CLASHES["a variable of libm"] + code)
    assert lab.reference()["a.y"][-1] == 6


def test_a_library_that_was_loaded_with_another_may_then_be_opened_itself(lab):
    top = 'ctypes.CDLL(here + "/a.so", ctypes.RTLD_GLOBAL); six = ctypes.CDLL(here + "/b.so").six()'
    build(lab, top, b=CLASH + "int six(void) { return 6; }", a=["int unused;", *NEEDS_B])
    assert lab.reference()["a.y"][-1] == 6


@pytest.mark.parametrize("how", OVERRIDDEN)
def test_a_library_can_have_one_name_that_clashes_and_one_that_is_overridden(lab, how):
    overridden(lab, how, CLASH)
    assert lab.reference()["a.y"][-1] == 6


def test_a_library_may_be_loaded_globally_before_the_one_that_needs_it(lab):
    caller = ["double use(double); int six(void) { return use(3); }", *NEEDS_B]
    build(lab, B_FIRST, b=CLASHES["a function of libm"], a=caller)
    assert lab.reference()["a.y"][-1] == 6


def test_a_library_that_links_another_libpython_uses_the_workers(lab):
    caller = CLASH + "int Py_IsInitialized(void); int six(void) { return 6 * Py_IsInitialized(); }"
    build(lab, SIX, b="int Py_IsInitialized(void) { return 0; }", a=[caller, *NEEDS_B])
    assert lab.reference()["a.y"][-1] == 6


@pytest.mark.skipif(not sysconfig.get_config_var("Py_ENABLE_SHARED"), reason="this Python has no library")
@pytest.mark.parametrize("clash", ["", CLASH])
def test_a_library_sees_the_environment_under_a_python_that_has_its_own_environ(lab, clash):
    """Debian's has, by a copy relocation."""
    folder, name = (sysconfig.get_config_var(each) for each in ("LIBDIR", "LDLIBRARY"))
    main = """int Py_BytesMain(int, char **); extern char **environ;
        int main(int n, char **words) { return !environ + Py_BytesMain(n, words); }"""
    python = lab.folder / "python"
    command = ["cc", "-w", "-no-pie", "-fno-pic", "-o", python, "-xc", "-", "-xnone", f"{folder}/{name}"]
    subprocess.run([*command, f"-Wl,-rpath,{folder}"], input=main, text=True, check=True)
    top = """library = ctypes.CDLL(here + "/a.so")
os.environ.update({f"SOLVER_{n}": "1" for n in range(6)})
six = library.use()"""
    build(lab, top, a=ENVIRON + clash)
    paths = {"PYTHONHOME": sys.base_prefix, "PYTHONPATH": os.pathsep.join(sys.path)}
    command = [python, "-m", "convoy", "reference", "run.toml", "--models", "models", "-o", "out.csv"]
    done = subprocess.run(command, cwd=lab.folder, env=os.environ | paths, capture_output=True, text=True)
    assert not done.returncode, done.stderr
    assert lab.read("out.csv")["a.y"][-1] == 6


def test_a_library_outside_the_units_own_folder_is_never_edited(lab):
    shared = lab.write(
        "shared/a.so", content := lab.compile(ALLOCATOR + CLASH, "a.so", "-O0", "-fno-builtin")
    )
    build(lab, f'six = ctypes.CDLL("{shared}").use()')
    options = "--models", "models", "--shared-path", shared.parent, "-o", "out.csv"
    done = lab.convoy("reference", "run.toml", *options)
    assert shared.read_bytes() == content
    assert not done.returncode and lab.read("out.csv")["a.y"][-1] == 6


CALLS_STEP = "double step(double); int six(void) { return step(3); }"
STEP = CLASHES["a function of libc"]
# Each defines load(name, mode), which gives a library's `six`, if it has one.
LOADERS = {
    "ctypes": 'def load(name, mode): return getattr(ctypes.CDLL(f"{here}/{name}", mode), "six", None)',
    "cffi": """import cffi
ffi, kept = cffi.FFI(), []; ffi.cdef("int six(void);")
def load(name, mode):
    kept.append(ffi.dlopen(f"{here}/{name}", mode))
    return getattr(kept[-1], "six", None)""",
    "C": """c = ctypes.CDLL(here + "/c.so"); c.load.restype = ctypes.CFUNCTYPE(ctypes.c_int)
def load(name, mode): return c.load(name.encode(), mode)""",
}
LOADER = [
    '#include <dlfcn.h>\nvoid *load(char *name, int mode) { return dlsym(dlopen(name, mode | 1), "six"); }',
    "-Wl,-rpath,$ORIGIN",
]


@pytest.mark.parametrize("loader", LOADERS)
def test_global_libraries_come_first_and_the_process_last_whoever_loads_them(lab, loader):
    """`hook` is overridden, `step` is imported, `gamma` is shared, `y1` is its own, and `j0` is libm's."""
    a = """__attribute__((weak)) int hook(void) { return 0; }
        double step(double), j0(double), gamma; double y1(double x) { return x; }
        int six(void) { return hook() * step(.5) * gamma * y1(3) * j0(0); }"""
    b, local = STEP + "double gamma = 2; int hook(void) { return 1; }", "int y1(void) { return 0; } int j0;"
    top = 'load("local.so", 0); load("b.so", ctypes.RTLD_GLOBAL); six = load("a.so", 0)()'
    build(lab, f"{LOADERS[loader]}\n{top}", a=a, b=b, c=LOADER, local=local)
    assert lab.reference()["a.y"][-1] == 6


def test_a_library_gets_a_name_from_one_that_was_loaded_globally_before_it(lab):
    build(lab, B_FIRST, b=STEP, a=CALLS_STEP)
    assert lab.run({"a": "m"})["a.y"][-1] == 6


def test_or_from_one_that_was_loaded_under_a_soname(lab):
    top = f'ctypes.CDLL(here + "/b.so"); {SIX}'
    build(lab, top, b=[STEP, "-Wl,-soname,libsolver.so.1"], a=[CALLS_STEP, "-L.", "-l:b.so"])
    assert lab.reference()["a.y"][-1] == 6


def test_or_from_one_that_it_needs_only_after_libc(lab):
    a = [CALLS_STEP, "-Wl,--no-as-needed", "-lc", *NEEDS_B]
    build(lab, SIX, b=STEP, a=a)
    assert lab.reference()["a.y"][-1] == 6


@pytest.mark.parametrize("option", ["-Wl,--hash-style=sysv", "-Wl,-z,now", "-Wl,--default-symver"])
def test_a_library_that_is_closed_and_loaded_again_is_bound_again(lab, option):
    top = f'import _ctypes; _ctypes.dlclose(ctypes.CDLL(here + "/a.so")._handle); {SIX}'
    build(lab, top, a=[CLASHES["a constructor's"] + "int six(void) { return use(3); }", option])
    assert lab.reference()["a.y"][-1] == 6


def test_a_library_that_asks_for_deep_binding_gets_it(lab):
    top = B_FIRST.replace('a.so"', 'a.so", os.RTLD_DEEPBIND')
    build(lab, top, b="int gamma;", a="int gamma = 6; int six(void) { return gamma; }")
    assert lab.reference()["a.y"][-1] == 6


def test_a_global_variable_does_not_replace_a_function_of_libm(lab):
    build(lab, B_FIRST, b="double j0;", a="double j0(double); int six(void) { return 6 * j0(0); }")
    assert lab.reference()["a.y"][-1] == 6


def test_a_library_without_start_up_code_runs_if_nothing_clashes(lab):
    build(lab, SIX, a=["int x = 6; int six(void) { return x; }", "-nostartfiles"])
    assert lab.reference()["a.y"][-1] == 6


OWN_GAMMA = "int gamma = 6; int six(void) { return gamma; } void begin(void) {}"
RUNS = "__attribute__((constructor)) static void run(void) { six(); }"
UNBINDABLE = {
    "no start-up code": ("-nostartfiles", SIX, {"a": [OWN_GAMMA, "-nostartfiles"]}),
    "none in a needed one": (
        "-nostartfiles",
        SIX,
        {"b": [OWN_GAMMA + RUNS, "-nostartfiles"], "a": ["", *NEEDS_B]},
    ),
    "other start-up code": (
        "-init",
        f'{SIX}; ctypes.CDLL(here + "/b.so")',
        {"a": [OWN_GAMMA, "-Wl,-init,begin"], "b": ""},
    ),
    "thread-local": ("thread-local", SIX, {"a": "__thread " + OWN_GAMMA}),
    "linked to libm's": (
        "RTLD_GLOBAL",
        B_FIRST,
        {"b": CLASHES["a function of libm"], "a": CALLS_STEP.replace("step", "y1")},
    ),
}


@pytest.mark.parametrize("how", UNBINDABLE)
def test_a_library_that_cannot_be_bound_rightly_is_refused(lab, how):
    reason, top, libraries = UNBINDABLE[how]
    build(lab, top, **libraries)
    done = lab.convoy("reference", "run.toml", "--models", "models", "-o", "out.csv")
    assert done.returncode and reason in done.stderr


def test_a_copy_of_one_of_the_processs_libraries_is_used_as_a_whole(lab):
    """As a wheel's zlib under Debian's Python, it has names with no version, and with the process's."""
    version = {"x86_64": "GLIBC_2.2.5", "aarch64": "GLIBC_2.17"}[os.uname().machine]
    script = lab.write("versions", version + " { y1; };")
    b = ["int y0(void) { return 2; } int y1(void) { return 3; }", f"-Wl,--version-script={script}"]
    a = ["int y0(void), y1(void); int six(void) { return y0() * y1(); }", *NEEDS_B]
    lab.compile(b[0], "libm.so", "-fno-builtin", b[1], "-Wl,-soname,b.so")  # what -lm then finds
    build(lab, SIX, b=b, a=a)
    assert lab.reference()["a.y"][-1] == 6
