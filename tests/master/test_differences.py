"""A replay that gives other rows is checked by another, whatever it was for, and is never forgotten."""

import pytest
from support import toys
from support.stepping import World

from convoy.master.runlog import confirmed_step
from convoy.wire.formats.records import Kind

SUPPLIERS = ["ash", "birch"]
SCENARIO = toys.ring(SUPPLIERS, 1200)
ROWS = toys.lockstep(SCENARIO)
PURPOSES = ["move", "standby", "recovery"]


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
    elif purpose == "standby":
        home.cut = True
        home.hang_up()
    else:
        home.kill()
    while not spoilt:
        world.run(0.01)
    if home.agent:  # so that nothing but the difference calls for another replay
        home.cut = home.agent.draining = False
    return world, log


@pytest.mark.parametrize("purpose", PURPOSES)
def test_a_model_that_does_not_repeat_itself_fails_its_run(purpose):
    world, log = replaying(purpose, spoilt_replays=1000)
    world.finish()
    assert log.status().error.startswith('Unit "u1" (birch/toy) does not repeat itself')
    assert "at step 70." in log.status().error


@pytest.mark.parametrize("purpose", PURPOSES)
@pytest.mark.parametrize("end", ["failed", "cancelled", "finished"])
def test_no_row_is_served_while_a_replay_disputes_it(purpose, end):  # bugs 20 and 2014
    world, log = replaying(purpose, spoilt_replays=1 if end == "finished" else 1000)
    while confirmed_step(log) is None:
        assert not log.last(Kind.END)
        world.run(0.001)
    assert confirmed_step(log) == log.status().confirmed_step == 69
    if end == "cancelled":
        world.masters.cancel(log.job.id, world.now_s)
    else:
        world.fail_over()
    world.finish()
    assert (log.status().state, confirmed_step(log)) == (end, None if end == "finished" else 69)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 20: rows are saved before they are compared"
)
def test_a_host_that_errs_for_a_moment_costs_only_time():
    world, spoilt = World(), []
    for name in SUPPLIERS:
        world.supplier(name, hosts=3)
    world.flaw = lambda what, step: step == 70 and not spoilt and not spoilt.append(step)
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


@pytest.mark.parametrize("failover", [False, True])
def test_with_no_seat_to_spare_the_check_follows_the_last_step(failover):
    world, log = replaying("move", spoilt_replays=1000)
    for host in world.hosts.values():
        host.seats = 0
    world.until(lambda: log.status().saved_step == 1200)
    if failover:
        world.fail_over()
    world.run(10)
    assert not log.last(Kind.END) and "No further replay has checked that yet" in log.status().notes[-1]
    for host in world.hosts.values():
        host.seats = 1
        host.hang_up()  # so that it offers the seat
    world.finish()
    assert "does not repeat itself" in log.status().error


def test_a_wrong_fingerprint_counts_even_if_its_copy_is_lost_before_it_shows_the_rows(monkeypatch):
    monkeypatch.setattr("convoy.master.copies.feeder._BULK_STEPS", 20)
    world, log = replaying("move", spoilt_replays=1)
    attaches = world.traffic["Attach"]
    while world.traffic["Attach"] == attaches:
        world.run(0.01)
    home = log.status().units["u1"].host
    (target,) = (h for h in world.hosts.values() if h.name[0] == "b" and h.name != home and h.agent.copies)
    target.kill()
    world.flaw = lambda what, step: step == 70
    world.finish()
    assert "does not repeat itself" in log.status().error


def test_a_standby_from_a_snapshot_that_gives_other_rows_has_the_snapshot_judged(monkeypatch):
    monkeypatch.setattr("convoy.master.copies.supervisor._STANDBY_FROM_S", 0.0)
    world, restores = World(), []
    for name in SUPPLIERS:
        world.supplier(name)
    log = world.submit(SCENARIO, scouts=False)
    world.until(lambda: log.status().saved_step >= 600)
    world.flaw = lambda what, step: what == "restore" and not restores.append(step)
    home = world.hosts[log.status().units["u1"].host]
    home.cut = True
    home.hang_up()
    world.until(lambda: restores)
    world.run(0.2)
    home.cut = False
    world.finish()
    assert (log.status().state, log.status().recoveries, log.rows()) == ("finished", [], ROWS)
    assert log.status().notes == ["u1: a snapshot proved unfaithful, so it recovers by replay."]
