"""A new second copy is held before the step at which the working copy has just waited."""

import pytest

from convoy.master.copies.ageing import FURTHER_APART_S, Waits

OUTAGE = pytest.mark.xfail(strict=True, reason="bug 5447: a wait that ends as the copy begins is ignored")
SPAN = pytest.mark.xfail(strict=True, reason="bug 5448: so is one that ended just before")


@pytest.mark.parametrize(
    ("ended_s", "began_s"), [pytest.param(6.3, 6.0, marks=OUTAGE), pytest.param(2.25, 2.55, marks=SPAN)]
)
def test_a_copy_that_is_held_there_has_shared_the_wait(ended_s, began_s):
    working, second = Waits(), Waits()
    working.note(351, 0, 0.0)
    working.note(352, 0, ended_s)
    second.note(351, 0, began_s + 0.1)
    second.note(352, 0, ended_s + FURTHER_APART_S)
    assert working.last_step == second.last_step == 352
    assert working.were_shared(second, began_s, 400)
