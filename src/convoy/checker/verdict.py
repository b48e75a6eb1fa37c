"""All the rules together."""

from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from msgspec import Struct

from convoy.checker import bits, history, lockstep, outages
from convoy.checker.record import Cancel, Fault, Inspection, Record, Rows, Submit


class Verdict(Struct):
    broken: dict[str, list[str]]  # for each rule, what broke it
    unchecked: list[str]  # rules for which the record holds nothing
    seen: dict[str, int]  # how much the rules had to go on

    @property
    def passed(self) -> bool:
        return not any(self.broken.values())


def judge(record: Record, expected: dict[Path, lockstep.Columns] | None = None) -> Verdict:
    """`expected` saves computing `bits.references` again."""
    rules: dict[str, Iterable[str] | None] = {
        "saved_step never falls": history.saved_step_never_falls(record),
        "statuses make sense": history.statuses_make_sense(record),
        "rows are exact": bits.rows_are_exact(record, expected or bits.references(record)),
        "ends are final": history.ends_are_final(record),
        "batches are whole and single": history.batches_are_whole_and_single(record),
        "acknowledgements hold": history.acknowledgements_hold(record),
        "runs finish": history.runs_finish(record),
    }
    some, every = bool(record.all(Fault)), record.setup.all_faults_recorded
    rules |= {
        "minorities show null": outages.minorities_show_null(record) if some else None,
        "lost suppliers stall": outages.lost_suppliers_stall(record) if some else None,
        "others go on": outages.others_go_on(record) if every else None,
        "only lost units are rebuilt": outages.only_lost_units_are_rebuilt(record) if every else None,
        "brokers hold no secrets": _findings(record, "disks"),
        "hosts do not listen": _findings(record, "sockets"),
        "nodes log no bugs": _findings(record, "logs"),
        "nodes stay up": _findings(record, "processes"),
    }
    broken = {rule: list(dict.fromkeys(found)) for rule, found in rules.items() if found is not None}
    return Verdict(broken, [rule for rule in rules if rule not in broken], _seen(record))


def _findings(record: Record, of: str) -> list[str] | None:
    looks = [look for look in record.all(Inspection) if look.of == of and look.amount]
    return [finding for look in looks for finding in look.findings] if looks else None


def _seen(record: Record) -> dict[str, int]:
    runs = record.final_runs()
    statuses = [run for seen in record.sightings().values() for _, run in seen]
    recoveries = [recovery for run in runs for recovery in run.recoveries]
    return {
        "faults": len(record.all(Fault)),
        "submissions": len(record.all(Submit)),
        "cancellations": len(record.all(Cancel)),
        **{f"runs {state}": count for state, count in sorted(Counter(run.state for run in runs).items())},
        "statuses": len(statuses),
        "statuses without a majority": sum(run.saved_step is None for run in statuses),
        "statuses stalled by a supplier": sum(
            not set(run.waiting_for).isdisjoint(record.setup.hosts.values()) for run in statuses
        ),
        "rows": sum(fetch.count for fetch in record.all(Rows)),
        "recoveries": len(recoveries),
        "recoveries from snapshots": sum(recovery.from_step > 0 for recovery in recoveries),
        "moves": sum(len(run.moves) for run in runs),
    }
