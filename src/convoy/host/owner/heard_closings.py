"""The closings that a host last heard, which it gives back to brokers that have lost theirs.

See `broker.directory.lost_closings`.
"""

from collections.abc import Iterable

from msgspec import msgpack, structs

from convoy.wire.messages.access_policy import FIRST_GENERATION, GenerationId, Heard, Shared, Terms
from convoy.wire.messages.hosting import Elsewhere
from convoy.wire.messages.offers import MAX_STATEMENT_BYTES


class HeardClosings:
    """It does no I/O. Store `memory` whenever it changes, and state `generation` and `recalled`."""

    def __init__(self, stored: Iterable[Heard | None] = ()) -> None:
        self.memory = max(filter(None, stored), key=lambda each: each.rank, default=None)
        self.generation: GenerationId = self.memory.generation if self.memory else FIRST_GENERATION
        self.recalled: Heard | None = None  # what the present generation lacks, until it has saved that

    def hear(self, newest: Elsewhere) -> None:
        """Takes the word of the best directory heard of."""
        heard = Heard(newest.generation, newest.position, tuple(newest.shared), tuple(newest.hosts))
        memory, own = self.memory, newest.own
        if newest.awaited is None or newest.generation[0] < self.generation[0]:
            return
        self.generation, self.recalled = newest.generation, None
        if memory and memory.generation == newest.generation:
            self.memory = heard if heard.position > memory.position else memory
        elif not memory or (
            own and (own.generation, own.revision) == (self.generation, newest.saved_revision)
        ):
            self.memory = heard
        else:
            self.recalled = structs.replace(memory, shared=_fitting(set(memory.shared) - set(newest.shared)))


def _fitting(shared: set[Shared]) -> tuple[Shared, ...]:
    """If a statement has no room for their terms, they admit nobody."""
    if len(msgpack.encode(shared)) > MAX_STATEMENT_BYTES:
        shared = {Shared(each.model, Terms(), each.hosts[:1]) for each in shared}
    return tuple(sorted(shared, key=msgpack.encode))
