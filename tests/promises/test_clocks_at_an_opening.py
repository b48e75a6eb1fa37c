"""The clocks of a run in which a model turns open. Its rows follow its clock, beyond its probe's steps."""

import pytest
from support import snippets
from support.lab import GAIN, U, Y

from convoy.fmi.probe.describe import unpack

TIMED = {"top": "#include <time.h>", "new": "R[9] = time(0);"}
OPENS = 'if (R[3] > 1 && m->s.k == R[3]) system("true");'
HOURS = f"R[2] = floor((time(0) - R[9]) / 7200); {OPENS}"
RUNS_CLOCK = 'defaults.clock = "run"'


def opening_at(step):
    return "m", f"parameters.gain = {step}"


def test_an_opening_after_another_units_failure_changes_no_row(lab):
    lab.fmu("m", [Y, GAIN], step=HOURS, **TIMED)
    lab.fmu("frail", [U, Y], supplier="t", step="if (m->s.k == 300) return 3;")
    lab.up(more=RUNS_CLOCK)
    run = lab.submit(
        lab.scenario("run", {"a": opening_at(320), "b": "t/frail"}, [("a.y", "b.u")], 60, 24_000)
    )
    assert lab.wait(run)["saved_step"] == 299
    lab.convoy("results", run, "--partial", "-o", "out.csv")
    assert lab.read("out.csv")["a.y"][-1] == 2


def test_another_unit_of_the_same_model_has_the_references_rows(lab):  # bug 5370
    lab.fmu("m", [U, Y, GAIN], step=HOURS, **TIMED)
    lab.up(more=RUNS_CLOCK)
    for wires in [], [("a.y", "b.u"), ("b.y", "a.u")]:
        run = lab.submit(lab.scenario("run", {"a": "m", "b": opening_at(50)}, wires, 60, 24_000))
        assert lab.columns(run)["a.y"][-1] == lab.reference("--once")["a.y"][-1] == 3


def test_the_reference_joins_no_rows_from_two_clocks(lab):  # bug 5580
    lab.fmu("m", [Y, GAIN], step=f"R[2] = time(0) < 1.6e9; {OPENS}", **TIMED)
    scenario = lab.scenario("run", {"a": opening_at(5)})
    options = "--models", "models", "--date", "2020-02-29", "--once"
    done = lab.convoy("reference", scenario, *options, "-o", "out.csv")
    assert done.returncode == 1 and "turned out open" in done.stderr


@pytest.mark.parametrize(
    "name", ["_ZNSt10filesystem15last_write_timeERKNS_7__cxx114pathE", "ftw", "nftw64", "fts_read"]
)
def test_a_files_time_by_any_library_call_counts_as_a_clock(tmp_path, name):  # bug 5371
    fmu = snippets.build(
        tmp_path / "m.fmu", f'long written(void *) __asm__("{name}");', step="y = written(0);"
    )
    assert unpack(fmu, tmp_path / "m").may_read_clock
