"""A supplier replaces a model. An engineer asks what has changed, and takes the results to MATLAB."""

import json
import ssl
import urllib.request

import scipy.io
from msgspec.structs import replace
from support.lab import U, Y, var
from support.scenario import interface
from support.waiting import until

from convoy.client.api import Client
from convoy.client.compare import summaries
from convoy.client.compare.comparison import Change, Comparison
from convoy.fleet.fleet import Fleet
from convoy.scenario.model.interface import Variable

RULES = """
checks.low = { expression = "2 * a.y", max = 5 }
figures.area = { expression = "a.y * b.y", take = "integral" }
"""


def test_compare_shows_interfaces_defaults_figures_and_verdicts(lab):
    lab.fmu("m", [U, Y, var("gain", 3, "parameter", 2), var("old", 4, "parameter", 1)], get="R[2] = R[3];")
    lab.up(more='defaults.values = ["*"]')
    scenario = lab.scenario("run", {"a": "m", "b": "m"}, [("a.y", "b.u")], top=RULES)
    with Client(lab.dir / "profile.toml") as client:
        (before,) = client.wait(client.submit(scenario))
        (old,) = client.models().models
        lab.fmu("m", [U, Y, var("gain", 3, "parameter", 3), var("new", 4, "input", 0)], get="R[2] = R[3];")
        until(lambda: client.models().models[0].sha256 != old.sha256)
        (after,) = client.wait(client.submit(scenario))
        (found,) = client.compare(before, after)
    assert found.interfaces == [
        Change("s/m: parameter old", "Float64", None),
        Change("s/m: input new", None, "Float64"),
        Change("s/m: default of parameter gain", "2.0", "3.0"),
    ]
    assert found.outcomes == [
        Change("verdict", "passed", "broke a limit"),
        Change("check low", "passed, at worst 4", "broken, at worst 6"),
        Change("figure area", "4", "9"),
    ]
    shown = lab.convoy("compare").stdout
    assert all(text in shown for text in ("default of parameter gain", "broke a limit", "figure area"))

    def get(path):
        address = f"https://{Fleet(lab.dir).layout.brokers['broker-1']}/v1/{path}"
        request = urllib.request.Request(address, headers={"Authorization": f"Bearer {token}"})
        https = urllib.request.HTTPSHandler(
            context=ssl.create_default_context(cafile=lab.dir / "authority/ca.pem")
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({}), https).open(request) as answer:
            return answer.read()

    token = lab.convoy("token", "new", "CI").stdout.strip()
    assert [json.loads(get(f"compare/{after.id}"))] == json.loads(lab.convoy("compare", "--json").stdout)[
        "runs"
    ]
    assert (
        json.loads(get(f"compare/{after.id}?before={before.id}&abs_tol=1"))["verdict"] == "within tolerance"
    )
    assert get(f"results/{after.id}?units=true").startswith(b"time [s],a.y,b.y\n")
    lab.write("by_http.mat", get(f"results/{after.id}?format=mat"))
    for words in ("-o", "run.mat"), ("-o", "folder", "--format", "mat"), ("-o", "folder", "--format", "mat"):
        assert not lab.convoy("results", after.id, *words).returncode
    for name in "by_http.mat", "run.mat", "folder/run.mat":
        assert scipy.io.loadmat(lab.folder / name)["a_y"].tolist() == [[3.0]] * 11
    lab.convoy("results", after.id, "-o", "run.csv", "--units")
    assert (lab.folder / "run.csv").read_text().startswith("time [s],")


def test_two_builds_are_compared_once_and_one_that_is_gone_is_named():
    table = Variable("map", shape=(3,), cells=3, start=(1.0, 2.0, 3.0))
    old = interface("s/m", parameters=(table, Variable("r", unit="Ohm", start=0.1, maximum=1)))
    changed = replace(table, start=(1.0, 5.0, 6.0)), Variable("r", unit="mOhm", private=True, maximum=1000)
    new = replace(old, sha256="cd" * 32, parameters=changed)
    builds = [((old.model, old.sha256), (new.model, new.sha256))]

    def compared(*offered):
        pairs = [Comparison("run", "a", name, "different") for name in "bc"]
        summaries.add_interfaces(pairs, {"b": builds, "c": builds}, offered)
        assert not pairs[1].interfaces and not pairs[1].caveats
        return pairs[0]

    assert compared(old, new).interfaces == [
        Change("s/m: parameter r", "Float64, in Ohm", "Float64, in mOhm"),
        Change("s/m: default of parameter map, element 2 and 1 more", "2.0", "5.0"),
        Change("s/m: default of parameter r", "0.1 Ohm", "not published"),
        Change("s/m: maximum of parameter r", "1 Ohm", "1000 mOhm"),
    ]
    assert "abababababab of s/m is no longer on offer" in compared(new).caveats[0]
