"""A loop that is set back to its released step scouts on from there."""

from support import stepping, toys

from convoy.master.exact.run import ExactRun


def test_its_scouts_begin_again(monkeypatch):
    world, scenario, rewound = stepping.World(), toys.ring(["ash", "birch"], 4500), []

    def overshoots(_, stage):
        """As after a failure that a new master meets in mid-block."""
        ahead = min(marks.proven for marks in stage.groups) > stage.released > 100
        if due := ahead and len(rewound) < 3:
            rewound.append(stage.released)
        return due

    monkeypatch.setattr(ExactRun, "overshoots", overshoots)
    for name in ("ash", "birch"):
        world.supplier(name)
    log = world.submit(scenario)
    world.finish()
    assert len(rewound) == 3 and log.rows() == toys.lockstep(scenario)
    assert log.status().loops[0].scouts_off is None
