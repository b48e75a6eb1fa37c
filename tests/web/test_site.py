"""The dashboard over HTTPS, on a real fleet."""

import gzip
import io
import json
import subprocess
import sys
import time
from importlib.resources import files
from pathlib import Path

import psutil
import pyarrow.parquet
import pytest
from support.fleets import convoy
from support.web import Visitor

from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import Identity

pytestmark = pytest.mark.xdist_group("web-site")

SPIKE = "echo.Float64_out"
QUESTIONS = ["session", "batches", "night", "load", "run", "outline", "series", "download", "unknown"]


@pytest.fixture
def visitor(morning):
    return Visitor(morning.night.fleet.profile).sign_in()


def test_only_the_login_page_and_health_answer_without_a_cookie(morning):
    stranger = Visitor(morning.night.fleet.profile)
    static = [f"/static/{file.name}" for file in (files("convoy.web") / "static").iterdir()]
    paths = ["/", "/health", "/metrics", "/static/../site.py", *static, *(f"/api/{q}" for q in QUESTIONS)]
    statuses = {path: stranger.request(path, id=morning.steady.id).status for path in paths}
    public = {"/health", *(f"/static/{n}" for n in ("login.html", "login.js", "base.css", "icon.svg"))}
    assert statuses == {path: 200 if path in public else 401 for path in paths}
    page = stranger.request("/")
    assert b"convoy dashboard" in page.body
    assert "default-src 'none'" in page.headers["Content-Security-Policy"]


def test_the_direct_link_gives_a_guarded_cookie_that_every_broker_takes(morning):
    link = morning.night.convoy("dashboard", "--direct", "--no-open", "--broker", "broker-2").stdout.strip()
    visitor = Visitor(morning.night.fleet.profile, "broker-2")
    origin, _, token = link.partition("/#login=")
    assert origin == f"https://{visitor.profile.brokers['broker-2']}"
    visitor.cookie, *attributes = visitor.spend(token).headers["Set-Cookie"].split("; ")
    assert {"Secure", "HttpOnly", "SameSite=Strict"} <= set(attributes)
    assert visitor.spend(token).status == 401
    for broker in visitor.profile.brokers:
        visitor.broker = broker
        assert visitor.get("session")["broker"] == visitor.broker
    assert "did you mean" in morning.night.convoy("dashboard", "--broker", "brokr-2", expect=2).stderr


def test_signing_out_voids_every_copy_of_the_cookie_and_no_other(morning, visitor):
    fleet, other = morning.night.fleet, Visitor(morning.night.fleet.profile).sign_in()
    fleet.kill("broker-2")
    try:
        assert visitor.request("/logout", "POST", "null", {"Content-Type": "application/json"}).status == 200
    finally:
        fleet.start("broker-2")
        fleet.wait_ready("broker-2")
    for broker in visitor.profile.brokers:
        visitor.broker = other.broker = broker
        assert visitor.request("/api/batches").status == 401
        assert other.request("/api/batches").status == 200


def test_no_link_is_given_for_a_broker_that_the_profile_cannot_trust(morning, tmp_path):
    user = Authority.create(tmp_path / "ca").issue(Identity("customer", "korvath", "a"), tmp_path / "user")
    address = morning.night.fleet.status("broker-1")[0].address
    (tmp_path / "p.toml").write_text(f'credentials = "{user.folder}"\nbrokers.broker-1 = "{address}"\n')
    done = convoy("dashboard", "--no-open", profile=tmp_path / "p.toml", expect=1)
    assert done.stdout == "" and "certificate verify failed" in done.stderr


def test_other_sites_and_other_methods_are_turned_away(visitor):
    assert visitor.request("/api/batches", headers={"Sec-Fetch-Site": "same-site"}).status == 403
    assert visitor.request("/login", "POST", '"x"', {"Content-Type": "text/plain"}).status == 415
    assert visitor.request("/login", "POST", "{", {"Content-Type": "application/json"}).status == 400
    assert visitor.request("/api/batches", "DELETE").status == 405
    assert visitor.request("/static/../site.py").status == 404


def test_a_company_sees_only_its_own_until_it_is_revoked(morning, visitor, rival):
    other, signals = Visitor(rival).sign_in(), json.dumps([SPIKE])
    assert other.get("batches") == []
    for question in ("night", "run", "outline", "series", "download"):
        target = morning.batch if question == "night" else morning.steady.id
        assert visitor.request(f"/api/{question}", id=target, signals=signals).status == 200  # now cached
        assert "there is no run" in other.get(question, 400, id=target, signals=signals)["error"]
    operator = morning.night.fleet.operator_profile
    assert len(Visitor(operator).sign_in().get("night", id=morning.batch)["runs"]) == 3
    convoy("revoke", "rival", "--all", profile=operator)
    for broker in other.profile.brokers:
        other.broker = broker
        while (response := other.request("/api/session")).status == 200:
            time.sleep(0.05)
        assert b"revoked" in response.body


def test_the_night_agrees_with_status(morning, visitor):
    night = visitor.get("night", id=morning.batch)
    runs = [morning.steady, morning.odd, morning.broken]
    assert [(r["id"], r["name"], r["state"], r["saved_step"], r.get("error")) for r in night["runs"]] == [
        (run.id, run.name, run.state, run.saved_step, run.error) for run in runs
    ]
    assert night["overview"]["states"] == {"finished": 2, "failed": 1}


def test_a_plot_keeps_a_spike_and_gives_the_very_rows_on_zoom(morning, visitor):
    table, query = morning.night.client.result(morning.steady).table(), {"id": morning.steady.id}
    whole = visitor.get("series", **query, signals=json.dumps([SPIKE]), points=100)
    assert len(whole["traces"][0]["high"]) <= 100
    assert [value for value in whole["traces"][0]["high"] if value] == [50.0]
    names = [s["name"] for s in visitor.get("outline", **query)["signals"] if s["cell"] is not None]
    close = visitor.get("series", **query, signals=json.dumps(names[:24]), first=12_000, last=12_500)
    assert (close["first_step"], close["last_step"], close["stride"]) == (12_000, 12_500, 1)
    for trace in close["traces"]:
        column, _, element = trace["name"].partition("[")
        values = table[column][12_000:12_501].to_pylist()
        if "," not in element:
            assert trace["low"] == [float(v[int(element[:-1]) - 1] if element else v) for v in values]
    packed = visitor.request("/api/outline", headers={"Accept-Encoding": "gzip"}, **query)
    assert json.loads(gzip.decompress(packed.body))["steps"] == morning.steady.steps


def test_a_download_is_the_result(morning, visitor):
    response = visitor.request("/api/download", id=morning.steady.id)
    assert response.headers["Content-Disposition"].endswith("steady.parquet")
    assert pyarrow.parquet.read_table(io.BytesIO(response.body)) == (
        morning.night.client.result(morning.steady).table()
    )
    broken = visitor.request("/api/download", id=morning.broken.id, format="csv")
    assert broken.headers["Content-Disposition"].endswith("broken.partial.csv")
    assert len(broken.body.splitlines()) == morning.broken.saved_step + 2


@pytest.mark.parametrize(
    ("query", "words"),
    [
        ({"signals": '["east.y"]'}, 'did you mean "east.x"'),
        ({"signals": '["echo.String_out"]'}, "no numeric signal"),
        ({"signals": "east.x"}, "JSON list"),
        ({"signals": "[" * 5000}, "JSON list"),
        ({"signals": "[]"}, "1 to 24 signals"),
        ({"points": "0"}, "points"),
        ({"first": "-1"}, "first"),
        ({"last": "1e400"}, "last"),
        ({"id": "b0000000000-1"}, "there is no run"),
        ({"id": "last"}, "there is no run"),
    ],
)
def test_bad_questions_get_a_reason(morning, visitor, query, words):
    query = {"id": morning.steady.id, "signals": '["east.x"]'} | query
    assert words in visitor.get("series", 400, **query)["error"]


def analysts_of(broker):
    """Its judge and a resolver may be running too, and it has no other child."""
    modules = {child: child.cmdline()[child.cmdline().index("-m") + 1] for child in broker.children()}
    assert set(modules.values()) <= {
        "convoy.web.analyst",
        "convoy.judge",
        "convoy.broker.submit.resolver_process",
    }
    return [child for child, module in modules.items() if module == "convoy.web.analyst"]


def test_the_broker_stays_lean_and_outlives_its_analyst(morning, visitor):
    question = {"id": morning.steady.id, "signals": '["east.x"]'}
    before = visitor.get("series", **question)
    broker = psutil.Process(morning.night.fleet.status("broker-1")[0].pids[0])
    (analyst,) = analysts_of(broker)
    analyst.kill()
    while analyst in broker.children():
        time.sleep(0.05)
    assert visitor.get("series", **question) == before
    (analyst,) = analysts_of(broker)
    broker.kill()  # and it alone
    while analyst.is_running() and analyst.status() != psutil.STATUS_ZOMBIE:
        time.sleep(0.05)
    morning.night.fleet.kill("broker-1")  # which waits for the last of its threads
    morning.night.fleet.start("broker-1")
    morning.night.fleet.wait_ready("broker-1")
    assert visitor.get("series", **question) == before
    assert visitor.request("/api/download", **question).status == 200
    libraries = Path(f"/proc/{morning.night.fleet.status('broker-1')[0].pids[0]}/maps").read_text()
    assert "pyarrow" not in libraries


@pytest.mark.parametrize("module", ["convoy.web.site", "convoy.web.analyst"])
def test_heavy_libraries_wait_for_a_plot_or_a_download(module):
    script = f"import sys, {module}; print(*sys.modules)"
    loaded = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout
    assert module in loaded.split() and not {"numpy", "pyarrow"} & set(loaded.split())
