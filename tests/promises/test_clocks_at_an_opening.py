"""The clocks of a run in which a model turns open. Its rows follow its clock, beyond its probe's steps."""

import pytest
from support import snippets
from support.lab import GAIN, U, Y

from convoy.fmi.probe.describe import unpack

TIMED = {"top": "#include <time.h>", "new": "R[9] = time(0);"}
OPENS = 'if (R[3] > 1 && m->s.k == R[3]) system("true");'
HOURS = f"R[2] = floor((time(0) - R[9]) / 7200); {OPENS}"


def opening_at(step):
    return "m", f"parameters.gain = {step}"


@pytest.mark.xfail(strict=False, reason="bug 5369: only a stop defers an opening")
def test_an_opening_after_another_units_failure_changes_no_row(lab):
    lab.fmu("m", [Y, GAIN], step=HOURS, **TIMED)
    lab.fmu("frail", [U, Y], supplier="t", step="if (m->s.k == 300) return 3;")
    lab.up()
    run = lab.submit(
        lab.scenario("run", {"a": opening_at(320), "b": "t/frail"}, [("a.y", "b.u")], 60, 24_000)
    )
    assert lab.wait(run)["saved_step"] == 299
    lab.convoy("results", run, "--partial", "-o", "out.csv")
    assert lab.read("out.csv")["a.y"][-1] == 2


@pytest.mark.xfail(strict=False, reason="bug 5370: hosts open a build in its group, the reference everywhere")
def test_another_unit_of_the_same_model_has_the_references_rows(lab):
    lab.fmu("m", [Y, GAIN], step=HOURS, **TIMED)
    columns = lab.run({"a": "m", "b": opening_at(50)}, step=60, stop=24_000)
    assert columns["a.y"][-1] == lab.reference("--once")["a.y"][-1]


@pytest.mark.parametrize(
    "name", ["_ZNSt10filesystem15last_write_timeERKNS_7__cxx114pathE", "ftw", "nftw64", "fts_read"]
)
def test_a_files_time_by_any_library_call_counts_as_a_clock(tmp_path, name):  # bug 5371
    fmu = snippets.build(
        tmp_path / "m.fmu", f'long written(void *) __asm__("{name}");', step="y = written(0);"
    )
    assert unpack(fmu, tmp_path / "m").may_read_clock
