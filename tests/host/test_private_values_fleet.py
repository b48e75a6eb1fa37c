"""No parameter's value reaches a broker or a customer until its owner's policy publishes it."""

import json
import struct
from pathlib import Path

from support.lab import Y, var
from support.waiting import until

SECRET = 0.013712345


def holds_secret(data):
    return any(each in data for each in (struct.pack(">d", SECRET), struct.pack("<d", SECRET), b"0.0137123"))


def test_a_value_leaves_its_host_only_once_values_lists_it(lab):
    lab.fmu("m", [Y, var("r", 3, "parameter", SECRET), var("k", 4, "parameter", 1)], get="R[2] = R[4];")
    lab.up()
    run = lab.submit(lab.scenario("night", {"a": ("m", "parameters.k = 2")}))
    assert lab.columns(run)["a.y"][-1] == 2
    listing = lab.convoy("models", "s/m").stdout
    said = listing + lab.convoy("models", "--json").stdout + lab.convoy("status", run, "--json").stdout
    assert "private" in listing and not holds_secret(said.encode())
    nodes = json.loads(lab.fleet("status", "--json").stdout)["nodes"]
    folders = [Path(node["data"]) for node in nodes if node["role"] == "broker"]

    def is_stored():
        files = (path for folder in folders for path in folder.rglob("*") if path.is_file())
        return any(holds_secret(path.read_bytes()) for path in files)

    assert not is_stored()
    assert not holds_secret((lab.folder / "out.csv.manifest.json").read_bytes())

    with (lab.dir / "nodes" / "s-1" / "host.toml").open("a") as config:
        config.write('\n[policy.m]\nvalues = ["r"]\n')
    until(lambda: holds_secret(lab.convoy("models", "s/m").stdout.encode()))
    until(is_stored)
