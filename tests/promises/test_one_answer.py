"""A run has the same state, warnings and rows through the commands, Python, /v1 and the dashboard."""

import json

from msgspec import to_builtins
from support.lab import GAIN, Y

from convoy import Client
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
