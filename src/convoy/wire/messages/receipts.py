"""Receipts: a broker's signed word that records were saved, which hosts and clients show whenever they dial.

Brokers that are all restored from a backup agree with each other. Only an outsider can tell them what they
have lost. An outsider cannot forge a receipt, so it cannot halt the cluster with one.
"""

from typing import Annotated

from msgspec import Meta, Struct

from convoy.wire.messages.hosting import Message

MOST_RECEIPTS = 32
_Small = Annotated[bytes, Meta(max_length=4096)]


class Saved(Struct, array_like=True):
    """What a receipt says: the epoch and index of a saved record of each of a few logs."""

    overrides: int  # see `log.model.Past`
    positions: dict[str, tuple[int, int]]
    digest: bytes = b""  # of the directory's record, as restored brokers may give its position to another


class Receipt(Message):
    """Broker to host. It replaces the last of its `series`, which is one start of one broker."""

    series: Annotated[int, Meta(ge=0)]
    saved: _Small  # an encoded Saved
    certificate: _Small
    signature: _Small


class Receipts(Message):
    """Host to broker: first on every connection."""

    kept: Annotated[list[Receipt], Meta(max_length=MOST_RECEIPTS)]  # the newest last
    has_gap: bool = False  # newer ones may have been lost, so these can show a loss but rule none out
