"""A busy host's CPU goes by shares, however many copies each account has."""

from collections import Counter, deque

import pytest

from convoy.host.admission.turns import Gate, Turns
from convoy.host.base.worker_messages import Hold
from convoy.scenario.model.plan import GroupSpec
from convoy.wire.messages.stepping import Guess, Reserve, Scouted

SLICE_S = 0.01


class Core:
    """It serves the workers that have work in a round, as a kernel would."""

    def __init__(self):
        self.now_s, self.used, self.runnable = 0.0, Counter(), deque()
        self.turns = Turns(1.0, lambda place: place.share, lambda: self.now_s)

    def run(self, seconds, is_short=True):
        for number in range(round(seconds / SLICE_S)):
            if not number % 50:
                self.turns.tick(50 * SLICE_S, is_short)
            self.now_s += SLICE_S
            if self.runnable:
                self.runnable.popleft().work()


class Worker:
    """It has one endless block, or is sent its next slice with each answer."""

    def __init__(self, core, customer, share=1.0, has_block=False):
        spec, self.core, self.has_block, self.got = GroupSpec(1.0, (), 0, 0), core, has_block, []
        place = Reserve("copy", "run", 0, 0, customer, spec, (0, 0.0, ""), 0.0, 0, False, share=share)
        self.gate = Gate(core.turns, place, self.receive)
        self.gate.send(0)

    def receive(self, message):
        self.got.append(message)
        if self in self.core.runnable:
            self.core.runnable.remove(self)
        if message != Hold(True):
            self.core.runnable.append(self)

    def work(self):
        self.core.used[self.gate.place.customer] += 1
        if self.has_block:
            self.core.runnable.append(self)
        self.gate.note_answer([], SLICE_S, self.has_block, self.core.now_s)
        if not self.has_block:
            self.gate.send(len(self.got))


@pytest.mark.parametrize("has_block", [False, True])
def test_two_copies_with_a_share_of_3_get_three_times_the_cpu_of_sixty(has_block):
    core = Core()
    many = [Worker(core, "big", has_block=has_block) for _ in range(60)]
    core.run(5)
    few = [Worker(core, "small", 3.0) for _ in range(2)]
    core.run(10)
    core.used.clear()
    core.run(20)
    assert core.used.total() == 2000 and 2.8 < core.used["small"] / core.used["big"] < 3.2
    assert all(each.got == list(range(len(each.got))) for each in few + many if not each.has_block)


@pytest.mark.parametrize("recovery", ["catches up", "is ended", "takes long"])
def test_sixty_copies_take_turns_while_a_run_waits_for_one_to_catch_up(recovery):
    core = Core()
    for _ in range(60):
        Worker(core, "big", has_block=True)
    core.run(2)
    rebuilt = Worker(core, "big", has_block=True)
    rebuilt.gate.begin_recovery()
    core.run(2)
    assert len(core.runnable) <= 3 and rebuilt in core.runnable and rebuilt.got == [0]
    if recovery == "catches up":
        rebuilt.gate.end_recovery()
    elif recovery == "is ended":
        rebuilt.gate.close()
    core.run(9 if recovery == "takes long" else 1)
    assert len(core.runnable) == 61


@pytest.mark.parametrize("is_alone", [False, True])
def test_nothing_is_held_once_the_host_has_cpu_or_one_account(is_alone):
    core = Core()
    many, other = [Worker(core, "big", has_block=True) for _ in range(9)], Worker(core, "small")
    core.run(2)
    assert len(core.runnable) <= 2
    if is_alone:
        other.gate.close()
        other.work = lambda: None
    core.run(1, is_short=is_alone)
    assert set(core.runnable) >= set(many)


@pytest.mark.parametrize("gives_up", [False, True])
def test_a_copy_takes_no_turns_while_it_has_a_scout(gives_up):  # bug 1460
    core, guess = Core(), Guess("copy", 0, 1, 100, b"")
    core.turns.tick(0.5, True)
    *_, waiting = (Worker(core, customer) for customer in ("small", "big", "big"))
    assert not waiting.got
    waiting.gate.send(guess)
    waiting.gate.note_answer([Scouted("copy", 0, 0, b"", 0.2)], 0.2, True, 0.0)
    waiting.gate.send(1)
    assert waiting.got == [0, guess, 1]
    if gives_up:
        waiting.gate.note_answer([Scouted("copy", 0, 0, b"", 0.0, "it crashed")], 0.0, False, 0.0)
    else:
        waiting.gate.send(Guess("copy", 0, 1, 0, b""))
    waiting.gate.send(2)
    assert waiting.gate.held == [2]


def test_on_a_host_with_a_backlog_scouts_go_one_at_a_time_and_a_newcomers_waits_for_none():  # bug 1711
    core, got, guess = Core(), [], Guess("copy", 0, 1, 100, b"")
    gates = [Worker(core, customer).gate for customer in ("big", "big", "small")]
    core.turns.use.add(gates[0].account, 1.0)
    core.turns.tick(0.5, True, has_backlog=True)
    for number, gate in enumerate(gates):
        gate._send = lambda _, number=number: got.append(number)
    for gate in gates:
        gate.send(guess)
        gates[0].note_answer([], 0.001, False, 0.0)  # of its real units
        core.now_s += 0.1
    for number, expected in (0, [0, 2]), (2, [0, 2, 1]):
        gates[number].note_answer([Scouted("copy", 0, 0, b"", 0.1)], 0.1, False, 0.0)
        assert got == expected


def test_a_worker_that_sleeps_through_its_turn_keeps_the_core_idle_only_briefly():
    core, timers = Core(), []
    core.turns.call_later = lambda delay_s, call: timers.append((delay_s, call))
    core.turns.tick(0.5, True)
    _, asleep, waiting = (Worker(core, customer) for customer in ("small", "big", "big"))
    assert asleep.got and not waiting.got
    while timers:
        delay_s, call = timers.pop()
        core.now_s += delay_s
        call()
    assert waiting.got and core.now_s < 0.05


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1711: long runs' scouts take no turns")
def test_one_copy_with_a_scout_gets_as_much_cpu_as_another_companys_nine():
    class Scouting(Worker):
        def work(self):
            core.used[self.gate.place.customer] += 1
            self.gate.note_answer([Scouted("copy", 0, 0, b"", SLICE_S)], SLICE_S, False, core.now_s)
            self.gate.send(Guess("copy", 0, 1, 100, b""))

    core = Core()
    for customer in ["big"] * 9 + ["small"]:
        Scouting(core, customer)
    core.run(20)
    assert 0.8 < core.used["small"] / core.used["big"] < 1.25


def test_while_restores_queue_only_their_own_accounts_copies_wait_and_not_for_ever():  # bug 4901
    core = Core()
    for customer in "hit", "other":
        Worker(core, customer)
    core.run(1)
    core.turns.have_restores = lambda: True
    rebuilt = Gate(core.turns, core.runnable[0].gate.place, lambda message: None)
    hit = rebuilt.place.customer
    rebuilt.begin_recovery()
    core.run(1)
    core.used.clear()
    core.run(5)
    assert core.used[hit] == 0 and core.used.total() == 500
    rebuilt.begin_recovery()
    core.run(5)
    assert core.used[hit] == 1


def looks_at_copies_in_an_exchange(monkeypatch, count):
    """Every search through a dict or a set of copies asks for their hashes."""
    turns, served, looks = Turns(8.0, lambda _: 1.0, lambda: 0.0), deque(), Counter()
    place = Reserve("copy", "run", 0, 0, "big", GroupSpec(1.0, (), 0, 0), (0, 0.0, ""), 0.0, 0, False)
    gates = [Gate(turns, place, lambda _, number=number: served.append(number)) for number in range(count)]
    Gate(turns, place, lambda _: None).begin_recovery()
    turns.tick(0.5, True)
    for gate in gates:
        gate.send(0)
    with monkeypatch.context() as patch:
        patch.setattr(Gate, "__hash__", lambda gate: looks.update("+") or object.__hash__(gate))
        for _ in range(100):
            (gate := gates[served.popleft()]).note_answer([], 0.001, False, 0.0)
            gate.send(0)
    assert turns.are_taken and len(served) == 8
    return looks.total() / 100


def test_a_turn_costs_no_more_among_5000_copies_than_among_50(monkeypatch):  # bug 5620
    few, many = (looks_at_copies_in_an_exchange(monkeypatch, count) for count in (50, 5000))
    assert many < 2 * few
