"""A run's name stands for its submitter's newest run so named, however many runs have come since."""

import pytest
from msgspec.structs import replace
from support.front import CUSTOMER, RIVAL, Cluster, ring
from support.simulated_client import SimulatedClient

from convoy.broker.api import customers
from convoy.errors import Refused
from convoy.wire.messages import requests as rq
from convoy.wire.trust.identity import Identity

COLLEAGUE = Identity("customer", CUSTOMER.company, "cleo")


def test_a_name_is_found_behind_more_runs_than_a_status_lists(monkeypatch):
    monkeypatch.setattr(customers, "LISTED_RUNS", 3)
    cluster, baseline = Cluster(), replace(ring(1), name="baseline")
    client = SimulatedClient(cluster)
    older, newer, theirs = (
        cluster.submit([ring(1), baseline], who=who)[1] for who in (CUSTOMER, CUSTOMER, COLLEAGUE)
    )
    cluster.finish([older, newer, *cluster.submit([ring(1)] * 3)])
    for run in newer, older:
        assert client.run("baseline").id == run
        client.delete(run)
    with pytest.raises(Refused, match=f"that of cleo, give its id, {theirs}"):
        client.run("baseline")
    with pytest.raises(Refused, match='no run or batch with the id "baseline"'):
        SimulatedClient(cluster, RIVAL).run("baseline")


def test_looking_for_a_name_that_no_run_has_fetches_no_status():  # bug 4841
    cluster = Cluster()
    cluster.submit([ring(1)] * 3)
    assert cluster.demand(rq.GetStatus(brief=True, current=True, named="night")).runs == []
