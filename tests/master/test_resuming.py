"""How soon a run saves again under a new master."""

from support import toys
from support.stepping import World

from convoy.master.starting.attempt import Attempt
from convoy.wire.formats.records import Kind


def test_a_scouted_loop_saves_again_before_its_groups_have_drawn_level():
    world, suppliers = World(), ["ash", "birch", "cedar", "elm"]
    for place, name in enumerate(suppliers):
        world.supplier(name, round_trip_s=0.02 + 0.03 * place)
    world.run(1)
    log = world.submit(toys.ring(suppliers, 100_000))
    world.run(5)
    world.fail_over()
    saved_step = log.status().saved_step
    world.run(1)
    assert log.status().saved_step > saved_step


def test_a_copy_that_took_step_1_after_an_unsaved_opening_is_not_asked_to_take_it_again(monkeypatch):
    """The first master leaves step 1 out of the opening, as it does once workers have been killed in it."""
    world, steps, scenario = World(), [], toys.ring(["ash", "birch"], 20)
    for name in "ash", "birch":
        world.supplier(name)
    world.flaw = lambda what, step: bool(what == "step" and steps.append(step))
    with monkeypatch.context() as first_master:
        first_master.setattr(Attempt, "_add_step", lambda self: False)
        log = world.submit(scenario, scouts=False)
        save = log._save
        log._save = lambda *place: any(kind == Kind.EXCHANGE for kind, *_ in log.records) or save(*place)
        world.until(lambda: steps)
    del log.records[log.saved :], log._save
    world.fail_over()
    world.finish()
    assert (log.status().state, log.rows()) == ("finished", toys.lockstep(scenario))
