"""Each company upgrades when it likes, to a release with new fields, messages and a capability."""

import json
import os
import signal
import subprocess
import sys

import pytest
from releases import next_build
from support.lab import GAIN, U, Y
from support.waiting import until

import convoy.capabilities
from convoy.fleet.fleet import Fleet

OLD, NEW = convoy.capabilities.VERSION, next_build.VERSION
BROKERS = ["broker-1", "broker-2", "broker-3"]
ASK_THE_UNKNOWN = """from convoy import Client
from convoy.wire.messages import requests
Client().session.ask(requests.Wave(), requests.Done)"""


@pytest.mark.parametrize("seats", ["defaults.seats = 8", ""], ids=["two copies", "one at a time"])
def test_runs_go_on_while_nodes_are_upgraded_one_by_one_and_no_old_one_gets_new_work(lab, seats):
    new, gate = next_build.build(lab.folder / "next"), lab.write("gate", "")
    slowed = f'R[2] = R[3] + R[1] / 3 + t; if (R[3] > 1 && !access("{gate}", F_OK)) usleep(20000);'
    for supplier in "st":
        lab.fmu("m", [U, Y, GAIN], supplier=supplier, step=slowed)
    lab.fmu("novel", [Y])
    lab.up(brokers=3, more=seats)
    fleet, mark = Fleet(lab.dir), "saved_step" if seats else "computed_step"
    (host_of_s, host_of_t) = sorted(node.name for node in fleet.status() if node.role == "host")

    def restart(name, release):
        os.kill(fleet.status(name)[0].pids[0], signal.SIGTERM)
        until(lambda: fleet.status(name)[0].state == "dead")
        done = lab.convoy("fleet", "start", name, "--dir", lab.dir, env=release)
        assert not done.returncode, done.stderr

    def listed(*words, release=None):
        return json.loads(lab.convoy(*words, "--json", env=release).stdout)

    def versions(*words):
        found = listed(*words, "--profile", lab.dir / "operator.toml")
        return {each["name"]: each["version"] for each in next(iter(found.values()))}

    def submit_doubled(supplier):
        scenario = lab.scenario("doubled", {"twice": (f"{supplier}/m", "parameters.gain = 3")}, stop=2000)
        return lab.convoy("submit", scenario, "--json", env=new)

    def logs():
        return "".join(path.read_text() for path in lab.dir.glob("nodes/*/log.txt"))

    units = {"a": ("s/m", "parameters.gain = 2"), "b": ("t/m", "parameters.gain = 5")}
    scenario = lab.scenario("run", units, [("a.y", "b.u"), ("b.y", "a.u")], stop=400)
    runs, step = [lab.submit(scenario)], -1
    for name in BROKERS[0], host_of_s, *BROKERS[1:]:
        assert "greeted" not in logs()
        restart(name, new)
        fleet.wait_ready(name)
        step = lab.wait(runs[0], lambda status, before=step: (status.get(mark) or 0) > before + 20)[mark]
        assert listed("status", runs[0], release=new)["runs"][0]["state"] not in ("finished", "failed")
        if name == host_of_s:
            runs.append(listed("submit", scenario, release=new)["runs"][0]["id"])
            assert versions("broker", "list") == {"broker-1": NEW, "broker-2": OLD, "broker-3": OLD}
            only_new = lab.write(lab.dir / "new.toml", only(lab, "broker-1"))
            lab.scenario("doubled", {"twice": ("s/m", "parameters.gain = 3")})
            refused = lab.convoy("submit", "doubled.toml", "--profile", only_new, env=new)
            assert "must upgrade broker-2, broker-3" in refused.stderr
            only_old = {"CONVOY_PROFILE": str(lab.write(lab.dir / "old.toml", only(lab, "broker-2")))}
            novel = lab.convoy("check", lab.scenario("novel", {"a": "novel"}), env=only_old)
            assert "needs the capability doubling" in novel.stderr  # by which its newer host describes it
            asked = subprocess.run(
                [sys.executable, "-c", ASK_THE_UNKNOWN], env=os.environ | new | only_old, capture_output=True
            )
            assert b"does not know that request" in asked.stderr
    until(lambda: "greeted" in logs(), 30)
    until(lambda: versions("hosts") == {host_of_s: NEW, host_of_t: OLD})
    until(lambda: versions("members").items() >= {host_of_s: NEW, host_of_t: OLD}.items())

    refused = submit_doubled("t")
    assert refused.returncode == 2 and "t must upgrade a host" in " ".join(refused.stderr.split())
    doubled = json.loads(submit_doubled("s").stdout)["runs"][0]["id"]
    master = lab.wait(doubled, lambda status: (status.get(mark) or 0) > 0)["master"]
    restart(host_of_s, {})  # it goes back
    restart(master, new)
    fleet.wait_ready(master, host_of_s)  # the host must first have probed its models again
    stalled = lab.wait(doubled, lambda status: "s must upgrade a host" in str(status.get("notes")), 30)
    assert stalled["state"] == "stalled"
    gate.unlink()
    restart(host_of_s, new)

    expected = lab.reference()
    assert all(lab.columns(run) == expected for run in runs)
    assert lab.wait(doubled)["state"] == "finished"
    assert "upgrade it" in lab.convoy("results", doubled, "-o", "out.csv").stderr
    lab.convoy("results", doubled, "-o", "out.csv", env=new)
    lab.scenario("run", {"twice": ("s/m", "parameters.gain = 6")}, stop=2000)
    assert lab.read("out.csv") == lab.reference()
    assert not [each for each in ("malformed", "internal error", '"traceback"') if each in logs()]

    restart(BROKERS[0], {})
    until(lambda: "needs the capability doubling, which this broker" in logs(), 30)
    until(lambda: fleet.status(BROKERS[0])[0].state == "dead", 30)


def only(lab, broker):
    """The customer's profile, with that broker alone."""
    lines = (lab.dir / "profile.toml").read_text().splitlines()
    kept = (line for line in lines if line.startswith(broker) or not line.startswith("broker-"))
    return "\n".join(kept)
