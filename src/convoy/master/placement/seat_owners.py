"""Which runs own seats. See journal/seats.md.

One record, in the directory, has each run's seats of all its suppliers. A run asks for no place before it is
in there, and no failure takes it out. So no waiting run can take the seat of one that is being rebuilt.
Every broker tells the directory's master what its runs want, and that one's `Arbiter` changes the record.
"""

from collections import Counter
from collections.abc import Callable, Container, Iterable, Mapping

from convoy.master.placement.admission import Rank
from convoy.master.placement.hosts import Hosts
from convoy.master.placement.needs import of_model
from convoy.master.placement.seat_queue import Held, SeatQueue, Wish
from convoy.scenario.model.plan import Group, UnitSpec
from convoy.shares import Owner, RecentUse
from convoy.wire.formats.records import Job
from convoy.wire.messages import seat_times
from convoy.wire.messages.seating import Claim, Quota, RunSeats, SeatChange, SeatLine, SeatNews, Want

Record = Mapping[str, RunSeats]  # by run

PERIOD_S = 0.05
_REPEAT_S = 0.5  # of news that has not changed
_GATHER_S = 1.0  # a new arbiter hears every broker before it grants anything
_FORGET_S = 3.0  # a silent broker's runs keep their turn until their next masters have spoken
_MOST_ALIKE = 64  # of the runs that wait for the same models. Later ones are told as these are served
_HALF_LIFE_S = 120.0
_UNDER_WAY = -(1 << 59)  # ahead of every priority


class SeatOwners:
    """The seats of the runs that one broker leads. Its broker keeps `record` and `line` up to date."""

    def __init__(self, hosts: Hosts, led: Container[str], shares: Mapping[str, float]) -> None:
        self.record: Record = {}
        self._shares = shares
        self._led = led
        self.line = SeatLine()
        self._hosts = hosts
        self._wants: dict[str, Want] = {}
        self._given_back: dict[str, float] = {}  # with when each may ask again
        self._quotas: dict[tuple[str, str, str, str], Quota] = {}  # by supplier, model, build and platform
        self._told, self._told_s = SeatNews([], []), 0.0
        self._untold: set[str] = set()  # the runs that were too far back in line to be in that
        self._has_news = False

    def _needs(self, job: Job, groups: Iterable[Group]) -> RunSeats:
        """With all that it owns, as a host that has started again does not say at once what it limits."""
        owned = self.record.get(job.id)
        counts = {supplier: dict(each) for supplier, each in owned.counts.items()} if owned else {}
        units = ((group.supplier, unit.model) for group in groups for unit in group.spec.units)
        for (supplier, model), count in Counter(each for each in units if self._hosts.rations(*each)).items():
            counts.setdefault(supplier, {})[model] = count
        return RunSeats(job.customer, counts, job.submitted_by)

    def _quota(self, supplier: str, unit: UnitSpec) -> Quota:
        """The hosts' own seats count as one pool, without those of hosts that would not take the unit now."""
        key = supplier, unit.model, unit.sha256, unit.platform
        if key not in self._quotas:
            hosts = self._hosts.serving(supplier)
            limits = [offered.limits for host in hosts if (offered := host.offered(unit))]
            own = [each.host_seats for each in limits]
            seats = [each.seats for each in limits] + [None if None in own else sum(filter(None, own))]
            self._quotas[key] = Quota(_least(seats), _least([each.instances for each in limits]))
        return self._quotas[key]

    def _want(self, run: str, want: Want | None) -> None:
        self._has_news |= self._wants.get(run) != want
        if want:
            self._wants[run] = want
        else:
            self._wants.pop(run, None)

    def ask(self, job: Job, groups: list[Group], rank: Rank, is_under_way: bool) -> bool:
        """Whether a run that has no places may ask for these groups'. It stays in line until it has them."""
        if job.id in self._given_back:
            return False
        seats, owned = self._needs(job, groups), self.record.get(job.id)
        if not seats.counts or (owned and (is_under_way or owned != seats)):
            self.hold(job)
            return True
        quotas: dict[str, dict[str, Quota]] = {supplier: {} for supplier in seats.counts}
        for group in groups:
            for unit in (u for u in group.spec.units if u.model in seats.counts.get(group.supplier, ())):
                quota, of_model = self._quota(group.supplier, unit), quotas[group.supplier]
                of_model[unit.model] = max(quota, of_model.get(unit.model, quota), key=_room)
        rank = (_UNDER_WAY, *rank[1:]) if is_under_way else rank
        self._want(job.id, Want(job.id, rank, seats, quotas, self._shares.get(job.customer, 1.0)))
        return owned is not None

    def hold(self, job: Job) -> None:
        """For a run that has its places. It owns what they take, even under a limit that came later."""
        seats = self._needs(job, job.plan.groups)
        is_recorded = not seats.counts or seats == self.record.get(job.id)
        self._want(job.id, None if is_recorded else Want(job.id, (0, 0.0, ""), seats, None))

    def give_back(self, run: str, until_s: float = 0.0) -> None:
        """Once its copies are released. Hosts start no instance on a seat before the last has ended."""
        self._want(run, None)
        if run in self.record:
            self._given_back[run], self._has_news = max(until_s, self._given_back.get(run, 0.0)), True

    def end_rest(self, run: str) -> None:
        """It may ask again as soon as the record shows that it has given its seats back."""
        if run in self._given_back:
            self._given_back[run] = 0.0

    def forget(self, run: str) -> None:
        """This broker no longer leads it. It keeps its seats."""
        self._want(run, None)
        self._given_back.pop(run, None)

    def is_awaited(self, run: str) -> bool:
        """Whether another run waits for one of its seats."""
        return run in self.record and _are_awaited(self.record[run], self.line.awaited)

    def lacking(self, run: str) -> list[str]:
        """The suppliers for whose seats it waits."""
        if not (want := self._wants.get(run)) or run in self.record:
            return []
        return list(want.seats.counts) if run in self._untold else self.line.short.get(run, [])

    def asked(self, run: str) -> set[str]:
        """The models whose seats it has yet to get, as `needs`. If any of them are short, only those."""
        if not (want := self._wants.get(run)) or not want.quotas or run in self.record:
            return set()
        models = {of_model(supplier, name) for supplier, each in want.seats.counts.items() for name in each}
        short = {
            of_model(s, name) for who, s, name in self.line.awaited if who in (None, want.seats.customer)
        }
        return models & short or models

    def news(self, is_done: Callable[[str], bool], now_s: float) -> SeatNews | None:
        """What to tell the arbiter now. `is_done` says whether a run has no use for seats."""
        if not (self.record or self._wants or self._given_back or self._has_news):
            return None
        self._given_back = {
            r: at_s for r, at_s in self._given_back.items() if r in self.record or now_s < at_s
        }
        done = [run for run in self.record if run in self._given_back or is_done(run)]
        if is_due := now_s >= self._told_s + _REPEAT_S:
            self._quotas.clear()
        if not (is_due or self._has_news or done != self._told.done):
            return None
        led = [run for run in self.record if run in self._led]
        self._told, self._told_s, self._has_news = SeatNews(self._foremost(), done, led), now_s, False
        self._untold = self._wants.keys() - {want.run for want in self._told.wants}
        return self._told

    def _foremost(self) -> list[Want]:
        """A long queue for some models hides no run that waits for others."""
        told, alike = [], Counter[object]()
        for want in sorted(self._wants.values(), key=lambda want: want.rank):
            kind = (
                _owner(want.seats),
                frozenset((s, m) for s, each in want.seats.counts.items() for m in each),
            )
            alike[kind] += want.quotas is not None
            if alike[kind] <= _MOST_ALIKE or want.quotas is None:
                told.append(want)
        return told


def _owner(seats: RunSeats) -> Owner:
    return seats.customer, seats.person


def _are_awaited(seats: RunSeats, awaited: list[tuple[str | None, str, str]]) -> bool:
    return any(
        customer in (None, seats.customer) and model in seats.counts.get(supplier, ())
        for customer, supplier, model in awaited
    )


def _least(limits: list[int | None]) -> int | None:
    return min((each for each in limits if each is not None), default=None)


def _room(quota: Quota) -> float:
    return float("inf") if quota.seats is None else quota.seats


class Arbiter:
    """Decides the changes of the record, for one term of the directory's master."""

    def __init__(self, now_s: float) -> None:
        self._grants_from_s = now_s + _GATHER_S
        self._news: dict[str, tuple[list[Want], float]] = {}  # by broker, with when it came
        self._done: set[str] = set()
        self._queue = SeatQueue()
        self._outranked: set[str] = set()
        self._is_due = False
        self._use = RecentUse(_HALF_LIFE_S)  # in seconds of runs
        self._counted_s = now_s
        self._unled_s: dict[str, float] = {}  # by run in the record

    def hear(self, broker: str, news: SeatNews, now_s: float) -> SeatLine:
        before, _ = self._news.get(broker, ([], now_s))
        self._news[broker] = news.wants, now_s
        self._done.update(news.done)
        self._unled_s |= dict.fromkeys(news.led, 0.0)
        self._is_due |= bool(news.done) or news.wants != before
        short: dict[str, list[str]] = {}
        for want in news.wants:
            if lacking := [each for each in want.seats.counts if (each, want.run) in self._queue.short]:
                short[want.run] = lacking
        return SeatLine(self._awaited(), short, [w.run for w in news.wants if w.run in self._outranked])

    def _awaited(self) -> list[tuple[str | None, str, str]]:
        return sorted(((who, *model) for who, model in self._queue.awaited), key=str)

    def _count(self, record: Record, elapsed_s: float) -> None:
        """Charges the runs whose seats others wait for, and takes them from those that have no master."""
        self._use.fade(elapsed_s)
        self._unled_s = {run: self._unled_s.get(run, 0.0) + elapsed_s for run in record}
        unstarted = {want.run for told, _ in self._news.values() for want in told if want.quotas}
        awaited = self._awaited()
        for run, seats in record.items():
            if run not in unstarted and _are_awaited(seats, awaited):
                self._use.add(_owner(seats), elapsed_s)
                if self._unled_s[run] >= seat_times.UNLED_S:
                    self._done.add(run)
                    self._is_due = True

    def decide(self, record: Record, now_s: float) -> SeatChange | None:
        """Call it every PERIOD_S, once `record` has the last change."""
        if now_s - self._counted_s >= _REPEAT_S:
            self._counted_s = now_s
            self._count(record, _REPEAT_S)  # so no time counts that this broker spent paused
        heard = {broker: each for broker, each in self._news.items() if now_s - each[1] < _FORGET_S}
        if now_s < self._grants_from_s or not (self._is_due or len(heard) < len(self._news)):
            return None
        wants = {w.run: w for told, _ in sorted(heard.values(), key=lambda each: each[1]) for w in told}
        returned = sorted(self._done & record.keys())
        wants = {run: want for run, want in wants.items() if run not in self._done}
        taken = {r: w.seats for r, w in wants.items() if w.quotas is None and w.seats != record.get(r)}
        owners = {run: seats for run, seats in {**record, **taken}.items() if run not in self._done}
        in_line = {run: want for run, want in wants.items() if want.quotas}
        waiting = [want for run, want in in_line.items() if run not in record]
        unseated = _unseated(self._queue, owners.values(), waiting, self._use)
        taken |= {want.run: want.seats for want in waiting if want.run not in unseated}
        # Those that own seats but have no places yet, and would not get the seats now.
        started = (seats for run, seats in owners.items() if run not in in_line)
        self._outranked = (
            _unseated(SeatQueue(), started, in_line.values(), self._use) & record.keys()
            if unseated
            else set()
        )
        self._news, self._done, self._is_due = heard, set(), bool(taken or returned)
        return SeatChange(taken, returned) if self._is_due else None


def _unseated(queue: SeatQueue, owned: Iterable[RunSeats], wants: Iterable[Want], use: RecentUse) -> set[str]:
    def turn(want: Want) -> tuple[float, ...]:
        return () if want.rank[0] == _UNDER_WAY else use.turn(_owner(want.seats), want.share, -want.rank[0])

    held: Held = Counter()
    for seats in owned:
        for supplier, counts in seats.counts.items():
            held.update({(seats.customer, (supplier, model)): count for model, count in counts.items()})
    wishes = [
        Wish(supplier, Claim(w.run, w.rank, w.seats.customer, w.seats.counts[supplier]), quotas, turn(w))
        for w in wants
        for supplier, quotas in (w.quotas or {}).items()
    ]
    queue.serve(held, wishes)
    return {run for _, run in queue.unseated}
