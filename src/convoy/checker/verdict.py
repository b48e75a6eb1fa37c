"""All the rules together."""

from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from msgspec import Struct

from convoy.checker import aftermath, bits, history, lockstep, outages, queues, statuses
from convoy.checker.events import (
    Cancel,
    Delete,
    Fault,
    Hosts,
    Inspection,
    Late,
    Rows,
    Status,
    Submit,
    Watched,
)
from convoy.checker.record import Record

_AMOUNTS = {
    "disks": "bytes of brokers searched",
    "vaults": "objects of vaults searched for",
    "sockets": "looks at a host's process",
    "logs": "lines of logs",
}


class Verdict(Struct):
    """Which rules a record breaks, and which it cannot judge."""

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
        "statuses make sense": statuses.statuses_make_sense(record),
        "rows are exact": bits.rows_are_exact(record, expected or bits.references(record)),
        "ends are final": history.ends_are_final(record),
        "batches are whole and single": history.batches_are_whole_and_single(record),
        "acknowledgements hold": history.acknowledgements_hold(record),
        "refusals hold": history.refusals_hold(record),
        "runs finish": history.runs_finish(record),
        "results say what they are": bits.results_say_what_they_are(record),
        "rows are confirmed": statuses.rows_are_confirmed(record),
        "changes name their makers": statuses.changes_name_their_makers(record),
        "scouts keep in bounds": statuses.scouts_keep_in_bounds(record),
    }
    alone = any(status.alone for status in record.all(Status))
    some, every = bool(record.all(Fault)), record.setup.all_faults_recorded
    ranked = every and record.setup.notes_priorities
    tally: Counter[str] = Counter()
    rules |= {
        "deletions hold": aftermath.deletions_hold(record) if alone or record.all(Delete) else None,
        "brokers agree in the end": aftermath.brokers_agree(record) if alone else None,
        "hosts end empty": aftermath.hosts_end_empty(record) if record.all(Hosts) else None,
        "minorities show null": outages.minorities_show_null(record, tally) if some else None,
        "lost suppliers stall": outages.lost_suppliers_stall(record, tally) if some else None,
        "others go on": outages.others_go_on(record, tally) if every else None,
        "sound brokers answer": outages.sound_brokers_answer(record) if every else None,
        "only lost units are rebuilt": outages.only_lost_units_are_rebuilt(record) if every else None,
        "seats are kept": queues.seats_are_kept(record, tally) if every and record.setup.seats else None,
        "the queue keeps its order": queues.queue_keeps_its_order(record, tally) if ranked else None,
        "brokers hold no secrets": _findings(record, "disks"),
        "hosts do not listen": _findings(record, "sockets"),
        "nodes log no bugs": _findings(record, "logs"),
        "nodes stay up": _exits(record) if record.all(Watched) and every else _findings(record, "processes"),
    }
    broken = {rule: list(dict.fromkeys(found)) for rule, found in rules.items() if found is not None}
    return Verdict(broken, [rule for rule in rules if rule not in broken], _seen(record) | tally)


def _exits(record: Record) -> list[str] | None:
    """To find none counts only if every node was watched."""
    unwatched = {*record.setup.brokers, *record.setup.hosts} - {start.node for start in record.all(Watched)}
    return list(outages.exits_have_causes(record)) or (None if unwatched else [])


def _findings(record: Record, of: str) -> list[str] | None:
    looks = [look for look in record.all(Inspection) if look.of == of and look.amount]
    return [finding for look in looks for finding in look.findings] if looks else None


def _seen(record: Record) -> dict[str, int]:
    runs = record.final_runs()
    shown = [run for seen in record.sightings().values() for _, run in seen]
    recoveries = [recovery for run in runs for recovery in run.recoveries]
    finished = [[*run.recoveries, *run.moves] for run in runs if run.state == "finished"]
    return {
        "faults": len(record.all(Fault)),
        "brokers added and removed": sum(fault.effect == "guest" for fault in record.all(Fault)),
        "founders removed": len(record.leavers()),
        "submissions": len(record.all(Submit)),
        "cancellations": len(record.all(Cancel)),
        "deletions": sum(not call.error for call in record.all(Delete)),
        "late copies of requests": len(record.all(Late)),
        **{f"runs {state}": count for state, count in sorted(Counter(run.state for run in runs).items())},
        "statuses": len(shown),
        "statuses without a majority": sum(run.saved_step is None for run in shown),
        "statuses stalled by a supplier": sum(
            not set(run.waiting_for).isdisjoint(record.setup.hosts.values()) for run in shown
        ),
        "statuses with scouts at work": sum(any(loop.window_steps for loop in run.loops) for run in shown),
        "rows": sum(fetch.count for fetch in record.all(Rows)),
        "recoveries": len(recoveries),
        "recoveries from snapshots": sum(recovery.is_restore for recovery in recoveries),
        "recoveries and moves from images": sum(
            each.from_image for run in runs for each in (*run.recoveries, *run.moves)
        ),
        "runs finished after a restore": sum(any(r.is_restore for r in each) for each in finished),
        "runs finished after a second copy stood in": sum(any(r.stood_in for r in each) for each in finished),
        "moves": sum(len(run.moves) for run in runs),
        **{
            label: sum(look.amount for look in record.all(Inspection) if look.of == of)
            for of, label in _AMOUNTS.items()
        },
    }
