"""The inputs that `convoy host replay` asks for, before and after their batch is archived."""

from array import array
from itertools import product

import pytest
from sim.archive.world import ArchivingCluster
from support import banded, toys
from support.archives import archived, await_archiving, damage, expire_rows
from support.front import SUPPLIERS, ring
from support.recovery import Recovered

from convoy.broker.runs import archived_log
from convoy.broker.runs.reading import Reader
from convoy.broker.upkeep import sealing
from convoy.master import runlog
from convoy.scenario.model.definition import Scenario, Unit, Wire
from convoy.scenario.model.within import Within
from convoy.wire.messages.saved_inputs import AskInputs
from convoy.wire.messages.verdicts import Judgement
from convoy.wire.trust.identity import Identity


def ask(cluster, run, first_step=1, unit="u1"):
    broker, host = cluster[cluster.live()[0]].broker, Identity("host", "birch", "birch-1")
    page = broker._tasks.spawn(broker._inputs.serve(host, AskInputs(run, unit, first_step)))
    cluster.until(lambda: page.done)
    return page.value


@pytest.mark.parametrize("is_archived", [False, True])
def test_a_host_gets_the_inputs_of_an_ended_run(is_archived):  # bug 2425
    cluster = ArchivingCluster()
    cluster.stores[0].fault = None if is_archived else "down"
    cluster.finish(runs := cluster.submit([ring(50)]))
    if is_archived:
        await_archiving(cluster)
    page = ask(cluster, runs[0])
    assert (page.problem, page.count) == ("", 50)


@pytest.mark.parametrize("source", ["log", "archive", "recovery"])
def test_a_host_gets_the_banded_inputs_of_the_step_that_failed(monkeypatch, source):  # bug 4520
    plain = toys.interface
    monkeypatch.setattr(toys, "interface", lambda name: banded.with_floats(plain(name)))
    units = {f"u{n}": Unit(f"{name}/toy", {"x0": 50 * n, "gain": 10}) for n, name in enumerate(SUPPLIERS)}
    units["u1"].parameters["error_at"] = 40
    wires = tuple(Wire(f"u{n}.y", f"u{(n + 1) % len(units)}.p") for n in range(len(units)))
    scenario = Scenario("ring", "ring.toml", 1.0, 50.0, units, wires, within=Within(1e-5))
    cluster = ArchivingCluster()
    cluster.stores[0].fault = "down" if source == "log" else None
    cluster.finish(runs := cluster.submit([scenario], scouts=True))
    if source != "log":
        await_archiving(cluster)
    if source == "recovery":
        cluster = Recovered(cluster, []).move_suppliers()
        cluster.run(2)
    monkeypatch.undo()
    page, given = ask(cluster, runs[0]), banded.accepted(scenario)
    assert (page.count, page.saved_count) == (40, 39)
    assert array("q", page.inputs)[1:].tolist() == [given["u1.p", step] for step in range(2, 41)]


@pytest.mark.parametrize("is_large", [False, True])
def test_an_archive_gives_the_pages_that_the_log_gave(monkeypatch, is_large):
    if is_large:
        monkeypatch.setattr(runlog, "_PART_BYTES", 20)
        monkeypatch.setattr(sealing, "PIECE_BYTES", 1)
        monkeypatch.setattr(archived_log, "_PAGE_BYTES", 1)
    cluster = ArchivingCluster()
    cluster.stores[0].fault = "down"
    cluster.finish(runs := cluster.submit([ring(20), ring(600)]))
    questions = list(product(runs, (1, 2, 20, 333, 600, 601), ("u0", "u1")))
    before = [ask(cluster, *each) for each in questions]
    assert any(page.beginning and page.count == 600 for page in before) and before[0].problem
    cluster.stores[0].fault = None
    await_archiving(cluster)
    assert [ask(cluster, *each) for each in questions] == before


def test_a_run_that_was_archived_without_its_exchange_is_not_said_never_to_have_begun(monkeypatch):
    monkeypatch.setattr(Reader, "read_exchange", lambda *_: b"")
    [run] = archived(cluster := ArchivingCluster(), [ring(50)])
    assert "earlier releases" in ask(cluster, run).problem


def test_nor_is_one_whose_exchange_is_damaged():
    [run] = archived(cluster := ArchivingCluster(), [ring(50)])
    damage(cluster.stores[0], "exchange")
    assert "damaged file" in ask(cluster, run).problem


def test_an_exchange_expires_with_the_rows():  # bug 3382
    archived(cluster := ArchivingCluster(), [ring(50)])
    assert any("exchange" in key for key in cluster.stores[0].objects)
    expire_rows(cluster, lambda case: Judgement())
    cluster.until(lambda: not any("exchange" in key for key in cluster.stores[0].objects))
