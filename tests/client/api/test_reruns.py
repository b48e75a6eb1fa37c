"""Which runs a rerun takes, and which key a submission."""

from contextlib import nullcontext

import pytest
from support.front import Cluster, ring
from support.simulated_client import SimulatedClient

from convoy.cli.customer import runs
from convoy.errors import Refused


@pytest.fixture
def client(monkeypatch):
    """It notes the names that it would submit."""
    client = SimulatedClient(Cluster())
    monkeypatch.setattr(client, "_submit", lambda scenarios, *_: [each.name for each in scenarios])
    return client


def test_it_takes_a_list_of_any_targets(client):  # bug 5221
    cluster = client._cluster
    batch = cluster.demand(cluster.submission([ring(), ring()]))
    cluster.finish([run.id for run in batch.runs])
    for targets in batch.runs[:1], [batch.runs[0].id], client.status(batch)[:1]:
        assert client.rerun(targets, current_models=True) == [batch.runs[0].name]


def test_failed_runs_are_chosen_once_all_have_ended(client, monkeypatch):  # bug 5221
    cluster, seen = client._cluster, []
    batch = cluster.demand(cluster.submission([ring(), ring()]))
    assert "finished" not in {run.state for run in client.status(batch)}
    monkeypatch.setattr(runs, "Client", lambda _: nullcontext(client))
    monkeypatch.setattr(client, "wait", lambda *going: cluster.finish([run.id for run in going]))
    monkeypatch.setattr(client, "failed", lambda id, **_: seen.extend(r.state for r in client.status(id)))
    runs.rerun(batch.batch, failed=True)
    assert seen == ["finished"] * 2


def test_an_empty_key_is_refused():  # bug 5223
    with pytest.raises(Refused, match="--key is empty"):
        runs.submit([], key="")
