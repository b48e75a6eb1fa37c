# Runs at commit 572dd92, where it is bench/grouping.py.
"""What three ways of grouping units would make of the example night: workers, crossings and false loops.

Run it on the folder that `convoy example night` wrote.
"""

import statistics
import sys
from pathlib import Path

from convoy.scenario.model.definition import Scenario
from convoy.scenario.read.file import load_all
from convoy.scenario.resolve.layout.graph import stages


def loops(group_of: dict[str, object], edges: list[tuple[str, str]]) -> list[list[object]]:
    groups = list(dict.fromkeys(group_of.values()))
    producers = [[groups.index(group_of[a]) for a, b in edges if group_of[b] == group] for group in groups]
    return [[groups[number] for number in stage] for stage in stages(producers)]


def counts(scenario: Scenario) -> dict[str, tuple[int, int, int]]:
    edges = [(wire.source.partition(".")[0], wire.target.partition(".")[0]) for wire in scenario.connections]
    edges = [edge for edge in edges if edge[0] in scenario.units]
    alone = {name: name for name in scenario.units}
    supplier = {name: unit.model.partition("/")[0] for name, unit in scenario.units.items()}
    stage = {name: number for number, loop in enumerate(loops(alone, edges)) for name in loop}
    ways = {
        "each unit alone": alone,
        "a supplier's units in one loop": {name: (supplier[name], stage[name]) for name in alone},
        "all of a supplier's units": supplier,
    }
    found = {}
    for way, group_of in ways.items():
        waiting = {group for loop in loops(group_of, edges) if len(loop) > 1 for group in loop}
        found[way] = (
            len(set(group_of.values())),
            sum(group_of[a] != group_of[b] for a, b in edges),
            sum(group in waiting for group in group_of.values()),
        )
    return found


def main() -> None:
    runs = [counts(scenario) for scenario in load_all(sorted(Path(sys.argv[1]).glob("scenarios/*.toml")))]
    for way in runs[0]:
        groups, crossings, waiting = map(statistics.mean, zip(*(run[way] for run in runs), strict=True))
        print(
            f"{way}: {groups:.1f} groups, {crossings:.1f} crossing connections, {waiting:.1f} units in loops"
        )


if __name__ == "__main__":
    main()
