"""Faults before row 0 cost only the lost copy, and a run that gets no further says why."""

from collections import Counter
from itertools import cycle
from random import Random

import pytest
from msgspec import structs
from msgspec.structs import replace
from support import toys
from support.stepping import Worker, World, remarks

from convoy.fmi.run.group import ModelError
from convoy.host.base.worker_messages import Create
from convoy.master.leadership import Comparison
from convoy.scenario.model.definition import Original
from convoy.scenario.resolve.resolver import resolve
from convoy.scenario.semantics.init_search import Search, Symptom
from convoy.wire.formats.records import Kind
from convoy.wire.messages.stepping import Exchange, Reading

SUPPLIERS = ["ash", "birch"]


def world_with(on_message, hosts=2, **settings):
    """`on_message(worker, message)` comes before each message that a worker takes, and may give a delay."""

    class Scripted(Worker):
        def _receive(self, message):
            if isinstance(message, Create):
                self.create, self.supplier = message, self.host.config.supplier
                world.starts[self.supplier] += not message.start.beginning
            if delay_s := on_message(self, message):
                self.host.after(delay_s, self._attempt, super()._receive, message)
            elif self.events:
                super()._receive(message)

    world = World()
    world.starts = Counter()
    for name in SUPPLIERS:
        world.supplier(name, hosts, **settings)
    for host in world.hosts.values():
        host.worker_type = Scripted
    return world


def leaves(message):
    return isinstance(message, Exchange) and message.inputs is None


def slow_ash(worker, message):
    return 30 * (worker.supplier == "ash" and leaves(message))


def finishes(world, log, scenario):
    world.finish()
    status = log.status()
    assert (status.state, remarks(status), log.rows()) == ("finished", [], toys.lockstep(scenario))


def restart(host):
    host.kill()
    host.start()


FAULTS = {
    "takeover": lambda world, units: world.fail_over(),
    "own link": lambda world, units: world.hosts[units["u0"].host].hang_up(),
    "other link": lambda world, units: world.hosts[units["u1"].host].hang_up(),
    "other host": lambda world, units: restart(world.hosts[units["u1"].host]),
}


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("hosts", [1, 2])
def test_a_slow_start_is_made_once_whatever_befalls_the_others(fault, hosts):
    world, scenario = world_with(slow_ash, hosts), toys.ring(SUPPLIERS, 20)
    log = world.submit(scenario)
    for _ in range(3):
        world.run(8)
        assert (log.status().state, log.status().saved_step) == ("running", -1)
        FAULTS[fault](world, log.status().units)
    finishes(world, log, scenario)
    assert (world.starts["ash"], world.starts["birch"]) == (1, 4 if fault == "other host" else 1)


def test_a_new_master_takes_on_copies_that_stepped_before_their_exchange_was_saved():
    world, scenario = world_with(lambda worker, message: 0), toys.ring(SUPPLIERS, 200)
    log = world.submit(scenario)
    world.until(lambda: log.last(Kind.PLACES))
    log._save, saved = lambda epoch, index: None, log.saved
    world.run(3)
    assert Kind.EXCHANGE in [kind for kind, _, _ in log.records[saved:]]
    del log.records[saved:], log._save
    world.fail_over()
    finishes(world, log, scenario)
    assert (world.starts, log.status().recoveries) == ({"ash": 1, "birch": 1}, [])


def test_an_answer_to_an_earlier_master_is_none_to_this_one():  # bug 655
    world, scenario = world_with(lambda worker, message: 5 * leaves(message)), toys.ring(SUPPLIERS, 20)
    log = world.submit(scenario)
    world.until(lambda: log.last(Kind.PLACES))
    world.run(1)
    world.fail_over()
    for host in world.hosts.values():
        for copy in host.agent.copies:
            world.masters.host_connected(host.name, host.config.supplier, world.now_s)
            world.masters.receive(host.name, Reading(copy, b"", False), world.now_s)
    finishes(world, log, scenario)


def refuse(worker, kind="error"):
    def fail(*_):
        raise ModelError(worker.create.spec.units[0].name, 0, kind, "a secret")

    worker.stepper.group.start = fail


@pytest.mark.parametrize("kind", ["load", "error", "crash", "kill"])
def test_a_licence_that_is_refused_for_a_quarter_of_an_hour_only_stalls_a_new_run(kind):
    def on_message(worker, message):
        if busy and worker.supplier == "birch" and leaves(message):
            if kind in ("crash", "kill"):
                worker.stuck = toys.Crash(0, 0, False)
                worker.events.ended(-11 if kind == "crash" else -9)
            refuse(worker, kind)

    busy, world, scenario = True, world_with(on_message), toys.ring(SUPPLIERS, 20)
    log = world.submit(scenario)
    world.run(30)
    for _ in range(90):
        world.run(10)
        status = log.status()
        assert (status.state, status.waiting_for) == ("stalled", ["birch"])
        assert '"u1" (birch/toy) could not be started' in status.notes[0]
    busy = False
    finishes(world, log, scenario)


@pytest.mark.parametrize(
    ("unit", "code", "words"),
    [(0, None, "reported an error"), (0, -11, "crashed"), (0, -9, "was killed"), (-1, -6, "keeps crashing")],
)
def test_a_start_that_fails_only_with_the_scenarios_values_fails_the_run(unit, code, words):
    def on_message(worker, message):
        if worker.supplier == "birch" and leaves(message) and worker.create.spec.units[0].parameters:
            if code:
                worker.stuck = toys.Crash(unit, 0, False)
                worker.events.ended(code)
            refuse(worker)

    world = world_with(on_message)
    log = world.submit(toys.ring(SUPPLIERS, 20))
    world.finish()
    assert log.status().state == "failed" and "u1" in log.status().error and words in log.status().error


@pytest.mark.parametrize("under_way", [False, True])
def test_workers_that_keep_vanishing_stall_their_run_with_the_reason(under_way):
    def on_message(worker, message):
        if vanish and worker.supplier == "birch":
            worker.events.ended(None)

    vanish, world, scenario = not under_way, world_with(on_message), toys.ring(SUPPLIERS, 300)
    log = world.submit(scenario, scouts=False)
    world.run(5)
    assert (log.status().saved_step > 0) == under_way
    vanish = True
    world.run(60)
    assert (log.status().state, log.status().waiting_for) == ("stalled", ["birch"])
    assert "with no progress" in log.status().notes[0] and "reference" in log.status().notes[0]
    vanish = False
    finishes(world, log, scenario)


def test_a_host_whose_workers_all_die_does_not_deadlock_the_runs_that_fill_the_other():  # bug 2260
    def on_message(worker, message):
        if worker.host.name == "ash-2":
            worker.events.ended(None)

    world = world_with(on_message, memory_bytes=9 << 20)  # for two groups
    scenario = replace(toys.ring(["ash", "ash"], 300), connections=())
    logs = [world.submit(scenario, scouts=False, first_hosts=["ash-1", "ash-2"]) for _ in range(2)]
    world.run(3)
    assert sorted(copy.place.run for copy in world.hosts["ash-1"].agent.copies.values()) == ["run0", "run1"]
    for log in logs:
        finishes(world, log, scenario)


def test_a_search_for_one_units_treatment_starts_no_other_again():
    def on_message(worker, message):
        if worker.supplier == "birch" and leaves(message) and not worker.create.start.care.told_stop:
            refuse(worker)
        return slow_ash(worker, message)

    world = world_with(on_message, seats=1)
    log = world.submit(toys.ring(SUPPLIERS, 20))
    world.finish()
    assert log.status().notes == ["u1 was told the stop time, as it did not start without."]
    assert (log.status().state, world.starts["ash"]) == ("finished", 1)


def test_a_new_master_does_not_take_a_control_for_the_group():
    def on_message(worker, message):
        is_control = not worker.create.spec.units[0].parameters
        if is_control and isinstance(message, Create):
            controls.append(worker)
            return 5
        if leaves(message) and not controls:
            refuse(worker)
        return 0

    controls, world = [], world_with(on_message)
    scenario = replace(toys.ring(SUPPLIERS[:1], 20), connections=())
    log = world.submit(scenario)
    world.until(lambda: controls)
    world.run(1)
    world.fail_over()
    finishes(world, log, scenario)


def test_a_scenario_that_fails_in_a_different_way_each_time_fails_its_run():
    search, random, moments = Search(), Random(1), cycle(["reading", "leaving", "setup"])
    plan = resolve(toys.ring(["ash", "ash"], 5), [toys.interface("ash")])
    for _ in range(100):
        if search.wants_control:
            verdict = search.note_success(random)
        else:
            verdict = search.note_failure(plan, Symptom("u0", "error", next(moments)), random)
        if verdict != "again":
            break
    assert verdict == "fail"


def world_without_a_control(on_message):
    world = world_with(on_message, hosts=1)
    host = world.hosts["birch-1"]
    offers = [replace(o, start="", interface=replace(o.interface, own_process=True)) for o in host.offers()]
    host.offers = lambda: offers
    host.agent.offer()
    world.run(1)
    return world


def refused_without_a_control(seconds):
    """The state of a run whose model no probe has started, and which is refused its licence for so long."""

    def on_message(worker, message):
        if world.now_s < until_s and worker.supplier == "birch" and leaves(message):
            refuse(worker)

    world = world_without_a_control(on_message)
    until_s, log = world.now_s + seconds, world.submit(toys.ring(SUPPLIERS, 20))
    world.run(700)
    return log.status().state


def test_a_model_that_has_no_control_is_waited_for_but_not_for_ever():
    assert [refused_without_a_control(seconds) for seconds in (500, float("inf"))] == ["finished", "failed"]


@pytest.mark.xfail(strict=True, reason="bug 158: a long outage looks like a model that never starts")
def test_it_outlasts_a_longer_outage():
    assert refused_without_a_control(660) == "finished"


@pytest.mark.parametrize(
    ("kind", "suppliers", "job", "state"),
    [
        ("load", SUPPLIERS, {}, "finished"),
        ("load", SUPPLIERS[::-1], {}, "failed"),  # it may refuse its new name
        ("error", SUPPLIERS, {}, "failed"),  # or a parameter
        ("error", SUPPLIERS, {"original": Original("r", "finished", 20)}, "finished"),
        ("error", SUPPLIERS, {"original": Original("r", "failed", -1)}, "failed"),
    ],
)
def test_a_call_that_has_passed_before_is_waited_for_without_limit(kind, suppliers, job, state):  # bug 158
    def on_message(worker, message):
        if is_out and worker.supplier == "birch" and leaves(message):
            refuse(worker, kind)

    is_out = False
    world = world_without_a_control(on_message)
    world.submit(toys.ring(SUPPLIERS, 10))
    world.finish()
    is_out, log = True, world.submit(toys.ring(suppliers, 20), **job)
    world.masters.note_compared(log.job.id, Comparison())
    world.run(1000)
    is_out = False
    world.finish()
    assert log.status().state == state


@pytest.mark.parametrize(("own_process", "patience_s"), [(False, 0), (True, 600)])
def test_a_model_that_no_host_has_ever_loaded_fails_its_run_in_the_end(own_process, patience_s):
    def on_message(worker, message):
        if worker.supplier == "birch" and leaves(message):
            refuse(worker, "load")

    world = world_with(on_message)
    for host in world.hosts.values():
        host.interface = structs.replace(host.interface, own_process=own_process)
        host.offers = [structs.replace(host.offers()[0], start="")].copy
        host.agent.offer()
    log = world.submit(toys.ring(SUPPLIERS, 20))
    assert world.until(lambda: log.last(Kind.END), patience_s + 60) >= patience_s
    assert "could not be loaded" in log.status().error


def crashing_between_calls(seconds):
    """Once a run has saved rows, all workers of one of its units do, for so long."""

    def on_message(worker, message):
        if world.now_s < until_s and worker.supplier == "birch":
            progress = worker.progress()._replace(calls=1)  # or it would not count as a model's crash
            worker.progress = lambda: progress
            worker.events.ended(-6)

    until_s, world = 0, world_with(on_message)
    log = world.submit(toys.ring(SUPPLIERS, 300), scouts=False)
    world.until(lambda: log.status().saved_step > 0)
    until_s = world.now_s + seconds
    return world, log


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 438: those count as the host's trouble")
def test_a_model_that_crashes_between_calls_late_once_and_then_at_every_start_fails_its_run():
    world, log = crashing_between_calls(float("inf"))
    world.run(120)
    assert log.status().state == "failed"


def test_one_that_does_so_only_while_its_licence_is_away_for_an_hour_finishes():
    world, log = crashing_between_calls(3600)
    world.run(3590)
    assert log.status().state == "stalled" and "crashed" in " ".join(log.status().notes)
    world.finish()
    assert log.status().state == "finished"
