"""A busy broker keeps its turns short while somebody waits for it."""

import asyncio

from convoy.broker import inbox
from convoy.broker.inbox import Inbox
from convoy.broker.links import PeerLinks
from convoy.wire.peers import Ask, ReadJob, Survey


def test_slices_are_short_for_a_moment_and_nothing_is_lost():
    item_s, taken = inbox.HURRIED_SLICE_S * 0.6, []

    async def turns():
        box = Inbox(lambda item, _: taken.append(item), clock=lambda: len(taken) * item_s)
        for item in range(1000):
            box.put(item)
        box.hurry()
        while (before := len(taken)) < 1000:
            await asyncio.sleep(0)
            yield before * item_s, (len(taken) - before) * item_s

    async def all_turns():
        return [turn async for turn in turns()][:-1]

    for began_s, length_s in asyncio.run(all_turns()):
        assert length_s == 2 * item_s if began_s < inbox.HURRY_S else length_s >= inbox.SLICE_S
    assert taken == list(range(1000))


def test_a_survey_calls_for_that_and_a_read_does_not():
    calls = []
    links = PeerLinks(lambda: calls.append("hurry"))
    links.send("b2", Ask(1, ReadJob("b0-1")))
    assert not calls
    links.send("b2", Ask(2, Survey(1, ["b0-1"], False)))
    assert calls == ["hurry"]
