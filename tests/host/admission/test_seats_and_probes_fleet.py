"""Runs that start, second copies and probes all want seats, and none of them shuts another out."""

import json
import re

import pytest
from support.lab import GAIN, U, Y
from support.solvers import PARTS
from support.solvers import port as port
from support.waiting import until

SLOW = ("m", "parameters = { gain = 2 }")


def with_library(lab, monkeypatch, **snippets):
    """Gives what installs the same library ahead, which has the model probed again on the same platform."""
    library = lab.compile("double density(double t) { return t; }", "libprops.so")
    lab.write("system/libprops.so", library), lab.write("local/empty", "")
    monkeypatch.setenv("LD_LIBRARY_PATH", f"{lab.folder}/local:{lab.folder}/system")
    step = "R[2] = density(t); if (R[3] == 2) usleep(2000);"
    lab.fmu("m", [Y, GAIN], link=["-L.", "-lprops"], top="double density(double);", step=step, **snippets)

    def reinstall():
        lab.write("new", library).replace(lab.folder / "local/libprops.so")
        until(lambda: "prepared again" in (lab.dir / "nodes/s-1/log.txt").read_text())

    return reinstall


def test_a_starting_run_lets_its_models_probe_go_first(lab, monkeypatch):
    reinstall = with_library(lab, monkeypatch, enter=f'if (!access("{lab.folder}/busy", F_OK)) return 3;')
    lab.up(more="defaults.seats = 1")
    lab.run({"a": "m"})
    busy = lab.write("busy", "")
    lab.wait(run := lab.submit("run.toml"), lambda status: status["state"] == "stalled")
    reinstall()
    busy.unlink()
    assert lab.wait(run, seconds=60)["state"] == "finished"


def test_a_probe_that_waits_for_a_runs_seat_ends_no_run_and_refuses_none(lab, monkeypatch):
    reinstall = with_library(lab, monkeypatch)
    lab.up(more="defaults.seats = 1\ndefaults.instances = 5")
    long = lab.submit(lab.scenario("long", {"a": SLOW}, stop=100_000))
    lab.wait(long, lambda status: (status["computed_step"] or 0) > 0)
    reinstall()
    lab.submit(lab.scenario("short", {"a": "m"}))
    config, log = lab.dir / "nodes/s-1/host.toml", lab.dir / "nodes/s-1/log.txt"
    config.write_text(config.read_text().replace("instances = 5", "instances = 6"))
    until(lambda: "the policy has changed" in log.read_text())
    step = lab.status(long)["computed_step"]
    lab.wait(long, lambda status: status["computed_step"] > step + 999, seconds=40)
    assert not lab.status(long)["recoveries"]
    config.write_text(re.sub(r"customers = \[[^]]*\]", "customers = []", config.read_text()))
    assert lab.wait(long, lambda status: status["state"] == "stalled")["state"] == "stalled"


def test_a_starting_run_that_waits_for_another_supplier_holds_its_seats_only_once(lab):
    def awaiting(name):
        return f'while (access("{lab.folder}/{name}", F_OK)) usleep(10000);'

    enter = f"if (R[3] == 3 && !R[6]) {{ {awaiting('begin')} return 3; }}"
    step = f"R[2] += h; if (R[3] == 2 && t > 0.5) {{ {awaiting('end')} }}"
    lab.fmu("m", [U, Y, GAIN], setup="R[6] = has_stop;", enter=enter, step=step)
    hang = f'if (R[3] == 2) {{ fclose(fopen("{lab.folder}/there", "w")); {awaiting("never")} }}'
    lab.fmu("far", [U, Y, GAIN], supplier="t", leave=hang)
    lab.up(more="cores = 8\ndefaults.seats = 2\ndefaults.hang_timeout_s = 600")
    lab.submit(lab.scenario("early", {"a": ("m", "parameters = { gain = 3 }"), "b": ("t/far", SLOW[1])}))
    late = lab.submit(lab.scenario("late", {"a": SLOW}))
    lab.wait(late, lambda status: status["computed_step"] not in (None, -1))
    lab.write("begin", "")
    until((lab.folder / "there").exists)
    lab.write("end", "")
    assert lab.wait(late, seconds=40)["state"] == "finished"


def test_a_run_that_cannot_start_leaves_its_seat_to_sound_runs_between_its_tries(lab):
    """The model calls on the system and needs a parameter, so a bad one looks like a refused licence."""
    lab.fmu("m", [Y, GAIN], enter='access("/", F_OK); if (R[3] < 2) return 3;')
    lab.up(more="defaults.seats = 1")
    bad = lab.submit(lab.scenario("bad", {"a": "m"}))
    lab.wait(bad, lambda status: status["state"] == "stalled")

    def starts():
        text = "".join(log.read_text() for log in sorted(lab.dir.glob("nodes/s-1/credentials/audit/*")))
        return [each["run"] for each in map(json.loads, text.splitlines()) if each["event"] == "started"]

    sound, before = lab.submit(lab.scenario("sound", {"a": SLOW})), len(starts())
    assert lab.wait(sound)["state"] == "finished"
    assert starts().index(sound) <= before + 4, "the bad run gives up all its places after ten starts"


@pytest.mark.heavy
def test_a_batch_does_not_keep_a_fixed_port_from_the_probe_of_a_new_build(lab, port):
    def build(value):
        step = f"R[2] = {value}; if (R[3] == 2) usleep(50000);"
        lab.fmu("m", [Y, GAIN], top=PARTS, leave=f"if (listener({port}) < 0) return 3;", step=step)

    build(1)
    lab.up(more='defaults = { network = "host", host_seats = 1 }')
    before = lab.convoy("models", "--json").stdout
    units = {"a": ("m", "parameters = { gain = 2 }")}
    assert not lab.convoy("submit", *(lab.scenario(f"c{n}", units, stop=20) for n in range(30))).returncode
    until(lambda: '"running"' in lab.convoy("status", "--json").stdout)
    build(2)
    until(lambda: lab.convoy("models", "--json").stdout != before)
    log = (lab.dir / "nodes/s-1/log.txt").read_text()
    assert "its probe waits for a seat" in log
