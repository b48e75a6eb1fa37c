"""No verdict of an older judge is served as the present one's."""

import pytest
import xxhash
from msgspec import msgpack
from msgspec.structs import replace
from sim.archive.world import ArchivingCluster
from support.front import OPERATOR, Cluster, ring

from convoy.broker.base.tasks import Future
from convoy.client.reports.verdict import run_report
from convoy.judge import notes
from convoy.judge.notes import Notes, NoteStore
from convoy.scenario.model.rules import Check, Rules
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.verdicts import JUDGE_VERSION, Case, CheckResult, FigureResult, Judgement

CASE = Case("b-1", 5)
UNSIGNED = Judgement(
    0.1, {}, [CheckResult("follows", True, 1, None, 3, "a.y", None, -1, 1)], [FigureResult("peak", 3.0, None)]
)
SIGNED = replace(UNSIGNED, step_s=0.2, judge=JUDGE_VERSION)


def answers(machine, judgement):
    def given(value):
        (future := Future()).set(value)
        return future

    machine.broker.verdicts.judge = lambda case: given(judgement)
    machine.broker.verdicts.recall = lambda cases: given([judgement] * len(cases))


def test_notes_that_name_no_judge_count_as_missing(tmp_path):
    body = msgpack.encode({"case": CASE, "judgement": UNSIGNED, "notes": {}})
    (tmp_path / "b").mkdir()
    (tmp_path / "b" / "b-1").write_bytes(xxhash.xxh3_64_digest(b"b-1" + body, seed=2) + body)  # as 0.5.0 did
    assert NoteStore(tmp_path).load(CASE) == Notes()


@pytest.mark.parametrize("file", ["judge/tally.py", "scenario/resolve/checks.py"])
def test_notes_count_as_missing_once_the_code_that_judges_has_changed(tmp_path, monkeypatch, file):
    monkeypatch.setattr(notes, "_SOURCE", tmp_path / "source")
    (source := tmp_path / "source" / file).parent.mkdir(parents=True)
    source.write_text("limit = 1")
    NoteStore(tmp_path).save(CASE, SIGNED, Notes())
    assert NoteStore(tmp_path).load(CASE) == SIGNED
    source.write_text("limit = 2")
    assert NoteStore(tmp_path).load(CASE) == Notes()


def test_an_upgraded_broker_takes_no_verdict_from_one_that_is_not():
    cluster = Cluster()
    cluster.finish(runs := cluster.submit([ring(5)]))
    *older, upgraded = cluster["b1"].broker.cluster.directory.slot(runs[0])[1].members
    for name, machine in cluster.machines.items():
        answers(machine, UNSIGNED if name in older else SIGNED)
    request = rq.GetVerdicts({runs[0]: 5}, Rules({"follows": Check(signal="u0.y", max=1)}))
    assert cluster.demand(replace(request, at_hand=True), upgraded).judgements == [None]
    assert cluster.demand(request, upgraded).judgements == [SIGNED]


@pytest.mark.parametrize(
    ("kept", "version", "stands"),
    [(UNSIGNED, 1, False), (SIGNED, JUDGE_VERSION, True), (SIGNED, JUDGE_VERSION + 1, False)],
)
def test_an_older_judges_verdict_whose_rows_are_gone_is_not_judged(
    monkeypatch, kept, version, stands
):  # bugs 2020, 4042
    cluster = ArchivingCluster()
    for machine in cluster.machines.values():
        answers(machine, kept)
    [run] = cluster.finish(cluster.submit([ring(5)]))
    cluster.demand(admin.SetRetention(1, 1 / 86_400), who=OPERATOR)
    cluster.until(lambda: not cluster.demand(rq.GetBatches()).batches[0].has_rows)
    monkeypatch.setattr("convoy.broker.runs.verdicts.JUDGE_VERSION", version)
    report = run_report(run, cluster.demand(rq.GetVerdicts({run.id: 5})).judgements[0], [])
    assert report.figures == kept.figures and report.checks[0].worst == 1
    if stands:
        assert (report.verdict, report.checks[0].passed) == ("passed", True)
    else:
        assert (report.verdict, report.checks[0].passed) == ("not judged", None)
        assert report.reason.startswith("it cannot be judged again")
