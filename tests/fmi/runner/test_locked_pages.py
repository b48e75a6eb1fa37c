"""A runner is pure only while an image holds all that it has left in the kernel."""

import pytest
from fmi.runner.test_purity import _where_runners_can_be_watched  # noqa: F401
from msgspec.structs import replace
from support.fmi import take


@pytest.mark.parametrize("flag", ["0", "MAP_LOCKED"])  # bug 2541
def test_a_pure_image_gives_the_rows_of_its_original(model, contained, tmp_path, flag):
    start = f"page = mmap(0, 4096, 3, 0x22 | {flag}, -1, 0); *page = 1;"
    step = "if (u) madvise(page, 4096, MADV_DONTNEED); y = *page;"
    group = contained(replace(model("char *page;", start, step), is_pure=True))
    take(group, [0]), group.save(tmp_path / "image")
    undisturbed = take(group, [1])
    group.restore(tmp_path / "image")
    assert take(group, [1]) == undisturbed or group.purity_problem
