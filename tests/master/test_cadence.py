"""Which groups sit a round out."""

from types import SimpleNamespace

import pytest

from convoy.master.scouts.cadence import Cadence
from convoy.master.scouts.member import Lately

ROUND_S = 0.06


def rounds_at_rest(cpu_s, queue_s=0.0, lag_s=0.0, first_change=500, is_weak=False, is_urgent=False, **more):
    member = SimpleNamespace(
        asked=0,
        idle_rounds=0,
        strength=more.pop("strength", 0.0),
        lately=Lately(held_s=cpu_s + queue_s, cpu_s=cpu_s),
        is_costly=cpu_s > ROUND_S / 2,
        is_prompt=lambda usual_s: cpu_s + queue_s < usual_s / 4,
        has_answered=lambda solver, sheet, last_step: last_step < first_change,
    )
    more["quiet"] = [member] * more.pop("is_quiet", False)
    cadence = Cadence(None, None, range(101, 1101), 40.0, ROUND_S, lag_s, is_weak, is_urgent, **more)
    return next(rounds for rounds in range(100) if not cadence.rests(member))


def test_a_cheap_group_with_a_free_core_never_rests():
    assert rounds_at_rest(0.005) == 0


def test_a_costly_group_lets_the_others_answer_it_and_longer_where_its_host_is_full():
    assert [rounds_at_rest(0.3, queue_s, first_change=101) for queue_s in (0, 0.2, 30)] == [1, 3, 4]


@pytest.mark.parametrize("wait", [{"queue_s": 0.03}, {"lag_s": 0.03}])
def test_where_cpu_is_short_a_group_skips_one_round_unless_the_proof_waits_for_it(wait):
    assert rounds_at_rest(0.005, **wait) == 1
    assert rounds_at_rest(0.005, **wait, first_change=120) == 0
    assert rounds_at_rest(0.005, **wait, is_urgent=True) == 0


def test_where_cores_set_a_loops_pace_only_the_group_that_holds_up_the_proof_goes_twice_running():
    assert [rounds_at_rest(0.005, is_queued=True, first_change=step) for step in (101, 102)] == [0, 1]
    assert rounds_at_rest(0.005, is_queued=True, is_urgent=True) == 0


def test_in_a_weak_loop_a_group_skips_one_round_unless_the_proof_will_soon_need_it():
    assert [rounds_at_rest(0.005, is_weak=True, first_change=step) for step in (170, 200)] == [0, 1]


def test_where_cpu_is_short_a_quiet_group_of_no_strong_cycle_lets_the_proof_wait_for_it():
    quiet = {"is_quiet": True, "first_change": 101}
    assert [rounds_at_rest(0.005, is_queued=True, depth=depth, **quiet) for depth in (9, 30, 45)] == [0, 2, 4]
    assert rounds_at_rest(0.005, depth=45, **quiet) == 0
    assert rounds_at_rest(0.005, is_queued=True, depth=45, strength=0.5, **quiet) == 0
    assert rounds_at_rest(0.005, is_queued=True, depth=45, is_urgent=True, **quiet) == 0
