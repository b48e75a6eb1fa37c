"""Which models may share a process, and which groups their units get."""

import struct

import pytest
from support import fmus, snippets

from convoy.examples import build, catalogue
from convoy.fmi.probe.describe import unpack
from convoy.scenario.resolve.layout import grouping

CORE = {"libcore.so": "double core(void) { return 1; }"}


def obstacle(folder, **parts):
    return unpack(snippets.build(folder / "model.fmu", **parts), folder / "unpacked").own_process


def test_mathematics_memory_texts_and_generators_are_harmless(tmp_path):
    step = """char *text = malloc(99); snprintf(text, 99, "%g", u); printf("%s", text);
        y = strtod(text, 0) + pow(u, gain) + cbrtf(u) + rand() + drand48() + fetestexcept(1) + errno;"""
    top = "#include <errno.h>\n#include <fenv.h>\n#include <math.h>"
    for number, flags in enumerate(([], ["-O2", "-D_FORTIFY_SOURCE=2", "-fstack-protector-all"])):
        assert obstacle(tmp_path / str(number), top=top, step=step, link=[*flags, "-lm"]) is None


@pytest.mark.parametrize(
    "function",
    """fopen open dlopen dlsym chdir setenv putenv strtok setlocale signal sigaction localtime syscall mmap
    fork system pthread_create umask mallopt initstate tzset setvbuf unheard_of""".split(),  # noqa: SIM905
)
def test_anything_else_is_not(tmp_path, function):
    top = f'extern char imported __asm__("{function}"); void *address = &imported;'
    assert obstacle(tmp_path, top=top) == f"it uses {function}"


def test_nor_is_a_library_that_it_brings_even_under_the_name_of_the_systems(tmp_path):
    link = ["-Wl,--no-as-needed", "-L."]
    assert obstacle(tmp_path / "a", libraries=CORE, link=[*link, "-lcore"]) == "it loads libcore.so"
    files = {f"{snippets.BINARIES}/libm.so.6": ""}
    assert obstacle(tmp_path / "b", files=files, link=[*link, "-lm"]) == "it loads libm.so.6"
    assert obstacle(tmp_path / "c", libraries=CORE) is None  # which nothing can load


def test_nor_an_operator_new_that_the_shared_runtime_would_use(tmp_path):
    assert "operator new" in obstacle(tmp_path, top="void *_Znwm(long size) { return malloc(size); }")


def test_thread_local_data_is_harmless_unless_it_is_static(tmp_path):
    top, step = '__thread double kept __attribute__((tls_model("%s")));', "y = kept += u;"
    assert obstacle(tmp_path / "a", top=top % "global-dynamic", step=step) is None
    assert "thread-local" in obstacle(tmp_path / "b", top=top % "initial-exec", step=step)


def test_the_bytes_of_a_system_call_count_only_in_code(tmp_path):
    data = ".byte 0x0f, 0x05, 0xcd, 0x80, 1, 0, 0, 0xd4"
    top = f'__asm__(".pushsection %s; {data}; .popsection");'
    assert obstacle(tmp_path / "a", top=top % ".rodata") is None
    assert "system calls" in obstacle(tmp_path / "b", top=top % ".text")
    assert obstacle(tmp_path / "c", top='__asm__(".text; .byte 0xe8; .long 0x50f");') is None  # a call


def test_nor_python_nor_a_library_whose_imports_cannot_be_seen(tmp_path):
    assert unpack(fmus.build("python", tmp_path), tmp_path / "python").own_process == "it runs in Python"
    model = unpack(snippets.build(tmp_path / "first.fmu"), tmp_path / "first")
    library = bytearray((tmp_path / "first" / model.binary.path).read_bytes())
    struct.pack_into("<H", library, 60, 0)  # the number of its sections
    content = {"modelDescription.xml": snippets._DESCRIPTION, model.binary.path: bytes(library)}
    stripped = unpack(fmus.pack(tmp_path / "stripped.fmu", content), tmp_path / "stripped")
    assert stripped.own_process == "its library does not list its imports"


def test_of_the_examples_compiled_models_only_the_one_that_keeps_a_log_needs_a_process(tmp_path):
    found = {}
    for name, content in build.build(catalogue.RECIPES).items():
        (tmp_path / f"{name}.fmu").write_bytes(content)
        found[name] = unpack(tmp_path / f"{name}.fmu", tmp_path / name).own_process
    assert [name for name, why in found.items() if why] == ["bms_logging"]


@pytest.mark.parametrize(
    ("suppliers", "scouted", "expected"),
    [
        ("aaaa", range(4), [[0, 1, 2, 3]]),
        ("aaab", range(3), [[0, 1, 2], [3]]),
        ("aaab", range(4), [[0, 2], [1], [3]]),
    ],
)
def test_a_loner_leaves_its_group_only_to_keep_the_loops_scouts(suppliers, scouted, expected):
    groups = grouping.groups([[3], [0], [1], [2]], suppliers, [0] * 4, {1}, scouted)
    assert [units for _, units in groups] == expected
