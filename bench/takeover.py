"""Fails one broker after another during the night, and times each stage until its runs save again.

python -m bench takeover --steps 5000
python -m bench takeover --cut-supplier     # first, on the same fleet, what `recovery night` does

Every time counts from the fault. The brokers' own logs give `opened`, when the new master has the run, and
`saved`, when a majority first holds a step that the old master had not saved. A client asks for the batch's
status every 50 ms: `shown` is its first answer with such a step, and `shown again` the first with more than
the new master's first answer. It also counts the runs taken from a broker with no fault. Every result is
checked.
"""

import json
import os
import signal
import time
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from itertools import cycle, islice
from statistics import median
from typing import Any, NamedTuple

from bench.recovery import Night, all_finished, all_stepping, cut_supplier, running
from bench.support import Fleet, add_hold, arguments, machine
from convoy.client.api import Client
from convoy.examples.write import make
from convoy.wire.messages.requests import BrokerList, GetBrokers
from convoy.wire.messages.status import ENDED

CURES = {"kill": "start", "cut": "heal", "pause": "resume"}
LOGGED = {"run taken over": "opened", "run saves again": "saved"}
STAGES = (*LOGGED.values(), "shown", "shown again")
POLL_S = 0.05
HELD_AT = 60  # just after the step that `all_stepping` waits for
REST_S = 2.0  # after a broker is up again; until then some may still take it for dead


class Note(NamedTuple):
    """A line of a broker's log."""

    at_s: float
    broker: str
    event: str
    fields: dict[str, Any]


@dataclass
class Fault:
    kind: str
    broker: str
    began_s: float
    over_s: float = 0.0
    shown: dict[str, list[tuple[float, int]]] = field(default_factory=dict)  # by run: when, and which step

    def covers(self, note: Note) -> bool:
        return self.began_s <= note.at_s <= self.over_s

    def stages_s(self, notes: list[Note]) -> dict[str, list[float]]:
        first_s: dict[tuple[str, str], float] = {}
        inherited_steps: dict[str, int] = {}
        for note in notes:
            if self.covers(note) and note.broker != self.broker and note.event in LOGGED:
                first_s.setdefault((LOGGED[note.event], note.fields["run"]), note.at_s)
                if "after_step" in note.fields:
                    inherited_steps.setdefault(note.fields["run"], note.fields["after_step"])
        for run, answers in self.shown.items():
            first_s["shown again", run] = answers[-1][0]
            if run in inherited_steps and answers[-1][1] > inherited_steps[run]:  # or it only had to end
                first_s["shown", run] = next(at_s for at_s, step in answers if step > inherited_steps[run])
        return {
            stage: [first_s[stage, run] - self.began_s for run in self.shown if (stage, run) in first_s]
            for stage in STAGES
        }


def read_notes(fleet: Fleet) -> list[Note]:
    notes = []
    for path in fleet.directory.glob("nodes/broker-*/log.txt"):
        for fields in (json.loads(line) for line in path.read_text().splitlines() if line.startswith("{")):
            at_s = datetime.fromisoformat(fields["time"]).timestamp()
            notes.append(Note(at_s, path.parent.name, fields["event"], fields))
    return sorted(notes, key=lambda note: note.at_s)


def strike(night: Night, client: Client, kind: str, broker: str) -> Fault:
    nodes, batch = night.nodes, night.batch
    waiting = {run.id for run in client.status(batch) if run.master == broker and run.state == "running"}
    pid = nodes.status(broker)[0].pids[0]  # finding it can take a second, which is no part of the outage
    fault = Fault(kind, broker, time.time())
    if kind == "cut":
        nodes.cut(broker)
    else:
        os.kill(pid, signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
    night.release()
    while waiting:
        for run in client.status(batch):
            if run.state in ENDED and run.master == broker:
                waiting.discard(run.id)
            elif run.id in waiting and run.master not in (broker, None) and run.saved_step is not None:
                answers = fault.shown.setdefault(run.id, [])
                answers.append((time.time(), run.saved_step))
                if run.saved_step > answers[0][1] or run.state in ENDED:
                    waiting.remove(run.id)
        time.sleep(POLL_S)
    getattr(nodes, CURES[kind])(broker)
    back_s = time.time()
    while any(each.state != "up" for each in client.session.ask(GetBrokers(), BrokerList).brokers):
        time.sleep(0.25)  # or the next fault would leave some logs with no majority
    print(f"{broker} was up {time.time() - back_s:.1f} s after its {CURES[kind]}")
    time.sleep(REST_S)
    fault.over_s = time.time()
    return fault


def report(faults: list[Fault], notes: list[Note]) -> None:
    pooled: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for fault in faults:
        for stage, seconds in fault.stages_s(notes).items():
            pooled[fault.kind][stage] += seconds
    print("median/worst, s", *(f"{stage:>11}" for stage in STAGES))
    for kind, stages in pooled.items():
        cells = (f"{median(each):6.2f}/{max(each):4.2f}" if each else " " * 11 for each in stages.values())
        print(f"{kind:5} {len(stages['shown again']):4} runs", *cells)
    handed, unprovoked = set(), 0
    for note in notes:
        run = note.fields.get("run")
        if note.event == "handing over":
            handed.add(run)
        elif note.event == "run taken over":
            excused = run in handed or any(fault.covers(note) and run in fault.shown for fault in faults)
            unprovoked += not excused
            handed.discard(run)
    print(f"with no fault: {unprovoked} runs were taken from their masters")


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--runs", type=int)
    parser.add_argument("--steps", type=int, default=5000)
    parser.add_argument("--faults", type=int, default=6)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-scouts", action="store_true")
    parser.add_argument("--cut-supplier", action="store_true")
    add_hold(parser)
    options = parser.parse_args()
    if options.hold and (options.cut_supplier or not options.faults):
        parser.error("--hold is for the first fault of a broker")
    print(machine())
    example = make("night", options.runs, options.steps, options.seed)
    held_at = HELD_AT if options.hold else None
    with running(example, held_at) as (fleet, gate), Client(fleet.profile) as client:
        brokers = cycle(node["name"] for node in fleet.nodes() if node["role"] == "broker")
        night = Night(fleet, client, not options.no_scouts, crowded=False, gate=gate)
        night.until(all_stepping)
        if options.cut_supplier:
            cut_supplier(night)
        faults = [strike(night, client, kind, next(brokers)) for kind in islice(cycle(CURES), options.faults)]
        night.until(all_finished)
        report(faults, read_notes(fleet))
        night.check()
