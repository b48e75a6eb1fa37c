"""Runs at e321c53, in this place. It gives the figures of journal/runner.md.

PYTHONPATH=tests python journal/experiments/runner_figures.py CASE on|off

`late`, `large` and `crowd` kill a host, with its disk, at step 150,000. `logs` times loops with and without a
log. `tiny` sums the hosts' CPU for runs of two units and ten steps. The second word switches `images`.
"""

import shutil
import sys
import tempfile
import time

import psutil
from support.lab import GAIN, Lab, U, Y

from convoy import Client
from convoy.fleet.fleet import Fleet

WORK = "for (int i = 0; i < %d; i++) m->hidden = m->hidden * 0.999999 + 1e-6;"
LOG = 'if ((long)(t / h + 0.5) % 100 == 0) { FILE *f = fopen("log", "a"); fputs("step\\n", f); fclose(f); }'
FILL = "int *p = m->s.p = malloc(50 << 20); for (int i = 0; i < 50 << 18; i++) p[i] = rand();"
STIR = "for (int i = 0; i < 8; i++) ((int *)m->s.p)[rand() % (50 << 18)] ^= rand();"
LONG_LOG = 'FILE *f = fopen("log", "w"); fseek(f, 100 << 20, SEEK_SET); fputs("x", f); fclose(f);'


def death(lab, case, images):
    is_large = case == "large"
    step = WORK % 400_000 + LOG + STIR * is_large + "R[2] += 1;"
    lab.fmu("m", [Y], xml={"saves": False}, leave=FILL * is_large, step=step)
    lab.fmu("small", [U, Y], xml={"saves": False}, step="R[2] = R[1];")
    lab.fmu("echo", [U, Y], supplier="t", step="R[2] = R[1];")
    lab.up(2, 3, 60, f"link_mbit_s = 200\ncores = 2\ndefaults.seats = 1000\n{images}")
    lab.fleet("kill", "s-2")
    small = {f"c{number}": "small" for number in range(300 * (case == "crowd"))}
    wires = [("a.y", f"{name}.u") for name in ("b", *small)]
    with Client(lab.dir / "profile.toml") as client:
        run = lab.submit(lab.scenario("run", {"a": "m", "b": "t/echo"} | small, wires, step=0.01, stop=1800))
        time.sleep(20)
        lab.fleet("start", "s-2")
        while ((status := client.run(run)).saved_step or 0) < 150_000:
            time.sleep(0.2)
        host, cost_s, began_s = status.units["a"].host, status.units["a"].step_cost_s, time.monotonic()
        Fleet(lab.dir).kill(host)
        shutil.rmtree(lab.dir / "nodes" / host / "data")
        while True:
            status = client.run(run)
            rebuilt = [each for each in status.recoveries if each.unit == "a"]
            if rebuilt and (status.saved_step or 0) > rebuilt[-1].to_step:
                break
            time.sleep(0.05)
        print(f"{cost_s * 1e3:.2f} ms; pause {time.monotonic() - began_s:.1f} s; {rebuilt}", flush=True)
        client.wait(run)
        table = client.result(run).table()
        assert all(table[name].to_pylist()[-1] >= 179_999 for name in table.column_names[1:])
        assert table["a.y"].to_pylist() == list(range(180_001))
        print("finished with the right rows")


def logs(lab, case, images):
    lag = "R[2] += h * (R[3] * R[1] - R[2] + sin(t));"
    lab.fmu("plain", [U, Y, GAIN], step=lag)
    lab.fmu("log", [U, Y, GAIN], step=lag + LOG)
    lab.fmu("long_log", [U, Y, GAIN], leave=LONG_LOG, step=lag + LOG)
    lab.fmu("other", [U, Y, GAIN], supplier="t", step=lag)
    lab.up(1, 3, 60, f"scouts = true\n{images}")
    with Client(lab.dir / "profile.toml") as client:
        for model in ("plain", "log", "long_log") * 3 if "true" in images else ("plain",) * 3:
            units = {"a": model, "b": ("t/other", "parameters = { gain = -0.5 }")}
            path = lab.scenario("run", units, [("a.y", "b.u"), ("b.y", "a.u")], step=0.01, stop=200)
            began_s = time.monotonic()
            (run,) = client.wait(client.submit(path))
            print(f"{model}: {time.monotonic() - began_s:.1f} s", flush=True)
            assert lab.columns(run.id) == lab.reference()


def tiny(lab, case, images):
    lab.fmu("m", [U, Y], step="R[2] += h + R[1];")
    lab.up(1, 1, 1, images)
    paths = [lab.scenario(f"run{n}", {"a": "m", "b": "m"}, [("a.y", "b.u")]) for n in range(100)]

    def cpu_s():
        time.sleep(2)
        return sum(sum(psutil.Process(pid).cpu_times()[:4]) for pid in Fleet(lab.dir).status("s")[0].pids)

    with Client(lab.dir / "profile.toml") as client:
        for _ in range(3):
            before_s = cpu_s()
            assert {run.state for run in client.wait(client.submit(paths))} == {"finished"}
            print(f"{(cpu_s() - before_s) * 10:.0f} ms a run", flush=True)


if __name__ == "__main__":
    case, switch = sys.argv[1:]
    with tempfile.TemporaryDirectory() as folder:
        lab = Lab(folder)
        try:
            images = f"defaults.images = {str(switch == 'on').lower()}"
            {"logs": logs, "tiny": tiny}.get(case, death)(lab, case, images)
        finally:
            lab.down()
