"""What a Python model loads by ctypes works as it does in a plain interpreter."""

import os
import re
import subprocess
import sys
import sysconfig

import pytest
from support import fmus
from support.lab import Lab

ALLOCATOR = """#include <string.h>
static char heap[1 << 20]; static size_t used;
void *malloc(size_t n) { return heap + (used += (n + 31) & -16) - ((n + 31) & -16); }
void free(void *p) { if (p && (size_t)((char *)p - heap) >= sizeof heap) __builtin_trap(); }
int use(void) { return free(strdup("libc's")), 6; }"""
ENVIRON = """extern char **environ;
int use(void) { int n = 0; for (char **e = environ; *e; e++) n += !strncmp(*e, "SOLVER_", 7); return n; }"""


@pytest.fixture
def lab(tmp_path):
    return Lab(tmp_path)


def build(lab, top, **libraries):
    """`top` must set `six`."""
    content = fmus.content_of(fmus.build("python", lab.folder))
    code = re.sub(r"self\.y \+= .*", "self.y = six", content["resources/python_lag.py"].decode())
    top = f"import ctypes, os\nhere = os.path.dirname(__file__)\n{top}\n"
    content["resources/python_lag.py"] = top + code
    for name, text in libraries.items():
        content[f"resources/{name}.so"] = lab.compile(text, f"{name}.so", "-O0", "-fno-builtin")
    fmus.pack(lab.write("models/s/m.fmu", ""), content)
    lab.scenario("run", {"a": "m"})


def test_a_library_that_brings_an_allocator_can_free_what_libc_gives(lab):
    build(lab, 'six = ctypes.CDLL(here + "/a.so").use()', a=ALLOCATOR)
    assert lab.reference()["a.y"][-1] == 6


def test_a_library_that_was_loaded_globally_overrides_a_weak_default(lab):
    top = 'ctypes.CDLL(here + "/b.so", ctypes.RTLD_GLOBAL); six = ctypes.CDLL(here + "/a.so").use()'
    solver = "__attribute__((weak)) int hook(void) { return 0; } int use(void) { return hook(); }"
    build(lab, top, a=solver, b="int hook(void) { return 6; }")
    assert lab.reference()["a.y"][-1] == 6


@pytest.mark.skipif(not sysconfig.get_config_var("Py_ENABLE_SHARED"), reason="this Python has no library")
def test_a_library_sees_the_environment_under_a_python_that_has_its_own_environ(lab):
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
    build(lab, top, a=ENVIRON)
    paths = {"PYTHONHOME": sys.base_prefix, "PYTHONPATH": os.pathsep.join(sys.path)}
    command = [python, "-m", "convoy", "reference", "run.toml", "--models", "models", "-o", "out.csv"]
    done = subprocess.run(command, cwd=lab.folder, env=os.environ | paths, capture_output=True, text=True)
    assert not done.returncode, done.stderr
    assert lab.read("out.csv")["a.y"][-1] == 6
