"""The fleet's commands, on real brokers and hosts."""

import asyncio
import json
import shutil
import tomllib
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
import tomli_w
from support.fleets import convoy, running
from support.lab import Y
from support.supplier import BUCKET, NO_WEED, WEED, seaweedfs
from support.waiting import find

from convoy.client.api import Client
from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.examples.write import write
from convoy.fleet import description, processes, provision
from convoy.fleet.fleet import Fleet
from convoy.fleet.layout import witness_root
from convoy.host.commands.check import findings
from convoy.host.owner import config
from convoy.wire.messages.requests import BrokerList, GetBrokers

SUPPLIER = '[suppliers.voltcell]\nhosts = 2\nround_trip_ms = 20\nmodels = "models"\n'


def describe(folder, text):
    (folder / "models").mkdir(exist_ok=True)
    (folder / "fleet.toml").write_text(text)
    return folder / "fleet.toml"


def live_processes(folder):
    return [
        process for found in processes.find([*folder.glob("nodes/*"), folder / "relay"]) for process in found
    ]


def test_every_verb_of_the_contract(tmp_path):
    scenarios, folder = write("exact", tmp_path, steps=20), tmp_path / "fleet"
    (tmp_path / "models" / "eastwork" / "broken.fmu").write_text("not a zip")

    def fleet(*words, expect=0):
        return convoy("fleet", *words, "--dir", folder, expect=expect)

    def nodes():
        return {node["name"]: node for node in json.loads(fleet("status", "--json").stdout)["nodes"]}

    def having(key, value):
        return {name for name, node in nodes().items() if node[key] == value}

    started = fleet("up", tmp_path / "fleet.toml")
    with Fleet(folder) as api:
        assert "eastwork/broken.fmu: it is not a readable ZIP" in started.stderr
        assert "already up" in fleet("up", tmp_path / "fleet.toml", expect=2).stderr
        first = nodes()
        assert [(name, node["role"]) for name, node in first.items()][2:4] == [
            ("broker-3", "broker"),
            ("eastwork-1", "host"),
        ]
        assert first["westwork-2"]["company"] == "westwork" and len(first["westwork-2"]["pids"]) > 1
        assert not any(path for node in first.values() for path in find(Path(node["data"]), "*.pem"))
        convoy("submit", *scenarios, "--wait", profile=api.profile)

        assert 'did you mean "eastwork"' in fleet("kill", "broker-1", "eastwrok", expect=2).stderr
        assert not having("state", "dead")
        fleet("pause", "eastwork")
        assert having("state", "paused") == {"eastwork-1", "eastwork-2"}
        fleet("resume", "eastwork-1")
        fleet("cut", "westwork", "broker-3")
        assert having("cut", True) == {"westwork-1", "westwork-2", "broker-3"}
        fleet("heal", "westwork", "broker-3")
        fleet("kill", "eastwork-2", "broker-2")
        assert having("pids", []) == {"eastwork-2", "broker-2"}
        for name in "eastwork-2", "broker-2":
            shutil.rmtree(first[name]["data"])
        fleet("start", "eastwork", "broker-2", "--wait")
        again = nodes()
        assert {name for name in first if first[name]["pids"][0] != again[name]["pids"][0]} == {
            "eastwork-2",
            "broker-2",
        }
        assert api.traffic()["eastwork"].sent_bytes > 0

        fleet("down")
        assert not live_processes(folder) and not witness_root(api.folder).exists()
        assert "is down" in fleet("start", "broker-1", expect=2).stderr
        fleet("up", tmp_path / "fleet.toml")
        with Client(api.profile) as client:
            assert [run.state for run in client.status()] == ["finished"]
        assert nodes()["broker-1"]["address"] == first["broker-1"]["address"]


def test_a_cut_reaches_clients_and_lost_memory_takes_the_witness(tmp_path):
    with Fleet.up(describe(tmp_path, "[brokers]\ncount = 1"), tmp_path / "fleet") as fleet:
        fleet.cut("broker-1")
        with Client(fleet.profile, timeout_s=1) as client, pytest.raises(Unavailable):
            client.batches()
        fleet.heal("broker-1")
        with Client(fleet.profile) as client:
            assert client.batches() == []
        witness = witness_root(fleet.folder) / "broker-1"
        fleet.kill("broker-1")
        assert any(witness.iterdir())
        fleet.kill("broker-1", lose_memory=True)
        assert not witness.exists()


def test_added_and_removed_brokers_stay_so_after_down_and_up(tmp_path):
    with running(tmp_path, "exact", steps=20) as night:
        fleet = night.fleet
        assert fleet.add_broker() == "broker-4"
        convoy("broker", "remove", "broker-1", "--wait", profile=fleet.operator_profile)
        fleet.down()
        Fleet.up(tmp_path / "fleet.toml", fleet.folder)
        with Client(fleet.operator_profile) as operator:
            brokers = operator.session.ask(GetBrokers(), BrokerList).brokers
        assert [(each.name, each.state) for each in brokers] == [(f"broker-{n}", "up") for n in (2, 3, 4)]
        night.convoy("submit", *night.scenarios, "--wait")


def test_a_broker_is_added_beside_a_dead_one_and_it_is_said_what_it_waits_for(lab):
    lab.fmu("m", [Y])
    lab.up(brokers=3)
    lab.fleet("kill", "broker-2")
    done = lab.convoy("fleet", "add-broker", "--dir", lab.dir, timeout=60)
    assert (done.returncode, done.stdout) == (0, "broker-4\n")
    assert "`starting` until broker-2 is back or removed" in done.stderr
    assert len(lab.run({"a": "m"})["a.y"]) == 11
    lab.fleet("start", "broker-2")
    Fleet(lab.dir).wait_ready("broker-4")


def test_a_failed_up_says_why_and_leaves_nothing_running(tmp_path):
    path, folder = describe(tmp_path, "[brokers]\ncount = 1\n" + SUPPLIER), tmp_path / "fleet"
    provision_only(path, folder)
    (folder / "nodes" / "voltcell-2" / "data" / "lock").mkdir(parents=True)
    with pytest.raises(ConvoyError, match=r"(?s)voltcell-2 has ended.*log\.txt.*lock"):
        Fleet.up(path, folder)
    assert not live_processes(folder) and not witness_root(folder).exists()


def provision_only(path, folder):
    folder.mkdir()
    described = description.read(path)
    provision.write(folder, provision.plan(described, path, None), described, path)


def test_keys_of_host_toml_pass_through(tmp_path):
    extra = 'scouts = ["cells"]\nvault = "shared"\n[suppliers.voltcell.policy.cells]\nseats = 2\n'
    provision_only(describe(tmp_path, "[brokers]\nwitness = false\n" + SUPPLIER + extra), tmp_path / "fleet")
    host = config.load(tmp_path / "fleet/nodes/voltcell-2/host.toml")
    assert (host.scouts, host.cores, host.policy_of("cells").seats) == (("cells",), 1, 2)
    assert (host.models, host.vault) == (tmp_path / "models", str(tmp_path / "shared"))
    assert "witness" not in tomllib.loads((tmp_path / "fleet/nodes/broker-3/broker.toml").read_text())


@pytest.mark.skipif(not WEED, reason=NO_WEED)
def test_an_s3_vault_lies_behind_its_suppliers_line(tmp_path):
    async def vault_verdicts():
        host = config.load(tmp_path / "fleet/nodes/voltcell-1/host.toml")
        return {finding.verdict async for finding in findings(host) if "vault" in finding.subject}

    with seaweedfs(tmp_path) as s3:
        table = tomli_w.dumps({"suppliers": {"voltcell": {"s3": msgspec.to_builtins(s3)}}})
        path = describe(tmp_path, f'[brokers]\ncount = 1\n{SUPPLIER}vault = "s3://{BUCKET}"\n{table}')
        with Fleet.up(path, tmp_path / "fleet") as fleet:
            fleet.kill("voltcell", "broker-1")  # so that only the vault's bytes count
            before = fleet.traffic()["voltcell"].sent_bytes
            assert asyncio.run(vault_verdicts()) == {"ok"}
            assert fleet.traffic()["voltcell"].sent_bytes > before


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (SUPPLIER + "scuots = true", 'suppliers.voltcell: unknown key "scuots"; did you mean "scouts"'),
        (SUPPLIER + 'proxy = "http://a:1"', 'unknown key "proxy"'),
        (SUPPLIER + "link_mbit_s = 0", "suppliers.voltcell.link_mbit_s: must be"),
        (SUPPLIER + 'vault = "gs://x"', "suppliers.voltcell: vault: must be a folder"),
        (SUPPLIER.replace("20", "nan"), "round_trip_ms: must be"),
        (SUPPLIER.replace("= 2\n", "= 0\n"), "hosts: must be"),
        (SUPPLIER.replace('"models"', '"missing"'), "suppliers.voltcell.models: .* is not a folder"),
        (SUPPLIER.replace("voltcell", '"../up"'), "is not a valid name"),
        (SUPPLIER.replace("voltcell", "broker"), "would clash"),
        (SUPPLIER + SUPPLIER.replace("voltcell", "voltcell-2"), "would clash"),
        ("[brokers]\ncount = 3\nreplicas = 5", "brokers: 5 replicas need"),
        ("[brokers", "is not valid TOML"),
    ],
)
def test_a_bad_description_is_refused_by_place_and_writes_nothing(tmp_path, text, message):
    with pytest.raises(Refused, match=f"^{tmp_path}/fleet.toml: .*{message}"):
        Fleet.up(describe(tmp_path, text), tmp_path / "fleet")
    assert not (tmp_path / "fleet").exists()


def test_a_fleet_too_large_for_the_limit_on_open_files_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(provision.resource, "getrlimit", lambda _: (1024, 4096))
    with pytest.raises(Refused, match=r"relay needs 6,518 open files.*ulimit"):
        Fleet.up(describe(tmp_path, SUPPLIER.replace("= 2\n", "= 1000\n")), tmp_path / "fleet")


def test_up_keeps_off_other_peoples_files_and_other_clusters_data(tmp_path):
    path = describe(tmp_path, SUPPLIER)
    (tmp_path / "profile.toml").write_text("mine")
    with pytest.raises(Refused, match="is not a fleet's"):
        Fleet.up(path, tmp_path)
    assert (tmp_path / "profile.toml").read_text() == "mine"
    provision_only(path, tmp_path / "fleet")
    with pytest.raises(Refused, match="belongs to 3 brokers, not 5"):
        Fleet.up(describe(tmp_path, "[brokers]\ncount = 5"), tmp_path / "fleet")


def test_up_says_when_a_wider_policy_opens_nothing(lab):
    lab.fmu("m", [Y])
    lab.up(hosts=2, more="defaults.seats = 1")
    lab.down()
    assert "Still closed" not in lab.up(hosts=2, more="defaults.seats = 2")
    lab.down()
    shutil.rmtree(lab.dir / "nodes/s-2/data")  # so it cannot tell an edit from a restore
    said = " ".join(lab.up(hosts=2, more="defaults.seats = 3").split())
    assert "Still closed: s/m: it is limited by s-2: seats is 3 here and 2 there" in said


def test_a_report_from_before_the_models_were_ready_does_not_make_their_folder_empty(lab, monkeypatch):
    lab.fmu("m", [Y])
    lab.up()
    monkeypatch.setattr(
        "convoy.host.owner.status_file.read", lambda _: SimpleNamespace(models=[], problems={}, closed={})
    )
    assert Fleet(lab.dir).model_problems() == []
    (lab.folder / "models/s/m.fmu").unlink()
    assert Fleet(lab.dir).model_problems()[0].endswith("holds no .fmu file")
