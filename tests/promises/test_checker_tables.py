"""The checker's own loop on tables and `keep`, which the `production` example uses."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import pytest

from convoy.checker import lockstep, tables
from convoy.examples.write import write

SCENARIO = {"step": 0.5, "stop": 1.0, "tables": {"cycle": {"file": "cycle.csv"}}}


def test_a_column_is_named_without_its_unit(tmp_path):
    (tmp_path / "cycle.csv").write_text("time [s],speed [m/s]\n0,1\n0.5,2\n1,4\n")
    assert tables.columns(SCENARIO, tmp_path) == {"cycle.speed": [1, 2, 4]}


@pytest.mark.parametrize("rows", ["0,1\n1,4\n2,5\n", "0,1\n0.5,2\n", "0;1\n0,5;2\n1;4\n"])
def test_a_table_that_it_could_misread_is_refused(tmp_path, rows):
    (tmp_path / "cycle.csv").write_text("time,speed\n" + rows)
    with pytest.raises(ValueError, match="the checker knows only"):
        tables.columns(SCENARIO, tmp_path)


def test_the_table_drives_a_vehicle_and_only_kept_signals_are_given(tmp_path):
    (file,) = write("production", tmp_path, runs=1, steps=50)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        driven = pool.submit(lockstep.run, file, tmp_path / "models", 51).result()
        at_rest = "".join(f"{k / 100},0\n" for k in range(51))
        (tmp_path / "tables" / "cycle.csv").write_text("time,speed\n" + at_rest)
        parked = pool.submit(lockstep.run, file, tmp_path / "models", 51).result()
    assert set(driven) == {"time", *lockstep.read(file)["keep"]}
    assert driven["driver.pedal"][-1] > parked["driver.pedal"][-1]


def test_a_model_leaves_no_log_where_the_checker_was_started(tmp_path, monkeypatch):
    (file,) = write("production", tmp_path, runs=1, steps=150)
    monkeypatch.chdir(tmp_path)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        pool.submit(lockstep.run, file, Path("models"), 151).result()
    assert not list(tmp_path.glob("*.log"))
