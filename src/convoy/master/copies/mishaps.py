"""Says which event of the table a copy's bad news is."""

from typing import NamedTuple

from convoy.master.copies.copy import Copy
from convoy.master.copies.table import Event, Role
from convoy.wire.messages.stepping import Declined, Failed, Lost

_WRONG_ROWS = ("differs", "nan", "terminate")  # no trouble of a host's makes a model do these


class Mishap(NamedTuple):
    """An event, and where in the group it happened."""

    event: Event
    kind: str = ""  # as in Failed, or a Lost's cause
    unit: int = -1
    step: int = -1
    reference: str = ""
    digest: int | None = None
    row: bytes = b""  # that differs from the one before
    nan_outputs: tuple[str, ...] | None = None


WITHDRAWN = Mishap(Event.TROUBLE, "withdrawn")
"""The copy may not reach all that the first one could. Its model might go on regardless."""


def of_message(copy: Copy, message: Failed | Lost | Declined) -> Mishap:
    if isinstance(message, Declined):
        return Mishap(Event.DECLINED, "closed" if message.closed else "declined")
    if isinstance(message, Failed):
        event = Event.SUSPECT if message.restored else _from_step_0(copy, message.kind, message.step)
        where = message.unit, message.step, message.reference, message.digest
        return Mishap(event or Event.FAILED, message.kind, *where, nan_outputs=message.nan_outputs)
    return Mishap(_of_loss(copy, message), message.cause, message.unit, message.step, message.reference)


def before_row_0(message: Failed | Lost | Declined, repeating: bool) -> Mishap:
    """A copy is `repeating` while it is asked only what an earlier one has answered."""
    if isinstance(message, Declined):
        return Mishap(Event.DECLINED)
    if isinstance(message, Failed):
        event = Event.TROUBLE if repeating else Event.FAILED
        return Mishap(
            event, message.kind, message.unit, 0, message.reference, nan_outputs=message.nan_outputs
        )
    if message.cause == "disk_full":
        event = Event.TROUBLE
    else:
        suspect = message.cause in ("crashed", "hung") or (message.cause == "killed" and message.unit >= 0)
        event = Event.CRASHED if suspect and message.step <= 0 else Event.LOST
    return Mishap(event, message.cause, message.unit, 0, message.reference)


def of_difference(copy: Copy, step: int, unit: int, row: bytes, in_warning: bool) -> Mishap:
    event = Event.CONTRADICTED if step > copy.slot.marks.stage.released else Event.DIFFERED
    return Mishap(event, "warns" if in_warning else "differs", unit, step, row=row)


def disputes(copy: Copy, mishap: Mishap) -> bool:
    """Whether a model has not given a row of its group's for which no copy has a vote."""
    is_first = max(copy.slot.marks.given.values(), default=-1) < mishap.step
    # A second instance may just lack a licence.
    has_failed = mishap.event is Event.TROUBLE and copy.role is Role.WORKING
    has_failed &= mishap.kind not in ("disk_full", "clock")
    is_sound = not (copy.from_snapshot or copy.moved) and mishap.unit >= 0
    return is_first and is_sound and (has_failed or mishap.event is Event.DIFFERED)


def _of_loss(copy: Copy, lost: Lost) -> Event:
    if lost.cause == "saving":
        return Event.SUSPECT
    if lost.cause == "disk_full":
        return Event.TROUBLE
    if lost.cause == "open" and lost.is_restored:
        return Event.CUT_OFF
    if lost.cause == "open" and not lost.is_of_the_watch:
        return Event.OPENED
    if lost.cause == "killed" and lost.step > copy.slot.marks.real and not lost.is_from_outside:
        return Event.CRASHED  # perhaps for want of memory
    if lost.cause not in ("crashed", "hung", "unbound"):
        return Event.LOST
    if copy.from_snapshot:
        return Event.SUSPECT
    if lost.unit >= 0:
        return _from_step_0(copy, lost.cause, lost.step) or Event.CRASHED
    if lost.step <= 0 and copy.slot.marks.real > 0:
        return Event.LOST
    # Between calls, as on spoilt memory, and so after the step that it names.
    return Event.TROUBLE if lost.step < copy.slot.marks.stage.released else Event.CRASHED


def _from_step_0(copy: Copy, kind: str, step: int) -> Event | None:
    """None if the step is new to the group."""
    marks = copy.slot.marks
    if step > marks.real:
        return None
    # A second instance may just lack a licence or memory.
    wrong = kind in _WRONG_ROWS
    if step > marks.stage.released:
        return Event.CONTRADICTED if wrong or copy.role is Role.WORKING else Event.TROUBLE
    return Event.DIFFERED if wrong else Event.TROUBLE
