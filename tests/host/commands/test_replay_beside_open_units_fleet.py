"""`convoy host replay` of a group with a contained unit and an open one."""

import pytest
from support.lab import U, Y


@pytest.mark.xfail(strict=False, reason="bug 5349: the contained unit gets the host's clock")
def test_a_failure_by_the_runs_clock_comes_again(lab):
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
