"""For tests that make chosen faults on a loaded fleet, and leave the judging to the checker."""

from support import waiting

from convoy.checker.record import Record
from convoy.checker.verdict import judge
from convoy.fleet.chaos import RECORD_FOLDER


def until(condition, timeout_s=240, gap_s=0.02):
    return waiting.until(condition, timeout_s, gap_s)


def under_way(faults, from_step=1, unit="east"):
    """A run with that unit which has saved `from_step`, and has more than half of its steps to go."""

    def fitting():
        runs = faults.customers.running()
        return [run for run in runs if unit in run.units and from_step <= run.saved_step < run.steps // 2]

    return until(fitting)[0]


def assert_promises_kept(folder) -> dict[str, int]:
    """Returns how much the checker saw, so that a test can show that its faults told."""
    verdict = judge(Record.read(folder / RECORD_FOLDER))
    assert verdict.passed, {rule: findings[:5] for rule, findings in verdict.broken.items() if findings}
    return verdict.seen
