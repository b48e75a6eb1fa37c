"""A unit keeps the clock with which it began, whatever befalls its run (bugs 5050 to 5058).

Outside a runner these toys have their host's clock, and go wrong near the end. Two such copies would agree.
"""

import errno
import random
from array import array
from collections import defaultdict

import pytest
from master.test_stops import stopping
from msgspec.structs import replace
from support import rings, toys
from support.stepping import Host, Worker, World

from convoy.fmi.runner.calls import Uncontained, Unwatchable
from convoy.fmi.sandbox import trouble
from convoy.host.owner.config import Policy
from convoy.master.runlog import saved_places
from convoy.scenario.model.definition import Unit, Wire
from convoy.scenario.model.rules import Check
from convoy.scenario.resolve import dates
from convoy.wire.formats.records import Kind

SUPPLIERS = ["ash", "birch"]
WARM, DEED, WRONG, STEPS = 400, 620, 660, 700
WRONG_EARLY = 100
RING = toys.ring(SUPPLIERS, STEPS)
CHAIN = replace(RING, connections=RING.connections[1:])
APART = replace(RING, connections=())
ADVANCE = toys.ToyGroup.advance


@pytest.fixture(autouse=True)
def _pure_models_with_clocks(monkeypatch):
    def model(host, name, sha256, customer=None):
        access = host.config.defaults.access()
        return toys.ToyModel(not host.is_open, is_pure=True, may_read_clock=True, access=access)

    def restore(group, path, restore=toys.ToyGroup.restore):
        restore(group, path)
        group.is_restored = True

    monkeypatch.setattr(Host, "has_images", True)
    monkeypatch.setattr(Host, "is_pure", True)
    monkeypatch.setattr(Host, "model", model)
    monkeypatch.setattr(toys.ToyGroup, "restore", restore)
    monkeypatch.setattr(dates, "is_believable", lambda date, date_days, now_s: True)


def nothing(group):
    pass


def sorts(group):
    if hasattr(group, "is_restored"):
        raise Uncontained("it was restored from an image, and then calls sysinfo")
    group.purity_problem = "it calls sysinfo"


def logs(group):
    group.purity_problem = "it writes a file"


def meets_a_trap(group):
    if not group.purity_problem:
        raise Unwatchable("it meets a trap while it blocks SIGSEGV, or crashes")


def crashes(group):
    meets_a_trap(group)
    raise toys.Crash(0, group.step + 1, False)


def opens(group):
    if group.has_images:
        raise Uncontained("it calls socket")


class Night:
    """A run whose unit u1 does its deed at one step. The rows of that slice are lost if the deed ends it."""

    def __init__(self, monkeypatch, deed, scenario=RING, deed_step=DEED, wrong_step=WRONG, **settings):
        self.world = world = World()
        self.times_s = defaultdict(list)  # of u1's steps outside a runner

        def advance(group, inputs, count, budget_s, what="step", advance=toys.ToyGroup.advance):
            if group.spec.units[0].name != "u1":
                return advance(group, inputs, count, budget_s, what)
            if group.step < deed_step <= group.step + min(count, round(budget_s * 10_000)):
                before, group.step = group.step, deed_step - 1
                deed(group)
                group.step = before
            group.flaw = lambda what, step: (
                not group.has_images and (self.times_s[step].append(world.now_s) or step == wrong_step)
            )
            return advance(group, inputs, count, budget_s, what)

        monkeypatch.setattr(toys.ToyGroup, "advance", advance)
        for name in SUPPLIERS:
            world.supplier(name, exact_state=True, **{"hosts": 3, "recovery_target_s": 0.1, **settings})
        self.hosts = [host for host in world.hosts.values() if host.config.supplier == "birch"]
        self.log = world.submit(scenario, scouts=False)

    def slow_down(self, monkeypatch, unit):
        def advance(group, inputs, count, *more, advance=toys.ToyGroup.advance):
            return advance(group, inputs, 1 if group.spec.units[0].name == unit else count, *more)

        monkeypatch.setattr(toys.ToyGroup, "advance", advance)
        for host in self.world.hosts.values():
            if RING.units[unit].model.startswith(host.config.supplier):
                host.slice_s = 0.1

    def warm_up(self):
        self.world.until(lambda: self.log.status().saved_step >= WARM)

    def restarts(self):
        for host in self.hosts:
            host.kill()
            self.world.after(2, host.start)

    def worker(self):
        for host in self.hosts:
            self.world.befall(host, "worker", self.world.random)

    def death(self):
        self.world.hosts[self.log.status().units["u1"].host].kill()

    def drain(self):
        self.world.hosts[self.log.status().units["u1"].host].agent.draining = True

    def takeover(self):
        self.world.fail_over()

    def policy(self, images=False):
        for host in self.hosts:
            host.config.defaults = Policy(images=images)
            if host.agent:
                host.agent.policy_changed(host.config)

    def end(self):
        self.world.finish()
        return self.log.status().state, self.log.rows()


@pytest.mark.parametrize("seats", [None, 1])
@pytest.mark.parametrize(
    "faults", ["", "restarts", "worker", "death", "drain", "policy", "takeover policy", "restarts takeover"]
)
@pytest.mark.parametrize("deed", [nothing, sorts, logs, meets_a_trap, crashes])
def test_no_fault_or_policy_takes_the_runs_clock_away(monkeypatch, deed, faults, seats):
    night = Night(monkeypatch, deed, seats=seats, hosts=2 if seats else 3)
    night.world.until(lambda: night.log.status().computed_step >= WARM)
    for fault in faults.split():
        getattr(night, fault)()
        night.world.run(3)
    rows = toys.lockstep(RING)
    assert night.end() == (("failed", rows[:DEED]) if deed is crashes else ("finished", rows))
    assert not night.times_s


def test_a_runner_that_is_kept_against_the_policy_leaves_no_image(monkeypatch):
    night = Night(monkeypatch, nothing)
    night.warm_up()
    night.policy()
    night.world.until(lambda: night.log.status().saved_step >= DEED)
    assert {group for _, group in night.world.vault} == {0}


def test_no_policy_gives_it_to_a_unit_that_began_with_its_hosts(monkeypatch):
    night = Night(monkeypatch, nothing)
    night.policy()
    night.warm_up()
    night.policy(images=True)
    night.restarts()
    state, rows = night.end()
    assert state == "finished" and rows != toys.lockstep(RING) and len(night.times_s[WRONG]) >= 2


def test_a_run_waits_for_a_host_that_can_give_its_clock(monkeypatch):
    night = Night(monkeypatch, nothing)
    night.warm_up()
    for host in night.hosts:
        host.is_open = True
    night.restarts()
    night.world.until(lambda: "cannot give it the run's clock" in " ".join(night.log.status().notes))
    night.hosts[0].is_open = night.hosts[1].is_open = False
    assert night.end() == ("finished", toys.lockstep(RING))


def test_a_new_master_keeps_apart_the_copies_of_a_group_that_has_turned_open(monkeypatch):
    night = Night(monkeypatch, opens, deed_step=50, wrong_step=0, round_trip_s=0.02)
    night.warm_up()
    night.takeover()
    assert night.end() == ("finished", toys.lockstep(RING))
    assert min(night.times_s[step][1] - night.times_s[step][0] for step in range(DEED, STEPS)) > 1


def with_a_stop(scenario):
    scenario, rows, last = stopping(scenario, "u1", 150, 0)
    assert last < WARM
    return scenario, rows, last


@pytest.mark.parametrize("shape", [RING, CHAIN], ids=["loop", "chain"])
@pytest.mark.parametrize("seats", [None, 1])
@pytest.mark.parametrize("later", [1, 2, 20])
def test_turning_open_after_a_stop_does_not_count(monkeypatch, shape, seats, later):
    scenario, rows, last = with_a_stop(shape)
    night = Night(monkeypatch, opens, scenario, deed_step=last + later, wrong_step=1, seats=seats)
    assert night.end() == ("finished", rows)


@pytest.mark.parametrize("shape", [RING, CHAIN], ids=["loop", "chain"])
@pytest.mark.parametrize("seats", [None, 1])
@pytest.mark.parametrize("earlier", [0, 1, 100])
def test_turning_open_before_it_does(monkeypatch, shape, seats, earlier):
    scenario, rows, last = with_a_stop(shape)
    night = Night(monkeypatch, opens, scenario, deed_step=last - earlier, wrong_step=0, seats=seats)
    assert night.end() == ("finished", rows)
    assert len(night.times_s[last]) >= 2


@pytest.mark.parametrize("shape", [RING, CHAIN], ids=["loop", "chain"])
@pytest.mark.parametrize("seats", [None, 1])
@pytest.mark.parametrize("deed_step", [2, 3, 5])
def test_a_stop_that_never_fires_saves_no_row_on_a_clock_that_is_lost(monkeypatch, shape, seats, deed_step):
    night = Night(monkeypatch, opens, shape, wrong_step=1)
    night.policy()
    _, on_the_hosts_clock = night.end()
    assert on_the_hosts_clock != toys.lockstep(shape)
    night = Night(monkeypatch, opens, never_stopping(shape), deed_step, wrong_step=1, seats=seats)
    assert night.end() == ("finished", on_the_hosts_clock)


def never_stopping(shape):
    return replace(shape, stops={"never": Check(signal="u1.switch", max=2)})


@pytest.mark.parametrize("shape", [CHAIN, never_stopping(CHAIN)], ids=["plain", "stop"])
def test_a_slow_reader_saves_no_row_on_a_clock_that_is_lost(monkeypatch, shape):  # bug 5582
    night = Night(monkeypatch, opens, CHAIN, wrong_step=120)
    night.policy()
    _, on_the_hosts_clock = night.end()
    assert on_the_hosts_clock != toys.lockstep(CHAIN)
    monkeypatch.setattr(toys.ToyGroup, "advance", ADVANCE)
    night = Night(monkeypatch, opens, shape, deed_step=300, wrong_step=120)
    night.slow_down(monkeypatch, "u0")
    assert night.end() == ("finished", on_the_hosts_clock)


@pytest.mark.parametrize("shape", [APART, never_stopping(APART)], ids=["plain", "stop"])
def test_an_opening_begins_no_other_group_again(monkeypatch, shape):  # bug 5583
    started = []

    def start(group, start=toys.ToyGroup.start):
        started.append(group)
        return start(group)

    monkeypatch.setattr(toys.ToyGroup, "start", start)
    assert Night(monkeypatch, opens, shape, deed_step=3, wrong_step=0).end()[0] == "finished"
    assert len({group for group in started if group.spec.units[0].name == "u0"}) == 2


def failing_at(step, shape):
    unit = shape.units["u0"]
    units = shape.units | {"u0": replace(unit, parameters=unit.parameters | {"error_at": step})}
    return replace(shape, units=units)


def test_turning_open_in_the_step_of_a_slow_units_failure_does_not_count(monkeypatch):
    night = Night(monkeypatch, opens, never_stopping(failing_at(50, APART)), deed_step=50, wrong_step=1)
    night.slow_down(monkeypatch, "u0")
    assert night.end() == ("failed", toys.lockstep(APART)[:50])


@pytest.mark.parametrize("later", [0, 1, 20])
def test_turning_open_after_a_known_failure_does_not_count(monkeypatch, later):
    night = Night(monkeypatch, opens, failing_at(50, APART), deed_step=50 + later, wrong_step=1)
    night.slow_down(monkeypatch, "u1")
    assert night.end() == ("failed", toys.lockstep(APART)[:50])
    assert not night.times_s


@pytest.mark.parametrize("shape", [RING, never_stopping(CHAIN), CHAIN], ids=["loop", "stop", "chain"])
@pytest.mark.parametrize("seats", [None, 1])
@pytest.mark.parametrize("later", [1, 20])
def test_turning_open_after_a_failure_does_not_count(monkeypatch, shape, seats, later):
    scenario = failing_at(150, shape)
    night = Night(monkeypatch, opens, scenario, deed_step=150 + later, wrong_step=1, seats=seats)
    assert night.end() == ("failed", toys.lockstep(shape)[:150])


def rows_outside_a_runner(monkeypatch, scenario):
    night = Night(monkeypatch, nothing, scenario, wrong_step=WRONG_EARLY)
    night.policy()
    rows = night.end()[1]
    monkeypatch.setattr(toys.ToyGroup, "advance", ADVANCE)
    return rows


@pytest.mark.parametrize("seed", range(60))
def test_only_the_order_of_steps_decides_the_clock(monkeypatch, seed):  # bugs 5369, 5584 and 5585
    dice = random.Random(seed)
    shape, opening_step = dice.choice([CHAIN, APART]), dice.choice([150, 300])
    failing_step = dice.choice([0, 0, opening_step + dice.choice([-20, -1, 0, 1, 20])])
    # In the chain, u1 takes each step before the unit that fails.
    counts = not failing_step or opening_step < failing_step + (shape is CHAIN)
    rows = rows_outside_a_runner(monkeypatch, shape) if counts else toys.lockstep(shape)
    scenario = failing_at(failing_step, shape) if failing_step else shape
    scenario = never_stopping(scenario) if dice.random() < 0.5 else scenario
    night = Night(monkeypatch, opens, scenario, opening_step, WRONG_EARLY, seats=dice.choice([None, 1]))
    night.slow_down(monkeypatch, "u0")
    night.world.until(lambda: night.log.last(Kind.END) or saved_places(night.log).held_step)
    for _ in range(dice.randrange(4)):
        night.world.run(dice.expovariate(1 / 12))
        dice.choice([night.restarts, night.worker, night.takeover, night.takeover])()
    assert night.end() == ("failed" if failing_step else "finished", rows[: failing_step or None])
    assert "gave other rows" not in " ".join(night.log.status().notes)


@pytest.mark.parametrize(
    "seats", [None, pytest.param(1, marks=pytest.mark.xfail(reason="bug 5902: its producer has one seat"))]
)
def test_a_wrong_row_turns_no_reader_open(monkeypatch, seats):  # bug 5902
    shape, erred = replace(RING, connections=RING.connections[:1]), []

    def opens_if_misled(group):
        if erred and not saved_places(night.log).attempt:
            opens(group)

    night = Night(monkeypatch, opens_if_misled, shape, deed_step=251, wrong_step=WRONG_EARLY, seats=seats)

    def advance(group, inputs, count, *more, advance=toys.ToyGroup.advance):
        if group.spec.units[0].name == "u0" and (not erred or group is erred[0]):
            erred[:], group.flaw = [group], lambda what, step: step == 250
        elif group.spec.units[0].name == "u0":
            count = 1  # so its second copy lags
        return advance(group, inputs, count, *more)

    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    for host in night.world.hosts.values():
        host.slice_s = 0.1 if host.config.supplier == "ash" else host.slice_s
    assert night.end() == ("finished", toys.lockstep(shape))
    assert saved_places(night.log).attempt and not night.times_s


def test_a_stop_that_only_a_wrong_row_meets_releases_no_row(monkeypatch):  # bug 5903
    rows, erred = rows_outside_a_runner(monkeypatch, CHAIN), []
    night = Night(monkeypatch, opens, replace(CHAIN, stops={"never": Check(signal="u0.switch", max=2)}),
                  wrong_step=WRONG_EARLY)  # fmt: skip

    def advance(group, *more, advance=toys.ToyGroup.advance):
        taken, cells = advance(group, *more)
        if group.spec.units[0].name == "u0" and group.step == 250 and taken and not erred:
            erred.append(True)
            cells = array("q", [5] * (len(cells) // 8)).tobytes()
        return taken, cells

    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    night.slow_down(monkeypatch, "u0")
    assert night.end() == ("finished", rows) and erred


def test_a_stop_that_a_wrong_row_hides_still_comes_before_an_opening(monkeypatch):  # bug 5980
    scenario, erred = replace(CHAIN, stops={"full": Check(signal="u0.switch", max=2)}), []
    night = Night(monkeypatch, opens, scenario, deed_step=253, wrong_step=WRONG_EARLY)

    def advance(group, inputs, count, *more, advance=toys.ToyGroup.advance):
        if group.spec.units[0].name != "u0":
            return advance(group, inputs, count, *more)
        if not erred or group is erred[0]:
            erred[:] = [group]
            return advance(group, inputs, count, *more)
        taken, cells = advance(group, inputs, 1, *more)  # so its second copy lags
        return taken, array("q", [5] * (len(cells) // 8)).tobytes() if group.step == 250 else cells

    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    for host in night.world.hosts.values():
        host.slice_s = 0.1 if host.config.supplier == "ash" else host.slice_s
    state, rows = night.end()
    assert (state, len(rows), rows[:250]) == ("finished", 251, toys.lockstep(CHAIN)[:250])
    assert saved_places(night.log).attempt


@pytest.mark.parametrize("seats", [None, 1])
def test_a_run_that_is_cancelled_short_of_an_opening_saves_no_row_in_doubt(monkeypatch, seats):  # bug 5900
    night = Night(monkeypatch, opens, CHAIN, wrong_step=WRONG_EARLY, seats=seats)
    night.slow_down(monkeypatch, "u0")
    night.world.until(lambda: night.log.status().computed_step >= 200)
    assert "turns open at step 620" in night.log.status().notes[0]
    night.world.masters.cancel(night.log.job.id, night.world.now_s)
    state, rows = night.end()
    assert state == "cancelled" and len(rows) <= WRONG_EARLY


def cancelled_at(night, step):
    night.world.until(lambda: night.log.status().computed_step >= step)
    night.world.masters.cancel(night.log.job.id, night.world.now_s)
    return night.end()[1]


@pytest.mark.xfail(reason="bug 5983: no copy has met the opening")
def test_a_run_that_is_cancelled_long_before_an_opening_has_the_whole_runs_rows(monkeypatch):
    whole = rows_outside_a_runner(monkeypatch, RING)
    rows = cancelled_at(Night(monkeypatch, opens, RING, wrong_step=WRONG_EARLY, seats=1), 200)
    assert rows == whole[: len(rows)]


@pytest.mark.xfail(reason="bug 5982: taking rows back drops the drafts")
def test_a_cancelled_run_keeps_the_rows_before_a_wrong_one(monkeypatch):
    night, erred = Night(monkeypatch, nothing, RING, seats=1), []

    def advance(group, *more, advance=toys.ToyGroup.advance):
        if not erred:
            erred[:], group.flaw = [group], lambda what, step: step == 150
        return advance(group, *more)

    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    assert len(cancelled_at(night, 300)) >= 150


@pytest.mark.parametrize("shape", [RING, CHAIN], ids=["loop", "chain"])
@pytest.mark.parametrize("seats", [None, 1])
@pytest.mark.parametrize("fault", ["restarts", "worker", "takeover"])
@pytest.mark.parametrize("deed_step", [3, DEED])
def test_turning_open_in_a_run_with_no_stop_survives_a_fault(monkeypatch, shape, seats, fault, deed_step):
    met = []

    def opens_and_tells(group):
        met.append(True)
        opens(group)

    night = Night(monkeypatch, opens_and_tells, shape, deed_step, wrong_step=0, seats=seats)
    night.world.until(lambda: met)
    getattr(night, fault)()
    assert night.end() == ("finished", toys.lockstep(shape))
    assert len(night.times_s[STEPS]) >= 2


@pytest.mark.parametrize("unit", ["u1", "meter"])
@pytest.mark.parametrize("deed_step", [2, rings.SPAN + 1, 450, STEPS])
def test_turning_open_changes_no_span_of_a_coupled_run(unit, deed_step):
    in_runners = set()

    class Opener(toys.ToyGroup):
        def advance(self, inputs, count, budget_s, what="step"):
            if what == "step" and self.spec.units[0].name == unit and self.step + count >= deed_step:
                before, self.step = self.step, deed_step - 1
                in_runners.add(self.has_images)
                opens(self)
                self.step = before
            return super().advance(inputs, count, budget_s, what)

    ring = rings.ring(STEPS, SUPPLIERS)
    units, wire = ring.units | {"meter": Unit("cedar/toy", {})}, Wire("u0.y", "meter.p")
    scenario = replace(ring, units=units, connections=(*ring.connections, wire))
    plain, world = rings.world_of(), rings.world_of(Opener)
    assert rings.finished(world, world.submit(scenario)) == rings.finished(plain, plain.submit(scenario))
    assert in_runners == {True, False}


def test_a_hosts_limit_after_a_stop_does_not_count(monkeypatch):
    def ended(worker, action, *arguments, attempt=Worker._attempt):
        try:
            attempt(worker, action, *arguments)
        except OSError as error:
            worker.stuck = toys.Crash(0, last + 20, False)
            worker.events.ended(trouble.exit_code_of(error.errno))

    def leaks(group):
        raise OSError(errno.EMFILE, "")

    monkeypatch.setattr(Worker, "_attempt", ended)
    scenario, rows, last = with_a_stop(CHAIN)
    assert Night(monkeypatch, leaks, scenario, deed_step=last + 20).end() == ("finished", rows)
