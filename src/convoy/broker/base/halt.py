"""What users are told while the brokers have lost saved data, or cannot tell."""

import zlib

from convoy.broker.base.tasks import Tasks
from convoy.log.logs import Logs
from convoy.log.model import Origin
from convoy.text import listed

_COUNTING_S = 4.0  # a merge takes a second or two, unless a broker that it needs is down
_POLL_S = 0.05
_SHOWN_LOSSES = 8


def explanation(logs: Logs, for_operator: bool = False, run: str = "") -> str:
    """The evidence may name any company's runs, so others get only what is about their own `run`."""
    evidence = (f": {each}" for each in logs.losses if for_operator or f"run {run} " in each)
    return (
        f"the brokers have halted, because saved data may be missing{next(evidence, '')}. "
        "An operator must restore it or accept the loss; `convoy broker override` says more"
    )


def statement(logs: Logs, outranked: list[str], with_undone_stores: list[str]) -> str:
    """For the operator who is about to accept the loss."""
    erasure = (
        f"Going on erases saved entries of the directory that are left only on {listed(outranked)}, with "
        "their batches, since other brokers have gone on without them. To keep those entries instead, and "
        "give up what came in their place, first restore the other brokers from their backups again."
    )
    set_aside = (
        f"Going on gives up any batches and settings that are left only on {listed(with_undone_stores)}, in "
        "stores that were set aside as older than an accepted loss. To keep those instead, restore every "
        "broker from that time. The files stay, and runs that no other store has are copied from them."
    )
    return "\n".join(
        [
            "The brokers have halted, because saved data may be missing:",
            *(f"- {evidence}" for evidence in logs.losses[:_SHOWN_LOSSES]),
            "If newer disks exist, start the brokers on those first. Each log goes on from the best copy.",
            "Runs may lose saved steps, which are computed again. Newer batches may be gone, and "
            "cancellations, deletions, enrolments, revocations and settings undone: check and repeat them.",
            "Every open invitation becomes void. A supplier's runs wait until it has checked its policy "
            "and run `convoy host reopen --all`: tell every supplier.",
            *([set_aside] if with_undone_stores else []),
            *([erasure] if outranked else []),
        ]
    )


def statement_of_doubt(doubt: str) -> str:
    """For the operator who is about to vouch for the brokers."""
    return (
        f"No loss is known, but {doubt.partition('. ')[0]}.\n"
        "Go ahead only if they were not restored from a backup, and none of them has been written off. "
        "Otherwise customers may get old answers, and those revoked since may get in, until a host dials.\n"
        "Every open invitation becomes void."
    )


def explanation_of_parting(logs: Logs) -> str:
    return (
        "the brokers cannot tell whether their data is current, as another history is in the stores of "
        f"{listed(sorted(logs.parted()))}. An operator must choose one; `convoy broker override` says more"
    )


def statement_of_parting(origins: dict[str, Origin]) -> str:
    """For the operator who must choose a history."""
    lines = ["The brokers' stores are of histories that have parted, and only one can go on:"]
    histories: dict[str, list[str]] = {}
    for name, origin in sorted(origins.items()):
        mark = zlib.crc32(repr((origin.founding, origin.lineage.current)).encode())
        losses = len(origin.lineage.generations)
        known = "was found current" if origin.is_vouched else "may have been restored"
        histories.setdefault(f"history {mark:08x}, after {losses} accepted losses", []).append(
            f"{name} ({origin.entries:,} records in the directory; {known} at its last start)"
        )
    lines += [f"- {history}: {', '.join(brokers)}" for history, brokers in histories.items()]
    lines.append(
        "The others' stores are set aside, with any batches and settings that only they have. The files stay."
    )
    return "\n".join(lines)


async def counted(logs: Logs, tasks: Tasks) -> None:
    """Waits for the brokers to find all that is missing, so that one override covers it."""
    deadline_s = tasks.now_s + _COUNTING_S
    while logs.losses and logs.is_counting_losses and tasks.now_s < deadline_s:
        await tasks.sleep(_POLL_S)
