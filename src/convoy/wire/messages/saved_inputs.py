"""How a supplier gets back what one of its groups was given, for `convoy host replay`."""

from convoy.scenario.model.plan import GroupSpec
from convoy.wire.messages.hosting import Count, Message


class AskInputs(Message):
    """Host to broker, one at a time. Answered with SavedInputs."""

    run: str
    unit: str  # any of the group's
    first_step: Count = 1


class SavedInputs(Message):
    """A page of them, or a `problem`. One with no steps is the last."""

    question: AskInputs
    problem: str = ""
    count: Count = 0
    inputs: bytes = b""
    saved_count: Count = 0  # one fewer if the run has not saved the last of these steps
    outputs: bytes = b""  # of those
    spec: GroupSpec | None = None  # only the first page has this and the next
    beginning: bytes = b""  # an encoded Beginning, unless the run never saved row 0
