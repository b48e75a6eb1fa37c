"""The runs of a large batch wait without logs, and each is admitted once, in fair shares."""

from collections import Counter

import pytest
from msgspec.structs import replace
from support import toys
from support.front import CUSTOMER, OPERATOR, RIVAL, SUPPLIERS, Cluster, Host, batch_of, ring
from support.restores import back_up, cut, reboot, with_known_hosts

from convoy.broker.admission.shares import Claim, Shares
from convoy.broker.directory.backlog import Stage
from convoy.broker.runs import memory_budget
from convoy.log.model import DIRECTORY
from convoy.scenario.model import limits
from convoy.wire.formats.packed_batch import pack_scenarios
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.hosting import Offer
from convoy.wire.trust.identity import Identity

COLLEAGUE = Identity("customer", CUSTOMER.company, "cleo")


@pytest.fixture(autouse=True)
def small_limits(monkeypatch):
    for name, value in {
        "submit.submission._LEAST_AT_ONCE": 2,
        "submit.submission._MOST_AT_ONCE": 2,
        "submit.resolving._PART_RUNS": 7,
        "admission.admitter.QUEUE_RUNS": 1,
    }.items():
        monkeypatch.setattr(f"convoy.broker.{name}", value)


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def cases(count, steps=3):
    return [replace(toys.ring(SUPPLIERS, steps, x0=number), name=f"case {number}") for number in range(count)]


def held(cluster, runs):
    return sorted(set(runs) & set().union(*(machine.runs() for machine in cluster.machines.values())))


def states(cluster, runs, who=CUSTOMER):
    return Counter(status.state for status in cluster.status(runs, who=who))


def test_runs_get_their_logs_only_as_they_start_and_have_the_rows_of_lockstep():
    cluster, scenarios = Cluster(), cases(30)
    cut(cluster, ["birch-1"])
    runs = cluster.submit(scenarios)
    cluster.run(10)
    assert len(held(cluster, runs)) == 3
    last = cluster.status(runs[-1:])[0]
    assert (last.name, last.state, last.saved_step) == ("case 29", "queued", -1)
    assert "lack a host of birch" in last.notes[0]
    assert cluster.demand(rq.GetJob(runs[-1])).job.plan.name == "case 29"
    assert cluster.demand(rq.GetRows(runs[-1])) == rq.Rows([], 0, ended=False)
    assert cluster.refusal(rq.GetJob(runs[-1]), who=RIVAL)
    cut(cluster, ["birch-1"], False)
    assert [(s.name, s.state) for s in cluster.finish(runs)] == [(s.name, "finished") for s in scenarios]
    assert [cluster.rows(run) for run in runs] == [toys.lockstep(scenario) for scenario in scenarios]


def test_the_admitted_queue_grows_while_runs_start_quickly():
    cluster, queued = Cluster(), []
    runs = cluster.submit(cases(60))
    while len(held(cluster, runs)) < 60:
        before = len(held(cluster, runs))
        cluster.run(0.1)
        queued.append(len(held(cluster, runs)) - before)
    assert 3 < max(queued) <= 9  # three at first


def test_a_summary_counts_what_it_does_not_list_and_a_deletion_frees_all():
    cluster, scenarios = Cluster(), cases(40)
    scenarios[3] = toys.ring(SUPPLIERS, 3, error_at=2)
    batch = batch_of(runs := cluster.submit(scenarios))
    cluster.until(lambda: len(held(cluster, runs)) > 10 and "failed" in states(cluster, runs[3:4]))
    assert "have yet to start" in cluster.refusal(rq.Delete(batch))
    cluster.demand(rq.Pause(batch))
    cluster.run(10)
    summary = cluster.demand(rq.GetStatus([batch], summary=True))
    (unlisted,) = summary.unlisted
    assert Counter(unlisted.counts) + Counter(s.state for s in summary.runs) == states(cluster, runs)
    assert runs[3] in [s.id for s in summary.runs] and "finished" not in [s.state for s in summary.runs]
    unfinished = {s.id for s in cluster.status(held(cluster, runs)) if s.state != "finished"}
    assert {s.id for s in summary.runs} == unfinished and unlisted.counts["finished"]
    assert "ada has paused" in unlisted.waits_for
    logs = held(cluster, runs)
    assert {s.state for s in cluster.demand(rq.Cancel(batch)).runs} == {"finished", "failed", "cancelled"}
    cluster.demand(rq.Pause(batch, resumes=True))
    cluster.run(5)
    assert held(cluster, runs) == logs and cluster.rows(runs[-1]) == []
    assert cluster.demand(rq.Delete(batch)).text == "deleted 40 runs"
    cluster.run(2)
    assert not any(machine.runs() for machine in cluster.machines.values())


def test_a_pause_holds_the_runs_that_have_logs_too_and_outlasts_a_restart():
    cluster = Cluster()
    cut(cluster, ["birch-1"])
    batch = batch_of(runs := cluster.submit(cases(9)))
    cluster.run(2)
    for request in rq.Pause(batch), rq.Cancel(batch):
        assert "--not-mine" in cluster.refusal(request, who=COLLEAGUE)
    cluster.demand(rq.Pause(batch, not_mine=True), who=COLLEAGUE)
    cluster.run(1)
    cut(cluster, ["birch-1"], False)
    cluster.run(5)
    reboot(cluster, ["b1"])
    cluster.run(10)
    assert all(s.state == "queued" and "cleo has paused" in s.notes[0] for s in cluster.status(runs))
    assert not any(host.agent.copies for host in cluster.hosts.values())
    assert cluster.demand(rq.Cancel(runs[0])).runs[0].state == "cancelled"
    cluster.demand(rq.Pause(batch, resumes=True))
    assert {status.state for status in cluster.finish(runs[1:])} == {"finished"}


@pytest.mark.parametrize("fails_over", [False, True])
def test_a_pause_frees_the_hosts_and_seats_of_a_run_under_way_which_later_queues_for_them(fails_over):
    cluster, (scenario,) = Cluster(hosts=0), cases(1, 400)
    for supplier in SUPPLIERS:
        cluster.start_host(f"{supplier}-1", toys.interface(supplier), seats=1)
    cluster.run(6)
    first, second = ([cluster.demand(cluster.submission([scenario], scouts=False)).runs[0].id] for _ in "12")
    cluster.until(lambda: cluster.status(first)[0].computed_step > 20)
    cluster.demand(rq.Pause(batch_of(first)))
    if fails_over:
        reboot(cluster, [cluster.status(first)[0].master])
    cluster.until(lambda: cluster.status(second)[0].computed_step > 20)
    (paused,) = cluster.status(first)
    assert paused.state == "queued" and paused.computed_step < 200 and "has paused" in paused.notes[0]
    assert {t.place.run for host in cluster.hosts.values() for t in host.agent.copies.values()} == {*second}
    cluster.demand(rq.Pause(batch_of(first), resumes=True))
    cluster.run(2)
    assert list(cluster["b1"].broker.cluster.directory.seats) == second
    assert {status.state for status in cluster.finish(first + second)} == {"finished"}
    assert cluster.rows(first[0]) == toys.lockstep(scenario)


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_cancelled_run_leaves_no_snapshots(is_paused):  # bug 1710
    cluster = Cluster()
    runs = [cluster.demand(cluster.submission(cases(1, 4000), scouts=False)).runs[0].id]
    cluster.until(lambda: cluster.vault)
    cluster.demand(rq.Pause(batch_of(runs), resumes=not is_paused))
    cluster.run(10)
    cluster.demand(rq.Cancel(runs[0]))
    cluster.run(10)
    assert not cluster.vault


def test_a_run_that_is_cancelled_while_its_hosts_are_away_leaves_no_snapshots():
    cluster = Cluster()
    runs = [cluster.demand(cluster.submission(cases(1, 4000), scouts=False)).runs[0].id]
    cluster.until(lambda: cluster.vault)
    cluster.demand(rq.Pause(batch_of(runs)))
    cluster.run(10)
    cut(cluster, list(cluster.hosts))
    cluster.demand(rq.Cancel(runs[0]))
    cluster.run(10)
    cut(cluster, list(cluster.hosts), False)
    cluster.run(30)
    assert not cluster.vault


def test_waiting_runs_reserve_disk_and_pin_their_builds():
    cluster = Cluster()
    for machine in cluster.machines.values():
        machine.free_bytes = 50_000_000
    cluster.run(1)
    assert "do not fit" in cluster.refusal(cluster.submission(cases(200, 4_000)))
    small = toys.ring(["ash"], 2)
    cut(cluster, ["birch-1"])
    batch = batch_of(cluster.submit([small, small, *cases(100, 4_000)]))  # 32 MB
    cluster.demand(rq.Pause(batch))
    cluster.run(5)
    assert "do not fit" in cluster.refusal(cluster.submission([ring(500_000)]))
    assert all(machine.broker._pinning._by_supplier["birch"] for machine in cluster.machines.values())
    cluster.demand(rq.Cancel(batch))
    cluster.run(5)
    assert not any(machine.broker._pinning._by_supplier for machine in cluster.machines.values())
    assert cluster.submit([ring(500_000)])


def test_a_fault_in_the_last_case_refuses_the_batch_and_too_many_cases_are_refused_at_once():
    cluster, bad = Cluster(), replace(toys.ring(SUPPLIERS, 3, x0=0.5), origin="last.toml")
    assert cluster.refusal(cluster.submission([*cases(30), bad])).startswith("last.toml: units.u1")
    assert not any(machine.runs() for machine in cluster.machines.values())
    with pytest.raises(Exception, match="1 to 100,000"):
        pack_scenarios([bad] * (limits.SCENARIOS + 1))


def test_waiting_runs_outlive_every_broker_that_accepted_them():
    cluster, scenarios = Cluster(), cases(20)
    batch = batch_of(runs := cluster.submit(scenarios))
    cluster.demand(rq.Pause(batch))
    for old, new in ("b1", "b4"), ("b2", "b5"), ("b3", "b6"):
        cluster.demand(
            admin.AddBroker(new, f"{new}:443", new),
            new.replace("4", "3").replace("5", "4").replace("6", "5"),
            OPERATOR,
        )
        cluster.start_machine(new)
        cluster.demand(admin.RemoveBroker(old), old, OPERATOR)
        cluster.until(lambda old=old, new=new: old in cluster[new].broker.cluster.directory.removed)
        cluster[old].kill(empty_disk=True)
    cluster.demand(rq.Pause(batch, resumes=True))
    cluster.finish(runs)
    assert cluster.rows(runs[-1]) == toys.lockstep(scenarios[-1])


def test_an_opened_log_that_no_broker_has_is_a_loss_and_does_not_begin_again():
    cluster = Cluster()
    cluster.finish(runs := cluster.submit(cases(5)))
    cut(cluster, cluster.hosts)
    cluster.run(5)
    images = back_up(cluster)
    for image in images.values():
        del image.heads[runs[-1]], image.records[runs[-1]]
    for name, machine in cluster.machines.items():
        machine.kill()
        machine.disk.swap_with_memory(images[name])
    for machine in cluster.machines.values():
        machine.boot()
    cluster.run(10)
    assert any(runs[-1] in loss for loss in cluster["b1"].logs.losses)


def test_a_waiting_run_names_brokers_while_they_have_halted():
    cluster = Cluster()
    cut(cluster, ["birch-1"])
    runs = cluster.submit(cases(8))
    cluster.run(5)
    images = back_up(cluster)
    for image in images.values():
        del image.heads[runs[0]], image.records[runs[0]]
    reboot(cluster, list(images), images)
    cluster.until(lambda: cluster["b1"].logs.losses)
    (last,) = cluster.demand(rq.GetStatus(runs[-1:]), "b1").runs
    assert (last.state, last.saved_step, last.waiting_for) == ("stalled", None, ["b1", "b2", "b3"])


def test_logs_whose_admission_the_directory_has_lost_halt_the_brokers_and_are_not_made_twice():
    (cluster, _), scenarios = with_known_hosts(brokers=5), cases(12)
    batch = batch_of(runs := cluster.submit(scenarios))
    cluster.demand(rq.Pause(batch))
    cluster.run(3)
    before = back_up(cluster)
    cluster.demand(rq.Pause(batch, resumes=True))
    cluster.finish(runs)
    cluster.run(5)
    images = back_up(cluster)
    for name, image in images.items():  # as if the brokers with its newest entries were gone
        image.heads[DIRECTORY] = before[name].heads[DIRECTORY]
    reboot(cluster, list(images), images)
    cluster.until(lambda: cluster["b1"].logs.losses)
    cluster.run(60)
    for name, image in back_up(cluster).items():
        assert cluster[name].logs.losses
        assert all(image.records.get(run) == images[name].records.get(run) for run in runs)


@pytest.mark.parametrize(("share", "at_once"), [(1, 2), (3, 2), (3, 512)])
def test_companies_get_places_by_their_shares_whatever_their_priorities(share, at_once, monkeypatch):
    monkeypatch.setattr("convoy.broker.submit.submission._MOST_AT_ONCE", at_once)
    least, most = 0.8 * share, 1.25 * share
    cluster = Cluster(hosts=0)
    for supplier in SUPPLIERS:
        cluster.start_host(f"{supplier}-1", toys.interface(supplier), seats=8)
    cluster.run(6)
    cluster.demand(admin.SetShare(RIVAL.company, share), who=OPERATOR)
    own = [
        run.id for run in cluster.demand(cluster.submission(cases(200, 20), priority=1000, scouts=False)).runs
    ]
    rivals = cluster.submit(cases(200, 20), who=RIVAL)
    cluster.run(40)
    assert least < states(cluster, rivals, RIVAL)["finished"] / states(cluster, own)["finished"] < most


def test_a_brokers_memory_goes_by_shares_whatever_the_priorities():
    room, size_bytes = memory_budget.MemoryBudget(), memory_budget.BUDGET_BYTES // 8
    room.shares, held = {"b": 3.0}, []
    for company, priority in ("a", 1000), ("b", 0):
        for n in range(100):
            claim = memory_budget.Claim(
                True, -priority, 0.0, company, n, f"{company}{n}", size_bytes, (company, "")
            )
            held += [claim.run] * room.ask(claim, 0.0)
    for _ in range(40):
        room.leave(held.pop(0))
        held += room.review(lambda run: False, 0.0)[1]
    assert Counter(run[0] for run in held) == {"a": 2, "b": 6}


def test_the_least_use_goes_first_then_priority_in_a_company_then_the_person():
    def waiting(claim, supplier):
        return claim._replace(needs=frozenset([supplier]), first_waiting=lambda count, _: [*range(count)])

    def counts(claims):
        return {batch: len(runs) for batch, runs in shares.deal(claims, {}, 100)}

    def order(*claims):
        return counts([waiting(each._replace(asking={"ash": 100}), "ash") for each in claims])

    shares = Shares()
    ada, cleo, bob = (
        Claim(n, c, n, 0, 9, {}) for c, n in [("korvath", "ada"), ("korvath", "cleo"), ("rival", "bob")]
    )
    shares.note([ada], 10.0)
    assert order(ada._replace(priority=1000), bob) == {"bob": 100}
    assert order(ada, cleo) == {"cleo": 100}
    assert order(ada._replace(priority=1), cleo._replace(started=0)) == {"ada": 100, "cleo": 1}
    assert counts([waiting(ada, "birch"), bob._replace(asking={"ash": 100})]) == {"ada": 100}


def test_builds_that_only_a_large_batchs_first_runs_use_stay_pinned_until_those_end():  # bug 2050
    cluster = Cluster()
    runs = cluster.submit([ring(4000), *[toys.ring(["ash"], 4000)] * 30])
    cluster.demand(rq.Pause(batch_of(runs)))
    cluster.run(5)
    assert all("birch" in machine.broker._pinning.suppliers for machine in cluster.machines.values())
    cluster.demand(rq.Cancel(runs[0]))
    cluster.run(5)
    assert all(machine.broker._pinning.suppliers == {"ash"} for machine in cluster.machines.values())


@pytest.mark.parametrize("reboots", [False, True])
def test_runs_that_have_lost_their_majority_hold_up_no_others(monkeypatch, reboots):  # bug 2203
    monkeypatch.setattr("convoy.broker.submit.submission._MOST_AT_ONCE", 40)
    cluster = Cluster(brokers=6)
    runs = cluster.submit(cases(50))
    stranded = [run for run in runs if run in cluster["b5"].runs() & cluster["b6"].runs()]
    for name in "b5", "b6":
        cluster[name].kill()
    if reboots:
        reboot(cluster, ["b5"])
    cluster.run(10)
    rivals = cluster.submit(cases(10, 4000), who=RIVAL)
    cluster.run(10)
    assert len(stranded) > 4
    assert states(cluster, runs) == {"stalled": len(stranded), "finished": 50 - len(stranded)}
    assert states(cluster, rivals, RIVAL) == {"running": 10}


def test_a_run_with_costly_steps_takes_the_place_of_one_core(monkeypatch):  # bug 2058
    offers = Host.offers
    monkeypatch.setattr(
        Host, "offers", lambda host: [replace(each, step_cost_s=0.2) for each in offers(host)]
    )
    cluster = Cluster(hosts=0)
    for supplier in SUPPLIERS:
        cluster.start_host(f"{supplier}-1", toys.interface(supplier), cores=4.0)
    cluster.run(6)
    runs = [run for _ in range(6) for run in cluster.submit(cases(1, 4000))]
    cluster.run(5)
    assert states(cluster, runs) == {"running": 4, "queued": 2}


def with_a_second_model(steps, **limits):
    cluster, free = Cluster(hosts=0), toys.ring(SUPPLIERS, steps)
    cluster.start_host("ash-1", toys.interface("ash"), **limits)
    cluster.start_host("ash-2", replace(toys.interface("ash"), name="free"))
    cluster.start_host("birch-1", toys.interface("birch"))
    free.units["u0"] = replace(free.units["u0"], model="ash/free")
    cluster.run(6)
    return cluster, free


def test_a_queue_for_one_models_seats_holds_up_no_batch_of_another_model():  # bug 2058
    cluster, free = with_a_second_model(4000, seats=1)
    cluster.submit(cases(100, 20))
    runs = cluster.submit([free] * 10)
    cluster.run(15)
    assert states(cluster, runs) == {"running": 10}


def test_an_absent_supplier_holds_up_only_those_runs_of_a_batch_that_use_it():  # bug 2202
    cluster = Cluster()
    cut(cluster, ["birch-1"])
    runs = cluster.submit([*cases(10), *[toys.ring(["ash"], 3)] * 5])
    cluster.run(60)
    assert states(cluster, runs[10:]) == {"finished": 5}


@pytest.mark.parametrize("lack", ["seat", "host"])
def test_runs_that_lack_one_model_get_few_logs_and_hold_up_no_others_of_their_batch(lack):  # bug 2202
    cluster, free = with_a_second_model(3, seats=1)
    holder = cluster.submit(cases(1, 100_000))
    cluster.run(3)
    cut(cluster, ["ash-1"], lack == "host")
    runs = cluster.submit([each for case in cases(25) for each in (case, free)])
    cluster.finish(runs[1::2], 60)
    cluster.run(35)
    assert len(held(cluster, runs[::2])) <= 9  # the longest queue
    cut(cluster, ["ash-1"], False)
    cluster.demand(rq.Cancel(holder[0]))
    assert {status.state for status in cluster.finish(runs)} == {"finished"}


def test_a_waiting_run_blames_no_absent_supplier_that_it_does_not_use():  # bug 2202
    cluster = Cluster(hosts=0)
    for supplier in SUPPLIERS:
        cluster.start_host(f"{supplier}-1", toys.interface(supplier), seats=1)
    cluster.run(6)
    cut(cluster, ["birch-1"])
    runs = cluster.submit([toys.ring(["ash"], 100_000), *cases(1)] * 15)
    cluster.run(15)
    assert ["birch" in status.notes[0] for status in cluster.status(runs[-2:])] == [False, True]


def test_a_short_closing_fails_no_waiting_run(monkeypatch):  # bug 2340
    cluster = Cluster()
    runs = cluster.submit(cases(30))
    cluster.finish(runs[:2])
    with monkeypatch.context() as closing:
        closing.setattr(cluster.hosts["birch-1"], "refusal", lambda *_, **__: "toy is closed to you")
        cluster.run(3)
    assert Counter(status.error for status in cluster.finish(runs)) == {None: 30}


def test_a_lasting_closing_fails_a_whole_batch_after_one_wait(monkeypatch):  # bug 2340
    monkeypatch.setattr("convoy.master.placement.refusals.PATIENCE_S", 20.0)
    cluster = Cluster()
    cluster.hosts["birch-1"].refusal = lambda *_, **__: "toy is closed to you"
    runs, reason = cluster.submit(cases(40)), "birch refused the run: toy is closed to you."
    cluster.run(15)
    (first,) = cluster.status(runs[:1])
    assert (first.state, first.waiting_for) == ("stalled", ["birch"]) and reason in " ".join(first.notes)
    assert len(held(cluster, runs)) <= 9 and not any(host.agent.copies for host in cluster.hosts.values())
    assert Counter(status.error for status in cluster.finish(runs, 45)) == {reason: 40}


def test_a_refusal_that_overtakes_its_hosts_offer_fails_no_run(monkeypatch):  # bug 2700
    cluster = Cluster()
    host, send = cluster.hosts["birch-1"], cluster.hosts["birch-1"].send
    host.send = lambda to, message: cluster.clock.after(2 * isinstance(message, Offer), send, to, message)
    with monkeypatch.context() as probing_again:
        probing_again.setattr(host, "offers", list)
        probing_again.setattr(host, "refusal", lambda *_, **__: "this host does not offer you toy")
        host.agent.offer()
        runs = cluster.submit(cases(1))
        cluster.run(5)
    host.agent.offer()
    assert [status.error for status in cluster.finish(runs)] == [None]


@open_bug("bug 2341: a run's members are final before it has any data")
def test_a_run_whose_members_die_as_it_is_admitted_goes_to_other_brokers():
    cluster = Cluster(brokers=6)
    runs, directory = cluster.submit(cases(60)), cluster["b1"].broker.cluster.directory

    def just_admitted():
        admitted = (run for run in runs if directory.stage(run) is Stage.ADMITTED)
        theirs = (run for run in admitted if {"b5", "b6"} <= set(directory.slot(run)[1].members))
        return [run for run in theirs if not any(m.logs.saved_index(run) for m in cluster.machines.values())]

    cluster.clock.run_until(just_admitted, 60, 0.001)
    run = just_admitted()[0]
    for name in "b5", "b6":
        cluster[name].kill()
    cluster.run(60)
    assert [(each.state, each.notes) for each in cluster.status([run])] == [("finished", [])]


def test_no_more_waiting_runs_are_accepted_than_the_smallest_site_has_room_for():  # bug 2342
    cluster = Cluster(brokers=9, sites="aaaabbbbc")
    cluster["b9"].free_bytes = 50_000_000
    cut(cluster, ["birch-1"])
    cluster.run(6)
    cluster.submit(cases(100, 4_000))  # 32 MB
    cluster.run(2)
    assert isinstance(cluster.ask(cluster.submission(cases(100, 4_000))), rq.Failure)


def test_waiting_runs_reserve_no_room_on_a_full_disk_in_place_of_the_others():  # bug 2342
    cluster = Cluster(brokers=6)
    for name, machine in cluster.machines.items():
        machine.free_bytes = 50_000_000 if name < "b4" else 2_000_000
    cut(cluster, ["birch-1"])
    cluster.run(6)
    cluster.submit(cases(100, 4_000))  # 32 MB
    cluster.run(2)
    assert isinstance(cluster.ask(cluster.submission(cases(80, 4_000))), rq.Failure)
    assert cluster.submit(cases(40, 4_000))


def test_a_broker_keeps_no_ended_run_in_memory():  # bug 2343
    cluster = Cluster()
    cluster.finish(runs := cluster.submit(cases(30)))
    cluster.run(10)
    reboot(cluster, ["b1"])
    cluster.run(10)
    assert cluster["b1"].logs.awake() == [DIRECTORY] and cluster["b1"].runs() >= {*runs}


def test_a_suppliers_full_hosts_hold_up_only_those_runs_of_a_batch_that_use_it():  # bug 3227
    cluster = Cluster()
    places = cluster.hosts["birch-1"].agent.places
    places.review = lambda *_: ()  # it grants no place
    runs = cluster.submit([*cases(25), *[toys.ring(["ash"], 3)] * 5])
    cluster.run(60)
    assert states(cluster, runs[25:]) == {"finished": 5}
    assert len(held(cluster, runs[:25])) <= 9
    del places.review
    assert {status.state for status in cluster.finish(runs)} == {"finished"}


def test_a_closed_model_holds_up_no_runs_of_the_other_models_in_its_loop():  # bug 3227
    cluster, loop = Cluster(), toys.ring(["ash", "ash"], 3)
    loop.units["u0"] = replace(loop.units["u0"], model="ash/shut")
    host = cluster.hosts["ash-1"]
    (toy,) = host.offers()
    host.offers = lambda: [toy, replace(toy, interface=replace(toy.interface, name="shut"))]
    host.closes = lambda _, spec: tuple({"shut"} & {unit.model for unit in spec.units})
    host.refusal = lambda who, spec, *_, **__: "closed" if host.closes(who, spec) else None
    host.agent.offer()
    cluster.run(6)
    runs = cluster.submit([*[loop] * 25, *[toys.ring(["ash"], 3)] * 5])
    cluster.run(60)
    assert states(cluster, runs[25:]) == {"finished": 5}
    assert len(held(cluster, runs[:25])) <= 9


@pytest.mark.parametrize("is_closed", [True, False], ids=["closed", "cut off"])
def test_stalled_runs_under_way_do_not_pass_another_suppliers_seat_between_them(is_closed):  # bug 3226
    cluster, _ = with_a_second_model(3, seats=1)
    host, begun = cluster.hosts["birch-1"], []
    for _ in range(2):
        begun += cluster.submit(cases(1, 2000))
        while cluster.status(begun[-1:])[0].saved_step in (None, -1):
            cluster.run(0.1)
        cluster.demand(rq.Pause(batch_of(begun[-1:])))
    (holder,) = cluster.submit(cases(1, 100_000))
    cluster.run(3)
    for run in begun:
        cluster.demand(rq.Pause(batch_of([run]), resumes=True))
    cluster.run(3)
    host.refusal = lambda *_, **__: "toy is closed to you"
    cut(cluster, ["birch-1"], not is_closed)
    cluster.demand(rq.Cancel(holder))
    sound = cluster.submit([toys.ring(["ash"], 3)] * 5)
    cluster.run(50)
    assert states(cluster, sound) == {"finished": 5}
    assert states(cluster, begun) == {"stalled": 2}
    del host.refusal
    cut(cluster, ["birch-1"], False)
    cluster.finish(begun)
    assert [cluster.rows(run) for run in begun] == [toys.lockstep(cases(1, 2000)[0])] * 2


def test_a_reboot_of_all_reads_only_the_ended_logs_that_receipts_name(monkeypatch):  # bug 2343
    monkeypatch.setattr("convoy.broker.restore.receipts._RUNS", 1)
    monkeypatch.setattr("convoy.broker.restore.receipts._OTHER_RUNS", 1)
    monkeypatch.setattr("convoy.log.scrub.Scrub.poll", lambda scrub: None)
    cluster, read = Cluster(), []
    cluster.finish(cluster.submit(cases(30)))
    cluster.run(15)
    for machine in cluster.machines.values():
        machine.disk.head = lambda log, head=machine.disk.head: read.append(log) or head(log)
    reboot(cluster, list(cluster.machines))
    cluster.run(70)
    assert cluster.finish(cluster.submit([ring()]))[0].state == "finished"
    assert len(set(read)) <= len(cluster.machines)
