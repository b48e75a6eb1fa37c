"""A batch is accepted whole or not at all, once, whichever broker dies when."""

from collections import Counter

import pytest
import zstandard
from msgspec import msgpack, structs
from support import toys
from support.front import RIVAL, SUPPLIERS, Cluster, ring

from convoy.broker.upkeep.orphans import ORPHAN_S
from convoy.scenario.model.definition import Unit
from convoy.wire.formats.packed_batch import pack_scenarios
from convoy.wire.messages import requests as rq


def test_a_batch_runs_to_the_rows_of_lockstep():
    cluster = Cluster()
    scenarios = [toys.random_scenario(cluster.random, SUPPLIERS, 30, f"toy-{n}") for n in range(6)]
    runs = cluster.submit(scenarios, scouts=True)
    statuses = cluster.finish(runs)
    assert [(s.name, s.state, s.saved_step) for s in statuses] == [
        (s.name, "finished", 30) for s in scenarios
    ]
    assert [cluster.rows(run) for run in runs] == [toys.lockstep(scenario) for scenario in scenarios]


def test_one_bad_scenario_refuses_the_batch_and_stores_nothing():
    cluster = Cluster()
    bad = structs.replace(ring(), origin="bad.toml", units={"u0": Unit("ash/tyo")}, connections=())
    text = cluster.refusal(cluster.submission([ring()] * 20 + [bad]))
    assert text.startswith("bad.toml") and 'did you mean "ash/toy"' in text
    assert cluster.status() == []
    assert not any(machine.runs() for machine in cluster.machines.values())


@pytest.mark.parametrize(
    "packed",
    [
        b"",
        b"not zstd",
        zstandard.compress(b"\xc1"),
        zstandard.compress(msgpack.encode([[], []])),
        zstandard.compress(msgpack.encode([[[{"name": 3}, {}]], []])),
        zstandard.compress(msgpack.encode([[[ring(), {"cycle": 0}]], []])),
        zstandard.compress(msgpack.encode([[[ring(), {"cycle": 0}]], [[b"", b""]]])),
        zstandard.compress(b"\x91" * 100_000),
        zstandard.ZstdCompressor(write_content_size=False).compress(msgpack.encode([[[ring(), {}]], []])),
    ],
    ids=range(9),
)
def test_a_malformed_batch_is_refused(packed):
    assert Cluster().refusal(rq.Submit("key", packed))


def test_a_key_gives_one_batch_even_on_two_brokers_at_once():
    cluster = Cluster()
    request = cluster.submission([ring()] * 3)
    replies = [cluster.begin(request, name) for name in ("b1", "b2")]
    cluster.run(2)
    assert replies[0].value == replies[1].value == cluster.demand(request, "b3")
    runs = {run.id for run in replies[0].value.runs}
    assert {status.id for status in cluster.status()} == runs
    assert all(machine.runs() == runs for machine in cluster.machines.values())
    assert "other scenarios" in cluster.refusal(rq.Submit(request.key, pack_scenarios([ring()])))
    assert cluster.demand(request, who=RIVAL).batch != replies[0].value.batch


@pytest.mark.parametrize("seed", range(24))
def test_a_death_in_mid_submission_leaves_one_batch(seed):
    cluster = Cluster(seed, brokers=3 + seed % 2)
    request = cluster.submission([ring(3)] * 5)
    first = cluster.begin(request, "b2")
    cluster.run(0.005 * seed)
    victim = cluster[f"b{seed % 3 + 1}"]
    victim.kill(empty_disk=seed % 4 == 0)
    cluster.run(0.5)
    reply = cluster.demand(request)
    victim.boot()
    runs = [run.id for run in reply.runs]
    assert {status.state for status in cluster.finish(runs)} == {"finished"}
    assert [status.id for status in cluster.status()] == runs
    assert not first.done or first.value == reply or not first.value.refused


def test_logs_of_a_batch_that_was_never_committed_do_not_run_and_are_freed():
    cluster = Cluster(hosts=1)
    cluster.begin(cluster.submission([ring()] * 4), "b2")
    cluster.clock.run_until(lambda: cluster["b1"].runs(), 5, 0.001)
    cluster["b2"].kill()
    cluster.run(5)
    cluster["b2"].boot()
    assert cluster["b1"].runs() and cluster.status() == [] and not any(cluster.masters().values())
    cluster.until(lambda: not any(machine.runs() for machine in cluster.machines.values()), 2 * ORPHAN_S)


def test_submitting_works_with_one_broker_of_three_dead_and_not_with_two():
    cluster = Cluster()
    cluster["b1"].kill()
    cluster.run(3)
    started_s = cluster.now_s
    runs = cluster.submit([ring(3)] * 4)
    assert cluster.now_s - started_s < 0.2
    cluster.finish(runs)
    cluster["b2"].kill()
    reply = cluster.ask(cluster.submission([ring()]))
    assert not reply.refused and "b1, b2" in reply.text


def test_masters_are_even_and_replicas_are_on_different_machines():
    cluster = Cluster(brokers=8, machine_of=lambda name: f"m{int(name[1:]) % 4}")
    runs = cluster.submit([ring(1000)] * 16)
    assert set(Counter(status.master for status in cluster.status(runs)).values()) == {2}
    for run in runs:
        holders = [name for name, machine in cluster.machines.items() if run in machine.runs()]
        assert len({cluster.founders[name].machine for name in holders}) == len(holders) == 3


def test_no_broker_leads_only_one_of_the_cases_that_a_sweep_takes_in_turn():
    cluster, cases = Cluster(brokers=18), {}
    for number, status in enumerate(cluster.status(cluster.submit([ring(1000)] * 72))):
        cases.setdefault(status.master, set()).add(number % 2)
    assert min(map(len, cases.values())) > 1


def test_a_batch_must_fit_beside_what_is_promised_to_runs_under_way():
    cluster = Cluster()
    for machine in cluster.machines.values():
        machine.free_bytes = 50_000_000
    cluster.run(1)
    large = ring(500_000)  # 16 MB, and as much for drafts
    runs = cluster.submit([large])
    assert "do not fit" in cluster.refusal(cluster.submission([large]))
    assert "do not fit" in cluster.refusal(rq.Check(pack_scenarios([large])))
    cluster.demand(rq.Cancel(runs[0]))
    cluster.run(1)
    assert cluster.submit([large])


def test_a_full_broker_is_passed_over_while_others_have_room():
    cluster = Cluster(brokers=4)
    cluster["b2"].free_bytes = 0
    cluster.run(1)
    cluster.submit([ring()] * 4)
    assert not cluster["b2"].runs()


def test_a_run_that_no_host_could_ever_hold_is_refused():
    cluster = Cluster()
    cluster.start_host("cedar-1", toys.interface("cedar"), seats=1)
    cluster.run(5)
    assert "could never start" in cluster.refusal(cluster.submission([toys.ring(["cedar", "cedar"], 5)]))


def test_a_host_that_has_yet_to_dial_a_restarted_broker_is_not_called_absent():
    cluster = Cluster()
    cluster.hosts["ash-1"].blocked.add("b3")
    cluster["b3"].kill()
    cluster["b3"].boot()
    cluster.run(1)
    assert not cluster.demand(cluster.submission([ring()]), "b3").notes


def test_a_scenario_for_a_supplier_that_is_cut_off_is_accepted_and_stalls():
    cluster = Cluster()
    cluster.hosts["ash-1"].cut = True
    cluster.hosts["ash-1"].hang_up()
    cluster["b3"].kill(empty_disk=True)
    cluster["b3"].boot()
    reply = cluster.demand(cluster.submission([ring()]), "b3")
    assert "no connected host offers ash/toy" in reply.notes[0]
    cluster.run(6)
    assert [(s.state, s.waiting_for) for s in cluster.status()] == [("stalled", ["ash"])]
    cluster.hosts["ash-1"].cut = False
    assert cluster.finish([reply.batch])[0].state == "finished"


def test_hosts_that_disagree_do_not_rewrite_the_directory():
    cluster = Cluster()
    directory = cluster["b2"].broker.cluster.directory
    cluster.start_host("ash-2", structs.replace(toys.interface("ash"), sha256="1" * 64))
    cluster.run(2)
    version = directory.version
    for _ in range(3):
        cluster.hosts["ash-2"].hang_up()
        cluster.run(1)
    models = cluster.demand(rq.GetModels())
    assert directory.version == version
    assert (models.models[0].sha256, [older.sha256 for older in models.older]) == ("0" * 64, ["1" * 64])
    cluster.hosts["ash-1"].kill()
    cluster.run(1)
    assert cluster.demand(rq.GetModels()).models[0].sha256 == "1" * 64
    assert directory.version == version + 1


@pytest.mark.parametrize(("free_batches", "accepted"), [(1.5, 1), (2.5, 2)])
def test_two_batches_at_once_are_not_both_promised_the_same_room(free_batches, accepted):
    cluster, scenario = Cluster(), ring(10_000_000)
    size_bytes = 2.03 * cluster.demand(rq.Check(pack_scenarios([scenario]))).result_bytes  # with drafts
    for machine in cluster.machines.values():
        machine.free_bytes = int(free_batches * size_bytes)
    cluster.run(1)
    replies = [cluster.begin(cluster.submission([scenario]), name) for name in ("b1", "b2")]
    cluster.until(lambda: all(reply.done for reply in replies))
    refusals = [reply.value for reply in replies if isinstance(reply.value, rq.Failure)]
    assert len(cluster.status()) == accepted == 2 - len(refusals)
    assert all(each.refused and "do not fit" in each.text for each in refusals)


@pytest.mark.parametrize(
    ("free_batches", "gap_days", "retention_days", "nights"),
    [(8, 0, None, 1), (8, 1, None, 4), (8, 1, 30, 4), (8, 1, 3, None), (20, 1, None, None)],
)
def test_a_submission_warns_of_the_nights_that_the_disks_have_left(
    free_batches, gap_days, retention_days, nights
):
    cluster, scenario = Cluster(), ring(10_000_000)
    size_bytes = 2.03 * cluster.demand(rq.Check(pack_scenarios([scenario]))).result_bytes  # with drafts
    for machine in cluster.machines.values():
        machine.free_bytes = int(free_batches * size_bytes)
        machine.broker.cluster.directory.retention_days = retention_days
    for _ in range(3):
        cluster.unix_offset_s += gap_days * 86_400
        cluster.run(8)
        notes = cluster.demand(cluster.submission([scenario], scouts=False)).notes
    warned = [note.split("full after ")[1].split()[0] for note in notes if "may be full" in note]
    assert warned == [str(nights)] * (nights is not None)
