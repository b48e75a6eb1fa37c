"""All the runs that one broker is the master of."""

import math
from collections.abc import Callable, Collection, Iterator
from functools import partial

from convoy.capabilities import OURS, Software
from convoy.master import footprint, saver
from convoy.master.copies.copy import Copy
from convoy.master.leadership import Comparison, Leadership
from convoy.master.placement import moves, repinning
from convoy.master.placement.admission import Admission, Applicant
from convoy.master.placement.host import REST_S, Host
from convoy.master.placement.hosts import Hosts
from convoy.master.placement.needs import Wait
from convoy.master.placement.seat_owners import SeatOwners
from convoy.master.run import Run, TakenBack
from convoy.master.runlog import RunLog, Unreadable
from convoy.master.saved_status import has_drafts_to_confirm
from convoy.master.scouts.precedent import Precedent
from convoy.master.scouts.standings import Standings
from convoy.master.surroundings import Surroundings
from convoy.master.switchboard import Switchboard
from convoy.shares import Owner
from convoy.wire.formats.records import Job
from convoy.wire.messages.hosting import Load, Message, Offer
from convoy.wire.messages.seating import Ledger
from convoy.wire.messages.status import RunStatus
from convoy.wire.messages.stepping import Detach, ForCopy, Forget, FromHost, Release, Strays

_SHIFTS = 4  # each run is tended at every fourth tick, so five times a second
_SHIFT_RUNS = 128  # at most, or tending would hold up the event loop and crowd out steps
_PUNCTUAL_S, _LATE_S = 0.054, 0.1  # gaps between ticks: the longest that is no lag, and that is no pause
_LONGEST_WAIT_S = 1.0
_PULSE_S = 1.0
_LONGEST_TICK_S = 0.25  # time that this broker spent paused or starved does not count against hosts
_AFTER_EVERY_EPOCH = 1 << 62


def _raise(error: Exception) -> None:
    raise error


def _owner(run: Run) -> Owner:
    return run.job.customer, run.job.submitted_by


class Masters:
    """Takes a broker's events, and passes each to the run that it concerns.

    An exception in a run goes to `on_bug`, and costs that run alone: see `leadership`.
    """

    def __init__(self, name: str, send: Callable[[str, Message], None], seed: int) -> None:
        self.hosts = Hosts(seed)
        self.is_over: Callable[[str], bool] = lambda run_id: False
        self.epoch_if_placeless: Callable[[str], int | None] = lambda run_id: None
        self.on_pulse: Callable[[], None] = lambda: None
        self.on_lead: Callable[[Job], None] = lambda job: None
        self.on_bug: Callable[[Exception], None] = _raise
        # It must `tend` the run soon. Reviewing a whole shift at once would hold up all lent loops.
        self.put_off: Callable[[Run], None] = lambda run: self.tend(run, self._clock.now_s)
        self._put_off: set[Run] = set()
        self.shares: dict[str, float] = {}  # by company. Its broker keeps this very object up to date
        self._runs: dict[str, Run] = {}
        self._leaderships: dict[
            str, Leadership
        ] = {}  # of those, and of runs that wait to be built from their logs
        self.hosts.shares = self.shares
        self.seats = SeatOwners(self.hosts, self._leaderships, self.shares)
        self.switchboard = Switchboard(send)
        self._around = Surroundings(name, send, self.hosts, self.seats, self.shares, self.switchboard)
        self._clock = self._around.clock
        self._copies: dict[str, Copy] = {}
        self._standings = Standings()
        self._absences = repinning.Absences()
        self._admission = Admission(self.shares)
        self.starts_runs = True  # not while the broker may be missing a pause or a cancellation
        self._numbers: dict[str, tuple[int, Iterator[int]]] = {}  # with their epoch, of runs set aside
        self._ticks = self._pulses = 0
        self._tick_s = self._pulse_s = float("-inf")

    @property
    def lag_s(self) -> float:
        return self._clock.lag_s

    def tick(self, now_s: float, unix_s: float, wait_s: float = 0.0) -> None:
        self._clock.now_s, self._clock.unix_offset_s = now_s, unix_s - now_s
        self.hosts.age(min(now_s - self._tick_s, _LONGEST_TICK_S))
        late_s = max(min(now_s - self._tick_s, _LATE_S) - _PUNCTUAL_S, 0.0)
        self._clock.lag_s += (late_s + wait_s - self._clock.lag_s) / 60
        running = self._admit(min(now_s - self._tick_s, _LONGEST_WAIT_S) + wait_s)
        self._clock.running, self._clock.save_gap_s = running, saver.gap_s(running)
        self._tick_s = now_s
        self._ticks += 1
        if now_s - self._pulse_s >= _PULSE_S:
            self._pulse_s = now_s
            self._pulse_all(now_s)
            self.on_pulse()
            self._absences.review(self.hosts, now_s)
            for run in list(self._runs.values()) if self.hosts.rations_any else ():
                self._guard(run.job.id, run.review_seats)
            self.forget_hosts(self.hosts.long_gone())
            for run_id in sorted(self._leaderships.keys() - self._runs.keys()):
                if not self._leaderships[run_id].is_loading:
                    self._guard(run_id, partial(self._build, self._leaderships[run_id]))
        while self.hosts.woken:
            self._pulse(self.hosts.woken.pop(), now_s)
        if loading := next((each for each in self._leaderships.values() if each.is_loading), None):
            self._guard(loading.job.id, partial(self._build, loading))
        for host, tally in self._around.seating.review():
            self._around.send(host.name, tally)
        shifts = max(_SHIFTS, math.ceil(len(self._runs) / _SHIFT_RUNS))
        for run in list(self._runs.values())[self._ticks % shifts :: shifts]:
            if not run.is_lent:
                self._guard(run.job.id, run.tick)
            elif run.reviews.needs_tick and run not in self._put_off:
                self._put_off.add(run)
                self.put_off(run)

    def tend(self, run: Run, now_s: float) -> None:
        """Ticks a run that was `put_off`."""
        self._put_off.remove(run)
        if self._runs.get(run.job.id) is run:
            self._clock.now_s = now_s
            self._guard(run.job.id, run.tick)

    def _pulse_all(self, now_s: float) -> None:
        """Hosts that rest get theirs by turns, each supplier's together."""
        for supplier in sorted(
            {copy.host.supplier for copy in self._copies.values()} | self._around.seating.in_use()
        ):
            self.hosts.watch(supplier)
        self._pulses += 1
        self.hosts.woken.clear()
        for turn, (supplier, hosts) in enumerate(self.hosts.by_supplier.items(), self._pulses):
            if self.hosts.is_watched(supplier):
                moves.review(hosts, now_s, self._clock.is_overloaded)
                self._pulse(supplier, now_s)
            elif not turn % REST_S or any(host.connected and not host.rests for host in hosts):
                self._pulse(supplier, now_s)

    def _pulse(self, supplier: str, now_s: float) -> None:
        pulse = self.hosts.pulses(supplier, now_s)
        for host in self.hosts.by_supplier[supplier]:
            if host.connected:
                self._around.send(host.name, pulse(host))

    def _admit(self, wait_s: float) -> int:
        """Gives how many runs step."""
        runs: dict[Applicant, Run] = {run.opening: run for run in self._runs.values() if run.opening}
        openings = [(run.roster.rank, _owner(run), opening) for opening, run in runs.items()]
        running = len(self._runs) - len(runs)
        queued = sum(opening.phase == "waiting" for opening in runs)
        self._clock.credit_bytes = footprint.credit_bytes(len(self._runs) - queued)
        owners = (_owner(run) for run in self._runs.values() if not run.opening)
        for opening in self._admission.tick(openings if self.starts_runs else [], owners, wait_s):
            self._guard(runs[opening].job.id, opening.reserve)
        return running

    def _guard(self, run_id: str, action: Callable[[], None]) -> None:
        try:
            action()
        except Exception as error:
            self._drop(run_id, error)

    def _drop(self, run_id: str, error: Exception, host: str | None = None) -> None:
        """Nothing of a run that has raised can be relied on, so none of its code is called."""
        if run := self._runs.pop(run_id, None):
            host = run.speaker or host
        for copy in [copy for copy in self._copies.values() if copy.run == run_id]:
            del self._copies[copy.name]
            self.switchboard.routes.pop(copy.name, None)
            self._around.send(copy.host.name, Detach(copy.name))
        if isinstance(error, TakenBack):
            self._leaderships[run_id].taken_back = error.status
        elif not isinstance(error, Unreadable):
            if leadership := self._leaderships.get(run_id):
                leadership.note_fault(error, host)
            error.add_note(f"in run {run_id}" + (f", on a message from {host}" if host else ""))
            self.on_bug(error)

    def host_connected(self, host: str, supplier: str, now_s: float, software: Software = OURS) -> None:
        known = self.hosts.get(host, supplier)
        if known.supplier != supplier:
            raise ValueError(f"{host} is a host of {known.supplier}, not of {supplier}")
        known.software, known.least_trip_s = software, math.inf
        known.session, known.linked, known.backlogged = known.session + 1, True, False
        self.hosts.upsets += 1
        self.hosts.watch(supplier)
        self._around.send(host, self.hosts.pulses(supplier, now_s)(known))

    def host_arriving(self, host: str) -> None:
        """Some bytes have come. On a full link, a whole message may take longer than a host may be silent."""
        self.hosts[host].quiet_s = 0.0

    def host_backlogged(self, host: str, backlogged: bool) -> None:
        self.hosts[host].backlogged = backlogged

    def host_lost(self, host: str, now_s: float) -> None:
        self.hosts[host].linked = self.hosts[host].connected = False
        self.hosts.watch(self.hosts[host].supplier)

    def forget_hosts(self, hosts: Collection[Host]) -> None:
        """Frees the names of those that have no link, and to which no copy's messages would be sent."""
        used = {copy.host for copy in self._copies.values()} if hosts else set()
        for host in hosts:
            if not host.linked and host not in used:
                self._around.seating.forget(host)
                self.hosts.forget(host)

    def route(self, host: str, now_s: Callable[[], float], messages: Iterator[FromHost]) -> FromHost | None:
        """Takes the rows of lent loops, up to the first message that is for `receive`, and gives that."""
        other = self.switchboard.route(host, messages, now_s())
        while self.switchboard.due:
            self._clock.now_s = now_s()
            if run := self._runs.get(self.switchboard.due.pop()):
                self._guard(run.job.id, run.renew_circuits)
        return other

    def receive(self, host: str, message: FromHost, now_s: float) -> None:
        self._clock.now_s = now_s
        if isinstance(message, ForCopy):
            self.hosts[host].quiet_s = 0.0  # a busy host's steps may get out sooner than its heartbeats
            copy = self._copies.get(message.copy)
            is_lent = message.copy in self.switchboard.routes
            if is_lent and self.route(host, lambda: now_s, iter([message])) is None:
                return
            if copy and copy.host.name == host:
                try:
                    self._runs[copy.run].receive(copy, message)
                except Exception as error:
                    self._drop(copy.run, error, host)
        elif isinstance(message, Load):
            self.hosts.note_load(self.hosts[host], message, now_s)
        elif isinstance(message, Offer):
            self.hosts.note_offer(self.hosts[host], message)
            if all(offered.shared_seats is None for offered in message.models):
                self._around.seating.forget_earlier_life(self.hosts[host])
        elif isinstance(message, Ledger):
            self._around.seating.note(self.hosts[host], message)
            if message.held or message.waiting:
                self.hosts.watch(self.hosts[host].supplier)
        elif isinstance(message, Strays):
            self._release_strays(self.hosts[host], message)

    def needs_no_seats(self, run_id: str) -> bool:
        return run_id not in self._runs and (
            self.is_over(run_id) or self.epoch_if_placeless(run_id) is not None
        )

    def _release_strays(self, host: Host, strays: Strays) -> None:
        for copy, run_id in strays.runs.items():
            if run_id in self._runs:
                self._runs[run_id].roster.release_stray(copy, host)
            elif self.is_over(run_id):
                self._around.send(host.name, Release(copy, _AFTER_EVERY_EPOCH, True))
            elif (epoch := self.epoch_if_placeless(run_id)) is not None:
                self._around.send(host.name, Release(copy, epoch, False))

    def lead(self, job: Job, epoch: int, log: RunLog, now_s: float) -> None:
        earlier_epoch, numbers = self._numbers.get(job.id, (None, None))
        self.depose(job.id, now_s)
        for group in job.plan.groups:
            self.hosts.watch(group.supplier)
            self.hosts.customers[group.supplier].add(job.customer)
        self._leaderships[job.id] = leadership = Leadership(job, epoch, log, self._around)
        if numbers and earlier_epoch == epoch:
            leadership.numbers = numbers
        self._guard(job.id, partial(self._build, leadership))
        self.on_lead(job)

    def _build(self, leadership: Leadership) -> None:
        if leadership.has_end or leadership.is_pausing or not leadership.is_saved:
            return
        if leadership.is_hopeless or (leadership.cancelled and not has_drafts_to_confirm(leadership)):
            leadership.end()
        elif leadership.prefill():
            self._runs[leadership.job.id] = run = Run(leadership, self._around, self._copies, self._standings)
            if leadership.cancelled:
                run.cancel()
            run.tick()
            if run.opening and self.starts_runs and self._admission.lets_in(run.opening):
                run.opening.reserve()

    def depose(self, run_id: str, now_s: float) -> None:
        self._clock.now_s = now_s
        self._leaderships.pop(run_id, None)
        self._numbers.pop(run_id, None)
        self.seats.forget(run_id)
        if run := self._runs.pop(run_id, None):
            self._guard(run_id, run.roster.detach_all)

    def is_idle(self, run_id: str) -> bool:
        """Whether it only waits for places or hosts, and all that it has written is saved."""
        return run_id in self._runs and self._runs[run_id].is_idle and self.is_saved(run_id)

    def is_saved(self, run_id: str) -> bool:
        """Whether all that it has written is, and that is not its end."""
        leadership = self._leaderships.get(run_id)
        return bool(leadership and leadership.is_saved and not leadership.has_end)

    def pause(self, run_id: str, now_s: float) -> None:
        """It records that, and writes nothing more. Set it aside once it `has_paused`."""
        self._clock.now_s = now_s
        if (leadership := self._leaderships.get(run_id)) and not leadership.has_end:
            leadership.is_pausing, leadership.is_loading = True, False
            if run := self._runs.pop(run_id, None):
                self._guard(run_id, run.pause)

    def has_paused(self, run_id: str) -> bool:
        return self.is_saved(run_id) and self._leaderships[run_id].is_pausing

    def set_aside(self, run_id: str, now_s: float) -> None:
        """Frees the memory of a run that `is_saved`. It may be led again in the same epoch."""
        leadership = self._leaderships[run_id]
        self.depose(run_id, now_s)
        self._numbers[run_id] = leadership.epoch, leadership.numbers

    def saved(self, run_id: str, index: int, now_s: float) -> None:
        self._clock.now_s = now_s
        if run := self._runs.get(run_id):
            self._guard(run_id, partial(run.note_saved, index))
        if leadership := self._leaderships.get(run_id):
            leadership.note_saved(index)
            if leadership.has_end and leadership.is_saved:
                self.depose(run_id, now_s)
            elif leadership.taken_back and not leadership.is_loading:
                self._guard(run_id, partial(self._build, leadership))

    def cancel(self, run_id: str, now_s: float) -> None:
        self._clock.now_s = now_s
        if leadership := self._leaderships.get(run_id):
            leadership.cancelled = True
        if run := self._runs.get(run_id):
            self._guard(run_id, run.cancel)

    def forget_snapshots(self, job: Job) -> None:
        """Of a run that was cancelled while nobody led it. After a pause it has no copies to release."""
        for index, group in enumerate(job.plan.groups):
            if hosts := [host for host in self.hosts.by_supplier[group.supplier] if host.linked]:
                self._around.send(hosts[index % len(hosts)].name, Forget(job.id, index))

    def repinned(self, run_id: str) -> Job | None:
        """Its job with new platforms, if it `is_idle` before its start and needs them."""
        run = self._runs.get(run_id)
        if not (run and run.opening and self.is_idle(run_id)) or run.has_begun:
            return None
        return repinning.repinned(run.job, self.hosts, self._absences, self._clock.now_s)

    def uncompared(self) -> list[tuple[Job, int]]:
        """The reruns that have all their rows and wait for `note_compared`, each with its last step."""
        runs = (
            self._runs.get(run_id)
            for run_id, leadership in self._leaderships.items()
            if not leadership.comparison
        )
        return [(run.job, run.exact.end_step) for run in runs if run and run.exact.is_complete]

    def precedents(self, run_id: str) -> list[Precedent] | None:
        """Of its scouted loops that may still use an earlier run's rows. None if it is not led here."""
        if run := self._runs.get(run_id):
            return run.precedents()
        return [] if run_id in self._leaderships else None

    def note_compared(self, run_id: str, comparison: Comparison) -> None:
        if leadership := self._leaderships.get(run_id):
            leadership.comparison = comparison

    def awaited(self, run_id: str) -> Wait | None:
        """None if it has all its places."""
        if run := self._runs.get(run_id):
            return run.opening.awaited() if run.opening and run.opening.is_queued else None
        return None

    def would_lose_work(self, run_id: str) -> bool:
        """Another master would begin its search for treatments afresh, or a span that is well under way."""
        run = self._runs.get(run_id)
        return bool(run and ((run.opening and not run.opening.is_queued) or run.is_deep_in_span))

    def status(self, run_id: str, brief: bool = False) -> RunStatus | None:
        if run := self._runs.get(run_id):
            try:
                return run.status(brief)
            except Exception as error:
                self._drop(run_id, error)
        leadership = self._leaderships.get(run_id)
        if not leadership or leadership.is_pausing or (leadership.is_loading and not leadership.taken_back):
            return None
        return leadership.status()

    def validate(self) -> None:
        for run in self._runs.values():
            run.exact.validate()
