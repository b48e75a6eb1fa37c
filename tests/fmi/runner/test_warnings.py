"""Scouts, images and the length of blocks change none of the steps in which a unit is seen to warn."""

import math

from support.fmi import pack


def warned_steps(group, last_step):
    steps = []
    while (count := last_step - group.step) > 0:
        first = group.step + 1
        group.advance(pack([0.0] * count), count, math.inf)
        steps += [first + n for n in range(count) if group.warned.get(0, 0) >> n & 1]
    return steps


def test_only_the_real_units_own_steps_count(model, contained, tmp_path):
    group = contained(built := model("int k;", "", "if (++k % 7 == 0 || u > 0) return 1;"))
    steps = warned_steps(group, 20)
    assert group.scout(pack([1.0] * 30), 30, 60).count == 30
    steps += warned_steps(group, 45)
    assert group.warning_texts() == [(0, 7, "DoStep returned Warning")]
    group.save(tmp_path / "image")
    group.close()
    (group := contained(built)).restore(tmp_path / "image")
    assert steps + warned_steps(group, 10_000) == list(range(7, 10_001, 7))
