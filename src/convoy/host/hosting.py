"""The life of copies on a host: reserved, given seats, started, attached to a master, and ended."""

from collections import Counter
from collections.abc import Callable
from functools import partial

from convoy.host.admission.reservations import Places
from convoy.host.admission.seats import Seats
from convoy.host.admission.shares import share_of
from convoy.host.admission.turns import Turns
from convoy.host.base.io_interface import Shell
from convoy.host.copy import HostedCopy
from convoy.host.load.host_load import Meter
from convoy.host.models.library import Library
from convoy.host.owner.config import HostConfig, chosen
from convoy.host.snapshots.deposits import Deposits
from convoy.host.snapshots.restores import Restores
from convoy.host.snapshots.schedule import series_of
from convoy.host.unit_clocks import UnitClocks
from convoy.host.workers.start_parts import StartParts
from convoy.scenario.model.plan import GroupSpec
from convoy.wire.messages import seat_times
from convoy.wire.messages.stepping import (
    Attach,
    Declined,
    Detach,
    Failed,
    Lost,
    Release,
    Reserve,
    Resume,
    Start,
    StartPart,
)

_PAST_ANY_QUOTA = 1 << 64  # instances


def must_finish_here(place: Reserve) -> bool:
    """Whether a draining host takes it."""
    return place.second or place.last_resort


class Hosting:
    """Grants places, and fences out old masters. It is the base of `Agent`."""

    def __init__(self, config: HostConfig, library: Library, shell: Shell) -> None:
        self.config = config
        self.library = library
        self.shell = shell
        self.meter = Meter(config.scout_cores)
        self.places = Places(config.cores, config.memory_bytes, self._refusal)
        self.seats = Seats(config, shell)
        self.turns = Turns(config.cores, lambda place: share_of(place, self.config.shares), shell.now_s)
        self.places.cpu_use = self.turns.use
        self.draining = self.disk_failed = self.disk_hangs = False
        self.unfaithful: set[str] = set()  # builds whose snapshots have given wrong rows
        self.unlike_scouts: set[str] = set()  # builds from which a scout has differed, in a probe or a run
        self.on_unfaithful: Callable[[], None] = lambda: None  # one of those two has grown
        self.on_room: Callable[[], object] = lambda: None  # a `review` is due before the next tick
        self.deposits = Deposits(shell)
        self.restores = Restores(config.cores)
        self.turns.have_restores = lambda: self.restores.have_backlog
        self.copies: dict[str, HostedCopy] = {}
        self._by_run: dict[str, list[HostedCopy]] = {}
        self._reservations: dict[str, tuple[Reserve, str]] = {}  # with the broker that made each
        self._start_parts: dict[str, StartParts] = {}  # of those
        self._unlimited: set[str] = set()  # of those, the ones that no quota limits, until the policy changes
        self._unseated: dict[str, tuple[Start, float]] = {}  # until when each may wait for a seat to free
        self._handovers: dict[str, Reserve] = {}  # to those: the ended copy whose seats each will take over
        self._rationed: set[str] = set()  # the models that it has ever offered with seats
        self._fresh: dict[str, float] = {}  # by model: until when no queued run gets it
        self._review_due = False

    @property
    def units(self) -> int:
        """A host is not drained while work that it must finish waits for it."""
        awaited = [
            place for place, _ in self._reservations.values() if self.draining and must_finish_here(place)
        ]
        return self.places.started.instances.total() + sum(len(place.spec.units) for place in awaited)

    @property
    def spare_units(self) -> int:
        """Of the `units` of a host that drains, those that only check another host while this one is up."""
        places = [place for place, _ in self._reservations.values() if self.draining]
        places += [hosted.place for hosted in self.copies.values()]
        return sum(len(place.spec.units) for place in places if place.is_spare)

    def _refusal(self, place: Reserve, running: Counter[str], of_customer: Counter[str]) -> str | None:
        if place.copy in self._unlimited:  # each review asks, and the whole check is dear
            return None
        if place.copy in self._handovers:
            running = of_customer = Counter()
        return self.library.refusal(place.customer, place.spec, running, of_customer)

    def _decline(self, place: Reserve, reason: str) -> Declined:
        """Notes the refusal in the audit log."""
        self.shell.record("refused", customer=place.customer, run=place.run, reason=reason)
        return Declined(place.copy, reason, self.library.closes(place.customer, place.spec))

    def _turn_away(self, answer_to: Callable[[Reserve], Lost | Declined | None]) -> None:
        """Cancels each reservation for which there is an answer, and sends that to its master."""
        for place, broker in list(self._reservations.values()):
            if answer := answer_to(place):
                self._cancel(place)
                self.shell.send(broker, answer)

    def trusts_snapshots(self, spec: GroupSpec, are_images: bool) -> bool:
        vouched = are_images or all(chosen(self.config.exact_state, unit.model) for unit in spec.units)
        return vouched and self.unfaithful.isdisjoint(unit.sha256 for unit in spec.units)

    def _admits(self, run: str, epoch: int) -> bool:
        """Whether this epoch is the newest seen. If so, older masters lose their hold on the run."""
        copies = self._by_run.get(run, [])
        if any(hosted.epoch > epoch for hosted in copies):
            return False
        for hosted in copies:
            if hosted.epoch < epoch:
                hosted.epoch, hosted.master = epoch, None
        return True

    def _reserve(self, broker: str, place: Reserve) -> None:
        if place.copy in self._reservations or place.copy in self.copies:
            return
        crowd = Counter({unit.model: _PAST_ANY_QUOTA for unit in place.spec.units})
        is_limited = bool(self._refusal(place, crowd, crowd))
        if not self._admits(place.run, place.epoch):
            self.shell.send(broker, Lost(place.copy))
        elif is_limited and (reason := self._refusal(place, Counter(), Counter())):
            self.shell.send(broker, self._decline(place, reason))
        elif self.draining and not must_finish_here(place):
            self.shell.send(broker, Lost(place.copy))
        else:
            self._reservations[place.copy] = place, broker
            if not is_limited:
                self._unlimited.add(place.copy)
            if not place.urgent:
                self._enqueue(place)

    def _enqueue(self, place: Reserve) -> None:
        self.places.enqueue(place)
        self.seats.wait(place)
        self._review_due = True

    def _cancel(self, place: Reserve) -> None:
        self._end_reservation(place)
        self.seats.free(place)

    def _end_reservation(self, place: Reserve) -> None:
        del self._reservations[place.copy]
        self._unlimited.discard(place.copy)
        self._unseated.pop(place.copy, None)
        self._start_parts.pop(place.copy, None)
        if ended := self._handovers.pop(place.copy, None):
            self.free_seats(ended)
        self.places.dequeue(place)
        self._review_due = True

    def _gather(self, broker: str, part: StartPart) -> None:
        place, maker = self._reservations.get(part.copy, (None, None))
        if place is None or maker != broker:
            return
        self._start_parts.setdefault(part.copy, StartParts()).add(part)
        if sum(parts.size_bytes for parts in self._start_parts.values()) > self.config.memory_bytes:
            self._cancel(place)
            self.shell.send(broker, Declined(place.copy, "no memory is free"))

    def _start(self, broker: str, start: Start) -> None:
        place, maker = self._reservations.get(start.copy, (None, None))
        if place is None or maker != broker or start.copy in self._unseated:
            return
        if parts := self._start_parts.pop(start.copy, None):
            parts.complete(start)
        if (self.seats.take(place) or self._is_kept_out(place)) and place.copy not in self._handovers:
            self.places.dequeue(place)
            patient = place.urgent or bool(start.beginning)
            self._unseated[start.copy] = start, self.shell.now_s() + seat_times.PATIENCE_S * patient
        else:
            self._begin_copy(start)

    def _review_seats(self) -> None:
        for start, until_s in list(self._unseated.values()):
            place, _ = self._reservations[start.copy]
            if self.seats.is_counted(place):
                excess = self.seats.excess(place)
                if self._is_kept_out(place, excess) and self.shell.now_s() < until_s + seat_times.LEAVING_S:
                    continue
                if not excess or self.shell.now_s() >= until_s:
                    self._begin_copy(start, excess)
        self.seats.publish()

    def _is_kept_out(self, place: Reserve, excess: str | None = None) -> bool:
        """By instances that are about to end, as a copy's successor often is."""
        return self.places.waits_for_leavers(place) and bool(excess or self.places.forbids(place))

    def _free_memory(self, place: Reserve) -> None:
        """Other groups' early second copies make way for a recovery, if that is enough."""
        spare = [
            each
            for each in self.copies.values()
            if each.is_second
            and each.place.is_early
            and (each.place.run, each.place.group) != (place.run, place.group)
        ]
        spare.sort(key=lambda each: each.place.memory_bytes)
        if self.places.has_memory(place, sum(each.place.memory_bytes for each in spare)):
            while spare and not self.places.has_memory(place):
                if (hosted := spare.pop()).master:
                    self.shell.send(hosted.master, Lost(hosted.place.copy))
                self.evict(hosted)

    def _begin_copy(self, start: Start, excess: str | None = None) -> None:
        place, broker = self._reservations[start.copy]
        self._unlimited.discard(place.copy)  # nothing starts on an earlier verdict
        if not (place.is_early or excess or self.places.has_memory(place) or self.places.forbids(place)):
            self._free_memory(place)
        # CPU may be overcommitted, by a recovery or a grant that was being taken back. Seats may not.
        reason = self.places.forbids(place) or (
            excess if self.places.has_memory(place) else "no memory is free"
        )
        self._end_reservation(place)
        if reason or not self._admits(place.run, place.epoch):
            self.seats.free(place)
            self.shell.send(broker, Declined(place.copy, reason or "the run has a newer master"))
            return
        models = [self.library.model(unit.model, unit.sha256, place.customer) for unit in place.spec.units]
        if (clocks := UnitClocks(place.spec, models, start)).lacking_unit is not None:
            self.seats.free(place)
            self.shell.send(broker, Failed(place.copy, clocks.lacking_unit, 0, "clock", "", 0))
            return
        hosted = self.copies[place.copy] = HostedCopy(self, place, models, clocks, start, broker)
        self._by_run.setdefault(place.run, []).append(hosted)
        self.places.started.add(place)
        self.places.starts.note_started(place)
        hosted.record("started")

    def note_loaded(self, place: Reserve) -> None:
        """The rest of its start is mostly round trips, so another may begin."""
        self.places.starts.note_loaded(place)
        self.restores.end(place.copy)
        self._review_due = True
        self.on_room()

    def note_memory(self, place: Reserve, taken_bytes: int) -> None:
        self._review_due |= self.places.excess.note(place, taken_bytes)

    def _attach(self, broker: str, attach: Attach | Resume) -> None:
        hosted = self.copies.get(attach.copy)
        if hosted is None:
            self.shell.send(broker, Lost(attach.copy))
        elif self._admits(hosted.place.run, attach.epoch):
            hosted.master = broker
            hosted.receive(attach)

    def _let_go(self, broker: str, message: Detach | Release) -> None:
        place, maker = self._reservations.get(message.copy, (None, None))
        if place and maker == broker:
            self._cancel(place)
        hosted = self.copies.get(message.copy)
        if hosted and isinstance(message, Release) and message.epoch >= hosted.epoch:
            self.evict(hosted, message.hands_over)
            if (message.run_over or message.spent_lines) and hosted.snapshotting.may_have_any:
                # Once both lines are spent, so are the first two, whose hosts may have lost their disks.
                lines = *message.spent_lines, *(0, 1) * (len(message.spent_lines) == 2)
                spent = {series_of(hosted.place.run, line) for line in lines}
                for series in sorted(spent | {hosted.snapshotting.series}):
                    self.shell.forget(series, hosted.place.group)
                self.deposits.by_copy.pop(message.copy, None)
        elif hosted and isinstance(message, Detach) and hosted.master == broker:
            hosted.master = None
        elif not hosted and isinstance(message, Release) and message.run_over:
            self.deposits.delete(message.copy)

    def _note_deposit(self, hosted: HostedCopy) -> None:
        if hosted.snapshotting.has_stored:
            self.deposits.note(hosted.place, {hosted.snapshotting.series}, hosted.fits_runner)

    def evict(self, hosted: HostedCopy, hands_over: bool = False) -> None:
        place = hosted.place
        self._note_deposit(hosted)
        del self.copies[place.copy]
        self._by_run[place.run].remove(hosted)
        if not self._by_run[place.run]:
            del self._by_run[place.run]
        self.places.started.add(place, -1)
        self.places.idle.pop(place.copy, None)
        self.places.excess.forget(place)
        self.places.starts.note_ended(place)
        self.places.leaving.add(place)
        self._review_due = True
        hosted.close(partial(self._hand_seats_over if hands_over else self.free_seats, place))
        hosted.record("ended")
        self.restores.end(place.copy)

    def _hand_seats_over(self, ended: Reserve) -> None:
        """Its seats go to its group's second copy if that waits here, even beyond a limit lowered since."""
        for place, _ in self._reservations.values():
            waits = place.second and place.copy not in self._unseated and place.copy not in self._handovers
            if waits and (place.run, place.group) == (ended.run, ended.group):
                self._handovers[place.copy], self._review_due = ended, True
                self.on_room()
                return
        self.free_seats(ended)

    def free_seats(self, place: Reserve) -> None:
        self.places.leaving.add(place, -1)
        self.seats.free(place)
        self._review_due = True
        self.on_room()

    def review(self) -> None:
        """Tell masters of the places granted and taken back. Call it after each burst of messages."""
        self._review_seats()
        if self._review_due:
            self._review_due, self.places.has_quotas = False, bool(self._rationed) or self.seats.in_force
            for state in self.places.review(self._has_seats, self.config.shares):
                self.shell.send(self._reservations[state.copy][1], state)

    def _has_seats(self, place: Reserve) -> bool:
        if self._fresh and not place.second and any(unit.model in self._fresh for unit in place.spec.units):
            return False
        return place.copy in self._handovers or self.seats.is_due(place, self._reservations[place.copy][1])
