"""A host's logic: offers models, follows the policy, reports its load, and takes brokers' messages."""

from collections import Counter
from collections.abc import Iterable
from itertools import islice

from msgspec.structs import replace

from convoy.fmi.run import leave
from convoy.host.base.io_interface import Shell
from convoy.host.copy import HostedCopy
from convoy.host.hosting import Hosting, must_finish_here
from convoy.host.links.receipts import KeptReceipts
from convoy.host.load.shared_replay_cost import SharedReplays
from convoy.host.models.library import Library
from convoy.host.owner.config import HostConfig, chosen
from convoy.host.snapshots.schedule import series_of, take_due
from convoy.scenario.model.interface import SCOUT_DIFFERS
from convoy.wire.messages.access_policy import Statement
from convoy.wire.messages.hosting import MOST_STUCK, Brokers, Elsewhere, Load, Offer, Pulse, Stuck
from convoy.wire.messages.receipts import Receipt
from convoy.wire.messages.seating import Tally
from convoy.wire.messages.stepping import (
    Attach,
    Declined,
    Detach,
    Exchange,
    Forget,
    Guess,
    Inputs,
    Lost,
    Release,
    Reserve,
    Resume,
    Start,
    StartPart,
    Strays,
    ToHost,
)

TICK_S = 0.5
_STRAY_TICKS = 4
_DEPOSIT_TICKS = 40
# While so many copies step through mailboxes, tending them at each tick would cost more than their steps,
# and tending all at once would hold those up. So each tick tends one of so many shifts.
_MANY_FLOWING, _SHIFTS = 32, 3
_RECOVERIES_FIRST_S = 3.0  # its memory is at first for the runs that lost it with this host


class Agent(Hosting):
    """Answers the brokers' messages for one host."""

    def __init__(self, config: HostConfig, library: Library, shell: Shell) -> None:
        super().__init__(config, library, shell)
        self.has_restarted = False  # so runs under way may have lost their places here
        self.surroundings: tuple[str, ...] = ()  # see `Offer`
        self.probes_behind_runs: set[str] = set()  # models whose probes may have to wait until a run ends
        self._shares: dict[str, float] = {}  # by customer, as brokers last told them
        self._stuck: dict[str, Stuck] = {}
        self.receipts = KeptReceipts()
        self.on_unfaithful = self.offer
        self.statement: Statement | None = None
        self._offered: set[str] = set()  # all that it has offered, if it `has_restarted`
        self._pulses: dict[str, float | None] = {}  # by connected broker: its clock less ours
        self._rests_s: dict[str, float] = {}  # likewise, as in its last Pulse
        self._was_draining = False, False  # with `disk_failed`, at the last tick
        self._heir_cores = config.cores  # with no other host, it is its own heir
        self._tick_s = shell.now_s()
        self._flowing = 0  # about how many copies step through mailboxes
        self._replays = SharedReplays((), config.cores)
        self._ticks = 0

    def heard_from(self, brokers: Iterable[str]) -> bool:
        return all(self._pulses.get(broker) is not None for broker in brokers)

    def offer(self) -> None:
        for broker in self._pulses:
            self._offer_to(broker)
        self._unlimited.clear()
        self._turn_away(self._lost_if_refused)

    def _lost_if_refused(self, place: Reserve) -> Lost | None:
        """Its master looks again, knowing the latest offer."""
        is_queued = not (place.urgent or must_finish_here(place))
        return Lost(place.copy) if is_queued and self._refusal(place, Counter(), Counter()) else None

    def _declined_if_refused(self, place: Reserve) -> Declined | None:
        reason = self._refusal(place, Counter(), Counter())
        return self._decline(place, reason) if reason else None

    def _offer_to(self, broker: str) -> None:
        config, models = self.config, self.library.offers()
        self._rationed |= {model.interface.name for model in models if model.seats is not None}
        if self.has_restarted:
            fresh = {model.interface.name for model in models} - self._offered
            self._offered |= fresh
            self._fresh |= dict.fromkeys(fresh, self.shell.now_s() + _RECOVERIES_FIRST_S)
        for index, model in enumerate(models):
            interface = model.interface
            if interface.sha256 in self.unfaithful:
                interface = replace(interface, exact_state=False)
            if interface.scouts_problem == SCOUT_DIFFERS:
                self.unlike_scouts.add(interface.sha256)
            elif interface.sha256 in self.unlike_scouts and (interface.scouts or interface.scouts_problem):
                interface = replace(interface, scouts=False, scouts_problem=SCOUT_DIFFERS)
            models[index] = replace(model, interface=interface)
        distrusted = sorted(self.unfaithful), sorted(self.unlike_scouts)
        room = config.cores, config.memory_bytes
        unready = sorted(self.library.unready)
        offer = Offer(models, *room, self.statement, *distrusted, unready, self.library.coming)
        offer.surroundings, offer.shares_vault = self.surroundings, config.shares_vault
        offer.unoffered = dict(self.library.unoffered)
        self.shell.send(broker, offer)

    def policy_changed(self, before: HostConfig) -> None:
        """Ends what is no longer allowed. `before` has the policy that held until now."""
        self.meter.limit_scouts(self.config.scout_cores)
        self._unlimited.clear()
        self._turn_away(self._declined_if_refused)
        for hosted in list(self.copies.values()):
            place, master = hosted.place, hosted.master
            hosted.follow_policy()
            policies = (self.config.policy_of(unit.model) for unit in place.spec.units)
            # A group that has become open may have left images.
            if loses_images := hosted.fits_runner and any(each.images is False for each in policies):
                self._forget(place.run, place.group)
                self.shell.forget(hosted.snapshotting.series, hosted.place.group)
            refusal = self.library.refusal(place.customer, place.spec, Counter(), has_started=True)
            if loses_images or refusal or self._is_outdated(hosted, before):
                self.evict(hosted)
                if master:
                    self.shell.send(master, Lost(place.copy))
        self.delete_barred_images()
        reserved = [place for place, _ in self._reservations.values()]
        starting = [place for place in reserved if place.copy in self._unseated]
        waiting = [place for place in reserved if not (place.urgent or place.copy in self._unseated)]
        self.seats.recount([*starting, *(hosted.place for hosted in self.copies.values())], waiting)
        self._review_due = True

    def delete_barred_images(self) -> None:
        """Also of runs that have no copy here any more, as in a pause."""
        self.deposits.delete_images(lambda model: self.config.policy_of(model).images is False)

    def _is_outdated(self, hosted: HostedCopy, before: HostConfig) -> bool:
        """Whether it would now be started otherwise, and so must be rebuilt. Legal unless it is refused."""
        units = hosted.place.spec.units
        models = [self.library.model(unit.model, unit.sha256, hosted.place.customer) for unit in units]
        return hosted.leaves != list(map(leave.of, units, models)) or any(
            chosen(before.exact_state, unit.model) and not chosen(self.config.exact_state, unit.model)
            for unit in units
        )

    def _forget(self, run: str, group: int) -> None:
        for line in 0, 1:  # any later one is left to the sweep for orphans
            self.shell.forget(series_of(run, line), group)

    def connected(self, broker: str) -> None:
        self.disconnected(broker)
        self._pulses[broker] = None
        self.shell.send(broker, self.receipts.all())
        self._offer_to(broker)
        self.seats.connected(broker)
        self._report(broker)

    def disconnected(self, broker: str) -> None:
        """Its copies keep their state, and wait for a master to attach."""
        self._pulses.pop(broker, None)
        self._rests_s.pop(broker, None)
        self.seats.disconnected(broker)
        for hosted in self.copies.values():
            if hosted.master == broker:
                hosted.master = None
        for place, maker in list(self._reservations.values()):
            if maker == broker:
                self._cancel(place)

    def receive(self, broker: str, message: ToHost) -> None:
        # Nearly all messages are of these types, and a `case` would take longer to tell.
        if type(message) is Guess or type(message) is Inputs or type(message) is Exchange:
            hosted = self.copies.get(message.copy)
            if hosted is not None and hosted.master == broker:
                hosted.receive(message)
            return
        match message:
            case Pulse():
                is_question = self._pulses.get(broker) is None or message.rest_s or self._rests_s[broker]
                self._rests_s[broker] = message.rest_s
                self._pulses[broker] = message.sent_s - self.shell.now_s()
                self._heir_cores = message.heir_cores or self.config.cores
                self.seats.note_pulse(broker, message.rest_s)
                self._note_shares(message.shares)
                if not self.unfaithful.issuperset(message.unfaithful):
                    self._distrust_snapshots(message.unfaithful)
                if not self.unlike_scouts.issuperset(message.unlike_scouts):
                    self.unlike_scouts.update(message.unlike_scouts)
                    self.on_unfaithful()
                if is_question:
                    self._report(broker)
            case Tally():
                self.seats.note_tally(broker, message)
                self._review_due = True
            case Reserve():
                self._reserve(broker, message)
            case Start():
                self._start(broker, message)
            case StartPart():
                self._gather(broker, message)
            case Attach() | Resume():
                self._attach(broker, message)
            case Detach() | Release():
                self._let_go(broker, message)
            case Forget():
                self._forget(message.run, message.group)
            case Receipt():
                self.receipts.keep(message)
            case Brokers() | Elsewhere():
                pass  # the service's business

    def _note_shares(self, shares: dict[str, float]) -> None:
        if not shares.items() <= self._shares.items():
            self._shares |= shares
            reserved = (place for place, _ in self._reservations.values())
            for place in (*reserved, *(each.place for each in self.copies.values())):
                place.share = shares.get(place.customer, place.share)

    def _distrust_snapshots(self, builds: list[str]) -> None:
        self.unfaithful.update(builds)
        for hosted in self.copies.values():
            hosted.snapshotting.allowed &= self.trusts_snapshots(hosted.place.spec, hosted.has_images)
        self.shell.record("unfaithful", builds=builds)
        self.on_unfaithful()

    def tick(self) -> None:
        now_s = self.shell.now_s()
        elapsed_s, self._tick_s = max(now_s - self._tick_s, 1e-3), now_s
        self._ticks += 1
        self.meter.tick(elapsed_s)
        self.restores.tick()
        self.turns.tick(elapsed_s, self.meter.is_short(self.config.cores), self.places.starts.has_backlog)
        masterless = [hosted.place for hosted in self.copies.values() if not hosted.master]
        for copy in self.seats.abandoned(masterless, self.places.seatless, min(elapsed_s, 2 * TICK_S)):
            self.evict(self.copies[copy])
        self._tend_copies(min(elapsed_s, 2 * TICK_S), now_s)  # a pause does not count against a model
        if self.draining:
            self._turn_away(lambda place: None if must_finish_here(place) else Lost(place.copy))
        if (
            self.has_restarted
            and self.library.pinned_in_preparation() - self._offered - self.probes_behind_runs
        ):
            self._fresh |= dict.fromkeys(self._offered, now_s + _RECOVERIES_FIRST_S)
        for model in [model for model, until_s in self._fresh.items() if until_s <= now_s]:
            del self._fresh[model]
            self._review_due = True
        is_still_short = self.meter.is_short(self.config.cores) and self.meter.is_short_now
        self._review_due |= self.places.tick(elapsed_s, is_still_short)
        self.review()
        strays = {}
        if self._ticks % _STRAY_TICKS == 0:
            strays = {name: hosted.place.run for name, hosted in self.copies.items() if not hosted.master}
        if self._ticks % _DEPOSIT_TICKS == 0:  # the answer says whether their runs are over
            strays |= self.deposits.runs_besides(self.copies)
        before, self._was_draining = self._was_draining, (self.draining, self.disk_failed)
        for broker in self._pulses:
            if not self._rests_s.get(broker) or before != self._was_draining:
                self._report(broker)
            if strays:
                self.shell.send(broker, Strays(strays))

    def _tend_copies(self, watched_s: float, now_s: float) -> None:
        shifts = _SHIFTS if self._flowing >= _MANY_FLOWING else 1
        due, is_first = [], self._ticks % shifts == 0
        for hosted in self.copies.values():
            hosted.unwatched_s += watched_s
            if (hosted.number - self._ticks) % shifts == 0:
                due.append(hosted)
        self._flowing = shifts * sum([hosted.note_passed() for hosted in due])
        if is_first:
            replay_times_s = (hosted.snapshotting.cost.replay_s for hosted in self.copies.values())
            self._replays = SharedReplays(replay_times_s, self._heir_cores)
        for hosted in due:
            self._note_deposit(hosted)
            hosted.tick(self._replays, shifts)
        if is_first:
            self._review_copies(self._replays, now_s)

    def _review_copies(self, replays: SharedReplays, now_s: float) -> None:
        stuck = ((copy, why) for copy, hosted in self.copies.items() if (why := hosted.stuck))
        self._stuck = dict(islice(stuck, MOST_STUCK))
        if not self.restores.have_backlog:
            take_due([hosted.snapshotting for hosted in self.copies.values()], replays, self.config, now_s)
        self._review_due |= self.places.note_idle([t.place for t in self.copies.values() if t.is_idle(now_s)])
        steady = [each.place for each in self.copies.values() if each.is_steady(now_s)] * self.meter.has_room
        self.places.note_steady(steady, self.meter.wanted_cores)

    def _report(self, broker: str) -> None:
        offset_s, meter, started = self._pulses[broker], self.meter, self.places.started
        load = Load(0.0 if offset_s is None else self.shell.now_s() + offset_s)
        load.reserved_cores, load.reserved_bytes = (
            started.cores + self.places.queued_cores,
            started.memory_bytes,
        )
        load.busy_cores, load.slowdown, load.lag_s = meter.busy_cores, meter.slowdown, meter.lag_s
        load.wanted_cores, load.stuck = meter.wanted_cores, self._stuck
        load.units, load.draining, load.disk_failed = self.units, self.draining, self.disk_failed
        load.seated = {name: count for name in self._rationed if (count := started.instances[name])}
        load.step_cpu_s, load.scout_cpu_s = meter.step_cpu_s, meter.scout_cpu_s
        load.rest_s = self._rests_s.get(broker, 0.0)
        self.shell.send(broker, load)
