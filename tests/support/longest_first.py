"""A pytest plugin that starts the files with the longest tests first, so that no worker is left with one.

`tests/times.txt` has two figures for each file, in seconds: its longest test, or group of tests that share a
worker, and all its tests together. Files that take long in all are marked `heavy`. Every test runs in
`make test-all` whatever the figures, so they may be out of date. Each run leaves an updated copy in
`.pytest_cache`.
"""

from collections import Counter, defaultdict
from pathlib import Path

import pytest

_TIMES = Path(__file__).parents[1] / "times.txt"
_UNKNOWN_S = 29, 29
_HEAVY_S = 30
_spent_s = defaultdict(Counter)  # by file, and then by test or group


def _read() -> dict[str, tuple[int, int]]:
    lines = map(str.split, _TIMES.read_text().splitlines())
    return {file: (int(longest_s), int(total_s)) for longest_s, total_s, file in lines}


@pytest.hookimpl(tryfirst=True)  # before `-m` selects
def pytest_collection_modifyitems(items):
    """A file's tests stay together and in order, as they may share fixtures."""
    known = _read()
    times_s = {item: known.get(item.nodeid.partition("::")[0], _UNKNOWN_S) for item in items}
    items.sort(key=lambda item: -times_s[item][0])
    for item in items:
        if times_s[item][1] >= _HEAVY_S:
            item.add_marker("heavy")


def pytest_runtest_logreport(report):
    file, _, test = report.nodeid.partition("::")
    _spent_s[file][test.rpartition("@")[2]] += report.duration  # xdist puts a group's name after "@"


def pytest_terminal_summary(config):
    spent_s = {file: (round(max(each.values())), round(each.total())) for file, each in _spent_s.items()}
    if (cache := config.rootpath / ".pytest_cache").is_dir():
        times_s = [
            each for each in sorted((_read() | spent_s).items()) if (config.rootpath / each[0]).exists()
        ]
        (cache / _TIMES.name).write_text("".join(f"{a} {b} {file}\n" for file, (a, b) in times_s))
