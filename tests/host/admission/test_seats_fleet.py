"""Instances of real models, counted by a lock that each holds for as long as its process lives."""

import json

import pytest
from support.lab import GAIN, U, Y
from support.waiting import until


def licensed(lab, name, when, **snippets):
    """It notes in the file `over` that it has found the licence taken."""
    take = f"""if ({when} && flock(open("{lab.folder}/licence", O_CREAT | O_RDWR, 0600), LOCK_EX | LOCK_NB))
        close(creat("{lab.folder}/over", 0600));
        close(creat("{lab.folder}/{name}-started", 0600));"""
    top = "#include <fcntl.h>\n#include <sys/file.h>\n#include <sys/mman.h>"
    lab.fmu(name, [Y, GAIN], top=top, leave=take, **snippets)


def test_a_model_that_is_slow_to_end_has_one_instance_for_one_seat(lab):
    licensed(lab, "slow", "R[3] == 2", end="if (R[3] == 2) sleep(1);")
    lab.up(hosts=2, more="defaults.seats = 1")
    scenario = lab.scenario("run", {"x": ("slow", "parameters = { gain = 2 }")})
    runs = [lab.submit(scenario) for _ in range(2)]
    assert [lab.wait(run)["state"] for run in runs] == ["finished"] * 2
    assert (lab.folder / "licence").exists() and not (lab.folder / "over").exists()


def test_a_seat_is_taken_until_the_program_that_its_model_started_has_ended(lab):
    """That keeps the licence while the kernel takes down its many mappings of one file."""
    program = """int ready[2]; pipe(ready);
        if (!fork()) {
            int file = open("ballast", O_CREAT | O_RDWR, 0600); ftruncate(file, 16 << 20);
            for (int i = 0; i < 4000; i++) mmap(0, 16 << 20, PROT_READ, MAP_SHARED | MAP_POPULATE, file, 0);
            close(ready[1]); pause();
        }
        close(ready[1]); read(ready[0], ready, 1);"""
    licensed(lab, "m", "R[3] == 2", step=f"if (R[3] == 2 && !t) {{ {program} }}")
    lab.up(more="defaults.seats = 1")
    lab.run({"x": ("m", "parameters = { gain = 2 }")})
    assert (lab.folder / "licence").exists() and not (lab.folder / "over").exists()


def endless(lab):
    run = lab.submit(lab.scenario("run", {"x": ("cell", "parameters = { gain = 2 }")}, stop=100_000))
    lab.wait(run, lambda status: (status["computed_step"] or 0) > 0)
    return run


def logged(lab, words):
    return any(words in log.read_text() for log in lab.dir.glob("nodes/s-*/log.txt"))


@pytest.mark.parametrize(("limit", "hosts"), [("seats", 2), ("host_seats", 1)])
def test_a_probe_waits_for_a_seat(lab, limit, hosts):
    licensed(lab, "cell", "1", step="if (R[3] == 2) usleep(1000);")
    lab.up(hosts, more=f"defaults.{limit} = 1")
    run, before = endless(lab), lab.convoy("models", "--json").stdout
    licensed(lab, "cell", "2", step="R[2] = 7;")
    until(lambda: logged(lab, "its probe waits for a seat") or (lab.folder / "over").exists())
    lab.convoy("cancel", run)
    until(lambda: lab.convoy("models", "--json").stdout != before)
    until(lambda: lab.run({"x": "cell"})["x.y"][-1] == 7)
    assert not (lab.folder / "over").exists()


@pytest.mark.parametrize("key", ["seats", "host_seats"])
def test_runs_that_wait_for_a_seat_hold_up_no_run_of_another_model(lab, key):
    """Neither on that host, nor on another supplier's, whose memory they would fill."""
    lab.fmu("licensed", [U, Y], step="R[2] += h;")
    lab.fmu("free", [U, Y], step="R[2] += 2 * h;")
    ballast = "static char *volatile kept; kept = memset(malloc(150 << 20), 1, 150 << 20);"
    lab.fmu("far", [U, Y], step="R[2] += h;", leave=ballast, supplier="t")
    lab.up(round_trip_ms=40, more=f"policy.licensed.{key} = 1\nmemory_bytes = {500 << 20}")
    units, wires = {"a": "licensed", "b": "t/far"}, [("a.y", "b.u"), ("b.y", "a.u")]
    first = lab.submit(lab.scenario("long", units, wires, stop=100_000))
    lab.wait(first, lambda status: (status["computed_step"] or 0) > 0)
    waiting = [lab.submit(lab.scenario(f"short{n}", units, wires)) for n in range(3)]
    other = lab.submit(lab.scenario("other", {"a": "free", "b": "t/far"}))
    assert lab.wait(other, seconds=60)["state"] == "finished"
    lab.wait(waiting[0], lambda status: "waiting for seats" in str(status["notes"]))
    lab.convoy("cancel", first)
    assert [lab.wait(run)["state"] for run in waiting] == ["finished"] * 3


@pytest.mark.heavy
@pytest.mark.parametrize("limit", ["seats = 2", "host_seats = 1"])
def test_a_run_keeps_its_seats_between_two_attempts_to_start(lab, limit):
    """Its licensed model needs the stop time, and each attempt waits for another that is slow to start."""
    lab.fmu("licensed", [U, Y], step="R[2] += h;", setup="R[6] = has_stop;", enter="if (!R[6]) return 3;")
    lab.fmu("slow", [U, Y], step="R[2] += h;", new="sleep(2);", supplier="t")
    lab.up(hosts=2, round_trip_ms=40, more=f"cores = 8\npolicy.licensed.{limit}")
    units = {"a": "licensed", "b": "licensed", "c": "t/slow"}
    runs = [lab.submit(lab.scenario(f"c{n}", units)) for n in range(3)]
    assert [lab.wait(run)["state"] for run in runs] == ["finished"] * 3
    for host in "s-1", "s-2":
        logs = sorted(lab.dir.glob(f"nodes/{host}/credentials/audit/*.jsonl"))
        entries = [json.loads(line) for log in logs for line in log.read_text().splitlines()]
        starts = [each["run"] for each in entries if each["event"] == "started"]
        assert starts and starts == sorted(starts, key=runs.index)


@pytest.mark.parametrize("key", ["seats", "host_seats"])
def test_a_run_beyond_a_lowered_limit_finishes(lab, key):
    lab.fmu("m", [U, Y], step="R[2] += h;")
    lab.fmu("far", [U, Y], step="R[2] += h;", supplier="t")
    lab.up(round_trip_ms=20, more=f"cores = 4\npolicy.m.{key} = 2")
    units, wires = {"a": "m", "b": "t/far"}, [("a.y", "b.u"), ("b.y", "a.u")]
    short, long = (lab.submit(lab.scenario(f"c{stop}", units, wires, stop=stop)) for stop in (30, 10_000))
    for run in short, long:
        lab.wait(run, lambda status: (status["computed_step"] or 0) > 0)
    config = lab.dir / "nodes/s-1/host.toml"
    config.write_text(config.read_text().replace("seats = 2", "seats = 1"))
    lab.wait(short, lambda status: status["computed_step"] == 300)
    assert lab.wait(short, seconds=15)["state"] == "finished"
