"""Fails one broker after another during the night, and times each stage until its runs save again.

python -m bench takeover --steps 5000
python -m bench takeover --cut-supplier     # first, on the same fleet, what `recovery.py night` does

Every time counts from the fault. The brokers note the stages up to `saved`, which is when a majority first
holds a step that the old master had not saved. A client asks for the batch's status every 50 ms: `shown` is
its first answer with such a step, and `shown again` the first with more than the new master's first answer.
It also counts how often a broker with no fault was taken for dead or deposed. Every result is checked.
"""

import os
import signal
import tempfile
import time
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import cycle, islice
from pathlib import Path
from statistics import median
from typing import NamedTuple

from bench.recovery import Night, all_finished, all_stepping, cut_supplier
from bench.support import arguments, machine, running
from convoy.client.api import Client
from convoy.examples.write import make
from convoy.fleet.fleet import Fleet as Nodes
from convoy.wire.requests import BrokerList, GetBrokers
from convoy.wire.status import ENDED

CURES = {"kill": "start", "cut": "heal", "pause": "resume"}
STAGES = ("dead", "elected", "opened", "attached", "saved", "shown", "shown again")
POLL_S = 0.05
REST_S = 2.0  # after a broker is up again; until then some may still take it for dead


class Note(NamedTuple):
    at_s: float
    broker: str
    event: str
    subject: str


@dataclass
class Fault:
    kind: str
    broker: str
    began_s: float
    over_s: float = 0.0
    shown: dict[str, list[tuple[float, int]]] = field(default_factory=dict)  # by run: when, and which step

    def excuses(self, broker: str, at_s: float) -> bool:
        return broker == self.broker and self.began_s <= at_s <= self.over_s

    def stages_s(self, notes: list[Note]) -> dict[str, list[float]]:
        first_s: dict[tuple[str, str], float] = {}
        for note in notes:
            if self.began_s < note.at_s < self.over_s and note.broker != self.broker:
                first_s.setdefault((note.event, note.subject), note.at_s)
        adopted = dict(reversed([subject.split(":") for event, subject in first_s if event == "from"]))
        for run, answers in self.shown.items():
            first_s["dead", run] = first_s["dead", self.broker]
            first_s["shown again", run] = answers[-1][0]
            if run in adopted:
                first_s["shown", run] = next(at_s for at_s, step in answers if step > int(adopted[run]))
        return {
            stage: [first_s[stage, run] - self.began_s for run in self.shown if (stage, run) in first_s]
            for stage in STAGES
        }


def strike(nodes: Nodes, client: Client, batch: str, kind: str, broker: str) -> Fault:
    waiting = {run.id for run in client.status(batch) if run.master == broker and run.state == "running"}
    pid = nodes.status(broker)[0].pids[0]  # finding it can take a second, which is no part of the outage
    fault = Fault(kind, broker, time.monotonic())
    if kind == "cut":
        nodes.cut(broker)
    else:
        os.kill(pid, signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
    while waiting:
        for run in client.status(batch):
            if run.state in ENDED and run.master == broker:
                waiting.discard(run.id)
            elif run.id in waiting and run.master not in (broker, None) and run.saved_step is not None:
                answers = fault.shown.setdefault(run.id, [])
                answers.append((time.monotonic(), run.saved_step))
                if run.saved_step > answers[0][1] or run.state in ENDED:
                    waiting.remove(run.id)
        time.sleep(POLL_S)
    getattr(nodes, CURES[kind])(broker)
    back_s = time.monotonic()
    while any(each.state != "up" for each in client.session.ask(GetBrokers(), BrokerList).brokers):
        time.sleep(0.25)  # or the next fault would leave some logs with no majority
    print(f"{broker} was up {time.monotonic() - back_s:.1f} s after its {CURES[kind]}")
    time.sleep(REST_S)
    fault.over_s = time.monotonic()
    return fault


def report(faults: list[Fault], folder: Path) -> None:
    lines = [(path.name, line.split()) for path in folder.iterdir() for line in path.read_text().splitlines()]
    notes = sorted(Note(float(at_s), broker, *rest) for broker, (at_s, *rest) in lines)
    pooled: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for fault in faults:
        for stage, seconds in fault.stages_s(notes).items():
            pooled[fault.kind][stage] += seconds
    print("median/worst, s", *(f"{stage:>11}" for stage in STAGES))
    for kind, stages in pooled.items():
        cells = (f"{median(each):6.2f}/{max(each):4.2f}" if each else "" for each in stages.values())
        print(f"{kind:5} {len(stages['dead']):4} runs", *cells)
    notes = [note for note in notes if not any(fault.excuses(note.broker, note.at_s) for fault in faults)]
    late_s = sorted(float(note.subject) for note in notes if note.event == "late")
    print(f"{len(late_s)} ticks over 0.1 s apart; the longest:", *(f"{each:.2f}" for each in late_s[-8:]))
    deaths = [note for note in notes if note.event == "dead"]
    false = [note for note in deaths if not any(fault.excuses(note.subject, note.at_s) for fault in faults)]
    deposed = sum(note.event == "deposed" for note in notes)
    print(f"with no fault: {len(false)} verdicts of death, {deposed} masters deposed")


def main() -> None:
    parser = arguments(__doc__)
    parser.add_argument("--runs", type=int)
    parser.add_argument("--steps", type=int, default=5000)
    parser.add_argument("--faults", type=int, default=6)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-scouts", action="store_true")
    parser.add_argument("--cut-supplier", action="store_true")
    options = parser.parse_args()
    print(machine())
    with tempfile.TemporaryDirectory(dir="/dev/shm") as notes:
        paths = [str(Path(__file__).resolve().parent / "takeover_probe"), os.environ.get("PYTHONPATH")]
        os.environ.update(PYTHONPATH=os.pathsep.join(filter(None, paths)), CONVOY_TAKEOVER_NOTES=notes)
        example = make("night", options.runs, options.steps, options.seed)
        with running(example) as fleet, Client(fleet.profile) as client:
            brokers = cycle(node["name"] for node in fleet.nodes() if node["role"] == "broker")
            night = Night(fleet, client, not options.no_scouts, crowded=False)
            night.until(all_stepping)
            if options.cut_supplier:
                cut_supplier(night)
            faults = [
                strike(night.nodes, client, night.batch, kind, next(brokers))
                for kind in islice(cycle(CURES), options.faults)
            ]
            night.until(all_finished)
            report(faults, Path(notes))
            night.check()
