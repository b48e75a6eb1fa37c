"""What would make two runs of one model differ is either pinned, or found by its probe."""

import time

import pytest
from support import fmus, snippets
from support.lab import Lab, Y, var
from support.solvers import needs_namespaces

from convoy.fmi.probe.describe import unpack
from convoy.fmi.probe.qualify import probe

STEP = "self.y += step_size * (self.gain * self.u - self.y + math.sin(current_time))"


@pytest.mark.parametrize("seeding", ["start", "step"])
def test_a_probe_finds_an_open_model_that_is_seeded_by_the_clock(tmp_path, seeding):
    parts = {"start": "pipe((int[2]){0});", "step": "y = rand();"}
    parts[seeding] += "srand(time(NULL));"
    model = unpack(snippets.build(tmp_path / "m.fmu", **parts), tmp_path / "m")
    time.sleep(1.02 - time.time() % 1)  # so that a probe with no pause would fit into one second
    assert not probe(model).repeatable


@pytest.mark.parametrize("seed", ["time(0) / 31556952", "time(0)", "__builtin_ia32_rdtsc()"])
def test_a_contained_one_repeats_itself_and_its_platform_does_not_follow_the_date(tmp_path, seed):
    fmu = snippets.build(tmp_path / "m.fmu", start=f"srand({seed});", step="y = rand();")
    found = probe(unpack(fmu, tmp_path / "m"))
    assert (found.repeatable, found.images_problem, found.conduct.outputs) == (True, None, {})


def test_a_model_that_times_itself_keeps_its_other_outputs_in_its_platform(tmp_path):
    timing = "struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now); R[3] = now.tv_nsec;"
    variables = [Y, var("CPUtime", 3, "output")]
    fmu = Lab(tmp_path).fmu("m", variables, top="#include <time.h>", step="R[2]++;", get=timing)
    model = unpack(fmu, tmp_path / "m")
    assert list(probe(model).conduct.outputs) == ["y"]


def test_random_bytes_are_found_although_the_model_reads_the_clock(tmp_path):
    fmu = snippets.build(tmp_path / "m.fmu", step="unsigned n; getrandom(&n, 4, 0); y = n + time(0);")
    assert not probe(unpack(fmu, tmp_path / "m")).repeatable


@needs_namespaces
@pytest.mark.parametrize(("step", "asks"), [(STEP, False), ("import socket; socket.if_nameindex()", True)])
def test_only_a_python_models_own_question_for_network_cards_counts(tmp_path, step, asks):  # bug 4025
    content = fmus.content_of(fmus.build("python", tmp_path))
    source = content["resources/python_lag.py"].decode().replace(STEP, step)
    fmus.pack(tmp_path / "m.fmu", content | {"resources/python_lag.py": source})
    assert ("network cards" in str(probe(unpack(tmp_path / "m.fmu", tmp_path / "m")).missed_server)) == asks


def test_a_python_model_has_one_hash_seed_in_the_probe_the_reference_and_a_fleet(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONHASHSEED", "random")
    content = fmus.content_of(fmus.build("python", tmp_path))
    source = content["resources/python_lag.py"].decode().replace(STEP, "self.y = hash('pump') % 2**40")
    lab = Lab(tmp_path)
    fmus.pack(lab.write("models/s/m.fmu", b""), content | {"resources/python_lag.py": source})
    try:
        columns = lab.run({"a": "m"})
    finally:
        lab.down()
    assert not lab.convoy("reference", "run.toml", "--models", "models", "-o", "right.csv").returncode
    assert columns["a.y"] == lab.read("right.csv")["a.y"]
    assert columns["a.y"][-1] > 1
