"""The commands on a batch whose runs wait for admission."""

import pytest
from support.lab import var

from convoy import Client
from convoy.scenario.model.rules import Check, Rules
from convoy.wire.messages import requests


def test_a_large_batch_is_counted_paused_and_cancelled(lab):
    lab.fmu("echo", [var("p", 1, "parameter", 0), var("y", 2, "output")], get="R[2] = R[1];")
    study = lab.scenario("study", {"a": "echo"}, more=f"[sweep.grid]\na.p = {list(range(2000))}")
    lab.up()
    batch = lab.convoy("submit", study, "--id").stdout.strip()
    assert "is paused" in lab.convoy("pause", batch).stdout
    shown = " ".join(lab.convoy("status", batch).stdout.split())
    assert "and 1,990 more" in shown and f"`convoy resume {batch}` lets it go on" in shown
    assert "goes on" in lab.convoy("resume", batch).stdout
    assert lab.convoy("cancel", batch).returncode == 0
    with Client(lab.dir / "profile.toml") as client:
        runs = client.wait(batch)
        assert len(runs) == 2000 and runs[-1].state == "cancelled"
        assert client.job(runs[-1].id).plan.groups[0].spec.units[0].parameters == {"p": 1999}
        assert [run.parameters for run in client.report(batch).runs] == [{"a.p": p} for p in range(2000)]


def test_runs_that_wait_are_judged_in_bulk_and_as_they_would_be_singly(lab):  # bug 4470
    lab.fmu("echo", [var("p", 1, "parameter", 0), var("y", 2, "output")], get="R[2] = R[1];")
    lab.write("limit.csv", "time [s],y\n" + "".join(f"{n},{n}\n" for n in range(2000)))  # it is shared
    more = (
        '[tables.limit]\nfile = "limit.csv"\n[constants]\nc = 1\n'
        '[checks.low]\nexpression = "a.y - limit.y * constants.c"\nmax = 9\n'
        '[figures.last]\nsignal = "a.y"\ntake = "final"\n'
        f"[sweep.grid]\na.p = {list(range(400))}\nconstants.c = [1, 2]\nstop = [1, 2]"
    )
    study = lab.scenario("study", {"a": "echo"}, more=more)
    lab.up()
    lab.convoy("fleet", "pause", "s", "--dir", lab.dir)  # so that no room comes free
    late = Rules({"late": Check(signal="a.y", max=9.0, start=1.5)})  # which fits only the longer runs
    with Client(lab.dir / "profile.toml") as client:
        runs = dict.fromkeys((run.id for run in client.submit(study).runs[-8:]), -1)
        for rules in None, late:
            at_hand, singly = (
                client.session.ask(requests.GetVerdicts(runs, rules, at_hand=each), requests.Verdicts)
                for each in (True, False)
            )
            assert at_hand.judgements == singly.judgements
        assert {each.refused for each in at_hand.judgements} == {False, True}


@pytest.mark.parametrize("rules", [None, Rules({"low": Check(signal="a.y", max=9.0)})])
def test_a_report_takes_the_judgements_that_are_at_hand_in_bulk(lab, monkeypatch, rules):
    lab.fmu("echo", [var("p", 1, "parameter", 0), var("y", 2, "output")], get="R[2] = R[1];")
    study = lab.scenario("study", {"a": "echo"}, more="[sweep.grid]\na.p = [1, 2, 3, 4, 5]")
    lab.up()
    with Client(lab.dir / "profile.toml") as client:
        runs, ask, slow = client.wait(client.submit(study)), client.session.ask, []
        client.judge(runs[:3], rules)

        def watched(request, *rest, **more):
            if isinstance(request, requests.GetVerdicts) and not request.at_hand:
                slow.extend(request.last_steps)
            return ask(request, *rest, **more)

        monkeypatch.setattr(client.session, "ask", watched)
        monkeypatch.setattr(requests, "MAX_RECALLED_RUNS", 2)
        assert [run.parameters for run in client.report(runs[0].batch, checks=rules).runs] == [
            {"a.p": p} for p in range(1, 6)
        ]
        assert slow == [run.id for run in runs[3:] if rules]
