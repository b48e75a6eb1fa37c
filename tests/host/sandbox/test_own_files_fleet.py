"""On a real fleet, no run sees what another wrote, and none finishes on a damaged file."""

import hashlib
import json
import os
from pathlib import Path

import pytest
from support import snippets
from support.fleets import Night, convoy

from convoy.client.api import Client
from convoy.fleet.fleet import Fleet

FLEET = """
[brokers]
count = 1
[suppliers.ash]
hosts = 1
round_trip_ms = 2
models = "models/ash"
defaults = { parameters = ["*"] }
"""
# With a gain over 1, so never in the probe, it writes that to its table in mid-run.
STEP = """
    unsigned char byte = gain;
    if (gain > 1 && t >= 0.5) pwrite(table, &byte, 1, 0);
    pread(table, &byte, 1, 0), usleep(3000), y = byte + constant;
"""
CONSTANT = b"\x31\x41\x59\x26\x53\x58\x97\x40"


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    folder = tmp_path_factory.mktemp("files")
    top = f"int table; volatile double constant = {memoryview(CONSTANT).cast('d')[0].hex()};"
    start = 'table = open(resource("table"), O_RDWR);'
    for name in "writer", "library", "table", "both":
        files = {"resources/table": bytes(2 << 20), f"resources/{name}.txt": ""}
        snippets.build(folder / "models" / "ash" / f"{name}.fmu", top, start, STEP, files)
    (folder / "fleet.toml").write_text(FLEET)
    with Fleet.up(folder / "fleet.toml", folder / "fleet") as fleet, Client(fleet.profile) as client:
        yield Night(folder, [], fleet, client)


def submit(night, model, *gains, stop=1):
    files = [night.folder / f"{model}-{gain}.toml" for gain in gains]
    for file, gain in zip(files, gains, strict=True):
        unit = f'units.a = {{ model = "ash/{model}", parameters.gain = {gain} }}'
        file.write_text(f"step = 0.01\nstop = {stop}\n{unit}")
    return night.client.submit(files).batch, files


def finishes_right(night, batch, files):
    night.assert_matches_reference(night.client.wait(batch), files)


def unpacked(night, model):
    (host,) = night.fleet.status("ash")
    (mark,) = Path(host.data).glob(f"models/*/unpacked-*/resources/{model}.txt")
    return mark.parents[1]


def flip(path, at):
    before, content = path.stat(), path.read_bytes()
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([content[at] ^ 1]), at)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def flip_library(folder):
    library = folder / snippets.BINARIES / "model.so"
    flip(library, library.read_bytes().index(CONSTANT))


def config_of(night):
    return Path(night.fleet.status("ash")[0].data).parent / "host.toml"


def problems(night, expect):
    said = convoy("host", "check", "--config", config_of(night), expect=expect).stdout
    return [line for line in said.splitlines() if "damaged" in line]


def test_runs_that_write_to_a_large_resource_at_once_or_in_turn_do_not_see_each_other(night):
    for gains in (1, 2, 3), (4, 1):
        batch, files = submit(night, "writer", *gains)
        finishes_right(night, batch, files)
        assert not any(run.recoveries for run in night.client.status(batch))


def test_a_flipped_bit_in_a_library_is_reported_and_mended(night):
    flip_library(unpacked(night, "library"))
    assert ["model.so" in line for line in problems(night, expect=1)] == [True]
    finishes_right(night, *submit(night, "library", 1))
    assert problems(night, expect=0) == []


def test_a_bit_that_flips_in_mid_run_changes_no_row(night):
    batch, files = submit(night, "table", 1, stop=5)
    night.until(batch, lambda run: run.saved_step > 0)
    flip(unpacked(night, "table") / "resources" / "table", 0)
    finishes_right(night, batch, files)


def test_a_model_whose_kept_archive_is_damaged_too_is_prepared_again(night):
    folder = unpacked(night, "both")
    flip_library(folder)
    (folder.parent / "model.fmu").write_text("rotten")
    finishes_right(night, *submit(night, "both", 1))


def test_the_audit_log_names_the_build_that_ran_and_its_cpu(night):
    batch, _ = submit(night, "writer", 1)
    (run,) = night.client.wait(batch)
    entries = []
    while not entries or entries[-1]["event"] != "ended":
        said = convoy("host", "audit", run.id, "--json", "--config", config_of(night)).stdout
        entries = json.loads(said)["entries"]
    built = hashlib.sha256((night.folder / "models" / "ash" / "writer.fmu").read_bytes()).hexdigest()
    assert {tuple(entry["sha256"]) for entry in entries} == {(built,)}
    assert entries[-1]["cpu_s"] > entries[-1]["scout_cpu_s"] == 0
