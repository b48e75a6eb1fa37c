"""Bug 4160: what comes of a pause, for a model that is not pure, if its snapshots may give new rows.

Run it in tests/, with that folder on PYTHONPATH.
"""

import pytest
from master.test_lines_stay_home import SCENARIO, Story
from support import toys
from support.stepping import Host

from convoy.master.copies.seconds import Seconds
from convoy.master.run import Run

WRONG_STEP = 1500  # a flawed snapshot lacks something that the model needs only there


def play(rule, is_flawed):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Host, "has_images", True)
        if rule != "a replay leads":
            patch.setattr(Run, "_note_impure", lambda *_: False)
        if rule == "a snapshot leads, a replay confirms":
            patch.setattr(Seconds, "_start", lambda it, copy, _, start=Seconds._start: start(it, copy, 0))
            patch.setattr(Seconds, "_needs_twin", lambda *_: False)

        def restore(group, path, restore=toys.ToyGroup.restore):
            restore(group, path)
            group.flaw = lambda what, step: is_flawed and step == WRONG_STEP

        patch.setattr(toys.ToyGroup, "restore", restore)
        story = Story(0, hosts=2)
        story.pause()
        story.world.finish()
        rows, right = story.log.rows(), toys.lockstep(SCENARIO)
        wrong = sum(a != b for a, b in zip(rows, right, strict=False))
        print(f"{rule}, {'flawed' if is_flawed else 'sound'}: {story.log.status().state}, {wrong} wrong")


for rule in "a replay leads", "a snapshot leads, a replay confirms", "two snapshots agree":
    for is_flawed in False, True:
        play(rule, is_flawed)
