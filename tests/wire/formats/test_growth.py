"""What a host's message would take once decoded is known beforehand, and every sound one fits."""

import tracemalloc
from itertools import islice, product

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import msgpack

from convoy.host.links.offer_sender import OfferSender
from convoy.scenario.model.interface import Interface, Variable
from convoy.wire._native import decoded_bytes
from convoy.wire.link import channel, parcels
from convoy.wire.messages import offers
from convoy.wire.messages.access_policy import Statement, Terms
from convoy.wire.messages.hosting import Interfaces, Offer, Offered, OfferHeard
from convoy.wire.messages.stepping import Outputs, Strays

SCALARS = (
    st.none()
    | st.booleans()
    | st.integers(-(1 << 59), 1 << 59)
    | st.floats()
    | st.text(max_size=300)
    | st.binary(max_size=300)
    | st.builds(msgpack.Ext, st.integers(0, 9), st.binary(max_size=20))
)
VALUES = st.recursive(SCALARS, lambda inner: st.lists(inner) | st.dictionaries(st.integers(0, 99), inner))


@settings(max_examples=150, derandomize=True, deadline=None)
@given(VALUES)
def test_values_take_little_more_than_is_reckoned(value):
    encoded = msgpack.encode([value] * 300)
    tracemalloc.start()
    try:
        msgpack.decode(encoded)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_bytes < 1.4 * decoded_bytes(encoded) + 4096


@settings(max_examples=300, derandomize=True, deadline=None)
@given(VALUES | st.sampled_from(["x" * 70_000, bytes(70_000), [0] * 70_000]), st.binary())
def test_each_value_is_read_to_its_end_and_no_further(value, noise):
    encoded = msgpack.encode(value)
    assert decoded_bytes(encoded + noise) == decoded_bytes(encoded) + decoded_bytes(noise)


def names(count):
    """The shortest that differ."""
    return map("".join, islice(product(map(chr, range(33, 127)), repeat=3), count))


# Each gives variables that take just under so many bytes.
DENSEST = {
    "names": lambda size_bytes: map(Variable, names(size_bytes // 12)),
    "starts": lambda size_bytes: [Variable("v", "Int8", (size_bytes,), size_bytes, start=[-9] * size_bytes)],
    "items": lambda size_bytes: [Variable("v", "Enumeration", items=(("", -9),) * (size_bytes // 3))],
}


@pytest.mark.parametrize("kind", DENSEST)
def test_the_largest_offer_of_a_sound_host_fits(kind):
    def offered(size_bytes):
        interface = Interface(
            "s", "m", str(size_bytes), "", "3.0", parameters=tuple(DENSEST[kind](size_bytes - 400))
        )
        assert offers.weigh(interface) > size_bytes - 400
        return Offered(interface, 1e-6, 1)

    terms = {"m": Terms(outputs=("ab",) * (offers.MAX_STATEMENT_BYTES // 3 - 100))}
    assert offers.stated(terms) == terms
    small, large, builds = offered(1 << 20), offered(offers.MAX_INTERFACE_BYTES), ["0" * 64] * 10_000
    neighbours = msgpack.encode([Strays({})] * (parcels.PIECE_BYTES // 9))
    for models in [small, large], [large, small]:
        sender, sent, interfaces = OfferSender(), [], []
        sender.offer(Offer(models, 1.0, 1, Statement(1, terms), builds, builds, builds))
        while not sender.is_settled:
            (part,) = sender.due()
            sender.hear(OfferHeard())
            sent.append(neighbours + msgpack.encode(part))
            interfaces += part.encoded if isinstance(part, Interfaces) else []
        assert msgpack.encode(large.interface) in interfaces
        for data in *sent, *interfaces:
            assert len(data) + decoded_bytes(data) < parcels.DECODED_LIMIT_BYTES


def test_as_do_its_largest_rows():
    parcel = msgpack.encode(Outputs("copy", 1, 1, 1, bytes(channel.MESSAGE_LIMIT_BYTES["host"]), 0, 0, False))
    assert len(parcel) + decoded_bytes(parcel) < parcels.DECODED_LIMIT_BYTES
