"""Two hosts that have joined as the supplier's guide says, and so share no vault."""

import json
import subprocess
import sys
from contextlib import ExitStack

import pytest
from support.lab import Y
from support.waiting import until

from convoy.fmi.runner import continuity


def join(lab, name):
    invited = lab.convoy("invite", "host", "ash", env={"CONVOY_PROFILE": str(lab.dir / "operator.toml")})
    words = ["--invitation", invited.stdout.strip(), "--models", lab.folder / "models" / "ash"]
    words += ["--customers", "*", "--scouts", "--broker-network", "127.0.0.0/8"]
    words += ["--config", lab.folder / name / "host.toml", "--name", name]
    return subprocess.Popen([sys.executable, "-m", "convoy", "host", *words])


@pytest.mark.skipif(not continuity.can_trap_cpuid(), reason="no model is pure where cpuid cannot be trapped")
def test_a_late_death_neither_restarts_the_run_nor_stops_its_saving(lab):  # bugs 113, 2055 and 2284
    lab.fmu("other", [Y])
    lab.up()
    lab.fmu("m", [Y], supplier="ash", step="R[2] += 1; for (volatile int i = 0; i < 100000; i++) {}")
    with ExitStack() as stack:
        agents = {}
        for name in "ash-1", "ash-2":
            agents[name] = stack.enter_context(join(lab, name))
            stack.callback(agents[name].terminate)
        until(lambda: json.loads(lab.convoy("models", "--json").stdout)["hosts"].get("ash/m") == 2)
        run = lab.submit(lab.scenario("run", {"a": "ash/m"}, step=1, stop=10**7))
        status = lab.wait(run, lambda now: (now.get("repeated_step") or 0) >= 60_000)
        agents[status["units"]["a"]["host"]].kill()
        (recovery,) = lab.wait(run, lambda now: now.get("recoveries"))["recoveries"]
        assert recovery["stood_in"] and recovery["from_step"] >= 60_000
        saving = lab.wait(run, lambda now: (now["saved_step"] or 0) > recovery["to_step"] + 1000)
        assert saving["repeated_step"] < saving["saved_step"], "a twin agreed, while the partner replays"
        lab.convoy("cancel", run)
    lab.convoy("results", run, "--partial", "-o", "out.csv")
    rows = lab.read("out.csv")["a.y"]
    assert len(rows) > recovery["to_step"] + 1 and rows == list(range(len(rows)))
