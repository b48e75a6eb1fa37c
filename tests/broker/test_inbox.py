"""Steps wait for a busy broker, and let the rest of its work through."""

import asyncio

from convoy.broker.inbox import LONGEST_GATHERING_S, SLICE_S, Inbox
from convoy.log.peers import HEARTBEAT_S


def turns(count, cost_s):
    """What is taken in each turn of the loop."""
    taken, now_s = [[]], 0.0

    def take(item, _):
        nonlocal now_s
        now_s += cost_s
        taken[-1].append(item)

    async def serve():
        inbox = Inbox(take, lambda: now_s)
        for item in range(count):
            inbox.put(item)
        while sum(map(len, taken)) < count:
            await asyncio.sleep(0)
            taken.append([])
        assert inbox.wait_s == 0

    asyncio.run(serve())
    assert [item for turn in taken for item in turn] == list(range(count))
    return [len(turn) for turn in taken if turn]


def test_a_turn_of_the_loop_takes_one_slice():
    assert turns(100, SLICE_S / 9.5) == [10] * 10


def test_a_backlog_of_any_age_gets_longer_slices_but_lets_heartbeats_through():
    cost_s = 0.011
    counts = turns(2000, cost_s)
    assert max(counts) * cost_s < HEARTBEAT_S
    assert counts[0] == 1 < counts[-2]


def test_lines_share_the_time_and_none_overtakes_what_has_no_owner():
    taken, owners = [], [("big", "ada")] * 100 + [None] + [("rival", "bob")] * 30 + [("big", "cleo")]

    async def serve():
        inbox = Inbox(lambda item, _: taken.append(item), lambda: len(taken) * SLICE_S / 10)
        inbox.shares = {"rival": 3.0}
        for number, owner in enumerate(owners):
            inbox.put(number, owner)
        while len(taken) < len(owners):
            await asyncio.sleep(0)

    asyncio.run(serve())
    assert taken.index(100) < taken.index(101) and taken.index(131) < 8 and 38 < taken.index(130) < 43
    assert [each for each in taken if each < 100] == list(range(100))


def test_answers_gather_only_while_steps_wait_and_never_for_long():
    gatherings_s = []

    async def serve():
        inbox = Inbox(lambda *_: gatherings_s.append(inbox.gathering_s), lambda: len(gatherings_s) * SLICE_S)
        for item in range(200):
            inbox.put(item)
        while len(gatherings_s) < 200:
            await asyncio.sleep(0)
        assert inbox.gathering_s == 0

    asyncio.run(serve())
    assert gatherings_s == sorted(gatherings_s)
    assert (gatherings_s[0], gatherings_s[-1]) == (0, LONGEST_GATHERING_S)
