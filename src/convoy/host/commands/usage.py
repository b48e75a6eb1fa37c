"""`convoy host usage`: adds up the audit log."""

from collections import Counter
from collections.abc import Iterable

from msgspec import Struct

from convoy.host.owner.running_copies import Entry


class Usage(Struct):
    """Of the copies that ended in one month (UTC), or were still running then."""

    month: str
    customer: str
    model: str
    instances: int = 0
    cpu_s: float = 0.0
    scout_cpu_s: float = 0.0  # a part of that


def add_up(entries: Iterable[Entry]) -> list[Usage]:
    """CPU is measured for a whole group, so its units get equal shares."""
    sums: dict[tuple[str, str, str], Usage] = {}
    for entry in entries:
        models = entry.get("models", ()) if entry.get("event") in ("ended", "running") else ()
        for model, count in Counter(models).items():
            key = entry["time"][:7], entry["customer"], model
            usage = sums.setdefault(key, Usage(*key))
            usage.instances += count
            usage.cpu_s += entry.get("cpu_s", 0.0) * count / len(models)
            usage.scout_cpu_s += entry.get("scout_cpu_s", 0.0) * count / len(models)
    return [sums[key] for key in sorted(sums)]
