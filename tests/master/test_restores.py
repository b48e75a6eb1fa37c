"""Only a pure image ever gives a new row, so a flawed snapshot costs only time."""

from functools import partial
from itertools import count

import msgspec
import pytest
from msgspec.structs import replace
from support import toys
from support.stepping import Host, World

from convoy.master.copies.seconds import Seconds
from convoy.master.exact.run import ExactRun
from convoy.master.report import ON_ONE_HOST
from convoy.master.runlog import confirmed_step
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
        self.rows, self.misled, self.restores = toys.lockstep(self.scenario), [], []
        self._watch_inputs()
        for name in SUPPLIERS:
            self.world.supplier(name, **{"hosts": 3, "recovery_target_s": 0.1, **settings})
        self.birch = [host for host in self.world.hosts.values() if host.config.supplier == "birch"]
        self.log = self.world.submit(self.scenario, scouts=scouts)
        self.world.until(lambda: self.log.status().computed_step >= 400)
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
        run = self.world.masters._runs[self.log.job.id]
        run.renew_circuits()  # or its marks lack the steps of a lent loop
        (self.new_step,) = (each.real + 1 for each in run.exact.groups if each.units == ["u1"])

        def restore(group, path, restore=toys.ToyGroup.restore):
            restore(group, path)
            self.restores.append(group.step)
            group.flaw = lambda what, step: flawed and step == self.new_step

        self._patch(toys.ToyGroup, "restore", restore)
        self.world.until(lambda: self.log.status().recoveries)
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
    assert story.restores and not story.misled
    if not failovers:
        unfaithful = "u1: a snapshot proved unfaithful, so it recovers by replay."
        assert status.notes == [unfaithful, f"u1: {ON_ONE_HOST}"]


@pytest.mark.parametrize("shape", SHAPES)
def test_a_restored_survivor_misleads_no_unit_as_it_never_stands_in(monkeypatch, shape):
    story = Story(monkeypatch, shape)
    story.lose_host()
    story.world.until(lambda: story.restores)
    story.world.run(1)
    (restored,) = (
        w.stepper.group for h in story.birch for w in h.workers if w.events and w.stepper._restored_step
    )
    story.lose_host()
    restored.flaw = lambda what, step: step == story.new_step
    assert [each.stood_in for each in story.finish().recoveries] == [True, False]
    assert not story.misled


def test_the_survivor_steps_on_while_its_partner_replays_and_status_says_so(monkeypatch):  # bug 113
    story = Story(monkeypatch)
    story.world.vault_is_down = True
    monkeypatch.setattr(Host, "fetch", lambda host, *arguments: host.after(30, arguments[-1], None))
    story.lose_host()
    story.world.run(10)
    status = story.log.status()
    assert status.state == "running" and status.saved_step < story.new_step < status.computed_step - 100
    assert "wait for their second computation: u1 (birch)" in status.notes[0]
    assert story.finish().notes == []


@pytest.mark.parametrize("shape", SHAPES)
def test_a_run_that_is_cancelled_during_a_recovery_keeps_every_saved_row(monkeypatch, shape):
    story = Story(monkeypatch, shape)
    story.lose_host()
    story.world.run(5)
    story.world.masters.cancel(story.log.job.id, story.world.now_s)
    story.world.finish()
    status = story.log.status()
    assert (status.state, status.served_step) == ("cancelled", status.saved_step)
    assert story.log.rows() == story.rows[: status.saved_step + 1]


@pytest.mark.parametrize("fault", ["takeover", "broken links"])
def test_a_restored_second_copy_is_not_begun_again(monkeypatch, fault):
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
    assert story.finish().moves == [] and world.traffic["Start"] == starts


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
def test_a_survivor_that_its_host_spoils_is_outvoted_and_the_snapshot_keeps_its_name(monkeypatch, shape):
    story = Story(monkeypatch, shape)
    (survivor,) = (w.stepper.group for h in story.birch for w in h.workers if w.events and w.events.is_second)
    wrong_step = story.log.status().computed_step + 60
    survivor.flaw = lambda what, step: what == "step" and step == wrong_step
    story.lose_host()
    status = story.finish()
    if shape == "loop with scouts":  # its own scout contradicts it first
        assert "disagreed" in status.loops[0].scouts_off
    else:
        (note,) = status.notes
        assert f"at step {wrong_step}" in note and "taken back" in note
    assert story.restores and status.units["u1"].recovers_by == "snapshot"


@pytest.mark.parametrize("shape", SHAPES)
def test_three_rows_for_one_step_are_the_models_fault_and_none_is_saved(monkeypatch, shape):
    story, offsets = Story(monkeypatch, shape), count(1)

    def drift(what, step):
        return what == "step" and step == 600 and next(offsets)

    for host in story.birch:
        host.make_group = partial(toys.ToyGroup, files=host.files, flaw=drift)
        for worker in host.workers:
            worker.stepper.group.flaw = drift
    story.lose_host()
    story.world.finish()
    status = story.log.status()
    assert status.error.startswith('Unit "u1" (birch/toy) does not repeat itself')
    assert "at step 600." in status.error and status.saved_step == 599


def test_a_second_copy_that_crashes_beside_the_first_is_not_believed(monkeypatch):
    story = Story(monkeypatch, "loop with scouts")

    def take_licence(what, step):
        copies = [worker for each in story.birch for worker in each.workers if worker.events]
        if what == "step" and step == 500 and len(copies) > 1:
            raise toys.Crash(0, step, False)
        return False

    for host in story.birch:
        host.make_group = partial(toys.ToyGroup, files=host.files, flaw=take_licence)
    monkeypatch.setattr(Host, "fetch", lambda host, *arguments: host.after(0.3, arguments[-1], None))
    story.lose_host()
    story.finish()


@pytest.mark.parametrize("is_wrong", [False, True])
def test_rows_that_an_earlier_release_saved_once_stay_saved_and_are_computed_again(monkeypatch, is_wrong):
    with monkeypatch.context() as patch:
        patch.setattr(Seconds, "tick", lambda seconds: None)
        patch.setattr(ExactRun, "agreed_step", property(lambda run: run.ready_step))
        patch.setattr(World, "flaw", staticmethod(lambda what, step: is_wrong and step == 70))
        story = Story(monkeypatch)
        world, log = story.world, story.log
        places = msgspec.msgpack.decode(log.last(Kind.PLACES)[1])
        old = {"places": places["places"], "unconfirmed": {}, "repeated_groups": [], "audits": {}}
        log.records[log.saved :] = [(Kind.PLACES, 0, msgspec.msgpack.encode(old))]
        log.saved += 1
        for host in world.hosts.values():
            host.kill()
    saved = log.rows()
    world.fail_over()
    for host in world.hosts.values():
        host.successor_delay_s = 0.0
        host.start()
    if not is_wrong:
        story.finish()
        return
    world.finish()
    assert (log.status().state, log.rows()[: len(saved)]) == ("failed", saved)
    assert "at step 70." in log.status().error and "saved, but may be wrong" in log.status().error


def test_an_end_record_of_an_earlier_release_has_a_computed_step():
    end = {"id": "r", "name": "n", "state": "cancelled", "saved_step": 9, "steps": 20, "master": None}
    status = msgspec.convert(end | {"units": {}, "confirmed_step": 4}, RunStatus)
    assert (status.computed_step, status.served_step) == (9, 4)
