"""Loops that are lent to native code give the same rows at the same pace, with no Python for a step."""

import dataclasses
from random import Random

import pytest
from msgspec.structs import replace
from support import toys
from support.stepping import Host, World

from convoy.master import slack
from convoy.master.exact import marks
from convoy.master.lockstep import Lockstep
from convoy.master.run import Run
from convoy.master.surroundings import Clock
from convoy.scenario.model.definition import Unit, Wire
from convoy.scenario.resolve.resolver import resolve
from convoy.wire._native import digest
from convoy.wire.messages.stepping import Outputs

SUPPLIERS = ["ash", "birch", "cedar", "douglas"]


def world_of(seed=0, round_trip_s=0.004, **settings):
    world = World(seed)
    for name in SUPPLIERS:
        world.supplier(name, round_trip_s=round_trip_s, **settings)
    world.run(2)
    return world


def lent(world, scenario):
    log = world.submit(scenario, scouts=False)
    world.until(lambda: world.masters.switchboard.routes)
    return log


def test_python_hears_of_few_of_a_loops_steps(monkeypatch):
    heard = []
    monkeypatch.setattr(Run, "_hear", lambda *all, hear=Run._hear: heard.append(all) or hear(*all))
    world, scenario = world_of(), toys.ring(SUPPLIERS, 4000)
    log = world.submit(scenario, scouts=False)
    world.finish()
    assert log.rows() == toys.lockstep(scenario) and len(heard) < 4 * 4000 / 10


@pytest.mark.parametrize("seed", range(40))
def test_random_graphs_give_the_same_rows_as_soon_as_in_python(monkeypatch, seed):
    def outcome():
        world, random = world_of(seed, 0.02), Random(seed)
        scenario = toys.random_scenario(random, SUPPLIERS, 600)
        scenario = toys.mixed(random, scenario) if seed % 2 else scenario
        interfaces = [toys.for_mixing(host.interface) for host in world.hosts.values()] if seed % 2 else None
        log = world.submit(scenario, interfaces, scouts=False)
        seconds = world.finish()
        assert (log.status().state, log.rows()) == ("finished", toys.lockstep(scenario))
        return seconds

    lent_s = outcome()
    monkeypatch.setattr(Lockstep, "lend", lambda *_: None)
    assert lent_s <= 1.02 * outcome() + 0.5


def test_a_loop_that_is_not_lent_keeps_its_pace_beside_one_that_is(monkeypatch):
    def lend(lockstep, stage, now_s, lend=Lockstep.lend):
        if stage.index:
            lend(lockstep, stage, now_s)

    monkeypatch.setattr(Lockstep, "lend", lend)
    pairs = [Wire(f"u{a}.x", f"u{b}.a", 1) for a, b in ((0, 1), (1, 0), (2, 3), (3, 2))]
    world, scenario = world_of(), replace(toys.ring(SUPPLIERS, 2000), connections=tuple(pairs))
    log = lent(world, scenario)
    assert world.finish() < 12 and log.rows() == toys.lockstep(scenario)


def test_rows_that_came_of_other_inputs_are_never_saved(monkeypatch):
    def send(host, broker, message, send=Host.send):
        if type(message) is Outputs and message.first_step == 500 and message.copy in routes and not lies:
            lies.append(message := replace(message, digest=message.digest ^ 1, rows=bytes(len(message.rows))))
        send(host, broker, message)

    world, scenario, lies = world_of(), toys.ring(SUPPLIERS, 1000), []
    routes = world.masters.switchboard.routes
    monkeypatch.setattr(Host, "send", send)
    log = world.submit(scenario, scouts=False)
    world.finish()
    assert lies and (log.status().state, log.rows()) == ("finished", toys.lockstep(scenario))
    assert not any("other rows" in note for note in log.status().notes), "the digest showed it, and no vote"


def test_a_circuit_takes_nothing_but_the_rows_that_are_due_from_each_host(monkeypatch):
    def receive(host, message, now_s):
        if type(message) is Outputs and message.copy in board.routes and len(tried) < 300:
            numbers = -1, 0, 3, 1 << 32, message.first_step + 1, message.first_step + (1 << 32), 1 << 64
            name, size = random.choice(["turn", "first_step", "count"]), len(message.rows)
            wrong = [
                replace(
                    message, **{name: random.choice([n for n in numbers if n != getattr(message, name)])}
                ),
                replace(message, rows=random.randbytes(random.choice([0, size - 1, size + 8]))),
                replace(message, digest=random.choice([-1, 1 << 64])),
                replace(message, brief=True),
                replace(message, warned=b"\x81\x00\xc4\x01\x01"),
            ]
            assert all(board.route(host, iter([each]), now_s) is each for each in wrong)
            assert board.route("another host", iter([message]), now_s) is message
            assert board.route(host, iter([message]), now_s + 1) is message
            tried.append(message)
        soundly(host, message, now_s)

    monkeypatch.setattr(Host, "is_open", True)  # so that late rows are not due
    world, scenario, random, tried = world_of(), toys.ring(SUPPLIERS, 600), Random(1), []
    board, soundly = world.masters.switchboard, world.masters.receive
    monkeypatch.setattr(world.masters, "receive", receive)
    log = world.submit(scenario, scouts=False)
    world.finish()
    assert (len(tried), log.rows()) == (300, toys.lockstep(scenario))


@pytest.mark.parametrize("ending", ["cancel", "pause", "depose"])
def test_a_run_that_is_let_go_leaves_no_circuit(ending):
    world = world_of()
    log = lent(world, toys.ring(SUPPLIERS, 100_000))
    getattr(world.masters, ending)(log.job.id, world.now_s)
    world.run(1)
    sent = world.traffic["Inputs"]
    world.run(1)
    assert not world.masters.switchboard.routes and world.traffic["Inputs"] == sent


def test_a_failure_in_a_lent_loop_keeps_every_row_before_it():
    world = world_of()
    log = lent(world, toys.ring(SUPPLIERS, 2000, error_at=1234))
    world.finish()
    assert (log.status().state, log.rows()) == ("failed", toys.lockstep(toys.ring(SUPPLIERS, 1233)))


def test_the_digests_of_a_blocks_parts_add_up_to_its_own_and_tell_places_apart():
    random = Random(1)
    for _ in range(200):
        first, count, size = random.randrange(1, 10**6), random.randrange(2, 40), 8 * random.randrange(1, 9)
        rows, cut = random.randbytes(count * size), random.randrange(1, count)
        before, after, whole = rows[: cut * size], rows[cut * size :], digest(first, count, rows)
        assert whole == (digest(first, cut, before) + digest(first + cut, count - cut, after)) % (1 << 64)
        assert whole not in (digest(first + 1, count, rows), digest(first, count, after + before))


def patience_ms(scenario, *trips_ms):
    _, (stage,) = marks.build(resolve(scenario, [toys.interface(name) for name in SUPPLIERS]), 0)
    assert [each.group.supplier for each in stage.groups] == SUPPLIERS
    trips_s = [each / 1000 for each in trips_ms]
    return [round(1000 * each) for each in slack.patience_s(trips_s, slack.free_trip_s(stage, trips_s))]


def test_only_a_group_outside_the_slowest_cycle_has_time_to_spare():
    ring = toys.ring(SUPPLIERS, 100)
    assert patience_ms(ring, 20, 40, 100, 100) == [1, 1, 3, 3], "every step of a ring counts"
    with_a_pair = replace(ring, connections=(*ring.connections, Wire("u3.x", "u2.b", 1)))
    assert patience_ms(with_a_pair, 20, 40, 100, 100) == [40, 31, 3, 3]
    assert patience_ms(with_a_pair, 2, 2, 8, 8) == [0, 0, 0, 0]


def test_a_busy_broker_sees_an_open_models_rows_often_enough_to_tell_an_outage(monkeypatch):  # bug 5062
    def as_if_busy(clock, *arguments, review_gap_s=Clock.review_gap_s):
        return review_gap_s(dataclasses.replace(clock, running=32), *arguments)

    monkeypatch.setattr(Clock, "review_gap_s", as_if_busy)
    monkeypatch.setattr(Host, "is_open", True)
    world = world_of()
    log = world.submit(toys.ring(SUPPLIERS, 100_000), scouts=False)
    world.run(5)
    run, silences_s = world.masters._runs[log.job.id], []
    for _ in range(40):
        world.run(0.1)
        silences_s += [world.now_s - slot.waits.heard_s for slot in run.roster.slots if run.is_lent]
    assert silences_s and max(silences_s) < 0.4


def calm_in_a_large_batch(monkeypatch, steps=10**6):
    """It has been calm for so long that its reviews are furthest apart."""
    monkeypatch.setattr(Host, "has_images", True)
    monkeypatch.setattr(Host, "is_pure", True)
    world = world_of(round_trip_s=0.06)
    log = world.submit(toys.ring(SUPPLIERS, steps), scouts=False, batch_runs=400)
    world.run(60)
    return world, log


def test_a_calm_run_of_a_large_batch_is_seldom_recalled_and_yet_saves_each_review_at_once(monkeypatch):
    (world, log), recalls, lags = calm_in_a_large_batch(monkeypatch), [], []
    monkeypatch.setattr(Run, "_catch_up", lambda run, real=Run._catch_up: recalls.append(run) or real(run))
    for _ in range(100):
        world.run(0.2)
        status = log.status()
        lags.append(status.computed_step - status.saved_step)
        assert not status.held_up
    assert len(recalls) <= 5 and lags.count(0) > 75


BUSY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5622: each hop waits for a review")


@pytest.mark.parametrize("running", [1, pytest.param(100, marks=BUSY)])
def test_a_chain_keeps_up_with_the_lent_loop_that_it_reads(monkeypatch, running):
    def review_gap_s(clock, *arguments, real=Clock.review_gap_s):
        return real(dataclasses.replace(clock, running=running), *arguments)

    monkeypatch.setattr(Clock, "review_gap_s", review_gap_s)
    monkeypatch.setattr(Host, "has_images", True)
    monkeypatch.setattr(Host, "is_pure", True)
    world, ring = world_of(round_trip_s=0.06), toys.ring(SUPPLIERS, 10**6)
    units = ring.units | {f"u{n}": Unit(f"{SUPPLIERS[n % 4]}/toy") for n in range(4, 10)}
    wires = *ring.connections, *(Wire(f"u{n - 1}.x", f"u{n}.a") for n in range(4, 10))
    log = world.submit(replace(ring, units=units, connections=wires), scouts=False, batch_runs=400)
    world.run(60)
    loop_step = world.masters._runs[log.job.id].roster.slots[0].marks.real
    assert loop_step > 800 and loop_step - log.status().saved_step < 80  # which take 5 s


def test_rare_reviews_do_not_pass_for_breaks_in_the_forecast(monkeypatch):  # bug 5540
    _, log = calm_in_a_large_batch(monkeypatch)
    assert log.status().expected_steps_per_s == pytest.approx(log.status().computed_step / 58, rel=0.1)


@pytest.mark.parametrize("role", ["working", "second"])
def test_a_calm_run_does_not_wait_for_its_review_to_notice_a_lost_host(monkeypatch, role):
    world, log = calm_in_a_large_batch(monkeypatch, 1500)
    run = world.masters._runs[log.job.id]
    world.until(lambda: run.reviews._review_s > world.now_s + 4)
    world.hosts[getattr(run.roster.slots[0], role).host.name].kill()
    world.run(2)
    assert run.reviews._troubled_s > world.now_s - 0.5
    world.until(lambda: log.status().state == "finished")
    assert log.rows() == toys.lockstep(toys.ring(SUPPLIERS, 1500))


def test_a_second_copy_that_differs_between_two_reviews_spoils_no_row(monkeypatch):
    def send(host, broker, message, send=Host.send):
        if type(message) is Outputs and message.brief and not lies:
            lies.append(message := replace(message, rows=bytes(len(message.rows))))
        send(host, broker, message)

    (world, log), lies = calm_in_a_large_batch(monkeypatch, 1500), []
    monkeypatch.setattr(Host, "send", send)
    world.finish()
    assert lies and (log.status().state, log.rows()) == (
        "finished",
        toys.lockstep(toys.ring(SUPPLIERS, 1500)),
    )


@pytest.mark.parametrize(("role", "least", "most"), [("second", 1, 3), ("working", 8, 11)])
def test_a_broker_that_lags_hurries_only_for_trouble_that_holds_up_steps(monkeypatch, role, least, most):
    """Bug 5542."""
    monkeypatch.setattr("convoy.master.masters._PUNCTUAL_S", 0.0)
    (world, log), reviews = calm_in_a_large_batch(monkeypatch, 1500), []
    world.hosts[getattr(world.masters._runs[log.job.id].roster.slots[0], role).host.name].kill()
    world.run(1.5)
    monkeypatch.setattr(Run, "_tend", lambda *all, tend=Run._tend: reviews.append(all) or tend(*all))
    world.run(2)
    assert least <= len(reviews) <= most
    world.until(lambda: log.status().state == "finished")
    assert log.rows() == toys.lockstep(toys.ring(SUPPLIERS, 1500))


def test_late_rows_do_not_recall_a_loop_whose_models_cannot_feel_the_wait(monkeypatch):  # bug 5542
    world, renewals = world_of(round_trip_s=0.7), []
    log = lent(world, toys.ring(SUPPLIERS, 40))
    world.run(8)
    monkeypatch.setattr(
        Run, "renew_circuits", lambda run, real=Run.renew_circuits: renewals.append(real(run))
    )
    world.run(7)
    assert not renewals
    world.finish()
    assert log.rows() == toys.lockstep(toys.ring(SUPPLIERS, 40))


@pytest.mark.xfail(reason="bug 5543: each late row of a loop with an open model recalls it", strict=True)
def test_a_slow_loop_of_open_models_is_not_lent_again_for_each_row(monkeypatch):
    monkeypatch.setattr(Host, "is_open", True)
    world, renewals = world_of(round_trip_s=0.7), []
    lent(world, toys.ring(SUPPLIERS, 40))
    world.run(8)
    monkeypatch.setattr(
        Run, "renew_circuits", lambda run, real=Run.renew_circuits: renewals.append(real(run))
    )
    world.run(7)
    assert len(renewals) <= 10, "one for each step"
