"""Groups leave busy and slow hosts, under several masters, and stay where a move would gain nothing."""

from collections import Counter
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.loaded import Loaded

from convoy.host.admission.shedding import Burden, Shedding
from convoy.host.load.copy_cost import Gauge
from convoy.master.placement import moves
from convoy.master.placement.host import Host
from convoy.master.placement.hosts import Hosts
from convoy.wire.messages.hosting import Level, Load, Offer, Taker

ENDLESS = 10**6


def loaded(runs=12, steps=ENDLESS, cost_s=0.002, **layout):
    """Hosts whose groups cost the same, and are no longer new."""
    world = Loaded(**layout)
    for _ in range(runs):
        world.loop(steps, cost_s)
    world.run(12)
    return world


def replay_s(logs, cost_s):
    """The CPU time of the longest of these runs' moves, which replay from step 0."""
    return cost_s * max(move.to_step for log in logs for move in log.status().moves)


def runs_on(world, host):
    return [log for log in world.logs if world.host_of(log) is host]


def copies_on(world, host):
    """The runs that have their working or second copy there."""
    runs = {name: run for masters in world.masters.by_name.values() for name, run in masters._runs.items()}
    return [
        log
        for log in world.logs
        for slot in runs[log.job.id].roster.slots
        for copy in (slot.working, slot.second)
        if copy and copy.host.name == host.name
    ]


def paired_fails(reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    cases = [pytest.param(1, id="alone"), pytest.param(2, id="paired", marks=mark)]
    return pytest.mark.parametrize("copies", cases, indirect=True)


def set_costs(world, logs, cost_s):
    world.costs_s.update({log.job.id: cost_s for log in logs})


@paired_fails("bug 4300: a host cannot shed a new second copy, and names hosts that hold a copy's partner")
@pytest.mark.parametrize(("seed", "masters"), [(0, 1), (1, 3), (2, 12)])
def test_a_first_placement_that_proves_wrong_is_mended_at_once_by_a_few_costly_groups(seed, masters, copies):
    world, random = Loaded(seed, masters), Random(seed)
    for _ in range(36):
        world.loop(ENDLESS, random.uniform(0.0001, 0.0005))
    world.run(0.5)
    costly = runs_on(world, world.ash[0])[:3]
    set_costs(world, costly, 0.008)
    world.run(5)
    assert world.spread(4) < 1.15
    assert world.moves() <= 6
    assert [sum(log in costly for log in copies_on(world, host)) for host in world.ash] == [copies] * 3
    world.check_rows()


def test_an_excess_that_passes_moves_nothing_and_one_that_lasts_does():
    world = loaded()
    before, logs = world.moves(), runs_on(world, world.ash[0])
    set_costs(world, logs, 0.008)
    world.run(4)
    set_costs(world, logs, 0.002)
    world.run(15)
    assert world.moves() == before
    set_costs(world, logs, 0.008)
    assert world.until(lambda: world.moves() > before) - replay_s(logs, 0.008) < 25


@paired_fails("bug 4302: a host that joins gets its share of second copies late, or never")
def test_groups_that_take_all_the_cpu_they_get_soon_have_equal_shares_of_the_cores(copies):
    world = Loaded(hosts=1)
    hungry = [world.reader(3000, 0.02, "elm") for _ in range(3)]
    world.run(12)
    world.add_host()
    world.add_host()
    taken_s = world.until(lambda: all(len(copies_on(world, host)) == copies for host in world.ash))
    assert taken_s - replay_s(hungry, 0.02) < 7


@paired_fails("bug 4303: the next emptiest host draws slightly more of them than the emptiest")
def test_many_masters_do_not_give_all_of_a_dead_hosts_groups_to_the_emptiest(copies):
    world = loaded(runs=32, cost_s=0.0002, masters=1, hosts=8)
    emptiest, (masters,) = world.add_host().name, world.masters.by_name.values()
    world.run(1)
    hosts, slow = masters.hosts.by_supplier["ash"], masters.hosts["ash-1"]
    slow.slow_until_s = float("inf")
    (group,) = (group for group in world.logs[0].job.plan.groups if group.supplier == "ash")

    def choices(orphan):
        return Counter(Hosts(seed).choose(group, hosts, Counter(), 0.0, orphan).name for seed in range(200))

    assert choices(False) == {emptiest: 200}
    assert 30 < choices(True)[emptiest] == max(choices(True).values()) < 80
    assert slow.name not in choices(True)


@paired_fails("bug 4302: a host that joins gets its share of second copies late, or never")
def test_a_host_that_joins_gets_its_share(copies):
    world = loaded(cost_s=0.008, hosts=2)
    joiner = world.add_host()
    world.until(lambda: len(copies_on(world, joiner)) >= 3 * copies, 30)
    world.run(10)
    assert len(copies_on(world, joiner)) <= 4 * copies
    world.check_rows()


@pytest.mark.parametrize(("steps", "moved"), [(220, False), (600, True)])
def test_a_run_that_is_about_to_end_is_not_moved(steps, moved):
    """With 220 steps it has 9 s to go when the host joins, and a move is worth it from 10 s."""
    world = Loaded(hosts=1)
    for _ in range(4):
        world.loop(steps, 0.005)
    world.run(5)
    world.add_host()
    world.finish()
    assert bool(world.moves()) == moved


@pytest.mark.parametrize("seed", range(3))
def test_every_group_has_left_a_slow_host_by_a_deadline(seed):
    world = loaded(runs=30, cost_s=0.0005, seed=seed)
    host = world.ash[0]
    host.slow("stopped")
    assert world.until(lambda: not host.agent.copies) < 14
    world.run(5)
    assert not host.agent.copies and not any(log.status().recoveries for log in world.logs)
    world.check_rows()


@paired_fails("bug 4301: with second copies, a weak host keeps its whole share or loses all of it")
def test_a_weak_host_of_a_busy_supplier_loses_some_groups_and_not_all(copies):  # bug 1830
    world = Loaded(masters=1, round_trip_s=0.2, exact_state=False)
    world.most_replayed = 10
    for _ in range(24):
        world.loop(ENDLESS, world.random.uniform(0.01, 0.03))
    world.ash[0].cores.count = 0.5
    world.run(50)
    assert 0 < len(copies_on(world, world.ash[0])) < 6 * copies
    world.check_rows()


def test_groups_go_to_another_host_if_the_emptiest_cannot_run_them():
    world = loaded(cost_s=0.008, hosts=2)
    full, joiner = world.add_host(), world.add_host()
    full.seats = 0
    world.until(lambda: runs_on(world, joiner), 30)
    assert not full.agent.copies


# The parts


def host(name, steady=0.5, lag_s=0.0, cores=1.0, models=("toy",), **load):
    figures = {"steady_cores": steady, "wanted_cores": steady, "busy_cores": steady} | load
    known = Host(name, "ash", connected=True, offer=Offer([], cores, 0), models=dict.fromkeys(models))
    known.load = Load(0.0, lag_s=lag_s, units=1, **figures)
    return known


def is_found_slow(suspect):
    hosts = [suspect, host("b"), host("c")]
    for now_s in range(4):
        moves.review(hosts, now_s)
    return suspect.slow_until_s > 4


def test_a_host_that_lags_is_slow_unless_it_wants_more_than_the_others_and_does_as_much():
    assert is_found_slow(host("a", lag_s=0.05))
    assert is_found_slow(host("a", 3.0, lag_s=0.05, busy_cores=0.2))
    assert not is_found_slow(host("a", 3.0, lag_s=0.05, busy_cores=1.0))
    assert not is_found_slow(host("a"))


def test_a_host_that_lags_now_and_then_is_not_slow():
    hosts = [host("a"), host("b"), host("c")]
    for now_s in range(20):
        hosts[0].load.lag_s = 0.05 if now_s % 4 else 0.0
        moves.review(hosts, now_s)
    assert hosts[0].slow_until_s < 0


def test_a_host_that_was_slow_is_filled_by_degrees_and_only_while_it_keeps_up():  # bug 1830
    weak, busy = host("a", 0.2, lag_s=0.02), host("b", 0.8, lag_s=0.02)
    weak.slow_until_s = 0.0

    def offered_cores(now_s):
        return sum(
            each.cores for level in moves.review([weak, busy], now_s).values() for each in level.takers
        )

    assert 0 < offered_cores(6) < offered_cores(30) < 0.3
    weak.load.lag_s = 0.025
    assert offered_cores(31) == 0
    weak.load.lag_s = 0.02
    assert offered_cores(32) < 0.01 and offered_cores(200) == 1


def test_each_emptier_host_is_dealt_to_one_busier_host_that_shares_a_model_with_it():
    hosts = [host("a", 0.9), host("b", 0.7), host("c", 0.1), host("d", 0.3), host("e", 0.0, models=["other"])]
    levels = moves.review(hosts, 0.0)
    assert {h.name: [taker.name for taker in level.takers] for h, level in levels.items()} == {
        "a": ["c"],
        "b": ["d"],
    }


def test_neither_a_replay_nor_a_pause_changes_what_a_group_counts_as():
    gauge = Gauge(0.1)
    for replay, cpu_s in (True, 0.5), (True, 0.5), (False, 0.4), (False, 0.05):
        gauge.note_block(100, cpu_s, replay)
        gauge.note_answer(cpu_s)
        gauge.tick(0.5)
    gauge.tick(10.0)
    assert gauge.cores == pytest.approx(0.1)


def counted_cores(steps_per_s, usual_steps_per_s, step_cost_s=1e-3, scout_cores=0.0, ticks_an_answer=1):
    gauge, steps = Gauge(0.0), round(steps_per_s * ticks_an_answer / 2)
    for tick in range(60):
        if tick % ticks_an_answer == 0:
            gauge.note_block(steps, steps * step_cost_s, replay=False)
            gauge.note_answer(steps * step_cost_s + scout_cores * ticks_an_answer / 2)
        gauge.tick(0.5, usual_steps_per_s)
    return gauge.cores


@pytest.mark.parametrize("step_cost_s", [2e-4, 1e-3])
@pytest.mark.parametrize(("steps_per_s", "ticks_an_answer"), [(60, 1), (60, 3), (400, 1), (700, 1)])
def test_real_steps_count_by_their_cost_whether_or_not_they_keep_up(
    step_cost_s, steps_per_s, ticks_an_answer
):
    cores = counted_cores(steps_per_s, 400, step_cost_s, ticks_an_answer=ticks_an_answer)
    assert cores == pytest.approx(400 * step_cost_s)


def test_scouts_count_as_what_they_use():
    assert counted_cores(100, 400, 1e-4, scout_cores=0.2) == pytest.approx(0.24)


def test_a_run_of_quite_another_pace_does_not_count_as_a_usual_one():
    assert counted_cores(4, 400) < 0.04
    assert counted_cores(20_000, 400, 5e-5) == pytest.approx(0.5)
    assert counted_cores(100, 0) == pytest.approx(0.1)


def test_a_group_whose_run_starts_late_counts_as_its_probe_says():
    gauge = Gauge(0.0, reserved_cores=0.1)
    gauge.tick(0.5, 400)
    assert gauge.cores == pytest.approx(0.4)


def new_burden(cores, move_s=0.0):
    burden = Burden(Gauge(cores), first=True, move_s=move_s)
    burden.gauge.measured_s = 2.0
    return burden


@pytest.mark.parametrize("steps_per_s", [8, 16, 100, 5000])
def test_a_successor_takes_over_within_3_s_of_its_run_or_sooner_from_a_draining_host(steps_per_s):
    host = Host("ash-1", "ash")
    assert 0.3 < moves.takeover_steps(host, False, steps_per_s) / steps_per_s < 3
    assert moves.takeover_steps(host, True, steps_per_s) > 64


def test_a_group_that_would_take_long_to_catch_up_stays():
    dear, cheap, shedding = new_burden(0.3, move_s=11.0), new_burden(0.2), Shedding(1.0)
    shedding.note_level(Level(0.25, 0.5, [Taker("b", 1.0, 0.0)]), 0.0)
    assert shedding.tick([dear, cheap], 0.5, 0.0) == [(cheap, "b")]


def test_a_dear_group_leaves_once_the_excess_has_cost_as_much_as_its_replay():
    burdens, shedding = [new_burden(0.5, move_s=50.0) for _ in range(7)], Shedding(1.0)
    for now_s in range(60):
        shedding.note_level(Level(1.0, 3.5, [Taker("b", 1.0, 0.0)]), now_s)
        if leavers := shedding.tick(burdens, 1.0, now_s):
            break
    assert len(leavers) == 1 and now_s == 50 / (3.5 - 1.0)


@pytest.mark.parametrize(("mean_between", "leaves"), [(3.4, True), (None, False)])
def test_an_excess_starts_afresh_below_the_mean_and_no_sooner(mean_between, leaves):
    burdens, shedding, leavers = [new_burden(0.5, move_s=50.0) for _ in range(7)], Shedding(1.0), []
    for now_s in range(35):
        if mean := mean_between if now_s in (15, 16) else 1.0:  # below the mean, it is told no level
            shedding.note_level(Level(mean, 3.5, [Taker("b", 1.0, 0.0)]), now_s)
        leavers += shedding.tick(burdens, 1.0, now_s)
    assert bool(leavers) == leaves


@pytest.mark.parametrize(("has_scouted", "leavers"), [(False, 1), (True, 0)])
def test_what_scouts_cost_at_first_is_no_reason_to_move(has_scouted, leavers):
    burdens, shedding = [new_burden(0.1) for _ in range(5)], Shedding(1.0)
    for burden in burdens:
        burden.has_scouted = has_scouted
    shedding.note_level(Level(0.4, 0.5, [Taker("b", 1.0, 0.3)]), 0.0)
    assert len(shedding.tick(burdens, 0.5, 0.0)) == leavers


@settings(derandomize=True, max_examples=200)
@given(
    st.lists(st.floats(0, 1), min_size=1, max_size=20),
    st.sampled_from([1.0, 4.0, 32.0]),
    st.lists(st.tuples(st.sampled_from([1.0, 4.0, 32.0]), st.floats(0, 1)), min_size=1, max_size=4),
)
def test_shedding_leaves_no_host_as_busy_as_this_one_was_and_then_waits(costs, cores, others):
    burdens, shedding, share = [new_burden(cost) for cost in costs], Shedding(cores), sum(costs) / cores
    takers = {str(n): Taker(str(n), size, part * share / 2) for n, (size, part) in enumerate(others)}
    level = Level(share / 2, share, list(takers.values()))
    shedding.note_level(level, 0.0)
    leavers = shedding.tick(burdens, 0.5, 0.0)
    assert len(dict(leavers)) == len(leavers)
    for name, taker in takers.items():
        gained = sum(burden.gauge.cores for burden, to in leavers if to == name)
        assert not gained or taker.share + gained / taker.cores < share
    shedding.note_level(level, 1.0)
    assert shedding.tick(burdens, 0.5, 1.0) == []
