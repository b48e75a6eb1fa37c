"""Knows which copies' states their suppliers keep beyond the run: see `save_at` in docs/branches.md.

A copy says that it has kept one before it gives that step's row. That counts once the row is in the log, and
for as long as the copy's line is one of its group's two. A run that starts from another begins with that
one's entries, each of that run's lines standing for one of its own. So no computation gets two votes.
"""

from msgspec import msgpack

from convoy.master.copies.copy import Copy, Slot
from convoy.master.placement.host import Host
from convoy.master.runlog import RunLog, saved_places
from convoy.master.surroundings import Surroundings
from convoy.wire.formats.records import Job, Kind
from convoy.wire.messages.status import KeptState
from convoy.wire.messages.stepping import FromKept, Kept

_UPLOAD_S = 60.0  # for so long after it was taken, a state may still be on its way to the vault


def saved_states(log: RunLog) -> list[KeptState]:
    """Raises Unreadable."""
    if not (last := log.last(Kind.KEPT)):
        return []
    states, lines = msgpack.decode(last[1], type=list[KeptState]), saved_places(log).lines
    return [each for each in states if each.line in lines.get(each.group, (0, 1))]


class Keeps:
    """Those of one run."""

    def __init__(self, job: Job, log: RunLog, slots: list[Slot], around: Surroundings) -> None:
        """Raises Unreadable."""
        self._job, self._log, self._slots, self._around = job, log, slots, around
        self._states = {(each.group, each.line, each.step): each for each in saved_states(log)}
        self._claims: list[tuple[Copy, KeptState]] = []

    @property
    def states(self) -> list[KeptState]:
        return [each for each in self._states.values() if each.line in self._slots[each.group].lines]

    def note(self, copy: Copy, kept: Kept) -> None:
        """A copy says so again to each new master."""
        place = copy.slot.marks.index, copy.line
        known = self._states.get((*place, kept.step))
        is_new = not any(each is copy and state.step == kept.step for each, state in self._claims)
        if kept.step in self._job.save_steps and is_new and not (known and known.copy == copy.name):
            is_asked_for, unix_s = kept.step not in self._job.unasked_steps, self._around.clock.unix_s
            state = KeptState(
                kept.step, *place, copy.name, copy.host.name, kept.is_pure, unix_s, is_asked_for
            )
            self._claims.append((copy, state))

    def rewind(self, slot: Slot) -> None:
        """Its copies may have taken their unreleased steps on wrong inputs."""
        released = slot.marks.stage.released
        self._claims = [
            (c, state) for c, state in self._claims if c.slot is not slot or state.step <= released
        ]

    def write(self, logged_step: int) -> None:
        """Call it once the rows up to that step are appended."""
        due = [state for copy, state in self._claims if state.step <= min(copy.stream.done, logged_step)]
        if due:
            self._claims = [claim for claim in self._claims if claim[1] not in due]
            self._states |= {(each.group, each.line, each.step): each for each in due}
            self._log.append(Kind.KEPT, 0, msgpack.encode(self.states))

    def _latest(self, slot: Slot, line: int, last_step: int, must_be_pure: bool) -> KeptState | None:
        own = (each for each in self._states.values() if (each.group, each.line) == (slot.marks.index, line))
        fitting = (each for each in own if each.step <= last_step and (each.is_pure or not must_be_pure))
        return max(fitting, key=lambda each: each.step, default=None)

    def _keeper(self, slot: Slot, state: KeptState) -> Host:
        return self._around.hosts.get(state.host, slot.marks.group.supplier)

    def home(self, slot: Slot, line: int) -> str:
        """The host that alone has the line's state, as it shares no vault. Otherwise it is empty."""
        state = self._latest(slot, line, slot.marks.real, must_be_pure=False)
        return state.host if state and not self._keeper(slot, state).offer.shares_vault else ""

    def source(self, copy: Copy, last_step: int, must_be_pure: bool) -> FromKept | None:
        """The state from which a new copy may go on."""
        if not (state := self._latest(copy.slot, copy.line, last_step, must_be_pure)):
            return None
        keeper = self._keeper(copy.slot, state)
        is_near = keeper is copy.host or (keeper.offer.shares_vault and copy.host.offer.shares_vault)
        left_s = (
            state.kept_at + _UPLOAD_S - self._around.clock.unix_s if is_near and keeper.reachable else 0.0
        )
        return FromKept(state.copy, state.step, state.is_asked_for, min(max(left_s, 0.0), _UPLOAD_S))

    def forget(self, copy: Copy) -> None:
        """The copy could not use its source."""
        assert copy.source
        self._states.pop((copy.slot.marks.index, copy.line, copy.source.step), None)
