"""A run whose brokers were given up passes for none that waits for its brokers."""

import json

from support.lab import Y
from support.waiting import until


def test_commands_on_a_batch_say_that_its_runs_are_lost(lab):  # bug 560
    lab.fmu("m", [Y], step="R[2] = t;")
    lab.up(brokers="2\nreplicas = 1")
    night = [lab.scenario(f"run{number}", {"a": "m"}, stop=0.1) for number in range(8)]
    batch, later = (lab.convoy("submit", *night, "--id", "--wait").stdout.strip() for _ in "12")
    gone = ["broker-2"]  # it has the only replica of every other run
    lab.fleet("kill", *gone)
    give_up = "broker", "give-up", *gone, "--accept-loss", "--profile", lab.dir / "operator.toml"
    until(lambda: not lab.convoy(*give_up).returncode)

    def states():
        return {
            run["state"] for run in json.loads(lab.convoy("status", batch, "--json").stdout).get("runs", [])
        }

    until(lambda: states() == {"finished", "failed"})
    for words in ("results", batch, "-o", "out"), ("rerun", batch), ("compare", batch, later):
        done = lab.convoy(*words)
        assert done.returncode and "the run was lost" in done.stdout + done.stderr, done
