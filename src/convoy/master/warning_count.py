"""Counts each step in which a unit answered Warning once, however many copies take it.

A step is counted when its row is saved, so none is that a rewind, a stop or a failure takes back. Warnings
are compared like rows: a step is saved only if both copies warned in it, or neither did, or the
host of either hides that.
See journal/warnings.md.
"""

from collections import defaultdict, deque

import msgspec
from msgspec import Struct

from convoy.master.exact.marks import UNLIMITED
from convoy.master.runlog import RunLog, Unreadable
from convoy.scenario.model.plan import Plan
from convoy.wire.formats.records import Kind
from convoy.wire.formats.warned_steps import HIDDEN, Warned, WarnedSteps, joined, pack, unpack
from convoy.wire.messages.status import Warnings
from convoy.wire.messages.stepping import Attached, Beginning, Outputs

_READ_BYTES = 4 << 20


class WarningsRecord(Struct):
    """The counts up to a step. It precedes the rows that it covers, which a takeover may lose."""

    last_step: int = 0
    units: dict[str, Warnings] = {}
    before: dict[str, Warnings] | None = None  # the counts without those rows


class _Drafted(Struct):
    """The steps that warned, of the groups that have news. It precedes the drafts that it covers.

    It replaces what earlier records say of those groups from their first steps on. Marks rise, and each is at
    least its record's last step. Up to 0.8.0 they were 0, and the newest record had all the unsaved steps.
    """

    first_step: int = 0  # only in those
    groups: dict[int, Warned] = {}
    known_steps: dict[int, int] = {}  # by group that replays an earlier run's rows: how far those are known
    first_steps: dict[int, int] = {}


def _unsaved_drafts(log: RunLog, last: tuple[int, bytes], saved_step: int) -> list[_Drafted]:
    """The records that may speak of later steps, oldest first. Raises Unreadable."""
    records, mark = [] if last[0] else [last], max(saved_step, 0) + 1
    while mark <= last[0]:
        if not (more := log.read(Kind.DRAFT_WARNINGS, mark, _READ_BYTES)):
            raise Unreadable
        records, mark = records + more, more[-1][0] + 1
    return [_decode_drafted(data) for _, data in records]


_decode_drafted = msgspec.msgpack.Decoder(_Drafted).decode


def _end_step(first_step: int, bits: dict[int, int]) -> int:
    return first_step + max(map(int.bit_length, bits.values()), default=0)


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
        self._drafted_mark, self._drafted_known = 0, dict[int, int]()
        self._drafted_ends: dict[int, int] = {}  # by group: the log has no warning from this step on
        self._news_steps = [stored_step + 1] * len(plan.groups)  # the log may differ from these steps on
        if last := log.last(Kind.DRAFT_WARNINGS):
            self._drafted_mark, self._drafted_known = last[0], _decode_drafted(last[1]).known_steps
            self._take_drafted(_unsaved_drafts(log, last, saved_step), stored_step)
            if not self._drafted_mark:  # it will not be read beside a newer one
                self._news_steps = [0] * len(plan.groups)

    def _take_drafted(self, records: list[_Drafted], stored_step: int) -> None:
        first, pieces = self._last_step + 1, defaultdict[int, list[tuple[int, dict[int, int]]]](list)
        for each in records:
            for group, warned in each.groups.items():
                step = each.first_steps.get(group, each.first_step)
                pieces[group].append((step, self._bits(group, warned)))
        for group, own in pieces.items():
            bits = joined(own, first)
            self._groups[group].put(first, max(stored_step + 1 - first, 0), bits)
            self._drafted_ends[group] = _end_step(first, bits)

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
        known = self._drafted_known
        self._known_steps = {group: max(known.get(group, 0), self._last_step) for group in groups}
        self.secure_steps, self._written_steps = dict(self._known_steps), dict(self._known_steps)

    def take(self, group: int, outputs: Outputs) -> None:
        """Of a block of new rows."""
        self._known_steps.pop(group, None)
        self._news_steps[group] = min(self._news_steps[group], outputs.first_step)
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
        known = self._written_steps = self._found_steps()
        record = _Drafted(known_steps=known)
        for group, steps in enumerate(self._groups):
            first = max(self._news_steps[group], self._last_step + 1)
            self._news_steps[group] = last_step + 1
            bits = steps.get(first, max(last_step + 1 - first, 0))
            if bits or self._drafted_ends.get(group, 0) > first:  # those were of rows that are lost or void
                record.groups[group], record.first_steps[group] = pack(bits), first
                self._drafted_ends[group] = _end_step(first, bits)
        if record.groups or known != self._drafted_known:
            self._drafted_mark, self._drafted_known = max(self._drafted_mark + 1, last_step), known
            index = self._log.append(Kind.DRAFT_WARNINGS, self._drafted_mark, msgspec.msgpack.encode(record))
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
