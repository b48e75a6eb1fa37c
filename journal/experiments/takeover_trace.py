# Runs at commit 13832c7.
"""`bench takeover`, with the stages between a broker's death and a run's next save.

python journal/experiments/takeover_trace.py --steps 6000 --seed 80505 [--stop]

Brokers load this file too, through a `sitecustomize`, and note each stage in their logs. It also gives the
time that they waited for a core. With --stop the fleet is stopped after the faults, and nothing is checked.
"""

import logging
import os
import sys
import tempfile
from pathlib import Path

STAGES = ("noticed", "elected", "opened", "attached", "released", "written", "saved")


def after(owner, method, action):
    plain = getattr(owner, method)

    def traced(self, *arguments, **named):
        result = plain(self, *arguments, **named)
        action(self, *arguments)
        return result

    setattr(owner, method, traced)


def trace_broker():
    from convoy.log.election import Elections
    from convoy.log.replication import Replication
    from convoy.master.run import Run

    def note(stage, run):
        logging.getLogger("convoy.trace").warning(stage, extra={"run": run})

    def begun(run, *_):
        run.began_at, run.awaited = run.exact.saved_step, {"attached", "released", "written"}

    def look(run, *_):
        if run.awaited and run.began_at >= 0:
            reached = {
                "attached": all(slot.working and slot.working.stream.attached for slot in run.roster.slots),
                "released": min(stage.released for stage in run.exact.stages) > run.began_at,
                "written": run._saver.written_step > run.began_at,
            }
            for stage in [stage for stage in run.awaited if reached[stage]]:
                run.awaited.remove(stage)
                note(stage, run.job.id)

    after(Elections, "mourn", lambda _, replica: note("noticed", replica.log))
    after(Replication, "take_over", lambda _, replica, *__: note("elected", replica.log))
    after(Run, "__init__", begun)
    after(Run, "receive", look)
    after(Run, "tick", look)


def scheduled_s(pid):
    return [int(each) / 1e9 for each in Path(f"/proc/{pid}/schedstat").read_text().split()[:2]]


def threads_s(pid):
    import numpy as np

    return np.sum([scheduled_s(thread) for thread in os.listdir(f"/proc/{pid}/task")], axis=0)


def main():
    import time

    sys.path.insert(0, str(Path(__file__).parents[2]))
    from bench import takeover
    from convoy.fleet import processes

    takeover.LOGGED |= {stage: stage for stage in STAGES}
    takeover.STAGES = (*STAGES, "shown", "shown again")
    strike, report, lines = takeover.strike, takeover.report, []

    def timed_strike(nodes, client, batch, kind, broker):
        pids = [n.pids[0] for n in nodes.status() if n.role == "broker" and n.name != broker]
        began_s, before = time.monotonic(), [scheduled_s(pid) for pid in pids]
        steps = sum(run.saved_step or 0 for run in client.status(batch))
        relay = processes.find([nodes.folder / "relay"])[0][0].pid
        relay_s = threads_s(relay)
        fault = strike(nodes, client, batch, kind, broker)
        relay_s = threads_s(relay) - relay_s
        steps = sum(run.saved_step or 0 for run in client.status(batch)) - steps
        span_s, now = time.monotonic() - began_s, [scheduled_s(pid) for pid in pids]
        ran, waited = (
            sum(b[i] - a[i] for a, b in zip(before, now, strict=True)) / span_s / len(pids) for i in (0, 1)
        )
        relayed = "relay {:.1f}+{:.1f}".format(*relay_s / span_s)
        lines.append(f"{kind}: ran {ran:.2f} waited {waited:.2f} {relayed} {steps / span_s:.0f} steps/s")
        return fault

    def brief_report(faults, notes):
        from statistics import median

        print(" " * 8, *(f"{stage:>9}" for stage in STAGES))
        for fault, line in zip(faults, lines, strict=True):
            stages = fault.stages_s(notes)
            cells = (
                f"{median(stages[s]):4.2f}/{max(stages[s]):4.2f}" if stages[s] else " " * 9 for s in STAGES
            )
            print(f"{len(fault.shown):3} runs", *cells, line)
        takeover.STAGES = ("opened", "saved", "shown", "shown again")
        report(faults, notes)

    if "--stop" in sys.argv:
        sys.argv.remove("--stop")
        until = takeover.Night.until
        takeover.Night.until = lambda night, done: done is takeover.all_finished or until(night, done)
        takeover.Night.check = lambda night: None
    takeover.strike, takeover.report = timed_strike, brief_report
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "sitecustomize.py").write_text(
            "import sys\nif 'broker' in sys.orig_argv[3:4]: __import__('takeover_trace').trace_broker()\n"
        )
        Path(folder, "takeover_trace.py").write_text(Path(__file__).read_text())
        os.environ["PYTHONPATH"] = folder
        takeover.main()


if __name__ == "__main__":
    main()
