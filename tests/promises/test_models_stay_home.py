"""Promise 4: no model or snapshot reaches a broker, and nothing listens on a host."""

import base64
import json
import os
import socket
import sqlite3
import struct
import zipfile
from contextlib import closing
from random import Random

import msgspec
import pytest
import zstandard
from support.checker import assert_promises_kept, until
from support.fleets import convoy
from support.waiting import audit_entries, can_restore, restored_steps

from convoy.checker import machines
from convoy.checker.record import Record
from convoy.client.api import Client
from convoy.fleet.chaos import RECORD_FOLDER, Options, stage
from convoy.fmi.run import state as states
from convoy.host.snapshots.schedule import series_of
from convoy.wire.messages.access_policy import Terms

LIBRARY, STATE = Random(1).randbytes(20_000), Random(2).randbytes(200)


def has_restorable_snapshot(folder, run, line=0):
    places = folder / "fleet/vaults/driveline", folder / "fleet/nodes/broker-1"
    return can_restore(*places, series_of(run.id, line), len(run.units), run.saved_step)


def test_a_recovery_from_a_snapshot_leaves_nothing_on_the_brokers(tmp_path):
    def ready():
        """Its models are not pure, so only a second copy goes on from a snapshot, and from one of its own."""
        runs = faults.customers.running()
        return [run for run in runs if all(has_restorable_snapshot(tmp_path, run, line) for line in (0, 1))]

    def is_restored_after_a_kill():
        """Not if the run was all but over."""
        run = until(ready)[0]
        faults.outage(Random(1), 0.0, ["driveline-1", "driveline-2"], "kill")
        with Client(faults.fleet.profile) as client:
            (ended,) = client.wait(run.id)
        return ended.recoveries and restored_steps(tmp_path / "fleet", run.id, "motor")

    with stage(tmp_path, Options("demo", runs=1, steps=1500, open_runs=1, cancels=False)) as faults:
        until(is_restored_after_a_kill, 400)
    assert_promises_kept(tmp_path)
    # A status shows only the working copy's restore, and the snapshot may have served the second copy.
    restored = {each["run"] for each in audit_entries(tmp_path / "fleet", "restored")}
    runs = Record.read(tmp_path / RECORD_FOLDER).final_runs()
    assert any(run.id in restored and run.recoveries and run.state == "finished" for run in runs)


@pytest.fixture
def machine(tmp_path):
    for name in "models/acme", "vault", "data":
        (tmp_path / name).mkdir(parents=True)
    with zipfile.ZipFile(tmp_path / "models/acme/lag.fmu", "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("binaries/linux64/lag.so", LIBRARY)
    (tmp_path / "vault/snapshot").write_bytes(b"head" + zstandard.compress(STATE))
    (tmp_path / "data/innocent").write_bytes(Random(3).randbytes(100_000) + bytes(1000))
    return tmp_path


def inspect(machine, expect):
    options = "--models", "models", "--vault", "vault", "--broker-data", "data"
    lines = convoy("fleet", "inspect", *options, cwd=machine, expect=expect).stdout.splitlines()
    return [finding for line in lines for finding in json.loads(line).get("findings", [])]


def test_the_search_passes_an_innocent_disk(machine):
    assert inspect(machine, expect=0) == []


def test_the_search_finds_a_piece_of_a_model(machine):
    (machine / "data/file").write_bytes(b"odd" + LIBRARY[777:877])
    assert "data/file holds bytes of lag.fmu" in inspect(machine, expect=1)[0]


def test_the_search_finds_a_snapshot_in_a_compressed_record_that_spans_pages(machine):
    nibbles = Random(4).randbytes(50_000).hex().encode()  # so that zstd stores nothing as it came
    record = b"head" + zstandard.compress(nibbles + STATE + nibbles[::-1], 19)
    assert STATE[:48] not in record
    with closing(sqlite3.connect(machine / "data/logs.sqlite")) as database, database:
        database.execute("CREATE TABLE records AS SELECT ? AS data", [record])
    assert inspect(machine, expect=1) == ["data/logs.sqlite holds bytes of vault/snapshot"]


@pytest.mark.parametrize("leaks", [False, True])
def test_the_search_skips_only_the_header_of_a_snapshot_that_looks_like_text(machine, leaks):
    header, state = (base64.b64encode(Random(seed).randbytes(300)) for seed in (5, 6))
    with (machine / "state").open("wb") as file:
        file.write(states._MAGIC)
        for part in header, state:
            states._write(file, part)
    (machine / "vault/text").write_bytes(zstandard.compress((machine / "state").read_bytes()))
    (machine / "data/file").write_bytes(header + state[100:200] * leaks)
    assert inspect(machine, expect=int(leaks)) == ["data/file holds bytes of vault/text"] * leaks


@pytest.mark.parametrize("leaks", [False, True])
@pytest.mark.parametrize("name", ["vault/signed", "vault/models-in-use/other"])
def test_the_search_skips_the_certificate_and_the_terms_that_hosts_put_in_the_vault(machine, name, leaks):
    certificate, noise, state = (Random(seed).randbytes(400) for seed in (7, 8, 9))
    names = (base64.b64encode(noise).decode(),)
    terms = msgspec.msgpack.encode([Terms(names, names, names, names, names, scouts=True), Terms()])
    certificate = b"\x30\x82\x01\x92\x30\x82" + certificate
    signed = certificate + bytes(70) + struct.pack("<HH", len(certificate), 70)
    (machine / "vault/models-in-use").mkdir()
    (machine / name).write_bytes(state + signed)
    (machine / "vault/models-in-use/build").write_bytes(terms + signed)
    (machine / "data/file").write_bytes(certificate + terms + state[100:200] * leaks)
    assert inspect(machine, expect=int(leaks)) == [f"data/file holds bytes of {name}"] * leaks


@pytest.mark.parametrize("leaks", [False, True])
def test_terms_are_no_secret_once_a_fault_has_damaged_their_object(machine, leaks):
    names = (base64.b64encode(Random(7).randbytes(200)).decode(),)
    terms, certificate = msgspec.msgpack.encode([Terms(names)]), b"\x30\x82\x01\x92\x30\x82" + bytes(400)
    signed = terms + certificate + bytes(70) + struct.pack("<HH", len(certificate), 70)
    secrets = machines.Secrets(machine / "models")
    for data in signed, terms + STATE[::-1]:
        (machine / "vault/build").write_bytes(data)
        secrets.add_snapshots(machine / "vault")
    (machine / "data/file").write_bytes(terms + STATE[::-1][100:] * leaks)
    assert len(secrets.search([machine / "data"]).findings) == leaks


def test_a_listening_socket_is_found():
    before = machines.listening(lambda: [os.getpid()]).findings
    with socket.create_server(("127.0.0.1", 0)) as server:
        (found,) = set(machines.listening(lambda: [os.getpid()]).findings) - set(before)
        assert found.endswith(f":{server.getsockname()[1]:04X}")


def test_a_socket_whose_name_has_a_line_break_is_found_too():
    before = machines.listening(lambda: [os.getpid()]).findings
    with socket.socket(socket.AF_UNIX) as server:
        server.bind(f"\0two-{os.getpid()}\nlines")
        server.listen()
        (found,) = set(machines.listening(lambda: [os.getpid()]).findings) - set(before)
        assert found.endswith(f"@two-{os.getpid()}")
