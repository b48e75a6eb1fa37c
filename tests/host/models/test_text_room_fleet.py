"""A run keeps the room for texts that it was accepted with."""

import tomllib
from pathlib import Path

import tomli_w
from support.lab import U, Y, var
from support.waiting import until

from convoy.client.api import Client
from convoy.fleet.fleet import Fleet


def test_a_run_that_waited_while_text_bytes_was_raised_gives_its_rows(lab):
    variables = [U, var("mode", 4, "output", kind="String"), Y]
    lab.fmu("bms", variables, step='R[2] += 1; strcpy(m->text, "charge");')
    lab.up()
    path = Path(Fleet(lab.dir).status("s-1")[0].config)
    assert not lab.convoy("host", "drain", "--config", path).returncode
    with Client(lab.dir / "profile.toml") as client:
        until(lambda: client.hosts()[0].draining)
        run = lab.submit(lab.scenario("run", {"x": "bms"}, step=1, stop=3))
        document = tomllib.loads(path.read_text())
        document["defaults"]["text_bytes"] = 1024
        path.with_suffix(".new").write_text(tomli_w.dumps(document))
        path.with_suffix(".new").replace(path)
        until(lambda: client.models().models[0].outputs[0].cells == 129)
    assert lab.status(run)["state"] != "finished"
    lab.convoy("host", "undrain", "--config", path)
    columns = lab.columns(run)
    assert (columns["x.mode"][1:], columns["x.y"]) == (["charge"] * 3, [0, 1, 2, 3])
