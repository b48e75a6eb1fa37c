"""The changelog's steps from 0.5.0, with that release, curl and Prometheus (bugs 2063, 2064)."""

import json
import os
import shutil
import subprocess
import tomllib
import urllib.request
from contextlib import suppress

import pytest
from support.lab import GAIN, U, Y
from support.net import own_address
from support.waiting import find, until

from convoy.fleet.fleet import Fleet

OLD = os.environ.get("OLD_CONVOY")
STEP = "if (R[3] > 1 && m->s.k > 100) usleep(2000); R[2] += h * (sin(t) - R[1]);"

pytestmark = pytest.mark.skipif(
    not (OLD and shutil.which("prometheus") and shutil.which("curl")),
    reason="needs curl, prometheus, and the `convoy` of 0.5.0 in OLD_CONVOY",
)


def said(done):
    assert not done.returncode, done.stdout + done.stderr
    return done.stdout


def scraped(lab, addresses, ca_file, token):
    """Each broker's health, by Prometheus."""
    job = {
        "job_name": "convoy",
        "scheme": "https",
        "scrape_interval": "5s",
        "authorization": {"credentials": token},
        "tls_config": {"ca_file": str(ca_file)},
        "static_configs": [{"targets": addresses}],
    }
    lab.write("prometheus.yml", json.dumps({"scrape_configs": [job]}))
    own = own_address()

    def healths():
        with suppress(OSError), urllib.request.urlopen(f"http://{own}/api/v1/targets") as reply:
            found = [each["health"] for each in json.load(reply)["data"]["activeTargets"]]
            return "unknown" not in found and found

    with subprocess.Popen(["prometheus", f"--web.listen-address={own}"], cwd=lab.folder) as process:
        try:
            return until(healths)
        finally:
            process.kill()


def test_runs_go_on_and_standard_clients_are_served(lab):
    lab.fmu("m", [U, Y, GAIN], step=STEP)
    units, wires = {"a": ("m", "parameters.gain = 2"), "b": "m"}, [("a.y", "b.u"), ("b.y", "a.u")]
    lab.scenario("run", units, wires, step=0.001, stop=10)
    lab.scenario("short", units, wires, step=0.001, stop=0.05)
    right = lab.reference("--once")
    short = {name: column[:51] for name, column in right.items()}

    lab.program = OLD
    lab.up(hosts=2, brokers=3)
    lab.wait(ended := lab.submit("short.toml"))
    runs = [lab.submit("run.toml") for _ in range(2)]
    for run in runs:
        assert lab.wait(run, lambda status: (status["saved_step"] or 0) > 0)["state"] == "running"
    lab.down()
    lab.program = None
    lab.up(hosts=2, brokers=3)
    said(lab.convoy("rotate", lab.dir))
    for host in "s-1", "s-2":
        said(lab.convoy("host", "check", "--config", next(find(lab.dir, f"{host}/host.toml"))))
    said(lab.convoy("check", "run.toml"))
    assert [lab.columns(run) for run in (ended, *runs)] == [short, right, right]

    addresses = list(tomllib.loads((lab.dir / "profile.toml").read_text())["brokers"].values())
    ca_file = next(find(lab.dir, "authority/ca.pem"))
    token = said(lab.convoy("token", "new", "ci", "--scope", "submit")).strip()

    def curl(address, path, *words):
        command = ["curl", "-sS", "--fail-with-body", "--noproxy", "*", "--cacert", ca_file]
        command += ["--oauth2-bearer", token, *words, f"https://{address}/v1/{path}"]
        return said(subprocess.run(command, cwd=lab.folder, capture_output=True, text=True))

    form = "-H", "Idempotency-Key: one", "-F", "scenario=@short.toml"
    assert len({json.loads(curl(each, "batches", *form))["batch"] for each in addresses}) == 1
    curl(addresses[0], f"results/{runs[0]}", "-o", "got.csv")
    assert lab.read("got.csv") == right

    operator = {"CONVOY_PROFILE": str(Fleet(lab.dir).operator_profile)}
    token = max(said(lab.convoy("broker", "metrics-token", env=operator)).split(), key=len)
    assert scraped(lab, addresses, ca_file, token) == ["up"] * 3
