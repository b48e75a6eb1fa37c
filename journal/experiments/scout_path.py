# Runs at commit 572dd92, where it is bench/scout_path.py.
"""Where the time of a scout's round goes, beyond its round trip, for one vehicle on a real fleet.

python bench/scout_path.py [--steps N] [--seed S] CASE...        the cases are those of scout_runs.py

The brokers import this file as they start, and note every answer. The figures are means in ms, for the groups
that set the pace: those of the strongest cycle, the costliest, and all.
"""

import argparse
import json
import os
import tempfile
import time
from pathlib import Path
from statistics import fmean

NOTES = "SCOUT_PATH_NOTES"
HOOK = """import sys
if "broker" in sys.orig_argv:
    import scout_path
    scout_path.take_notes()
"""


def take_notes() -> None:
    from convoy.master.scouting import Scouting

    take, advance, notes = Scouting.take, Scouting.advance, {}
    file = open(Path(os.environ[NOTES], f"{os.getpid()}.json"), "w", buffering=1)  # noqa: SIM115

    def noting_take(self, node, scouted):
        member, began_s = self._members[node], time.perf_counter()
        away_s, real_s = self._context.now_s - member.asked_s, node.cpu_s - notes.get(node, 0.0)
        notes[node] = node.cpu_s
        take(self, node, scouted)
        notes["answer"] = began_s, {
            "units": ",".join(node.units),
            "ring": any(player.node is node for ring in self._turns._rings[:1] for player in ring),
            "there and back": away_s - scouted.held_s,
            "real steps": real_s,
            "scout": scouted.cpu_s,
            "rest of the host": scouted.held_s - scouted.cpu_s - real_s,
        }  # fmt: skip

    def noting_advance(self):
        advance(self)
        if answer := notes.pop("answer", None):
            print(json.dumps(answer[1] | {"master": time.perf_counter() - answer[0]}), file=file)

    Scouting.take, Scouting.advance = noting_take, noting_advance


def report(answers: list[dict]) -> None:
    costliest = max(answers, key=lambda answer: answer["real steps"])["units"]
    kinds = {
        "the strongest cycle": [answer for answer in answers if answer["ring"]],
        costliest: [answer for answer in answers if answer["units"] == costliest],
        "all": answers,
    }
    for kind, some in kinds.items():
        if some:
            parts = {part: fmean(answer[part] for answer in some) * 1000 for part in list(some[0])[2:]}
            listed = ", ".join(f"{part} {ms:.2f}" for part, ms in parts.items())
            print(f"  {kind}: {sum(parts.values()):.1f} = {listed}", flush=True)


def main() -> None:
    from support import machine

    from scout_runs import measure

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--steps", type=int, default=15_000)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    print(machine(), flush=True)
    paths = [str(Path(__file__).parent), *filter(None, [os.environ.get("PYTHONPATH")])]
    for case in options.cases:
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "sitecustomize.py").write_text(HOOK)
            os.environ |= {NOTES: folder, "PYTHONPATH": os.pathsep.join([folder, *paths])}
            measure(case, options.steps, options.seed, scouts=True)
            lines = [line for file in Path(folder).glob("*.json") for line in file.read_text().splitlines()]
        report([json.loads(line) for line in lines])


if __name__ == "__main__":
    main()
