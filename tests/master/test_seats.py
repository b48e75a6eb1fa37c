"""An owner's seats are counted over all its hosts."""

import operator
from collections import Counter
from functools import partial
from unittest.mock import Mock

import pytest
from master.test_repeats import seconds
from msgspec.structs import replace
from sim.system import story
from support import toys
from support.stepping import Host, Worker, World

from convoy.fmi.run.group import ModelError
from convoy.host import probe_seats
from convoy.host.admission.seats import _foremost
from convoy.host.owner.config import Policy
from convoy.host.policy_watcher import PolicyWatcher
from convoy.master.placement.seat_queue import SeatQueue, Wish
from convoy.scenario.model.definition import Scenario, Unit, Wire
from convoy.scenario.resolve.resolver import resolve
from convoy.wire.messages.access_policy import Statement
from convoy.wire.messages.hosting import Elsewhere
from convoy.wire.messages.seating import MOST_WAITING, Claim, Quota
from convoy.wire.messages.stepping import Reserved


def world_of(seed=0, hosts=5, **quota):
    """`world.most` has the most instances that ever ran at once on the live hosts of ash."""
    world = World(seed)
    world.most = 0

    class Counted(Host):
        def start_worker(self, events):
            live = [host for host in world.hosts.values() if host.agent and host.name.startswith("ash")]
            world.most = max(world.most, sum(host.agent.units for host in live) + 1)
            return super().start_worker(events)

    for name in (f"ash-{number}" for number in range(hosts)):
        round_trip_s = world.random.uniform(0.01, 0.2)
        world.hosts[name] = Counted(
            world, name, toys.interface("ash"), round_trip_s, defaults=Policy(**quota)
        )
    world.supplier("birch")
    world.run(4)
    return world


def scenario_of(units, wires=(), steps=10):
    wires = tuple(Wire(f"{source}.x", f"{target}.a") for source, target in wires)
    return Scenario("toy", "toy.toml", 1.0, float(steps), {name: Unit("ash/toy") for name in units}, wires)


def states(logs):
    return [log.status().state for log in logs]


@pytest.mark.parametrize("seed", range(3))
def test_four_seats_on_five_hosts_are_four(seed):
    world, scenario = world_of(seed, seats=4), toys.ring(["ash", "birch"], 100)
    logs = [world.submit(scenario, scouts=False) for _ in range(12)]
    world.run(4)
    assert Counter(states(logs)) == {"running": 4, "queued": 8}
    assert "waiting for seats" in logs[states(logs).index("queued")].status().notes[0]
    world.fail_over()
    world.finish()
    assert world.most == 4
    assert [log.rows() for log in logs] == [toys.lockstep(scenario)] * 12


def test_a_run_is_said_to_wait_for_seats_only_if_it_lacks_some_however_long_the_line():
    world = world_of(seats=1)
    first = world.submit(toys.ring(["ash", "birch"], 1000), scouts=False)
    while first.status().state == "queued":
        assert not any("seats" in note for note in first.status().notes)
        world.run(0.01)
    later = [world.submit(scenario_of("p")) for _ in range(70)]
    world.run(2)
    assert all("waiting for seats" in log.status().notes[0] for log in later)


def test_hosts_keep_the_limit_though_brokers_grant_every_claim(monkeypatch):
    """As brokers do for a moment, when two hosts' ledgers reach them in different orders."""
    monkeypatch.setattr(SeatQueue, "serve", lambda *_: None)
    world = world_of(seats=2)
    logs = [world.submit(toys.ring(["ash", "birch"], 30), scouts=False) for _ in range(5)]
    world.finish()
    assert (states(logs), world.most) == (["finished"] * 5, 2)


def test_a_run_that_needs_every_seat_is_not_starved_by_later_ones():
    world, small = world_of(seats=3), toys.ring(["ash", "birch"], 50)
    first = world.submit(small, scouts=False)
    world.run(1)
    large, later = world.submit(scenario_of("pqr")), world.submit(small)
    world.run(1)
    assert states([first, large, later]) == ["running", "queued", "queued"]
    world.finish()
    assert large.status().started_at < later.status().started_at


def test_a_run_that_was_accepted_under_a_higher_quota_holds_up_no_other():
    world = world_of(seats=2)
    logs = [world.submit(scenario_of("pqr")), world.submit(scenario_of("pq"))]
    world.run(10)
    assert states(logs) == ["queued", "finished"]


def test_a_dead_hosts_seat_goes_to_its_run_and_not_to_one_that_waits():
    world, scenario = world_of(seats=1), toys.ring(["ash", "birch"], 300)
    first, second = (world.submit(scenario, scouts=False) for _ in range(2))
    world.until(lambda: first.status().computed_step > 20)
    world.hosts[first.status().units["u0"].host].kill()
    world.until(lambda: first.status().recoveries, limit_s=7)
    assert states([first, second]) == ["running", "queued"]
    world.finish()
    assert (first.rows(), world.most) == (toys.lockstep(scenario), 1)


def test_seats_stay_taken_while_their_supplier_is_cut_off_and_its_hosts_return_one_by_one():
    world, scenario = world_of(hosts=2, seats=1), toys.ring(["ash", "birch"], 300)
    first, _ = (world.submit(scenario, scouts=False) for _ in range(2))
    world.until(lambda: first.status().computed_step > 20)
    hosts = [host for host in world.hosts.values() if host.name.startswith("ash")]
    for host in hosts:
        host.cut = True
        host.hang_up()
    world.run(30)
    for host in sorted(hosts, key=lambda host: host.agent.units):
        host.cut = False
        world.run(1.5)
    world.finish()
    assert (world.most, first.status().recoveries) == (1, [])


def test_a_customer_at_its_limit_holds_up_no_other():
    world, scenario = world_of(seats=3, instances=2), toys.ring(["ash", "birch"], 200)
    logs = []
    for customer in "aaabb":
        logs.append(log := world.submit(scenario, scouts=False))
        world.masters.lead(replace(log.job, customer=customer), 1, log, world.now_s)
        world.run(0.5)
    world.run(2)
    assert states(logs) == ["running", "running", "queued", "running", "queued"]


def test_a_claim_for_one_model_does_not_wait_for_anothers_seats():
    quotas = dict.fromkeys("xy", Quota(1, None))
    waiting = [Wish("s", Claim(m, (0, rank, ""), "c", {m: 1}), quotas) for rank, m in enumerate("xy")]
    queue = SeatQueue()
    queue.serve(Counter({("c", ("s", "x")): 1}), waiting)
    assert queue.unseated == {("s", "x")}


def obstacle(world, scenario):
    search = world.masters.hosts.never_fits(resolve(scenario, [toys.interface("ash")]))
    with pytest.raises(StopIteration) as end:
        while True:
            next(search)
    return end.value.value


def test_a_run_that_needs_more_seats_than_its_supplier_has_is_refused():
    world = world_of(seats=4)
    assert obstacle(world, scenario_of("pqrs")) is None
    assert "5 instances of ash/toy, but may have only 4" in obstacle(world, scenario_of("pqrst"))
    world.hosts["ash-1"].kill()
    assert "may have only 4" in obstacle(world, scenario_of("pqrst"))


def test_a_host_that_is_long_gone_does_not_keep_hopeless_runs_from_being_refused():
    world = World()
    world.supplier("ash", seats=1)
    world.run(1)
    world.hosts["ash-1"].kill()
    assert obstacle(world, scenario_of("pqr")) is None
    world.run(601)
    assert obstacle(world, scenario_of("pq")) is None
    assert "may have only 2" in obstacle(world, scenario_of("pqr"))


@pytest.mark.parametrize(
    ("seats", "loops", "fits"),
    [
        ([3, 3], [2, 2, 2], False),
        ([4, 2], [2, 2, 2], True),
        ([6, 4], [4, 3, 3], True),  # not with the largest on the first host
        ([3] * 20, [2] * 21, False),
        ([3] * 20, [2] * 20 + [1] * 20, True),
    ],
)
def test_a_run_is_refused_if_and_only_if_no_packing_holds_it(seats, loops, fits):
    world = World()
    for number, count in enumerate(seats):
        world.hosts[f"h{number}"] = Host(world, f"h{number}", toys.interface("ash"), 0.02, seats=count)
    world.run(1)
    rings = [[f"u{loop}_{index}" for index in range(size)] for loop, size in enumerate(loops)]
    wires = [(ring[index - 1], unit) for ring in rings for index, unit in enumerate(ring)]
    reason = obstacle(world, scenario_of([unit for ring in rings for unit in ring], wires))
    assert reason is None if fits else "must share a host" in reason


class Owning(story.Story):
    """Also holds the directory's record to the limit, and to every run that steps."""

    def tend(self):
        for name in self.cluster.live():
            cluster = self.brokers[name].broker.cluster
            owned = Counter()
            for seats in cluster.directory.seats.values():
                owned.update({supplier: counts["toy"] for supplier, counts in seats.counts.items()})
            assert max(owned.values(), default=0) <= story.MOST_UNITS
            if cluster.directory_log.epoch:
                stepping = {run for run, each in cluster.masters._runs.items() if not each.opening}
                assert stepping & set(self.unended()) <= cluster.directory.seats.keys()
        super().tend()

    def check_tidy(self):
        super().check_tidy()
        records = [self.brokers[name].broker.cluster.directory.seats for name in self.staying()]
        self.wait(lambda: not any(records), lambda: records)


@pytest.mark.parametrize("seed", range(4))
def test_runs_with_few_seats_end_rightly_under_every_fault(seed, monkeypatch):
    monkeypatch.setattr(Owning, "host_type", partial(story.Host, defaults=Policy(seats=story.MOST_UNITS)))
    Owning(seed).run()


@pytest.mark.parametrize("limit", [{"defaults": Policy(seats=1)}, {"seats": 1}])
def test_a_seat_is_taken_until_its_instance_has_ended(limit):
    world, starts_s, stops_s = World(), [], []

    class Timed(Worker):
        def __init__(self, *arguments):
            super().__init__(*arguments)
            starts_s.append(world.now_s)

        def stop(self, gone):
            super().stop(gone)
            stops_s.append(world.now_s + self.host.goodbye_s)

    world.supplier("ash", hosts=1 if "seats" in limit else 2, **limit)
    for host in world.hosts.values():
        host.goodbye_s, host.worker_type = 4.0, Timed
    world.run(4)
    logs = [world.submit(scenario_of("p")) for _ in range(3)]
    world.finish()
    assert states(logs) == ["finished"] * 3
    assert len(starts_s) == 6 and all(map(operator.ge, starts_s[1:], stops_s))


def test_a_run_whose_second_copy_gave_up_its_seat_gets_the_next_right_after_its_last_step():  # bug 4700
    world = World()
    world.supplier("ash", hosts=2, defaults=Policy(seats=2))
    world.supplier("birch")
    world.run(4)
    scenario = toys.ring(["ash", "birch"], 200)
    log = world.submit(scenario, scouts=False)
    world.until(lambda: (log.status().computed_step or 0) >= 150)
    assert seconds(world, "ash")
    world.submit(scenario_of("p"))
    world.until(lambda: not seconds(world, "ash"))
    gave_up_s = world.now_s
    world.until(lambda: log.status().computed_step == 200)
    computed_s = world.now_s
    world.until(lambda: log.status().state == "finished")
    assert gave_up_s < computed_s < gave_up_s + 3 and world.now_s < computed_s + 1.5
    assert log.rows() == toys.lockstep(scenario)


def test_runs_that_wait_for_a_seat_start_once_the_limit_is_lifted():
    world = world_of(hosts=1, seats=1)
    logs = [world.submit(toys.ring(["ash", "birch"], 3000), scouts=False) for _ in range(2)]
    world.run(4)
    assert states(logs) == ["running", "queued"]
    agent = world.hosts["ash-0"].agent
    before, agent.config.defaults = replace(agent.config), Policy()
    agent.policy_changed(before)
    agent.offer()
    world.run(3)
    assert states(logs) == ["running", "running"]


def with_a_run_queued_for_cores():
    world = World()
    world.supplier("ash", hosts=1, cores=0.001)
    world.supplier("birch")
    world.run(4)
    logs = [world.submit(toys.ring(["ash", "birch"], 3000), scouts=False) for _ in range(2)]
    world.run(4)
    return world, world.hosts["ash-1"], logs


def test_a_limit_that_comes_while_a_run_is_queued_keeps_it_waiting():
    world, host, logs = with_a_run_queued_for_cores()
    host.seats, host.agent.places._cores = 1, 100.0
    host.agent.offer()
    world.run(4)
    assert states(logs) == ["running", "queued"] and not world.traffic["Declined"]


def test_a_queued_run_that_no_quota_limits_is_not_checked_at_each_review():
    world, host, logs = with_a_run_queued_for_cores()
    host.refusal = Mock(wraps=host.refusal)
    world.run(2)
    assert states(logs) == ["running", "queued"] and not host.refusal.called


LIMITS = [{"defaults": Policy(seats=1)}, {"seats": 1}]


def limited(of_ash, of_birch, birch_hosts=1):
    world = World()
    world.supplier("ash", hosts=1, **of_ash)
    world.supplier("birch", hosts=birch_hosts, **of_birch)
    world.supplier("cedar", cores=100.0)
    world.run(4)
    return world


@pytest.mark.parametrize("of_birch", [{"defaults": Policy(seats=1)}, {"seats": 1}, {"cores": 0.004}])
def test_a_run_that_waits_for_one_suppliers_seats_holds_nothing_of_anothers(of_birch):
    world = limited(LIMITS[0], of_birch)
    long = world.submit(toys.ring(["ash", "cedar"], 1000), scouts=False)
    world.run(2)
    waiting = world.submit(toys.ring(["ash", "birch"], 10))
    world.run(2)
    others = [world.submit(toys.ring(["birch", "cedar"], 10)) for _ in range(4)]
    world.until(lambda: states(others) == ["finished"] * 4, limit_s=40)
    world.run(1)  # for the last one's seat to be counted as free
    assert states([long, waiting]) == ["running", "queued"]
    assert [note for note in waiting.status().notes if "seats" in note] == [
        "u0: waiting for seats, as ash limits how many instances run at once."
    ]
    world.finish()


def overtakers(world, pairs):
    """How many later runs, each of ash or of birch, finish before a run that needs both."""
    world.submit(toys.ring(["ash", "cedar"], 50), scouts=False)
    world.run(1)
    both = world.submit(toys.ring(["ash", "birch"], 10))
    later = [world.submit(toys.ring([name, "cedar"], 100), scouts=False) for name in ["birch", "ash"] * pairs]
    world.until(lambda: both.status().state == "finished")
    return states(later).count("finished")


def test_a_run_that_needs_two_suppliers_is_not_starved_by_runs_that_need_one():
    assert overtakers(limited(LIMITS[0], LIMITS[0]), pairs=8) <= 4


@pytest.mark.parametrize("comes_back", [True, False])
def test_a_unit_that_has_run_ahead_keeps_its_seat_when_its_host_dies(comes_back):
    world, scenario = world_of(hosts=3, seats=1), toys.ring(["birch", "cedar"], 600)
    world.supplier("cedar")
    world.run(2)
    scenario.units["ahead"] = Unit("ash/toy")
    first, later = (world.submit(scenario, scouts=False) for _ in range(2))
    world.until(lambda: first.status().computed_step > 50)
    (host := world.hosts[first.status().units["ahead"].host]).kill()
    if comes_back:
        host.start()
    world.run(20)
    assert states([first, later]) == ["running", "queued"]
    world.fail_over()
    world.until(lambda: first.status().state == "finished")
    assert later.status().computed_step < 50 and first.rows() == toys.lockstep(scenario)


@pytest.mark.xfail(strict=True, reason="bug 109: a host that is cut off keeps its instances")
def test_a_host_that_is_cut_off_has_no_instance_over_the_limit():
    world = world_of(hosts=2, seats=1)
    log = world.submit(toys.ring(["ash", "birch"], 300), scouts=False)
    world.until(lambda: log.status().computed_step > 20)
    host = world.hosts[log.status().units["u0"].host]
    host.cut = True
    host.hang_up()
    world.until(lambda: log.status().recoveries)
    assert world.most == 1


def test_a_run_gives_up_its_seat_to_the_probe_that_its_second_computation_waits_for():
    world, scenario = world_of(hosts=1, seats=1), toys.ring(["ash", "birch"], 100)
    log, host = world.submit(scenario, scouts=False), world.hosts["ash-0"]
    world.until(lambda: log.status().computed_step > 20)
    host.offers = list  # as after a library's update
    host.agent.offer()
    world.until(lambda: not host.agent.copies, 60)
    del host.offers
    host.agent.offer()
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(scenario))


def refuse_everything(host, does=True):
    host.refusal = (lambda *_, **__: "not today") if does else partial(Host.refusal, host)
    host.agent.policy_changed(host.config)
    host.agent.offer()


@pytest.mark.parametrize("relents", [True, False])
def test_one_hosts_refusal_fails_no_run_while_the_other_is_away(relents):
    world = world_of(hosts=2, seats=1)
    here, away = world.hosts["ash-0"], world.hosts["ash-1"]
    away.kill()
    refuse_everything(here)
    waiting = world.submit(scenario_of("p"))
    world.run(4)
    refuse_everything(here, not relents)
    world.run(30)
    assert states([waiting]) == ["finished" if relents else "stalled"]
    away.start()
    world.finish()
    assert states([waiting]) == ["finished"]


def test_a_run_that_every_host_refuses_fails():
    world = world_of(hosts=2)
    for name in "ash-0", "ash-1":
        refuse_everything(world.hosts[name])
    log = world.submit(scenario_of("p"))
    world.run(290)
    assert states([log]) == ["stalled"]
    world.finish()
    assert log.status().error == "ash refused the run: not today."


@pytest.mark.parametrize("limit", [{"defaults": Policy(seats=1)}, {"seats": 1}])
@pytest.mark.parametrize("fault", ["takeover", "handover", "link"])
def test_a_run_keeps_its_seat_through_a_fault_just_before_its_second_computation(limit, fault):
    world = World()
    world.supplier("ash", hosts=1, **limit)
    world.supplier("birch")
    host = world.hosts["ash-1"]
    host.goodbye_s = 1.0
    world.run(4)
    first, later = (world.submit(toys.ring(["ash", "birch"], steps), scouts=False) for steps in (30, 1000))
    world.until(lambda: first.status().computed_step == 30 and not host.agent.copies)
    if fault == "link":
        host.hang_up()
    else:
        world.masters.depose(first.job.id, world.now_s)
        if fault == "takeover":
            world.logs.remove(first)
            world.fail_over()
            world.logs.append(first)
        world.run(5)
        first.epoch += 1
        world.masters.lead(first.job, first.epoch, first, world.now_s)
    world.until(lambda: first.status().state == "finished", limit_s=10)
    assert later.status().computed_step < 30
    world.finish()


def test_a_run_keeps_its_seat_for_a_minute_without_a_master_and_loses_it_once_it_is_deleted():
    world = world_of(hosts=1, seats=1)
    world.hosts["ash-0"].goodbye_s = 1.0
    first, later = (world.submit(toys.ring(["ash", "birch"], 30), scouts=False) for _ in range(2))
    world.until(lambda: first.status().computed_step == 30 and not world.hosts["ash-0"].agent.copies)
    world.masters.depose(first.job.id, world.now_s)
    world.run(55)
    assert states([later]) == ["queued"]
    world.masters.is_over = first.job.id.__eq__
    world.until(lambda: later.status().state == "running", limit_s=2)
    world.until(lambda: later.status().state == "finished", limit_s=8)


@pytest.mark.parametrize("limit", LIMITS)
def test_a_seat_is_not_kept_for_ever_for_a_run_that_has_no_master(limit):  # bug 1282
    world, scenario = limited(limit, {}), toys.ring(["ash", "birch"], 100)
    first = world.submit(scenario, scouts=False)
    world.until(lambda: first.status().computed_step > 10)
    world.masters.depose(first.job.id, world.now_s)
    world.run(100)
    assert world.hosts["ash-1"].agent.copies and first.job.id in world.seats, "nobody waits"
    later = world.submit(scenario, scouts=False)
    world.until(lambda: later.status().computed_step > 10, limit_s=10)
    world.masters.lead(first.job, first.epoch + 1, first, world.now_s)
    world.finish()
    assert first.rows() == later.rows() == toys.lockstep(scenario)


@pytest.mark.parametrize(
    ("other", "least", "most"), [({"customer": "rival"}, 2.5, 3.6), ({"submitted_by": "cleo"}, 0.8, 1.25)]
)
def test_seats_go_by_shares_and_not_by_age(other, least, most):
    world, scenario = limited(LIMITS[0], {}), toys.ring(["ash", "birch"], 15)
    world.masters.shares["rival"] = 3.0
    batches = [[world.submit(scenario, scouts=False) for _ in range(40)] for _ in range(2)]
    for log in batches[1]:
        world.masters.lead(replace(log.job, **other), log.epoch, log, world.now_s)
    world.run(75)
    earlier, later = (states(batch).count("finished") for batch in batches)
    assert least < later / earlier < most


@pytest.mark.parametrize("is_late", [False, True])
def test_hosts_learn_a_companys_share(is_late):  # bug 1600
    world = limited(LIMITS[0], {})
    run = world.submit(toys.ring(["ash", "birch"], 20000), scouts=False)
    if is_late:
        world.until(lambda: run.status().computed_step > 10)
    world.masters.shares[run.job.customer] = 3.0
    world.run(15)
    assert {each.place.share for each in world.hosts["birch-1"].agent.copies.values()} == {3.0}


@pytest.mark.parametrize("limit", LIMITS)
def test_a_run_that_is_long_stalled_gives_its_seats_to_one_that_waits_and_is_next_in_line(limit):
    world, scenario = limited(limit, {}), toys.ring(["ash", "birch"], 200)
    first = world.submit(scenario, scouts=False)
    world.until(lambda: first.status().computed_step > 20)
    world.hosts["birch-1"].kill()
    world.run(200)
    assert world.hosts["ash-1"].agent.copies, "nobody waits"
    second, third = (world.submit(toys.ring(["ash", "cedar"], 1500), scouts=False) for _ in range(2))
    assert 60 < world.until(lambda: states([second]) == ["running"]) < 65
    world.hosts["birch-1"].start()
    world.until(lambda: states([first]) == ["finished"])
    assert third.status().saved_step < 20 and first.rows() == toys.lockstep(scenario)


def test_a_run_that_gave_up_its_seats_is_next_as_soon_as_its_supplier_is_back():  # bug 2600
    world = limited(LIMITS[0], {})
    first = world.submit(toys.ring(["ash", "birch"], 200), scouts=False)
    world.until(lambda: first.status().computed_step > 20)
    world.hosts["birch-1"].kill()
    short, long = (world.submit(toys.ring(["ash", "cedar"], steps), scouts=False) for steps in (300, 100_000))
    world.until(lambda: states([short]) == ["running"])
    world.hosts["birch-1"].start()
    assert world.until(lambda: states([short]) == ["finished"]) < 40
    world.run(5)
    assert states([first, long]) == ["running", "queued"]


def test_a_run_that_waits_for_cores_leaves_its_seats_to_a_more_urgent_one():
    world = limited(LIMITS[0], {"cores": 0.004})
    world.submit(toys.ring(["birch", "cedar"], 3000), scouts=False)
    world.run(2)
    waiting = world.submit(toys.ring(["ash", "birch"], 10))
    world.until(lambda: waiting.job.id in world.seats, limit_s=2)
    urgent = world.submit(toys.ring(["ash", "cedar"], 10), priority=1)
    world.until(lambda: states([waiting, urgent]) == ["queued", "finished"], limit_s=8)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("key", ["seats", "instances"])
@pytest.mark.parametrize("drains", [False, True])  # bug 647
def test_runs_beyond_a_lowered_limit_keep_their_seats_and_are_repeated_on_other_hosts(key, seed, drains):
    world = world_of(seed, hosts=3, **{key: 3})
    *short, long = (world.submit(toys.ring(["ash", "birch"], n), scouts=False) for n in (100, 100, 3000))
    world.run(4)
    later = world.submit(scenario_of("p"))
    for name in "ash-0", "ash-1", "ash-2":
        agent = world.hosts[name].agent
        before, agent.config.defaults = replace(agent.config), Policy(**{key: 1})
        agent.policy_changed(before)
        agent.offer()
    if drains:
        world.hosts[short[0].status().units["u0"].host].agent.draining = True
    world.until(lambda: [log.status().computed_step for log in short] == [100] * 2, limit_s=60)
    world.run(30)  # bug 4320: no host may repeat its own rows, so these wait for a seat
    assert [log.status().saved_step < 100 for log in short] == [True] * 2
    assert states([long, later]) == ["running", "queued"]
    world.until(lambda: states([*short, long]) == ["finished"] * 3)
    assert world.most == 3


SEAT, MEMORY = {"seats": 1}, {"memory_bytes": 5 << 20}


def start_emptied(host, brokers_know_it=True):
    """It hears a broker's first word before it offers anything, as a host's service does."""
    host.has_data = False
    host.start()
    host.held, host.hear_files, host.overruled = lambda: None, lambda files: False, set()
    earlier = Statement(1, {}) if brokers_know_it else None
    PolicyWatcher(host.agent).hear("broker", Elsewhere([], earlier), ["broker"])


@pytest.mark.parametrize(
    ("room", "start"),
    [
        (SEAT, Host.start),
        (SEAT, partial(start_emptied, brokers_know_it=False)),
        (MEMORY, Host.start),
        (MEMORY, start_emptied),
    ],
)
def test_a_host_that_starts_again_keeps_its_seat_for_the_run_that_had_it(room, start):
    for phase_s in 0.0, 0.05, 0.1, 0.15:
        world = World()
        world.supplier("ash", hosts=1, **room)
        world.supplier("birch")
        world.run(4)
        first, *later = (world.submit(toys.ring(["ash", "birch"], 1000), scouts=False) for _ in range(9))
        world.run(2)
        world.hosts["ash-1"].kill()
        world.run(2 + phase_s)
        start(world.hosts["ash-1"])
        world.run(10)
        assert states([first, *later]) == ["running"] + ["queued"] * 8


def test_a_host_that_hears_its_own_statement_back_has_not_restarted():  # bug 525
    agent = Mock(config=Mock(elsewhere={}), library=Mock(held=lambda: None), statement=None)
    agent.has_restarted, watcher = False, PolicyWatcher(agent)
    watcher._update = Mock()
    watcher.hear("b1", Elsewhere([], None), ["b1"])
    watcher.hear("b2", Elsewhere([], Statement(1, {})), ["b2"])
    assert not agent.has_restarted


@pytest.mark.parametrize("later_s", [1, 6, 100])  # bug 525
def test_a_host_that_starts_again_keeps_memory_for_a_model_that_it_offers_later(later_s):
    world = World()
    world.supplier("ash", hosts=1, **MEMORY)
    world.supplier("birch")
    host = world.hosts["ash-1"]
    (toy,) = host.offers()
    quick = replace(toy, interface=replace(toy.interface, name="quick"))
    host.offers = lambda: [toy, quick]
    world.run(4)
    first = world.submit(toys.ring(["ash", "birch"], 1000), scouts=False)
    world.run(2)
    queued = toys.ring(["ash", "birch"], 1000)
    queued.units["u0"] = Unit("ash/quick")
    later = world.submit(queued, [quick.interface, world.hosts["birch-1"].interface], scouts=False)
    host.kill()
    host.offers, host.pinned_in_preparation = lambda: [quick], lambda: {"toy"}
    host.start()
    world.run(later_s)
    host.offers = lambda: [toy, quick]
    host.agent.offer()
    world.run(3)
    assert states([first, later]) == ["running", "queued"]


@pytest.mark.parametrize("phase_s", [0.0, 0.05, 0.1, 0.15])
def test_a_seat_is_kept_for_its_run_for_as_long_as_its_whole_supplier_is_away(phase_s):
    world = world_of(hosts=2, seats=1)
    first = world.submit(toys.ring(["ash", "birch"], 1000), scouts=False)
    world.run(2)
    later = [world.submit(scenario_of("p", steps=10**6)) for _ in range(8)]
    (other,) = {"ash-0", "ash-1"} - {first.status().units["u0"].host}
    for name in "ash-0", "ash-1":
        world.hosts[name].kill()
    world.run(20 + phase_s)
    world.hosts[other].round_trip_s = 0.002
    world.hosts[other].start()
    world.run(10)
    assert states([first, *later]) == ["running"] + ["queued"] * 8


def test_a_run_gets_the_free_seat_of_a_smaller_host():
    world = World()
    for name, cores in ("large", 32.0), ("small", 1.0):
        world.hosts[name] = Host(world, name, toys.interface("ash"), 0.02, seats=1, cores=cores)
    world.supplier("birch")
    world.run(4)
    logs = [world.submit(toys.ring(["ash", "birch"], 1000), scouts=False) for _ in range(2)]
    world.run(8)
    assert states(logs) == ["running"] * 2


@pytest.mark.parametrize("cores", [0.004, 0.0001])
def test_a_stalled_run_leaves_its_cores_to_the_others(cores):
    world = limited(LIMITS[0], {"cores": cores})
    stalled = world.submit(toys.ring(["ash", "birch"], 300), scouts=False)
    world.run(2)
    other = world.submit(toys.ring(["birch", "cedar"], 10))
    world.run(12)
    assert states([stalled, other]) == ["running", "queued"]
    world.hosts["ash-1"].kill()
    world.until(lambda: states([stalled, other]) == ["stalled", "finished"], limit_s=20)


def test_a_long_queue_for_one_model_hides_no_claim_for_another():
    night = [Claim(f"{run}.{n}", (0, run, ""), "c", {"motor": 1}) for run in range(400) for n in range(3)]
    late = Claim("late", (0, 400, ""), "c", {"pump": 1})
    stated = _foremost([late, *night])
    assert late in stated and [claim for claim in stated if claim != late] == night[: MOST_WAITING - 1]


def test_a_host_that_a_new_broker_has_yet_to_meet_may_have_the_seats_that_a_run_needs():
    world = World()
    world.supplier("ash", hosts=1, seats=1)
    world.masters.hosts.enrolled = {"ash": ["ash-1", "ash-2"]}
    world.run(1)
    assert obstacle(world, scenario_of("pq")) is None
    world.run(601)
    assert "may have only 1" in obstacle(world, scenario_of("pq"))


def test_a_run_that_waits_for_one_hosts_seat_leaves_its_other_models_seats_to_later_runs():
    world = limited(LIMITS[0], {"seats": 1})
    world.submit(toys.ring(["birch", "cedar"], 3000), scouts=False)
    world.run(2)
    waiting = world.submit(toys.ring(["ash", "birch"], 10))
    world.run(2)
    later = world.submit(toys.ring(["ash", "cedar"], 10))
    world.run(30)
    assert states([waiting, later]) == ["queued", "finished"]


@pytest.mark.parametrize("of_ash", LIMITS)
@pytest.mark.parametrize(("hosts", "seats"), [(1, 1), (2, 1), (1, 2)])
def test_however_long_it_waits_for_hosts_seats_a_run_keeps_no_others(of_ash, hosts, seats):
    world, scenario = limited(of_ash, {"seats": seats}, hosts), toys.ring(["ash"] + ["birch"] * seats, 10)
    for _ in range(hosts):
        world.submit(toys.ring(["birch", "cedar"], 3000), scouts=False)
        world.run(3)
    waiting = world.submit(replace(scenario, connections=()))  # so that each unit is a group
    world.run(40)
    later = world.submit(toys.ring(["ash", "cedar"], 10))
    world.until(lambda: states([waiting, later]) == ["queued", "finished"], limit_s=10)


@pytest.mark.parametrize("of_ash", LIMITS)
@pytest.mark.parametrize("hosts", [1, 2])
def test_a_run_that_waits_for_hosts_seats_is_not_starved_by_runs_that_need_one_supplier(of_ash, hosts):
    """With one host and no count of turns, 39 to 60 of these runs pass it."""
    assert overtakers(limited(of_ash, {"seats": 1}, hosts), pairs=30) <= 8 * hosts


def test_a_host_keeps_no_place_in_line_for_what_it_no_longer_offers():  # bug 565
    world = limited({}, MEMORY)
    first, second = (world.submit(toys.ring(["ash", "birch"], 100_000), scouts=False) for _ in "12")
    world.run(3)
    host = world.hosts["birch-1"]
    assert states([first, second]) == ["running", "queued"] and host.agent.places.queued_cores
    host.refusal = lambda *_, **__: "it is closed"
    host.agent.offer()
    world.run(3)
    assert not host.agent.places.queued_cores
    world.run(310)
    assert "it is closed" in second.status().error


@pytest.mark.parametrize(("limit", "hosts"), [(LIMITS[0], 1), (LIMITS[0], 2), (SEAT, 1), (MEMORY, 1)])
@pytest.mark.parametrize("goodbye_s", [0.0, 4.0])
def test_a_second_computation_keeps_its_seat_through_one_trouble(limit, hosts, goodbye_s):
    for phase_s in 0.0, 0.05, 0.1, 0.15:
        world = World()
        world.supplier("ash", hosts=hosts, round_trip_s=0.002, **limit)
        world.supplier("birch")
        world.run(4 + phase_s)
        first, later = (world.submit(toys.ring(["ash", "birch"], n), scouts=False) for n in (30, 1000))
        world.until(lambda first=first: first.status().computed_step > 0)
        troubles = [ModelError("u0", 0, "error", "no licence")]

        def make_group(host, spec, troubles=troubles):
            group = Host.make_group(host, spec)
            if troubles:
                group.read = Mock(side_effect=troubles.pop())
            return group

        for number in range(hosts):
            host = world.hosts[f"ash-{number + 1}"]
            host.make_group, host.goodbye_s = partial(make_group, host), goodbye_s
        world.until(lambda first=first: first.status().state == "finished", limit_s=20)
        assert not troubles and later.status().computed_step < 30


def probe_beside_a_dead_host(hosts, offered):
    """The only seat's host dies, and another, which now offers only these builds, wants it for a probe."""
    world = World()
    world.supplier("ash", hosts=hosts, **LIMITS[0])
    world.supplier("birch")
    world.run(8)
    first, later = (world.submit(toys.ring(["ash", "birch"], 100_000), scouts=False) for _ in "12")
    world.until(lambda: first.status().computed_step > 0)
    of_ash = (host for name, host in world.hosts.items() if name.startswith("ash"))
    dead, left, *_ = sorted(of_ash, key=lambda host: not host.agent.copies)
    (hosted,), (offer,) = dead.agent.copies.values(), left.offers()
    probe = replace(hosted.place, copy="probe", run="", customer="", rank=(probe_seats._RANK, 0.0, "probe"))
    left.offers = lambda: [replace(offer, interface=replace(offer.interface, sha256=sha)) for sha in offered]
    left.agent.offer()
    dead.kill()
    left.agent.seats.wait(probe)
    return world, left, probe, [first, later]


@pytest.mark.parametrize(("offered", "after_s"), [([], 4), (["1" * 64], 4)])
def test_a_probe_gets_a_dead_hosts_seat_as_soon_as_a_recovery_would(offered, after_s):
    """The recovery needs that probe, if the host that is left has lost its disk."""
    world, left, probe, _ = probe_beside_a_dead_host(2, offered)
    world.run(2)
    assert not left.agent.seats.is_due_everywhere(probe)
    world.run(after_s - 2)
    assert left.agent.seats.is_due_everywhere(probe)


@pytest.mark.parametrize("phase_s", [0.0, 0.1, 0.2, 0.3, 0.4])
def test_a_probe_hands_a_dead_hosts_seat_on_to_the_recovery(phase_s):  # bug 567
    world, left, probe, logs = probe_beside_a_dead_host(2, [])
    world.until(lambda: left.agent.seats.is_due_everywhere(probe), limit_s=4)
    left.agent.seats.take(probe)
    world.run(1 + phase_s)
    left.agent.seats.free(probe)
    del left.offers
    left.agent.offer()
    world.run(3)
    assert states(logs) == ["running", "queued"] and logs[0].status().units["u0"].host == left.name


def test_a_probe_keeps_no_seat_from_a_recovery_on_a_third_host():  # bug 567
    world, left, probe, logs = probe_beside_a_dead_host(3, [])
    for _ in range(80):
        world.run(0.1)
        assert not left.agent.seats.is_due_everywhere(probe)
    assert states(logs) == ["running", "queued"] and logs[0].status().recoveries


@pytest.mark.parametrize("exit_code", [-9, -11])
def test_a_lost_workers_seat_is_kept_until_its_master_asks(exit_code):  # bug 651
    world, scenario = limited({}, SEAT), toys.ring(["birch", "cedar"], 100)
    first = world.submit(scenario, scouts=False)
    world.until(lambda: first.status().computed_step > 0)
    host = world.hosts[first.status().units["u0"].host]
    later = world.submit(toys.ring(["birch", "cedar"], 100_000), scouts=False)
    world.run(1)
    host.send = Mock(wraps=host.send)
    host.workers[-1].events.ended(exit_code)
    host.agent.review()  # as its service does, before any answer can have come
    sent = [call.args[1] for call in host.send.call_args_list]
    assert sent and not any(isinstance(each, Reserved) and each.granted for each in sent)
    world.until(lambda: first.status().state == "finished", limit_s=40)
    assert first.rows() == toys.lockstep(scenario)
    world.until(lambda: later.status().state == "running", limit_s=10)


def test_a_worker_that_is_killed_again_and_again_keeps_no_other_seat():  # bug 654
    world = limited({}, {"seats": 2})
    first = world.submit(toys.ring(["birch", "cedar"], 100_000), scouts=False)
    world.until(lambda: first.status().computed_step > 0)
    host = world.hosts[first.status().units["u0"].host]
    for kills in range(8):
        for hosted in [each for each in host.agent.copies.values() if each.place.run == first.status().id]:
            hosted.ended(-9)
        if not kills:
            later = world.submit(toys.ring(["birch", "cedar"], 100_000), scouts=False)
        world.run(3)
    assert later.status().state == "running"


@pytest.mark.parametrize("in_second", [False, True])
@pytest.mark.parametrize("cut_s", [1.0, 4.5, 6.0, 7.3, 9.0, 12.0, 19.0, 23.0, 30.0])
def test_a_host_that_was_cut_off_keeps_its_own_seat_for_the_run_that_had_it(cut_s, in_second):  # bug 601
    world, scenario = limited({}, SEAT, birch_hosts=2), toys.ring(["birch", "cedar"], 100)
    long = toys.ring(["birch", "cedar"], 100_000)
    first = world.submit(scenario, scouts=False)
    world.until(lambda: first.status().computed_step > 0)
    host = world.hosts[first.status().units["u0"].host]
    if in_second:
        host = world.hosts["birch-2" if host.name == "birch-1" else "birch-1"]
        world.until(lambda: any(hosted.place.second for hosted in host.agent.copies.values()))
    other = world.submit(long, scouts=False)
    later = world.submit(long, scouts=False)
    if not in_second:
        world.run(1)
    host.cut = True
    host.hang_up()
    world.run(cut_s)
    host.cut = False
    if not in_second:  # its second copy needs the other host
        world.until(lambda: first.status().computed_step == 100, limit_s=40)
        world.until(
            lambda: world.masters.cancel(other.job.id, world.now_s) or other.status().state == "cancelled"
        )
    world.until(lambda: first.status().state == "finished", limit_s=40)
    assert first.rows() == toys.lockstep(scenario)
    world.until(lambda: later.status().state == "running", limit_s=10)
