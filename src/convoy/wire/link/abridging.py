"""Sends the part of a message that rarely changes only when it has. A link loses nothing, and keeps order."""

from operator import attrgetter
from typing import Generic, TypeVar

from msgspec import Struct, structs

Whole = TypeVar("Whole", bound=Struct)
Brief = TypeVar("Brief", bound=Struct)


class Abridging(Generic[Whole, Brief]):
    """For one type of message on one link. Values that were sent must be replaced, and never changed."""

    def __init__(self, whole: type[Whole], brief: type[Brief]) -> None:
        """`brief` has those of the fields of `whole` that change often."""
        self._brief = brief
        self._changing = attrgetter(*brief.__struct_fields__)
        self._lasting = attrgetter(*(f for f in whole.__struct_fields__ if f not in brief.__struct_fields__))
        self._sent: object = None
        self.received: Whole | None = None  # the last that came whole

    def abridged(self, message: Whole) -> Whole | Brief:
        before, self._sent = self._sent, self._lasting(message)
        return self._brief(*self._changing(message)) if self._sent == before else message

    def restored(self, message: Brief) -> Whole:
        """Its lasting values are the same objects each time, so a receiver can tell quickly that they are."""
        if self.received is None:
            raise ValueError("an abridged message came before a whole one")
        return structs.replace(self.received, **structs.asdict(message))
