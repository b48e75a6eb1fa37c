"""A unit that shares its process has a stack and a heap of its own, in a runner and outside (bug 1931)."""

import os
import resource
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace
from support import snippets
from support.fmi import STEP_S, floats, pack, started, take, unit

from convoy.fmi.probe.describe import unpack
from convoy.fmi.run.group import Group
from convoy.scenario.model.plan import GroupSpec

MIB = 1 << 20


def here(folder, *members):
    spec = GroupSpec(STEP_S, tuple(each for _, each in members), 1, len(members))
    return started(Group(spec, [each for each, _ in members], folder))


@pytest.fixture(params=["runner", "this process"])
def grouped(request, contained, tmp_path):
    return contained if request.param == "runner" else lambda *members: here(tmp_path, *members)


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


def in_new_process(function, *arguments):
    """What a function of this file prints there."""
    call = f"import runpy; runpy.run_path({__file__!r})[{function.__name__!r}](*{arguments!r})"
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    return subprocess.check_output([sys.executable, "-c", call], env=environment, text=True)


def test_two_large_work_arrays_never_use_up_the_heap(grouped, tmp_path):
    """Bug 5100."""
    step = """for (int i = 0; i < 34000; i++) {
        void *volatile a = malloc(3100 * 3100 * 8), *volatile b = malloc(2950 * 2950 * 8);
        y += !a + !b, free(a), free(b); }"""
    assert take(grouped(unit(sharing(tmp_path, step=step))), [0]) == [0]


@pytest.mark.skipif(
    Path("/proc/sys/vm/overcommit_memory").read_text() == "2\n",
    reason="this machine grants no more memory than it has",
)
def test_it_can_hold_any_number_of_large_blocks(grouped, tmp_path):
    step = """static long *all[1100];
        for (int i = 0; i < 1100; i++) *(all[i] = malloc(32 << 20)) = i;
        for (int i = 0; i < 1100; i++) y += *all[i] != i, free(all[i]);"""
    assert take(grouped(unit(sharing(tmp_path, step=step))), [0, 0]) == [0, 0]


@pytest.mark.parametrize("histories", [1, 3])
def test_a_growing_history_seldom_moves(grouped, tmp_path, histories):
    """Bug 5105."""
    step = f"""static char *all[{histories}];
        for (long size = 1 << 20; size < 100 << 20 && y < 1000; size += 50000)
            for (int i = 0; i < {histories}; i++) {{
                char *before = all[i];
                y += (all[i] = realloc(all[i], size)) != before;
            }}"""
    assert take(grouped(unit(sharing(tmp_path, step=step))), [0])[0] < 25 * histories


def test_large_blocks_are_alike_in_a_scout_and_after_a_restore(contained, tmp_path):
    step = """static long *p, size;
        long last = p && size < u ? p[size / 8 - 1] : 0;
        p = realloc(p, u);
        y = (long)p + (last && p[size / 8 - 1] != last) + p[0]++;
        p[(size = u) / 8 - 1] = 7;"""
    group, sizes = contained(sharing(tmp_path, step=step)), [n * MIB for n in (50, 200, 20, 90, 1, 40)]
    take(group, [40 * MIB])
    group.save(tmp_path / "image")
    scouted = floats(group.scout(pack(sizes), len(sizes), 60, insist=True).signals)
    assert take(group, sizes) == scouted
    assert [each % 16 for each in scouted] == [1, 2, 3, 4, 5, 6]
    group.restore(tmp_path / "image")
    assert take(group, sizes) == scouted


@pytest.mark.parametrize("start", ["", "if (u) getpid();"], ids=["own heap", "glibc's"])
def test_a_watched_runners_scout_gets_its_answer_for_a_large_block(contained, tmp_path, start):
    """Bug 5108."""
    step = "char *volatile p = malloc(u); y = !!p; p = realloc(p, 2 * u); y += !!p; free(p);"
    built = unpack(snippets.build(tmp_path / "m.fmu", "", start, step), tmp_path / "m")
    group = contained(replace(built, is_pure=True))
    take(group, [8])
    assert floats(group.scout(pack([300 * MIB] * 2), 2, 60, insist=True).signals) == [2, 2]


# Takes, resizes and frees blocks, and touches their ends. It gives the count of refusals and of wrong bytes.
TRACE = """
static struct { unsigned char *at, mark; size_t size; } all[400];
static unsigned seed;
static size_t below(size_t most) { return ((size_t)rand_r(&seed) << 31 | rand_r(&seed)) % most; }
static long trace(unsigned first, long calls) {
    long wrong = 0;
    for (seed = first; calls--;) {
        size_t index = below(400), how = below(8);
        size_t bits = index < 2 ? 28 + below(3) : 1 + below(index < 8 ? 26 : 18);
        typeof(*all) *it = all + index;
        size_t size = how < 3 ? it->size + 1 + below(3000) : 1 + below(1L << bits);
        if (it->at) wrong += it->at[0] != it->mark || it->at[it->size - 1] != it->mark;
        unsigned char *at = how < 4 ? realloc(it->at, size) : (free(it->at), how < 6 ? malloc(size)
            : how < 7 ? calloc(size, 1) : aligned_alloc(4096, size));
        if (!at) return wrong + 1 + calls;
        if (how < 4 && it->at) wrong += at[0] != it->mark || size > it->size && at[it->size - 1] != it->mark;
        if (how == 6) wrong += at[0] || at[size / 2] || at[size - 1];
        it->at = at, it->size = size, at[0] = at[size - 1] = it->mark = 1 + below(255);
    }
    return wrong;
}"""


def _peaks_kib():
    with open("/proc/self/status") as lines:
        found = dict(line.split()[:2] for line in lines if line.startswith("Vm"))
    return int(found["VmPeak:"]), int(found["VmHWM:"])


def print_costs_of_trace(folder, seed, has_glibc, calls=50_000):
    """Its errors, and the peaks of what it maps and touches. A copy touches what it writes."""
    leaves = "getpid();" * has_glibc  # which gets it the process's heap
    fmu = snippets.build(Path(folder, "m.fmu"), TRACE, leaves, f"y = trace({seed}, {calls});")
    built = unpack(fmu, Path(folder, "m"))
    assert bool(built.own_process) == has_glibc
    group = here(Path(folder), unit(built))
    before = _peaks_kib()
    print(*take(group, [0]), *(after - first for first, after in zip(before, _peaks_kib(), strict=True)))


@pytest.mark.parametrize("seed", range(3))
def test_a_trace_of_calls_costs_at_most_twice_what_it_does_with_glibc(tmp_path, seed):
    (wrong, *ours), (glibcs_wrong, *glibcs) = (
        map(float, in_new_process(print_costs_of_trace, str(tmp_path / name), seed, name == "glibc").split())
        for name in ("ours", "glibc")
    )
    assert wrong == glibcs_wrong == 0
    assert glibcs[0] > 1 << 20  # a gigabyte
    assert all(cost <= 2 * glibcs_cost for cost, glibcs_cost in zip(ours, glibcs, strict=True))


WHERE = "int local; y = (long)&local;"


def _usable_below(stack, pid):
    """How far it is from a stack's bottom to the next mapping that can be read or written."""
    with open(f"/proc/{pid}/maps") as lines:
        usable = (line.split()[0].split("-") for line in lines if line.split()[1] != "---p")
        spans = [(int(start, 16), int(end, 16)) for start, end in usable]
    (at,) = (at for at, (start, end) in enumerate(spans) if start <= stack < end)
    return spans[at][0] - spans[at - 1][1]


def print_least_reserve(folder, limit_bytes):
    if limit_bytes:
        resource.setrlimit(resource.RLIMIT_AS, (limit_bytes, limit_bytes))
    built = sharing(Path(folder), step=f"malloc(70 << 20); {WHERE}")
    groups = [here(Path(folder), *(unit(built, f"u{n}") for n in range(3))) for _ in range(2)]
    stacks = [stack for group in groups for stack in take(group, [0])]
    print(min(_usable_below(stack, "self") for stack in stacks))


@pytest.mark.parametrize("limit_bytes", [0, 12 << 30])
def test_nothing_lies_within_a_frames_reach_below_a_stack(tmp_path, limit_bytes):
    """Bug 5101."""
    assert int(in_new_process(print_least_reserve, str(tmp_path), limit_bytes)) >= 16 << 30


@pytest.mark.xfail(reason="bug 5101: the reserve ends, and a frame's size has no bound")
def test_nor_within_that_of_a_frame_of_a_terabyte(tmp_path):
    assert int(in_new_process(print_least_reserve, str(tmp_path), 0)) >= 1 << 40


def test_nor_in_a_runner(contained, tmp_path):
    built = sharing(tmp_path, step=WHERE)
    group = contained(*(unit(built, f"u{n}") for n in range(3)))
    assert min(_usable_below(stack, group.pid) for stack in take(group, [0])) >= 16 << 30


@pytest.mark.parametrize(
    "top",
    ["", "static char pool[1 << 16], *end = pool; void *malloc(size_t n) { return (end += n) - n; }"],
    ids=["plain", "an allocator"],
)
def test_each_unit_has_its_own_text_of_a_variable(grouped, tmp_path, monkeypatch, top):
    """Bug 5102. As in a process of its own, a unit finds its own cuts again."""
    monkeypatch.setenv("FACTORS", "2,3,5")
    step = """char *rest, *each = strtok_r(getenv("FACTORS"), ",", &rest);
        for (y = !getenv("FACTOR"); each; each = strtok_r(0, ",", &rest)) y *= atoi(each);"""
    built = sharing(tmp_path, top, step=step)
    assert take(grouped(unit(built, "a"), unit(built, "b")), [0, 0]) == [30, 30, 2, 2]


def test_a_library_that_wants_to_run_code_on_its_stack_can(tmp_path):
    """Bug 5104."""
    top = "static double apply(double (*f)(double), double x) { return f(x); }"
    step = "double add(double x) { return x + h; } y = apply(add, u);"
    built = sharing(tmp_path, top, step=step, link=["-Wl,-z,execstack"])
    assert take(here(tmp_path, unit(built, "a"), unit(built, "b")), [1]) == [1 + STEP_S] * 2
