"""A supplier publishes chosen local variables, and only a unit that names one reads it."""

import json

from support.lab import GAIN, U, Y, var
from support.waiting import until

from convoy.client.api import Client

INNER = [var("core.heat", 4, "local", head='initial="exact"', start=5), var("secret", 5, "local")]
INNER.append(var("core.mode", 6, "local", kind="Integer"))
POLICY = 'defaults = { outputs = ["y"], locals = ["core.heat", "core.mode", "*"] }'


def test_listed_locals_become_outputs_of_the_units_that_name_them_until_they_are_closed(lab):
    lab.fmu("m", [U, Y, GAIN, *INNER], step="R[4] += 1; R[5] = 42; N[6] += 2; R[2] = R[1] + 1;")
    lab.fmu("apart", [U, Y, *INNER], step='R[4] += 1; R[2] = R[1]; if (t < 0) system("true");')
    lab.up(hosts=2, more=POLICY)
    plain = lab.run({"a": "m", "b": "m"}, [("a.y", "b.u")])
    assert list(plain) == ["time", "a.y", "b.y"]

    units = {"a": ("m", 'locals = ["core.mode", "core.heat"]'), "b": "m"}
    rows = lab.run(units, [("a.core.heat", "b.u"), ("b.y", "a.u")])
    assert list(rows) == ["time", "a.y", "a.core.mode", "a.core.heat", "b.y"]
    assert rows["a.core.heat"] == list(range(5, 16)) and rows["a.core.mode"] == list(range(0, 21, 2))
    assert rows["b.y"][1:] == list(range(6, 16)) and rows == lab.reference()
    again = lab.convoy("rerun", "last", "--wait", "--json")
    assert lab.columns(json.loads(again.stdout)["runs"][0]["id"]) == rows

    units = dict.fromkeys("ab", ("apart", 'locals = ["core.heat"]'))  # one group, in two processes
    assert lab.run(units, [("a.core.heat", "b.u"), ("b.y", "a.u")]) == lab.reference()

    shown = lab.convoy("models", "s/m", "--json").stdout
    assert "secret" not in shown and "core.heat" in lab.convoy("models", "s/m").stdout
    assert [each.get("start") for each in json.loads(shown)["models"][0]["locals"]] == [None, None]
    hidden = lab.convoy("check", "run.toml", "--set", 'units.b.locals=["secret"]')
    assert hidden.returncode == 2 and 'publishes no local variable "secret"' in hidden.stderr

    def edit(file, old, new):
        file.write_text(file.read_text().replace(old, new))

    files = sorted(lab.dir.rglob("host.toml"))
    with Client(lab.dir / "profile.toml") as client:

        def all_publish(*names):
            """Each host probes each model again after an edit, so they open one by one."""
            listed = client.models()
            versions = *listed.models, *listed.older
            return listed.models and all({each.name for each in v.locals} == set(names) for v in versions)

        edit(files[0], '"core.heat"', '"secret"')  # one host closes for all, and opens nothing alone
        until(lambda: all_publish("core.mode"))
        assert lab.convoy("check", "run.toml").returncode == 2
        edit(files[1], '"core.heat"', '"secret"')
        until(lambda: all_publish("core.mode", "secret"))
    assert lab.run({"a": ("m", 'locals = ["secret"]')})["a.secret"][-1] == 42
