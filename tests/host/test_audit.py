"""The owner's audit log, on a disk that does not answer."""

import threading
from types import SimpleNamespace

from convoy.host import audit


def test_a_stuck_disk_does_not_hold_up_the_agent_and_loses_no_entry(tmp_path, monkeypatch):
    config, answers, write = (
        SimpleNamespace(name="ash-1", audit=tmp_path),
        threading.Event(),
        audit.Audit._write,
    )
    monkeypatch.setattr(audit.Audit, "_write", lambda *arguments: answers.wait(60) and write(*arguments))
    log = audit.Audit(config)
    references = [log.record("started", run=f"run-{number}") for number in range(100)]
    assert not list(audit.entries(config))
    answers.set()
    log.close()
    assert [entry["reference"] for entry in audit.entries(config)] == references
