"""A pytest plugin that starts the files with the longest tests first, so that no worker is left with one.

`tests/times.txt` has each file's longest test, or group of tests that share a worker, in seconds. It only
orders them, so it may be out of date. Each run leaves an updated copy in `.pytest_cache`.
"""

from collections import Counter
from pathlib import Path

_TIMES = Path(__file__).parents[1] / "times.txt"
_UNKNOWN_S = 30
_spent_s = Counter()  # by file, and test or group


def _read() -> dict[str, int]:
    return {file: int(seconds) for seconds, file in map(str.split, _TIMES.read_text().splitlines())}


def pytest_collection_modifyitems(items):
    """A file's tests stay together and in order, as they may share fixtures."""
    times_s = _read()
    items.sort(key=lambda item: -times_s.get(item.nodeid.partition("::")[0], _UNKNOWN_S))


def pytest_runtest_logreport(report):
    file, _, test = report.nodeid.partition("::")
    _spent_s[file, test.rpartition("@")[2]] += report.duration  # xdist puts a group's name after "@"


def pytest_terminal_summary(config):
    longest_s = {file: round(s) for (file, _), s in sorted(_spent_s.items(), key=lambda each: each[1])}
    if (cache := config.rootpath / ".pytest_cache").is_dir():
        times_s = sorted((_read() | longest_s).items())
        lines = [f"{seconds} {file}\n" for file, seconds in times_s if (config.rootpath / file).exists()]
        (cache / _TIMES.name).write_text("".join(lines))
