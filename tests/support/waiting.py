"""Waiting for real processes, and looking into folders that they are changing."""

import os
import time
from functools import partial
from pathlib import Path

from msgspec import structs
from support.limits import limit

from convoy.client.api import Client
from convoy.client.api.following import TIMEOUT_S
from convoy.client.link import profile as profiles
from convoy.client.link.session import Session
from convoy.host.owner import running_copies
from convoy.vault.series import series_name
from convoy.wire.messages.stepping import SNAPSHOT_MARGIN_STEPS
from convoy.wire.trust.identity import CA_FILE, cluster_of, read_certificates

ENDED = ("finished", "failed", "cancelled")


def until(condition, timeout_s=120, gap_s=0.05, seen=lambda: ""):
    """The condition's first true value. If there is none in time, it raises an error with what was `seen`."""
    with limit(timeout_s) as is_over:
        while not (value := condition()):
            assert not is_over(), f"not within {timeout_s} s: {seen()}"
            time.sleep(gap_s)
    return value


def until_status(look, holds, timeout_s=120, gap_s=0.05, gate=None):
    """The first status from `look` of which `holds` is true. Raises an error if the run ends without one."""
    status = None

    def is_due():
        nonlocal status
        is_held = holds(status := gate.tend(look()) if gate else look())
        assert is_held or not has_ended(status), f"the run ended first: {status}"
        return is_held

    until(is_due, timeout_s, gap_s, lambda: status)
    return status


def has_ended(status):
    """It takes a status from the client, or from `--json`."""
    return (status["state"] if isinstance(status, dict) else status.state) in ENDED


def until_on_every_broker(profile, condition):
    """Waits until `condition(client)` holds whichever broker answers. All of them must be up.

    Each broker hears hosts' offers by itself, so one may list a model that the next still refuses.
    """
    settings = profiles.load(profile)
    for name, address in settings.brokers.items():
        with Client(profile) as client:
            client.session.close()
            client.session = Session(structs.replace(settings, brokers={name: address}), TIMEOUT_S)
            until(partial(condition, client))


def find(folder, pattern="*"):
    """Like `rglob`, which raises an error if a host removes a folder meanwhile."""
    paths = (Path(root, name) for root, folders, files in os.walk(folder) for name in (*folders, *files))
    return (path for path in paths if path.match(pattern))


def snapshots(lab):
    """A file for each that is complete in its fleet's vaults."""
    files = find(lab.dir / "vaults", "snapshots/*/*")
    return [each for each in files if each.suffix in (".whole", ".done", ".delta")]


def audit_entries(folder, event):
    """From the audit logs of all hosts below the folder."""
    entries = (entry for file in find(folder, "audit/*.jsonl") for entry in running_copies.lines(file))
    return [each for each in entries if each["event"] == event]


def restored_steps(folder, run, unit):
    """Those of the snapshots from which the unit's copies began. A status shows only the working copy's."""
    entries = audit_entries(folder, "restored")
    return {each["step"] for each in entries if each["run"] == run and unit in each["units"]}


def can_restore(vault, node, run, groups, saved_step):
    """Not every snapshot serves: it may be a second copy's, or too near to the saved step.

    `node` is the folder of any host or broker of the cluster.
    """
    cluster = cluster_of(read_certificates(node / "credentials" / CA_FILE)[0])
    series = (series_name(f"{cluster}/{run}/{group}") for group in range(groups))
    files = (file for name in series for file in find(vault, f"snapshots/{name}/*"))
    steps = (int(file.name.partition("-")[0]) for file in files if file.suffix in (".whole", ".done"))
    return any(step + SNAPSHOT_MARGIN_STEPS <= (saved_step or 0) for step in steps)
