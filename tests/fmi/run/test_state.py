"""Saving and restoring a group, and qualifying a model for it."""

import math
import os
import subprocess
import sys

import pytest
from support import fmus, snippets
from support.fmi import lag, started, take, unit
from support.lab import Lab, Y

from convoy.errors import Refused
from convoy.fmi.package.platform import platform_id
from convoy.fmi.probe import qualify
from convoy.fmi.probe.describe import unpack
from convoy.scenario.model.plan import Feed

INPUTS = [math.cos(step) for step in range(40)]


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("quirk", ["plain", "restores_late", "rounds_up", "random"])
def test_a_restored_group_goes_on_with_the_same_bits(bench, tmp_path, quirk, version):
    def group():
        delayed = Feed("u", 0, inside=True, delay_steps=7, sample_steps=2)
        return started(
            bench.group(unit(bench.model(quirk, version)), unit(bench.model("plain"), "b", [delayed]))
        )

    first, second = group(), group()
    take(first, INPUTS[:13])
    first.trail = ("a", 0), ("b", 7)
    first.save(tmp_path / "state")
    second.restore(tmp_path / "state")
    assert (second.step, second.trail) == (13, first.trail)
    assert take(second, INPUTS) == take(first, INPUTS)


def test_a_damaged_or_foreign_state_is_refused_and_changes_nothing(bench, tmp_path):
    path, group = tmp_path / "state", bench.lag("plain")
    bench.lag("plain", gain=2.0).save(path)
    foreign = path.read_bytes()
    group.save(path)
    good = path.read_bytes()
    take(group, INPUTS[:10])
    flipped = [good[:at] + bytes([good[at] ^ 0x80]) + good[at + 1 :] for at in (0, 16, 23, 40, len(good) - 1)]
    for content in [foreign, b"", good[:20], good[:-1], *flipped]:
        path.write_bytes(content)
        with pytest.raises(Refused, match="state"):
            group.restore(path)
    assert take(group, INPUTS[10:]) == lag(INPUTS)[10:]


@pytest.mark.parametrize(
    ("quirk", "repeatable", "problem", "restore_problem"),
    [
        ("plain", True, None, None),
        ("restores_late", True, None, None),
        ("blocks_in_terminate", True, None, None),
        ("prints", True, None, None),
        ("writes_file", True, None, None),
        ("python", True, None, None),
        ("stateless", True, None, "does not declare"),
        ("restores_wrongly", True, None, "its outputs differ at step"),
        ("crash_in_restore", True, None, "crashed (Aborted)"),
        ("unrepeatable", False, None, "does not repeat"),
        ("crash", True, "crashed (Segmentation fault)", "crashed"),
        ("crash_at_start", True, "crashed (Aborted)", "crashed"),
        ("exit", True, "exited with status 3", "exited"),
        ("error", True, "at step 5: DoStep returned Error: secret_state", None),  # bug 728
    ],
)
def test_a_probe_tells_what_a_model_does(bench, tmp_path, quirk, repeatable, problem, restore_problem):
    probe = qualify.probe(bench.model(quirk))
    assert (probe.repeatable, probe.restores) == (repeatable, restore_problem is None)
    for found, words in ((probe.problem, problem), (probe.restore_problem, restore_problem)):
        assert words in found if words else found is None
    assert problem or probe.step_cost_s > 0
    assert not any(tmp_path.iterdir())


def test_an_error_in_the_steps_that_every_probe_takes_costs_a_model_its_snapshots(tmp_path):
    fmu = Lab(tmp_path).fmu("m", [Y], step="if (++R[2] == 4) return 3;")
    probe = qualify.probe(unpack(fmu, tmp_path / "unpacked"))
    assert (probe.repeatable, probe.restores) == (True, False)
    assert "at step 4: DoStep returned Error" in probe.problem and "at step 4" in probe.restore_problem


@pytest.mark.parametrize("failing_step", [5, 6, 19])
def test_a_later_error_hides_no_flaw_of_a_saved_state(tmp_path, failing_step):
    step = f"static int unsaved; R[2] = ++unsaved; if (t > {failing_step - 1.5} * h) return 3;"
    probe = qualify.probe(unpack(Lab(tmp_path).fmu("m", [Y], step=step), tmp_path / "unpacked"))
    assert f"at step {failing_step}: DoStep returned Error" in probe.problem
    assert probe.repeatable and not probe.restores and "its outputs differ" in probe.restore_problem


def test_a_probe_of_a_hanging_model_ends(bench):
    assert qualify.probe(bench.model("hang"), timeout_s=0.5).problem == "it hung for 0.5 s"


def test_the_evidence_lists_each_restore(bench):
    good = qualify.evidence(bench.model("plain"), steps=200, budget_s=60)
    assert (good.probe.restores, good.steps, good.inputs_varied, good.scouts_off) == (True, 200, True, None)
    assert [(one.step, one.problem) for one in good.restores] == [
        (step, None) for step in (0, 2, 40, 100, 170)
    ]
    bad = qualify.evidence(bench.model("restores_wrongly"), steps=200, budget_s=60)
    assert [one.problem for one in bad.restores][:2] == [None, "its outputs differ at step 3"]
    assert not bad.probe.restores


def test_the_evidence_says_why_a_model_gets_no_scouts(bench):
    assert "files" in qualify.evidence(bench.model("reads_file"), steps=20).scouts_off
    assert qualify.evidence(bench.model("writes_file"), steps=20).scouts_off is None


def test_a_model_whose_outputs_show_that_it_is_a_copy_gets_no_scouts(tmp_path):
    top = "#include <sys/mman.h>\nchar *mark;"
    start = """mark = mmap(0, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        *mark = 1, madvise(mark, 1, MADV_WIPEONFORK);"""
    model = unpack(snippets.build(tmp_path / "m.fmu", top, start, "y = *mark;"), tmp_path / "m")
    assert "other outputs" in qualify.evidence(model, steps=20).scouts_off


def platform_with(tunables):
    command = [
        sys.executable,
        "-c",
        "from convoy.fmi.package.platform import platform_id; print(platform_id())",
    ]
    return subprocess.check_output(command, env=os.environ | tunables, text=True).strip()


def test_the_platform_is_the_same_in_another_process():
    assert platform_with({}) == platform_id()


@pytest.mark.skipif("+fma" not in platform_id(), reason="this CPU has no FMA to mask")
def test_the_platform_shows_masked_cpu_features():
    masked = platform_with({"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-AVX2,-FMA4"})
    assert masked.startswith("x86_64+avx/glibc-")


@pytest.mark.parametrize(("quirk", "restores"), [("forgets_when_open", False), ("fails_when_open", True)])
def test_the_evidence_sweeps_an_inputs_range_if_the_model_can_take_it(tmp_path, quirk, restores):
    content = fmus.content_of(fmus.build(quirk, tmp_path))
    description = content["modelDescription.xml"].replace(b'start="0"', b'start="0" min="0" max="750"', 1)
    content["modelDescription.xml"] = description
    model = unpack(fmus.pack(tmp_path / "ranged.fmu", content), tmp_path / "unpacked")
    found = qualify.evidence(model, steps=200, budget_s=60)
    assert found.inputs_varied and found.probe.restores == restores


def test_a_model_that_ends_within_the_probe_may_have_snapshots(bench):
    assert qualify.probe(bench.model("terminate")).restores


@pytest.mark.parametrize(("failing_step", "restores"), [(4, False), (5, True), (19, True)])
@pytest.mark.parametrize("pause_us", [0, 50_000])
def test_a_pause_does_not_change_whether_a_model_may_have_snapshots(
    tmp_path, failing_step, restores, pause_us
):
    """Bug 728. The sleep stands for a busy machine, and outlasts the probe's budget."""
    step = f"if (++R[2] == 2) usleep({pause_us}); if (R[2] == {failing_step}) R[2] = NAN;"
    fmu = Lab(tmp_path).fmu("m", [Y], top="#include <math.h>\n#include <unistd.h>", step=step)
    found = qualify.probe(unpack(fmu, tmp_path / "unpacked"))
    assert found.restores == restores and found.images_problem is None


@pytest.mark.parametrize("failing_step", [5, 19])  # bug 2264
def test_a_pause_hides_no_early_failure_from_a_probe(tmp_path, failing_step):
    top = "#include <math.h>\n#include <unistd.h>\nint taken;"
    step = f"if (++taken == 2) usleep(50000); y = taken == {failing_step} ? NAN : 0;"
    model = unpack(snippets.build(tmp_path / "m.fmu", top, "", step), tmp_path / "m")
    assert f"failed at step {failing_step}:" in str(qualify.probe(model).problem)
