"""No row that rests on an unconfirmed snapshot is saved, and a flawed snapshot costs only time."""

from functools import partial
from itertools import count

import msgspec
import pytest
from msgspec.structs import replace
from support import toys
from support.stepping import World

from convoy.master.exact.run import ExactRun
from convoy.master.runlog import PlacesRecord, confirmed_step
from convoy.wire.formats.records import Kind
from convoy.wire.messages.status import RunStatus

SUPPLIERS = ["ash", "birch"]
STEPS = 700
RING = toys.ring(SUPPLIERS, STEPS)
SHAPES = {  # u1 is the unit that is lost. Scouts are allowed or not, but none of them lies.
    "loop": (RING, False),
    "loop with delays": (toys.ring(SUPPLIERS, STEPS, delay_steps=3), False),
    "loop with scouts": (RING, True),
    "chain": (replace(RING, connections=RING.connections[1:]), True),
}


class Story:
    """A run whose unit u1 is about to lose its host, after step 400. Replays from step 0 are slow."""

    def __init__(self, monkeypatch, shape="loop", **settings):
        self.world, self._patch = World(), monkeypatch.setattr
        self.scenario, scouts = SHAPES[shape]
        # So few that the run lasts long enough for snapshots, and that a restored copy meets this limit.
        self._patch("convoy.master.copies.feeder._CREDIT_STEPS", 12 if shape == "chain" else 30)
        self.rows, self.misled = toys.lockstep(self.scenario), []
        self._watch_inputs()
        for name in SUPPLIERS:
            self.world.supplier(name, **{"hosts": 3, "recovery_target_s": 0.1, **settings})
        self.birch = [host for host in self.world.hosts.values() if host.config.supplier == "birch"]
        self.log = self.world.submit(self.scenario, scouts=scouts)
        self.world.until(lambda: self.log.status().saved_step >= 400)
        for host in self.world.hosts.values():
            host.successor_delay_s = 8.0

    def _watch_inputs(self):
        def advance(group, inputs, steps, budget_s, what="step", advance=toys.ToyGroup.advance):
            first, (taken, rows) = group.step + 1, advance(group, inputs, steps, budget_s, what)
            if what == "step" and group.spec.units[0].name == "u0":
                (wire,) = (each for each in self.scenario.connections if each.target == "u0.a")
                given = zip(range(first, first + taken), memoryview(inputs).cast("q"), strict=False)
                self.misled += [k for k, x in given if x != toys.carried(self.scenario, wire, self.rows, k)]
            return taken, rows

        self._patch(toys.ToyGroup, "advance", advance)

    def lose_host(self, flawed=False):
        """A flawed snapshot goes wrong in the first step that the lost copy had not taken."""
        host = self.world.hosts[self.log.status().units["u1"].host]
        host.kill()
        self.world.run(0.1)
        marks = self.world.masters._runs[self.log.job.id].exact.groups
        (self.new_step,) = (each.real + 1 for each in marks if each.units == ["u1"])

        def restore(group, path, restore=toys.ToyGroup.restore):
            restore(group, path)
            group.flaw = lambda what, step: flawed and step == self.new_step

        self._patch(toys.ToyGroup, "restore", restore)
        self.world.until(lambda: self.log.status().recoveries)
        assert self.log.status().recoveries[0].is_restore
        return host

    def finish(self):
        """Every saved row is right, and can be read, at every moment."""
        while not self.log.last(Kind.END):
            assert self.world.now_s < 700, self.log.status()
            self.world.run(0.5)
            saved = self.log.rows()
            assert saved == self.rows[: len(saved)] and confirmed_step(self.log) is None
        status = self.log.status()
        assert (status.state, status.computed_step, self.log.rows()) == ("finished", STEPS, self.rows)
        return status


@pytest.mark.parametrize("failovers", [0, 3])
@pytest.mark.parametrize("seats", [None, 1])
@pytest.mark.parametrize("shape", SHAPES)
def test_a_snapshot_that_goes_wrong_late_costs_only_time(monkeypatch, shape, seats, failovers):
    story = Story(monkeypatch, shape, hosts=2, seats=seats)
    story.lose_host(flawed=True)
    for _ in range(failovers):
        story.world.run(1)
        story.world.fail_over()
    status = story.finish()
    assert not any("disagreed" in (loop.scouts_off or "") for loop in status.loops)
    assert not story.misled
    if not failovers:
        assert status.notes == ["u1: a snapshot proved unfaithful, so it recovers by replay."]


def test_a_flawed_snapshot_misleads_no_unit_of_a_loop_with_scouts(monkeypatch):
    story = Story(monkeypatch, "loop with scouts")
    story.lose_host(flawed=True)
    story.finish()
    assert not story.misled


def test_a_loop_waits_for_the_audit_and_says_so(monkeypatch):
    story = Story(monkeypatch, "loop with scouts")
    story.lose_host()
    story.world.run(10)
    status = story.log.status()
    assert status.saved_step < story.new_step
    assert status.state == "running" and "waits for u1 (birch) to replay" in status.held_up
    assert f"rows after step {story.new_step - 1} wait for a replay" in status.notes[1]
    assert story.finish().notes == []


@pytest.mark.parametrize("shape", SHAPES)
def test_a_run_that_is_cancelled_during_the_audit_keeps_every_saved_row(monkeypatch, shape):
    story = Story(monkeypatch, shape)
    story.lose_host()
    story.world.run(5)
    story.world.masters.cancel(story.log.job.id, story.world.now_s)
    story.world.finish()
    status = story.log.status()
    assert (status.state, status.served_step) == ("cancelled", status.saved_step)
    assert story.log.rows() == story.rows[: status.saved_step + 1]


@pytest.mark.parametrize("fault", ["takeover", "broken links"])
def test_an_audit_is_not_begun_again(monkeypatch, fault):
    monkeypatch.setattr("convoy.master.placement.moves.is_due", lambda *_: False)  # they start copies too
    story = Story(monkeypatch, "loop with scouts")
    story.lose_host()
    world = story.world
    world.run(3)
    starts = world.traffic["Start"]
    for _ in range(3):
        if fault == "takeover":
            world.fail_over()
        for host in world.hosts.values():
            host.hang_up()
        world.run(3)
    assert [move.from_step for move in story.finish().moves] == [0]
    assert world.traffic["Start"] == starts + 2  # each group's second copy


def test_that_build_gets_no_more_snapshots_on_any_host_or_broker(monkeypatch):
    story = Story(monkeypatch)
    world, host = story.world, story.lose_host(flawed=True)
    story.finish()
    world.run(2)
    world.fail_over()
    host.start()
    world.run(2)
    log = world.submit(RING, scouts=False)
    world.until(lambda: log.status().saved_step >= 300)
    assert [unit.recovers_by for unit in log.status().units.values()] == ["snapshot", "replay"]
    world.hosts[log.status().units["u1"].host].kill()
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", story.rows)


@pytest.mark.parametrize("shape", SHAPES)
def test_an_audit_that_its_host_spoils_is_outvoted_and_the_snapshot_keeps_its_name(monkeypatch, shape):
    story, spoilt = Story(monkeypatch, shape), []
    story.world.flaw = lambda what, step: step == story.new_step and not spoilt and not spoilt.append(step)
    story.lose_host()
    status = story.finish()
    (note,) = status.notes
    assert f"at step {story.new_step}" in note and "the same rows as the first copy" in note
    assert status.units["u1"].recovers_by == "snapshot"


@pytest.mark.parametrize("shape", SHAPES)
def test_three_rows_for_one_step_are_the_models_fault_and_none_is_saved(monkeypatch, shape):
    story, offsets = Story(monkeypatch, shape), count(1)

    def drift(what, step):
        return what == "step" and step == story.new_step and next(offsets)

    for host in story.birch:
        host.make_group = partial(toys.ToyGroup, files=host.files, flaw=drift)
    story.lose_host()
    story.world.finish()
    status = story.log.status()
    assert status.error.startswith('Unit "u1" (birch/toy) does not repeat itself')
    assert f"at step {story.new_step}." in status.error and status.saved_step < story.new_step


@pytest.mark.parametrize("licences", [0, 1])
def test_an_audit_that_crashes_is_believed_only_once_it_is_the_only_copy(monkeypatch, licences):
    story = Story(monkeypatch, "loop with scouts")

    def take_licence(what, step):
        copies = [worker for each in story.birch for worker in each.workers if worker.events]
        if what == "step" and step == story.new_step and len(copies) > licences:
            raise toys.Crash(0, step, False)
        return False

    for host in story.birch:
        host.make_group = partial(toys.ToyGroup, files=host.files, flaw=take_licence)
    story.lose_host()
    if licences:
        story.finish()
    else:
        story.world.finish()
        assert (
            f"crashed, and did so again when rebuilt, at step {story.new_step}." in story.log.status().error
        )
        assert story.log.rows() == story.rows[: story.new_step]


def as_an_earlier_release_left_it(monkeypatch, flawed):
    """It has saved a restored copy's rows, with the last confirmed step in its places, and has no audit."""
    story, take = Story(monkeypatch), ExactRun.take
    with monkeypatch.context() as patch:
        patch.setattr(ExactRun, "take", lambda *arguments: take(*arguments[:-1], restored=False))
        story.lose_host(flawed)
        story.world.until(lambda: story.log.status().saved_step > story.new_step + 50)
    places = msgspec.msgpack.decode(story.log.last(Kind.PLACES)[1])
    del places["audits"], places["differences"]
    story.log.records[story.log.saved :] = [
        (Kind.PLACES, 0, msgspec.msgpack.encode(places | {"unconfirmed": {1: story.new_step - 1}}))
    ]
    story.log.saved += 1
    story.world.fail_over()
    return story


@pytest.mark.parametrize("flawed", [False, True])
@pytest.mark.parametrize("power_cut", [False, True])
def test_unconfirmed_rows_that_an_earlier_release_saved_are_served_only_once_confirmed(
    monkeypatch, flawed, power_cut
):
    story = as_an_earlier_release_left_it(monkeypatch, flawed)
    world, log, last_sound = story.world, story.log, story.new_step - 1
    saved_step = log.status().saved_step
    for host in world.hosts.values() if power_cut else ():
        host.kill()
        host.start()
    while (limit := confirmed_step(log)) is not None and not log.last(Kind.END):
        assert log.status().saved_step == saved_step
        assert log.rows()[: limit + 1] == story.rows[: limit + 1] and limit >= last_sound
        world.run(0.1)
    if not flawed:
        story.finish()
        assert msgspec.msgpack.decode(log.last(Kind.PLACES)[1], type=PlacesRecord).unconfirmed == {}
        return
    status = log.status()
    assert (status.state, status.saved_step, status.served_step) == ("failed", saved_step, last_sound)
    assert "snapshot" in status.error and f"step {story.new_step}." in status.error


def test_an_end_record_of_an_earlier_release_has_a_computed_step():
    end = {"id": "r", "name": "n", "state": "cancelled", "saved_step": 9, "steps": 20, "master": None}
    status = msgspec.convert(end | {"units": {}, "confirmed_step": 4}, RunStatus)
    assert (status.computed_step, status.served_step) == (9, 4)
