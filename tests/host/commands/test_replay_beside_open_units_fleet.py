"""`convoy host replay` of a group with a contained unit and an open one, and after a change of policy."""

import re

from support.lab import U, Y, var
from support.waiting import until


def test_a_failure_by_the_runs_clock_comes_again(lab):  # bug 5349
    timer = {
        "top": "#include <time.h>",
        "new": "R[5] = time(0);",
        "step": "if (time(0) > R[5] + 3000) return 3;",
    }
    lab.fmu("timed", [U, Y], **timer)
    lab.fmu("open", [U, Y], new="fclose(tmpfile());")
    lab.up()
    file = lab.scenario("run", {"a": "timed", "b": "open"}, [("a.y", "b.u"), ("b.y", "a.u")], 100, 6000)
    reference = lab.wait(lab.submit(file))["error"].split("reference ")[1].rstrip(".")
    done = lab.convoy("host", "replay", reference, "--config", lab.dir / "nodes/s-1/host.toml")
    assert "failed at step" in done.stdout


def test_so_does_one_of_a_run_that_read_a_local_which_is_now_withdrawn(lab):  # bug 5863
    lab.fmu("m", [Y, var("v", 5, "local")], step="if (t > 50) return 3;")
    lab.up(more='policy.m.locals = ["v"]')
    file = lab.scenario("run", {"a": ("m", 'locals = ["v"]')}, step=1, stop=100)
    reference = lab.wait(lab.submit(file))["error"].split("reference ")[1].rstrip(".")
    config = lab.dir / "nodes/s-1/host.toml"
    config.write_text(re.sub(r'\[\s*"v",?\s*\]', "[]", config.read_text()))
    until(lambda: lab.convoy("check", file).returncode)
    assert "failed at step" in lab.convoy("host", "replay", reference, "--config", config).stdout
