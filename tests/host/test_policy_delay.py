"""How soon an edit of the host's file is in force, by a fake clock."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from convoy.host import policy_watcher


class InForce(Exception):
    pass


@pytest.mark.parametrize("polls_before", range(1, 14))
def test_an_edit_is_taken_after_a_second_of_polling_at_most(tmp_path, monkeypatch, polls_before):
    """That leaves one of the two seconds that are promised for reading and applying it."""

    def sleep(seconds):
        if len(slept) == polls_before:
            path.write_text("new")
        slept.append(seconds)

    def take(found):
        if found == "new":
            raise InForce

    path, slept = tmp_path / "host.toml", []
    path.write_text("old")
    monkeypatch.setattr(policy_watcher, "time", Mock(sleep=sleep))
    monkeypatch.setattr(policy_watcher, "_read", lambda path: path.read_text())
    watcher = policy_watcher.PolicyWatcher(Mock())
    watcher._take, watcher._update, watcher._use_data = take, Mock(), AsyncMock()
    with pytest.raises(InForce):
        asyncio.run(watcher.follow(path))
    assert sum(slept[polls_before:]) <= 1
