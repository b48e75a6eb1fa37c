"""A sweep on one drive cycle, through a real client and fleet."""

import math
import tomllib

import tomli_w
from msgspec.structs import replace
from support.fleets import running

from convoy.wire.messages.requests import GetJob, RunJob


def test_runs_on_a_shared_table_have_the_references_bits_through_a_takeover_and_a_rerun(tmp_path):
    with running(tmp_path, "demo", runs=1, steps=1500) as night:
        client, file = night.client, night.scenarios[0]
        scenario = tomllib.loads(file.read_text())
        wire = scenario["connections"][0]
        scenario["connections"][0] = {"from": "shared.v", "to": wire["to"], "factor": 1.0}
        scenario.setdefault("tables", {})["shared"] = {"file": "shared.csv", "extend": True}
        rows = "".join(f"{k / 100},{1 + math.sin(k / 99) / 9}\n" for k in range(2000))
        file.with_name("shared.csv").write_text(f"time,v\n{rows}")
        files = [file.with_name(f"case-{number}.toml") for number in range(2)]
        for each in files:
            each.write_text(tomli_w.dumps(scenario))
        checked = client.check(files).jobs
        batch = client.submit(files)
        assert client.session.ask(GetJob(batch.runs[0].id), RunJob).job.shared == {"shared": 0}
        night.fleet.kill(night.until(batch, lambda run: run.master).master)
        runs = client.wait(batch)
        assert [replace(job.plan, date=None) for job in client.jobs(runs)] == [job.plan for job in checked]
        night.assert_matches_reference(runs, files)
        night.assert_matches_reference(client.wait(client.rerun(batch)), files)
