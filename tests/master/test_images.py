"""A copy that is restored from an image saves at once, and the second computation checks it."""

import pytest
from master.test_restores import Story
from support import toys
from support.stepping import Host

pytestmark = pytest.mark.usefixtures("late_second_copies")


@pytest.fixture
def story(monkeypatch):
    monkeypatch.setattr(Host, "has_images", True)
    return Story(monkeypatch)


def test_a_run_does_not_finish_on_an_image_that_went_wrong_late(story):
    story.lose_host(flawed=True)
    while story.log.status().state == "running":
        assert story.world.now_s < 2000
        story.world.run(1)
    assert story.log.status().state == "failed"
    assert f"step {story.new_step}" in story.log.status().error


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 884")
def test_an_image_that_goes_wrong_late_costs_only_time(story):
    story.lose_host(flawed=True)
    story.finish()


@pytest.mark.parametrize(
    "hangs", [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="bug 886"))]
)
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
