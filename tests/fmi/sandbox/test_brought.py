"""A model never gets a library of its process in place of one that it brings."""

import pytest
from fmi.sandbox.test_ctypes import SIX, build
from fmi.sandbox.test_ctypes import lab as lab
from fmi.sandbox.test_libc_names import refusal
from support.lab import Y

SONAME = "-Wl,-soname,libk.so.1"
CALLS = {
    "linked": ("int k(void); R[2] = k();", ["-L.", "-l:libk.so.1"]),
    "by dlopen": ('R[2] = ((int (*)(void))dlsym(dlopen("libk.so.1", RTLD_NOW), "k"))();', []),
    "never": ("R[2] = 6;", []),
}


@pytest.mark.parametrize("how", CALLS)
def test_it_is_refused_only_if_it_needs_one_whose_name_is_taken(lab, monkeypatch, how):
    hosts = lab.write("host/libk.so.1", lab.compile("int k(void) { return 1; }", "libk.so.1", SONAME))
    files = {"binaries/linux64/libk.so.1": lab.compile("int k(void) { return 6; }", "libk.so.1", SONAME)}
    step, link = CALLS[how]
    lab.fmu("m", [Y], top="#include <dlfcn.h>", step=step, link=[*link, "-Wl,-rpath,$ORIGIN"], files=files)
    lab.scenario("run", {"a": "m"})
    lab.shares_folder = True
    assert lab.reference()["a.y"][-1] == 6
    monkeypatch.setenv("LD_PRELOAD", str(hosts))
    if how == "never":
        assert lab.reference()["a.y"][-1] == 6
    else:
        assert "m.so uses libk.so.1" in refusal(lab, "--shared-path", lab.folder)


@pytest.mark.parametrize("file", ["libz.so.1", "zlib.so"])  # bug 826
def test_so_is_a_python_model_that_brings_one_of_pythons(lab, file):
    with open("/proc/self/maps") as maps:
        if "/libz.so" not in maps.read():
            pytest.skip("this Python has zlib built in")
    libz = lab.compile("int zlibCompileFlags(void) { return 6; }", "libz.so.1", "-Wl,-soname,libz.so.1")
    user = ["int zlibCompileFlags(void); int six(void) { return zlibCompileFlags(); }", "-L.", "-l:libz.so.1"]
    top = f'ctypes.CDLL(here + "/{file}"); {SIX}'
    build(lab, top, {f"resources/{file}": libz}, a=[*user, "-Wl,-rpath,$ORIGIN"])
    assert "rename that library" in refusal(lab)
