"""Plain HTTP, as curl speaks it."""

import json
import re
import shutil
import subprocess
from types import SimpleNamespace

import pytest
from support.lab import GAIN, U, Y
from support.waiting import until

from convoy.fleet.fleet import Fleet
from convoy.web.v1 import reads
from convoy.wire.messages.requests import Statuses, Unlisted

TABLE = '[tables.cycle]\nfile = "{}"\nunits = "inputs"\n[checks.low]\nsignal = "a.y"\nmax = 1e9\n'


@pytest.mark.skipif(not shutil.which("curl"), reason="needs curl")
def test_curl_submits_once_and_reads_the_same_rows_for_as_long_as_its_token_lasts(lab):
    lab.fmu("m", [U, Y, GAIN], step="R[2] = R[3] + R[1] / 3 + t;")
    lab.up(brokers=3)
    fleet = Fleet(lab.dir)
    submitter, reader = (
        lab.convoy("token", "new", "CI", "--scope", s).stdout.strip() for s in ("submit", "read")
    )

    def curl(path, *words, status=200, token=submitter, broker="broker-1"):
        address = f"https://{fleet.layout.brokers[broker]}/v1/{path}"
        usual = ["-sSg", "--noproxy", "*", "--cacert", lab.dir / "authority/ca.pem", "-w", "%{http_code}"]
        usual += ["--retry", "9", "-o", "answer", *["--oauth2-bearer", token] * bool(token)]
        done = subprocess.run(
            ["curl", *usual, *words, address], capture_output=True, text=True, cwd=lab.folder
        )
        answer = (lab.folder / "answer").read_text()
        assert done.stdout == str(status), done.stderr + answer
        return json.loads(answer) if answer.startswith("{") else answer

    def submit(*parts, key="night", **options):
        return curl(
            "batches?name=by-curl",
            "-H",
            f"Idempotency-Key: {key}",
            *(f"-F{each}" for each in parts),
            **options,
        )

    def scenario(name, file, more=""):
        units = {"a": ("m", "parameters.gain = 2")}
        lab.scenario(name, units, [("cycle.v", "a.u")], stop=30, more=TABLE.format(file) + more)
        return f"scenario=@{name}.toml"

    (lab.folder / "tables").mkdir()
    rows = "".join(f"{k / 4000},{k % 977 / 8}\r\n" for k in range(120_001))  # over 1 MiB, so curl asks first
    table = lab.write("tables/cycle.csv", "time [s],v\r\n" + rows)
    form = scenario("run", "tables/cycle.csv"), "file=@tables/cycle.csv"
    lab.scenario("own", {"a": "./controller.fmu"})
    assert "`convoy submit --wait` there" in submit("scenario=@own.toml", key="own", status=400)["error"]
    batch = submit(*form)
    fleet.kill("broker-2")
    assert submit(*form, broker="broker-3") == batch
    run = batch["runs"][0]["id"]
    until(lambda: curl(f"status/{batch['batch']}", token=reader)["ended"])
    lab.write("got.csv", curl(f"results/{run}", token=reader))
    assert lab.read("got.csv") == lab.reference()
    assert curl(f"results/{run}?signals=a.*&start=1&stop=2&every=5").count("\n") == 1 + 3
    assert curl("status/by-curl")["runs"][0]["id"] == run
    assert "a.u" in curl(f"results/{run}?inputs=true&stop=1").partition("\n")[0]
    for query in "partial", "partial=", "no-such-key", "every&every=5":
        assert "address" in curl(f"results/{run}?{query}", status=400)["error"]
    assert curl(f"report/{run}") == {"passed": True, **json.loads(lab.convoy("report", run, "--json").stdout)}
    assert "<testsuite" in curl(f"report/{run}?format=xml")
    described = curl("openapi.json")
    assert set(re.findall(r'schemas/([^"]+)', json.dumps(described))) == set(
        described["components"]["schemas"]
    )
    for path in described["paths"]:  # there is no earlier run to compare with
        curl(path.removeprefix("/v1/").format(id=run), status=400 if "compare" in path else 200)

    twins = scenario("twins", "x/cycle.csv", '[tables.other]\nfile = "y/cycle.csv"')
    for reason, parts, key in (
        ("other scenarios", [scenario("other", "cycle.csv"), form[1]], "night"),
        ("was not sent", [scenario("local", table)], "new"),  # though the broker could read it
        ("have one file name", [twins, form[1]], "new"),
        ("can be sent", [*form, f"{form[1]};filename=a.mf4"], "new"),
        ("Idempotency-Key", form, ""),
    ):
        assert reason in submit(*parts, key=key, status=400)["error"]
    with (lab.folder / "huge.csv").open("wb") as huge:
        huge.truncate(81 << 20)
    submit("file=@huge.csv", status=413)
    submit(*form, token=reader, status=403)
    submit(*form, token="", status=401)
    for query in "fromat=csv", "signals=a.y&signals=a.y", "every=0", "start=nan":
        curl(f"results/{run}?{query}", status=400)
    assert len(curl("batches")["batches"]) == 1

    invitation = lab.convoy("invite", "viewer", "rival", "--profile", lab.dir / "operator.toml").stdout
    lab.convoy("join", invitation, "-o", "rival.toml", "--proxy", "")
    rival = lab.convoy("token", "new", "mine", "--profile", "rival.toml").stdout.strip()
    assert "no run or batch" in curl(f"results/{run}", token=rival, status=400)["error"]
    lab.convoy("token", "revoke", json.loads(lab.convoy("token", "list", "--json").stdout)["tokens"][0]["id"])
    for broker in "broker-1", "broker-3":
        curl("batches", broker=broker, status=401)
        curl("batches", broker=broker, token=reader)


@pytest.mark.skipif(not shutil.which("curl"), reason="needs curl")
def test_a_key_beyond_ascii_is_the_same_for_curl_and_the_client(lab):
    lab.fmu("m", [U, Y])
    lab.up()
    scenario = lab.scenario("run", {"a": "m"})
    token = lab.convoy("token", "new", "CI", "--scope", "submit").stdout.strip()
    words = ["curl", "-sSf", "--retry", "9", "--noproxy", "*", "--cacert", lab.dir / "authority/ca.pem"]
    words += ["--oauth2-bearer", token, "-H", "Idempotency-Key: größe", f"-Fscenario=@{scenario}"]
    address = f"https://{Fleet(lab.dir).layout.brokers['broker-1']}/v1/batches"
    batch = json.loads(subprocess.check_output([*words, address]))["batch"]
    assert lab.convoy("submit", scenario, "--key", "größe", "--id").stdout.strip() == batch

    words[words.index("Idempotency-Key: größe")] = "Idempotency-Key: faster"
    varied = json.loads(subprocess.check_output([*words, "-Fset=stop=2", address]))["batch"]
    again = "submit", scenario, "--key", "faster", "--id"
    assert lab.convoy(*again, "--set", "stop=2").stdout.strip() == varied != batch
    other = lab.convoy(*again, "--set", "stop=3")
    assert other.returncode == 2 and "key" in other.stderr
    assert (
        json.loads(lab.convoy("check", scenario, "--set", "stop=2", "--set", "step=0.5", "--json").stdout)[
            "runs"
        ][0]["steps"]
        == 4
    )
    lab.convoy("reference", scenario, "--set", "stop=2", "--set", "step=0.5", "-o", "short.csv")
    assert (lab.folder / "short.csv").read_text().count("\n") == 1 + 5


@pytest.mark.parametrize(("state", "ended"), [("queued", False), ("cancelled", True)])
def test_a_summary_has_ended_only_if_the_runs_that_it_counts_have(state, ended):
    counts = {"finished": 600, state: 1}
    client = SimpleNamespace(summary=lambda id: Statuses([], unlisted=[Unlisted(id, counts, 0, "")]))
    answer = json.loads(reads.answer(client, "/v1/status/b1", {"summary": "true"}).body)
    assert (answer["ended"], answer["unlisted"]) == (ended, counts)
