"""Judging many runs that have no row yet, as most of a large batch has for a long time.

Their checks and figures have no values, only names, units and limits. Those are the same for all of a sweep's
cases that differ in nothing but numbers, so they are worked out once.
"""

import msgspec
from msgspec.structs import replace

from convoy.judge.evaluation import judge
from convoy.judge.notes import Notes
from convoy.scenario.model.plan import Plan
from convoy.scenario.resolve.settings import basis, settings
from convoy.wire.messages.verdicts import Case, Judgement


class Unstarted:
    """Gives what `judge` does, for cases whose last step is -1 and that have the same `rules`."""

    def __init__(self) -> None:
        self._by_outline: dict[bytes, Judgement] = {}

    def judge(self, case: Case, plan: Plan) -> Judgement:
        if (outline := _outline(plan)) not in self._by_outline:
            self._by_outline[outline] = judge(case, plan, lambda step, cells: (), Notes())
        return replace(self._by_outline[outline], settings=settings(plan), basis=basis(plan))


def _outline(plan: Plan) -> bytes:
    """All of a plan that its rules are resolved against. They look at a table's numbers only if it holds."""
    tables = tuple(each if each.held else replace(each, times_s=b"", values=b"") for each in plan.tables)
    stated = replace(plan.stated, labels={}, parameters={}, events=())
    builds = [(unit.name, unit.sha256) for group in plan.groups for unit in group.spec.units]
    bare = replace(plan, name="", groups=(), tables=tables, stated=stated, date=None)
    return msgspec.msgpack.encode((bare, builds, plan.row_cells))
