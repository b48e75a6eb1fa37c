"""A snapshot that a full disk may have spoilt does not leave its worker (bug 3492)."""

import errno
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from convoy.host.base.worker_messages import Create, Saved
from convoy.host.workers import worker


def test_the_disks_are_checked_first(tmp_path, monkeypatch):
    def stepper(message, group, answer, *others):
        answer(Saved(5, 1, 0.0, ""))

    create = Mock(Create, models=[SimpleNamespace(own_process="it starts programs", is_contained=False)])
    monkeypatch.setattr(worker, "Stepper", stepper)
    monkeypatch.setattr(worker, "_await", Mock(side_effect=[b"create", b""]))
    monkeypatch.setattr(worker.Reader, "feed", Mock(return_value=[create]))
    monkeypatch.setattr(worker.full_disks, "check", Mock(side_effect=OSError(errno.ENOSPC, "No space")))
    with pytest.raises(OSError, match="No space"):
        worker._serve(agent := Mock(), -1, tmp_path, Mock(), Mock(), -1)
    agent.sendall.assert_not_called()
