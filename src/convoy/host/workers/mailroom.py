"""Passes steps between a host's links and its runners' mailboxes, with one native call for each frame."""

import asyncio
import os
from collections.abc import Callable

from convoy.host._native import Bell, Mailbox, Outbox
from convoy.scenario.model.plan import GroupSpec
from convoy.wire.messages.stepping import Outputs

_GATHERING_S = 0.003  # rows wait so long at most for those of quick models that lack a core


class Mailroom:
    """All of a host's mailboxes, and the bell that their runners ring."""

    def __init__(self, on_rows: Callable[[int], None]) -> None:
        """`on_rows` is given the number of each mailbox whose rows Python must take."""
        self.outboxes: dict[str, Outbox] = {}  # by broker, while it has a link
        self._by_copy: dict[str, Mailbox] = {}
        self._by_number: dict[int, Mailbox] = {}
        rings_fd, self.bell_fd = os.pipe()
        os.set_blocking(rings_fd, False)
        bell = Bell(rings_fd, self._by_copy, self._by_number, on_rows)
        self.deliver = bell.deliver
        for fd in rings_fd, bell.timer_fd:
            asyncio.get_running_loop().add_reader(fd, bell.hear)

    def add(self, copy: str, number: int, spec: GroupSpec, progress_fd: int) -> Mailbox:
        """Raises OSError."""
        mailbox = Mailbox(progress_fd, number, spec.input_cells, spec.output_cells)
        self._by_copy[copy] = self._by_number[number] = mailbox
        return mailbox

    def remove(self, copy: str, number: int) -> None:
        self._by_number.pop(number, None)
        self._by_copy.pop(copy, None)

    def connect(self, broker: str, send: Callable[[list[Outputs]], None]) -> Outbox:
        self.disconnect(broker)
        outbox = self.outboxes[broker] = Outbox(send, _GATHERING_S)
        return outbox

    def disconnect(self, broker: str) -> None:
        if outbox := self.outboxes.pop(broker, None):
            outbox.close()
