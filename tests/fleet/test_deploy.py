import configparser
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import pytest
from support.fleets import convoy
from support.net import own_address, own_addresses
from support.waiting import until

from convoy.broker.cluster import config as broker_config
from convoy.client.api import Client
from convoy.errors import Refused, Unavailable
from convoy.examples.write import write as write_example
from convoy.fleet import deploy, processes
from convoy.fmi.package.model import Access
from convoy.host.owner import config as host_config
from convoy.objects.store import DirectoryStore
from convoy.wire.trust.identity import Credentials

SITES = """
customers = ["korvath"]

[brokers.a]
address = "a.test:7000"
public_address = "gate.test:443"
processes = 2
data = "/mnt/fast"

[brokers.b]
address = ["192.0.2.1:443", "192.0.2.2:443"]

[brokers.c]
address = "c.test:443"

[suppliers.voltcell]
machines = ["v1", "v2"]
models = "/srv/fmus"
scouts = true
"""


def write(folder, text):
    (folder / "sites.toml").write_text(text)
    return deploy.write(folder / "sites.toml", folder / "out")


def command_of(unit):
    parser = configparser.ConfigParser()
    parser.read(unit)
    return shlex.split(parser["Service"]["ExecStart"])


def test_each_machine_gets_its_own_files_and_no_others_secrets(tmp_path):
    deployment, machines = write(tmp_path, SITES), tmp_path / "out" / "machines"
    assert deployment.machines["a"] == ["a-1", "a-2"] and deployment.machines["v2"] == ["voltcell-v2"]
    a2, b2 = (broker_config.load(machines / name[0] / name / "broker.toml") for name in ("a-2", "b-2"))
    assert (a2.listen, b2.listen, a2.data) == ("0.0.0.0:7001", "192.0.2.2:443", Path("/mnt/fast/a-2"))
    assert a2.brokers == b2.brokers and [site.machine for site in a2.brokers.values()] == list("aabbc")
    assert Credentials.load(a2.credentials).certificate.serves(["a.test", "gate.test"])
    host = host_config.load(machines / "v1" / "voltcell-v1" / "host.toml")
    assert (host.brokers["a-2"], host.scouts, host.models) == ("gate.test:444", True, Path("/srv/fmus"))
    assert {path.relative_to(machines).parts[0] for path in machines.rglob("intermediate-key.pem")} == {
        *"abc"
    }
    root_key = (tmp_path / "out/authority/ca-key.pem").read_bytes()
    assert not any(root_key in path.read_bytes() for path in machines.rglob("*.pem"))
    assert not any(path.stat().st_mode & 0o077 for path in (tmp_path / "out").rglob("*key.pem"))


def test_hosts_get_what_their_models_may_reach(tmp_path):
    own = 'policy.cells = { forward = [], network = "host", unconfined = true }'
    write(tmp_path, f'{SITES}defaults.forward = ["licences.test:27000"]\n{own}')
    host = host_config.load(tmp_path / "out/machines/v1/voltcell-v1/host.toml")
    assert host.policy_of("pack").access() == Access(forward=(("licences.test", 27000),))
    assert host.policy_of("cells").access() == Access(network="host", unconfined=True)


def test_writing_again_keeps_keys_and_founders(tmp_path):
    write(tmp_path, SITES)
    keys = {path: path.read_bytes() for path in tmp_path.rglob("*key.pem")}
    deployment = write(tmp_path, SITES.replace("processes = 2", "processes = 3").replace(', "v2"', ""))
    assert (list(deployment.added), deployment.left_over) == (["a-3"], ["v2/voltcell-v2"])
    assert keys == {path: path.read_bytes() for path in keys}
    assert "a-3" not in broker_config.load(tmp_path / "out/machines/a/a-3/broker.toml").brokers
    with pytest.raises(Refused, match="c-1 founded the cluster"):
        write(tmp_path, SITES.replace("c.test", "d.test"))


@pytest.mark.parametrize(
    "name", ["machines/v1/voltcell-v1/host.toml", "machines/a/systemd/convoy-a-1.service", "operator.toml"]
)
def test_writing_again_loses_no_edit(tmp_path, name):  # bug 2281
    write(tmp_path, SITES)
    path = tmp_path / "out" / name
    path.write_text(edited := path.read_text() + "# closed to rivals\n")
    with pytest.raises(Refused, match=f"edits to {name} would be lost"):
        write(tmp_path, SITES)
    assert path.read_text() == edited
    (tmp_path / "out/written.json").unlink()  # as an earlier release left the folder
    write(tmp_path, SITES), write(tmp_path, SITES)
    assert [each.read_text() for each in tmp_path.rglob("*.before-*")] == [edited]


def test_a_running_cluster_can_move_to_one_port_for_each_machine(tmp_path):
    write(tmp_path, SITES)
    assert list(write(tmp_path, SITES.replace("public_address", "shared_address")).added) == [
        "a-2"
    ]  # from 444
    brokers = host_config.load(tmp_path / "out/machines/v1/voltcell-v1/host.toml").brokers
    assert brokers["a-1"] == brokers["a-2"] == "gate.test:443"
    assert 'shared_listen = "0.0.0.0:443"' in (tmp_path / "out/machines/a/a-2/broker.toml").read_text()


def with_sites(sites):
    text = SITES
    for machine, site in zip("abc", sites, strict=True):
        text = text.replace(f"[brokers.{machine}]", f'[brokers.{machine}]\nsite = "{site}"')
    return text


@pytest.mark.parametrize(("sites", "survived"), [("xyz", True), ("xyy", False)])
def test_founders_get_their_sites_and_the_operator_learns_what_may_be_lost(tmp_path, sites, survived):
    deployment = write(tmp_path, with_sites(sites))
    assert (deployment.survives.sites, deployment.sites_to_set) == (dict.fromkeys(sites, survived), {})
    assert broker_config.load(tmp_path / "out/machines/a/a-2/broker.toml").brokers["c-1"].site == sites[2]


def test_sites_that_come_later_change_no_founder_and_give_the_commands(tmp_path):
    write(tmp_path, SITES)
    before = (tmp_path / "out/machines/a/a-1/broker.toml").read_text()
    (tmp_path / "sites.toml").write_text(with_sites("xxy") + '[brokers.d]\naddress = "d.test:1"\nsite = "z"')
    said = convoy("deploy", "sites.toml", "-o", "out", cwd=tmp_path).stdout
    assert said.index("broker sites x=a,b y=c\n") < said.index("add d-1 d.test:1 --machine d --site z")
    assert said.index("only once its logs have moved") < said.index("any one site")
    assert (tmp_path / "out/machines/a/a-1/broker.toml").read_text() == before


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("c.test:443", "c.test", "brokers.c: 'c.test' is not an address"),
        ("c.test:443", "a.test:7001", '2 brokers have the address "a.test:7001"'),
        ("[brokers.b]", "[brokers.b]\nprocesses = 3", "brokers.b: address: has 2 addresses"),
        ("[brokers.c]", '[brokers."../c"]', "is not a valid name"),
        ("customers", "replicas = 5\ncustomers", "5 replicas need as many broker machines"),
        ("customers", 'program = "/bin/x\\nUser=root"\ncustomers', "program: must be an absolute path"),
        ('"/srv/fmus"', '"fmus"', "models: must be an absolute path"),
        ('"v2"', '"v1"', '2 nodes would be named "voltcell-v1"'),
        ("[brokers.b]", '[brokers.b]\nsite = "x"', "brokers: .* none is given for a, c"),
        ("[brokers.b]", '[brokers.b]\nsite = "x,y"', "site.* is not a valid name"),
        ('public_address = "gate.test:443"', 'shared_address = "a.test:7001"', "nor any one process's own"),
        ("processes = 2", 'shared_address = "a.test:443"', "give only one of them"),
        ("scouts", "scout", 'unknown key "scout"'),
    ],
)
def test_a_bad_description_is_refused_by_place_and_writes_nothing(tmp_path, old, new, message):
    with pytest.raises(Refused, match=f"^{tmp_path}/sites.toml: .*{message}"):
        write(tmp_path, SITES.replace(old, new))
    assert not (tmp_path / "out").exists()


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd-analyze is not installed")
def test_systemd_accepts_the_units(tmp_path):
    write(tmp_path, 'program = "/bin/true"' + SITES)
    units = list(tmp_path.rglob("*.service"))
    done = subprocess.run(["systemd-analyze", "verify", *units], capture_output=True, text=True)
    assert len(units) == 7 and done.returncode == 0 and "convoy-" not in done.stderr, done.stderr


def describe(tmp_path, addresses, sites):
    lines = [f'witness = "{tmp_path}/live/witness"', 'customers = ["korvath"]']
    for name, address, site in zip("abcde", addresses, sites, strict=False):
        lines += [f"[brokers.{name}]", f'address = "{address}"', f'listen = "{address}"']
        lines += [f'site = "{site}"'] * bool(site)
    return write(tmp_path, "\n".join(lines))


def answer_of_new_founders(tmp_path, customers):
    def answer():
        try:
            client.batches()
            return "served"
        except Unavailable as error:
            return "halted" * ("have halted" in str(error))

    live = shutil.copytree(tmp_path / "out/machines", tmp_path / "live")
    homes = [live / f"{name}/{name}-1" for name in "abc"]
    try:
        for home in homes:
            processes.start(home, "convoy", "broker", "--config", str(home / "broker.toml"))
        with Client(tmp_path / customers / "korvath.toml") as client:
            return until(answer)
    finally:
        processes.send(homes, signal.SIGKILL)
        until(lambda: not any(map(processes.is_running, homes)))
        shutil.rmtree(live)


def test_founders_that_are_rebuilt_in_their_one_site_found_no_second_cluster(tmp_path):  # bug 760
    describe(tmp_path, addresses := own_addresses(5), [""] * 3)
    shutil.copytree(tmp_path / "out/customers", tmp_path / "unused")  # which has no receipt to show
    assert answer_of_new_founders(tmp_path, "out/customers") == "served"
    assert not describe(tmp_path, addresses, "xxxyz").may_found_again
    assert answer_of_new_founders(tmp_path, "unused") == "halted"
    shutil.rmtree(tmp_path / "out/customers")
    describe(tmp_path, addresses, "xxxyz")
    assert broker_config.load(tmp_path / "out/machines/a/a-1/broker.toml").has_run


def test_a_deployment_that_gains_sites_before_its_first_start_serves(tmp_path):  # bug 2921
    describe(tmp_path, addresses := own_addresses(5), [""] * 3)
    deployment = describe(tmp_path, addresses, "xxxyz")
    assert answer_of_new_founders(tmp_path, "out/customers") == "served"
    assert deployment.may_found_again


@pytest.fixture
def shared():
    """A port that is held for the brokers, as they bind it on all interfaces. Bug 5623."""
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        holder.bind(("0.0.0.0", 0))
        yield f"{own_address().partition(':')[0]}:{holder.getsockname()[1]}"


def test_the_units_commands_run_a_scenario_from_copied_folders(tmp_path, shared):
    scenarios, installed = write_example("exact", tmp_path / "example", steps=20), tmp_path / "installed"
    lines = [f'folder = "{installed}"', f'witness = "{tmp_path}/witness"', 'customers = ["korvath"]']
    addresses = own_addresses(4)
    for machine, own in {"a": addresses[:1], "b": addresses[1:2], "c": addresses[2:]}.items():
        lines += [f"[brokers.{machine}]", f"address = {own}", f"listen = {own}"]
    lines.append(f'shared_address = "{shared}"')
    for supplier in "eastwork", "westwork":
        lines += [
            f"[suppliers.{supplier}]",
            'machines = ["m"]',
            f'models = "{tmp_path}/example/models/{supplier}"',
        ]
    (tmp_path / "sites.toml").write_text("\n".join(lines))
    convoy("deploy", "sites.toml", cwd=tmp_path)
    for machine in (tmp_path / "deployment" / "machines").iterdir():
        shutil.copytree(machine, installed, dirs_exist_ok=True)
    commands = [command_of(unit) for unit in (installed / "systemd").iterdir()]
    homes = [Path(command[-1]).parent for command in commands]
    try:
        for home, command in zip(homes, commands, strict=True):
            processes.start(home, "convoy", *command[1:])
        while len(list(installed.glob("*/data/ready"))) < 2:
            assert all(map(processes.is_running, homes))
            time.sleep(0.05)
        with Client(tmp_path / "deployment" / "customers" / "korvath.toml") as client:
            assert [run.state for run in client.wait(client.submit(scenarios).batch)] == ["finished"]
    finally:
        processes.send(homes, signal.SIGKILL)


@pytest.mark.parametrize("is_rebuilt", [False, True])
def test_a_deployed_host_inherits_its_vault_only_where_it_has_run_before(tmp_path, is_rebuilt):  # bug 2748
    address, home = own_address(), tmp_path / "out/machines/m/s-m"
    text = f'replicas = 1\n[brokers.a]\naddress = "{address}"\n[suppliers.s]\nmachines = ["m"]\n'
    text += f'models = "{tmp_path}/models"\nvault = "{tmp_path}/vault"\n'
    (tmp_path / "models").mkdir()
    write(tmp_path, text)
    for file in home.glob("credentials/*"):
        if file.name in ("vault-inherited", "deployed"):  # which earlier releases did not write
            file.unlink()
    write(tmp_path, text)
    DirectoryStore(tmp_path / "vault/s").put("models/build/0.whole", b"")
    if not is_rebuilt:
        (home / "data/transit").mkdir(parents=True)
    try:
        processes.start(home, "convoy", "host", "--config", str(home / "host.toml"))
        until((inherited := home / "credentials/vault-inherited").exists)
    finally:
        processes.send([home], signal.SIGKILL)
    assert inherited.read_text() == ("" if is_rebuilt else "build")


def test_founders_that_come_back_empty_catch_up_from_the_other_sites(tmp_path):  # bug 2924
    def start(names):
        for home in map(homes.get, names):
            processes.start(home, "convoy", "broker", "--config", str(home / "broker.toml"))

    def broker(*words):
        command = ["convoy", "broker", *words, "--profile", str(tmp_path / "out/operator.toml")]
        done = subprocess.run([sys.executable, "-m", *command], capture_output=True, text=True)
        assert "have halted" not in done.stderr
        return done.stdout

    describe(tmp_path, addresses := own_addresses(5), [""] * 3)
    describe(tmp_path, addresses, [""] * 5)
    homes = {name: tmp_path / f"out/machines/{name}/{name}-1" for name in "abcde"}
    try:
        start("abc")
        for name, address in zip("de", addresses[3:], strict=True):
            until(partial(broker, "add", f"{name}-1", address, "--machine", name), 60)
        start("de")
        until(partial(broker, "sites", "x=a,b,c", "y=d", "z=e"), 60)
        until(lambda: "any one site" in broker("list"), 60)
        processes.send(founders := [homes[name] for name in "abc"], signal.SIGKILL)
        until(lambda: not any(map(processes.is_running, founders)))
        for home in founders:
            shutil.rmtree(home / "data")
        until(lambda: "any one site" not in broker("list"), 60)
        start("abc")
        until(lambda: "any one site" in broker("list"), 60)
    finally:
        processes.send(list(homes.values()), signal.SIGKILL)


def test_the_timers_command_prunes_the_archive_that_an_operator_has_made(tmp_path):
    address, installed, archive = own_address(), tmp_path / "installed", tmp_path / "mount/archive"
    (tmp_path / "sites.toml").write_text(
        f'folder = "{installed}"\nwitness = "{tmp_path}/witness"\nreplicas = 1\narchive = "{archive}"\n'
        "archive_is_redundant = true\n"
        f'[brokers.a]\naddress = "{address}"\nlisten = "{address}"\n'
    )
    convoy("deploy", "sites.toml", cwd=tmp_path)
    shutil.copytree(tmp_path / "deployment/machines/a", installed)
    [broker], [service] = (installed / "systemd").iterdir(), (installed / "timers").glob("*.service")
    assert "OnCalendar=hourly" in service.with_suffix(".timer").read_text()
    config, prune = Path(command_of(broker)[-1]), command_of(service)[1:]
    assert "cannot make" in convoy("archive", "init", "--config", config, expect=1).stderr
    archive.parent.mkdir()
    try:
        processes.start(config.parent, "convoy", *command_of(broker)[1:])
        assert "no such folder" in convoy(*prune, expect=1).stderr and not archive.exists()
        assert "made the folder" in convoy("archive", "init", "--config", config).stdout
        assert "removed 0 files" in convoy(*prune).stdout
        convoy("broker", "retention", 1, *prune[-2:], expect=2)
    finally:
        processes.send([config.parent], signal.SIGKILL)
