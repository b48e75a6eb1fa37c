"""Runs a moment of each benchmark, for `make bench-smoke`."""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import Mock

import pyarrow
import pytest
from support import fleets
from support.supplier import WEED
from support.waiting import until

from bench.__main__ import BENCHMARKS
from bench.deployed import Pauses
from bench.support import Fleet, running
from bench.timetable import lines
from convoy import Client
from convoy.examples.write import make, save
from convoy.fmi.sandbox import namespaces
from convoy.wire.messages.status import RunStatus

CONVOY = Path(sys.executable).with_name("convoy")
MOMENTS = {  # the arguments, and something that the output must hold; the slowest come first
    "heir": ("--runs 4 --costly 1 --substeps 50 --after 3", "every saved row equals"),
    "crowded": ("--runs 3 --at 2000 --watch 8", "every saved row is right"),
    "upgrade": (f"{CONVOY} hosts --steps 2000", "4 of 4 results from the new client equal"),
    "soak": ("scouts --steps 20 --rows-only", "every row is right"),
    "near": ("--runs 1 --steps 50", "every result equals"),
    "release": ("campaign --runs 2 --steps 50", "campaign, all right"),
    "fair": ("--runs 4 --steps 10 --seconds 1", "with shares of 1 and 3"),
    "backlog": ("--runs 600 --seconds 1", "results equal the reference"),
    "tiny": ("--lone 2 --runs 3000 --seconds 1", "results equal the reference"),
    "years": ("--runs 40 --batch 10 --repeats 1", "old results equal the reference"),
    "archive": ("--runs 2 --steps 100", "every row equals"),
    "takeover": ("--runs 3 --steps 120 --faults 1 --no-scouts --hold", "kill     1 runs"),
    "slow": ("traffic --runs 1 --after 0", "every saved row equals"),
    "sites": ("1 1 1 --runs 2 --steps 50 --faults 1", "every saved row equals"),
    "recovery": ("host --runs 2 --steps 40000 --hosts 2 --no-scouts --hold", "saving again: median"),
    "images": ("late --at 20000 --steps 60000 --work 100000 --hold", "every row is right"),
    "balance": ("--runs 3 --span-s 0.6", "all 3 runs equal the reference"),
    "sibling": ("--runs 3 --span-s 1 --spans 2", "every saved row equals"),
    "brokers": ("--runs 2 --hosts 1 --spans 1 --span-s 1", "2 runs drawn at random equal"),
    "vehicles": ("--runs 1 --steps 50 --bits 32", "every result equals"),
    "peers": ("delayed --delayed-steps 500", "with scouts: 500 steps"),
    "night": ("--example exact --runs 2 --steps 50 --alone", "every result equals"),
    "campaign": ("--runs 4 --steps 50 --colleague 0.1", "4 drawn by lot equal"),
    "standstill": ("--runs 5 --costly 1 --substeps 50 --seconds 2", "every saved row equals"),
    "lockstep": ("ring --runs 2 --round-trip-ms 2 --settle-s 0 --window-s 2", "2 runs equal the reference"),
    "morning": ("--runs 2 --steps 100", "equal the rows"),
    "branches": ("one --example exact --steps 600 --turns 1", "every what-if equals"),
    "exchange": ("--copies 2 --brokers 2 --seconds 1.5", "exchanges a second"),
    "idle": ("--brokers 3 --hosts 5 --settle-s 0 --spans 1 --span-s 1", "0 links lost"),
    "gainless": ("10", "10 steps, crash"),
    "instances": ("--count 3", "3 instances on one port, forwarding"),
    "models": ("", "cells_finest"),
}
PINNING = "heir", "crowded", "sibling", "standstill"  # all choose the first cores for their hosts
PINS_CORES = pytest.mark.xdist_group("pins-cores")


def bench(*words, start=subprocess.check_output):
    command = [sys.executable, "-m", "bench", *map(str, words)]
    return start(command, cwd=Path(__file__).parents[1], text=True)


def test_deployed_and_commands_on_a_fleet():
    with running(make("exact", runs=2, steps=2000)) as fleet:
        assert "2 of 2 results checked" in bench("deployed", fleet.profile, fleet.folder)
        assert "1 of 2 results" in bench(
            "deployed", fleet.profile, fleet.folder, "--check=last", "--share", 1, 2
        )
        with Client(fleet.profile) as client:
            before = client.status("last")[0].batch
            client.wait(client.rerun(before))
        assert "compare BATCH" in bench("commands", fleet.profile, "--once", "--before", before)


def test_meter_and_timetable_on_a_fleet(tmp_path):
    def have_two_records_since(at):
        return all(sum(each["at"] > at for each in lines(file)) >= 2 for file in files)

    trace, readings = files = tmp_path / "trace", tmp_path / "readings"
    for file in files:
        file.touch()
    example = make("exact", runs=2, steps=50)
    example.brokers = 1  # so that no takeover meets the gate
    with ThreadPoolExecutor() as pool, ExitStack() as stack:
        night = stack.enter_context(fleets.running(tmp_path / "night", example, held_at=25))
        meter = stack.enter_context(bench("meter", readings, "--gap-s", 1, start=subprocess.Popen))
        stack.callback(meter.kill)
        words = night.fleet.profile, night.folder, "--no-check", "--trace", trace, "--most-s", 240
        deployed = pool.submit(bench, "deployed", *words)
        until(lambda: len(lines(trace)) > 1, 120)
        night.until("last", night.gate.reached)
        held_at = time.time()
        until(lambda: have_two_records_since(held_at), 120)
        night.gate.release()
        deployed.result()
    table = bench("timetable", trace, readings)
    assert "| Have ended |" in table and "| gate |" in table and "step 50, " in table


def test_pace_on_a_fleet():
    with running(make("campaign", runs=2, steps=50)) as fleet:
        assert "2 of 2 results equal" in bench("pace", fleet.profile, fleet.folder)


@pytest.mark.parametrize("rows", [0, 1, 3])
def test_a_cancelled_run_is_checked_however_little_it_saved(tmp_path, rows):
    example = make("chain", runs=1, steps=5)
    fleet = Fleet(tmp_path, save(example, tmp_path))
    right = fleet.reference(fleet.scenarios[0]).slice(0, rows)

    def check(saved):
        client = Mock(result=lambda run, partial: Mock(table=lambda: saved))
        fleet.check_saved(client, Mock(saved_step=rows - 1), fleet.scenarios[0], example.scenarios[0])

    check(right)
    if rows:
        wrong = pyarrow.array([*right[1].to_pylist()[:-1], 1234.5])
        with pytest.raises(SystemExit, match=f"from row {rows - 1}"):
            check(right.set_column(1, right.field(1), wrong))


@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=[PINS_CORES] * (name in PINNING)) for name in MOMENTS]
)
def test_a_moment(name):
    if name == "heir" and not WEED:
        pytest.skip("it needs seaweedfs")
    if name == "instances" and namespaces.refusal():
        pytest.skip("namespaces are refused here")
    words, expected = MOMENTS[name]
    assert expected in bench(name, *words.split())


def test_every_benchmark_is_tried():
    assert set(BENCHMARKS) == {*MOMENTS, "deployed", "commands", "pace", "meter", "timetable"}


def test_a_pause_runs_from_one_new_step_to_the_next_and_not_through_the_queue_or_past_the_end():
    pauses = Pauses()
    for now_s, step in (0, -1), (20, 0), (21, 5), (22, 5), (23, None), (25, 6), (26, 9), (60, 9):
        pauses.note(
            now_s, [RunStatus("b-0", "run", "finished" if step == 9 else "running", step, 9, None, {})]
        )
    assert (pauses.longest_s, pauses.began_s) == ({"run": 4}, {"run": 21})
