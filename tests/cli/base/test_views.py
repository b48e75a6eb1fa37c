"""What people see of runs."""

import pytest
from support.client import status_of

from convoy.cli.base.progress import follow
from convoy.cli.base.status_view import show_run, show_runs
from convoy.client.base.wording import duration
from convoy.wire.messages.status import LoopLimit, LoopStatus, ProofStop, Recovery


def test_a_large_batch_shows_its_trouble_on_one_screen(capsys):
    runs = [status_of(f"night-{n}", "running", 500, id=f"b1-{n}", steps_per_s=10.0) for n in range(400)]
    runs[300] = status_of("stuck", "stalled", None, id="b1-300", waiting_for=["voltcell"])
    runs[399] = status_of("broken", "failed", 4, id="b1-399", error="pack gave NaN at step 5")
    show_runs(runs)
    lines = capsys.readouterr().out.splitlines()
    assert "398 running, 1 stalled, 1 failed" in lines[0] and "waiting for voltcell (1 run)" in lines[0]
    assert "pack gave NaN" in lines[2] and "waiting for voltcell" in lines[3]
    assert len(lines) < 24
    show_runs(runs, everything=True)
    assert len(capsys.readouterr().out.splitlines()) == 402


def test_one_run_shows_its_loops_and_recoveries(capsys):
    loop = LoopStatus(["a", "b"], {"a-co": 0.06}, 1.0, 0, 3.5, 2.0, 1_500_000, "they gain nothing")
    show_run(status_of(units="ab", loops=[loop], recoveries=[Recovery("a", 148_000, 150_000, 1.9)]))
    text = " ".join(capsys.readouterr().out.split())
    for fact in (
        "1.0 steps a round trip",
        "2.0 s of CPU, 1.5 MB",
        "off: they gain nothing",
        "148,000 150,000 1.9 s",
    ):
        assert fact in text


def test_windows_and_last_bits_are_left_to_explain(capsys):
    limit = LoopLimit("last bits", "a-co", ["a"], None, ProofStop("a.y", 0.5, "last bits"))
    loop = LoopStatus(["a", "b"], {"a-co": 0.06}, 9.0, 640, 3.5, 2.0, 1_500_000, None, limit=limit)
    show_run(run := status_of(units="ab", loops=[loop]))
    text = capsys.readouterr().out
    assert "window" not in text and "last bits" not in text and f"convoy explain {run.id}" in text


@pytest.mark.parametrize("terminal", [False, True])
def test_names_and_errors_stay_text(capsys, monkeypatch, terminal):
    monkeypatch.setenv("FORCE_COLOR", "1")
    monkeypatch.setenv("TERM", "xterm")
    monkeypatch.setattr("sys.stderr.isatty", lambda: terminal)
    run = status_of("[/bold]\x1b]0;x\x07", "stalled", waiting_for=["[red]\n"], notes=["\x1b[2J"])
    show_run(follow([[run]])[0])
    show_runs([run])
    out, err = capsys.readouterr()
    assert out.count("[/bold]\\x1b]0;x\\x07") == 2
    assert "[red]\\n" in err
    assert "\x07" not in out + err and "\x1b" not in out


def test_a_log_gets_a_line_when_trouble_comes_or_goes_and_not_for_every_update(capsys, monkeypatch):
    monkeypatch.setattr("convoy.cli.base.progress._LINE_GAP_S", 3600)
    going, stuck = [status_of(state="running")], [status_of(state="stalled", waiting_for=["voltcell"])]
    follow([going] * 50 + [stuck] * 50 + [going] * 50 + [[status_of()]])
    out, err = capsys.readouterr()
    assert (out, ["voltcell" in line for line in err.splitlines()]) == ("", [False, True, False])


def test_durations_are_short():
    times_s = (0, 2.5e-6, 0.00099996, 0.06, 0.99996, 42.4, 150, 1380, 3599, 11_340)
    assert ", ".join(map(duration, times_s)) == (
        "0 s, 2.5 µs, 1 ms, 60 ms, 1.0 s, 42 s, 2.5 min, 23 min, 1 h 00 min, 3 h 09 min"
    )
