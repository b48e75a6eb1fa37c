"""Models stay with their owner: from an invitation to a result, behind a firewall that lets nothing in.

Two network namespaces are joined only to each other. The plant may dial port 443 and nothing else.
"""

import json
import os
import re
import secrets
import shutil
import sqlite3
import subprocess
import sys
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest
import zstandard
from support import fmus
from support.gate import Gate
from support.net import Keys
from support.waiting import can_restore, find, restored_steps, until

from convoy.fmi.runner import purity
from convoy.wire.formats import blocks
from convoy.wire.formats.records import Kind
from convoy.wire.trust.identity import Identity

PLANT, BROKERS = "192.0.2.100", {"a": "192.0.2.1", "b": "192.0.2.2", "c": "192.0.2.3"}
FIREWALL = """
table inet plant {
    chain input {
        type filter hook input priority 0; policy drop;
        ct state established,related accept
    }
    chain output {
        type filter hook output priority 0; policy drop;
        tcp dport 443 accept
        counter
    }
}
"""
PLACES = ("binary", "source", "resource", "description", "stdout", "log", "state", "path")
MARKERS = {place: f"{place}-marker-5f0c19e7a2d4" for place in PLACES}
PUBLISHED = "published-marker-5f0c19e7a2d4"
# The state's marker is put together as the model runs, so it is nowhere but in states.
MARKED_STEP = f"""
    static const char *volatile kept = "{MARKERS["binary"]}";  /* {MARKERS["source"]} */
    sprintf(m->state.values[path][1].text.bytes, "state%s", kept + strlen("binary"));
    printf("stdout%s\\n", kept + strlen("binary"));
    fflush(stdout);
    if (m->state.step + 1 == INTEGER(at_step)) return complain(m, ERROR, "{MARKERS["log"]}", 0);
    volatile double work = 1;
    for (int i = 0; i < 40000; i++) work = 1 + 1 / work;  /* so that snapshots fall due */
    bool resumes ="""
SCENARIO = """
step = 0.01
stop = 40
units.first = {{ model = "ash/marked", parameters = {{ at_step = {at_step} }} }}
units.label = {{ model = "ash/echo", parameters = {{ String_start = "{published}" }} }}
units.gate = {{ model = "gate/gate", parameters = {{ gain = 2 }} }}
connections = [
    {{ from = ["first.y", "gate.y"], to = "first.u" }},
    {{ from = "label.String_out", to = "label.String_in" }},
]
"""


class Namespace:
    def __init__(self, stack, folder):
        self.name, self._stack, self._folder = f"convoy-{secrets.token_hex(4)}", stack, folder
        made = subprocess.run(["ip", "netns", "add", self.name], capture_output=True, text=True)
        if made.returncode:
            pytest.skip(f"cannot make a network namespace: {made.stderr.strip()}")
        stack.callback(subprocess.run, ["ip", "netns", "delete", self.name], check=True)
        self.environment = {key: value for key, value in os.environ.items() if "proxy" not in key.lower()}

    def _options(self, command):
        arguments = ["ip", "netns", "exec", self.name, *map(str, command)]
        return {"args": arguments, "env": self.environment, "cwd": self._folder, "text": True}

    def run(self, *command, expect=0, stdin=""):
        done = subprocess.run(**self._options(command), capture_output=True, input=stdin)
        assert expect in (None, done.returncode), f"{command}\n{done.stdout}\n{done.stderr}"
        return done

    def convoy(self, *arguments, **options):
        return self.run(sys.executable, "-m", "convoy", *arguments, **options).stdout

    def start(self, *command, log=None):
        output = log and self._stack.enter_context(log.open("w"))
        process = self._stack.enter_context(subprocess.Popen(**self._options(command), stderr=output))
        self._stack.callback(process.kill)
        return process

    def listening(self):
        return self.run("ss", "-Hltun").stdout


@pytest.fixture
def network(tmp_path):
    if os.geteuid() or not all(map(shutil.which, ("ip", "ss", "nft"))):
        pytest.skip("needs root, iproute2 and nftables")
    with ExitStack() as stack:
        cloud, plant = Namespace(stack, tmp_path), Namespace(stack, tmp_path)
        cloud.run("ip", "link", "add", "wan", "type", "veth", "peer", "name", "wan", "netns", plant.name)
        for side, addresses in (cloud, BROKERS.values()), (plant, [PLANT]):
            side.run("ip", "link", "set", "wan", "addrgenmode", "none")
            for address in addresses:
                side.run("ip", "address", "add", f"{address}/24", "dev", "wan")
            for device in "lo", "wan":
                side.run("ip", "link", "set", device, "up")
        yield cloud, plant


def marked_fmu(folder):
    content = fmus.content_of(fmus.build("sources_only", folder, file_name="marked"))
    # Without `dprintf`, and alone in its group, it is pure. Only then does a run go on from its image.
    source = content["sources/model.c"].decode().replace("dprintf(", "(void)(")
    content["sources/model.c"] = source.replace("bool resumes =", MARKED_STEP, 1)
    content["resources/quirk"] = "plain"
    content["resources/table.csv"] = MARKERS["resource"]
    content["modelDescription.xml"] = content["modelDescription.xml"].replace(
        b'name="limit"', b'name="inner.%s"' % MARKERS["description"].encode()
    )
    fmus.pack(folder / "marked.fmu", content)


def layers(data):
    """The bytes, and what each Zstandard frame in them holds, however deep."""
    yield data
    for frame in re.finditer(re.escape(zstandard.FRAME_HEADER), data):
        with suppress(zstandard.ZstdError):
            if inner := zstandard.ZstdDecompressor().decompressobj().decompress(data[frame.start() :]):
                yield from layers(inner)


def contents(folder):
    for path in find(folder):
        if path.is_file():
            yield from layers(path.read_bytes())
    for path in find(folder, "logs.sqlite"):  # pages cut long records up, and saved rows are shuffled
        with closing(sqlite3.connect(path)) as database:
            for kind, data in database.execute("SELECT kind, data FROM records"):
                yield from layers(blocks.unpack(data).rows if kind == Kind.ROWS else data)


def found_in(folder):
    markers = MARKERS | {"published": PUBLISHED}
    return {
        place for data in contents(folder) for place, marker in markers.items() if marker.encode() in data
    }


def reaches(side, address, port):
    attempt = f"import socket; socket.create_connection(({address!r}, {port}), timeout=2)"
    return side.run(sys.executable, "-c", attempt, expect=None).returncode == 0


def test_the_firewall_lets_nothing_in_and_only_port_443_out(network):
    cloud, plant = network
    ways = [(cloud, PLANT, 443), (plant, BROKERS["a"], 8443), (plant, BROKERS["a"], 443)]
    for side, port in (plant, 443), (cloud, 8443), (cloud, 443):
        listen = f"import socket, time; held = socket.create_server(('', {port})); time.sleep(600)"
        side.start(sys.executable, "-c", listen)
        until(lambda side=side, port=port: f":{port} " in side.listening())
    assert [reaches(*way) for way in ways] == [True, True, True]
    plant.run("nft", "-f", "-", stdin=FIREWALL)
    assert [reaches(*way) for way in ways] == [False, False, True]


def start_brokers(cloud, plant, folder):
    """One of them has a public certificate."""
    web = Keys(folder.parent / "web")
    site = web.authority.issue(Identity("broker", "web", "site"), web.folder / "site", [BROKERS["a"]]).folder
    for side in cloud, plant:
        side.environment["SSL_CERT_FILE"] = str(site / "ca.pem")
    sites = f'customers = ["korvath"]\nwitness = "{folder}/witness"\n'
    sites += f'brokers.a.tls = {{ certificate = "{site}/certificate.pem", key = "{site}/key.pem" }}\n'
    for machine, address in BROKERS.items():
        sites += "".join(f'brokers.{machine}.{key} = "{address}:443"\n' for key in ("address", "listen"))
    (folder.parent / "sites.toml").write_text(sites)
    cloud.convoy("deploy", "sites.toml", "-o", folder)
    (folder / "taps").mkdir()
    return [
        cloud.start(
            sys.executable, Path(__file__).with_name("tapped.py"), folder / "taps" / config.parent.name,
            "broker", "--config", config, log=config.with_name("log.txt"),
        )
        for config in folder.glob("machines/*/*/broker.toml")
    ]  # fmt: skip


def test_a_host_serves_from_behind_it_and_no_marker_reaches_a_broker(network, tmp_path):
    cloud, plant = network
    plant.run("nft", "-f", "-", stdin=FIREWALL)
    outside, inside = tmp_path / "cloud", tmp_path / MARKERS["path"]
    brokers = start_brokers(cloud, plant, outside)
    cloud.environment["CONVOY_PROFILE"] = str(outside / "customers" / "korvath.toml")
    marked_fmu(models := inside / "models")
    fmus.build("echo", models)
    gate = Gate(inside / "holding", 750)

    def serve(name, *options):
        ready = inside / name / "data" / "ready"
        ready.unlink(missing_ok=True)
        config = inside / name / "host.toml"
        host = plant.start(sys.executable, "-m", "convoy", "host", "--config", config, *options)
        until(lambda: host.poll() is not None or ready.exists())
        assert host.poll() is None
        return host

    def invite(supplier, uses):
        return cloud.convoy(
            "invite", "host", supplier, "--uses", uses, "--profile", outside / "operator.toml"
        )

    def join(name, *options):
        options += "--name", name, "--customers", "korvath", "--no-scouts"
        options += tuple(f"--broker-network={address}" for address in BROKERS.values())
        with serve(name, *options) as joined:
            joined.terminate()
        return inside / name / "host.toml"

    hosts, invitation = {}, invite("ash", 2)
    for name in "ash-1", "ash-2":
        vault = "--vault", inside / "vault", "--vault-secret", "s" * 32
        config = join(name, "--invitation", invitation, "--models", models, *vault)
        assert not (inside / name / "credentials/vault-inherited").read_text(), "bug 2422"
        config.write_text("exact_state = true\nrecovery_target_s = 1e-4\n" + config.read_text())
        hosts[name] = serve(name)
    gate_models = inside / "holding/models/gate"
    config = join("gate-1", "--invitation", invite("gate", 1), "--models", gate_models)
    policy = f'[defaults]\nshared_paths = ["{inside}/holding/gate"]\nhang_timeout_s = 3600\nseats = 999\n'
    config.write_text("cores = 64\n" + config.read_text().replace("[defaults]\n", policy))
    serve("gate-1")

    for name, at_step in ("whole", -1), ("failing", 50):
        (tmp_path / f"{name}.toml").write_text(SCENARIO.format(at_step=at_step, published=PUBLISHED))
    cloud.convoy("submit", "whole.toml", "failing.toml")

    def status():
        return json.loads(cloud.convoy("status", "--json"))["runs"]

    def has_restorable_snapshot():
        run = status()[0]
        return can_restore(
            inside / "vault/ash", inside / "ash-1", run["id"], len(run["units"]), run["saved_step"]
        )

    while until(lambda: gate.reached(gate.tend(status()[0]))) and not has_restorable_snapshot():
        assert gate.step < 3800, "the run was too short for a snapshot"
        gate.hold_at(gate.step + 100)
    until(lambda: "state" in found_in_vault(inside / "vault"), timeout_s=60)
    assert plant.listening() == ""
    (other,) = hosts.keys() - {status()[0]["units"]["first"]["host"]}
    for host in hosts.values():  # both, or a move under way would spare the run its recovery
        host.kill()
        host.wait()
    oldest_step = min(int(file.name.partition("-")[0]) for file in find(inside / "vault", "snapshots/*/*-*"))
    serve(other)
    gate.release()
    whole, failing = until(lambda: all(run["ended_at"] for run in status()) and status())
    assert (whole["state"], failing["state"]) == ("finished", "failed")
    assert restored_steps(inside, whole["id"], "first")
    steps = [each["from_step"] for each in whole["recoveries"] if each["unit"] == "first"]
    # Either copy may be restored, and then lead.
    assert steps[-1] >= oldest_step > 0 or purity.hosts_obstacle(), str(whole["recoveries"])
    cloud.convoy("results", "whole", "-o", outside / "whole.csv")
    (gate_models.parent / "ash").symlink_to(models)
    cloud.convoy("reference", "whole.toml", "--models", gate_models.parent, "-o", tmp_path / "reference.csv")
    assert (outside / "whole.csv").read_text() == (tmp_path / "reference.csv").read_text()
    assert "packets 0 " in plant.run("nft", "list", "ruleset").stdout, "a host tried another port"

    for broker in brokers:
        broker.kill()
        broker.wait()
    assert found_in(outside) == found_in(outside / "taps") == found_in(outside / "machines") == {"published"}
    # The search does find them where they belong, as it found the state in the vault above.
    assert found_in(inside) >= MARKERS.keys() - {"state"}


def found_in_vault(vault):
    with suppress(FileNotFoundError):  # an older snapshot was deleted meanwhile
        return set().union(*map(found_in, vault.glob("*/snapshots*")))
    return set()
