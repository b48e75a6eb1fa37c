"""A pytest plugin that lists the waits which used over a third of their limit, and so may fail one day."""

import time
import traceback
from contextlib import contextmanager

import pytest

_MOST_SHARE = 1 / 3
_close: list[str] = []  # of the test that is under way


@contextmanager
def limit(timeout_s):
    """Gives a function that says whether the time is over."""
    began_s = time.monotonic()
    yield lambda: time.monotonic() - began_s > timeout_s
    if (took_s := time.monotonic() - began_s) > _MOST_SHARE * timeout_s:
        callers = (each for each in traceback.extract_stack() if "/test_" in each.filename)
        lines = " ".join(str(each.lineno) for each in callers)
        _close.append(f"{took_s / timeout_s:4.0%} of {timeout_s} s, at line {lines} of")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    report = yield
    report.close_waits = _close.copy()  # a report's attributes reach xdist's controller
    _close.clear()
    return report


def pytest_terminal_summary(terminalreporter):
    reports = (report for kind in terminalreporter.stats.values() for report in kind)
    lines = [f"{wait} {each.nodeid}" for each in reports for wait in getattr(each, "close_waits", ())]
    if lines:
        terminalreporter.section("waits that used over a third of their limit")
        terminalreporter.line("\n".join(sorted(lines, reverse=True)))
