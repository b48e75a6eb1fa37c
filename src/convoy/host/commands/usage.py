"""`convoy host usage`: adds up the audit log, and the states that the vault keeps."""

from collections.abc import Iterable

from msgspec import Struct

from convoy.host.owner.config import HostConfig
from convoy.host.owner.running_copies import Entry
from convoy.host.snapshots import kept
from convoy.host.snapshots.open_vault import open_store


class Usage(Struct):
    """Of the copies that ended in one month (UTC), or were still running then."""

    month: str
    customer: str
    model: str
    instances: int = 0
    cpu_s: float = 0.0
    scout_cpu_s: float = 0.0  # a part of that


def kept_states(config: HostConfig) -> list[kept.KeptUsage] | None:
    """Of all the hosts that share its vault. None if that cannot be read."""
    try:
        store = open_store(config)
        return kept.usage([entry for folder in kept.FOLDERS for entry in store.list(folder)])
    except OSError:
        return None


def add_up(entries: Iterable[Entry]) -> list[Usage]:
    """A group's CPU is divided by its entry's `cpu_shares`, or else equally."""
    sums: dict[tuple[str, str, str], Usage] = {}
    for entry in entries:
        models = entry.get("models", ()) if entry.get("event") in ("ended", "running") else ()
        for index, model in enumerate(models):
            share = entry["cpu_shares"][index] if "cpu_shares" in entry else 1 / len(models)
            key = entry["time"][:7], entry["customer"], model
            usage = sums.setdefault(key, Usage(*key))
            usage.instances += 1
            usage.cpu_s += entry.get("cpu_s", 0.0) * share
            usage.scout_cpu_s += entry.get("scout_cpu_s", 0.0) * share
    return [sums[key] for key in sorted(sums)]
