"""The one count of the lost copies that do a group's work, from its first start to its last step.

Those that a model causes in one place fail its run. Others that bring no progress stall it, with the reason.
A lost second copy is no evidence against a step that has been taken, so seconds.py only replaces it.
"""

from collections import Counter

from convoy.master.copies import failure
from convoy.master.copies.copy import Copy, Slot
from convoy.master.copies.mishaps import Mishap
from convoy.master.copies.table import Role
from convoy.master.placement.host import Host
from convoy.master.placement.hosts import Hosts

_SHUN_S = 5.0  # how long a host that declined a group, or could not start it, is not asked again
_REFUSED_S = 20.0  # a group that is refused for so long may wait for a run that waits for this one
_STRIKES = {"killed": 1}  # anyone can kill a process
_STRIKES_OTHERWISE = 3
_MOST_STRIKES = 6  # at one step
_MOST_FUTILE = 6


def note(copy: Copy, now_s: float) -> None:
    """Call it before the copy is released. A working one is replaced at once, unless that keeps happening."""
    history, real = copy.slot.history, copy.slot.marks.real
    history.lost_on[copy.host] += 1
    if copy.role is Role.WORKING:
        history.futile = 1 + history.futile * (real <= history.futile_step)
        history.futile_step, history.futile_host = real, copy.host.name
        wait_s = _SHUN_S if history.futile >= _MOST_FUTILE else min(max(history.losses - 2, 0), _SHUN_S)
        history.retry_s = max(history.retry_s, now_s + wait_s)
        history.losses += 1


def reason(slot: Slot) -> str | None:
    """Why the group gets no further, if its worker is stuck, or was lost too often since it last did."""
    history = slot.history
    if stuck := failure.stuck(slot.working):
        return stuck
    if history.futile < _MOST_FUTILE or slot.marks.real > history.futile_step:
        return None
    return failure.futility(
        slot.marks, history.futile, history.futile_host, history.last_kind, history.last_reference
    )


def strike(slot: Slot, mishap: Mishap, step: int) -> bool:
    """True once the mishap has befallen so many copies at this step that it counts as the model's doing."""
    strikes = _STRIKES.get(mishap.kind, _STRIKES_OTHERWISE) if mishap.unit >= 0 else 1
    slot.history.crashes[mishap.unit, step] += strikes
    return slot.history.crashes[mishap.unit, step] >= _MOST_STRIKES


def shun(slot: Slot, host: Host, now_s: float) -> None:
    slot.history.shunned[host.name] = now_s + _SHUN_S


def but_for_one_at(home: str, lost_on: Counter[Host]) -> Counter[Host]:
    """A line's snapshots are worth one more try on its last host."""
    return lost_on - Counter(host for host in lost_on if host.name == home)


def candidates(slot: Slot, hosts: Hosts, now_s: float) -> list[Host]:
    avoid = {host for host, until_s in slot.history.shunned.items() if until_s > now_s}
    return hosts.candidates(slot.marks.group, avoid | slot.marks.votes.barred)


def last_resort(slot: Slot, hosts: Hosts, now_s: float) -> list[Host]:
    """A draining host finishes the groups that it had, if no other would take them."""
    group, name = slot.marks.group, slot.last_host or ""
    barred = slot.marks.votes.barred
    if name in barred or hosts.would_take(group, barred) or slot.history.shunned.get(name, now_s) > now_s:
        return []
    last = (host for host in hosts.by_supplier[group.supplier] if host.name == name)
    return [host for host in last if host.reachable and host.runs(group) and not host.load.disk_failed]


def is_deadlocked(slot: Slot, now_s: float) -> bool:
    """Notes a refusal. True if only giving up the run's other places is likely to end them."""
    if slot.history.refused_since_s is None:
        slot.history.refused_since_s = now_s
    return now_s - slot.history.refused_since_s >= _REFUSED_S
