"""Counts each step in which a unit answered Warning once, however many copies take it.

A step is counted when its row is released, so none is that a rewind, a stop or a failure takes back. Like
that row, it comes from a copy that began at step 0: a restored model may have forgotten that it has warned.
See journal/warnings.md.
"""

import msgspec
from msgspec import Struct

from convoy.master.runlog import RunLog
from convoy.scenario.model.plan import Plan
from convoy.wire.formats.records import Kind
from convoy.wire.formats.warned_steps import WarnedSteps, unpack
from convoy.wire.messages.status import Warnings
from convoy.wire.messages.stepping import Beginning, Outputs


class WarningsRecord(Struct):
    """The counts up to a step. It precedes the rows that it covers, which a takeover may lose."""

    last_step: int = 0
    units: dict[str, Warnings] = {}
    before: dict[str, Warnings] | None = None  # the counts without those rows


def saved_warnings(log: RunLog, saved_step: int) -> WarningsRecord:
    """Raises Unreadable."""
    last = log.last(Kind.WARNINGS)
    record = msgspec.msgpack.decode(last[1], type=WarningsRecord) if last else WarningsRecord()
    if record.last_step > saved_step and record.before is not None:
        return WarningsRecord(saved_step, record.before)
    return record


class WarningCount:
    """One run's counts, and the warnings of the steps that are not released yet."""

    def __init__(self, plan: Plan, log: RunLog, saved_step: int) -> None:
        saved = saved_warnings(log, saved_step)
        self._mark, _ = log.last(Kind.WARNINGS) or (-1, b"")
        self._is_ahead = self._mark > saved_step  # so that record must be replaced before rows reach it
        self.written = self._units = saved.units  # neither is changed in place
        self._plan = plan
        self._log = log
        self._last_step = max(saved.last_step, saved_step, 0)
        self._groups = [WarnedSteps(self._last_step + 1) for _ in plan.groups]

    def note_beginnings(self, beginnings: list[Beginning]) -> None:
        for group, beginning in zip(self._plan.groups, beginnings, strict=True):
            names = (unit.name for at, unit in enumerate(group.spec.units) if at in beginning.warned)
            self._units = dict.fromkeys(names, Warnings(0, 0)) | self._units

    def take(self, group: int, outputs: Outputs, count: int) -> None:
        """The first so many steps of a block from a copy that began at step 0."""
        bits = {}
        if outputs.warned:
            bits = unpack(outputs.warned, len(self._plan.groups[group].spec.units))
        self._groups[group].put(outputs.first_step, count, bits)

    def write(self, last_step: int) -> None:
        """Call it before the rows up to this step are appended."""
        first, units = self._last_step + 1, dict(self._units)
        if last_step >= first:
            self._last_step = last_step
            for group, steps in zip(self._plan.groups, self._groups, strict=True):
                for at, bits in steps.get(first, last_step + 1 - first).items():
                    name, lowest = group.spec.units[at].name, (bits & -bits).bit_length() - 1
                    before = units.get(name, Warnings(0, first + lowest))
                    units[name] = Warnings(before.steps + bits.bit_count(), before.first_step)
                steps.keep(last_step + 1)
        if units != self.written or self._is_ahead:
            earlier, self._mark, self._is_ahead = self.written, max(self._mark, self._last_step), False
            self.written = self._units = {name: units[name] for name in self._plan.units if name in units}
            record = WarningsRecord(self._last_step, self.written, earlier)
            self._log.append(Kind.WARNINGS, self._mark, msgspec.msgpack.encode(record))
