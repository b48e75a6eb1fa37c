"""A command that is stopped, or finds the disk full, says so plainly and leaves no part of a file."""

import re
import resource
import signal
import subprocess
import sys

import duckdb
import pytest
from support import snippets
from support.checker import until
from support.fleets import running

CONVOY = [sys.executable, "-m", "convoy"]


def without_progress(stderr):
    """On a busy machine, the reference has time to say how far it has come."""
    return re.sub(r"(?m)^\d\d:\d\d:\d\d (no rows yet|[\d,]+ of [\d,]+ rows)\n", "", stderr)


@pytest.fixture
def endless(tmp_path):
    """The command for two runs that would take hours, with all that it writes under `out`."""
    snippets.build(tmp_path / "models/acme/m.fmu", step="y = rand();")
    (tmp_path / "s.toml").write_text(
        'step = 1\nstop = 1e9\nunits.a.model = "acme/m"\nsweep.grid.a.gain = [1, 2]'
    )
    return [*CONVOY, "reference", tmp_path / "s.toml", "-o", tmp_path / "out"]


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP])
def test_a_signal_leaves_nothing_behind(endless, tmp_path, number):
    with subprocess.Popen(
        endless, stderr=subprocess.PIPE, preexec_fn=lambda: signal.signal(number, signal.SIG_DFL)
    ) as command:
        try:
            until(lambda: any(tmp_path.glob("out/*")))
            command.send_signal(number)
            said = command.communicate(timeout=120)[1].decode()
            assert (without_progress(said), command.returncode) == ("", 128 + number)
        finally:
            command.kill()
    assert not any(tmp_path.glob("out/*"))


@pytest.mark.parametrize("format", ["parquet", "csv"])
def test_a_file_that_cannot_grow_leaves_nothing_behind(endless, tmp_path, format):
    def limit():
        resource.setrlimit(resource.RLIMIT_FSIZE, (200_000, 200_000))

    command = [*endless, "--format", format, "--to", "70000"]
    done = subprocess.run(command, capture_output=True, text=True, preexec_fn=limit)
    assert done.returncode == 1 and "could not be written: File too large" in done.stderr
    assert "Traceback" not in done.stderr and not any(tmp_path.glob("out/*"))


def test_output_to_a_full_disk_is_one_line(endless):
    with open("/dev/full", "w") as full:
        done = subprocess.run([*endless, "--to", "1"], stdout=full, stderr=subprocess.PIPE, text=True)
    said = without_progress(done.stderr)
    assert (done.returncode, said) == (1, "a file could not be written: No space left on device\n")


def test_a_fleets_batch_is_written_as_one_table(tmp_path):
    with running(tmp_path, runs=2, steps=50) as night:
        runs = night.client.wait(batch := night.client.submit(night.scenarios))
        night.convoy("results", batch.batch, "-o", tmp_path / "all.parquet")
        frame = night.client.batch_table(batch, every=10).dataframe()
    counts = duckdb.sql(f"select run, run_id, count(*) from '{tmp_path}/all.parquet' group by all").fetchall()
    assert sorted(counts) == [(run.name, run.id, 51) for run in runs]
    assert frame["run"].tolist() == [run.name for run in runs for _ in range(6)]
