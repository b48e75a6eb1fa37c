"""Sites in fleet.toml and broker.toml, on real brokers."""

import json

import pytest
from support.brokers import Cluster, until

from convoy.broker.cluster import config
from convoy.errors import Refused
from convoy.fleet import description, provision
from convoy.fleet.fleet import Fleet


def read(folder, text):
    (folder / "fleet.toml").write_text(f"[brokers]\n{text}")
    return description.read(folder / "fleet.toml")


@pytest.mark.parametrize(("sites", "expected"), [("3", "1112233"), ("[4, 2, 1]", "1111223")])
def test_the_first_brokers_are_the_first_site(tmp_path, sites, expected):
    described, path = read(tmp_path, f"count = 7\nsites = {sites}"), tmp_path / "fleet.toml"
    provision.write(tmp_path, provision.plan(described, path, None), described, path)
    file = tmp_path / "nodes/broker-7/broker.toml"
    assert [each.site for each in config.load(file).brokers.values()] == [f"site-{n}" for n in expected]
    file.write_text(file.read_text().replace('site = "site-1"', "", 1))
    with pytest.raises(Refused, match=r"broker.toml: brokers: .* none is given for broker-1"):
        config.load(file)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("sites = 4", "4 sites need at least as many brokers"),
        ("sites = 0", "sites: must be"),
        ("sites = [1, 1]", "add up to 2, and count is 3"),
        ("sites = 2\nreplicas = 1", "one replica cannot be spread"),
        ("sites = [3, 1, 1]\ncount = 5\nreplicas = 5", "room for 4 only"),
        ("round_trip_ms = -1", "round_trip_ms: must be"),
    ],
)
def test_a_layout_that_cannot_keep_the_rule_is_refused(tmp_path, text, message):
    with pytest.raises(Refused, match=f"fleet.toml: brokers.*{message}"):
        read(tmp_path, text)


def test_a_fleet_gains_sites_and_then_does_without_the_one_that_had_the_directory(lab):
    cluster = Cluster(lab, count=5)
    _, runs = cluster.finish(8)
    cluster.fleet.down()
    file = lab.folder / "fleet.toml"
    file.write_text(file.read_text().replace("count = 5", "count = 5\nsites = [3, 1, 1]\nround_trip_ms = 10"))
    Fleet.up(file, lab.dir)

    def survives():
        return json.loads(cluster.operator("list", "--json").stdout)["survives"]

    assert until(lambda: (said := survives()) and all(said["sites"].values()), 120)
    cluster.fleet.kill("site-1")
    assert [node.state for node in cluster.fleet.status()][:5] == ["dead"] * 3 + ["up"] * 2
    runs += cluster.finish(2, name="later")[1]
    assert [cluster.rows(run) for run in runs] == [11] * 10
