"""A copy that is restored from an image saves at once, and the second computation checks it."""

import pytest
from master.test_restores import Story
from support import toys
from support.stepping import Host

from convoy.wire.formats.records import Kind

pytestmark = pytest.mark.usefixtures("late_second_copies")


@pytest.fixture
def story(monkeypatch):
    monkeypatch.setattr(Host, "has_images", True)
    return Story(monkeypatch)


@pytest.mark.parametrize("fails_over", [False, True])
def test_an_image_that_went_wrong_late_is_named_and_its_rows_are_withheld(story, fails_over):  # bug 884
    story.lose_host(flawed=True)
    story.world.until(lambda: story.log.status().saved_step > story.new_step)
    if fails_over:
        story.world.fail_over()
    story.world.until(lambda: story.log.last(Kind.END), 2000)
    status = story.log.status()
    assert status.state == "failed" and status.confirmed_step == story.new_step - 1
    assert "restored from an image" in status.error and f"at step {story.new_step}" in status.error
    story.world.run(5)
    assert all(host.agent.unfaithful for host in story.birch if host.agent)


@pytest.mark.parametrize("hangs", [False, True])  # bug 886
def test_a_sound_image_is_not_blamed(story, monkeypatch, hangs):
    story.lose_host()
    pauses = [None] * hangs

    def advance(group, *arguments, advance=toys.ToyGroup.advance):
        if pauses and group.spec.units[0].name == "u1" and group.step > 600:
            pauses.pop()
            raise toys.Crash(0, group.step + 1, hangs=True)
        return advance(group, *arguments)

    monkeypatch.setattr(toys.ToyGroup, "advance", advance)
    assert not story.finish().notes


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.parametrize("is_foreign", [False, True])
def test_an_image_must_come_of_the_logs_inputs(story, monkeypatch, is_foreign, fails_over):
    """A foreign one gives the saved rows, and goes wrong in the first new step."""
    story.world.hosts[story.log.status().units["u1"].host].kill()
    story.world.run(0.1)
    if fails_over:
        story.world.fail_over()
    wrong_step = story.log.status().computed_step + 20

    def restore(group, path, restore=toys.ToyGroup.restore):
        restore(group, path)
        group.input_sum ^= is_foreign
        group.flaw = lambda what, step: is_foreign and step == wrong_step

    monkeypatch.setattr(toys.ToyGroup, "restore", restore)
    status = story.finish()
    assert [each.from_step > 0 for each in status.recoveries] == [not is_foreign] and not status.moves
