"""What holds a scouted loop back, in words."""

from collections import defaultdict

from convoy.client.base.wording import duration
from convoy.scenario.model.plan import Plan
from convoy.text import listed
from convoy.wire.messages.status import LoopLimit, StopCause, WaitCause

_CAUSES: dict[StopCause | WaitCause, str] = {
    "noise": "solver noise in {units} at {supplier}, which amplifies last bits a thousandfold or more",
    "integer": "an integer or stepped signal of {units} at {supplier}, whose changes are hard to foretell",
    "last bits": "the last bits of a signal of {units} at {supplier}",
    "resolution": "a resolution that is finer than the guesses for {units} at {supplier} get right",
    "cpu": "CPU at {supplier}, where the scout of {units} computes for {wait} a round",
    "link": "the link to {supplier}, on which the rows of {units} take {wait} a round",
    "crowd": "CPU that other work shares, for which {units} at {supplier} waits {wait} a round",
    "delay": "the {wait} round trip to {supplier}",
}
_REMEDIES: dict[StopCause | WaitCause, str] = {
    "noise": "{ask} {supplier} for an export with a fixed-step solver. `convoy qualify` shows them "
    "the noise.",
    "integer": "Connect a continuous value instead, if there is one.",
    "cpu": "Ask {supplier} for a cheaper model or faster cores.",
    "link": "Ask {supplier} for more bandwidth, or run fewer at once.",
    "crowd": "Run fewer at once, or add cores at {supplier} or at the brokers.",
}


def reason_of(limit: LoopLimit) -> str:
    wait, stop = duration(limit.wait_s or 0.0), limit.stop
    text = _CAUSES[limit.cause].format(units=listed(limit.units), supplier=limit.supplier, wait=wait)
    if not stop:
        return text
    verb = "waits for" if stop.cause == "integer" else "stops at"
    return f"{text}: the proof {verb} {stop.signal} in {stop.share:.0%} of the rounds"


def remedy_of(limit: LoopLimit, may_couple: bool) -> str | None:
    ask = "Add `[coupling]`, or ask" if may_couple else "Ask"
    return _REMEDIES.get(limit.cause, "").format(supplier=limit.supplier, ask=ask) or None


def may_add_coupling(plan: Plan) -> bool:
    """It needs scouts of each unit that lies in a loop across suppliers, or feeds one."""
    suppliers = defaultdict(set)
    for group in plan.groups:
        suppliers[group.stage].add(group.supplier)
    needed = {stage for stage, names in suppliers.items() if len(names) > 1}
    for group in reversed(plan.groups):  # no group reads from a later stage
        if group.stage in needed:
            if not group.scouts or group.scouts_problems:
                return False
            needed |= {plan.groups[s.producer].stage for s in group.sources if s.producer < len(plan.groups)}
    return not plan.coupled
