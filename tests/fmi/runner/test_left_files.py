"""A new instance may take over the files of an ended one, but only as they were first laid out."""

import pytest
from msgspec.structs import replace
from support.fmi import take

from convoy.fmi.package import checksums
from convoy.fmi.runner import purity

pytestmark = pytest.mark.skipif(bool(purity.hosts_obstacle()), reason="no runner is pure here")
START = """FILE *f = fopen(resource("table"), "r"); y = fgetc(f) - 48 + !access("x", 0); fclose(f);"""


@pytest.mark.parametrize("mishap", [None, "writes", "damage"])
def test_files_serve_again_only_if_untouched_and_whole(model, contained, tmp_path, mishap):
    built = model(start=START, step='if (u) creat("x", 0600);', files={"resources/table": b"7"})
    first = contained(built := replace(built, is_pure=True))
    take(first, [mishap == "writes"]), first.close()
    (table,) = tmp_path.glob("runner-*/unit-1/fmu/resources/table")
    (kept := tmp_path / "kept").hardlink_to(table)
    if mishap == "damage":
        table.write_bytes(b"9"), checksums.stamp(table)
    assert [take(contained(built), [0]) for _ in "12"] == [[7], [7]]
    others = [each for each in tmp_path.glob("runner-*/unit-1/fmu/resources/table") if each != table]
    assert sorted(map(kept.samefile, others)) == [False, mishap is None]
