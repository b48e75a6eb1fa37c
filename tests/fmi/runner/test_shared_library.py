"""Runners of one line share their model's library, and none can change it for another."""

import os
from pathlib import Path

import pytest
from msgspec.structs import replace
from support.fmi import STEP_S, started, take, unit

from convoy.fmi.package import checksums
from convoy.fmi.run.contained import ContainedGroup
from convoy.fmi.run.group import Group
from convoy.fmi.runner.guard import Uncontained
from convoy.scenario.model.plan import GroupSpec

LIBRARY = "Dl_info info; static int here; dladdr(&here, &info); const char *library = info.dli_fname;"


@pytest.fixture
def knowing(model):
    """Builds a model whose step knows the path of its `library`."""
    return lambda step: model(top="#include <dlfcn.h>\n", step=LIBRARY + step)


def libraries(group):
    lines = Path(f"/proc/{group.pid}/maps").read_text().splitlines()
    return sorted({Path(line.split()[-1]) for line in lines if "/fmu/" in line})


def inodes(group):
    return [each.stat().st_ino for each in libraries(group)]


def test_only_instances_of_one_line_share_it(model, contained):
    built = model(step="static int steps; y = ++steps;")
    members = unit(built, "a"), unit(built, "b")
    first, second, other_line = contained(*members), contained(*members), contained(*members, line=1)
    assert inodes(first) == inodes(second)
    unpacked = Path(built.folder, built.binary.path).stat().st_ino
    assert len({*inodes(first), *inodes(other_line), unpacked}) == 5
    assert take(first, [0, 0]) == take(second, [0, 0]) == [1, 1, 2, 2]


def test_a_restored_one_does_too(model, contained, tmp_path):
    first = contained(built := model(), date=None)
    first.save(tmp_path / "image")
    bare = ContainedGroup(GroupSpec(STEP_S, (unit(built)[1],), 1, 1), [built], tmp_path, is_bare=True)
    try:
        bare.restore(tmp_path / "image")
        assert inodes(bare) == inodes(first)
    finally:
        bare.close()


@pytest.mark.parametrize(
    "deed",
    [
        "chmod(library, 0)",
        "fchmodat(AT_FDCWD, library, 0, 0)",
        "fchmod(open(library, O_RDONLY), 0)",
        "truncate(library, 9)",
        "write(open(library, O_WRONLY), &u, 8)",
        'rename(library, "x"), creat("x", 0600)',
    ],
)
def test_one_that_would_change_it_turns_out_open(knowing, contained, deed):
    built = knowing(f"if (u) {deed};")
    first, second = contained(built), contained(built)
    with pytest.raises(Uncontained):
        take(first, [1])
    (file,) = (each for each in built.stock.files if each.path == built.binary.path)
    assert checksums.is_pristine(*libraries(second), file)


def test_none_can_count_the_others(knowing, contained):
    built = knowing("struct stat s; stat(library, &s); y = s.st_nlink;")
    assert [take(contained(built), [0]) for _ in "12"] == [[1], [1]]


def test_a_damaged_one_is_not_passed_on(model, contained):
    first = contained(built := model(step="y = 7;"))
    (library,) = libraries(first)
    with library.open("r+b") as file:
        file.seek(-1, os.SEEK_END), file.write(b"?")
    checksums.stamp(library)
    second, third = contained(built), contained(built)
    assert inodes(first) != inodes(second) == inodes(third) and take(third, [0]) == [7]


def test_an_open_instance_takes_over_no_shared_one(model, contained, tmp_path):
    contained(built := replace(model(), is_pure=True)).close()
    (own := tmp_path / "open").mkdir()
    started(Group(GroupSpec(STEP_S, (unit(built)[1],), 1, 1), [built], own))
    assert [each.stat().st_nlink for each in own.rglob("*.so")] == [1]
