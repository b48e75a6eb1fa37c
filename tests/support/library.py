"""A host's library of real FMUs, with the tests in the place of its owner and its broker."""

import asyncio
import functools
import hashlib
import time

from convoy.examples.build import build
from convoy.host.models import schedule
from convoy.host.models.library import Library
from convoy.vault import share
from convoy.wire.messages.access_policy import Terms
from convoy.wire.messages.hosting import Pin, Pins


def hurry(monkeypatch):
    monkeypatch.setattr(share, "PERIOD_S", 0.05)
    monkeypatch.setattr(schedule, "FIRST_RETRY_S", 0.05)


def sha256(data):
    return hashlib.sha256(data).hexdigest()


@functools.cache
def builds():
    return dict(zip(("old", "new"), map(build(["lag2", "lag3"]).get, ("lag2", "lag3")), strict=True))


def put(config, which, name="lag"):
    """Installs the "old" or the "new" build, and gives its name and hash."""
    (config.models / f"{name}.fmu").write_bytes(builds()[which])
    return name, sha256(builds()[which])


def offered(library):
    return [(offer.interface.name, offer.interface.sha256, offer.current) for offer in library.offers()]


async def opened(config, on_change=lambda: None):
    library = Library(config, on_change)
    await library.refresh()
    return library


async def settle(library, times=2):
    """A file is taken once two scans have seen it unchanged."""
    for _ in range(times):
        await library.refresh()


async def refresh_until(library, condition, timeout_s=120):
    deadline_s = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline_s, offered(library)
        await library.refresh(0)
        await asyncio.sleep(0.02)


def pin(library, *keys):
    """As the cluster's only broker would. Its directory has terms for each: wide ones, unless set."""
    config, anything = library._config, frozenset([Terms(("*",), ("*",))])
    config.elsewhere = dict.fromkeys(map("/".join, keys), anything) | config.elsewhere
    library.pinned.expect(["broker-1"])
    library.pinned.hear("broker-1", Pins([Pin(*key) for key in keys], complete=True))
