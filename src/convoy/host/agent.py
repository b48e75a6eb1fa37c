"""A host's logic: grants places, fences out old masters, and passes blocks between masters and workers."""

from collections import Counter
from collections.abc import Callable, Collection, Iterable
from functools import partial
from itertools import islice

from msgspec.structs import replace

from convoy.host.admission.reservations import Places
from convoy.host.admission.seats import Seats
from convoy.host.admission.shares import share_of
from convoy.host.admission.shedding import Shedding
from convoy.host.admission.turns import Turns
from convoy.host.base.io_interface import Shell
from convoy.host.copy import Tenant
from convoy.host.links.receipts import KeptReceipts
from convoy.host.load.host_load import Meter
from convoy.host.load.shared_replay_cost import Crowd
from convoy.host.models.library import Library
from convoy.host.owner.config import HostConfig, chosen
from convoy.host.snapshots.schedule import take_due
from convoy.host.workers.start_parts import StartParts
from convoy.scenario.model.interface import SCOUT_DIFFERS, SCOUTS_LOST
from convoy.scenario.model.plan import GroupSpec, UnitSpec
from convoy.wire.messages.access_policy import Statement
from convoy.wire.messages.hosting import MOST_STUCK, Brokers, Elsewhere, Load, Offer, Pulse, Stuck
from convoy.wire.messages.receipts import Receipt
from convoy.wire.messages.seating import Tally
from convoy.wire.messages.stepping import (
    Attach,
    Declined,
    Detach,
    Exchange,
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
_SEAT_PATIENCE_S = 3.0  # a rebuilt copy's seat may still count as its lost host's
_RECOVERIES_FIRST_S = 3.0  # its memory is at first for the runs that lost it with this host
_LEAVING_S = 6.0  # by then an evicted worker has been killed


def _finishes(place: Reserve) -> bool:
    """Whether a draining host takes it."""
    return place.second or place.last_resort


class Agent:
    """Answers the brokers' messages for one host."""

    def __init__(self, config: HostConfig, library: Library, shell: Shell) -> None:
        self.config = config
        self.library = library
        self.shell = shell
        self.meter = Meter(config.scout_cores)
        self.places = Places(config.cores, config.memory_bytes, self._refusal)
        self.seats = Seats(config, shell)
        self.turns = Turns(config.cores, lambda place: share_of(place, self.config.shares), shell.now_s)
        self._shedding = Shedding(config.cores)
        self.draining = self.disk_failed = self.disk_hangs = False
        self.has_restarted = False  # so runs under way may have lost their places here
        self.awaits_closings = False  # that the brokers may have lost. Meanwhile its copies are paused
        self.probes_behind_runs: set[str] = set()  # models whose probes may have to wait until a run ends
        self._stuck: dict[str, Stuck] = {}
        self.receipts = KeptReceipts()
        self.unfaithful: set[str] = set()  # builds whose snapshots have given wrong rows
        self.unlike_scouts: set[str] = set()  # builds from which a scout has differed, in a probe or a run
        self.lost_scouts: set[str] = set()  # builds that lost theirs in a run. Later runs still try.
        self.on_unfaithful: Callable[[], None] = self.offer
        self.on_room: Callable[[], object] = lambda: None  # a `review` is due before the next tick
        self.statement: Statement | None = None
        self.tenants: dict[str, Tenant] = {}
        self._by_run: dict[str, list[Tenant]] = {}
        self._reservations: dict[str, tuple[Reserve, str]] = {}  # with the broker that made each
        self._start_parts: dict[str, StartParts] = {}  # of those
        self._unseated: dict[str, tuple[Start, float]] = {}  # until when each may wait for a seat to free
        self._bequests: dict[str, Reserve] = {}  # to those: the ended copy whose seats each will take over
        self._rationed: set[str] = set()  # the models that it has ever offered with seats
        self._offered: set[str] = set()  # all that it has offered, if it `has_restarted`
        self._fresh: dict[str, float] = {}  # by model: until when no queued run gets it
        self._pulses: dict[str, float | None] = {}  # by connected broker: its clock less ours
        self._rests_s: dict[str, float] = {}  # likewise, as in its last Pulse
        self._was_draining = False, False  # with `disk_failed`, at the last tick
        self._heir_cores = config.cores  # with no other host, it is its own heir
        self._review_due = False
        self._tick_s = shell.now_s()
        self._ticks = 0

    @property
    def units(self) -> int:
        """A host is not drained while work that it must finish waits for it."""
        awaited = [place for place, _ in self._reservations.values() if self.draining and _finishes(place)]
        return self.places.started.instances.total() + sum(len(place.spec.units) for place in awaited)

    def _refusal(self, place: Reserve, running: Counter[str], of_customer: Counter[str]) -> str | None:
        if place.copy in self._bequests:
            running = of_customer = Counter()
        return self.library.refusal(place.customer, place.spec, running, of_customer)

    def heard_from(self, brokers: Iterable[str]) -> bool:
        return all(self._pulses.get(broker) is not None for broker in brokers)

    def offer(self) -> None:
        for broker in self._pulses:
            self._offer_to(broker)
        self._turn_away(self._lost_if_refused)

    def _turn_away(self, answer_to: Callable[[Reserve], Lost | Declined | None]) -> None:
        """Cancels each reservation for which there is an answer, and sends that to its master."""
        for place, broker in list(self._reservations.values()):
            if answer := answer_to(place):
                self._cancel(place)
                self.shell.send(broker, answer)

    def _lost_if_refused(self, place: Reserve) -> Lost | None:
        """Its master looks again, knowing the latest offer."""
        is_queued = not (place.urgent or _finishes(place))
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
            elif interface.sha256 in self.lost_scouts and interface.scouts:
                interface = replace(interface, scouts=False, scouts_problem=SCOUTS_LOST)
            models[index] = replace(model, interface=interface)
        distrusted = sorted(self.unfaithful), sorted(self.unlike_scouts), sorted(self.lost_scouts)
        room = config.cores, config.memory_bytes
        unready = sorted(self.library.overruled) if self.awaits_closings else self.library.unready
        offer = Offer(models, *room, self.statement, *distrusted, unready, self.library.coming)
        offer.unoffered = {} if self.awaits_closings else self.library.unoffered
        self.shell.send(broker, offer)

    def policy_changed(self, before: HostConfig) -> None:
        """Ends what is no longer allowed. `before` has the policy that held until now."""
        self.meter.limit_scouts(self.config.scout_cores)
        self._turn_away(
            lambda each: Lost(each.copy) if self.awaits_closings else self._declined_if_refused(each)
        )
        for tenant in list(self.tenants.values()):
            place, master = tenant.place, tenant.master
            tenant.follow_policy()
            outdated = any(self._is_outdated(unit, before) for unit in place.spec.units)
            if outdated or self.library.refusal(place.customer, place.spec, Counter(), has_started=True):
                self.evict(tenant)
                if master:
                    self.shell.send(master, Lost(place.copy))
            else:
                tenant.pause(self.awaits_closings)
        reserved = [place for place, _ in self._reservations.values()]
        starting = [place for place in reserved if place.copy in self._unseated]
        waiting = [place for place in reserved if not (place.urgent or place.copy in self._unseated)]
        self.seats.recount([*starting, *(tenant.place for tenant in self.tenants.values())], waiting)
        self._review_due = True

    def _is_outdated(self, unit: UnitSpec, before: HostConfig) -> bool:
        """Whether it was started with a leave that has been taken back, so that it must be rebuilt."""
        model, now = unit.model, self.config
        then_rules, now_rules = before.rules_of(model), now.rules_of(model)
        return (chosen(before.exact_state, model) and not chosen(now.exact_state, model)) or any(
            then_rules.opens_path(feed.variable) and not now_rules.opens_path(feed.variable)
            for feed in unit.feeds
        )

    def _decline(self, place: Reserve, reason: str) -> Declined:
        """Notes the refusal in the audit log."""
        self.shell.record("refused", customer=place.customer, run=place.run, reason=reason)
        return Declined(place.copy, reason)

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
        for tenant in self.tenants.values():
            if tenant.master == broker:
                tenant.master = None
        for place, maker in list(self._reservations.values()):
            if maker == broker:
                self._cancel(place)

    def receive(self, broker: str, message: ToHost) -> None:
        # Nearly all messages are of these types, and a `case` would take longer to tell.
        if type(message) is Guess or type(message) is Inputs or type(message) is Exchange:
            tenant = self.tenants.get(message.copy)
            if tenant is not None and tenant.master == broker:
                tenant.receive(message)
                if message.copy in self.places.starts.under_way:  # its models are loaded
                    self.places.starts.drop(message.copy)
                    self._review_due = True
                    self.on_room()
            return
        match message:
            case Pulse():
                is_question = self._pulses.get(broker) is None or message.rest_s or self._rests_s[broker]
                self._rests_s[broker] = message.rest_s
                self._pulses[broker] = message.sent_s - self.shell.now_s()
                self._heir_cores = message.heir_cores or self.config.cores
                self.seats.note_pulse(broker, message.rest_s)
                if not self.unfaithful.issuperset(message.unfaithful):
                    self._distrust_snapshots(message.unfaithful)
                if not self.unlike_scouts.issuperset(message.unlike_scouts):
                    self.unlike_scouts.update(message.unlike_scouts)
                    self.on_unfaithful()
                self.note_lost_scouts(message.lost_scouts)
                self._shedding.usual_steps_per_s = message.usual_steps_per_s
                if message.level:
                    self._shedding.note_level(message.level, self.shell.now_s())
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
            case Receipt():
                self.receipts.keep(message)
            case Brokers() | Elsewhere():
                pass  # the service's business

    def _distrust_snapshots(self, builds: list[str]) -> None:
        self.unfaithful.update(builds)
        for tenant in self.tenants.values():
            tenant.snapshotting.allowed &= self.trusts_snapshots(tenant.place.spec, tenant.has_images)
        self.shell.record("unfaithful", builds=builds)
        self.on_unfaithful()

    def note_lost_scouts(self, builds: Collection[str]) -> None:
        if not self.lost_scouts.issuperset(builds):
            self.lost_scouts.update(builds)
            self.on_unfaithful()

    def trusts_snapshots(self, spec: GroupSpec, are_images: bool) -> bool:
        vouched = are_images or all(chosen(self.config.exact_state, unit.model) for unit in spec.units)
        return vouched and self.unfaithful.isdisjoint(unit.sha256 for unit in spec.units)

    def _admits(self, run: str, epoch: int) -> bool:
        """Whether this epoch is the newest seen. If so, older masters lose their hold on the run."""
        tenants = self._by_run.get(run, [])
        if any(tenant.epoch > epoch for tenant in tenants):
            return False
        for tenant in tenants:
            if tenant.epoch < epoch:
                tenant.epoch, tenant.master = epoch, None
        return True

    def _reserve(self, broker: str, place: Reserve) -> None:
        if place.copy in self._reservations or place.copy in self.tenants:
            return
        if self.awaits_closings or not self._admits(place.run, place.epoch):
            self.shell.send(broker, Lost(place.copy))
        elif reason := self._refusal(place, Counter(), Counter()):
            self.shell.send(broker, self._decline(place, reason))
        elif self.draining and not _finishes(place):
            self.shell.send(broker, Lost(place.copy))
        else:
            self._reservations[place.copy] = place, broker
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
        self._unseated.pop(place.copy, None)
        self._start_parts.pop(place.copy, None)
        if ended := self._bequests.pop(place.copy, None):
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
        if (self.seats.take(place) or self._is_kept_out(place)) and place.copy not in self._bequests:
            self.places.dequeue(place)
            patient = place.urgent or bool(start.beginning)
            self._unseated[start.copy] = start, self.shell.now_s() + _SEAT_PATIENCE_S * patient
        else:
            self._house(start)

    def _review_seats(self) -> None:
        for start, until_s in list(self._unseated.values()):
            place, _ = self._reservations[start.copy]
            if self.seats.is_counted(place):
                excess = self.seats.excess(place)
                if self._is_kept_out(place, excess) and self.shell.now_s() < until_s + _LEAVING_S:
                    continue
                if not excess or self.shell.now_s() >= until_s:
                    self._house(start, excess)
        self.seats.publish()

    def _is_kept_out(self, place: Reserve, excess: str | None = None) -> bool:
        """By instances that are about to end, as a copy's successor often is."""
        return self.places.waits_for_leavers(place) and bool(excess or self.places.forbids(place))

    def _house(self, start: Start, excess: str | None = None) -> None:
        place, broker = self._reservations[start.copy]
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
        tenant = self.tenants[place.copy] = Tenant(self, place, models, start, broker)
        self._by_run.setdefault(place.run, []).append(tenant)
        self.places.started.add(place)
        self.places.starts.note_started(place)
        tenant.record("started")

    def _attach(self, broker: str, attach: Attach | Resume) -> None:
        tenant = self.tenants.get(attach.copy)
        if tenant is None:
            self.shell.send(broker, Lost(attach.copy))
        elif self._admits(tenant.place.run, attach.epoch):
            tenant.master = broker
            tenant.receive(attach)

    def _let_go(self, broker: str, message: Detach | Release) -> None:
        place, maker = self._reservations.get(message.copy, (None, None))
        if place and maker == broker:
            self._cancel(place)
        tenant = self.tenants.get(message.copy)
        if tenant and isinstance(message, Release) and message.epoch >= tenant.epoch:
            self.evict(tenant, bequeaths=message.rows_saved)
            if (message.run_over or message.rows_saved) and tenant.snapshotting.may_have_any:
                self.shell.forget(tenant.place.run, tenant.place.group)
                tenant.snapshotting.forget()
                if tenant.sample and (message.run_over or tenant.place.second):
                    tenant.sample.forget()
        elif tenant and isinstance(message, Detach) and tenant.master == broker:
            tenant.master = None

    def evict(self, tenant: Tenant, bequeaths: bool = False) -> None:
        place = tenant.place
        del self.tenants[place.copy]
        self._by_run[place.run].remove(tenant)
        if not self._by_run[place.run]:
            del self._by_run[place.run]
        self.places.started.add(place, -1)
        self.places.idle.pop(place.copy, None)
        self.places.starts.note_ended(place)
        self.places.leaving.add(place)
        self._review_due = True
        tenant.close(partial(self._bequeath if bequeaths else self.free_seats, place))
        tenant.record("ended")

    def _bequeath(self, ended: Reserve) -> None:
        """Its seats go to its group's second copy if that waits here, even beyond a limit lowered since."""
        for place, _ in self._reservations.values():
            waits = place.second and place.copy not in self._unseated and place.copy not in self._bequests
            if waits and (place.run, place.group) == (ended.run, ended.group):
                self._bequests[place.copy], self._review_due = ended, True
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
        return place.copy in self._bequests or self.seats.is_due(place, self._reservations[place.copy][1])

    def tick(self) -> None:
        now_s = self.shell.now_s()
        elapsed_s, self._tick_s = max(now_s - self._tick_s, 1e-3), now_s
        self._ticks += 1
        self.meter.tick(elapsed_s)
        self.turns.tick(elapsed_s, self.meter.is_short(self.config.cores))
        masterless = [tenant.place for tenant in self.tenants.values() if not tenant.master]
        for copy in self.seats.abandoned(masterless, self.places.seatless, min(elapsed_s, 2 * TICK_S)):
            self.evict(self.tenants[copy])
        crowd = Crowd((tenant.snapshotting.cost.replay_s for tenant in self._firsts()), self._heir_cores)
        for tenant in list(self.tenants.values()):
            # Time that this host spent paused does not count against a model.
            tenant.tick(min(elapsed_s, 2 * TICK_S), crowd)
        stuck = ((copy, why) for copy, tenant in self.tenants.items() if (why := tenant.stuck))
        self._stuck = dict(islice(stuck, MOST_STUCK))
        self._shed(elapsed_s, crowd)
        take_due([tenant.snapshotting for tenant in self.tenants.values()], crowd, self.config, now_s)
        if self.draining:
            self._turn_away(lambda place: None if _finishes(place) else Lost(place.copy))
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
        self._review_due |= self.places.note_idle(
            [t.place for t in self.tenants.values() if t.is_idle(now_s)]
        )
        self.review()
        strays = {}
        if self._ticks % _STRAY_TICKS == 0:
            strays = {name: tenant.place.run for name, tenant in self.tenants.items() if not tenant.master}
        before, self._was_draining = self._was_draining, (self.draining, self.disk_failed)
        for broker in self._pulses:
            if not self._rests_s.get(broker) or before != self._was_draining:
                self._report(broker)
            if strays:
                self.shell.send(broker, Strays(strays))

    def _firsts(self) -> list[Tenant]:
        return [tenant for tenant in self.tenants.values() if not tenant.burden.second]

    def _shed(self, elapsed_s: float, crowd: Crowd) -> None:
        tenants = {tenant.burden: tenant for tenant in self.tenants.values()}
        for burden, taker in self._shedding.tick(tenants, elapsed_s, self.shell.now_s()):
            tenants[burden].tell_outlook(crowd, taker)

    def _report(self, broker: str) -> None:
        offset_s, meter, started = self._pulses[broker], self.meter, self.places.started
        load = Load(0.0 if offset_s is None else self.shell.now_s() + offset_s)
        load.reserved_cores, load.reserved_bytes = (
            started.cores + self.places.queued_cores,
            started.memory_bytes,
        )
        load.busy_cores, load.slowdown, load.lag_s = meter.busy_cores, meter.slowdown, meter.lag_s
        load.wanted_cores, load.steady_cores = meter.wanted_cores, self._shedding.steady_cores
        load.steps_per_s, load.stuck = self._shedding.steps_per_s, self._stuck
        load.units, load.draining, load.disk_failed = self.units, self.draining, self.disk_failed
        load.seated = {name: count for name in self._rationed if (count := started.instances[name])}
        load.step_cpu_s, load.scout_cpu_s = meter.step_cpu_s, meter.scout_cpu_s
        load.rest_s = self._rests_s.get(broker, 0.0)
        self.shell.send(broker, load)
