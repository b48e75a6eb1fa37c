"""The dashboard asks again for a judgement that may change."""

import threading
from types import SimpleNamespace

from support.client import status_of

from convoy.client.compare.comparison import Comparison
from convoy.web import verdicts
from convoy.wire.messages.verdicts import CheckResult, Judgement


def judged(passed):
    first_step = None if passed else 900
    return Judgement(0.1, checks=[CheckResult("top", passed, 1.0, first_step, 900, "a.y", None, None, 0.5)])


def shown(monkeypatch, *turns):
    """The verdict at each turn, a minute apart. A turn is a status, and what a broker would answer then."""
    cache, found = verdicts.Verdicts(), []
    for minute, (status, answer) in enumerate(turns):
        monkeypatch.setattr(verdicts, "time", SimpleNamespace(monotonic=lambda at=minute: 60.0 * at))
        client = SimpleNamespace(judge=lambda runs, answer=answer: {run.id: answer for run in runs})
        found.append(cache.report(client, [status]).runs[0].verdict)
    return found


def test_an_error_does_not_stick_to_an_ended_run_but_a_verdict_does(monkeypatch):
    run, gone = status_of(), Judgement(error="b1-0 was deleted", refused=True)
    turns = (run, gone), (run, judged(True)), (run, gone)
    assert shown(monkeypatch, *turns) == ["not judged", "passed", "passed"]


def test_rows_that_are_confirmed_later_are_judged(monkeypatch):
    turns = (status_of(state="running", confirmed_step=500), judged(True)), (status_of(), judged(False))
    assert shown(monkeypatch, *turns) == ["did not finish", "broke a limit"]


def test_a_run_without_checks_is_asked_for_only_once(monkeypatch):  # bug 299
    turns = (status_of(state="running", confirmed_step=500), Judgement(0.1)), (status_of(), judged(False))
    assert shown(monkeypatch, *turns) == ["did not finish", "passed"]


def test_runs_are_compared_again_once_an_archive_has_given_one_another_end():  # bug 3340
    answers = iter(["incomplete", "identical"])
    client = SimpleNamespace(compare=lambda *_: [Comparison("run", "b1-0", "b2-0", next(answers))])
    cache, after = verdicts.Verdicts(), status_of(id="b2-0")
    found = [
        cache.comparison(client, status_of(state=state), after, threading.Semaphore())["comparison"].verdict
        for state in ("cancelled", "cancelled", "finished", "finished")
    ]
    assert found == ["incomplete", "incomplete", "identical", "identical"]
