"""Which further starts and rebuilds a pause or a fault explains. None explains more than it ended."""

import math

from rig.more_rules import SETTLE_S, batch_of


def pauses_of(ops, run):
    """When each pause of its batch may have held: from the request until a `resume` was granted."""
    spans = []
    for pause in ops["pause"]:
        if pause["target"] == batch_of(run) and pause["outcome"] != "refused":
            ends = (
                e["t1"]
                for e in ops["resume"]
                if (e["target"], e["outcome"]) == (pause["target"], "ok") and e["t0"] > pause["t0"]
            )
            spans.append((pause["t0"], min(ends, default=math.inf)))
    return sorted(spans)


def most_starts(starts, copies, pauses, faults, moves=0):
    """Of one unit: two, as it is computed twice, and one for each copy that a pause or a fault ended.

    `copies` are the unit's in the audit logs. A start that they lack was a copy of unknown host and end.
    `faults` are those of its supplier's hosts. A broker's loss ends no copy.
    Each of the `moves` that status lists ended a copy too. That may be one that a fault, as a drain, excuses.
    """

    def was_ended(host, started, ended):
        spans = pauses + [(f["began"], f["ended"]) for f in faults if host in (None, *f["nodes"])]
        return any(began < ended and started < until + SETTLE_S * (host is None) for began, until in spans)

    known = sum(was_ended(each["host"], each["started"], each["ended"]) for each in copies)
    unknown = sum(was_ended(None, t, max(starts)) for t in starts)
    excused = known + min(unknown, max(len(starts) - len(copies), 0))
    return 2 + max(moves, excused if faults else min(excused, 2 * len(pauses)))


def moved_units(status):
    """A unit for each listed move that took a further start. A stand-in or an image had started already."""
    return [each.unit for each in status.moves if not (each.stood_in or each.from_image)]


def is_spent(pause, sightings, shown):
    """Whether the run was seen to save again after this pause, in a status that lacked the rebuild."""
    after = [s for s in sightings if s[0] > pause[1] + SETTLE_S and s[1] < shown and s[3] is not None]
    return any(s[7].get("full") and s[3] > after[0][3] for s in after)
