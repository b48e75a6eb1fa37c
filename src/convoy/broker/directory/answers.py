"""What a request's caller is told, worked out at the place in the directory's log where it is applied.

A broker checks a request before its entry is ordered. Another request on the same subject then voids it, but
the retention, the archivist and the removal of brokers have no tickets, and their entries can come between.
"""

import time
from collections.abc import Container

from convoy.broker.directory import batches
from convoy.broker.directory.batch_records import BatchRecords
from convoy.broker.directory.entries import (
    BrokerAdded,
    BrokerLeaving,
    Cancelled,
    Decided,
    Deleted,
    Kept,
    Paused,
    TokenMade,
)
from convoy.broker.directory.outcomes import Outcome

TOKEN_EXISTS = "that token exists; make another"


def deleted_text(records: BatchRecords, target: str) -> str:
    if act := records.deletion(target):
        moment = time.strftime("%Y-%m-%d %H:%M UTC", time.gmtime(act.at))
        return f"{target} was deleted by {act.by}, at {moment}"
    return f"{target} was deleted"


def kept_text(records: BatchRecords, batch: str) -> str:
    seal = records.seals.get(batch)
    remark = ", but its rows are gone already" if seal and not seal.has_rows else ""
    return f"{batch} is kept until somebody deletes it{remark}"


def removed_text(broker: str) -> str:
    return f"{broker} was removed, and a broker's name is never used again; choose a new one"


def outcome_of(entry: Decided, records: BatchRecords, tokens: Container[str]) -> Outcome:
    """Call it just before the entry would take effect. If it is refused, it must take none."""
    match effect := entry.effect:
        case Kept() | Paused() if records.fate(effect.batch) != "committed":
            return Outcome(deleted_text(records, effect.batch), refused=True)
        case Kept() if effect.act:
            return Outcome(kept_text(records, effect.batch), refused=False)
        case Cancelled() if records.fate(_target(effect)) != "committed":
            return Outcome(deleted_text(records, _target(effect)), refused=True)
        case Deleted() if records.fate(_target(effect)) != "committed":
            return Outcome(f"{_target(effect)} is deleted", refused=False)
        case BrokerAdded() if effect.name in records.removed | records.leaving:
            return Outcome(removed_text(effect.name), refused=True)
        case BrokerLeaving() if set(records.staying()) == {effect.name}:
            return Outcome(f"{effect.name} stays, as it is the last broker", refused=True)
        case TokenMade() if effect.token_sha256 in tokens:
            return Outcome(TOKEN_EXISTS, refused=True)
    return entry.outcome


def _target(entry: Cancelled | Deleted) -> str:
    return entry.batch if entry.index is None else batches.run_id(entry.batch, entry.index)
