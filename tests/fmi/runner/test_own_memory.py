"""A unit that shares its process has a stack and a heap of its own, in a runner and outside (bug 1931)."""

import shutil
import subprocess

import pytest
from support import snippets
from support.fmi import STEP_S, floats, pack, started, take, unit

from convoy.fmi.probe.describe import unpack
from convoy.fmi.run.group import Group
from convoy.scenario.model.plan import GroupSpec


@pytest.fixture(params=["runner", "this process"])
def grouped(request, contained, tmp_path):
    def here(*members):
        spec = GroupSpec(STEP_S, tuple(each for _, each in members), 1, len(members))
        return started(Group(spec, [each for each, _ in members], tmp_path))

    return contained if request.param == "runner" else here


def sharing(tmp_path, top="", start="", step="", link=()):
    built = unpack(snippets.build(tmp_path / "m.fmu", top, start, step, link=link), tmp_path / "m")
    assert not built.own_process
    return built


def sevens_seen(grouped, built, count=2):
    """By the last of so many units, while the others, whose `gain` is 7, leave that everywhere."""
    writers = [unit(built, f"w{n}", gain=7.0) for n in range(count - 1)]
    return sum(take(grouped(*writers, unit(built, "reader")), [0] * 3)[count - 1 :: count])


LOOK = "for (long i = 0; i < n; i++) y += a[i] == 7, a[i] = gain;"


@pytest.mark.parametrize(
    "block",
    [
        "malloc(8 * n)",
        "realloc(malloc(9), 8 * n)",
        "aligned_alloc(64, 8 * n)",
        "({ void *p; posix_memalign(&p, 4096, 8 * n); p; })",
    ],
)
def test_a_new_block_holds_nothing_that_a_neighbour_has_freed(grouped, tmp_path, block):
    step = f"for (long n = 8; n < 1 << 20; n *= 4) {{ volatile double *a = {block}; {LOOK} free(a); }}"
    assert sevens_seen(grouped, sharing(tmp_path, step=step)) == 0


@pytest.mark.skipif(not shutil.which("c++"), reason="it needs a C++ compiler")
def test_nor_does_one_from_cpps_new_and_exceptions_still_work(grouped, tmp_path):
    source = """#include <stdexcept>
        extern "C" double *take(long n) { return new double[n]; }
        extern "C" void give(double *a) try { throw std::runtime_error(std::string(99, 'x') + "y"); }
        catch (const std::exception &) { delete[] a; }"""
    subprocess.run(
        ["c++", "-fPIC", "-c", "-xc++", "-", "-o", tmp_path / "x.o"], input=source, text=True, check=True
    )
    step = f"long n = 200; volatile double *a = take(n); {LOOK} give(a);"
    built = sharing(tmp_path, "double *take(long);", step=step, link=[str(tmp_path / "x.o"), "-lstdc++"])
    assert sevens_seen(grouped, built) == 0


@pytest.mark.parametrize(("count", "cells"), [(2, 500_000), (17, 500)])
def test_nor_does_the_stack_however_deep_or_many_its_neighbours(grouped, tmp_path, count, cells):
    step = f"long n = {cells}; volatile double a[n]; {LOOK}"
    assert sevens_seen(grouped, sharing(tmp_path, step=step), count) == 0


def test_its_blocks_lie_alike_whatever_its_neighbours_take(grouped, tmp_path):
    step = "static char *first; char *p = malloc(40 * gain); y = p - (first = first ?: p) + (long)p % 64;"
    built = sharing(tmp_path, step=step)
    alone = take(grouped(unit(built)), [0] * 5)
    assert take(grouped(unit(built, "other", gain=9.0), unit(built)), [0] * 5)[1::2] == alone


# Each step takes, resizes and frees blocks at random. `y` counts the broken promises, and `u` seeds it.
SHUFFLE_TOP = """
static struct { unsigned char *at, mark; size_t size; } all[300];
static unsigned seed;
static size_t any_size(void) {
    return rand_r(&seed) % (1 << rand_r(&seed) % (rand_r(&seed) % 300 ? 13 : 25));
}
static void expect(unsigned char *at, size_t size, int mark) {
    y += size && (at[0] != mark || memcmp(at, at + 1, size - 1));
}"""
SHUFFLE = """seed += u;
for (int round = 0; round < 2000; round++) {
    typeof(*all) *it = all + rand_r(&seed) % 300;
    size_t size = any_size() + 1, alignment = 16;
    expect(it->at, it->size, it->mark);
    int how = rand_r(&seed) % 4;
    if (how) free(it->at);
    else it->at = realloc(it->at, size), expect(it->at, size < it->size ? size : it->size, it->mark);
    if (how == 1) it->at = malloc(size);
    if (how == 2) expect(it->at = calloc(size, 1), size, 0);
    if (how == 3) it->at = aligned_alloc(alignment <<= rand_r(&seed) % 12, size);
    y += (size_t)it->at % alignment;
    memset(it->at, it->mark = 1 + round % 255, it->size = size);
}"""


def test_blocks_never_overlap_and_keep_their_contents_alignment_and_zeros(grouped, tmp_path):
    built = sharing(tmp_path, SHUFFLE_TOP, step=SHUFFLE)
    assert not any(take(grouped(unit(built)), list(range(30))))


def test_a_request_that_no_machine_could_grant_fails(grouped, tmp_path):
    step = """volatile size_t n = -1;
        y = !malloc(n) + !calloc(n / 2, 4) + !realloc(malloc(1), n) + !malloc(n >> 19);"""
    assert take(grouped(unit(sharing(tmp_path, step=step))), [0]) == [4]


def test_freed_room_is_used_again(grouped, tmp_path):
    step = """static char *first; char *a = malloc(u), *b = malloc(u), *c = realloc(malloc(9), u);
        free(a), free(c), free(b); y = a != (first = first ?: a);"""
    assert not any(take(grouped(unit(sharing(tmp_path, step=step))), [100, 5000, 3e6, 70, 1e5]))


@pytest.mark.parametrize(  # the first is bug 2980
    "start",
    [
        "for (int i = 0; i < 60; i++) *(volatile char *)(i % 2 ? malloc(16e6) : calloc(2e6, 8)) = 1;",
        "free(memset(malloc(12e6), 1, 12e6));",
        "volatile char a[4 << 20]; memset(a, 1, sizeof a);",
    ],
)
def test_an_image_holds_no_page_that_its_model_has_left_alone_or_needed_only_to_start(
    contained, tmp_path, start
):
    assert contained(sharing(tmp_path, start=start)).save(tmp_path / "image") < 1 << 20


def test_its_scout_and_its_image_have_its_heap(contained, tmp_path):
    step = "static double *p; double *q = malloc(u); *q = p ? *p + u : 0; free(p); y = *(p = q);"
    group, sizes = contained(sharing(tmp_path, step=step)), [8, 3e5, 99, 2e6, 4e5, 50]
    take(group, [8])
    group.save(tmp_path / "image")
    scouted = floats(group.scout(pack(sizes), len(sizes), 60, insist=True).signals)
    assert take(group, sizes) == scouted
    group.restore(tmp_path / "image")
    assert take(group, sizes) == scouted


@pytest.mark.parametrize(
    "step",
    [
        "y = rand() + drand48();",
        "y = fetestexcept(FE_OVERFLOW | FE_DIVBYZERO);",
    ],
)
def test_a_neighbour_that_ignores_its_place_changes_no_row(contained, tmp_path, step):
    overflows = "volatile double x = 1e300; volatile long double z = 0; x *= x, z = 1 / z;"
    (tmp_path / "near").mkdir()
    near = sharing(tmp_path / "near", step=overflows)
    built = sharing(tmp_path, "#include <fenv.h>\n", step=step, link=["-lm"])
    assert near.ignores_place and built.ignores_place == ("fetestexcept" in step)
    among = take(contained(unit(near, "a"), unit(built), unit(near, "b")), [0] * 3)[1::3]
    assert among == take(contained(unit(built)), [0] * 3)
