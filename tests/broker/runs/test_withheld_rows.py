"""Rows that 0.6.0 had saved, and then withheld as a replay contradicted them, stay withheld."""

import pytest
from msgspec import msgpack
from support import toys
from support.front import Cluster, batch_of, ring

from convoy.wire.formats.records import Kind
from convoy.wire.messages import requests as rq

STEPS = 300
DISPUTE = {
    "group": 0, "unit": 0, "first_step": 11, "last_step": 12, "copy": "c2", "host": "ash-1",
    "restored": False, "against": "c1", "rivals": None, "verdict": None,
}  # fmt: skip


def paused_with(difference):
    cluster = Cluster()
    [run] = cluster.submit([ring(STEPS)])
    cluster.until(lambda: cluster["b1"].logs.last_mark(run, Kind.ROWS) > 20)
    cluster.demand(rq.Pause(batch_of([run])))
    cluster.run(3)
    [logs] = (each.logs for each in cluster.machines.values() if each.logs.leads(run))
    places = msgpack.decode(logs.last(run, Kind.PLACES).data) | {"differences": [difference]}
    places.pop("confirmed_step", None)
    logs.append(run, Kind.PLACES, 0, msgpack.encode(places))
    cluster.run(1)
    return cluster, run


@pytest.mark.parametrize("verdict", [None, "model"])
@pytest.mark.parametrize("resumes", [False, True])
def test_they_are_not_served_while_the_run_lasts_or_once_it_has_ended_badly(verdict, resumes):  # bug 5280
    cluster, run = paused_with(DISPUTE | {"verdict": verdict})
    assert cluster.status([run])[0].served_step == 10 and len(cluster.rows(run)) == 11
    if resumes:
        cluster.demand(rq.Pause(batch_of([run]), resumes=True))
        cluster.run(2)
        assert len(cluster.rows(run)) == 11
    cluster.demand(rq.Cancel(run))
    [end] = cluster.finish([run])
    assert end.served_step == 10 < end.saved_step and len(cluster.rows(run)) == 11


def test_a_run_that_finishes_after_all_has_all_its_rows():
    cluster, run = paused_with(DISPUTE)
    cluster.demand(rq.Pause(batch_of([run]), resumes=True))
    assert cluster.finish([run])[0].state == "finished" and cluster.rows(run) == toys.lockstep(ring(STEPS))


@pytest.mark.parametrize("other", [{"verdict": "outvoted"}, {"restored": True}, {"copy": ""}])
def test_other_differences_withhold_nothing(other):
    cluster, run = paused_with(DISPUTE | other)
    assert len(cluster.rows(run)) > 20
