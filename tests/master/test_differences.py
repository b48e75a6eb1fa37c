"""A replay that gives other rows is checked by another, whatever it was for, and is never forgotten."""

import pytest
from master.test_repeats import seconds
from support import toys
from support.stepping import World

from convoy.host.owner.config import Policy
from convoy.master.copies.feeder import Feeder
from convoy.master.runlog import saved_places
from convoy.wire.formats.records import Kind

SUPPLIERS = ["ash", "birch"]
SCENARIO = toys.ring(SUPPLIERS, 1200)
ROWS = toys.lockstep(SCENARIO)
PURPOSES = ["move", "second", "recovery"]


def replaying(purpose, spoilt_replays):
    """A run in which the first replay of u1 has just gone wrong at step 70. So many will."""
    world, spoilt = World(), []
    for name in SUPPLIERS:
        world.supplier(name, hosts=3, exact_state=False)
    log = world.submit(SCENARIO, scouts=False)
    world.until(lambda: log.status().saved_step >= 600)
    home = world.hosts[log.status().units["u1"].host]
    world.flaw = lambda what, step: step == 70 and len(spoilt) < spoilt_replays and not spoilt.append(step)
    if purpose == "move":
        home.agent.draining = True
    else:
        for host in seconds(world) + [home] * (purpose == "recovery"):
            host.workers[-1].events.ended(-9)
    while not spoilt:
        world.run(0.01)
    home.agent.draining = False
    return world, log


@pytest.mark.parametrize("takeover", [False, True])
@pytest.mark.parametrize("purpose", ["second", "recovery"])
def test_a_model_whose_replays_contradict_saved_rows_fails_its_run_and_the_rows_stay(purpose, takeover):
    world, log = replaying(purpose, spoilt_replays=1000)
    if takeover:
        world.until(lambda: saved_places(log).differences or log.last(Kind.END))
        world.fail_over()
    world.finish()
    status = log.status()
    assert (
        status.error.startswith('Unit "u1" (birch/toy) does not repeat itself')
        and "at step 70." in status.error
    )
    assert status.served_step == status.saved_step >= 600 and log.rows() == ROWS[: status.saved_step + 1]


def lose_before_it_shows_its_rows(world):
    """Kills the host of birch's second copy once the master has asked for the rows behind a fingerprint."""
    attaches = world.traffic["Attach"]
    while world.traffic["Attach"] == attaches:
        assert not world.logs[0].last(Kind.END)
        world.run(0.001)
    (host,) = seconds(world)
    host.kill()


def test_a_wrong_fingerprint_counts_even_if_its_copy_is_lost_before_it_shows_the_rows():
    world, log = replaying("second", spoilt_replays=1)
    lose_before_it_shows_its_rows(world)
    assert not saved_places(log).differences
    world.flaw = lambda what, step: step == 70
    world.finish()
    assert "does not repeat itself" in log.status().error


def test_a_wrong_fingerprint_is_no_vote_and_the_next_copy_shows_its_rows_at_once(monkeypatch):
    world, briefs, take = World(), [], Feeder.take
    for name in SUPPLIERS:
        world.supplier(name, hosts=3, exact_state=False)
    log = world.submit(SCENARIO, scouts=False)
    world.until(lambda: log.status().saved_step >= 10)
    home = world.hosts[log.status().units["u1"].host]
    home.workers[0].stepper.group.flaw = lambda what, step: step == 200
    lose_before_it_shows_its_rows(world)
    assert log.status().saved_step < 200
    doubting = world.masters._runs[log.job.id]._feeder

    def noting(feeder, copy, outputs, came_s):
        if feeder is doubting and copy.slot.marks.units == ["u1"]:  # a run that goes back gets another
            briefs.append(outputs.brief)
        take(feeder, copy, outputs, came_s)

    monkeypatch.setattr(Feeder, "take", noting)
    world.finish()
    assert briefs and not any(briefs)
    assert (log.status().state, log.rows()) == ("finished", ROWS)


@pytest.mark.parametrize("seats", [None, 1])
@pytest.mark.parametrize("step", [1, 70, 1200])
def test_a_host_that_errs_for_a_moment_costs_only_time(seats, step):  # bug 20
    world, spoilt = World(), []
    for name in SUPPLIERS:
        world.supplier(name, hosts=3, defaults=Policy(seats=seats))
    world.flaw = lambda what, at: at == step and not spoilt and not spoilt.append(at)
    log = world.submit(SCENARIO, scouts=False)
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", ROWS)


@pytest.mark.parametrize("purpose", PURPOSES)
def test_one_wrong_replay_is_outvoted_logged_and_kept_in_the_runs_record(purpose, caplog):
    world, log = replaying(purpose, spoilt_replays=1)
    world.run(5)
    world.fail_over()
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", ROWS)
    (note,) = log.status().notes
    assert note.startswith("u1: a replay on birch-") and "at step 70. A further replay gave the same" in note
    assert f"{log.job.id}: u1: a replay on birch-" in caplog.text


@pytest.mark.parametrize("hosts", [2, 3])
@pytest.mark.parametrize("faulty", ["first", "second"])
def test_a_host_that_always_errs_never_confirms_itself(hosts, faulty):
    """With only two hosts nobody can tell which is right."""
    world = World()
    for name in SUPPLIERS:
        world.supplier(name, hosts=hosts)
    log = world.submit(SCENARIO, scouts=False)
    world.until(lambda: log.status().saved_step >= 10)
    host = world.hosts[log.status().units["u1"].host] if faulty == "first" else seconds(world)[0]
    host.workers[0].stepper.group.flaw = flaw = lambda what, step: step == 200
    host.make_group = lambda spec: toys.ToyGroup(spec, host.files, flaw)
    world.finish()
    assert (log.status().state, log.rows()) == (("finished", ROWS) if hosts == 3 else ("failed", ROWS[:200]))


def test_a_wrong_row_0_is_taken_back_with_the_exchange_that_gave_it(monkeypatch):
    def start(group, start=toys.ToyGroup.start):
        if not spoilt and group.spec.units[0].name == "u1":
            spoilt.append(group)
            group.toys[0].x += 1
        return start(group)

    world, spoilt = World(), []
    monkeypatch.setattr(toys.ToyGroup, "start", start)
    for name in SUPPLIERS:
        world.supplier(name, hosts=3)
    log = world.submit(SCENARIO, scouts=False)
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", ROWS)
    assert [mark for kind, mark, _ in log.records if kind == Kind.EXCHANGE] == [0, 1]


@pytest.mark.parametrize("fault", [None, "takeover", "worker"])
@pytest.mark.parametrize("limit", [{"seats": 1}, {"defaults": Policy(seats=1)}], ids=["host_seats", "seats"])
def test_nor_does_it_where_the_other_hosts_are_busy(limit, fault):  # bugs 4221 and 4222
    world, scenario = World(), toys.ring(SUPPLIERS, 60)
    world.supplier("ash")
    world.supplier("birch", hosts=3, **limit)
    faulty = world.hosts["birch-1"]
    faulty.make_group = lambda spec: toys.ToyGroup(spec, faulty.files, lambda what, step: step == 20)
    world.run(4)
    logs = [world.submit(scenario, scouts=False) for _ in range(9)]
    while not all(log.last(Kind.END) for log in logs):
        assert world.now_s < 700
        world.run(world.random.uniform(3, 9))
        if fault == "takeover":
            world.fail_over()
        for worker in [each for each in faulty.workers if each.events and fault == "worker"]:
            worker.events.ended(-9)
    assert [(log.status().error, log.rows()) for log in logs] == [(None, toys.lockstep(scenario))] * 9


def test_a_wrong_reading_in_the_initial_exchange_is_outvoted_though_row_0_is_right(monkeypatch):  # bug 4220
    def read(group, read=toys.ToyGroup.read):
        row, changed = read(group)
        if group.spec.units[0].name == "u1" and (not spoilt or spoilt == [group]):
            spoilt[:] = [group]
            return bytes([row[0] ^ 1]) + row[1:], changed
        return row, changed

    world, spoilt = World(), []
    monkeypatch.setattr(toys.ToyGroup, "read", read)
    for name in SUPPLIERS:
        world.supplier(name, hosts=3)
    log = world.submit(SCENARIO, scouts=False)
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", ROWS) and "taken back" in log.status().notes[0]


@pytest.mark.parametrize("drain_at", range(40, 60, 4))
def test_nor_where_it_is_drained_as_the_run_ends(drain_at):  # bug 4320: the move overdraws the only seat
    world, scenario = World(), toys.ring(SUPPLIERS, 60)
    world.supplier("ash")
    world.supplier("birch", hosts=3, defaults=Policy(seats=1))
    log = world.submit(scenario, scouts=False)
    world.until(lambda: log.status().computed_step >= 1)
    faulty = world.hosts[log.status().units["u1"].host]
    faulty.make_group = lambda spec: toys.ToyGroup(spec, faulty.files, lambda what, step: step == 20)
    for worker in faulty.workers:
        worker.stepper.group.flaw = lambda what, step: step == 20
    for host in world.hosts.values():
        host.successor_delay_s = 3.0
    world.until(lambda: log.status().computed_step >= drain_at)
    faulty.agent.draining = True
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(scenario))


def test_a_host_that_has_disagreed_with_the_other_does_not_confirm_itself_while_that_is_away():
    world, scenario = World(), toys.ring(SUPPLIERS, 60)
    world.supplier("ash")
    world.supplier("birch", hosts=2)
    faulty, sound = world.hosts["birch-1"], world.hosts["birch-2"]
    faulty.make_group = lambda spec: toys.ToyGroup(spec, faulty.files, lambda what, step: step == 20)
    logs = [world.submit(scenario, scouts=False) for _ in range(4)]
    world.until(lambda: all(log.last(Kind.END) or log.status().notes for log in logs))
    sound.kill()
    world.run(30)
    sound.start()
    world.finish()
    assert [log.rows() for log in logs] == [toys.lockstep(scenario)[:20]] * 4
