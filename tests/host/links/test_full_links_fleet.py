"""A supplier's link that is merely full costs time, and neither its hosts' lives nor their memory."""

import json

import psutil
from support.lab import var
from support.waiting import ENDED, until

from convoy.fleet.fleet import Fleet


def noisy(lab, outputs):
    """Its outputs y0, y1, ... cannot be compressed."""
    code = """
        int fmi2GetReal(Model *m, unsigned *r, size_t n, double *x) {
            EACH x[i] = sin(m->s.k * 1000.0 + r[i]);
            return 0;
        }
        #define fmi2GetReal unused
    """
    lab.fmu("noisy", [var(f"y{n}", 1 + n, "output") for n in range(outputs)], top=code)


def submit(lab, runs, steps):
    for number in range(runs):
        lab.scenario(f"runs/{number}", {"a": "noisy"}, step=1, stop=steps)
    assert not lab.convoy("submit", "runs").returncode


def batch(lab):
    return json.loads(lab.convoy("status", "last", "--json").stdout)["runs"]


def test_a_host_whose_block_of_rows_takes_many_seconds_does_not_pass_for_dead(lab):
    noisy(lab, 200)
    lab.up(hosts=4, more="link_mbit_s = 1")
    submit(lab, runs=4, steps=200)
    seen = []
    until(lambda: seen.extend(now := batch(lab)) or all(run["state"] in ENDED for run in now))
    assert not [run for run in seen if run["state"] in ("stalled", "failed") or run["recoveries"]]


def test_a_grant_that_waits_behind_rows_stalls_no_run(lab):
    """The short run's second computation asks for its place while the long ones fill the link."""
    noisy(lab, 200)
    lab.up(more="link_mbit_s = 2\ncores = 8")
    for name, steps in ("a", 200), ("b", 1000), ("c", 1000):
        lab.scenario(f"runs/{name}", {"a": "noisy"}, step=1, stop=steps)
    assert not lab.convoy("submit", "runs").returncode
    seen = set()
    until(lambda: seen.update(now := {run["state"] for run in batch(lab)}) or now <= set(ENDED))
    assert seen <= {"queued", "running", "finished"}


def test_workers_wait_for_a_full_link_and_go_on_when_it_has_room(lab):
    noisy(lab, 200)
    lab.up(more="link_mbit_s = 100\ncores = 8")
    agent = psutil.Process(Fleet(lab.dir).status("s-1")[0].pids[0])
    sizes = [agent.memory_info().rss]
    submit(lab, runs=12, steps=5000)  # 8 MB each

    def states():
        sizes.append(agent.memory_info().rss)
        return {run["state"] for run in batch(lab)}

    until(lambda: states() <= set(ENDED))
    assert states() == {"finished"}
    assert max(sizes) - sizes[0] < 35 << 20
