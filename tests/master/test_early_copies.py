"""A second copy that follows the first is compared before rows are saved, and stands in after a death."""

import itertools
from functools import partial

import pytest
from master.test_repeats import seconds, world_of
from master.test_stops import stopping
from msgspec.structs import replace
from support import toys
from support.stepping import Host, World

from convoy.master.copies.blame import Blame
from convoy.master.runlog import saved_places
from convoy.scenario.model.definition import Wire
from convoy.wire.formats.records import Kind

SUPPLIERS = ["ash", "birch", "cedar", "elm"]
RING = toys.ring(["ash", "birch"], 450)  # a replay takes under 10 s


@pytest.fixture(autouse=True, params=["pure", "contained", "open"])
def kind(request, monkeypatch):
    monkeypatch.setattr(Host, "has_images", request.param != "open")
    monkeypatch.setattr(Host, "is_open", request.param == "open")
    monkeypatch.setattr(Host, "is_pure", request.param == "pure")
    return request.param


@pytest.fixture
def own_vaults(monkeypatch):
    """The hosts of a supplier who has set no `vault`."""
    for name in "store", "fetch", "find":
        shared = getattr(Host, name)
        monkeypatch.setattr(
            Host, name, lambda host, run, *more, call=shared: call(host, host.name + run, *more)
        )
    (world := world_of(vault="", exact_state=False)).run(3)
    return world


def err_once(monkeypatch, step, unit, spared=0):
    """The unit's host errs in that step, once it has been taken so many times. Gives the list of takes."""
    takes, advance = [], toys.ToyGroup.advance

    def spoiling(group, *arguments, **more):
        if any(each.name == unit for each in group.spec.units):
            group.flaw = lambda what, k: (
                (what, k) == ("step", step)
                and not takes.append(k)
                and len(takes) == 1 + spared * len(group.spec.units)
            )
        return advance(group, *arguments, **more)

    monkeypatch.setattr(toys.ToyGroup, "advance", spoiling)
    return takes


def kill_home(world, log):
    (home := world.hosts[log.status().units["u1"].host]).kill()
    return home


@pytest.mark.parametrize("takeover", [None, "before", "with it"])
def test_a_late_death_costs_no_replay_from_step_0_with_the_default_vault(own_vaults, takeover):  # bug 2055
    world, scenario = own_vaults, RING
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().saved_step >= 300)
    if takeover:
        world.fail_over()
        world.run(takeover == "before")
    saved_step = log.status().saved_step
    kill_home(world, log)
    world.finish()
    (recovery,) = log.status().recoveries
    assert recovery.stood_in and saved_step - 100 < recovery.from_step <= recovery.to_step
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(scenario))


def test_nor_does_the_other_hosts_death_once_the_first_is_back(own_vaults):
    world, scenario = own_vaults, toys.ring(["ash", "birch"], 900)
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().saved_step >= 300)
    first = kill_home(world, log)
    world.until(lambda: log.status().saved_step >= 400)
    first.start()
    world.until(lambda: log.status().saved_step >= 700)
    assert seconds(world) == [first]
    kill_home(world, log)
    world.finish()
    assert [
        each.from_step // 100 >= least for each, least in zip(log.status().recoveries, (2, 6), strict=True)
    ] == [True] * 2
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(scenario))


@pytest.mark.parametrize("spared", [0, 1], ids=["the first copy's", "the second copy's"])
def test_a_host_that_errs_for_a_moment_costs_only_time(monkeypatch, spared):  # bug 20
    world = World()
    for name in SUPPLIERS:
        world.supplier(name, hosts=3)
    err_once(monkeypatch, 70, "u1", spared)
    world.run(3)
    log = world.submit(RING, scouts=False)
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(RING))
    (note,) = log.status().notes
    assert f"at step 70. A further replay {'gave the same' if spared else 'agreed with it'}" in note


@pytest.mark.parametrize("has_faults", [False, True])
@pytest.mark.parametrize("seed", range(12))
def test_a_wrong_row_is_taken_back_from_all_that_read_it(monkeypatch, seed, has_faults):
    world = World(seed)
    random = world.random
    for name in SUPPLIERS:
        world.supplier(
            name, hosts=3, round_trip_s=random.uniform(0.002, 0.004), scouts=random.random() < 0.85
        )
    scenario = toys.random_scenario(random, SUPPLIERS, 600)
    step, unit = random.randint(2, 600), random.choice(sorted(scenario.units))
    takes = err_once(monkeypatch, step, unit, spared=random.random() < 0.25)
    world.run(3)
    log = world.submit(scenario)
    world.until(lambda: takes)
    for host in random.sample(sorted(world.hosts), 2 * has_faults):
        world.run(random.uniform(0, 1.5))
        random.choice([world.fail_over, world.hosts[host].kill])()
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(scenario))


@pytest.mark.parametrize("step", [200, 202])
def test_nothing_is_saved_while_a_differing_copy_is_asked_for_its_rows(monkeypatch, step):  # bug 2721
    world, scenario = world_of(round_trip_s=0.15), toys.ring(["ash", "birch"], 230)
    err_once(monkeypatch, step, "u1")
    log = world.submit(scenario, scouts=False)
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(scenario))


@pytest.mark.parametrize("takeover", [False, True])
@pytest.mark.parametrize("stops", [False, True])
def test_a_model_that_differs_in_an_unsaved_row_fails_at_that_step_unless_a_stop_comes_first(
    stops, takeover
):  # bug 2720
    world, draws = World(), itertools.count(1)
    world.supplier("ash", round_trip_s=0.5)
    world.supplier("birch", round_trip_s=0.01)
    scenario = replace(toys.ring(["ash", "birch"], 400), connections=())
    right = toys.lockstep(scenario)
    if stops:
        scenario, *_ = stopping(scenario, "u1", 100, 0)
    for host in world.hosts["birch-1"], world.hosts["birch-2"]:
        host.make_group = partial(toys.ToyGroup, files=host.files, flaw=lambda _, k: k == 300 and next(draws))
    log = world.submit(scenario, scouts=False)
    while takeover and not saved_places(log).differences and (not stops or log.status().computed_step < 50):
        assert not log.last(Kind.END)
        world.run(0.001)
    if takeover:
        world.fail_over()
    world.finish()
    status = log.status()
    assert (status.state, status.notes, status.confirmed_step) == (
        "finished" if stops else "failed",
        [],
        None,
    )
    assert log.rows() == right[: status.steps + 1 if stops else 300] and bool(status.stopped_by) == stops


@pytest.mark.parametrize("fault", ["restart", "worker", "four workers"])
def test_a_second_copy_that_has_been_lost_before_still_stands_in(own_vaults, fault):  # bug 2722
    world, scenario = own_vaults, toys.ring(["ash", "birch"], 1200)
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().saved_step >= 700)
    for _ in range(4 if fault == "four workers" else 1):
        (host,) = seconds(world)
        if fault == "restart":
            host.kill()
            host.start()
        else:
            next(worker for worker in host.workers if worker.events).events.ended(-9)
        world.run(4)
    world.until(lambda: log.status().saved_step >= 1050)
    kill_home(world, log)
    world.finish()
    (recovery,) = log.status().recoveries
    assert recovery.from_step > 1000 and log.rows() == toys.lockstep(scenario)


def test_a_wrong_row_does_not_fail_the_unit_that_reads_it_in_the_same_step(monkeypatch):  # bug 2724
    world, scenario = World(), replace(RING, connections=(Wire("u0.x", "u1.a", 0),))
    right = toys.lockstep(scenario)

    def choking(group, inputs, k, take=toys.ToyGroup._set):
        take(group, inputs, k)
        if k and group.spec.units[0].name == "u1" and (toy := group.toys[0]).inputs["a"] != right[k]["u0.x"]:
            toy.parameters = {**toy.parameters, "error_at": k}

    monkeypatch.setattr(toys.ToyGroup, "_set", choking)
    err_once(monkeypatch, 70, "u0")
    world.supplier("ash", round_trip_s=0.3)
    world.supplier("birch", round_trip_s=0.002)
    log = world.submit(scenario, scouts=False)
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", right)


def test_a_host_that_kills_every_second_copy_leaves_the_group_one_elsewhere():  # bug 2944
    world = world_of()
    log = world.submit(toys.ring(["ash", "birch"], 2000), scouts=False)
    world.until(lambda: log.status().saved_step >= 600)
    (host,) = seconds(world)
    for _ in range(500):
        for worker in [each for each in host.workers if each.events]:
            worker.events.ended(-9)
        world.run(0.02)
    world.run(10)
    assert log.status().repeated_step == log.status().saved_step > 800


def test_an_early_copy_gives_its_memory_to_another_runs_recovery(monkeypatch):  # bug 2725
    def memory_bytes(host, group):
        return group.spec.units[0].parameters["x0"]

    monkeypatch.setattr("convoy.master.placement.host.Host._memory_bytes", memory_bytes)
    world = world_of(memory_bytes=1000)
    world.run(3)
    large = world.submit(toys.ring(["ash", "birch"], 300, x0=700), scouts=False)
    world.until(lambda: large.status().saved_step > 50)
    home = world.hosts[large.status().units["u1"].host]
    home.seats = 0  # so that the other host gets both copies of the next run
    home.agent.offer()
    world.run(1)
    world.submit(toys.ring(["ash", "birch"], 10**5, x0=170), scouts=False)
    world.until(lambda: seconds(world), limit_s=3)
    home.kill()
    world.until(lambda: large.status().state == "finished", limit_s=60)


def test_a_second_error_is_mended_once_the_first_has_been_computed_twice(monkeypatch):  # bug 2726
    world = world_of()
    spoilt = set()
    world.flaw = lambda what, step: step in {70, 300} - spoilt and not spoilt.add(step)
    log = world.submit(RING, scouts=False)
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(RING))


@pytest.mark.parametrize("kind", ["open"], indirect=True)
def test_the_deciding_replay_does_not_draw_the_second_copys_seed():  # bug 2727
    world = world_of(round_trip_s=0.002)
    world.flaw = lambda what, step: step == 3 and int(world.now_s)
    log = world.submit(RING, scouts=False)
    world.finish()
    assert (log.status().state, log.status().saved_step, log.status().notes) == ("failed", 2, [])


@pytest.mark.parametrize("kind", ["open", "contained"], indirect=True)
@pytest.mark.parametrize(("end", "dies"), [("crash_at", False), ("hang_at", False), ("error_at", True)])
def test_copies_that_met_one_outage_do_not_confirm_each_other(monkeypatch, end, dies):  # bugs 3221, 3228
    """Each copy that is made before the first failure bears the harm, as does each snapshot."""
    world, scenario = world_of(), toys.ring(["ash", "birch"], 1500)

    def make_group(host, spec):
        group = toys.ToyGroup(spec, host.files)
        if spec.units[0].name == "u1" and not failed:
            group.toys[0].parameters = {**group.toys[0].parameters, end: 1400}
        return group

    def noting(blame, copy, mishap):
        if dies and not killed:  # before its report has arrived
            killed.append(kill_home(world, log))
        else:
            failed.extend([copy] * (mishap.step == 1400))
            note_mishap(blame, copy, mishap)

    failed, killed, note_mishap = [], [], Blame.note_mishap
    monkeypatch.setattr(Blame, "note_mishap", noting)
    monkeypatch.setattr(Host, "make_group", make_group)
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.last(Kind.END), limit_s=3000)
    assert len(failed) >= 2
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(scenario))


def tight_world(monkeypatch, hosts):
    """Each of birch's hosts has room for 1,000 bytes, and a unit takes as many as its `x0`."""
    monkeypatch.setattr(
        "convoy.master.placement.host.Host._memory_bytes",
        lambda _, group: group.spec.units[0].parameters["x0"],
    )
    world = World()
    world.supplier("ash")
    world.supplier("birch", hosts=hosts, memory_bytes=1000)
    world.run(3)
    return world


@pytest.mark.parametrize("kind", ["contained"], indirect=True)
def test_a_restored_copy_that_became_the_second_gives_way_too(monkeypatch):  # bug 3224
    world = tight_world(monkeypatch, hosts=3)
    first, other = (world.submit(toys.ring(["ash", "birch"], 10**5, x0=700), scouts=False) for _ in "12")
    world.until(lambda: first.status().saved_step > 1000)
    kill_home(world, first).start()
    world.until(lambda: first.status().recoveries and seconds(world))
    stalled_step = other.status().saved_step
    kill_home(world, other)
    world.until(lambda: other.status().saved_step > stalled_step + 200, limit_s=300)


@pytest.mark.parametrize("kind", ["contained"], indirect=True)
def test_a_restore_with_no_room_leaves_the_work_to_the_second_copy(monkeypatch):  # bug 3225
    world, scenario = tight_world(monkeypatch, hosts=2), toys.ring(["ash", "birch"], 1500, x0=200)
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().saved_step > 1200)
    [spare] = seconds(world)
    spare.agent.places._memory_bytes = 300
    assert kill_home(world, log) is not spare
    world.finish()
    assert log.rows() == toys.lockstep(scenario)
    assert [(each.stood_in, each.from_step > 1000) for each in log.status().recoveries] == [(True, True)]
    assert not log.status().moves
