"""Large whole numbers in a coupled loop."""

import pytest
from within.test_models import on_a_master, scenario_of
from within.test_odd_signals import LOOP, model_of

from convoy.fmi.run.scout_process import ScoutProcess
from convoy.scenario.model.within import Within


def windows_for(folder, half, monkeypatch):
    """How many windows the loop's scouts compute."""
    folder.mkdir()
    step = f"""V[5] += 2 * h * (3e5 * sin(t) + V[1] / 2 - V[5]) + 0.1 * sin(1e9 * V[5]);
        V[2] = rint(V[5]) + {half}"""
    model, windows, begin = model_of(folder, step), [], ScoutProcess.begin
    with monkeypatch.context() as patch:
        patch.setattr(ScoutProcess, "begin", lambda *arguments: windows.append(1) or begin(*arguments))
        log, _ = on_a_master(scenario_of(folder, LOOP, Within(1e-5, 0.1)), model, folder)
    assert log.status().state == "finished"
    return len(windows)


@pytest.mark.xfail(strict=False, reason="bug 5446: a whole value has no band, however large")
def test_they_take_about_as_many_windows_as_others(tmp_path, monkeypatch):
    whole, off = (windows_for(tmp_path / str(half), half, monkeypatch) for half in (0, 0.5))
    assert whole < 2 * off
