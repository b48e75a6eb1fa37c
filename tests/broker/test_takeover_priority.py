"""A busy broker holds its other runs' steps while a dead peer's runs are taken over."""

import pytest

from convoy.broker.takeover_priority import LEAST_HOLD_S, MOST_HOLD_S, TakeoverPriority

BOTH, ONE = {"a", "b"}, {"a"}


def after_a_loss(busy=True):
    passed = []
    way = TakeoverPriority(passed.append)
    way.tick(9.0, BOTH, busy, inheriting=False)
    assert not way.holding  # a peer that arrives is no reason
    way.tick(10.0, ONE, busy, inheriting=False)
    return way, passed


def test_a_broker_with_time_to_spare_holds_nothing():
    assert not after_a_loss(busy=False)[0].holding


@pytest.mark.parametrize(("inheriting", "hold_s"), [(False, LEAST_HOLD_S), (True, MOST_HOLD_S)])
def test_all_that_was_held_goes_on_in_order_even_if_a_run_never_saves(inheriting, hold_s):
    way, passed = after_a_loss()
    for item in range(3):
        way.hold(item)
    way.tick(10.0 + hold_s - 0.01, ONE, True, inheriting)
    assert way.holding and not passed
    way.tick(10.0 + hold_s + 0.01, ONE, True, inheriting)
    assert not way.holding and passed == [0, 1, 2]


def test_a_peer_that_comes_and_goes_holds_the_runs_for_half_the_time_at_most():
    way, held = TakeoverPriority(print), 0
    for tick in range(1600):
        way.tick(tick / 16, BOTH if tick % 2 else ONE, True, inheriting=True)
        held += way.holding
    assert 0 < held <= 800
