"""Credentials and a recording handler, for tests that open real links."""

import asyncio
from pathlib import Path

from convoy.wire.identity import Authority, Identity


class Keys:
    """An authority in a folder, which issues credentials on demand."""

    def __init__(self, folder: Path):
        self.folder = folder
        self.authority = Authority.create(folder / "authority")

    def issue(self, role, name, company="korvath", **options):
        hostnames = ["127.0.0.1"] if role == "broker" else []
        return self.authority.issue(Identity(role, company, name), self.folder / name, hostnames, **options)


class Recorder:
    """A link handler that keeps what happens to it."""

    def __init__(self):
        self.links = []
        self.messages = []
        self.lost = []

    def connected(self, link):
        self.links.append(link)

    def received(self, link, message):
        self.messages.append(message)

    def disconnected(self, link):
        self.lost.append(link)


async def until(condition, timeout_s=60):
    async with asyncio.timeout(timeout_s):
        while not condition():
            await asyncio.sleep(0.005)
