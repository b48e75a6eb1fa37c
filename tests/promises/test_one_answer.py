"""A run has the same state, warnings and rows through the commands, Python, /v1 and the dashboard."""

import json
import os
from collections import Counter

import pytest
from msgspec import to_builtins
from support.lab import GAIN, Y
from support.waiting import until

from convoy import Client
from convoy.web import large_batch
from convoy.web.api import Api
from convoy.web.v1 import reads

WARNINGS = {"a": {"steps": 5, "first_step": 3}}


def test_a_run_that_is_paused_and_then_cancelled_looks_the_same_everywhere(lab):
    lab.fmu("m", [Y, GAIN], step="usleep(2000); R[2] += h; if (m->s.k >= 3 && m->s.k <= 7) return 1;")
    lab.up()
    run = lab.submit(lab.scenario("one", {"a": ("m", "parameters.gain = 2")}, step=1, stop=200_000))
    before = lab.wait(run, lambda status: (status["saved_step"] or 0) > 10)
    with Client(lab.dir / "profile.toml") as client:
        for command, state in ("pause", "queued"), ("cancel", "cancelled"):
            lab.convoy(command, before["batch"]).check_returncode()
            now = lab.wait(run, lambda status, state=state: status["state"] == state)
            statuses = [
                now,
                to_builtins(client.run(run)),
                json.loads(reads.answer(client, f"/v1/status/{run}", {}).body)["runs"][0],
                json.loads(Api().answer(client, "/api/run", {"id": run}).body)["status"],
            ]
            reports = [
                json.loads(lab.convoy("report", run, "--json").stdout)["runs"][0],
                to_builtins(client.report(run).runs[0]),
                json.loads(reads.answer(client, f"/v1/report/{run}", {}).body)["runs"][0],
            ]
            result = client.result(run, partial=True)
            for each in *statuses, *reports, to_builtins(result.manifest()):
                assert (each["state"], each["warnings"]) == (state, WARNINGS)
            for each in statuses:
                assert (each["started_at"], each["saved_step"] + 1) == (
                    before["started_at"],
                    len(result.table()),
                )
            assert {each["parameters"]["a.gain"] for each in reports} == {2}
            page = json.loads(Api().answer(client, "/api/night", {"id": before["batch"]}).body)
            assert [(row["state"], row["saved_step"]) for row in page["runs"]] == [(state, now["saved_step"])]
            assert page["runs"][0]["warned"]
            assert ("has paused" in page.get("waits", "")) == (command == "pause")


def facts(runs, *keys):
    return [[each.get(key) or None for key in ("id", "name", "state", *keys)] for each in runs]


LOW_LIMITS = """
import sys
if "broker" in sys.orig_argv:
    from convoy.wire.messages import requests
    requests.PAGE_RUNS, requests.MAX_PAGE_BYTES = 5, 16
    from convoy.broker.api import customers
    from convoy.broker.runs import status
    from convoy.broker.submit import resolving, submission
    customers.LISTED_RUNS, resolving._PART_RUNS = 5, 3
    submission._LEAST_AT_ONCE = submission._MOST_AT_ONCE = 2
    if {limit!r} == "bytes":
        status.PAGE_BYTES = 1
    open({mark!r}, "w").close()
"""


def lower(limit, lab, monkeypatch):
    """Makes a dozen runs fill several parts, and several pages by their `limit`."""
    (site := lab.folder / "site").mkdir()
    (site / "sitecustomize.py").write_text(LOW_LIMITS.format(limit=limit, mark=str(lab.folder / "lowered")))
    monkeypatch.setenv("PYTHONPATH", str(site), prepend=os.pathsep)
    monkeypatch.setattr("convoy.wire.messages.requests.PAGE_RUNS", 5)
    monkeypatch.setattr(large_batch, "_PAGE_RUNS", 5)
    monkeypatch.setattr(large_batch, "_KEPT_RUNS", 7)


@pytest.mark.parametrize(("size", "limit"), [(3, None), (520, None), (12, "runs"), (12, "bytes")])
def test_a_batch_looks_the_same_everywhere_as_it_ends_and_once_it_is_archived(lab, monkeypatch, size, limit):
    """520 is past a request's 16 verdicts, a page's 50 statuses, and the 512 runs that need not wait."""
    if limit:
        lower(limit, lab, monkeypatch)
    lab.fmu("m", [Y, GAIN], step="R[2] += h; if (m->s.k >= 3 && m->s.k <= 7) return 1;")
    (archive := lab.folder / "archive").mkdir()
    lab.up(archive=archive)
    assert (lab.folder / "lowered").exists() == bool(limit)
    sweep = f'[sweep.grid]\n"a.gain" = {list(range(1, size + 1))}'
    first = lab.submit(lab.scenario("one", {"a": "m"}, step=1, stop=10, more=sweep))
    batch = first.rpartition("-")[0]

    def everywhere(command, in_python):
        return [
            to_builtins(in_python),
            json.loads(lab.convoy(command, batch, "--json").stdout)["runs"],
            json.loads(reads.answer(client, f"/v1/{command}/{batch}", {}).body)["runs"],
        ]

    def compared():
        statuses = everywhere("status", client.statuses([batch]).runs)
        reports = everywhere("report", client.report(batch).runs)
        runs, of_status, of_report = (
            statuses[0],
            ("saved_step", "ended_at", "notes"),
            ("verdict", "parameters"),
        )
        assert len(runs) == size and runs[0]["warnings"] == WARNINGS
        for each in *statuses, *reports:
            assert facts(each, "warnings") == facts(runs, "warnings")
        for status, report in zip(statuses, reports, strict=True):
            assert facts(status, *of_status) == facts(runs, *of_status)
            assert facts(report, *of_report) == facts(reports[0], *of_report)
        assert [each["parameters"]["a.gain"] for each in reports[0]] == list(range(1, size + 1))
        for listed in size, size - 1:
            monkeypatch.setattr(large_batch, "LISTED_RUNS", listed)
            (api := Api()).answer(client, "/api/verdicts", {"id": batch})
            page = json.loads(api.answer(client, "/api/night", {"id": batch}).body)
            assert page["overview"]["states"] == Counter(each["state"] for each in runs)
            shown = [each for each in runs if each["id"] in {row["id"] for row in page["runs"]}]
            assert shown and facts(page["runs"], "saved_step") == facts(shown, "saved_step")
        rows = lab.columns(first)["a.y"]
        assert rows == client.result(first).table()["a.y"].to_pylist() == list(range(11))
        return facts(runs, "warnings", *of_status), facts(reports[0], *of_report)

    with Client(lab.dir / "profile.toml") as client:
        client.wait(batch)
        before = compared()
        until(lambda: client.batches()[0].is_archived)
        assert compared() == before
