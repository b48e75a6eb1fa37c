"""When a result that has all its run's rows may call itself partial."""

import hashlib

import pytest

from convoy.checker import bits
from convoy.checker.events import Manifest, Rows, Run, Setup, Status, Submit
from convoy.checker.record import Record


def is_kept(tmp_path, finished_asked_s, fetched_s, whole, end="finished", steps=1000, partial=True):
    def status(asked_s, answered_s, state, steps):
        run = Run("r", "n", "b", state, 501, steps)
        return Status(asked_s=asked_s, answered_s=answered_s, targets=[], runs=[run])

    (tmp_path / "scenarios").mkdir()
    (tmp_path / "scenarios/s.toml").write_text('step = 1\nstop = 1000\n[units.u]\nmodel = "ash/toy"\n')
    (tmp_path / "models/ash").mkdir(parents=True)
    (tmp_path / "models/ash/toy.fmu").touch()
    manifest = Manifest(502, partial, "digest", {"u": hashlib.sha256().hexdigest()})
    events = [
        Setup(tag="t", brokers=[], hosts={}, replicas=1, all_faults_recorded=True),
        Submit(asked_s=0, answered_s=0, key="k", scenarios={"n": "s.toml"}),
        status(1, 1.1, "running", steps),
        status(finished_asked_s, 5.1, end, 501),
        Rows(asked_s=fetched_s, answered_s=fetched_s, run="r", whole=whole, count=502, manifest=manifest),
    ]
    return not list(bits.results_say_what_they_are(Record(tmp_path, events)))


@pytest.mark.parametrize("finished_asked_s", [5, 0.5])
@pytest.mark.parametrize(
    ("fetched_s", "whole", "kept"), [(2, False, True), (2, True, False), (6, False, False)]
)
def test_only_until_it_is_seen_to_have_finished(tmp_path, finished_asked_s, fetched_s, whole, kept):
    assert is_kept(tmp_path, finished_asked_s, fetched_s, whole) == kept


@pytest.mark.parametrize("partial", [False, True])
def test_it_must_if_its_run_failed(tmp_path, partial):
    assert is_kept(tmp_path, 5, 6, False, "failed", 501, partial) == partial


def test_it_must_if_its_run_is_later_seen_running(tmp_path):
    assert not is_kept(tmp_path, 5, 0.5, False, steps=501, partial=False)
