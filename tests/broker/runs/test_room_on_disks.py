"""A run stores no more than the room that its admission found."""

import pytest
from msgspec.structs import replace
from support import toys
from support.front import Cluster

from convoy.host.owner.config import Policy
from convoy.scenario.model.definition import StartFrom
from convoy.wire.formats import blocks
from convoy.wire.formats.records import Kind

LONG = toys.ring(["cedar"], 2000)
UNCOUNTED_DRAFTS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5333: drafts take room")


def cluster_with(**policy):
    cluster = Cluster()
    for name in "cedar-1", "cedar-2":
        cluster.start_host(name, toys.interface("cedar"), defaults=Policy(**policy))
    cluster.run(2)
    return cluster


def records(cluster, run):
    return [record for record, _ in cluster["b1"].disk.platter.records[run].values()]


def row_bytes(cluster, run):
    """Without compression, as admission counts them."""
    own = (each for each in records(cluster, run) if each.kind in (Kind.ROWS, Kind.DRAFT_ROWS))
    return sum(len(blocks.unpack(each.data).rows) for each in own)


def finished(cluster, scenarios):
    """The room that was found for each run."""
    runs = cluster.submit(scenarios)
    room_bytes = {run: cluster["b1"].broker.cluster.directory.slot(run)[1].size_bytes for run in runs}
    cluster.finish(runs)
    cluster.run(2)
    return room_bytes


@pytest.mark.parametrize("seats", [None, pytest.param(1, marks=UNCOUNTED_DRAFTS)])
def test_a_long_runs_rows_fit(seats):
    cluster = cluster_with(seats=seats)
    ((run, room_bytes),) = finished(cluster, [LONG]).items()
    assert row_bytes(cluster, run) <= room_bytes


@UNCOUNTED_DRAFTS
def test_so_do_those_that_a_run_takes_from_another():
    cluster = cluster_with()
    (parent,) = finished(cluster, [LONG])
    ((run, room_bytes),) = finished(cluster, [replace(LONG, start_from=StartFrom(parent, 1900.0))]).items()
    assert row_bytes(cluster, run) <= room_bytes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5334: only rows and jobs are counted")
def test_so_do_a_short_runs_other_records():
    cluster = cluster_with()
    ((run, room_bytes),) = finished(cluster, [toys.ring(["cedar"], 2)]).items()
    assert sum(len(each.data) for each in records(cluster, run)) <= room_bytes
