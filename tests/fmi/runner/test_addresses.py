"""In a runner, a unit's addresses follow from its place in its group alone (bug 4225)."""

import os
import resource

import pytest
from msgspec.structs import replace
from support.fmi import STEP_S, floats, pack, started, take, unit

from convoy.fmi.run.contained import ContainedGroup
from convoy.scenario.model.plan import GroupSpec

PLACES = [
    "&local",
    "malloc(8)",
    "malloc(1 << 20)",
    "&global",
    "malloc(100 << 20)",
    "malloc(70 << 20)",
]
MAPPINGS = [f"mmap(0, {size}, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)" for size in (4096, 3 << 20, 64 << 20)]


def telling(model, places=PLACES):
    """Its output is the address of the place that its input numbers."""
    cases = "".join(f"case {at}: y = (long){place}; break;" for at, place in enumerate(places))
    step = f"static int global; int local; switch ((int)u) {{ {cases} }}"
    return model(top="#include <sys/mman.h>\n", step=step)


def alone(tmp_path, built, index=0, count=6, **more):
    """As `convoy reference` has it."""
    spec = GroupSpec(STEP_S, (unit(built)[1],), 1, 1)
    group = ContainedGroup(spec, [built], tmp_path, first_index=index, **more)
    try:
        return take(started(group), range(count))
    finally:
        group.close()


@pytest.mark.parametrize("count", [2, 12])
def test_a_unit_has_the_addresses_that_it_would_have_alone(model, contained, tmp_path, count):
    built = telling(model)
    together = take(contained(*(unit(built, f"u{n}") for n in range(count))), range(len(PLACES)))
    assert len(set(together)) == len(together)
    for index in 0, count - 1:
        assert together[index::count] == alone(tmp_path, built, index)


def test_its_places_keep_the_order_that_a_kernel_gives_them(model, tmp_path):
    stack, small, large, data, second_segment, third_segment = alone(tmp_path, telling(model))
    assert stack > large > small > data > second_segment > third_segment


@pytest.mark.parametrize("places", [PLACES, PLACES + MAPPINGS], ids=["sharing", "own process"])
def test_nor_do_they_depend_on_its_host_or_on_the_loops_arrays(model, tmp_path, monkeypatch, places):
    built = telling(model, places)
    assert bool(built.own_process) == (places != PLACES)
    expected = alone(tmp_path, built, 3, len(places))
    assert alone(tmp_path, replace(built, is_pure=True), 3, len(places)) == expected
    assert alone(tmp_path, built, 3, len(places), is_moved=True) == expected
    for number in range(700):
        monkeypatch.setenv(f"VARIABLE_{number}", "x" * 99)
    monkeypatch.setenv("LC_ALL", "C" if "UTF" in os.environ.get("LANG", "").upper() else "C.UTF-8")
    limits = resource.getrlimit(resource.RLIMIT_STACK)
    resource.setrlimit(resource.RLIMIT_STACK, (limits[1], limits[1]))
    try:
        assert alone(tmp_path, built, 3, len(places)) == expected
    finally:
        resource.setrlimit(resource.RLIMIT_STACK, limits)


def test_nor_on_its_wires_if_it_has_libcs_heap(model, contained):
    built, member = unit(telling(model, ["malloc(8)", *MAPPINGS]))
    (feed,) = member.feeds
    long_map = tuple((-n, -n) for n in range(9000, 0, -1))
    mapped = replace(member, feeds=(replace(feed, map=long_map),))
    assert take(contained((built, mapped)), [0]) == take(contained((built, member)), [0])


def test_its_scout_and_its_image_have_them_too(model, contained, tmp_path):
    built, asked = telling(model), list(range(len(PLACES)))
    group = contained(unit(built, "a"), unit(built, "b"))
    group.save(tmp_path / "image")
    scouted = floats(group.scout(pack(asked[:4]), 4, 60, insist=True).signals)
    real = take(group, asked)
    assert real[:8] == scouted
    group.restore(tmp_path / "image")
    assert take(group, asked) == real
