"""A run's way to row 0: all its places or none, then the initialisation exchange."""

from collections.abc import Callable, Iterator
from typing import Literal

from convoy.master.copies import losses
from convoy.master.copies.blame import Deadlocked
from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.roster import Roster
from convoy.master.exact.run import ExactRun, Failure
from convoy.master.placement.needs import Wait
from convoy.master.runlog import ExchangeRecord, Place, PlacesRecord
from convoy.master.starting.reserving import Reserving
from convoy.master.starting.starter import Starter
from convoy.master.surroundings import Surroundings
from convoy.wire.formats.records import Job
from convoy.wire.messages.stepping import FromCopy, Outputs


class Opening:
    """A run's state until it steps."""

    def __init__(
        self, job: Job, exact: ExactRun, roster: Roster, around: Surroundings, under_way: bool,
        slots: list[Slot] | None = None,
    ) -> None:  # fmt: skip
        """A run that is `under_way` has its row 0, and needs only places, perhaps just for some `slots`."""
        self._under_way = under_way
        self._roster = roster
        self._slots = slots or roster.slots
        self._reserving = Reserving(job, roster, self._slots, around, under_way)
        self._starter = Starter(job, exact, roster, around)
        self._recorded: list[Place | None] = [None] * len(roster.slots)
        self._stalled = False  # as of the last tick

    def adopt(self, record: PlacesRecord) -> None:
        """Carry on with the copies that an earlier master had started."""
        for slot, place in zip(self._slots, record.places, strict=False):
            if place and self._roster.adopt_place(slot, place):
                self._reserving.phase, self._recorded = "placed", record.places
        if not self.is_queued:
            self._starter.begin(adopted=True)

    def take_places(self) -> list[Place | None] | None:
        """Those of the models that are starting, if they have changed."""
        copies = [None if self.is_queued else slot.working for slot in self._slots]
        places = [Place(copy.name, copy.host.name, None) if copy else None for copy in copies]
        if self._under_way or places == self._recorded:
            return None
        self._recorded = places
        return places

    @property
    def is_queued(self) -> bool:
        return self._reserving.phase != "placed"

    @property
    def phase(self) -> str:
        """For `Admission`, where a stalled run must take up no other's room."""
        return self._reserving.phase if self.is_queued else "stalled" if self._stalled else "exchanging"

    @property
    def wants_admission(self) -> bool:
        return self._reserving.wants_admission

    def awaited(self) -> Wait:
        return self._reserving.awaited()

    @property
    def outcome(self) -> ExchangeRecord | Literal["placed"] | Failure | None:
        if self._under_way:
            return None if self.is_queued else "placed"
        return self._reserving.refusal or self._starter.outcome

    @property
    def first_steps(self) -> list[tuple[Copy, Outputs]]:
        """The rows of step 1 that came before the `outcome`."""
        return self._starter.first_steps

    def lacking(self) -> list[Slot]:
        """The groups that no host would take or can start."""
        placeless = self._slots
        if not self.is_queued:
            placeless = [slot for slot in placeless if not (slot.working and slot.working.host.reachable)]
        homeless = list(filter(self._reserving.is_homeless, placeless))
        refused = self._reserving.refused
        return homeless or [s for s in self._slots if s.history.trouble or losses.reason(s) or s in refused]

    def waits(self, stalled: bool) -> Iterator[str]:
        """What holds it back, in sentences."""
        return self._reserving.waits(stalled) if self.is_queued else self._starter.waits()

    def reserve(self) -> None:
        """Ask the hosts for all its places."""
        self._reserving.reserve()

    def start_over(self) -> None:
        self._reserving.start_over()

    def tick(self) -> None:
        if self.is_queued:
            self._reserving.tick()
        else:
            self._stalled = bool(self.lacking())
            self._or_queue_again(self._starter.tick)

    def receive(self, copy: Copy, message: FromCopy) -> None:
        if not self.is_queued:
            self._or_queue_again(lambda: self._starter.receive(copy, message))
            return
        self._reserving.receive(copy, message)
        if self._reserving.phase == "placed" and not self._under_way:
            self._starter.begin(adopted=False)

    def _or_queue_again(self, act: Callable[[], None]) -> None:
        try:
            act()
        except Deadlocked:
            self._reserving.start_over()
