"""What rarely changes in a heartbeat is sent once, and its receiver gets every heartbeat whole."""

from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import msgpack

from convoy.log.messages import BriefEnvelope, Envelope
from convoy.log.model import Origin
from convoy.wire.link.abridging import Abridging

LIVES = {f"broker-{number}": 1 << 60 for number in range(96)}


@settings(max_examples=50, derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.booleans(), st.integers(0, 1), st.integers(0, 1000))))
def test_every_envelope_is_restored_and_only_a_change_is_long(values):
    sender, receiver, last = Abridging(Envelope, BriefEnvelope), Abridging(Envelope, BriefEnvelope), None
    for serial, (hears, life, commits) in enumerate(values):
        lives, origin = LIVES | {"broker-1": life}, Origin(founding=5)
        envelope = Envelope(7, serial, hears, lives, [], commits=commits, origin=origin)
        data = msgpack.encode(sender.abridged(envelope))
        assert (len(data) < 28) == ((hears, life) == last)
        if isinstance(message := msgpack.decode(data, type=Envelope | BriefEnvelope), Envelope):
            receiver.received = message
        assert (message if message is receiver.received else receiver.restored(message)) == envelope
        last = hears, life
