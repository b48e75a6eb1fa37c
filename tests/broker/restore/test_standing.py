"""A broker that the others have removed knows it, also after a restart."""

from types import SimpleNamespace

import pytest

from convoy.broker.restore.standing import Standing, dismissal


def peer(problem=None, link=None):
    return [SimpleNamespace(name="b2", problem=problem, link=link)]


@pytest.mark.parametrize("lifted_by", ["a link", "its removal"])
def test_a_refusal_outlasts_restarts_and_silence_until_it_is_lifted(tmp_path, lifted_by):
    Standing("b1", tmp_path).review(peer(dismissal("b1")), lambda _: False)
    for dialers in [], peer(), peer("no answer"):
        (standing := Standing("b1", tmp_path)).review(dialers, lambda _: False)
        assert standing.dismissed
    standing.review(peer(link=lifted_by == "a link"), lambda _: lifted_by == "its removal")
    assert not standing.dismissed and not Standing("b1", tmp_path).dismissed


def test_a_note_that_cannot_be_written_does_not_hide_the_refusal(tmp_path):
    (standing := Standing("b1", tmp_path / "missing")).review(peer(dismissal("b1")), lambda _: False)
    assert standing.dismissed
