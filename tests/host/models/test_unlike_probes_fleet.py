"""Hosts whose probes of one build have seen different things."""

from support.lab import Y
from support.waiting import until

from convoy.client.api import Client


def test_a_model_is_counted_on_a_busy_host_and_on_an_idle_one(lab):  # bug 728
    """Only the idle one's probe reaches the NaN."""
    start = f'R[1] = !mkdir("{lab.folder}/first", 0700);'
    step = "if (++R[2] == 2 && R[1]) usleep(50000); if (R[2] == 5) R[2] = NAN;"
    lab.fmu("m", [Y], top="#include <math.h>\n#include <sys/stat.h>", leave=start, step=step)
    lab.up(hosts=2, more="exact_state = true")
    with Client(lab.dir / "profile.toml") as client:
        until(lambda: client.models().hosts == {"s/m": 2}, timeout_s=60)
