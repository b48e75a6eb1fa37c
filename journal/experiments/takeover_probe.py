# Runs at commit 572dd92, where it is bench/takeover_probe/sitecustomize.py, under bench/takeover.py.
"""Has every broker that starts with this folder in PYTHONPATH note the stages of its takeovers.

Each line of $CONVOY_TAKEOVER_NOTES/BROKER is: the machine's monotonic time, the event, and its subject.
"""

import os
import sys
import time
from pathlib import Path
from weakref import WeakSet


def _watch(notes) -> None:
    from convoy.log.engine import Engine
    from convoy.log.peers import Peers
    from convoy.log.replication import Replication
    from convoy.master.flow import Flow
    from convoy.master.run import Run

    def note(event: str, subject: object) -> None:
        print(time.monotonic(), event, subject, file=notes, flush=True)

    def before(owner: type, method: str):
        def patch(hook):
            plain = getattr(owner, method)

            def both(*arguments, **named):
                hook(*arguments, **named)
                return plain(*arguments, **named)

            setattr(owner, method, both)

        return patch

    alive, ticked_s, saving = set(), [float("inf")], WeakSet()

    @before(Peers, "post")
    def _(peers, *_):
        for name in alive - peers.alive:
            note("dead", name)
        alive.intersection_update(peers.alive)
        alive.update(peers.alive)

    @before(Engine, "tick")
    def _(_, now_s):
        if now_s - ticked_s[0] > 0.1:
            note("late", now_s - ticked_s[0])
        ticked_s[0] = now_s

    @before(Replication, "take_over")
    def _(_, replica, *__):
        note("elected", replica.log)

    @before(Replication, "step_down")
    def _(_, replica, successor=None):
        if replica.lead and replica.lead.announced and not (successor or replica.head.end):
            note("deposed", replica.log)

    @before(Run, "__init__")
    def _(_, job, *__):
        note("opened", job.id)

    @before(Flow, "begin_turn")
    def _(flow, copy, _):
        if flow not in saving and all(n.copy is copy or (n.copy and n.copy.attached) for n in flow.nodes):
            note("attached", flow._log._run)

    @before(Flow, "note_saved")
    def _(flow, _):
        if flow not in saving:
            saving.add(flow)
            note("saved", flow._log._run)
            note("from", f"{flow._log._run}:{flow.saved_step}")


if sys.orig_argv[1:4] == ["-m", "convoy", "broker"]:
    _watch(Path(os.environ["CONVOY_TAKEOVER_NOTES"], Path.cwd().name).open("a"))  # noqa: SIM115
