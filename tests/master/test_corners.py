"""Faults that fall between two halves of something, and places that are hard to come by."""

import pytest
from msgspec.structs import replace
from support import toys
from support.stepping import Host, World

from convoy.errors import Refused
from convoy.master.run import Run
from convoy.scenario.model.definition import Scenario, Unit, Wire
from convoy.wire.formats.records import Kind

SUPPLIERS = ["ash", "birch"]


def world_of(**settings):
    world = World()
    for name in SUPPLIERS:
        world.supplier(name, **settings)
    world.run(1)
    return world


def host_of(world, log, unit):
    return world.hosts[log.status().units[unit].host]


def scenario_of(units, wires, steps):
    wires = tuple(Wire(f"{source}.x", f"{target}.a") for source, target in wires)
    return Scenario("toy", "toy.toml", 1.0, float(steps), units, wires)


def test_a_refused_snapshot_is_blamed_even_if_the_first_report_of_it_is_lost(monkeypatch):
    world, scenario = world_of(), toys.ring(SUPPLIERS, 400)
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().saved_step >= 200)

    def refuse(group, path):
        world.after(0.01, world.fail_over)
        raise Refused("the snapshot is damaged")

    monkeypatch.setattr(toys.ToyGroup, "restore", refuse)
    host_of(world, log, "u1").kill()
    world.finish()
    assert log.rows() == toys.lockstep(scenario)
    assert "unfaithful" in log.status().notes[0]


def test_a_run_waits_for_the_only_host_with_enough_seats():
    world, interface = World(), toys.interface("ash")
    for name, seats in [("small", 1), ("large", 2)]:
        world.hosts[name] = Host(world, name, interface, 0.06, seats=seats)
    world.hosts["large"].cut = True
    log = world.submit(toys.ring(["ash", "ash"], 10))
    world.run(10)
    assert (log.status().state, log.status().waiting_for) == ("stalled", ["ash"])
    world.hosts["large"].cut = False
    world.finish()
    assert log.status().state == "finished"


def test_a_run_is_packed_on_hosts_that_have_just_enough_seats():
    world, interface = World(), toys.interface("ash")
    for name, seats, cores in [("few", 1, 100.0), ("many", 3, 1.0)]:
        world.hosts[name] = Host(world, name, interface, 0.06, seats=seats, cores=cores)
    world.run(4)  # a new host keeps its seats for recoveries at first
    world.submit(scenario_of({name: Unit("ash/toy") for name in "pqrs"}, ["pq", "qp"], 10))
    assert world.finish() < 3


def test_a_run_that_fits_the_seats_in_no_packing_says_so():
    world = world_of(seats=3)
    units = {name: Unit("ash/toy") for name in "pqrstu"}
    log = world.submit(scenario_of(units, ["pq", "qp", "rs", "sr", "tu", "ut"], 10))
    world.run(5)
    assert log.status().state == "queued"
    assert "No way has been found to fit" in log.status().notes[0]


def test_two_runs_that_each_hold_a_seat_that_the_other_lacks_both_finish():
    world, scenario = world_of(seats=1), toys.ring(SUPPLIERS, 200)
    logs = [world.submit(scenario, scouts=False) for _ in range(2)]
    world.until(lambda: all(log.status().computed_step > 20 for log in logs))
    host_of(world, logs[0], "u0").kill()
    host_of(world, logs[1], "u1").kill()
    world.until(lambda: all(log.last(Kind.END) for log in logs), limit_s=90)
    assert [log.rows() for log in logs] == [toys.lockstep(scenario)] * 2


def test_a_failure_ends_a_run_in_which_a_block_reaches_past_it():
    """The new master cannot check d's block, which runs past the failure, on the rows that u gives again."""
    world = world_of(exact_state=False)
    world.supplier("cedar", round_trip_s=1.0)
    units = {"u": Unit("ash/toy"), "d": Unit("birch/toy"), "bad": Unit("cedar/toy", {"error_at": 50})}
    scenario = scenario_of(units, ["ud"], 150)
    world.run(2)
    log = world.submit(scenario)
    world.until(lambda: log.last(Kind.EXCHANGE))
    (worker,) = host_of(world, log, "d").workers
    world.until(lambda: worker.stepper.group.step == 150)
    host_of(world, log, "u").kill()
    world.fail_over()
    world.until(lambda: log.status().state == "failed", limit_s=30)
    assert log.rows() == toys.lockstep(scenario)[:50]


@pytest.mark.parametrize("drained", [False, True])
def test_a_run_pauses_for_an_unreachable_supplier_whose_unit_has_taken_its_last_step(drained):
    world, ring = world_of(), toys.ring(SUPPLIERS, 400)
    world.supplier("cedar", hosts=1)
    scenario = replace(ring, units={**ring.units, "early": Unit("cedar/toy")})
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().saved_step > 20)
    host = world.hosts["cedar-1"]
    host.agent.draining = drained
    world.run(2)
    assert host.agent.copies  # no other host could compute it again
    host.cut = True
    host.hang_up()
    world.run(4)
    saved_step = log.status().saved_step
    world.run(60)
    status = log.status()
    assert (status.state, status.waiting_for, status.saved_step) == ("stalled", ["cedar"], saved_step)
    host.cut = False
    assert world.finish() < 2
    assert log.rows() == toys.lockstep(scenario)


def test_a_group_that_has_taken_its_last_step_does_not_hold_up_a_drain():
    world, ring = world_of(), toys.ring(SUPPLIERS, 400)
    world.supplier("cedar")
    scenario = replace(ring, units={**ring.units, "early": Unit("cedar/toy")})
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().saved_step > 20)
    host = host_of(world, log, "early")
    host.agent.draining = True
    world.until(lambda: not host.agent.copies, limit_s=5)
    world.fail_over()
    world.finish()
    assert log.rows() == toys.lockstep(scenario)


def test_the_rows_of_a_drained_group_are_checked_while_the_rest_of_its_loop_scouts(
    monkeypatch, one_copy_at_a_time
):
    world = world_of()
    world.supplier("cedar")
    units = {"p": Unit("ash/toy"), "q": Unit("birch/toy"), "r": Unit("cedar/toy")}
    wires = Wire("p.x", "q.a"), Wire("q.x", "p.a"), Wire("q.x", "r.a"), Wire("r.x", "q.b")
    scenario = Scenario("toy", "toy.toml", 1.0, 40.0, units, wires)
    log = world.submit(scenario)
    world.until(lambda: log.status().computed_step >= 0)
    world.run(0.01)
    ahead, *lost = (host_of(world, log, unit) for unit in units)
    monkeypatch.setattr(log, "_save", lambda epoch, index: None)
    world.until(lambda: world.masters._runs[log.job.id].exact.ready_step == 40)
    monkeypatch.undo()
    del log.records[log.saved :]
    for host in lost:
        host.kill()
    world.fail_over()
    world.until(lambda: log.status().loops[0].window_steps > 0)
    ahead.agent.draining = True
    world.finish()
    assert log.rows() == toys.lockstep(scenario)


def test_a_group_drained_after_its_last_step_counts_as_moved_by_the_next_master():
    world = world_of()
    units = {"source": Unit("ash/toy"), "p": Unit("ash/toy"), "q": Unit("birch/toy")}
    scenario = scenario_of(units, ["pq", "qp"], 400)
    log = world.submit(scenario, scouts=False)
    world.run(3)
    host_of(world, log, "source").agent.draining = True
    world.until(lambda: log.status().units["source"].host is None)
    world.run(2)
    world.fail_over()
    world.finish()
    assert log.rows() == toys.lockstep(scenario)
    assert log.status().recoveries == []
    assert "source" in {move.unit for move in log.status().moves}


def test_a_bug_in_one_runs_tick_does_not_starve_the_others(monkeypatch):
    world = world_of()
    for _ in range(8):
        world.submit(toys.ring(SUPPLIERS, 50))
    tick, tended = Run.tick, set()

    def faulty(run):
        tended.add(run.job.id)
        if run.job.id == "run0":
            raise ZeroDivisionError
        tick(run)

    monkeypatch.setattr(Run, "tick", faulty)
    bugs = []
    world.masters.on_bug = bugs.append
    for _ in range(4):
        world.masters.tick(world.now_s, world.now_s)
    assert [type(bug) for bug in bugs] == [ZeroDivisionError]
    assert {"run0", "run4"} <= tended


@pytest.mark.parametrize("under_way", [False, True])
def test_a_host_whose_workers_all_die_does_not_attract_a_group_for_ever(under_way):
    world, scenario = world_of(hosts=1), toys.ring(SUPPLIERS, 100)
    healthy = world.hosts["ash-1"]
    if under_way:
        log = world.submit(scenario, scouts=False)
        world.run(2)

    def die(spec):
        raise toys.Crash(-1, 0, False)

    world.hosts["sick"] = Host(world, "sick", healthy.interface, 0.06, cores=100.0)
    world.hosts["sick"].make_group = die
    world.run(1)
    if under_way:
        healthy.workers[0].events.ended(-9)
    else:
        log = world.submit(scenario, scouts=False)
    world.until(lambda: log.last(Kind.END), limit_s=15)
    assert log.rows() == toys.lockstep(scenario)


def test_a_model_that_keeps_crashing_its_worker_between_calls_fails_its_run():
    def spoil_the_heap(what, step):
        if step == 30:
            raise toys.Crash(-1, step, False)
        return False

    world = world_of()
    world.flaw = spoil_the_heap
    log = world.submit(toys.ring(["ash", "ash"], 100))
    world.until(lambda: log.last(Kind.END), limit_s=60)
    assert log.status().state == "failed" and "u0, u1 keeps crashing" in log.status().error


def test_scouts_that_lie_in_many_loops_of_a_run_cost_only_time():
    units = {f"{s}{n}": Unit(f"{s}/toy", {"memory": 2000}) for n in range(5) for s in SUPPLIERS}
    wires = [(f"{a}{n}", f"{b}{n}") for n in range(5) for a, b in (SUPPLIERS, SUPPLIERS[::-1])]
    world, scenario = world_of(), scenario_of(units, wires, 200)
    world.flaw = lambda what, step: what == "scout" and step == 100
    log = world.submit(scenario)
    world.finish()
    assert log.rows() == toys.lockstep(scenario)
    assert all("disagreed" in loop.scouts_off for loop in log.status().loops)


def test_a_worker_that_stops_between_calls_is_replaced_and_an_idle_one_is_not():
    world, scenario = world_of(), toys.ring(SUPPLIERS, 100)
    log = world.submit(scenario, scouts=False)
    world.run(2)
    host_of(world, log, "u1").workers[0].stuck = toys.Crash(-1, 20, True)
    world.until(lambda: log.last(Kind.END), limit_s=90)
    assert log.rows() == toys.lockstep(scenario)
    assert [recovery.unit for recovery in log.status().recoveries] == ["u1"]


def test_a_worker_that_stops_after_its_model_failed_is_replaced_by_the_next_master():
    world = world_of()
    log = world.submit(toys.ring(SUPPLIERS, 100, error_at=30), scouts=False)
    world.run(1)
    (worker,) = host_of(world, log, "u1").workers
    while not worker.stepper.group.failure:
        world.run(0.001)
    worker.stuck = toys.Crash(-1, 29, True)
    world.fail_over()
    world.until(lambda: log.last(Kind.END), limit_s=90)
    assert (log.status().state, log.status().saved_step) == ("failed", 29)


def test_a_takeover_rebuilds_no_unit_whose_producer_has_yet_to_resend_past_a_failure():
    world = world_of(exact_state=False)
    world.supplier("cedar", round_trip_s=1.0)
    world.supplier("dogwood", hosts=1)
    units = {"u": Unit("cedar/toy"), "d": Unit("birch/toy"), "slow": Unit("dogwood/toy")}
    scenario = scenario_of(units | {"bad": Unit("ash/toy", {"error_at": 1500})}, ["ud"], 3000)
    world.hosts["dogwood-1"].slice_s = 3.0
    bad = [host for host in world.hosts.values() if host.config.supplier == "ash"]
    for host in bad:
        host.slice_s = 0.5  # so that the others are fed to the end first
    world.run(2)
    log = world.submit(scenario)
    world.until(lambda: any(w.stepper and w.stepper.group.failure for host in bad for w in host.workers))
    assert host_of(world, log, "d").workers[0].stepper.group.step > 1500 > log.status().saved_step
    world.fail_over()
    world.finish()
    assert (log.status().state, log.status().recoveries) == ("failed", [])
    assert log.rows() == toys.lockstep(scenario)[:1500]


def lose_master_and_producer_before_a_failure(wires, error_at):
    """Unit u is lost, and its readers have run past the step in which another unit fails."""
    world = world_of(exact_state=False)
    world.supplier("cedar", exact_state=False)
    world.supplier("dogwood", hosts=1)
    world.supplier("elm")
    units = {"u": Unit("cedar/toy"), "d": Unit("birch/toy"), "e": Unit("elm/toy")}
    units |= {"slow": Unit("dogwood/toy"), "bad": Unit("ash/toy", {"error_at": error_at})}
    scenario = scenario_of(units, ["ud"], 3000)
    scenario = replace(scenario, connections=(*scenario.connections, *wires))
    world.hosts["dogwood-1"].slice_s = 5.0
    bad = [host for host in world.hosts.values() if host.config.supplier == "ash"]
    for host in bad:
        host.slice_s = 1.5  # so that the others are fed to the end first
    world.run(2)
    log = world.submit(scenario, scouts=False)
    world.until(lambda: any(w.stepper and w.stepper.group.failure for host in bad for w in host.workers))
    assert host_of(world, log, "d").workers[0].stepper.group.step > error_at > log.status().saved_step
    host_of(world, log, "u").kill()
    world.fail_over()
    return world, log, scenario


CHAIN = (Wire("d.x", "e.a"),)
LOOP = Wire("d.x", "e.a", 30), Wire("e.x", "d.b", 30)


@pytest.mark.parametrize("error_at", [1500, 1777])
@pytest.mark.parametrize("wires", [CHAIN, LOOP], ids=["chain", "loop"])
def test_a_takeover_beside_a_lost_producer_rebuilds_no_reader_that_ran_past_a_failure(wires, error_at):
    world, log, scenario = lose_master_and_producer_before_a_failure(wires, error_at)
    world.finish()
    status = log.status()
    assert status.state == "failed"
    assert f'"bad" (ash/toy) reported an error at step {error_at}.' in status.error
    assert log.rows() == toys.lockstep(scenario)[:error_at]
    assert [recovery.unit for recovery in status.recoveries] == ["u"]
