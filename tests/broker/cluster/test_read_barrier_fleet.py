"""Commands, the dashboard and /metrics at a broker that has missed changes, on a real fleet."""

import json

import pytest
from support.checker import until
from support.fleets import convoy, running
from support.web import Visitor

from convoy.client.api import Client
from convoy.errors import Unavailable
from convoy.wire.messages import requests as rq


@pytest.mark.heavy
def test_a_broker_that_missed_changes_passes_nothing_old_off_as_current(tmp_path):
    with running(tmp_path, "exact", runs=1, steps=20) as night:
        fleet, scenario = night.fleet, night.scenarios[0]

        def metrics(token):
            response = visitor.request("/metrics", headers={"Authorization": f"Bearer {token}"})
            return response.status, response.body.decode()

        def new_token():
            return convoy("broker", "metrics-token", profile=fleet.operator_profile).stdout.strip()

        (endless := tmp_path / "endless.toml").write_text(
            scenario.read_text().replace("stop = ", "stop = 10000 # ", 1)
        )
        going = night.client.submit([endless]).runs[0].id
        [base], [old] = (night.client.wait(night.client.submit([scenario])) for _ in range(2))
        visitor, old_token = Visitor(fleet.profile, "broker-3").sign_in(), new_token()
        pages = [("outline", {}), ("comparison", {"base": base.id}), ("night", {}), ("verdict", {})]
        for page, query in pages:  # which fills the dashboard's caches
            visitor.get(page, id=old.id, **query)
        visitor.get("outline", id=going)
        assert "convoy_host_cores" in metrics(old_token)[1]

        fleet.pause("broker-1", "broker-2")
        for page, query in pages:
            visitor.get(page, expect=503, id=old.id, **query)
        visitor.get("outline", expect=503, id=going)
        assert visitor.get("run", id=going)["status"]["state"] == "stalled"
        assert visitor.get("load")["hosts"] == []
        fleet.resume("broker-1", "broker-2")
        until(lambda: metrics(old_token)[1].count("convoy_host_cores"))

        fleet.kill("broker-3")
        night.client.wait(night.client.submit([scenario]))
        night.client.delete(old)
        token = new_token()
        fleet.pause("broker-1", "broker-2")
        fleet.start("broker-3")

        with Client(fleet.profile, timeout_s=3) as client:
            assert until(lambda: _answer(client, going)).stale
            for ask in (
                client.status,
                client.batches,
                lambda: client.report(old.name),
                lambda: client.run(old),
            ):
                with pytest.raises(Unavailable, match="majority"):
                    ask()
            with pytest.raises(Unavailable, match="majority"):
                client.result(old).table()
            with pytest.raises(Unavailable, match="may have failed"):
                client.failed(going)
        listed = json.loads(night.convoy("status", "--json").stdout)
        assert listed["stale"] and {run["state"] for run in listed["runs"]} == {"stalled"}
        assert metrics(token)[0] == 503
        status, text = metrics(old_token)
        assert status == 200 and "convoy_broker_up" in text and "supplier=" not in text

        fleet.resume("broker-1", "broker-2")
        until(lambda: metrics(token)[0] == 200)
        until(lambda: metrics(old_token)[0] == 401)


def _answer(client, run):
    try:
        return client.session.ask(rq.GetStatus([run]), rq.Statuses)
    except Unavailable:
        return None  # its link is not up yet
