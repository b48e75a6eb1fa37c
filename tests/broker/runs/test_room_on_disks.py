"""A run stores no more than the room that its admission found, or waits for room that nobody needs."""

from contextlib import closing

import pytest
from msgspec.structs import replace
from support import banded, stepping, toys
from support.front import SUPPLIERS, Cluster

from convoy.broker.storage.sqlite_store import Disk
from convoy.host.owner.config import Policy
from convoy.log.model import Batch, Put, Record
from convoy.scenario.model.definition import Scenario, StartFrom, Unit, Wire
from convoy.scenario.model.within import Within
from convoy.wire.formats import blocks
from convoy.wire.formats.records import RECORD_COST_BYTES, Kind
from convoy.wire.messages import requests as rq

LONG = toys.ring(["cedar"], 2000)
SLOW = toys.ring(SUPPLIERS, 400)


def cluster_with(**policy):
    cluster = Cluster()
    for name in "cedar-1", "cedar-2":
        cluster.start_host(name, toys.interface("cedar"), defaults=Policy(**policy))
    cluster.run(2)
    return cluster


def stored_bytes(machine, run):
    """As if no row could be packed."""
    records = [record for record, _ in machine.disk.platter.records[run].values()]
    rows = (blocks.unpack(each.data).rows for each in records if each.kind in (Kind.ROWS, Kind.DRAFT_ROWS))
    others = (each.data for each in records if each.kind not in (Kind.ROWS, Kind.DRAFT_ROWS))
    return sum(map(len, [*rows, *others])) + RECORD_COST_BYTES * len(records)


def room_bytes(cluster, run):
    return cluster["b1"].broker.cluster.directory.slot(run)[1].size_bytes


def finished_within_their_room(cluster, scenarios, **settings):
    runs = cluster.submit(scenarios, **settings)
    assert {status.state for status in cluster.finish(runs, 3000)} == {"finished"}
    cluster.run(2)
    for run in runs:
        assert room_bytes(cluster, run) / 10 < stored_bytes(cluster["b1"], run) <= room_bytes(cluster, run)
    return runs


@pytest.mark.parametrize("steps", [2000, 20_000])
@pytest.mark.parametrize("kind", ["plain", "one seat", "open", "one seat that warns"])
def test_a_long_run_fits(monkeypatch, kind, steps):  # bugs 5333 and 5335
    def advance(group, *arguments, advance=toys.ToyGroup.advance):
        count, rows = advance(group, *arguments)
        group.warned = {0: (1 << count) - 1} if count and "warns" in kind else {}
        return count, rows

    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    monkeypatch.setattr(stepping.Host, "is_open", kind == "open")
    cluster = cluster_with(seats=1 if "seat" in kind else None)
    finished_within_their_room(cluster, [toys.ring(["cedar"], steps)])


def test_so_does_one_that_takes_anothers_rows():  # bug 5333
    (parent,) = finished_within_their_room(cluster := cluster_with(), [LONG])
    finished_within_their_room(cluster, [replace(LONG, start_from=StartFrom(parent, 1900.0))])


def test_so_does_a_coupled_one(monkeypatch):
    monkeypatch.setattr(toys, "interface", lambda name, plain=toys.interface: banded.with_floats(plain(name)))
    units = {f"u{n}": Unit(f"{name}/toy", {"x0": 50 * n, "gain": 10}) for n, name in enumerate(SUPPLIERS)}
    wires = tuple(Wire(f"u{n}.y", f"u{(n + 1) % len(units)}.p") for n in range(len(units)))
    scenario = Scenario("ring", "ring.toml", 1.0, 2000.0, units, wires, within=Within(1e-5))
    finished_within_their_room(Cluster(), [scenario], scouts=True)


@pytest.mark.parametrize("seats", [None, 1])
@pytest.mark.parametrize("suppliers", [["cedar"], ["cedar", *SUPPLIERS * 6]])
def test_so_do_short_runs(suppliers, seats):  # bug 5334
    finished_within_their_room(cluster_with(seats=seats), [toys.ring(suppliers, 2)] * 3)


def test_a_real_store_takes_no_more_for_small_records_than_is_counted(tmp_path):
    with closing(Disk("a", tmp_path, None)) as disk:
        disk.open()
        for index in range(1, 101):
            record = Record(index, 1 << 40, Kind.ROWS, index << 32, bytes(100))
            disk.commit(Batch([Put(f"{'b' * 16}-{run}", record) for run in range(200)], {}, None))
    assert (tmp_path / "logs.sqlite").stat().st_size <= 100 * 200 * (100 + RECORD_COST_BYTES)


@pytest.fixture
def outgrown(monkeypatch):
    """A run so slow that each record has a row or two."""
    monkeypatch.setattr(stepping.Worker, "delay_s", 0.5)
    cluster = Cluster()
    (run,) = cluster.submit([SLOW])
    cluster.until(lambda: cluster["b1"].logs.stored_bytes(run) > room_bytes(cluster, run), 300)
    return cluster, run


def test_a_run_that_needs_more_waits_while_the_disks_have_none_to_spare(outgrown):  # bug 5760
    cluster, run = outgrown
    (other,) = cluster.submit([toys.ring(SUPPLIERS, 100)])
    for name in "b1", "b2":
        cluster[name].free_bytes = 10_000_000
    cluster.run(5)
    (waiting,) = cluster.status([run])
    assert (waiting.state, waiting.waiting_for) == ("stalled", ["b1", "b2"])
    assert "more disk than it was admitted with" in waiting.notes[0]
    assert cluster.finish([other])[0].state == "finished"
    cluster[waiting.master].kill()
    cluster[waiting.master].boot()
    cluster.run(10)
    stored = stored_bytes(cluster["b1"], run)
    cluster.run(30)
    assert cluster.status([run])[0].state == "stalled"
    assert stored_bytes(cluster["b1"], run) == stored
    cluster["b1"].free_bytes = 1 << 30
    assert cluster.finish([run])[0].state == "finished"
    assert cluster.rows(run) == toys.lockstep(SLOW)


def test_such_a_run_can_be_cancelled(outgrown):
    cluster, run = outgrown
    for machine in cluster.machines.values():
        machine.free_bytes = 10_000_000
    cluster.until(lambda: cluster.status([run])[0].state == "stalled")
    cluster.demand(rq.Cancel(run))
    assert cluster.finish([run])[0].state == "cancelled"
