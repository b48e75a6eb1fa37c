"""Packs what the installed Convoy stores, for test_stored.py. Run it once, on the commit that is released:

    PYTHONPATH=tests python tests/releases/record.py tests/releases/VERSION.tar.xz

Then run schema.py, and try a rolling upgrade from the last release with `python -m bench upgrade`. Neither
the archive nor the schema is ever made again.

The archive holds a fleet that lost power in mid-run, and what a client got from it before. It has no private
key and no compiled code: the keys are the numbers from 1 up, so a test can make them again, and the model
is C source, so its hash does not depend on a compiler. An image has only checksums of code.
"""

import asyncio
import io
import itertools
import json
import os
import re
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding
from support import fmus
from support.fleets import Night, convoy
from support.waiting import find

from convoy.client.api import Client
from convoy.fleet.fleet import Fleet
from convoy.fmi.package.platform import platform_id
from convoy.wire.link import enrolment
from convoy.wire.link.route import Route
from convoy.wire.messages import admin
from convoy.wire.trust import authority, identity
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.handshake import token_sha256

FLEET = """\
[brokers]
archive = "archive"

[suppliers.ash]
hosts = 1
round_trip_ms = 2
models = "models/ash"
scouts = true
policy.lag = { images = false, customers = ["korvath"] }
exact_state = true
link_mbit_s = 1            # a replay is then slow enough for a snapshot to be worth taking
upload_share = 1
recovery_target_s = 0.1

[suppliers.birch]
hosts = 1
round_trip_ms = 2
models = "models/birch"
models_in_vault = false
upload_share = 1
recovery_target_s = 0.1
policy.lag = { seats = 4, customers = ["korvath"] }
"""
SCENARIO = """\
step = 0.01
stop = {stop_s}
tables.cycle = {{ file = "cycle.csv", extend = true }}
units.first = {{ model = "ash/lag", parameters = {{ y0 = 1.5, gain = -0.5 }} }}
units.second = {{ model = "birch/{model}", parameters = {{ gain = 0.25 }} }}
units.third = {{ model = "birch/lag" }}
checks.low = {{ signal = "first.y", max = 1 }}
connections = [
    {{ from = "first.y", to = "second.u", delay_steps = 3 }},
    {{ from = "second.y", to = "first.u", sample_steps = 2, factor = 2, offset = 0.1 }},
    {{ from = "cycle.load", to = "third.u" }},
]
"""
TAKES_ALL_SEATS = 'units.fourth.model = "birch/lag"\nunits.fifth.model = "birch/lag"\n'
LASTING_CERTIFICATES = """\
from convoy.wire.trust import authority
build, lifetime_s = authority._builder, 30 * authority.LIFETIME_S
authority._builder = lambda *given: build(*given[:3], (given[3][0], given[3][0] + lifetime_s), *given[4:])
"""
OPEN = ("paused", "held", "unfinished", "queued")
LEFT_OUT = ("*key.pem", "log.txt", "process.json", "ready", "*-shm", "prepared-*", "*.claim", "archives.txt")
FOLDERS_LEFT_OUT = "/unpacked-|/work/|/transit/|/broker-4/"


def write_model(path: Path, quirk: str = "plain", ballast_bytes: int = 0, spins: int = 0) -> None:
    content = fmus.content_of(fmus.build("sources_only", path.parent, file_name=path.stem))
    # Plain arithmetic gives the same bits with every maths library.
    wave = b"static int wave(int time) { for (volatile int i = 0; i < %d; i++); return time %% 3; }\n" % spins
    content["sources/model.c"] = wave + content["sources/model.c"].replace(b"sin(time)", b"wave(time)")
    fmus.pack(path, content | {"resources/quirk": quirk, "resources/ballast": bytes(ballast_bytes)})


def write_inputs(folder: Path) -> None:
    write_model(folder / "models/ash/lag.fmu", ballast_bytes=600_000)  # the vault cuts it into chunks
    write_model(folder / "models/birch/lag.fmu", spins=300_000)  # so that an image is worth taking
    write_model(folder / "models/birch/faulty.fmu", "error")
    (folder / "fleet.toml").write_text(FLEET)
    (folder / "cycle.csv").write_text("time [s],load\n0,0\n1,4\n30,-2\n")
    for name in "finished", "deleted", "failed", "cancelled", "early", *OPEN:
        stop_s = {"cancelled": 10_000, "unfinished": 60, "paused": 30}.get(name, 2)
        model = "faulty" if name == "failed" else "lag"
        more = TAKES_ALL_SEATS * (name in ("held", "queued"))
        (folder / f"{name}.toml").write_text(SCENARIO.format(stop_s=stop_s, model=model) + more)


def invite(fleet: Fleet, operator: Client, company: str, name: str | None) -> str:
    """An invitation for one customer, which `name` uses up."""
    token, expires_unix_s = enrolment.new_token(), time.time() + 100 * 365 * 86_400
    operator.request(admin.Invite(token_sha256(token), "customer", company, expires_unix_s))
    ca_der = Authority.load(fleet.folder / "authority").ca.public_bytes(Encoding.DER)
    invitation = enrolment.Invitation(
        "customer", company, token, expires_unix_s, fleet.layout.brokers, ca_der
    )
    if name:
        asyncio.run(enrolment.join(invitation, name, fleet.folder.parent / "members" / name, Route("")))
    return invitation.text()


def fill_directory(fleet: Fleet) -> dict[str, object]:
    with Client(fleet.operator_profile) as operator:
        names = {"open": None, "used": "ann", "revoked": "bob"}
        invitations = {state: invite(fleet, operator, state, name) for state, name in names.items()}
        operator.request(admin.Revoke("revoked", "bob"))
        operator.request(admin.SetRetention(100 * 365))
    convoy("broker", "remove", fleet.add_broker(), "--wait", profile=fleet.operator_profile)
    metrics_token = convoy("broker", "metrics-token", profile=fleet.operator_profile).stdout.strip()
    return {"invitations": invitations, "metrics_token": metrics_token}


def make_runs(night: Night) -> list[dict[str, object]]:
    folder, client = night.folder, night.client
    ended = client.wait(client.submit(folder / f"{name}.toml" for name in ("finished", "deleted", "failed")))
    client.delete(ended[1])
    client.export(ended[0], folder / "finished.parquet")
    client.export(ended[0], folder / "finished.csv")
    cancelled = client.submit(folder / "cancelled.toml")
    night.until(cancelled, lambda run: run.saved_step > 10)
    client.cancel(cancelled)
    paused = client.submit(folder / f"{name}.toml" for name in ("early", "paused", "held"))
    night.until("paused", lambda run: run.saved_step > 1500)
    client.pause(paused.batch)
    night.until(paused, lambda _: sum(each.is_archived for each in client.batches()) == 2)
    unfinished = client.submit(folder / "unfinished.toml", priority=1)
    night.until(unfinished, lambda run: run.saved_step > 10)
    client.submit(folder / "queued.toml")
    night.until(unfinished, lambda run: run.computed_step > 3500)
    night.fleet.pause("birch")
    for supplier in "ash", "birch":
        assert any(find(folder / "fleet/vaults" / supplier, "snapshots/*/*")), f"{supplier} has no snapshot"
    return night.json("status", *(each.id for each in client.batches()))["runs"]


def pack(folder: Path, archive: Path) -> None:
    with tarfile.open(archive, "w:xz") as tar:
        for path in sorted(find(folder)):
            name = path.relative_to(folder)
            left_out = any(map(path.match, LEFT_OUT)) or re.search(FOLDERS_LEFT_OUT, str(name))
            if path.is_file() and not left_out:
                data = path.read_bytes()
                if path.suffix in (".toml", ".jsonl"):
                    data = data.replace(bytes(folder), b"/srv/convoy")
                assert bytes(folder) not in data and b"PRIVATE KEY" not in data, name
                entry = tarfile.TarInfo(str(name))
                entry.size = len(data)
                tar.addfile(entry, io.BytesIO(data))


def make_credentials_last(site: Path) -> None:
    """Keys that a test can make again, and certificates that do not expire under it."""
    numbers = itertools.count(1)
    for module in authority, identity, enrolment:
        module.new_key = lambda: ec.derive_private_key(next(numbers), ec.SECP256R1())
    exec(LASTING_CERTIFICATES, {})
    (site / "sitecustomize.py").write_text(LASTING_CERTIFICATES)
    os.environ["PYTHONPATH"] = str(site)


def record(folder: Path) -> None:
    write_inputs(folder)
    with Fleet.up(folder / "fleet.toml", folder / "fleet") as fleet, Client(fleet.profile) as client:
        facts = fill_directory(fleet) | {"runs": make_runs(Night(folder, [], fleet, client))}
    for name in "early", *OPEN:
        output = folder / f"{name}.csv"
        convoy("reference", folder / f"{name}.toml", "--models", folder / "models", "-o", output)
        output.unlink()  # its manifest stays
    (folder / "facts.json").write_text(json.dumps(facts | {"platform": platform_id()}, indent=1))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryDirectory() as site:
        os.environ.clear()  # images hold it
        os.environ["PATH"] = os.defpath
        make_credentials_last(Path(site))
        record(Path(scratch))
        pack(Path(scratch), Path(sys.argv[1]))
