"""A host's queue of reservations."""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from convoy.host.admission.reservations import Places
from convoy.scenario.model.plan import GroupSpec
from convoy.wire.messages.stepping import Reserve


def place(name, cores):
    return Reserve(name, "run", 0, 0, "korvath", GroupSpec(1.0, (), 0, 0), (0, 0.0, name), cores, 0, False)


def test_no_rounding_makes_its_cores_negative_beside_a_place_that_takes_none():  # bug 563
    """Brokers hang up on a heartbeat that has such a figure."""
    dice, places = Random(563), Places(1.0, 1, lambda *_: None)

    places.enqueue(free := place("free", 0.0))
    places.started.add(free)
    for _ in range(100):
        for each in (others := [place(str(number), dice.random()) for number in range(5)]):
            places.enqueue(each)
            places.started.add(each)
        for each in others:
            places.dequeue(each)
            places.started.add(each, -1)
        assert 0 <= places.queued_cores < 1e-9 and 0 <= places.started.cores < 1e-9


def test_a_place_that_is_refused_outright_holds_up_none_of_its_customers_others():  # bug 565
    places = Places(1.0, 1, lambda place, *_: "closed" if place.copy == "closed" else None)
    for name in "closed", "open":
        places.enqueue(place(name, 0.1))
    assert [(each.copy, each.granted) for each in places.review(lambda place: True)] == [("open", True)]


class Host:
    """One core and 1,000 bytes, with masters that start what is granted when told to."""

    def __init__(self, **weights):
        self.places, self.weights = Places(1.0, 1000, lambda *_: None), weights
        self.asked, self.granted = {}, {}

    def ask(self, customer, count, cores=0.002, memory_bytes=0, person=0, priority=0, groups=1, **flags):
        for _ in range(count):
            run = f"{customer}{person or ''}-{len(self.asked):05}"
            for group in range(groups):
                each = replace(place(f"{run}.{group}", cores), run=run, customer=customer, person=person)
                each = replace(each, **flags)
                each.rank, each.memory_bytes = (-priority, 0.0, run.partition("-")[2]), memory_bytes
                self.asked[each.copy] = each
                self.places.enqueue(each)

    def review(self):
        """How many grants each now has."""
        for state in self.places.review(lambda place: True, self.weights):
            self.granted.pop(state.copy, None)
            if state.granted:
                self.granted[state.copy] = self.asked[state.copy]
        return owners(self.granted.values())

    def start(self, steps=True):
        for each in self.granted.values():
            self.places.dequeue(each)
            self.places.started.add(each)
            if not steps:
                self.places.starts.note_started(each)
        self.granted = {}

    def fill(self):
        while self.review():
            self.start()
        return owners(self.places.started.places.values())

    def end_oldest(self):
        self.places.started.add(oldest := next(iter(self.places.started.places.values())), -1)
        self.places.starts.note_ended(oldest)


def owners(places):
    return Counter(each.run.partition("-")[0] for each in places)


def test_only_a_few_starts_are_under_way_and_each_that_steps_lets_in_the_next():
    (host := Host()).ask("a", 400)
    assert host.review() == {"a": 8}
    first = next(iter(host.granted))
    host.start(steps=False)
    host.places.tick(4.0, False)
    assert not host.review()
    host.places.starts.drop(first)
    assert host.review() == {"a": 1}


def test_neither_a_slow_start_nor_a_run_that_waits_elsewhere_holds_others_up_for_long():
    (host := Host()).ask("a", 400)
    host.review()
    host.start(steps=False)
    host.places.tick(5.0, False)
    assert host.review() == {"a": 8}
    host.places.tick(1.0, False)
    assert host.review() == {"a": 16}


@pytest.mark.parametrize("is_short_of_cpu", [False, True])
def test_as_many_grants_as_were_just_loaded_may_be_on_their_round_trips(is_short_of_cpu):
    (host := Host()).ask("a", 400)
    for _ in range(3):
        host.review()
        granted = list(host.granted.values())
        host.start(steps=False)
        for each in granted:
            host.places.starts.note_loaded(each)
    host.places.tick(0.5, is_short_of_cpu)
    assert host.review() == {"a": 8 if is_short_of_cpu else 8 + 24}
    host.start(steps=False)
    assert not host.review()


def test_each_end_on_a_host_with_cpu_to_spare_makes_room_for_two_runs():
    (host := Host()).ask("a", 400, one_of_many=True)
    for _ in range(4):
        for _ in range(host.fill()["a"]):
            host.end_oldest()
        host.fill()
        host.places.tick(0.5, False)
    assert host.fill()["a"] >= 8 * 2**4


def test_starts_go_by_shares_while_several_wait():
    (host := Host(b=3.0)).ask("a", 100)
    host.ask("b", 100)
    assert host.review() == {"a": 2, "b": 6}


def test_a_run_with_more_groups_than_may_start_gets_them_all():
    (host := Host()).ask("a", 2, groups=20)
    assert host.review() == {"a": 20}


def test_a_host_that_lacks_cpu_takes_no_more_while_runs_keep_ending_but_for_a_newcomer():
    (host := Host()).ask("a", 100)
    host.places.tick(0.5, True)
    assert host.fill() == {"a": 100}  # long runs all get in
    host.end_oldest()
    host.ask("a", 100)
    host.ask("b", 1)
    assert host.review() == {"b": 1}
    host.places.tick(0.5, False)
    assert host.review()["a"] == 3
    host.places.tick(2.0, False)
    assert host.review()["a"] == 11  # as none has ended since


def test_long_runs_that_cannot_all_have_places_get_in_only_while_there_is_cpu():
    (host := Host()).ask("a", 600)
    host.places.tick(0.5, True)
    assert host.fill() == {"a": 8}
    for _ in range(90):
        host.places.tick(0.5, False)
        host.fill()
    assert host.fill()["a"] > 490


@pytest.mark.parametrize("newcomer", [{"customer": "b"}, {"customer": "a", "person": 1}])
def test_another_company_or_a_colleague_passes_a_batch_that_fills_the_host(newcomer):
    (host := Host()).ask("a", 100, cores=1 / 8, priority=1000 * (newcomer["customer"] == "b"))
    assert host.fill() == {"a": 8}
    host.ask(count=100, cores=1 / 8, **newcomer)
    assert sorted(host.fill().values()) == [4, 8]


def test_priority_counts_before_a_colleagues_share():
    (host := Host()).ask("a", 100, cores=1 / 8, priority=5)
    host.fill()
    host.ask("a", 1, cores=1 / 8, person=1)
    assert not host.review()


@pytest.mark.parametrize("needs", [{"cores": 1 / 8}, {"memory_bytes": 125}])
def test_a_full_host_comes_to_be_divided_by_its_owners_shares(needs):
    host = Host(b=3.0)
    host.ask("a", 100, **needs)
    host.fill()
    host.ask("b", 100, **needs)
    seen = Counter()
    for turn in range(48):
        host.end_oldest()
        running = host.fill()
        assert host.places.started.memory_bytes <= 1000
        seen += running if turn >= 16 else Counter()
    assert 0.72 <= seen["b"] / seen.total() <= 0.76


@pytest.mark.parametrize("seed", range(30))
def test_hosts_that_each_hold_a_part_of_every_run_never_deadlock(seed):
    dice, hosts = Random(seed), [Host(a=1.0, b=5.0), Host(a=5.0, b=1.0), Host()]
    for _ in range(40):
        who = {"customer": dice.choice("abc"), "person": dice.randrange(2), "priority": dice.randrange(2)}
        for host in hosts:
            host.ask(count=1, cores=dice.uniform(0, 1.5), memory_bytes=dice.randrange(1001), **who)
    begun = 0
    for _ in range(400):
        for host in hosts:
            host.places.tick(0.5, dice.random() < 0.5)
            host.review()
        ready = set.intersection(*(set(host.granted) for host in hosts))
        begun, ends = begun + len(ready), dice.random() < 0.5
        for host in hosts:
            if ends and host.places.started.groups:
                host.end_oldest()
            waiting = {copy: each for copy, each in host.granted.items() if copy not in ready}
            host.granted = {copy: host.granted[copy] for copy in sorted(ready)}
            host.start()
            host.granted = waiting
    assert begun == 40


def busy_host(cause, priority=0):
    """It lacks CPU for 24 long runs of `a`, and for this cause starts no more of them."""
    (host := Host()).ask("a", 24, priority=priority)
    host.fill()
    host.ask("a", 600 if cause == "overflow" else 100, **{cause: True} if hasattr(Reserve, cause) else {})
    host.places.cpu_use.add(("a", 0), 1.0)
    if cause == "turnover":
        host.end_oldest()
    host.places.tick(0.5, True)
    assert not host.review()
    return host


CAUSES = ["one_of_many", "is_short", "overflow", "turnover"]


@pytest.mark.parametrize("cause", CAUSES)
@pytest.mark.parametrize("account", [("b", 0), ("a", 1)])
def test_cheap_runs_start_beside_a_backlog_until_they_have_their_share_of_cpu(cause, account):  # bug 2200
    host, (customer, person) = busy_host(cause), account
    before, name = host.fill(), f"{customer}{person or ''}"
    host.places.cpu_use.add(account, 0.1)
    host.ask(customer, 60, person=person, one_of_many=True)
    assert host.fill() - before == {name: 60}
    host.places.cpu_use.add(account, 0.9)
    host.places.tick(0.5, True)
    host.ask(customer, 1, person=person, one_of_many=True)
    assert name not in host.review()


@pytest.mark.parametrize("cause", CAUSES)
@pytest.mark.parametrize("of_those_under_way", [0, 5])
def test_a_backlog_holds_up_no_run_of_a_higher_priority(cause, of_those_under_way):  # bug 2201
    host = busy_host(cause, of_those_under_way)
    host.ask("a", 1, priority=5)
    assert host.review() == {"a": 1} and [each.rank[0] for each in host.granted.values()] == [-5]


def test_a_large_batch_does_not_wait_for_the_ends_of_runs_of_a_lower_priority():  # bug 2201
    (host := Host()).ask("a", 24)
    host.fill()
    host.places.tick(0.5, True)
    host.ask("a", 100, priority=5, one_of_many=True)
    assert host.review() == {"a": 8}
    host.start()
    for _ in range(24):
        host.end_oldest()
    host.places.tick(0.5, True)
    assert not host.review()


def test_a_place_costs_what_its_copy_was_seen_to_take():  # bug 5336
    host = Host()
    host.ask("ash", 1, memory_bytes=10)
    host.fill()
    (first,) = host.asked.values()
    host.places.excess.note(first, 400)
    host.ask("ash", 5, memory_bytes=10)
    assert host.review() == {"ash": 1}
    host.places.excess.note(first, 1200)
    assert not host.review()
    host.ask("ash", 1, memory_bytes=10, second=True)  # its run could never end without it
    assert host.review() == {"ash": 1}
    host.start()
    for each in list(host.places.started.places.values()):
        host.places.started.add(each, -1)
        host.places.excess.forget(each)
    assert host.review() == {"ash": 1}
    (small,) = host.granted.values()
    host.start()
    host.places.excess.note(small, 5)
    assert host.review()["ash"] > 1
