"""faults.csv: the faults that someone made from outside.

    effect,nodes,began_s,held_s,lifted_s,ended_s,what
    outage,north-1 voltcell,1799105400.2,1799105401.0,1799105405.3,1799105406.1,power loss

Each was surely in force from `held_s` to `lifted_s`, and may have been from `began_s` to `ended_s`. These are
Unix times, so keep the clocks within those margins. `nodes` names brokers, sites, hosts or suppliers.

    outage    Each node is dead, paused or cut off from all brokers and hosts.
    partial   Some of their links fail, or fail one way.
    worker    One of the host's workers is killed or paused, which excuses one run.
    drain     The host is draining.
    guest     A broker that the profile lacks is a member. If it stays, the last two times are 1e12. This
              comes before other lines that name it.
    removal   A broker is being removed. If it is dead, list an `outage` too.
    harmless  A fault of a scout or a vault, or a changed round trip. It excuses nothing.
"""

import csv
from collections.abc import Iterator
from pathlib import Path

import msgspec

from convoy.checker.events import Fault, Setup

_COLUMNS = ["effect", "nodes", "began_s", "held_s", "lifted_s", "ended_s", "what"]


def read(path: Path, setup: Setup) -> Iterator[Fault]:
    """A mistake in it could switch a rule off unnoticed, so every name and time is checked."""
    with path.open(newline="", encoding="utf-8-sig") as file:
        rows = csv.reader(file, skipinitialspace=True)
        if next(rows, None) != _COLUMNS:
            raise ValueError(f"{path}: the first line must be {','.join(_COLUMNS)}")
        guests: set[str] = set()
        for row in filter(None, rows):
            try:
                yield _fault(row, setup, guests)
            except (ValueError, msgspec.ValidationError) as error:
                raise ValueError(f"{path}: line {rows.line_num}: {error}") from None


def _fault(row: list[str], setup: Setup, guests: set[str]) -> Fault:
    if len(row) != len(_COLUMNS):
        raise ValueError(f"it has {len(row)} fields, not {len(_COLUMNS)}")
    fields = dict(zip(_COLUMNS, row, strict=True))
    names = fields["nodes"].split()
    guests.update(names if fields["effect"] == "guest" else ())
    nodes = [node for name in names for node in ([name] if name in guests else _nodes(name, setup))]
    fault = msgspec.convert(fields | {"nodes": nodes}, Fault, strict=False)
    if not nodes:
        raise ValueError("it names no node")
    if not fault.began_s <= fault.held_s <= fault.lifted_s <= fault.ended_s:
        raise ValueError("its four times must not go down")
    return fault


def _nodes(name: str, setup: Setup) -> list[str]:
    if name in setup.brokers or name in setup.hosts:
        return [name]
    if hosts := [host for host, supplier in setup.hosts.items() if supplier == name]:
        return sorted(hosts)
    if brokers := [broker for broker, site in setup.sites.items() if site == name]:
        return sorted(brokers)
    raise ValueError(f"the record knows no broker, host or supplier called {name}")
