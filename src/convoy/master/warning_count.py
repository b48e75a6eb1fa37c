"""Counts each step in which a unit answered Warning once, however many copies take it.

A step is counted when its row is saved, so none is that a rewind, a stop or a failure takes back. Warnings
are compared like rows: a step is saved only if both copies warned in it, or neither did, or the
host of either hides that.
See journal/warnings.md.
"""

from collections import deque

import msgspec
from msgspec import Struct

from convoy.master.exact.marks import UNLIMITED
from convoy.master.runlog import RunLog
from convoy.scenario.model.plan import Plan
from convoy.wire.formats.records import Kind
from convoy.wire.formats.warned_steps import HIDDEN, Warned, WarnedSteps, pack, unpack
from convoy.wire.messages.status import Warnings
from convoy.wire.messages.stepping import Attached, Beginning, Outputs


class WarningsRecord(Struct):
    """The counts up to a step. It precedes the rows that it covers, which a takeover may lose."""

    last_step: int = 0
    units: dict[str, Warnings] = {}
    before: dict[str, Warnings] | None = None  # the counts without those rows


class _Drafted(Struct):
    """By group: the steps that warned, from this one on. It precedes the drafts that it covers."""

    first_step: int = 0
    groups: dict[int, Warned] = {}
    known_steps: dict[int, int] = {}  # by group that replays an earlier run's rows: how far those are known


def saved_warnings(log: RunLog, saved_step: int) -> WarningsRecord:
    """Raises Unreadable."""
    last = log.last(Kind.WARNINGS)
    record = msgspec.msgpack.decode(last[1], type=WarningsRecord) if last else WarningsRecord()
    if record.last_step > saved_step and record.before is not None:
        return WarningsRecord(saved_step, record.before)
    return record


class WarningCount:
    """One run's counts, and the warnings of the steps that are not saved yet."""

    def __init__(self, plan: Plan, log: RunLog, saved_step: int, stored_step: int) -> None:
        saved = saved_warnings(log, saved_step)
        self._mark, _ = log.last(Kind.WARNINGS) or (-1, b"")
        self._is_ahead = self._mark > saved_step  # so that record must be replaced before rows reach it
        self.written = self._units = saved.units  # neither is changed in place
        self._plan = plan
        self._at_start: list[set[int]] | None = None if saved_step >= 0 else []  # by group, to be compared
        self._log = log
        self._last_step = max(saved.last_step, saved_step, 0)
        self._groups = [WarnedSteps(self._last_step + 1) for _ in plan.groups]
        self._known_steps: dict[int, int] = {}  # by group, if no copy has yet given all its stored rows
        self._written_steps: dict[int, int] = {}  # those as the log has them, or UNLIMITED...
        self.secure_steps: dict[int, int] = {}  # ...and as a majority has. Workers must keep later warnings
        self._unsaved_steps: deque[tuple[int, dict[int, int]]] = deque()  # by the index of their record
        last = log.last(Kind.DRAFT_WARNINGS)
        self._drafted = msgspec.msgpack.decode(last[1], type=_Drafted) if last else _Drafted()
        if (count := stored_step + 1 - self._drafted.first_step) > 0 and stored_step > saved_step:
            for group, warned in self._drafted.groups.items():
                self._groups[group].put(self._drafted.first_step, count, self._bits(group, warned))

    def _bits(self, group: int, warned: Warned | None) -> dict[int, int]:
        return unpack(warned, len(self._plan.groups[group].spec.units)) if warned else {}

    def note_beginnings(self, beginnings: list[Beginning]) -> None:
        for group, beginning in zip(self._plan.groups, beginnings, strict=True):
            names = (unit.name for at, unit in enumerate(group.spec.units) if at in beginning.warned)
            self._units = dict.fromkeys(names, Warnings(0, 0)) | self._units
            if self._at_start is not None:
                self._at_start.append(set(beginning.warned))

    def difference_at_start(self, group: int, attached: Attached) -> int | None:
        """A unit that warned while initialising in this copy alone, or in the first alone."""
        if not self._at_start or attached.warned is None:
            return None
        first, told = self._at_start[group], {*self._at_start[group], *attached.warned}
        unlike = first.symmetric_difference(attached.warned)
        return min((unit for unit in unlike if unit < HIDDEN and HIDDEN + unit not in told), default=None)

    def expect_unknown(self, groups: list[int]) -> None:
        """These have warned in unsaved steps of an earlier run. The first copy to take one shows if there."""
        known = self._drafted.known_steps
        self._known_steps = {group: max(known.get(group, 0), self._last_step) for group in groups}
        self.secure_steps, self._written_steps = dict(self._known_steps), dict(self._known_steps)

    def take(self, group: int, outputs: Outputs) -> None:
        """Of a block of new rows."""
        self._known_steps.pop(group, None)
        self._groups[group].put(outputs.first_step, outputs.count, self._bits(group, outputs.warned))

    def take_repeated(self, group: int, outputs: Outputs) -> None:
        """Of a block with no difference."""
        if self._known_steps.get(group, UNLIMITED) < (last := outputs.first_step + outputs.count - 1):
            self.take(group, outputs)
            self._known_steps[group] = last

    def difference(self, group: int, outputs: Outputs) -> tuple[int, int] | None:
        """Of a repeated block: the first unsaved step that warned in one copy alone, and its unit."""
        first = max(outputs.first_step, self._last_step + 1)
        end = min(outputs.first_step + outputs.count, self._known_steps.get(group, UNLIMITED) + 1)
        if (count := end - first) <= 0:
            return None
        known, bits = self._groups[group].get(first, count), self._bits(group, outputs.warned)
        skipped, found = first - outputs.first_step, []
        for unit in {each % HIDDEN for each in known.keys() | bits.keys()}:
            hidden = known.get(HIDDEN + unit, 0) | bits.get(HIDDEN + unit, 0) >> skipped
            if unlike := ((known.get(unit, 0) ^ bits.get(unit, 0) >> skipped) & ~hidden) % (1 << count):
                found.append((first + (unlike & -unlike).bit_length() - 1, unit))
        return min(found, default=None)

    def write_drafts(self, last_step: int) -> None:
        """Call it before the rows up to this step are appended as drafts."""
        first = self._last_step + 1
        packed = (pack(steps.get(first, max(last_step + 1 - first, 0))) for steps in self._groups)
        groups = {group: warned for group, warned in enumerate(packed) if warned}
        known = self._written_steps = self._found_steps()
        if (drafted := _Drafted(first * bool(groups), groups, known)) != self._drafted:
            self._drafted = drafted
            index = self._log.append(Kind.DRAFT_WARNINGS, 0, msgspec.msgpack.encode(drafted))
            self._unsaved_steps.append((index, known))

    def _found_steps(self) -> dict[int, int]:
        return {group: self._known_steps.get(group, UNLIMITED) for group in self._written_steps}

    def write_found(self, logged_step: int) -> None:
        """Of an earlier run's rows. Call it before their votes are appended, as those rest on it."""
        if self._found_steps() != self._written_steps:
            self.write_drafts(logged_step)

    def note_saved(self, index: int) -> None:
        while self._unsaved_steps and self._unsaved_steps[0][0] <= index:
            _, self.secure_steps = self._unsaved_steps.popleft()

    def write(self, last_step: int) -> None:
        """Call it before the rows up to this step are appended as saved ones."""
        first, units = self._last_step + 1, dict(self._units)
        if last_step >= first:
            self._last_step = last_step
            for group, steps in zip(self._plan.groups, self._groups, strict=True):
                for at, bits in steps.get(first, last_step + 1 - first).items():
                    if at >= HIDDEN:
                        continue
                    name, lowest = group.spec.units[at].name, (bits & -bits).bit_length() - 1
                    before = units.get(name, Warnings(0, first + lowest))
                    units[name] = Warnings(before.steps + bits.bit_count(), before.first_step)
                steps.keep(last_step + 1)
        if units != self.written or self._is_ahead:
            earlier, self._mark, self._is_ahead = self.written, max(self._mark, self._last_step), False
            self.written = self._units = {name: units[name] for name in self._plan.units if name in units}
            record = WarningsRecord(self._last_step, self.written, earlier)
            self._log.append(Kind.WARNINGS, self._mark, msgspec.msgpack.encode(record))
